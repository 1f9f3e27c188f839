package ledger

import (
	"cmp"
	"hash/crc32"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A backup in one file copies the directory minutes after the member shards, so its audit log can show acts that their copies lack.
// From feature level 7 a shard therefore archives staff's commands, for as long as the feed's events. The backup
// reads the later ones, and a restore applies them. Releases and repricings rest on later verdicts, so those are only named.

const (
	actVersion = 1
	// actsPageBytes ends a page.
	actsPageBytes = 1 << 20
)

// Act is a command of staff's or of the site's. One that cannot be repeated has only its code.
type Act []byte

// Code implements codec.Value.
func (a *Act) Code(c *codec.Coder) {
	codec.Version(c, "act", actVersion)
	if codec.Bytes(c, (*[]byte)(a)); len(*a) == 0 {
		c.Fail("an empty act")
	}
}

var (
	repeatableCodes = []byte{codeOf(DecideOnce), codeOf(CorrectOnce), codeOf(NoteChargeOrder), codeOf(SetBalancesOnce), codeOf(EraseAddresses)}
	namedCodes      = []byte{codeOf(PayRelease), codeOf(OrderRepricing), codeOf(SupersedeUnfinished)}
)

func codeOf[Req, Resp any](op *fsm.Op[*Shard, Req, Resp]) byte { return op.Encode(new(Req))[0] }

// keepAct comes before every command.
func (s *Shard) keepAct(at fsm.Stamp, act Act) {
	switch {
	case len(act) == 0 || !s.policy().Follows(model.KeptActs):
		return
	case slices.Contains(namedCodes, act[0]):
		act = act[:1]
	case !slices.Contains(repeatableCodes, act[0]):
		return
	}
	s.archive.Put(fsm.Key(actPrefix, uint64(max(0, at.AtMs)), at.Index, uint64(crc32.ChecksumIEEE(act))), codec.Encode(new(act)))
}

// ticket returns zero if it has none. decided says whether the fence of decisions knows how it ended.
func (a Act) ticket() (_ fsm.Ticket, decided bool) {
	if r, is := DecideOnce.Request(a); is {
		return r.Ticket, true
	}
	if r, is := CorrectOnce.Request(a); is {
		return r.Ticket, true
	}
	if r, is := NoteChargeOrder.Request(a); is {
		return r.Ticket, true
	}
	if r, is := SetBalancesOnce.Request(a); is {
		return r.Ticket, false
	}
	return 0, false
}

// ActCursor is a place among the acts.
type ActCursor []byte

// ActsAfter returns the place after an entry.
func ActsAfter(entry fsm.Stamp) ActCursor {
	return fsm.Key(actPrefix, uint64(max(0, entry.AtMs)), entry.Index, math.MaxUint64)
}

// Code implements codec.Value.
func (a *ActCursor) Code(c *codec.Coder) { codec.Bytes(c, (*[]byte)(a)) }

// ActPage is some acts. Next is empty on the last page.
type ActPage struct {
	Acts []Act
	Next ActCursor
}

// Code implements codec.Value.
func (p *ActPage) Code(c *codec.Coder) {
	codec.Slice(c, &p.Acts)
	p.Next.Code(c)
}

// ReadActs returns those after a place, less the decisions that were refused.
var ReadActs = fsm.Query(232, func(s *Shard, after *ActCursor) (page ActPage, _ error) {
	if len(*after) == 0 || (*after)[0] != actPrefix {
		return page, fsm.Refuse(fsm.Invalid, "that is no place among the acts")
	}
	bytes := 0
	err := fsm.Scan(s.archive, *after, ActsAfter(fsm.Stamp{AtMs: math.MaxInt64}), func(key []byte, act *Act) bool {
		ticket, decided := act.ticket()
		if !decided || slices.Contains(s.decided.Endings(fsm.Tickets{ticket}), fsm.Ending{Ticket: ticket, Made: true}) {
			page.Acts = append(page.Acts, slices.Clone(*act))
		}
		if bytes += len(*act); bytes >= actsPageBytes {
			page.Next = slices.Clone(key)
		}
		return page.Next == nil
	})
	return page, err
}).Since(model.Level(model.KeptActs))

// RepeatActs applies to a backup's shard the later acts whose tickets its directory has issued. It returns the members of the
// decisions that do not fit the earlier state, and whether there were releases or repricings. No replica calls it.
func (s *Shard) RepeatActs(at fsm.Stamp, acts []Act, through fsm.Ticket) (undecided []model.MemberID, others bool) {
	type ticketed struct {
		Act
		ticket fsm.Ticket
	}
	var inOrder []ticketed
	for _, act := range acts {
		if ticket, _ := act.ticket(); ticket <= through {
			inOrder = append(inOrder, ticketed{act, ticket})
		}
	}
	slices.SortStableFunc(inOrder, func(a, b ticketed) int { return cmp.Compare(a.ticket, b.ticket) })
	for _, act := range inOrder {
		decision, decides := DecideOnce.Request(act.Act)
		switch {
		case !slices.Contains(repeatableCodes, act.Act[0]):
			others = true
		case decides && (slices.Contains(undecided, decision.Member) || !s.fits(decision)):
			undecided = append(undecided, decision.Member)
		default:
			operations.Apply(s, at, act.Act, false)
			s.endCommand(at.AtMs)
		}
	}
	slices.Sort(undecided)
	return slices.Compact(undecided), others
}

// fits reports whether a decision has been made here, or would do what it did. It is not tried, since its fence would remember a refusal.
func (s *Shard) fits(d *FencedDecision) bool {
	if len(s.decided.Endings(fsm.Tickets{d.Ticket})) > 0 {
		return true
	}
	account, open := s.accounts.get(d.Member), s.concerns.open(d.Member)
	sawLaterVerdicts := d.Kind == StepPardon && (d.Seen == nil || d.Seen.Judged > account.Judged)
	return !sawLaterVerdicts && d.Seen.Check(d.Kind, &account, open, s.policy()) == nil && d.Check(&account, open) == nil
}
