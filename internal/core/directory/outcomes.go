package directory

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// OutcomeKeptMs is how long the outcome of an act stays in memory.
	OutcomeKeptMs = model.DayMs
	// OutcomesMax bounds how many are, at about 20 MB. It is more than the torrent files of a whole site.
	OutcomesMax = 250_000
)

// outcomes remembers how recent acts ended, so that a repeat of one changes nothing and
// ends alike. It replaces actLog.recent, which a busy site fills while a node is paused.
// Older outcomes are in the archive; see old_outcomes.go.
type outcomes struct {
	order   []outcome               // oldest first
	refusal map[uint64]*fsm.Refusal // by id; nil for an act that was done
	tickets map[uint64]fsm.Ticket   // by id, of those with steps in other groups
	// archived counts the outcomes that have moved to the archive.
	archived OutcomeNumber
}

type outcome struct {
	id   uint64
	atMs int64
}

func (o *outcomes) Code(c *codec.Coder) {
	if c.Decoding() {
		o.refusal = map[uint64]*fsm.Refusal{}
	}
	var previousMs int64
	codec.SliceOf(c, &o.order, func(c *codec.Coder, item *outcome) {
		codec.Uint(c, &item.id)
		codec.Near(c, &item.atMs, previousMs)
		previousMs = item.atMs
		refusal := o.refusal[item.id]
		codeChange(c, &refusal, codeRefusal)
		if c.Decoding() {
			o.refusal[item.id] = refusal
		}
	})
	if c.AtLevel(3) {
		codec.Map(c, &o.tickets, codec.Uint[uint64], codec.Uint[fsm.Ticket])
	}
}

func (o *outcomes) setTicket(id uint64, ticket fsm.Ticket) {
	if o.tickets == nil {
		o.tickets = map[uint64]fsm.Ticket{}
	}
	o.tickets[id] = ticket
}

func codeRefusal(c *codec.Coder, r *fsm.Refusal) {
	codec.Uint(c, &r.Kind)
	codec.String(c, &r.Message)
}

func (d *Directory) addOutcome(at fsm.Stamp, id uint64, refusal *fsm.Refusal) {
	o := &d.log.outcomes
	for len(o.order) > 0 && (len(o.order) >= OutcomesMax || at.AtMs-o.order[0].atMs > OutcomeKeptMs) {
		if d.policy.Follows(model.KeptOutcomes) {
			d.archiveOutcome(o.order[0])
		}
		delete(o.refusal, o.order[0].id)
		delete(o.tickets, o.order[0].id)
		o.order = o.order[1:]
	}
	if o.refusal == nil {
		o.refusal = map[uint64]*fsm.Refusal{}
	}
	o.order, o.refusal[id] = append(o.order, outcome{id, at.AtMs}), refusal
}

// outcome reports whether the act with this id has ended, and its refusal if it had one.
func (s *state) outcome(id uint64) (ended bool, _ error) {
	refusal, ended := s.log.outcomes.refusal[id]
	if refusal != nil {
		return true, refusal
	}
	return ended || s.log.recent.Has(id), nil
}

// Outcome is what the local copy knows of an act: whether it has ended, and any refusal.
func (d *Directory) Outcome(id uint64) (ended bool, refusal error) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.outcome(id)
}

// remember notes that an act was done.
func (d *Directory) remember(at fsm.Stamp, id uint64) {
	switch {
	case id == 0:
	case d.policy.Follows(model.RecentOutcomes):
		d.addOutcome(at, id, nil)
	default:
		d.log.recent.Add(id)
	}
}

// RefusedAct is an act's id, and what its sender is told.
type RefusedAct struct {
	ID uint64
	fsm.Refusal
}

// Code implements codec.Value.
func (r *RefusedAct) Code(c *codec.Coder) {
	codec.Uint(c, &r.ID)
	codeRefusal(c, &r.Refusal)
}

// RecordRefusal keeps an earlier attempt at a refused act from succeeding later.
var RecordRefusal = fsm.Command(121, func(d *Directory, at fsm.Stamp, r *RefusedAct) (codec.Empty, error) {
	if ended, _ := d.outcome(r.ID); !ended && r.ID != 0 && r.Kind >= fsm.Invalid && r.Kind <= fsm.Forbidden {
		d.addOutcome(at, r.ID, &r.Refusal)
	}
	return codec.Empty{}, nil
}).Since(model.Level2)
