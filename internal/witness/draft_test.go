package witness

import (
	"bytes"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/witness/spool"
	"github.com/lanternhold/lanternhold/internal/witness/wire"
)

// No time passes in the bubble between the block and the power cut.
func TestABlockIsDraftedAsSoonAsItIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		open := func(disk vfs.FS) *spool.Spool {
			opened, err := spool.Open(disk, "spool")
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { _ = opened.Close() })
			return opened
		}
		disk := vfs.NewCrashableMem()
		host := &Host{spool: open(disk)}
		host.meter.spool, host.meter.clock = host.spool, &host.clock
		host.intervalMs.Store(time.Hour.Milliseconds()) // so that no report falls due
		s := newSession(host, &task{listener: newListener("w01", nil)}, &wire.Torrent{Size: 1, PieceLength: 1}, 1)
		s.began, s.cut = time.Now(), t.Context()
		_, tally := s.newFetch(&wire.Conn{Self: s.self}, s.needs)
		watching, stop := context.WithCancel(t.Context())
		ended := make(chan error)
		go func() { ended <- s.watch(watching, time.Hour) }()
		requireDrafted := func(part string) {
			synctest.Wait()
			var delivered []byte
			err := open(disk.CrashClone(vfs.CrashCloneCfg{})).Each(0, func(_ uint64, line []byte) { delivered = bytes.Clone(line) })
			if err != nil || !bytes.Contains(delivered, []byte(part)) {
				t.Errorf("the next process delivers %q, which lacks %s, with the error %v", delivered, part, err)
			}
			time.Sleep(stepEvery) // the longest rest after a draft
		}
		tally.Payload(12345)
		requireDrafted(`"received":12345`)
		tally.Piece(7, true)
		requireDrafted(`"pieces":[7]`)
		tally.Piece(8, false)
		requireDrafted(`"failed":1`)
		stop()
		if err := <-ended; err != nil {
			t.Error(err)
		}
	})
}
