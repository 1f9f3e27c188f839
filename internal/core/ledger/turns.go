package ledger

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// A member's findings share its allowance, its limits and its standing, so their order decides verdicts and pay. Torrent
// shards deliver in any order. From feature level 5 a delivery therefore only puts its findings in the inbox. They are
// judged by window and then by torrent, once pipeline.Sequencer has seen that no shard owes an earlier one.
// From level 6, a shard that stays away lets a partial turn judge those whose place cannot change what is paid.

const (
	// judgedAtOnceMax keeps a command to about 10 ms, and a large site's window to a few round trips.
	judgedAtOnceMax = 4 * outbox.BatchFindingsMax
	// shortPageFindings keeps it to a few milliseconds, for which the shard's reads wait.
	shortPageFindings = 384
	// inboxFindingsMax is about 50 MiB. From there on findings move to the archive or, below model.StoredFindings, wait for no shard.
	inboxFindingsMax = 1 << 18
)

// Enqueue is Deliver that leaves the findings to Judge. It takes no permits.
var Enqueue = fsm.Command(215, func(s *Shard, at fsm.Stamp, r *PermittedBatch) (outbox.Cursor, error) {
	s.spareBatch = outbox.Batch{Usage: r.Batch.Usage[:0], Findings: r.Batch.Findings[:0], Encodings: r.Batch.Encodings[:0]}
	encodings := r.Batch.Encodings
	defer clear(encodings) // or they would keep the command's memory
	return s.takeBatch(at, &r.Batch, func(i int, f *evidence.Finding) {
		if len(encodings) != len(r.Batch.Findings) { // some were a sibling's
			s.enqueue(at, f, s.encode(f), r.siteIDChangedMs[f.InfoHash])
		} else {
			s.enqueue(at, f, encodings[i], r.siteIDChangedMs[f.InfoHash])
		}
	})
}).Since(model.Level(model.OrderedFindings)).Reusing(func(s *Shard) PermittedBatch {
	s.spareBatch.Encodings = slices.Grow(s.spareBatch.Encodings, outbox.BatchFindingsMax)
	return PermittedBatch{Batch: s.spareBatch}
})

func (s *Shard) enqueue(at fsm.Stamp, f *evidence.Finding, encoded []byte, siteIDChangedMs int64) {
	s.free.touch(f, at.AtMs)
	s.inbox.add(f, encoded, at.AtMs, siteIDChangedMs)
	s.storeIfFull(&s.inbox.waiting, s.inboxMax)
	s.trimInboxRows(at.AtMs)
}

// Turn describes the findings that are to be judged next.
type Turn struct {
	// Waiting is false if there are none, and Full is true if too many wait for the shard to keep them in order.
	Waiting, Full bool
	// SinceMs is when the first of them arrived.
	SinceMs int64
	// The turn is for the windows that began by ThroughStartMs. They were all due at DueMs.
	ThroughStartMs, DueMs int64
	// Cursors is as from ReadCursors.
	Cursors outbox.Seqs
	page    uint64

	// Patience is nil below model.PatientTurns.
	Patience *Patience
	partial  bool
}

// Patience says how a turn waits for a shard that is late.
type Patience struct {
	// LastDueMs is when the last window of the turn's findings was due, unless an outage has put it off.
	LastDueMs int64
	// WindowMs and HorizonMs are the policy's.
	WindowMs, HorizonMs int64
	// Findings is how many wait, so that a host can spread the work.
	Findings int
	// Partial is for the findings that are not put off yet, if there are any. It puts off those that must wait for the whole turn.
	Partial *Turn
}

// Code implements codec.Value.
func (p *Patience) Code(c *codec.Coder) {
	codec.Int(c, &p.LastDueMs)
	codec.Int(c, &p.WindowMs)
	codec.Int(c, &p.HorizonMs)
	codec.Int(c, &p.Findings)
	codec.Optional(c, &p.Partial)
}

// Code implements codec.Value.
func (t *Turn) Code(c *codec.Coder) {
	patient := t.Patience != nil
	if codec.Flags(c, &t.Waiting, &t.Full, &patient, &t.partial); patient {
		codec.Optional(c, &t.Patience)
	}
	codec.Int(c, &t.SinceMs)
	codec.Int(c, &t.ThroughStartMs)
	codec.Int(c, &t.DueMs)
	t.Cursors.Code(c)
	codec.Uint(c, &t.page)
}

// NextTurn reads the inbox.
var NextTurn = fsm.Query(215, func(s *Shard, _ *codec.Empty) (Turn, error) {
	if s.inbox.len() == 0 {
		return Turn{}, nil
	}
	turn := s.turnOf(s.inbox.all()...)
	if turn.Patience != nil && len(s.inbox.waiting) > 0 {
		partial := turn
		if partial.Patience = new(*turn.Patience); len(s.inbox.putOff.waiting) > 0 {
			partial = s.turnOf(s.inbox.waiting)
		}
		partial.partial, turn.Patience.Partial = true, &partial
	}
	return turn, nil
})

func (s *Shard) turnOf(lists ...arrivals) Turn {
	first, policy := earliestOf(lists), s.policy()
	dueAfterStartMs := policy.WindowMs + policy.DueAfterMs()
	dueMs := max(first.atMs, first.startMs+dueAfterStartMs)
	turn := Turn{
		Waiting: true, Full: s.inbox.len() >= s.inboxMax && !policy.Follows(model.StoredFindings), SinceMs: first.atMs,
		ThroughStartMs: dueMs - dueAfterStartMs, DueMs: dueMs, Cursors: s.allCursors(), page: s.inbox.pages + 1,
	}
	if policy.Follows(model.PatientTurns) {
		turn.Patience = &Patience{
			LastDueMs: lastStartOf(lists, turn.ThroughStartMs) + dueAfterStartMs, WindowMs: policy.WindowMs, HorizonMs: policy.HorizonMs(),
			Findings: s.inbox.len(),
		}
	}
	return turn
}

// Judged says how far a shard has come with some windows.
type Judged struct {
	// Waiting is set if the inbox has findings of them. Cursors is as from ReadCursors.
	Waiting bool
	Cursors outbox.Seqs
}

// Code implements codec.Value.
func (j *Judged) Code(c *codec.Coder) {
	codec.Bool(c, &j.Waiting)
	j.Cursors.Code(c)
}

// ReadJudged is for the windows that began by a period's end.
var ReadJudged = fsm.Query(219, func(s *Shard, period *model.Period) (Judged, error) {
	return Judged{s.inbox.hasThrough(period.ToMs), s.allCursors()}, nil
})

// Judge judges a turn's findings. permit returns which of some members may be convicted.
func Judge(caller fsm.Caller, shard fsm.Group, turn *Turn, permit func(MemberIDs) (MemberIDs, error)) error {
	return JudgeInParts(caller, shard, turn, permit, nil)
}

// Pace is told before each page how many findings are done, and may rest. It reports whether there
// is time for a short page, which holds up the shard's reads more briefly but takes as many round trips.
type Pace func(done int) (onTime bool)

// JudgeInParts is Judge at a pace, which may be nil. That is not asked if the turn is full, or has no Patience.
func JudgeInParts(caller fsm.Caller, shard fsm.Group, turn *Turn, permit func(MemberIDs) (MemberIDs, error), pace Pace) error {
	done := 0
	page := func(number uint64) pageRequest {
		short := pace != nil && turn.Patience != nil && !turn.Full && pace(done) // so the shard follows model.ShortPages
		if short {
			done += shortPageFindings
		} else {
			done += judgedAtOnceMax
		}
		return pageRequest{number: number, throughStartMs: turn.ThroughStartMs, partial: turn.partial, short: short}
	}
	for request := page(turn.page); ; {
		reply, err := judgePage.Call(caller, shard, &request)
		switch {
		case err != nil:
			return err
		case len(reply.wanted) > 0:
			request.asked = true
			if request.permitted, err = permit(reply.wanted); err != nil {
				return err
			}
		case reply.needs.number != 0:
			request = pageRequest{number: request.number + 1, throughStartMs: turn.ThroughStartMs, partial: turn.partial}
			if request.row, err = readInboxRow.Call(caller, shard, &reply.needs); err != nil {
				return err
			}
		case reply.more:
			request = page(request.number + 1)
		default:
			return nil
		}
	}
}

// pageRequest and pageReply exchange permits as PermittedBatch and Receipt do.
type pageRequest struct {
	number         uint64
	throughStartMs int64
	asked, partial bool
	short          bool
	permitted      MemberIDs
	row            readRow
}

func (r *pageRequest) Code(c *codec.Coder) {
	codec.Uint(c, &r.number)
	codec.Int(c, &r.throughStartMs)
	loads := r.row.number != 0
	codec.Flags(c, &r.asked, &r.partial, &r.short, &loads)
	if r.permitted.Code(c); loads {
		r.row.Code(c)
	}
}

type pageReply struct {
	more   bool
	wanted MemberIDs
	// needs is the row with which the next page begins, if any.
	needs rowName
}

func (r *pageReply) Code(c *codec.Coder) {
	needs := r.needs.number != 0
	codec.Flags(c, &r.more, &needs)
	if r.wanted.Code(c); needs {
		r.needs.Code(c)
	}
}

var judgePage = fsm.Command(216, func(s *Shard, at fsm.Stamp, r *pageRequest) (pageReply, error) {
	if r.number != s.inbox.pages+1 {
		return pageReply{}, nil
	}
	if !r.partial {
		s.inbox.putOff.returnThrough(r.throughStartMs, &s.inbox.waiting)
	}
	most := judgedAtOnceMax
	if r.short && s.policy().Follows(model.ShortPages) {
		most = shortPageFindings
	}
	page := s.takeThrough(s.page[:0], r.throughStartMs, most, &r.row)
	s.page = page
	defer clear(page) // or it would keep the findings' memory
	if !r.asked {
		if wanted := s.wouldConvict(at, s.telling(page)); len(wanted) > 0 {
			s.inbox.putBack(page)
			return pageReply{wanted: wanted}, nil
		}
	}
	s.inbox.pages++
	for i := range page {
		s.beforeAccount(i, len(page), func(i int) model.MemberID { return page[i].member })
		if page[i].decode(&s.coder, &s.finding); r.partial && s.mustWait(&s.finding) {
			s.inbox.putOff.add(page[i])
		} else {
			s.judgeFinding(at, &s.finding, page[i].siteIDChangedMs, slices.Contains(r.permitted, page[i].member))
		}
	}
	s.inbox.putOff.noteStored(s.storeIfFull(&s.inbox.putOff.waiting, s.inboxMax/putOffShare))
	if !s.inbox.waiting.hasThrough(r.throughStartMs) {
		return pageReply{}, nil
	}
	return pageReply{more: true, needs: s.inbox.waiting[0].row}, nil
}).Since(model.Level(model.OrderedFindings))
