package storage

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Try is one attempt at a draw. Host and Piece are set if a witness reported it.
type Try struct {
	Result Result
	Host   model.HostID
	Piece  uint32
}

// Event is a recorded input, which is a new draw or a try, with what came of it. It is written once.
type Event struct {
	AtMs int64
	// Draw is as the event left it. Try is zero for a new one.
	Draw
	Try
	// TotalMs is the member's seeding time since audits began.
	TotalMs int64
	// Wary is set from the member's first draw under model.WaryAdvances.
	Wary bool

	Outcome    Outcome
	VerifiedMs int64
}

// An event has the second version if it is Wary.
const firstVersion, waryVersion = 1, 2

// Code implements codec.Value.
func (e *Event) Code(c *codec.Coder) {
	version := uint8(firstVersion)
	if e.Wary {
		version = waryVersion
	}
	if version = codec.VersionUpTo(c, "storage event", version, waryVersion); c.Decoding() {
		e.Wary = version == waryVersion
	}
	codec.Int(c, &e.AtMs)
	e.Draw.Code(c)
	codec.String(c, &e.Result)
	codec.Uint(c, &e.Host)
	codec.Uint(c, &e.Piece)
	codec.Int(c, &e.TotalMs)
	codec.String(c, &e.Outcome)
	codec.Near(c, &e.VerifiedMs, e.TotalMs)
}

// Replayer recomputes one member's verified time from its events. Its zero value is ready for the first.
type Replayer struct {
	tally Tally
	open  []Draw
	// passed has the torrents of which a witness has had a good piece.
	passed map[model.InfoHash]bool
}

// Check takes the next event. After an error the replayer is of no more use.
func (r *Replayer) Check(recorded *Event) error {
	const intervalMs = 1 // it only schedules draws, which are inputs here
	if recorded.TotalMs < r.tally.totalMs {
		return errors.New("the seeding time has fallen")
	}
	r.tally.reach(recorded.TotalMs)
	var event Event
	switch i := slices.IndexFunc(r.open, func(d Draw) bool { return d.N == recorded.N }); {
	case recorded.Result == "":
		r.tally.sample = recorded.InfoHash
		event = r.tally.Draw(recorded.AtMs, intervalMs, 0, recorded.Wary)
		r.open = append(r.open, event.Draw)
	case i < 0:
		return fmt.Errorf("draw %d is not open", recorded.N)
	case recorded.Result == PassedLately && !r.passed[recorded.InfoHash]:
		return fmt.Errorf("draw %d rests on a pass that is not recorded", recorded.N)
	default:
		if event = r.tally.Take(&r.open[i], recorded.Try, recorded.AtMs, intervalMs); event.Outcome != Open {
			r.open = slices.Delete(r.open, i, i+1)
		}
	}
	if event != *recorded {
		return fmt.Errorf("recorded %+v, recomputed %+v", *recorded, event)
	}
	if r.passed == nil {
		r.passed = map[model.InfoHash]bool{}
	}
	if event.Result == GoodPiece {
		r.passed[event.InfoHash] = true
	}
	return nil
}

// CheckTally compares the tally that follows the last event.
func (r *Replayer) CheckTally(recorded *Tally) error {
	if r.tally.Events != recorded.Events {
		return fmt.Errorf("%d of %d events are recorded", r.tally.Events, recorded.Events)
	}
	if r.tally.reach(recorded.totalMs); r.tally.VerifiedMs != recorded.VerifiedMs || r.tally.Status() != recorded.Status() {
		return fmt.Errorf("recorded %d ms and %s, recomputed %d ms and %s", recorded.VerifiedMs, recorded.Status(), r.tally.VerifiedMs, r.tally.Status())
	}
	return nil
}
