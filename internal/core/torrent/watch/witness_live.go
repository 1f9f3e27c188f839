package watch

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// LiveEvents are events from a sender that may have given up on the answer, and tried elsewhere.
type LiveEvents struct {
	Events WitnessEvents
	// Checked is set once the node has looked for its sender. If that was still there, AwaitedAtMs is a logged time before it looked.
	Checked     bool
	AwaitedAtMs int64
	// Request, from feature level 5, is the same in each copy that a node sends when the leader changes.
	Request uint64
}

// Code implements codec.Value.
func (l *LiveEvents) Code(c *codec.Coder) {
	l.Events.Code(c)
	codec.Bool(c, &l.Checked)
	codec.Int(c, &l.AwaitedAtMs)
	if codec.Tail(c, l.Request != 0) {
		codec.Uint(c, &l.Request)
	}
}

// SenderCheck asks the node to look for its sender. Nothing was recorded, unless AtMs is zero.
type SenderCheck struct{ AtMs int64 }

// Code implements codec.Value.
func (k *SenderCheck) Code(c *codec.Coder) { codec.Int(c, &k.AtMs) }

// RecordLive implements the operation behind WitnessOnce.
func (s *Watch) RecordLive(_ fsm.Stamp, live *LiveEvents) (SenderCheck, error) {
	if s.liveRequests.Has(live.Request) {
		return SenderCheck{}, s.recordLiveEvents(live.Events, 0) // the witness has not joined again
	}
	if !live.Checked && s.hasEqualJoin(live.Events) {
		return SenderCheck{s.Clock.NowMs}, nil
	}
	if live.Request != 0 && s.Policy.Follows(model.DoubtfulJoins) {
		s.liveRequests.Add(live.Request)
	}
	awaitedAtMs := s.Clock.NowMs
	if live.Checked {
		awaitedAtMs = min(awaitedAtMs, live.AwaitedAtMs)
	}
	return SenderCheck{}, s.recordLiveEvents(live.Events, awaitedAtMs)
}

func (s *Watch) hasEqualJoin(events WitnessEvents) bool {
	for i := range events {
		sw := s.swarms.Find(events[i].InfoHash)
		if buffered := sw != nil && sw.Buffer != nil; buffered && events[i].Join != nil && sw.Buffer.KindOfJoin(events, i, &s.Policy) == window.EqualJoin {
			return true
		}
	}
	return false
}
