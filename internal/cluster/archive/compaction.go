package archive

import (
	"math"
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

// Compactions write compactedBytesPerSec, which takes about a quarter of a core. That doubles for every
// depthPerDoubling by which the flushed tables lie deeper than when they fall due, so no backlog grows for long.
const (
	compactedBytesPerSec = 8 << 20
	depthPerDoubling     = 6
	doublingsMax         = 10
	// restMax keeps a huge block from holding up Close.
	restMax = 100 * time.Millisecond
)

func compactionRate(depth int) (bytesPerSec int64) {
	return int64(compactedBytesPerSec * math.Exp2(min(doublingsMax, float64(max(0, depth-levelZeroDepth/2))/depthPerDoubling)))
}

// yieldingFiles runs flushes and compactions in the lane. Pebble has no pacing of
// its own, but writes each block of a table as it finishes it.
type yieldingFiles struct {
	vfs.FS
	store *Store
}

// Create implements vfs.FS.
func (f yieldingFiles) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	switch {
	case err != nil:
	case category == compactionWrites:
		compacted := &yieldingFile{File: file, turn: yield.Stream(yield.Compacting)}
		if file = compacted; f.store.spreading.Load() {
			compacted.rest = f.store.restsOfATable()
		}
	case category == flushWrites:
		file = &yieldingFile{File: file, turn: &yield.Turn{Work: yield.Flushing, Due: time.Now().Add(flushDue)}}
	}
	return file, err
}

// restsOfATable returns what says for how long a compaction rests before it writes so many bytes.
func (s *Store) restsOfATable() func(bytes int) time.Duration {
	var spread yield.Spread
	bytesPerSec := compactionRate(int(s.db.Metrics().Levels[0].Sublevels))
	return func(bytes int) time.Duration {
		if !s.spreading.Load() {
			return 0
		}
		return min(restMax, spread.RestAfter(bytes, bytesPerSec))
	}
}

// Unwrap implements vfs.FS.
func (f yieldingFiles) Unwrap() vfs.FS { return f.FS }

type yieldingFile struct {
	vfs.File
	turn *yield.Turn
	rest func(bytes int) time.Duration // or nil
}

// Write keeps its place in the lane, since the next block is made before it is called again.
func (f *yieldingFile) Write(data []byte) (int, error) {
	if f.rest != nil {
		if rest := f.rest(len(data)); rest > 0 {
			f.turn.End()
			time.Sleep(rest)
		}
	}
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
