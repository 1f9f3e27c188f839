package ledger

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/storage"
)

// drawEventPrefix begins the archive's keys for the events of storage audits.
const drawEventPrefix = 'd'

func drawEventKey(member model.MemberID, number uint64) []byte {
	return fsm.Key(drawEventPrefix, uint64(member), number)
}

// DrawHistoryRequest asks for the events of a member's storage audits after its After'th.
type DrawHistoryRequest struct {
	Member model.MemberID
	After  uint64
	// Onward goes on to the members with higher ids.
	Onward bool
}

// Code implements codec.Value.
func (r *DrawHistoryRequest) Code(c *codec.Coder) {
	r.Member.Code(c)
	codec.Uint(c, &r.After)
	codec.Bool(c, &r.Onward)
}

// DrawEvent is a member's Number'th.
type DrawEvent struct {
	Member model.MemberID
	Number uint64
	storage.Event
	// Tally is the member's present one, if this is its last event.
	Tally *storage.Tally
}

// Code implements codec.Value.
func (e *DrawEvent) Code(c *codec.Coder) {
	e.Member.Code(c)
	codec.Uint(c, &e.Number)
	e.Event.Code(c)
	codec.Optional(c, &e.Tally)
}

// DrawEvents is DrawHistory's reply. The history ends with an empty one.
type DrawEvents = codec.List[DrawEvent, *DrawEvent]

// DrawHistory pages through the events of storage audits.
var DrawHistory = fsm.Query(151, func(s *Shard, r *DrawHistoryRequest) (page DrawEvents, _ error) {
	through := r.Member
	if r.Onward {
		through = math.MaxUint64
	}
	var account Account
	err := fsm.Scan(s.archive, drawEventKey(r.Member, r.After), drawEventKey(through, math.MaxUint64), func(key []byte, event *storage.Event) bool {
		member, number := model.MemberID(binary.BigEndian.Uint64(key[1:])), binary.BigEndian.Uint64(key[9:])
		if member != account.Member {
			s.accounts.load(member, &account)
		}
		if number <= account.Storage.Events {
			page = append(page, DrawEvent{Member: member, Number: number, Event: *event})
		}
		if number == account.Storage.Events {
			page[len(page)-1].Tally = new(account.Storage)
		}
		return len(page) < PageRowsMax
	})
	return page, err
})

// ReplayDraws recomputes verified seeding time from the pages that read returns, beginning with a member's
// first event. It returns how many draws it has checked, and the first difference of each member that has one.
func ReplayDraws(request DrawHistoryRequest, read func(*DrawHistoryRequest) (DrawEvents, error)) (draws int64, differences []error, _ error) {
	replayer := new(storage.Replayer) // nil after a difference
	for {
		page, err := read(&request)
		if err != nil || len(page) == 0 {
			return draws, differences, err
		}
		for i := range page {
			e := &page[i]
			if e.Member != request.Member {
				replayer = new(storage.Replayer)
			}
			if request.Member, request.After = e.Member, e.Number; replayer == nil {
				continue
			}
			if e.Result == "" {
				draws++
			}
			if err = replayer.Check(&e.Event); err == nil && e.Tally != nil {
				err = replayer.CheckTally(e.Tally)
			}
			if err != nil {
				differences, replayer = append(differences, fmt.Errorf("member %d, storage event %d: %w", e.Member, e.Number, err)), nil
			}
		}
	}
}
