package backup

import (
	"archive/zip"
	"encoding/json"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// writer writes a backup's entries, and then its manifest.
type writer struct {
	mu       sync.Mutex // while shards are cut together
	manifest Manifest

	// writing is held from the first byte of an entry to its last.
	writing sync.Mutex
	zip     *zip.Writer
	// padding is the last entry, if that is one of the paddings so far.
	padding  io.Writer
	paddings int
}

func newWriter(w io.Writer, cluster uint64, layout fsm.Layout, takenAt time.Time) *writer {
	return &writer{zip: zip.NewWriter(w), manifest: Manifest{
		Cluster: clusterName(cluster), TakenAt: takenAt.UTC().Truncate(time.Second), Layout: layout, Shards: map[string]Position{},
	}}
}

func (w *writer) notePosition(group fsm.Group, last fsm.Stamp) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.manifest.Shards[group.String()] = Position{Index: last.Index, AtMs: last.AtMs, HeldAfter: w.manifest.Shards[group.String()].HeldAfter}
}

func (w *writer) noteHold(shard fsm.Group, index uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.manifest.Shards[shard.String()] = Position{HeldAfter: index}
}

func (w *writer) writeSnapshot(group fsm.Group, packed io.Reader) error {
	return w.writeEntry(snapshotName(group), func(entry io.Writer) error {
		_, err := io.Copy(entry, packed)
		return err
	})
}

// writeEntry begins the entry only with its first byte, so that the file can be padded until then.
func (w *writer) writeEntry(name string, write func(io.Writer) error) error {
	e := &entry{file: w, name: name}
	err := write(e)
	if err == nil {
		_, err = e.Write(nil)
	}
	if e.begun {
		w.writing.Unlock()
	}
	return err
}

type entry struct {
	file  *writer
	name  string
	begun bool
	to    io.Writer
	err   error
}

func (e *entry) Write(p []byte) (int, error) {
	if !e.begun {
		e.file.writing.Lock()
		e.begun, e.file.padding = true, nil
		e.to, e.err = e.file.create(e.name)
	}
	if e.err != nil {
		return 0, e.err
	}
	return e.to.Write(p)
}

func (w *writer) create(name string) (io.Writer, error) {
	return w.zip.CreateHeader(&zip.FileHeader{Name: name, Method: zip.Store, Modified: w.manifest.TakenAt})
}

// pad sends some bytes that readers pass over. The caller holds writing.
func (w *writer) pad() (err error) {
	if w.padding == nil {
		w.paddings++
		if w.padding, err = w.create(fmt.Sprint("padding-", w.paddings)); err != nil {
			return err
		}
	}
	if _, err := w.padding.Write(disk.Padding()); err != nil {
		return err
	}
	return w.zip.Flush()
}

func (w *writer) finish() error {
	if err := w.writeEntry(manifestName, func(entry io.Writer) error { return json.NewEncoder(entry).Encode(w.manifest) }); err != nil {
		return err
	}
	return w.zip.Close()
}
