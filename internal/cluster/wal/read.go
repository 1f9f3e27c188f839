package wal

import (
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// Whoever needs an entry gets it through an Excerpt, and need not know whether it has been released from memory.

const (
	// placesInExcerptMax bounds the reads of one Excerpt, since a write may wait for them and they may miss the cache.
	placesInExcerptMax = 256
	// entryOverheadBytes stands for what an entry takes in a frame besides its data.
	entryOverheadBytes = 16
)

// Excerpt is a run of a group's live entries that has been found, and not yet read.
type Excerpt struct {
	files vfs.FS
	dir   string
	// Either held has the entries, or they are those from from up to through, in places.
	held          []*raftpb.Entry
	places        []place
	from, through uint64
}

// Find returns a group's entries from an index on, of about bytesMax at most. It has at least one if that entry is live.
func (l *Log) Find(id fsm.Group, from uint64, bytesMax int) Excerpt {
	if i, found := l.search(id); found {
		return l.find(l.groups[i], from, bytesMax)
	}
	return Excerpt{}
}

func (l *Log) find(g *group, from uint64, bytesMax int) Excerpt {
	if from < g.first || from >= g.end {
		return Excerpt{}
	}
	released, count := g.released(), 0
	if from > released {
		rest := g.held.Entries[from-released-1:]
		for ; count < len(rest) && bytesMax > 0; count++ {
			bytesMax -= entryBytes(rest[count])
		}
		return Excerpt{held: slices.Clone(rest[:count])}
	}
	start := g.placeOf(from)
	rest := g.places[start:]
	for ; count < min(len(rest), placesInExcerptMax) && rest[count].first <= released && bytesMax > 0; count++ {
		bytesMax -= int(rest[count].length)
	}
	return Excerpt{files: l.files, dir: l.dir, places: slices.Clone(rest[:count]), from: from, through: min(released, g.lastIn(start+count-1))}
}

func entryBytes(entry *raftpb.Entry) int { return entryOverheadBytes + len(entry.GetData()) }

// Read returns the entries before the first that it cannot read, and fails only if that leaves none. It may run beside any use
// of the Log. Its files may then have been reused, so only an error of Log.Read shows damage.
func (x Excerpt) Read() ([]*raftpb.Entry, error) {
	var file vfs.File
	defer func() { _ = closeFile(&file) }() // It is only read.
	entries := x.held
	for i, at := range x.places {
		var err error
		var found []*raftpb.Entry
		path := segmentPath(x.files, x.dir, at.segment)
		if i == 0 || at.segment != x.places[i-1].segment {
			_ = closeFile(&file)
			file, err = disk.Rereading(x.files, nil).Open(path)
		}
		if err == nil {
			found, err = at.read(file)
		}
		switch {
		case err != nil && i == 0:
			return nil, fmt.Errorf("%s at %d: %w", path, at.offset, disk.Classify(err))
		case err != nil:
			return entries, nil //nolint:nilerr // The next Excerpt begins there, and reports it.
		}
		last := x.through
		if i+1 < len(x.places) {
			last = x.places[i+1].first - 1
		}
		entries = append(entries, found[max(x.from, at.first)-at.first:last+1-at.first]...)
	}
	return entries, nil
}

func (at place) read(file vfs.File) ([]*raftpb.Entry, error) {
	data := make([]byte, at.length)
	if n, err := file.ReadAt(data, int64(at.offset)); n < len(data) {
		return nil, err
	}
	if crc32.Checksum(data, castagnoli) != at.checksum {
		return nil, disk.ErrChecksum
	}
	it := item{record: new(replica.Record)}
	err := codec.Decode(data, &it)
	return it.record.Entries, err
}

// Read reads what Find finds. Check reports any damage that it meets.
func (l *Log) Read(id fsm.Group, from uint64, bytesMax int) ([]*raftpb.Entry, error) {
	entries, err := l.Find(id, from, bytesMax).Read()
	if errors.Is(err, disk.ErrDamaged) {
		l.damage = err
	}
	return entries, err
}
