package ledger

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Unfinished is one member's repricing, while some of its upload with the mistaken price is withheld.
// Those bytes may never be paid, so they are corrected only once they are.
type Unfinished struct {
	Member model.MemberID
	// Mistaken is the part of Repriced that had passed when staff last gave it. Around is the ActiveRequest's period.
	Repriced, Mistaken, Around model.Period
	Actor, Reason              string
	// Withheld is the Active.WithheldBytes that the repricing last went by, or zero to end it.
	Withheld int64
}

// WholeShard is the Member of a repricing that waits for its period's last verdicts, and UnknownBytes is its Withheld.
const (
	WholeShard   model.MemberID = 0
	UnknownBytes int64          = -1
)

// Code implements codec.Value.
func (u *Unfinished) Code(c *codec.Coder) {
	u.Member.Code(c)
	u.Repriced.Code(c)
	u.Mistaken.Code(c)
	u.Around.Code(c)
	codec.String(c, &u.Actor)
	codec.String(c, &u.Reason)
	codec.Int(c, &u.Withheld)
}

func compareUnfinished(a, b Unfinished) int {
	return cmp.Or(cmp.Compare(a.Member, b.Member), cmp.Compare(a.Repriced.FromMs, b.Repriced.FromMs), cmp.Compare(a.Repriced.ToMs, b.Repriced.ToMs))
}

// UnfinishedList is a list of them. A shard's is in order of member and period.
type UnfinishedList = codec.List[Unfinished, *Unfinished]

var (
	// SupersedeUnfinished follows a new order of staff's. It brings those of its period up to date, and forgets those that overlap it.
	SupersedeUnfinished = fsm.Command(217, func(s *Shard, _ fsm.Stamp, order *Unfinished) (codec.Empty, error) {
		s.noteUnended(order)
		s.unfinished = slices.DeleteFunc(s.unfinished, func(u Unfinished) bool {
			return u.Repriced != order.Repriced && u.Mistaken.OverlapMs(order.Mistaken) > 0
		})
		for i := range s.unfinished {
			if u := &s.unfinished[i]; u.Repriced == order.Repriced && u.Mistaken.ToMs < order.Mistaken.ToMs {
				u.Mistaken, u.Around = order.Mistaken, order.Around
			}
		}
		return codec.Empty{}, nil
	}).Since(model.Level(model.StandingRepricings))

	// AddUnfinished adds those that the shard lacks.
	AddUnfinished = fsm.Command(218, func(s *Shard, _ fsm.Stamp, list *UnfinishedList) (codec.Empty, error) {
		s.unfinished = append(s.unfinished, *list...)
		slices.SortStableFunc(s.unfinished, compareUnfinished)
		s.unfinished = slices.CompactFunc(s.unfinished, func(a, b Unfinished) bool { return compareUnfinished(a, b) == 0 })
		return codec.Empty{}, nil
	}).Since(model.Level(model.StandingRepricings))

	// UpdateUnfinished sets the Withheld of those that it has, and brings back none that was dropped. It leaves one that was superseded since.
	UpdateUnfinished = fsm.Command(219, func(s *Shard, _ fsm.Stamp, list *UnfinishedList) (codec.Empty, error) {
		for _, u := range *list {
			if i, found := slices.BinarySearchFunc(s.unfinished, u, compareUnfinished); found && s.unfinished[i].Mistaken == u.Mistaken {
				s.unfinished[i].Withheld = u.Withheld
			}
		}
		s.unfinished = slices.DeleteFunc(s.unfinished, func(u Unfinished) bool { return u.Withheld == 0 })
		return codec.Empty{}, nil
	}).Since(model.Level(model.StandingRepricings))
)

// noteUnended keeps how far a period with a future end has counted, which its corrections do not say.
func (s *Shard) noteUnended(order *Unfinished) {
	if i := slices.IndexFunc(s.unended, func(u Unfinished) bool { return u.Repriced == order.Repriced }); i >= 0 {
		s.unended[i].Mistaken.ToMs = max(s.unended[i].Mistaken.ToMs, order.Mistaken.ToMs)
	} else if order.Mistaken != order.Repriced {
		s.unended = append(s.unended, Unfinished{Repriced: order.Repriced, Mistaken: order.Mistaken})
	}
}

// ListUnended returns the Repriced and Mistaken of each period that staff gave before its end.
var ListUnended = fsm.Query(221, func(s *Shard, _ *codec.Empty) (UnfinishedList, error) {
	return s.unended, nil
}).Since(model.Level(model.StandingRepricings))

// ListUnfinished returns one for each period, which is that of WholeShard if there is one.
var ListUnfinished = fsm.Query(218, func(s *Shard, _ *codec.Empty) (list UnfinishedList, _ error) {
	for _, u := range s.unfinished {
		if !slices.ContainsFunc(list, func(other Unfinished) bool { return other.Repriced == u.Repriced }) {
			list = append(list, u)
		}
	}
	return list, nil
}).Since(model.Level(model.StandingRepricings))

// DueRepricing is an unfinished one whose withheld bytes have changed, and its member as it is now.
type DueRepricing struct {
	Unfinished
	Active Active
}

// Code implements codec.Value.
func (d *DueRepricing) Code(c *codec.Coder) {
	d.Unfinished.Code(c)
	d.Active.Code(c)
}

// ListDueRepricings returns the first page of them.
var ListDueRepricings = fsm.Query(217, func(s *Shard, _ *codec.Empty) (page codec.List[DueRepricing, *DueRepricing], err error) {
	for i := 0; i < len(s.unfinished) && len(page) < activePageMax && err == nil; i++ {
		due := DueRepricing{Unfinished: s.unfinished[i]}
		if due.Member == WholeShard {
			continue
		}
		if len(page) > 0 && page[len(page)-1].Member == due.Member {
			continue // an equal correction from the same sums would pass for a repeat
		}
		if due.Active.Withheld = s.withheldIn(due.Member, due.Around); due.Active.WithheldBytes() != due.Withheld {
			due.Active, err = s.activeIn(new(s.accounts.get(due.Member)), due.Around)
			page = append(page, due)
		}
	}
	return page, err
}).Since(model.Level(model.StandingRepricings))
