package pipeline

import (
	"errors"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// One torrent shard must not stop the verdicts of all others, so findings wait for it only so long. From feature level 6
// these are the least waits, and the findings whose pay depends on their order wait on.
const (
	// silentShardWaitMs is derived: a longer silence is an outage, which puts that shard's windows off anyway.
	silentShardWaitMs = torrent.OutageGapMs
	// SlowShardWaitMs is chosen. A host that spreads a shard's windows out must end within it.
	SlowShardWaitMs = 30_000
)

// Sequencer has a member shard judge its findings once every torrent shard has delivered those of the same windows.
// So their order is the same in any cluster, and no window is sealed with priors that another torrent's findings
// of that window have moved.
type Sequencer struct {
	Caller   fsm.Caller
	Layout   fsm.ShardMap
	Shard    fsm.Group
	Together fsm.Together
	// NoPermits convicts without asking the directory, as a Courier does that brings no policy.
	NoPermits bool
	// Pace, if set, returns the pace of a turn that is about to be judged.
	Pace func(*ledger.Patience) ledger.Pace

	awaited []fsm.Group // the first shard that owed findings when all were last asked
}

// Run judges the findings that need wait no longer.
func (q *Sequencer) Run(nowMs int64) error {
	for {
		turn, err := ledger.NextTurn.Call(q.Caller, q.Shard, &codec.Empty{})
		if err != nil || !turn.Waiting {
			return err
		}
		ready, err := q.ready(&turn, nowMs)
		if ready == nil {
			return err
		}
		var pace ledger.Pace
		if q.Pace != nil && ready.Patience != nil {
			pace = q.Pace(ready.Patience)
		}
		if err := ledger.JudgeInParts(q.Caller, q.Shard, ready, q.permit, pace); err != nil {
			return err
		}
	}
}

func (q *Sequencer) permit(wanted ledger.MemberIDs) (ledger.MemberIDs, error) {
	if q.NoPermits {
		return wanted, nil
	}
	return directory.PermitConvictions.Call(q.Caller, fsm.Directory, &wanted)
}

// ready returns the turn, its partial turn or nil.
//
// All findings wait until just before the next window is sealed, so a shorter delay changes no prior and no verdict.
// Those that are put off then wait for a horizon, since a window that cannot be scored is owed for ever.
func (q *Sequencer) ready(turn *ledger.Turn, nowMs int64) (*ledger.Turn, error) {
	patience, waitedMs := turn.Patience, nowMs-turn.SinceMs
	if patience == nil || turn.Full || waitedMs >= patience.HorizonMs {
		return q.afterLeastWait(turn, nowMs)
	}
	switch owed, err := q.isOwed(turn); {
	case !owed && err == nil:
		return turn, nil
	case patience.Partial == nil || waitedMs < patience.WindowMs-SlowShardWaitMs:
		return nil, err
	}
	return q.afterLeastWait(patience.Partial, nowMs)
}

// afterLeastWait returns nil while the turn has to wait.
func (q *Sequencer) afterLeastWait(turn *ledger.Turn, nowMs int64) (*ledger.Turn, error) {
	waitedMs := nowMs - turn.SinceMs
	if turn.Full || waitedMs >= SlowShardWaitMs {
		return turn, nil
	}
	if owed, err := q.isOwed(turn); owed || err != nil && waitedMs < silentShardWaitMs {
		return nil, err
	}
	return turn, nil
}

// isOwed fails only if no shard that answers owes findings of the turn.
func (q *Sequencer) isOwed(turn *ledger.Turn) (_ bool, err error) {
	if q.awaited, _ = q.firstOwing(turn, q.awaited); len(q.awaited) > 0 { // a failure comes again below
		return true, nil
	}
	layout := q.Layout()
	if q.awaited, err = q.firstOwing(turn, layout.TorrentGroups()); len(q.awaited) > 0 || q.Layout() != layout {
		return true, nil
	}
	return false, err
}

// firstOwing asks the shards side by side, and returns at most one.
func (q *Sequencer) firstOwing(turn *ledger.Turn, shards []fsm.Group) ([]fsm.Group, error) {
	owes, failures := fsm.AskEach(q.Together, shards, func(shard fsm.Group) (torrent.Owing, error) {
		request := torrent.OwedRequest{Cursor: outbox.Cursor{Destination: q.Shard}, ThroughStartMs: turn.ThroughStartMs, AtMs: turn.DueMs}
		if turn.Patience != nil {
			request.UndelayedAtMs = turn.Patience.LastDueMs
		}
		if shard.Index() < len(turn.Cursors) {
			request.Cursor.Seq = turn.Cursors[shard.Index()]
		}
		return torrent.OwesFindings.Call(q.Caller, shard, &request)
	})
	if i := slices.Index(owes, true); i >= 0 {
		return shards[i : i+1], nil
	}
	return nil, errors.Join(failures...)
}
