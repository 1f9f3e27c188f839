package backup

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/lanternhold/lanternhold/internal/cluster"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A download that a torrent shard's copy has as unfinished may have ended, and its token or freeleech with it,
// before the directory's copy. So a backup also has the directory as it was just before each torrent shard's.

func earlierName(n int) string { return fmt.Sprintf("directory.earlier-%d.zst", n) }

// earlierCopy is a packed state of the directory, and the shards whose copies come just after it.
type earlierCopy struct {
	packed io.WriterTo
	shards []fsm.Group
}

func (w *writer) writeEarlier(copies ...earlierCopy) error {
	w.manifest.Earlier = map[string]string{}
	for n, c := range copies {
		for _, shard := range c.shards {
			w.manifest.Earlier[shard.String()] = earlierName(n)
		}
		if err := w.writeState(earlierName(n), c.packed); err != nil {
			return err
		}
	}
	return nil
}

// loadEarlier returns the earlier directory of each torrent shard that has one.
func (f *File) loadEarlier() (map[fsm.Group]*directory.Directory, error) {
	byName, byShard := map[string]*directory.Directory{}, map[fsm.Group]*directory.Directory{}
	for _, shard := range f.Layout.TorrentGroups() {
		name, listed := f.Earlier[shard.String()]
		if listed && byName[name] == nil {
			snapshot, err := f.readState(name)
			if err != nil {
				return nil, err
			}
			m, err := restoreMachine(f.Layout, fsm.Directory, snapshot, new(fsm.MemoryArchive))
			if err != nil {
				return nil, err
			}
			byName[name] = m.(*directory.Directory)
		}
		byShard[shard] = byName[name]
	}
	return byShard, nil
}

// terms returns those of an unfinished download, from the directory that has the lower multiplier.
func (b *move) terms(member model.MemberID, hash model.InfoHash) (model.Terms, error) {
	terms, err := b.directory.Terms(member, hash)
	earlier := b.earlier[b.manifest.Layout.TorrentGroup(hash)]
	if earlier == nil {
		return terms, err
	}
	if then, unknown := earlier.Terms(member, hash); unknown == nil && (err != nil || then.DownPercent.Millionths() < terms.DownPercent.Millionths()) {
		return then, nil
	}
	return terms, err
}

// replayDirectory keeps its state at the end of each torrent shard that it outlasts. Shards that end within moments share one.
func (s *salvage) replayDirectory() error {
	endMs := func(shard fsm.Group) int64 { return s.copies[shard].log.Last.AtMs }
	waiting := slices.SortedFunc(slices.Values(s.layout.TorrentGroups()), func(a, b fsm.Group) int { return cmp.Compare(endMs(a), endMs(b)) })
	c := s.copies[fsm.Directory]
	var packing error
	err := c.apply(func(at fsm.Stamp, _ []byte) bool {
		var shards []fsm.Group
		for len(waiting) > 0 && (endMs(waiting[0]) <= at.AtMs || shards != nil && endMs(waiting[0]) <= at.AtMs+momentMs) {
			shards, waiting = append(shards, waiting[0]), waiting[1:]
		}
		if shards != nil {
			packed := new(bytes.Buffer)
			packing = cmp.Or(packing, cluster.PackState(packed, at, c.stateMachine.Snapshot(nil)))
			s.earlier = append(s.earlier, earlierCopy{packed, shards})
		}
		return true
	})
	return cmp.Or(err, packing)
}
