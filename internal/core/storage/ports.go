package storage

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// PortsMax is how many of a member's ports are remembered.
const PortsMax = 4

// Port is a listening port that a member has announced, and whether it answered a witness's latest dial.
// The port stands for a client, so no address is kept, and a result outlasts a change of address.
type Port struct {
	Port        uint16 `json:"port"`
	Connectable bool   `json:"connectable"`
}

// Code implements codec.Value.
func (p *Port) Code(c *codec.Coder) {
	codec.Uint(c, &p.Port)
	codec.Bool(c, &p.Connectable)
}

// Ports holds those that were dialled last, the latest first. The rest are zero.
type Ports [PortsMax]Port

// Code implements codec.Value.
func (p *Ports) Code(c *codec.Coder) {
	for i := range codeUsed(c, p[:]) {
		p[i].Code(c)
	}
}

// Note records a dial.
func (p *Ports) Note(dialled Port) {
	if dialled.Port != 0 {
		copy(p[1:], slices.DeleteFunc(p[:], func(known Port) bool { return known.Port == dialled.Port }))
		p[0] = dialled
	}
}

// Known returns a copy of those that were dialled.
func (p *Ports) Known() (known []Port) {
	for _, port := range p {
		if port.Port != 0 {
			known = append(known, port)
		}
	}
	return known
}
