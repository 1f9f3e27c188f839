package directory

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// No act with a client's key takes effect twice, however late its repeat is. A command cannot read the archive,
// so the sender looks the act up first, and the act then carries the number that the next outcome had at that time.
// Every earlier attempt is either found by that lookup or has a number from there on. The command finds
// those in memory, unless one of them has left it meanwhile, and then it refuses.

const outcomePrefix = 'o'

// OutcomeNumber is an outcome's position among all that were kept, from 1.
type OutcomeNumber uint64

// OldOutcome is how an act ended that is no longer in memory.
type OldOutcome struct {
	AtMs int64
	// Refusal is nil if the act was done.
	Refusal *fsm.Refusal
}

// Code implements codec.Value.
func (o *OldOutcome) Code(c *codec.Coder) {
	codec.Version(c, "an act's outcome", 1)
	codec.Int(c, &o.AtMs)
	codeChange(c, &o.Refusal, codeRefusal)
}

func (d *Directory) archiveOutcome(oldest outcome) {
	o := &d.log.outcomes
	o.archived++
	d.archive.Put(fsm.Key(outcomePrefix, oldest.id, uint64(o.archived)), codec.Encode(&OldOutcome{oldest.atMs, o.refusal[oldest.id]}))
}

// ActID is an Act's ID, as a request.
type ActID uint64

// Code implements codec.Value.
func (id *ActID) Code(c *codec.Coder) { codec.Uint(c, id) }

func (id ActID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// MarshalText implements encoding.TextMarshaler.
func (id ActID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ActID) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 16, 64)
	if *id = ActID(n); err != nil || len(text) != len(id.String()) {
		return errors.New("must be the 16 hex digits in the audit log's column change")
	}
	return nil
}

// Unknown is the refusal for an id without edits.
func (id ActID) Unknown() error {
	return fsm.Refuse(fsm.NotFound, "the audit log has no changes under the id %s", id)
}

// OutcomeLookup is what the archive has of an act.
type OutcomeLookup struct {
	Old *OldOutcome
	// Next is the lowest number that an outcome of the act can have, if Old is nil. It goes into Act.LookedUp.
	Next OutcomeNumber
}

// Code implements codec.Value.
func (l *OutcomeLookup) Code(c *codec.Coder) {
	codec.Optional(c, &l.Old)
	codec.Uint(c, &l.Next)
}

// LookUpOutcome comes before each attempt at an act that has a client's key.
var LookUpOutcome = fsm.Query(150, func(d *Directory, id *ActID) (OutcomeLookup, error) {
	o := &d.log.outcomes
	if _, recent := o.refusal[uint64(*id)]; recent {
		own := slices.IndexFunc(o.order, func(kept outcome) bool { return kept.id == uint64(*id) })
		return OutcomeLookup{Next: o.archived + OutcomeNumber(own) + 1}, nil
	}
	lookup := OutcomeLookup{Next: o.archived + OutcomeNumber(len(o.order)) + 1}
	after, through := fsm.Key(outcomePrefix, uint64(*id)), fsm.Key(outcomePrefix, uint64(*id), math.MaxUint64)
	err := fsm.Scan(d.archive, after, through, func(_ []byte, old *OldOutcome) bool {
		lookup.Old = old
		return false
	})
	return lookup, err
}).Since(model.Level4)

var errLookupTooOld = fmt.Errorf("%w: this attempt has waited too long", fsm.ErrUnavailable)

// outcomeOf reports whether an act must not be made, and what its sender is then told.
func (s *state) outcomeOf(act *Act) (ended bool, _ error) {
	ended, refusal := s.outcome(act.ID)
	if !ended && act.LookedUp != 0 && act.LookedUp <= s.log.outcomes.archived {
		return true, errLookupTooOld
	}
	if !ended && act.Writer != 0 && act.Writer != s.log.writer {
		return true, ErrSuperseded
	}
	return ended, refusal
}
