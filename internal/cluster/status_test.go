package cluster

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/virtual"
)

func TestEveryStatusNamesAnExpiredCertificateUntilItIsRenewed(t *testing.T) {
	virtual.Run(t, func(t *testing.T) {
		r := newRig(t).found()
		var expiresAtMs atomic.Int64
		r.node(2).WatchCertificate("announce", func() time.Time { return time.UnixMilli(expiresAtMs.Load()) })
		r.await("the expiry", func() bool { return slices.Equal(r.viewOf(0, 2).ExpiredCertificates, []string{"announce"}) })
		expiresAtMs.Store(time.Now().Add(time.Hour).UnixMilli())
		r.await("the renewal", func() bool { return r.viewOf(0, 2).Reachable && len(r.viewOf(0, 2).ExpiredCertificates) == 0 })
	})
}

func TestTheStatusNamesANodeWithOtherShardCounts(t *testing.T) {
	virtual.Run(t, func(t *testing.T) {
		r := newRig(t).found()
		added := r.describeNode()
		r.configs[3].Layout.TorrentShards *= 2
		r.start(3)
		r.changeRoster(roster.Add, added)
		r.await("the refusal", func() bool { refused := r.viewOf(0, 3).Refused; return refused != nil && refused.OtherSettings })
	})
}
