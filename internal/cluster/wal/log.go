package wal

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

const (
	defaultSegmentBytes = 16 << 20
	frameBytesMax       = 2 << 30 // far more than the Host lets wait for a sync
	keptBytesMax        = 4 << 20 // a larger frame buffer is let go after use
)

// Options are a Log's settings.
type Options struct {
	// Store seeds the checksums, so that another store's frames fail them.
	Store uint64
	// SegmentBytes is the size at which a file is full; by default 16 MiB.
	SegmentBytes int
	// ReadOnly has Open change no file. The Log then takes no Write.
	ReadOnly bool
	// Released has Open keep no entry in memory, and return none. Saved then reads one group's.
	Released bool
}

// Log is an open log. It is not safe for concurrent use, and must not be used
// after a failed Write.
type Log struct {
	segments
	groups  []*group // by id
	copying *group   // the last whose live entries were being copied forward
	buffer  []byte
	// releasing is Options.Released.
	releasing bool
}

// item is one element of a frame's payload.
type item struct {
	role   role
	record *replica.Record
}

func (it *item) Code(c *codec.Coder) {
	codec.Uint(c, &it.role)
	it.record.Code(c)
}

func newLog(files vfs.FS, dir string, options Options) *Log {
	return &Log{segments: segments{
		files: files, dir: dir, seed: uint32(options.Store) ^ uint32(options.Store>>32),
		segmentBytes: cmp.Or(options.SegmentBytes, defaultSegmentBytes), readOnly: options.ReadOnly, sizes: map[uint64]int{},
	}}
}

// Create makes a log that holds the given records, in a new directory.
func Create(files vfs.FS, dir string, options Options, records ...replica.Record) error {
	l := newLog(files, dir, options)
	err := disk.MakeDir(files, dir)
	if err == nil {
		err = errors.Join(l.resetWatermark(), l.rotate())
	}
	if err == nil {
		err = l.Write(records)
	}
	return errors.Join(err, l.Close())
}

// Open returns a log and what it holds. A torn last frame is dropped. A failed checksum, or a
// file that is missing or cut short, matches disk.ErrDamaged, and an unknown format does not.
func Open(files vfs.FS, dir string, options Options) (*Log, map[fsm.Group]*replica.Saved, error) {
	l := newLog(files, dir, options)
	l.releasing = options.Released
	if err := l.open(l.replay); err != nil {
		return nil, nil, errors.Join(err, l.Close())
	}
	saved := map[fsm.Group]*replica.Saved{}
	for _, g := range l.groups {
		g.copy = nil // one that a crash cut short
		// No release is stored, so this has them all, or none.
		saved[g.id] = &replica.Saved{State: g.held.State, Entries: l.find(g, g.first, math.MaxInt).held}
	}
	return l, saved, nil
}

func (l *Log) replay(segment uint64, offset int, payload []byte) error {
	c := codec.Decoder(payload)
	for len(c.Buffer()) > 0 {
		it, start := item{record: new(replica.Record)}, len(payload)-len(c.Buffer())
		it.Code(&c)
		if c.Err() != nil {
			return c.Err() // the frame passed its checksum, so this is not damage
		}
		g := l.group(it.record.Group)
		if g.apply(it, placeFor(segment, offset+start, payload[start:len(payload)-len(c.Buffer())])); l.releasing {
			g.releaseAll()
			g.copy.releaseAll()
		}
	}
	return nil
}

func placeFor(segment uint64, offset int, encoded []byte) place {
	return place{segment: segment, offset: uint32(offset), length: uint32(len(encoded)), checksum: crc32.Checksum(encoded, castagnoli)}
}

func (l *Log) search(id fsm.Group) (int, bool) {
	return slices.BinarySearchFunc(l.groups, id, func(g *group, id fsm.Group) int { return cmp.Compare(g.id, id) })
}

func (l *Log) group(id fsm.Group) *group {
	i, found := l.search(id)
	if !found {
		l.groups = slices.Insert(l.groups, i, &group{id: id})
	}
	return l.groups[i]
}

// Write makes the records durable, all or none, as one frame. It retains them.
func (l *Log) Write(records []replica.Record) error {
	if l.full() {
		if err := l.rotate(); err != nil {
			return err
		}
	}
	c := l.beginFrame()
	// The piece comes first, since it could not read what these records both add and release.
	if it, due := l.nextCopy(records); due {
		l.add(&c, it)
	}
	for i := range records {
		l.add(&c, item{roleChange, &records[i]}).dropSpoiltCopy(&records[i])
	}
	_, oldest := l.oldestNeeded()
	if err := l.endFrame(&c, oldest); err != nil {
		return err
	}
	return l.trim()
}

func (l *Log) beginFrame() codec.Coder {
	return codec.Encoder(append(l.buffer[:0], make([]byte, headerBytes)...))
}

// add puts an item into the frame that will be written next, and returns its group.
func (l *Log) add(frame *codec.Coder, it item) *group {
	g, start := l.group(it.record.Group), len(frame.Buffer())
	it.Code(frame)
	g.apply(it, placeFor(l.current(), l.offset+start, frame.Buffer()[start:]))
	return g
}

func (l *Log) endFrame(frame *codec.Coder, oldest uint64) error {
	if len(frame.Buffer()) > frameBytesMax {
		return fmt.Errorf("a frame of %d bytes is over the limit of %d", len(frame.Buffer()), frameBytesMax)
	}
	buffer, err := l.append(frame.Buffer(), oldest)
	l.buffer = nil
	if cap(buffer) <= keptBytesMax {
		l.buffer = buffer
	}
	return err
}

// Position returns the last frame's. Its Counter is the store's write counter.
func (l *Log) Position() Position { return l.last }

// Age is how a log stands to a position that it once had.
type Age uint8

// The ages.
const (
	// Unknown is a log that has gone on since, by more than can be checked.
	Unknown Age = iota
	// Current is a log that ends there, or one frame later.
	Current
	// Older is a log that lacks the position: a copy, or one that lost its end.
	Older
)

// Compare checks the log against a position that was noted after every Write.
func (l *Log) Compare(noted Position) Age {
	switch {
	case noted == l.last || noted == l.beforeLast:
		return Current
	case noted.Counter >= l.beforeLast.Counter:
		return Older
	}
	return Unknown
}

// DiskBytes estimates the room that the log takes.
func (l *Log) DiskBytes() int { return len(l.names) * l.segmentBytes }

// Close releases the log's file.
func (l *Log) Close() error { return l.close() }
