package neighbours

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// pageNodes is chosen, so that the pages which an entry's announces copy take about a millisecond.
const pageNodes = 128

// nodeList is the nodes, by number. A storm's are 20 MB, so neither growing nor a snapshot copies them at once.
// A snapshot shares the pages, and each is copied before it next changes. The zero value is empty.
type nodeList struct {
	pages []nodePage
	len   uint32
}

type nodePage struct {
	nodes  []node
	shared bool
}

// at returns a node to be read, which is current until the next edit.
func (l *nodeList) at(i uint32) *node { return &l.pages[i/pageNodes].nodes[i%pageNodes] }

// edit returns a node that is about to change.
func (l *nodeList) edit(i uint32) *node {
	page := &l.pages[i/pageNodes]
	if page.shared {
		*page = nodePage{nodes: append(make([]node, 0, pageNodes), page.nodes...)}
	}
	return &page.nodes[i%pageNodes]
}

// add needs no copy of a shared page, since a snapshot does not reach past its end.
func (l *nodeList) add(n *node) {
	if l.len%pageNodes == 0 {
		l.pages = append(l.pages, nodePage{nodes: make([]node, 0, pageNodes)})
	}
	last := &l.pages[len(l.pages)-1]
	last.nodes, l.len = append(last.nodes, *n), l.len+1
}

// Code gives the bytes of codec.Slice.
func (l *nodeList) Code(c *codec.Coder) {
	if !c.Decoding() {
		for i := range l.pages {
			l.pages[i].shared = true
		}
		view := nodeList{pages: slices.Clone(l.pages)}
		codec.Indexed(c, int(l.len), func(c *codec.Coder, i int) { view.at(uint32(i)).Code(c) })
		return
	}
	*l = nodeList{}
	for count := codec.Len(c, 0); int(l.len) < count && c.Err() == nil; {
		var n node
		n.Code(c)
		l.add(&n)
	}
}
