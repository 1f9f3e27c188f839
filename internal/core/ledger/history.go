package ledger

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// AfterAll is the place after a member's whole history.
const AfterAll Position = math.MaxUint64

// HistoryRequest asks for a member's steps after a place.
type HistoryRequest struct {
	Member model.MemberID
	After  Position
	// Onward goes on to the members with higher ids, to read a whole shard.
	Onward bool
	Limit  int // zero for PageRowsMax
}

// Code implements codec.Value.
func (r *HistoryRequest) Code(c *codec.Coder) {
	r.Member.Code(c)
	r.After.Code(c)
	codec.Bool(c, &r.Onward)
	codec.Int(c, &r.Limit)
}

// StoredStep is a step and where it stands.
type StoredStep struct {
	Member   model.MemberID
	Position Position
	Step
}

// Code implements codec.Value.
func (p *StoredStep) Code(c *codec.Coder) {
	p.Member.Code(c)
	p.Position.Code(c)
	p.Step.Code(c)
}

// HistoryPage is a run of steps and the policies that they used. The history
// ends with an empty page.
type HistoryPage struct {
	Steps    []StoredStep
	Policies []model.Policy // in order of revision
}

// Code implements codec.Value.
func (p *HistoryPage) Code(c *codec.Coder) {
	codec.Slice(c, &p.Steps)
	codec.Slice(c, &p.Policies)
}

// pageHoldsMax ends a page of many members early, at a few megabytes. One member has at most one opening.
const pageHoldsMax = 100_000

const historyCode = 5

// History pages through recorded steps, by member and then oldest first.
var History = fsm.Query[*Shard, HistoryRequest, HistoryPage](historyCode, nil)

// encodedList encodes like a list of so many items, and cannot be decoded. A page of steps or accounts takes over a megabyte when decoded.
type encodedList struct {
	count int
	items codec.Coder
}

func (l *encodedList) Code(c *codec.Coder) {
	codec.Len(c, l.count)
	codec.Fixed(c, l.items.Buffer())
}

// encodedHistory encodes like a HistoryPage.
type encodedHistory struct {
	steps    encodedList
	policies []model.Policy
}

func (p *encodedHistory) Code(c *codec.Coder) {
	p.steps.Code(c)
	codec.Slice(c, &p.policies)
}

var readHistory = fsm.Query(historyCode, func(s *Shard, r *HistoryRequest) (encodedHistory, error) {
	var page encodedHistory
	var revisions []uint64
	var holds int
	err := s.scanHistory(r, func(step *StoredStep) bool {
		fsm.Pause(s.archive)
		step.Code(&page.steps.items)
		page.steps.count++
		revisions = append(revisions, step.PolicyRevision&^unpermittedRevision)
		if step.opening != nil {
			holds += step.opening.count()
		}
		return page.steps.count < pageSize(r.Limit) && (!r.Onward || holds < pageHoldsMax)
	})
	slices.Sort(revisions)
	for _, revision := range slices.Compact(revisions) {
		if policy := policyAt(s.policies, revision); policy != nil {
			page.policies = append(page.policies, *policy)
		}
	}
	return page, err
})

// scanHistory visits each member's archived steps, and then those beside its account.
func (s *Shard) scanHistory(r *HistoryRequest, visit func(*StoredStep) bool) error {
	lastMember := r.Member
	if r.Onward {
		lastMember = math.MaxUint64
	}
	account := s.accounts.get(r.Member)
	var steps []StoredStep
	var damage error
	more := true
	visitPack := func(encoded []byte, last Position) bool {
		steps, damage = unpack(steps[:0], encoded, account.Member, last, s.periods())
		more = damage == nil
		for i := 0; more && i < len(steps); i++ {
			more = account.Member == r.Member && steps[i].Position <= r.After || visit(&steps[i])
		}
		return more
	}
	visitLatest := func() bool { return len(account.latest) == 0 || visitPack(account.latest, account.Last) }

	from, to := fsm.KeyAfter(historyKey(r.Member, r.After)), fsm.KeyAfter(historyKey(lastMember, math.MaxUint64))
	err := s.archive.Scan(from, to, func(key, encoded []byte) bool {
		member, last := model.MemberID(binary.BigEndian.Uint64(key[1:])), Position(binary.BigEndian.Uint64(key[9:]))
		if member != account.Member {
			if !visitLatest() {
				return false
			}
			account = s.accounts.get(member)
		}
		// After a restart the archive can be ahead of the machine.
		return last > account.Last || visitPack(encoded, last)
	})
	if err == nil && more {
		visitLatest()
	}
	return cmp.Or(err, damage)
}

// timelinePoints is how finely Timeline samples.
const timelinePoints = 120

// Moment is a member's totals at one time.
type Moment struct {
	AtMs int64
	Totals
}

// Code implements codec.Value.
func (m *Moment) Code(c *codec.Coder) {
	codec.Int(c, &m.AtMs)
	m.Totals.Code(c)
}

// Moments is Timeline's reply.
type Moments = codec.List[Moment, *Moment]

// Timeline samples a member's totals over its whole history, at a cost that does
// not grow with it. The last moment is the latest step's.
var Timeline = fsm.Query(6, func(s *Shard, member *model.MemberID) (Moments, error) {
	last := s.accounts.get(*member).Last
	var starts []Position
	for n, stride := uint64(0), uint64(last.Verdicts()/timelinePoints+1); n+1 < uint64(last.Verdicts()); n += stride {
		starts = append(starts, AfterVerdict(uint32(n)))
	}
	if last > 0 {
		starts = append(starts, last-1)
	}
	var moments Moments
	for _, after := range starts {
		err := s.scanHistory(&HistoryRequest{Member: *member, After: after}, func(step *StoredStep) bool {
			moments = append(moments, Moment{step.AtMs, step.After})
			return false
		})
		if err != nil {
			return nil, err
		}
	}
	return moments, nil
})
