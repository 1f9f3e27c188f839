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
	// Store tells the node's data directories apart.
	Node, Store uint64
	// Founders are the nodes that the cluster had when it first remembered any. A request names all of the present ones.
	Founders []uint64
	// Names are in use, and Dropped are those that the operator has chosen to do without.
	Names, Dropped []string
	// Removed asks for the node's record to be dropped.
	Removed bool
	// lost is what the node's predecessor had, and is among neither.
	lost []string
}

// Code implements codec.Value.
func (p *PortSettings) Code(c *codec.Coder) {
	codec.Uint(c, &p.Node)
	codec.Uint(c, &p.Store)
	codec.SliceOf(c, &p.Founders, codec.Uint[uint64])
	codec.Bool(c, &p.Removed)
	for _, names := range []*[]string{&p.Names, &p.Dropped, &p.lost} {
		codec.SliceOf(c, names, codec.String[string])
	}
}

func (p *PortSettings) accountsFor(name string) bool {
	return slices.Contains(p.Names, name) || slices.Contains(p.Dropped, name)
}

// PortsByNode has each node's last start.
type PortsByNode map[uint64]PortSettings

// Code implements codec.Value.
func (p *PortsByNode) Code(c *codec.Coder) {
	codec.Map(c, (*map[uint64]PortSettings)(p), codec.Uint[uint64], codeValue[PortSettings])
}

// Lacks returns the settings that a node had, or that all had if it is new, and that it neither uses nor has dropped.
func (p PortsByNode) Lacks(now *PortSettings) (lacked []string) {
	if own, known := p[now.Node]; known {
		p = PortsByNode{now.Node: own}
	}
	holders := map[string]int{}
	for _, earlier := range p {
		for _, name := range slices.Concat(earlier.Names, earlier.lost) {
			if holders[name]++; holders[name] == len(p) && !now.accountsFor(name) {
				lacked = append(lacked, name)
			}
		}
	}
	slices.Sort(lacked)
	return lacked
}

// LostBy is Lacks for a running cluster. A change on the same disk is deliberate, and
// a founder that is the last to start has never had the others' settings.
func (p PortsByNode) LostBy(now *PortSettings) []string {
	last, known := p[now.Node]
	if known && last.Store == now.Store {
		return slices.DeleteFunc(slices.Clone(last.lost), now.accountsFor)
	}
	if !known && slices.Contains(p.founders(), now.Node) {
		return nil
	}
	return p.Lacks(now)
}

// founders are the same in every record.
func (p PortsByNode) founders() []uint64 {
	for _, record := range p {
		return record.Founders
	}
	return nil
}

// Lost returns LostBy for a node's last start.
func (p PortsByNode) Lost(node uint64) []string { return p[node].lost }

// PortSettings returns those of the local copy.
func (d *Directory) PortSettings() PortsByNode {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return maps.Clone(d.ports)
}

// NotePortSettings stores a node's.
var NotePortSettings = fsm.Command(69, func(d *Directory, _ fsm.Stamp, now *PortSettings) (codec.Empty, error) {
	if now.Removed {
		delete(d.ports, now.Node)
		return codec.Empty{}, nil
	}
	if now.lost = d.ports.LostBy(now); len(d.ports) > 0 {
		now.Founders = d.ports.founders()
	}
	put((*map[uint64]PortSettings)(&d.ports), now.Node, *now)
	return codec.Empty{}, nil
}).Since(model.Level(model.RememberedPorts))
