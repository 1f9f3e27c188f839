package cluster

import (
	"errors"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/transfer"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/virtual"
)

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
