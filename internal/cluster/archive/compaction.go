package archive

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/yield"
)

// compactionWrites is how Pebble labels the tables that a compaction creates.
const compactionWrites vfs.DiskWriteCategory = "pebble-compaction"

// yieldingFiles makes compactions give way to announces. Pebble has no pacing of
// its own, but writes each block of a table as it finishes it. Flushes are left
// alone, since machines and snapshots wait for them.
type yieldingFiles struct{ vfs.FS }

// Create implements vfs.FS.
func (f yieldingFiles) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil || category != compactionWrites {
		return file, err
	}
	return &yieldingFile{File: file, turn: yield.Turn{Work: yield.Compacting, Due: time.Now().Add(yield.StreamDue)}}, nil
}

// Unwrap implements vfs.FS.
func (f yieldingFiles) Unwrap() vfs.FS { return f.FS }

type yieldingFile struct {
	vfs.File
	turn yield.Turn
}

// Write keeps its place in the lane, since the next block is made before it is called again.
func (f *yieldingFile) Write(data []byte) (int, error) {
	if !f.turn.Begun() {
		f.turn.Begin()
	}
	f.turn.Pause()
	return f.File.Write(data)
}

func (f *yieldingFile) Close() error {
	f.turn.End()
	return f.File.Close()
}
