package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/torrent/watch"
)

// AssumePlainLists is for a backtest of announces that another tracker answered, whose
// clients never saw this shard's neighbours. It is no part of the replicated state, and
// must be called before the first announce.
func (s *Shard) AssumePlainLists(plain bool) { s.watch.PlainLists = plain }

// AssumesPlainLists returns what AssumePlainLists was last given.
func (s *Shard) AssumesPlainLists() bool { return s.watch.PlainLists }

// WitnessWhileAwaited is Witness, from feature level 4, for a request that may be a late copy of one that was answered elsewhere.
// A join that equals an earlier one can open a stay only if awaited, which is called after the shard has seen that join,
// reports that the sender still waits for the answer.
func WitnessWhileAwaited(caller fsm.Caller, shard fsm.Group, events watch.WitnessEvents, awaited func() bool) error {
	return WitnessOnce(caller, shard, 0, events, awaited)
}

// WitnessOnce is WitnessWhileAwaited from feature level 5. By the request's random id, a shard tells the node's own repeat from the witness's.
func WitnessOnce(caller fsm.Caller, shard fsm.Group, request uint64, events watch.WitnessEvents, awaited func() bool) error {
	live := watch.LiveEvents{Events: events, Request: request}
	check, err := witnessLive.Call(caller, shard, &live)
	if err != nil || check.AtMs == 0 {
		return err
	}
	if live.Checked = true; awaited() {
		live.AwaitedAtMs = check.AtMs
	}
	_, err = witnessLive.Call(caller, shard, &live)
	return err
}
