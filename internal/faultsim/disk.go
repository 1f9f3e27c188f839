package faultsim

import (
	"bytes"
	"errors"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// sectorBytes is the unit in which a torn write survives or not.
const sectorBytes = 64

// badSector is what stands in a file where the disk can no longer be read. It so
// follows the file through renames and copies, and a write over it heals it.
var badSector = []byte("\x00bad\x7fsector\xff")

var errTorn = errors.New("the write was cut short")

// disk is a file system that forgets what was not synced, and can fail.
type disk struct {
	*vfs.MemFS
	// tear, if set, takes the place of the next write to the log.
	tear func(file vfs.File, data []byte, offset int64) error
	// flaky makes each read fail once before it succeeds.
	flaky bool
}

func newDisk() *disk { return &disk{MemFS: vfs.NewCrashableMem()} }

// synced returns a copy of the disk without what was not synced.
func (d *disk) synced() *disk { return &disk{MemFS: d.CrashClone(vfs.CrashCloneCfg{})} }

// Open implements vfs.FS, with files whose reads can fail.
func (d *disk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.MemFS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return &fallible{File: file, disk: d, name: name}, nil
}

type fallible struct {
	vfs.File
	disk   *disk
	name   string
	offset int64
	failed bool // the last read
}

func (f *fallible) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.offset)
	f.offset += int64(n)
	return n, err
}

func (f *fallible) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	f.failed = f.disk.flaky && !f.failed || bytes.Contains(p[:n], badSector)
	if f.failed {
		return 0, &fs.PathError{Op: "read", Path: f.name, Err: syscall.EIO}
	}
	return n, err
}

// OpenReadWrite implements vfs.FS, with files whose writes can be torn.
func (d *disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.MemFS.OpenReadWrite(name, category, options...)
	return tearable{file, d}, err
}

type tearable struct {
	vfs.File
	disk *disk
}

func (f tearable) WriteAt(data []byte, offset int64) (int, error) {
	if f.disk.tear != nil {
		return 0, errors.Join(errTorn, f.disk.tear(f.File, data, offset))
	}
	return f.File.WriteAt(data, offset)
}

type logWrite struct {
	records []replica.Record
	done    func()
}

// Append implements replica.Log. What queues during one sync shares the next.
func (p *process) Append(records []replica.Record, done func()) {
	p.writes = append(p.writes, logWrite{records, done})
	if len(p.writes) == 1 {
		p.startSync()
	}
}

func (p *process) startSync() {
	w, count := p.world, len(p.writes)
	p.later(w.between(200*time.Microsecond, 3*time.Millisecond)+p.syncDelay, func() {
		records := recordsOf(p.writes[:count])
		w.must(p.store.Append(records))
		if !p.store.InMemory {
			w.checks.durability.noteSynced(p.id, records)
		}
		for _, write := range p.writes[:count] {
			p.enqueue(write.done)
		}
		p.writes = p.writes[count:]
		if len(p.writes) > 0 {
			p.startSync()
		}
	})
}

func recordsOf(writes []logWrite) (records []replica.Record) {
	for _, write := range writes {
		records = append(records, write.records...)
	}
	return records
}

// tearWrite leaves none, some or all of the sectors of the write under way.
func (p *process) tearWrite() {
	w := p.world
	if len(p.writes) == 0 || p.store.InMemory {
		return
	}
	w.note("writes_torn", p.id)
	percent, reachesPlatter := pick(w, []int{0, 50, 90, 100}), w.chance(50)
	p.disk.tear = func(file vfs.File, data []byte, offset int64) error {
		for sector := range slices.Chunk(data, sectorBytes) {
			if w.chance(percent) {
				if _, err := file.WriteAt(sector, offset); err != nil {
					return err
				}
			}
			offset += int64(len(sector))
		}
		if reachesPlatter {
			return file.Sync()
		}
		return nil
	}
	if err := p.store.Append(recordsOf(p.writes)); !errors.Is(err, errTorn) {
		w.fail(durability, "a torn write ended with %v", err)
	}
	p.disk.tear = nil
	if percent > 0 {
		w.checks.durability.noteWritten(p.id, recordsOf(p.writes)) // It may turn out whole.
	}
}

// Read implements replica.Log.
func (p *process) Read(group fsm.Group, from uint64, bytesMax int, done func([]*raftpb.Entry, error)) {
	p.later(p.world.between(0, 3*time.Millisecond)+p.syncDelay, func() {
		entries, err := p.store.ReadLog(group, from, bytesMax)
		p.enqueue(func() { done(entries, err) })
	})
}
