package directory

import (
	"cmp"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// OrdersMax limits the standing audit orders. Further ones are refused.
	OrdersMax = 1000
	// OrderMsMax is the longest that an order stands.
	OrderMsMax = 30 * model.DayMs

	orderWitnessesMax = 64
)

// Order is staff's standing instruction to the audit planner: to audit a member
// ahead of everyone else or, if Member is zero, to keep witnesses in a torrent.
type Order struct {
	ID        uint64         `json:"id"`
	Member    model.MemberID `json:"member,omitempty"`
	InfoHash  model.InfoHash `json:"info_hash,omitzero"`
	Witnesses int64          `json:"witnesses,omitempty"`
	// Period is when the order stands. A request gives only its length.
	model.Period
}

// Code implements codec.Value.
func (o *Order) Code(c *codec.Coder) {
	codec.Uint(c, &o.ID)
	o.Member.Code(c)
	o.InfoHash.Code(c)
	codec.Int(c, &o.Witnesses)
	o.Period.Code(c)
}

// OrderAudit places an order, in place of any for the same member or torrent.
var OrderAudit = action(14, func(d *Directory, at fsm.Stamp, o *Order) error {
	lengthMs := o.LengthMs()
	if err := cmp.Or(d.checkOrderTarget(o), checkRange("duration_ms", &lengthMs, d.policy.IntervalMs, OrderMsMax)); err != nil {
		return err
	}
	var others []Order
	for _, other := range d.orders {
		if (other.Member != o.Member || other.InfoHash != o.InfoHash) && !expired(other.ToMs, at.AtMs) {
			others = append(others, other)
		}
	}
	if len(others) >= OrdersMax {
		return fsm.Refuse(fsm.Conflict, "%d audit orders already stand; wait for some to end", OrdersMax)
	}
	d.lastOrder++
	o.ID, o.Period = d.lastOrder, model.Period{FromMs: at.AtMs, ToMs: at.AtMs + lengthMs}
	others = append(others, *o)
	d.orders = others
	return nil
})

func (s *state) checkOrderTarget(o *Order) error {
	if o.Member != 0 {
		_, err := s.member(o.Member)
		return err
	}
	torrent, err := s.torrent(o.InfoHash)
	if err != nil {
		return err
	}
	if !torrent.HasPieces() {
		return fsm.Refuse(fsm.Conflict, "witnesses need the torrent's piece hashes; upload its file first")
	}
	return checkRange("witnesses", &o.Witnesses, 1, orderWitnessesMax)
}

// Plan is what the audit planner needs from the directory.
type Plan struct {
	Policy model.Policy
	Hosts  []WitnessHost // see WitnessHost.Live
	Orders []Order       // some may have just ended
	// Torrents is how many rows ListTorrents has; the freshest are the last.
	Torrents uint64
}

// Code implements codec.Value.
func (p *Plan) Code(c *codec.Coder) {
	p.Policy.Code(c)
	c.SetLevel(uint8(p.Policy.FeatureLevel()))
	codec.Slice(c, &p.Hosts)
	codec.Slice(c, &p.Orders)
	codec.Uint(c, &p.Torrents)
	if c.AtLevel(uint8(model.Level4)) {
		codec.Sections(c, controlsOf(1, p.Hosts))
	}
}

// Planning reads the Plan.
var Planning = fsm.Query(2, func(d *Directory, _ *codec.Empty) (Plan, error) {
	return Plan{Policy: d.policy, Hosts: d.hosts, Orders: d.orders, Torrents: uint64(d.torrents.rows)}, nil
})
