package ledger

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/storage"
)

// openDrawsMax bounds a shard's open draws. Past it no draw is made, and the members' next stakes grow.
const openDrawsMax = 1 << 15

// OpenDraw is a draw of a storage audit that has not ended.
type OpenDraw struct {
	// ID counts the shard's draws.
	ID     uint64
	Member model.MemberID
	storage.Draw
	storage.Schedule
	// Seed picks the piece. It is the same in every try, or a member with part of the torrent would wait for a piece that it has.
	Seed uint64
	// Partial is how far its tries have come with that piece.
	Partial string
	// The try under way, if any.
	DrawTry
}

// DrawTry is an assignment, as far as the ledger needs it.
type DrawTry struct {
	Assignment uint64
	Host       model.HostID
	TakeBytes  int64
}

// Code implements codec.Value.
func (t *DrawTry) Code(c *codec.Coder) {
	codec.Uint(c, &t.Assignment)
	codec.Uint(c, &t.Host)
	codec.Int(c, &t.TakeBytes)
}

// Code implements codec.Value.
func (d *OpenDraw) Code(c *codec.Coder) {
	codec.Uint(c, &d.ID)
	d.Member.Code(c)
	d.Draw.Code(c)
	d.Schedule.Code(c)
	codec.Uint(c, &d.Seed)
	codec.String(c, &d.Partial)
	d.DrawTry.Code(c)
}

// drawTable is the shard's part in storage audits. Each member's part is in its account.
type drawTable struct {
	// key is the secret of the draws, which the planner keeps replacing. Nothing is audited until there is one.
	key [2]uint64
	// openUntilMs is how long new draws are made. It lapses without witnesses. behind is set while they cannot keep up.
	openUntilMs int64
	behind      bool
	// open is in order of ID. During a command, one that has ended has no member.
	open   []OpenDraw
	lastID uint64
	missed misses // in a section of its own
	// events counts the archive's.
	events uint64
	// spentBytes is what tries have taken or may take, as of fadedAtMs. It fades like a torrent shard's sums.
	spentBytes, fadedAtMs int64
}

func (t *drawTable) Code(c *codec.Coder) {
	codec.Uint(c, &t.key[0])
	codec.Uint(c, &t.key[1])
	codec.Int(c, &t.openUntilMs)
	codec.Bool(c, &t.behind)
	codec.Slice(c, &t.open)
	codec.Uint(c, &t.lastID)
	codec.Uint(c, &t.events)
	codec.Int(c, &t.spentBytes)
	codec.Int(c, &t.fadedAtMs)
}

func (t *drawTable) begun() bool { return t.key != [2]uint64{} }

// random returns the next secret number.
func (t *drawTable) random() uint64 {
	t.key[0]++
	return model.Mix(model.Mix(t.key[0]) ^ t.key[1])
}

// faded returns the spending at a time, and the end of the last whole interval before it.
func (t *drawTable) faded(atMs, intervalMs int64) (bytes, fadedAtMs int64) {
	const stepsMax = 64 * storage.DayIntervals // after which any sum is gone
	bytes, steps := t.spentBytes, max(0, atMs-t.fadedAtMs)/intervalMs
	for range min(steps, stepsMax) {
		bytes -= bytes / storage.DayIntervals
	}
	return bytes, t.fadedAtMs + steps*intervalMs
}

func (t *drawTable) find(id uint64) *OpenDraw {
	i, found := slices.BinarySearchFunc(t.open, id, func(d OpenDraw, id uint64) int { return cmp.Compare(d.ID, id) })
	if !found || t.open[i].Member == 0 {
		return nil
	}
	return &t.open[i]
}

func (t *drawTable) dropEnded() {
	t.drop(func(member model.MemberID) bool { return member == 0 })
}

func (t *drawTable) drop(selects func(model.MemberID) bool) {
	t.open = slices.DeleteFunc(t.open, func(d OpenDraw) bool {
		dropped := selects(d.Member)
		if dropped {
			delete(t.missed, d.ID)
		}
		return dropped
	})
}

// noteSeeding gives the storage audits a rise of a member's seeding time, and reports whether a draw is due.
func (s *Shard) noteSeeding(atMs int64, stake *storage.Stake, hash model.InfoHash, ms int64) (due bool) {
	t := &s.draws
	if ms == 0 || !t.begun() {
		return false
	}
	stake.Seed(hash, ms, t.random())
	return atMs < t.openUntilMs && len(t.open) < openDrawsMax && stake.Due(atMs, t.behind)
}

// draw leaves it to its caller to save the account.
func (s *Shard) draw(atMs int64, account *Account) {
	t, tally, intervalMs := &s.draws, &account.Storage, s.policy().IntervalMs
	event := tally.Draw(atMs, intervalMs, t.random(), s.policy().Follows(model.WaryAdvances))
	s.recordDrawEvent(account, event)
	if tally.HasPassed(event.InfoHash, atMs) {
		s.recordDrawEvent(account, tally.Take(&event.Draw, storage.Try{Result: storage.PassedLately}, atMs, intervalMs))
		return
	}
	t.lastID++
	t.open = append(t.open, OpenDraw{
		ID: t.lastID, Member: account.Member, Draw: event.Draw, Schedule: storage.Schedule{DueAtMs: atMs}, Seed: t.random() & model.AssignmentIDMax,
	})
}

func (s *Shard) recordDrawEvent(account *Account, event storage.Event) {
	s.draws.events++
	s.put(drawEventKey(account.Member, account.Storage.Events), &event)
}

// endTry gives an open draw the result of a try. The caller then calls dropEnded.
func (s *Shard) endTry(atMs int64, d *OpenDraw, try storage.Try, dialled []storage.Port) {
	intervalMs, takeBytes := s.policy().IntervalMs, d.TakeBytes
	d.DrawTry = DrawTry{}
	if s.policy().Follows(model.OwnFaults) && !s.draws.missed.note(d, try) {
		dialled = nil
	}
	if waits := d.Wait(try.Result, atMs, intervalMs); waits {
		return
	}
	var event storage.Event
	r, _ := s.openTab(d.Member)
	s.changeStorage(r, func(account *Account) {
		event = account.Storage.Take(&d.Draw, try, atMs, intervalMs)
		if try.Result == storage.GoodPiece {
			account.Storage.NoteTaken(takeBytes)
		}
		for _, port := range dialled {
			account.Storage.Ports.Note(port)
		}
		s.recordDrawEvent(account, event)
	})
	s.accounts.changed(r, s.feed.advance(atMs))
	if event.Outcome == storage.Open {
		d.Retry(&d.Draw, atMs, intervalMs, s.draws.random())
	} else {
		d.Member = 0
	}
}

// passWaiting lets a pass stand for the draws of its torrent that have queued behind it, as it does for later ones.
// A draw that has had a try keeps its own piece, or a member with part of the torrent could wait for one that it has.
func (s *Shard) passWaiting(atMs int64, member model.MemberID, hash model.InfoHash) {
	for i := range s.draws.open {
		d := &s.draws.open[i]
		if d.Member == member && d.InfoHash == hash && d.Silences|d.Resumes == 0 && d.Assignment == 0 {
			s.endTry(atMs, d, storage.Try{Result: storage.PassedLately}, nil)
		}
	}
}

// DueDrawsRequest asks for up to Limit draws that are due at a time.
type DueDrawsRequest struct {
	NowMs int64
	Limit int
}

// Code implements codec.Value.
func (r *DueDrawsRequest) Code(c *codec.Coder) {
	codec.Int(c, &r.NowMs)
	codec.Int(c, &r.Limit)
}

// DueDraws is ReadDueDraws' reply.
type DueDraws struct {
	// Draws has those first that have been due longest.
	Draws      []OpenDraw
	SpentBytes int64
	// Begun is set once the shard has had a DrawPlan, and More if the limit has left draws out.
	Begun, More bool
}

// Code implements codec.Value.
func (d *DueDraws) Code(c *codec.Coder) {
	codec.Slice(c, &d.Draws)
	codec.Int(c, &d.SpentBytes)
	codec.Flags(c, &d.Begun, &d.More)
}

// ReadDueDraws lists the draws that need a try, and says what tries have lately spent.
var ReadDueDraws = fsm.LongQuery(150, func(s *Shard, r *DueDrawsRequest) func() DueDraws {
	due := DueDraws{Begun: s.draws.begun()}
	due.SpentBytes, _ = s.draws.faded(r.NowMs, s.policy().IntervalMs)
	for i := range s.draws.open {
		if s.draws.open[i].DueAtMs <= r.NowMs && r.Limit > 0 {
			due.Draws = append(due.Draws, s.draws.open[i])
		}
	}
	return func() DueDraws {
		slices.SortStableFunc(due.Draws, func(a, b OpenDraw) int { return cmp.Compare(a.DueAtMs, b.DueAtMs) })
		if due.More = len(due.Draws) > max(0, r.Limit); due.More {
			due.Draws = due.Draws[:r.Limit]
		}
		return due
	}
})

// PlannedTry is what the planner does about a due draw: it has met an obstacle, or else sends a witness until a time.
type PlannedTry struct {
	// ID and DueAtMs are the draw's as it was read, so that a repeat finds it changed.
	ID       uint64
	DueAtMs  int64
	Obstacle storage.Result
	DrawTry
	UntilMs int64
}

// Code implements codec.Value.
func (p *PlannedTry) Code(c *codec.Coder) {
	codec.Uint(c, &p.ID)
	codec.Int(c, &p.DueAtMs)
	codec.String(c, &p.Obstacle)
	p.DrawTry.Code(c)
	codec.Int(c, &p.UntilMs)
}

// DrawPlan is one round of the planner.
type DrawPlan struct {
	// Key is random.
	Key [2]uint64
	// Witnessed is set if there are witnesses, and Behind if draws wait for them or for the budget.
	Witnessed, Behind bool
	Tries             []PlannedTry
}

// Code implements codec.Value.
func (p *DrawPlan) Code(c *codec.Coder) {
	codec.Uint(c, &p.Key[0])
	codec.Uint(c, &p.Key[1])
	codec.Flags(c, &p.Witnessed, &p.Behind)
	codec.Slice(c, &p.Tries)
}

// PlanDraws records tries before their witnesses are sent. One that is never reported is made again, and counts for nothing.
var PlanDraws = fsm.Command(150, func(s *Shard, at fsm.Stamp, plan *DrawPlan) (codec.Empty, error) {
	t, policy := &s.draws, s.policy()
	if slices.ContainsFunc(plan.Tries, func(p PlannedTry) bool { return p.TakeBytes < 0 }) {
		return codec.Empty{}, fsm.Refuse(fsm.Invalid, "take_bytes must not be negative")
	}
	if plan.Key[1] == t.key[1] {
		return codec.Empty{}, nil
	}
	t.key, t.behind = plan.Key, plan.Behind
	if plan.Witnessed {
		t.openUntilMs = at.AtMs + policy.IntervalMs
	}
	t.spentBytes, t.fadedAtMs = t.faded(at.AtMs, policy.IntervalMs)
	for i := range plan.Tries {
		switch try, d := &plan.Tries[i], t.find(plan.Tries[i].ID); {
		case d == nil || d.DueAtMs != try.DueAtMs:
		case try.Obstacle != "":
			s.endTry(at.AtMs, d, storage.Try{Result: try.Obstacle}, nil)
		default:
			d.DrawTry, d.DueAtMs = try.DrawTry, try.UntilMs+policy.DeadlineAfterMs()
			t.spentBytes = model.Add(t.spentBytes, try.TakeBytes)
		}
	}
	t.dropEnded()
	return codec.Empty{}, nil
}).Since(model.Level4)

// DrawReports is one witness host's reports.
type DrawReports struct {
	Host    model.HostID
	Reports []storage.Report
}

// Code implements codec.Value.
func (r *DrawReports) Code(c *codec.Coder) {
	codec.Uint(c, &r.Host)
	codec.Slice(c, &r.Reports)
}

// ReportDraws ends tries. It ignores a report on any but a try that is under way and is that host's.
// Host zero is the planner, which takes back the tries that a torrent shard has declined.
var ReportDraws = fsm.Command(151, func(s *Shard, at fsm.Stamp, r *DrawReports) (codec.Empty, error) {
	t := &s.draws
	for i := range r.Reports {
		report, d := &r.Reports[i], t.find(r.Reports[i].Draw)
		underWay := d != nil && d.Assignment != 0 && d.Assignment == report.Assignment
		if !underWay || r.Host != 0 && r.Host != d.Host {
			continue
		}
		if slices.Contains([]storage.Result{storage.Busy, storage.NoAnswer, storage.Choked}, report.Result) {
			t.spentBytes = max(0, t.spentBytes-d.TakeBytes)
		}
		if report.Result == storage.Unfinished && report.Partial != d.Partial {
			if d.Partial = report.Partial; d.Partial != "" && d.Resume(at.AtMs) {
				t.spentBytes, d.DrawTry = max(0, t.spentBytes-d.TakeBytes), DrawTry{} // the last try pays for the piece
				continue
			}
		}
		member := d.Member
		s.endTry(at.AtMs, d, storage.Try{Result: report.Result, Host: r.Host, Piece: report.Piece}, report.Ports)
		if report.Result == storage.GoodPiece && s.policy().Follows(model.SharedPasses) {
			s.passWaiting(at.AtMs, member, d.InfoHash)
		}
	}
	t.dropEnded()
	return codec.Empty{}, nil
}).Since(model.Level4)
