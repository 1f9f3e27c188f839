package backup

import (
	"archive/zip"
	"encoding/json"
	"io"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// writer writes a backup's entries, and then its manifest.
type writer struct {
	mu       sync.Mutex // while shards are cut together
	zip      *zip.Writer
	manifest Manifest
}

func newWriter(w io.Writer, cluster uint64, layout fsm.Layout, takenAt time.Time) *writer {
	return &writer{zip: zip.NewWriter(w), manifest: Manifest{
		Cluster: clusterName(cluster), TakenAt: takenAt.UTC().Truncate(time.Second), Layout: layout, Shards: map[string]Position{},
	}}
}

func (w *writer) notePosition(group fsm.Group, last fsm.Stamp) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.manifest.Shards[group.String()] = Position{Index: last.Index, AtMs: last.AtMs}
}

func (w *writer) writeSnapshot(group fsm.Group, packed io.WriterTo) error {
	return w.writeState(snapshotName(group), packed)
}

func (w *writer) writeState(name string, packed io.WriterTo) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	entry, err := w.create(name)
	if err == nil {
		_, err = packed.WriteTo(entry)
	}
	return err
}

func (w *writer) create(name string) (io.Writer, error) {
	return w.zip.CreateHeader(&zip.FileHeader{Name: name, Method: zip.Store, Modified: w.manifest.TakenAt})
}

func (w *writer) finish() error {
	entry, err := w.create(manifestName)
	if err != nil {
		return err
	}
	if err := json.NewEncoder(entry).Encode(w.manifest); err != nil {
		return err
	}
	return w.zip.Close()
}
