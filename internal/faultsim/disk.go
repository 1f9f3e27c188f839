package faultsim

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/cluster/wal"
	"github.com/lanternhold/lanternhold/internal/core/machine"
)

const (
	logDir = "/log"
	// segmentBytes is small, so that short runs recycle segments.
	segmentBytes = 16 << 10
	// sectorBytes is the unit in which a torn write survives or not.
	sectorBytes = 64
)

var errTorn = errors.New("the write was cut short")

// disk is a data directory. The log is the real one, on a file system that
// forgets what was not synced. Snapshots and archives are modelled.
type disk struct {
	*vfs.MemFS
	store     uint64
	snapshots map[snapshotName]snapshotFile
	archives  map[machine.Group]*history
	// tear, if set, takes the place of the next write.
	tear func(file vfs.File, data []byte, offset int64) error
}

func (w *world) newDisk() *disk {
	d := &disk{
		MemFS: vfs.NewCrashableMem(), store: w.random.Uint64(),
		snapshots: map[snapshotName]snapshotFile{}, archives: map[machine.Group]*history{},
	}
	w.must(wal.Create(d, logDir, d.logOptions()))
	return d
}

func (d *disk) logOptions() wal.Options {
	return wal.Options{Store: d.store, SegmentBytes: segmentBytes}
}

func (d *disk) openLog() (*wal.Log, map[machine.Group]*replica.Saved, error) {
	return wal.Open(d, logDir, d.logOptions())
}

// synced returns a copy of the disk without what was not synced.
func (d *disk) synced() *disk {
	copied := &disk{
		MemFS: d.CrashClone(vfs.CrashCloneCfg{}), store: d.store,
		snapshots: maps.Clone(d.snapshots), archives: map[machine.Group]*history{},
	}
	for group, h := range d.archives {
		copied.archives[group] = h.synced()
	}
	return copied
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
	if p.writes = append(p.writes, logWrite{records, done}); len(p.writes) == 1 {
		p.startSync()
	}
}

func (p *process) startSync() {
	w, count := p.world, len(p.writes)
	p.later(w.between(200*time.Microsecond, 3*time.Millisecond)+p.syncDelay, func() {
		records := recordsOf(p.writes[:count])
		w.must(p.log.Write(records))
		p.proof.position = p.log.Position()
		w.checks.durability.noteSynced(p.id, records)
		for _, write := range p.writes[:count] {
			p.post(write.done)
		}
		if p.writes = p.writes[count:]; len(p.writes) > 0 {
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
	if len(p.writes) == 0 {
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
	if err := p.log.Write(recordsOf(p.writes)); !errors.Is(err, errTorn) {
		w.fail(durability, "a torn write ended with %v", err)
	}
	p.disk.tear = nil
	if percent > 0 {
		w.checks.durability.noteSynced(p.id, recordsOf(p.writes)) // It may turn out whole.
	}
}
