package ledger

import (
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// sweepRowsMax is how many accounts one command or query of a sweep looks at.
const sweepRowsMax = 5000

// TorrentShards is what housekeeping needs of the torrent shards.
type TorrentShards interface {
	// Keep has windows outlive retention, and reports whether they all will.
	Keep([]window.ID) bool
	// Serve reports whether they can all take announces.
	Serve() bool
	// HaveServed reports whether each has served for forMs since a time, and which batches complete what they have for a member shard.
	HaveServed(sinceMs, forMs int64, destination fsm.Group) ([]outbox.BatchID, bool)
}

// Tend does a bounded share of a shard's housekeeping, and reports whether more
// is waiting. It voids revoked evidence, expires held bytes, trims the feed, names old holds, and
// has the windows behind guilty verdicts kept. When there is nothing to do it costs one read.
func Tend(caller fsm.Caller, group fsm.Group, torrents TorrentShards) (more bool, err error) {
	todo, err := chores.Call(caller, group, &codec.Empty{})
	if err != nil || !todo.any {
		return false, err
	}
	if len(todo.windows) > 0 && !torrents.Keep(todo.windows) {
		todo.marks = nil
	}
	command := housekeep
	if todo.countsServedTime && !torrents.Serve() {
		command = housekeepInOutage
	}
	left, err := command.Call(caller, group, &todo.round)
	if err == nil && todo.waitsAhead {
		err = tendAhead(caller, group, torrents, todo.ahead, todo.horizonMs)
	}
	if err == nil && todo.seeksOldHolds {
		left, err = true, seekOldHolds(caller, group)
	}
	return bool(left), err
}

// sweep is a pass over all accounts.
type sweep struct {
	next    uint64
	voiding []model.HostID // the machines that this pass voids
}

func (w *sweep) Code(c *codec.Coder) {
	codec.Uint(c, &w.next)
	codec.SliceOf(c, &w.voiding, codec.Uint[model.HostID])
}

// span is the places in (after, through].
type span struct{ after, through Position }

func (p *span) Code(c *codec.Coder) {
	p.after.Code(c)
	p.through.Code(c)
}

// pinMark says how far a member's windows have been pinned.
type pinMark struct {
	member   model.MemberID
	position Position
}

func (m *pinMark) Code(c *codec.Coder) {
	m.member.Code(c)
	m.position.Code(c)
}

// round is one housekeeping command. It is numbered so that a repeat does nothing.
type round struct {
	number uint64
	marks  []pinMark
}

func (r *round) Code(c *codec.Coder) {
	codec.Uint(c, &r.number)
	codec.Slice(c, &r.marks)
}

type choreList struct {
	any     bool
	windows []window.ID
	round
	// countsServedTime is set, from level 3, while held bytes can expire.
	countsServedTime bool
	// waitsAhead is set, from level 5, while a salvage's surplus lasts.
	waitsAhead bool
	ahead      aheadWait
	horizonMs  int64
	// seeksOldHolds is set, from level 6, until that pass is done.
	seeksOldHolds bool
}

func (l *choreList) Code(c *codec.Coder) {
	codec.Flags(c, &l.any, &l.countsServedTime, &l.waitsAhead, &l.seeksOldHolds)
	codec.Slice(c, &l.windows)
	l.round.Code(c)
	if l.waitsAhead {
		l.ahead.Code(c)
		codec.Int(c, &l.horizonMs)
	}
}

var chores = fsm.Query(11, func(s *Shard, _ *codec.Empty) (choreList, error) {
	list := choreList{any: s.busy() || s.policy().HeldExpiryMs != 0 || s.feed.needsTrim(), round: round{number: s.rounds + 1}}
	list.countsServedTime = s.countsServedTime()
	if s.waitsAhead() {
		list.any, list.waitsAhead, list.ahead, list.horizonMs = true, true, s.aheadWait, s.policy().HorizonMs()
	}
	if s.seeksOldHolds() {
		list.any, list.seeksOldHolds = true, true
	}
	budget := PageRowsMax
	for _, member := range slices.Sorted(maps.Keys(s.unpinned)) {
		pending := s.unpinned[member]
		mark, wholeThrough := pinMark{member, pending.after}, s.accounts.get(member).pinned
		err := s.scanHistory(&HistoryRequest{Member: member, After: pending.after}, func(step *StoredStep) bool {
			if step.Kind == StepFinding && (step.Position <= wholeThrough || step.triesMember()) {
				list.windows = append(list.windows, window.ID{InfoHash: step.Finding.InfoHash, StartMs: step.Finding.WindowStartMs})
			}
			mark.position = step.Position
			budget--
			return budget > 0 && step.Position < pending.through
		})
		if err != nil {
			return list, err
		}
		list.marks = append(list.marks, mark)
		if budget == 0 {
			break
		}
	}
	return list, nil
})

func (s *Shard) busy() bool { return len(s.unpinned) > 0 || len(s.sweep.voiding) > 0 }

type moreToDo bool

func (m *moreToDo) Code(c *codec.Coder) { codec.Bool(c, (*bool)(m)) }

var housekeep = fsm.Command(5, func(s *Shard, at fsm.Stamp, r *round) (moreToDo, error) {
	return s.housekeep(at.AtMs, r, true), nil
})

// housekeepInOutage is housekeep while some announces cannot be taken. The download that would back
// held bytes may be waiting for it, and a member shard does not know which torrents those are from.
var housekeepInOutage = fsm.Command(6, func(s *Shard, at fsm.Stamp, r *round) (moreToDo, error) {
	return s.housekeep(at.AtMs, r, false), nil
}).Since(model.Level3)

func (s *Shard) housekeep(atMs int64, r *round, served bool) moreToDo {
	if r.number != s.rounds+1 {
		return moreToDo(s.busy())
	}
	s.rounds++
	for _, mark := range r.marks {
		if pending := s.unpinned[mark.member]; mark.position >= pending.through {
			delete(s.unpinned, mark.member)
		} else {
			s.unpinned[mark.member] = span{max(pending.after, mark.position), pending.through}
		}
	}
	s.trimFeed()
	if served && s.countsServedTime() {
		s.noteServed(atMs)
	}
	s.sweepSome(atMs)
	return moreToDo(s.busy())
}

func (s *Shard) countsServedTime() bool {
	return s.policy().Follows(model.ServedTime) && s.policy().HeldExpiryMs != 0
}

// outageMsMin is chosen: housekeeping comes at least every second while held bytes can expire.
const outageMsMin = 5000

// noteServed takes a long gap between two rounds of housekeeping for an outage.
func (s *Shard) noteServed(atMs int64) {
	if s.served.NowMs != 0 && atMs-s.served.NowMs > outageMsMin {
		s.served.Skip(atMs)
	}
	s.served.NowMs = atMs
	s.served.Forget(s.served.Ago(s.policy().HeldExpiryMs))
}

// expires reports whether a member has bytes to forfeit. From level 3 all of those must
// have been held for long enough while this shard served, and all announces could be taken.
func (s *Shard) expires(account *Account, atMs int64) bool {
	policy := s.policy()
	if expiresAtMs := account.ExpiresAtMs(policy); expiresAtMs == 0 || expiresAtMs > atMs {
		return false
	}
	return !policy.Follows(model.ServedTime) || account.LatestHeldBy(atMs-policy.HeldExpiryMs) <= s.served.Ago(policy.HeldExpiryMs)
}

func (s *Shard) sweepSome(atMs int64) {
	rows := s.accounts.rows
	for end := min(s.sweep.next+sweepRowsMax, uint64(len(rows))); s.sweep.next < end; s.sweep.next++ {
		row := &rows[s.sweep.next]
		mayExpire := row.judgedHeld > 0 && s.policy().HeldExpiryMs != 0
		if !mayExpire && len(s.sweep.voiding) == 0 {
			continue
		}
		account, changed := s.accounts.at(row), false
		for _, id := range s.sweep.voiding {
			changed = s.take(&account, &Step{Kind: StepVoid, AtMs: atMs, Host: id}) || changed
		}
		if s.expires(&account, atMs) {
			changed = s.take(&account, &Step{Kind: StepExpiry, AtMs: atMs}) || changed
		}
		if changed {
			s.save(atMs, &account)
		}
	}
	if s.sweep.next >= uint64(len(rows)) {
		s.sweep = sweep{}
	}
}
