package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// liveEvents are events from a sender that may have given up on the answer, and tried elsewhere.
type liveEvents struct {
	events WitnessEvents
	// checked is set once the node has looked for its sender. If that was still there, awaitedAtMs is a logged time before it looked.
	checked     bool
	awaitedAtMs int64
	// request, from feature level 5, is the same in each copy that a node sends when the leader changes.
	request uint64
}

func (l *liveEvents) Code(c *codec.Coder) {
	l.events.Code(c)
	codec.Bool(c, &l.checked)
	codec.Int(c, &l.awaitedAtMs)
	if codec.Tail(c, l.request != 0) {
		codec.Uint(c, &l.request)
	}
}

// senderCheck asks the node to look for its sender. Nothing was recorded, unless atMs is zero.
type senderCheck struct{ atMs int64 }

func (k *senderCheck) Code(c *codec.Coder) { codec.Int(c, &k.atMs) }

var witnessLive = fsm.Command(32, func(s *Shard, _ fsm.Stamp, live *liveEvents) (senderCheck, error) {
	if s.liveRequests.Has(live.request) {
		return senderCheck{}, s.recordLiveEvents(live.events, 0) // the witness has not joined again
	}
	if !live.checked && s.hasEqualJoin(live.events) {
		return senderCheck{s.clock.NowMs}, nil
	}
	if live.request != 0 && s.policy.Follows(model.DoubtfulJoins) {
		s.liveRequests.Add(live.request)
	}
	awaitedAtMs := s.clock.NowMs
	if live.checked {
		awaitedAtMs = min(awaitedAtMs, live.awaitedAtMs)
	}
	return senderCheck{}, s.recordLiveEvents(live.events, awaitedAtMs)
}).Since(model.Level4)

func (s *Shard) hasEqualJoin(events WitnessEvents) bool {
	for i := range events {
		sw := s.swarm(events[i].InfoHash)
		if buffered := sw != nil && sw.buffer != nil; buffered && events[i].Join != nil && sw.buffer.KindOfJoin(events, i, &s.policy) == window.EqualJoin {
			return true
		}
	}
	return false
}

// WitnessWhileAwaited is Witness, from feature level 4, for a request that may be a late copy of one that was answered elsewhere.
// A join that equals an earlier one can open a stay only if awaited, which is called after the shard has seen that join,
// reports that the sender still waits for the answer.
func WitnessWhileAwaited(caller fsm.Caller, shard fsm.Group, events WitnessEvents, awaited func() bool) error {
	return WitnessOnce(caller, shard, 0, events, awaited)
}

// WitnessOnce is WitnessWhileAwaited from feature level 5. By the request's random id, a shard tells the node's own repeat from the witness's.
func WitnessOnce(caller fsm.Caller, shard fsm.Group, request uint64, events WitnessEvents, awaited func() bool) error {
	live := liveEvents{events: events, request: request}
	check, err := witnessLive.Call(caller, shard, &live)
	if err != nil || check.atMs == 0 {
		return err
	}
	if live.checked = true; awaited() {
		live.awaitedAtMs = check.atMs
	}
	_, err = witnessLive.Call(caller, shard, &live)
	return err
}
