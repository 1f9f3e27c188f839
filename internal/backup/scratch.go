package backup

import (
	"cmp"
	"errors"
	"io"
	"iter"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/cluster/archive"
	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/pagefile"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// A restore, a salvage and a check run on a machine that was sized for a node, which may hold only some of the
// shards. So they load a few groups at a time, and keep all else on disk: states, logs, batches and history.

const (
	// groupsAtOnceMax bounds how many are loaded together.
	groupsAtOnceMax = 4
	// loadedPerStateByte is ample for the memory that a group takes while it is loaded and works, by the size of its snapshot.
	loadedPerStateByte = 4
	// stateChunkBytes is how much of a snapshot is read at once.
	stateChunkBytes = 256 << 10
)

// groupsAtOnce returns how many groups with snapshots of a size fit the runtime's limit on memory, and at least one.
func groupsAtOnce(stateBytes int) int {
	fit := debug.SetMemoryLimit(-1) / int64(max(1, loadedPerStateByte*stateBytes))
	return int(max(1, min(groupsAtOnceMax, int64(runtime.GOMAXPROCS(0)), fit)))
}

// scratchDir avoids /tmp, which on many systems lies in memory.
func scratchDir() string {
	const onDisk = "/var/tmp"
	if os.Getenv("TMPDIR") == "" {
		if probe, err := os.MkdirTemp(onDisk, "lanternhold-"); err == nil && os.Remove(probe) == nil {
			return onDisk
		}
	}
	return os.TempDir()
}

func newSpool() *disk.Spool { return &disk.Spool{Dir: scratchDir()} }

// openScratch returns an empty archive on disk.
func openScratch() (_ *archive.Store, release func(), _ error) {
	folder, err := os.MkdirTemp(scratchDir(), "lanternhold-history-")
	if err != nil {
		return nil, nil, err
	}
	store, err := archive.Open(vfs.Default, folder, slog.New(slog.DiscardHandler), archive.Serving)
	if err != nil {
		return nil, nil, errors.Join(err, os.RemoveAll(folder))
	}
	return store, func() { _, _ = store.Close(), os.RemoveAll(folder) }, nil
}

// park replaces what a spool holds with a snapshot.
func park(state *disk.Spool, pieces iter.Seq[[]byte]) {
	state.Reset()
	for piece := range pieces {
		_, _ = state.Write(piece) // it never fails
	}
}

// unpark restores a machine from what park has left.
func unpark(m fsm.StateMachine, state *disk.Spool) error {
	return restoreFrom(m, stateDecoder(state.Reader(), state.Len()))
}

func stateDecoder(r io.Reader, bytes int) *codec.Coder {
	return new(codec.StreamDecoder(bytes, stateChunkBytes, func(chunk []byte) error {
		_, err := io.ReadFull(r, chunk)
		return err
	}))
}

// restoreFrom keeps the records of ended peers on disk, as a node does.
func restoreFrom(m fsm.StateMachine, c *codec.Coder) error {
	if paged, is := m.(fsm.Paged); is {
		paged.UsePages(pagefile.New(scratchDir(), slog.New(slog.DiscardHandler), func(error) {})) // the panic ends the command
	}
	return cmp.Or(fsm.RestoreFrom(m, c), c.Err())
}
