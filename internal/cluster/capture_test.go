package cluster

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/datadir"
	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/virtual"
)

// patientReader takes a state, and leaves at a time.
type patientReader struct {
	bytes.Buffer
	last, leavesAt time.Time
	silence        time.Duration // the longest
}

func (r *patientReader) Write(p []byte) (int, error) {
	if r.silence, r.last = max(r.silence, time.Since(r.last)), time.Now(); r.last.After(r.leavesAt) {
		return 0, io.ErrClosedPipe
	}
	return r.Buffer.Write(p)
}

func TestAStateWaitsForItsTurnWithoutSilenceAndEndsWithItsReader(t *testing.T) {
	virtual.Run(t, func(t *testing.T) {
		r := newRig(t).found()
		r.awaitWhole()
		captures, taken := r.node(0).engine.Load().captures, int64(0)
		for captures.TryAcquire(1) {
			taken++
		}
		leaving := &patientReader{last: time.Now(), leavesAt: time.Now().Add(5 * time.Second)}
		if _, err := r.node(0).State(groupOf(1), leaving); !errors.Is(err, io.ErrClosedPipe) {
			t.Errorf("without a reader it gives %v", err)
		}

		stuck := &patientReader{last: time.Now(), leavesAt: time.Now().Add(2 * captureStallMax)}
		if _, err := r.node(0).State(groupOf(1), stuck); !errors.Is(err, fsm.ErrUnavailable) {
			t.Errorf("behind a capture that is stuck it gives %v", err)
		}

		const busyFor = 30 * time.Second
		began := time.Now()
		time.AfterFunc(busyFor, func() { captures.Release(taken) })
		staying := &patientReader{last: began, leavesAt: began.Add(time.Hour)}
		_, err := r.node(0).State(groupOf(1), staying)
		if must(t, err); time.Since(began) < busyFor || staying.silence > 2*disk.PadEvery {
			t.Errorf("it took %v, and was silent for %v", time.Since(began), staying.silence)
		}
		must(t, disk.Unpack(staying, func(r io.Reader) error {
			_, stampErr := ReadStamp(r)
			snapshot, err := disk.ReadRecord(r, nil, datadir.SnapshotBytesMax)
			return errors.Join(stampErr, err, new(tally).Restore(snapshot))
		}))
	})
}
