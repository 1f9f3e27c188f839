package cluster

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/transfer"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/virtual"
)

func TestASnapshotIsSpreadOutUntilItIsHurriedOrTheNodeStops(t *testing.T) {
	const pieces, seconds = 1 << 12, 4
	for name, test := range map[string]struct {
		halfway func(*engine)
		want    time.Duration
	}{
		"left alone": {func(*engine) {}, seconds * time.Second},
		"hurried":    {func(e *engine) { newSnapshots(e).Hurry(true) }, seconds * time.Second / 2},
		"stopped":    {func(e *engine) { e.stop(errStopped) }, seconds * time.Second / 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			e, piece := new(engine), make([]byte, seconds*spreadBytesPerSec/pieces)
			e.ctx, e.stop = context.WithCancelCause(t.Context())
			began, used := time.Now(), 0
			for range e.spread(slices.Values(slices.Repeat([][]byte{piece}, pieces))) {
				if used++; used == pieces/2 {
					test.halfway(e)
				}
			}
			if took := time.Since(began); used != pieces || (took-test.want).Abs() > time.Second/10 {
				t.Errorf("%s, %d pieces took %v, not %v", name, used, took, test.want)
			}
		})
	}
}

func TestRefusedTransferIsNotDamage(t *testing.T) {
	virtual.Run(t, func(t *testing.T) {
		r := newRig(t).found()
		r.node(1).engine.Load().groups[fsm.Directory].receiving.Store(true)
		err := newSnapshots(r.node(0).engine.Load()).send(2, transfer.Request{Purpose: transfer.Snapshot, Group: fsm.Directory, Index: 1}, strings.NewReader(""), 0)
		if err == nil || errors.Is(err, disk.ErrDamaged) || strings.Contains(err.Error(), "damaged") {
			t.Errorf("a transfer to a busy node ended with: %v", err)
		}
	})
}
