package transfer

import (
	"bytes"
	"errors"
	"iter"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/cluster/archive"
	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newHistory(t testing.TB) *archive.Group {
	t.Helper()
	store, err := archive.Open(vfs.NewMem(), "archive", slog.New(slog.DiscardHandler), archive.Stepped)
	must(t, err)
	t.Cleanup(func() { must(t, store.Close()) })
	history, err := store.Group(fsm.Directory)
	must(t, err)
	return history
}

func rowsOf(t *testing.T, history *archive.Group) (rows int) {
	t.Helper()
	must(t, history.Scan(nil, []byte{0xff}, func(_, _ []byte) bool { rows++; return true }))
	return rows
}

// The second transfer would overwrite a wrong value, and leave a wrong key.
func TestABitThatFlipsInATransferIsNeverStored(t *testing.T) {
	const rows = 1000
	sender, receiver, noise := newHistory(t), newHistory(t), rand.NewChaCha8([32]byte{})
	key, value := bytes.Repeat([]byte{'k'}, 25), make([]byte, 1000)
	for index := range uint64(rows) {
		_, _ = noise.Read(key[1:]) // Neither is compressed.
		_, _ = noise.Read(value)
		sender.Enter(1 + index)
		sender.Put(key, value)
		sender.Commit()
	}
	var first []byte
	must(t, sender.Scan(nil, []byte{0xff}, func(key, _ []byte) bool { first = bytes.Clone(key[8:16]); return false }))

	var answers, sent bytes.Buffer
	replying := Conn{stream: stream{nil, &answers}}
	for range 2 {
		must(t, disk.WriteRecord(&replying, codec.Encode(new(mark))))
	}
	must(t, replying.end(nil))
	conn, err := Open(stream{&answers, &sent}, (&Request{Purpose: Snapshot, Group: fsm.Directory}).At(model.LevelMax))
	must(t, err)
	must(t, conn.SendSnapshot(sender, bytes.NewReader(nil), 0))
	receive := func(sent []byte) error {
		return Serve(stream{bytes.NewReader(sent), new(bytes.Buffer)}, func(_ *Request, c *Conn) error {
			return c.ReceiveSnapshot(receiver, func(iter.Seq[[]byte]) error { return nil })
		})
	}
	flipped := bytes.Clone(sent.Bytes())
	flipped[bytes.Index(flipped, first)] ^= 2
	if err := receive(flipped); !errors.Is(err, disk.ErrChecksum) {
		t.Errorf("the flipped bit gave %v", err)
	}
	if must(t, receive(sent.Bytes())); rowsOf(t, receiver) != rows {
		t.Errorf("the receiver has %d rows", rowsOf(t, receiver))
	}
}

func TestOnlyHistoryThatANodeStoresIsCheckedInParts(t *testing.T) {
	whole, forBackup := WholeHistory(fsm.Directory), HistoryBetween(fsm.Directory, 1, 2)
	if !whole.At(model.Level7).checked || whole.At(model.Level6).checked || forBackup.At(model.Level7).checked {
		t.Error("the wrong requests are checked")
	}
}
