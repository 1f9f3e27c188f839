package pipeline

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// marksMax bounds the marks that wait for one cursor. Forgetting one only makes Through earlier.
// The oldest are kept, or Through would stand still for as long as a long backlog lasts.
const marksMax = 16

// Watermarks knows through what time each torrent shard has delivered everything to each member shard.
//
// A torrent shard's marks cover every announce that it acknowledged before it was asked for them. So once a
// member shard's cursor has reached its mark, it has all of those. The times are the asker's own, and no
// two clocks are compared.
type Watermarks struct {
	routes [][]route // by member shard, and then by torrent shard
	layout fsm.Layout
}

type route struct {
	cursor    uint64
	throughMs int64
	waiting   []mark // above the cursor, oldest first
}

type mark struct {
	seq     uint64
	askedMs int64
}

// NewWatermarks returns watermarks that know nothing yet.
func NewWatermarks(layout fsm.Layout) *Watermarks {
	w := &Watermarks{routes: make([][]route, layout.MemberShards), layout: layout}
	for i := range w.routes {
		w.routes[i] = make([]route, fsm.ShardsMax) // so that a split moves none
	}
	return w
}

// NoteLayout gives each new shard its parent's times. Those were asked for before the split, when the child had
// acknowledged nothing. So call this between any answer and NoteMarks, with the layout that the answer has left.
func (w *Watermarks) NoteLayout(layout fsm.Layout) {
	for index := w.layout.TorrentShards; index < layout.TorrentShards; index++ {
		parent, child := layout.Sides(layout.SplitOf(fsm.NewGroup(fsm.KindTorrent, index)))
		for _, routes := range w.routes {
			routes[child.Index()].throughMs = routes[parent.Index()].throughMs
		}
		w.layout = layout
	}
}

// NoteMarks takes the answer of torrent.ReadMarks, and a time from before it was asked.
func (w *Watermarks) NoteMarks(source fsm.Group, marks outbox.Seqs, askedMs int64) {
	for i, seq := range marks[:min(len(marks), len(w.routes))] {
		r := &w.routes[i][source.Index()]
		r.waiting = append(r.waiting[:min(len(r.waiting), marksMax-1)], mark{seq, askedMs})
		r.settle()
	}
}

// NoteCursors takes the answer of ledger.ReadCursors.
func (w *Watermarks) NoteCursors(destination fsm.Group, cursors outbox.Seqs) {
	routes := w.routes[destination.Index()]
	for i, cursor := range cursors[:min(len(cursors), len(routes))] {
		routes[i].cursor = max(routes[i].cursor, cursor)
		routes[i].settle()
	}
}

func (r *route) settle() {
	for ; len(r.waiting) > 0 && r.waiting[0].seq <= r.cursor; r.waiting = r.waiting[1:] {
		r.throughMs = max(r.throughMs, r.waiting[0].askedMs)
	}
}

// Through returns the time before which the destination has every announce of the source, or zero if none is known.
func (w *Watermarks) Through(source, destination fsm.Group) int64 {
	return w.routes[destination.Index()][source.Index()].throughMs
}

// Waits reports whether a mark waits for one of the destination's cursors.
func (w *Watermarks) Waits(destination fsm.Group) bool {
	return slices.ContainsFunc(w.routes[destination.Index()], func(r route) bool { return len(r.waiting) > 0 })
}
