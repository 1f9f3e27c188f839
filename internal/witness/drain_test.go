package witness

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/witness/spool"
	"github.com/lanternhold/lanternhold/internal/witness/wire"
)

// The remote never closes its half, so it uses all the time that it is given.
func TestEvenAShortSessionGivesItsRemotesTimeToDeliver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const length = 4 * time.Second
		events, err := spool.Open(vfs.NewMem(), "spool")
		if err != nil {
			t.Fatal(err)
		}
		defer events.Close()
		host := &Host{spool: events}
		host.meter.spool, host.meter.clock = host.spool, &host.clock
		host.intervalMs.Store(time.Hour.Milliseconds())
		audit := &task{listener: newListener("w01", nil)}
		audit.Kind, audit.ToMs = model.AuditClosed, host.clock.nowMs()+length.Milliseconds()
		s := newSession(host, audit, &wire.Torrent{Size: 1, PieceLength: 1}, 1)
		var hungUp, cut time.Duration
		s.talks.Go(func() {
			<-s.asking.Done()
			hungUp = time.Since(s.began)
			<-s.cut.Done()
			cut = time.Since(s.began)
		})
		if err := s.run(t.Context()); err != nil || hungUp < length*7/8 || cut-hungUp < length/16 || cut != length {
			t.Errorf("it hung up after %v and cut the connection after %v, with the error %v", hungUp, cut, err)
		}
	})
}
