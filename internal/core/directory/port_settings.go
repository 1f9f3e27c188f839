package directory

import (
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// PortSettings names the settings for TLS and proxies that a node has started with. A new machine is set up
// from a file without them, so the cluster and its backups remember them.
type PortSettings struct {
	// Store tells the node's data directories apart, and Start its processes.
	Node, Store, Start uint64
	Names              []string
	// lost is what the node's predecessor had, and this start lacks.
	lost []string
}

// Code implements codec.Value.
func (p *PortSettings) Code(c *codec.Coder) {
	for _, id := range []*uint64{&p.Node, &p.Store, &p.Start} {
		codec.Uint(c, id)
	}
	codec.SliceOf(c, &p.Names, codec.String[string])
	codec.SliceOf(c, &p.lost, codec.String[string])
}

// PortsByNode has each node's last start.
type PortsByNode map[uint64]PortSettings

// Code implements codec.Value.
func (p *PortsByNode) Code(c *codec.Coder) {
	codec.Map(c, (*map[uint64]PortSettings)(p), codec.Uint[uint64], codeValue[PortSettings])
}

// Lacks returns the settings that a node had, or that all had if it is new, and that are not among names.
func (p PortsByNode) Lacks(node uint64, names []string) (lacked []string) {
	if own, known := p[node]; known {
		p = PortsByNode{node: own}
	}
	holders := map[string]int{}
	for _, earlier := range p {
		for _, name := range slices.Concat(earlier.Names, earlier.lost) {
			if holders[name]++; holders[name] == len(p) && !slices.Contains(names, name) {
				lacked = append(lacked, name)
			}
		}
	}
	slices.Sort(lacked)
	return lacked
}

// Lost returns what a node lacked when it began on a new disk, until it starts again.
func (p PortsByNode) Lost(node uint64) []string { return p[node].lost }

// PortSettings returns those of the local copy.
func (d *Directory) PortSettings() PortsByNode {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return maps.Clone(d.ports)
}

// NotePortSettings stores a node's. A change on the same disk is taken to be deliberate.
var NotePortSettings = fsm.Command(69, func(d *Directory, _ fsm.Stamp, now *PortSettings) (codec.Empty, error) {
	last, known := d.ports[now.Node]
	if now.lost = nil; !known || last.Store != now.Store || last.Start == now.Start {
		now.lost = d.ports.Lacks(now.Node, now.Names)
	}
	put((*map[uint64]PortSettings)(&d.ports), now.Node, *now)
	return codec.Empty{}, nil
}).Since(model.Level(model.RememberedPorts))
