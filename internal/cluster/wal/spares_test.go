package wal

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
)

func TestAStartReadsTheNeededSegmentsAndNoSpare(t *testing.T) {
	files, m := vfs.NewMem(), model{}
	log := create(t, files)
	for index := uint64(1); index <= 200; index++ {
		r := []replica.Record{{State: []byte("busy"), Entries: []*raftpb.Entry{{Index: new(index), Data: make([]byte, 1000)}}}}
		if index == 200 {
			r[0].Compact = 140
		}
		m.apply(r)
		must(t, log.Write(r))
	}
	names, spares := log.names, log.spares()
	must(t, log.Close())
	if spares < 5 || len(names)-spares < 3 {
		t.Fatalf("%d of %d segments are spare", spares, len(names))
	}
	spoil := func(name uint64) {
		must(t, disk.Replace(files, log.path(name), func(w io.Writer) error {
			_, err := w.Write(make([]byte, small.SegmentBytes))
			return err
		}))
	}
	for _, name := range names[:spares] {
		spoil(name)
	}
	reopened, saved, err := Open(files, "log", small)
	must(t, err)
	if !bytes.Equal(model(saved).encode(), m.encode()) || reopened.spares() != spares {
		t.Errorf("the log has changed, or has %d spares of %d", reopened.spares(), spares)
	}
	must(t, reopened.Close())
	spoil(names[spares])
	if _, _, err := Open(files, "log", small); !errors.Is(err, disk.ErrDamaged) {
		t.Errorf("without the oldest needed segment: %v", err)
	}
}
