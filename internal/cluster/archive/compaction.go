package archive

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/yield"
)

// These are how Pebble labels the tables that it creates.
const (
	compactionWrites vfs.DiskWriteCategory = "pebble-compaction"
	flushWrites      vfs.DiskWriteCategory = "pebble-memtable-flush"
)

// flushDue is chosen, well below the time in which a busy node fills memTablesMax.
const flushDue = 500 * time.Millisecond

// yieldingFiles runs flushes and compactions in the lane. Pebble has no pacing of
// its own, but writes each block of a table as it finishes it.
type yieldingFiles struct{ vfs.FS }

// Create implements vfs.FS.
func (f yieldingFiles) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	switch {
	case err != nil:
	case category == compactionWrites:
		file = &yieldingFile{file, yield.Stream(yield.Compacting)}
	case category == flushWrites:
		file = &yieldingFile{file, &yield.Turn{Work: yield.Flushing, Due: time.Now().Add(flushDue)}}
	}
	return file, err
}

// Unwrap implements vfs.FS.
func (f yieldingFiles) Unwrap() vfs.FS { return f.FS }

type yieldingFile struct {
	vfs.File
	turn *yield.Turn
}

// Write keeps its place in the lane, since the next block is made before it is called again.
func (f *yieldingFile) Write(data []byte) (int, error) {
	if !f.turn.Begun() {
		f.turn.Begin()
	}
	f.turn.Pause()
	return f.File.Write(data)
}

func (f *yieldingFile) SyncData() error {
	f.turn.End()
	return f.File.SyncData()
}

func (f *yieldingFile) Close() error {
	f.turn.End()
	return f.File.Close()
}
