package wal

import (
	"errors"
	"io/fs"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// Most of the log is read only at a start, so a file that is cut short or removed meanwhile would go unnoticed
// until it is needed. What is live can be written again, from memory and from the parts that are sound.

// Check reports a file that has been cut short or removed since the log was opened, or that Read found damaged.
func (l *Log) Check() error {
	if l.damage != nil {
		return l.damage
	}
	for _, name := range l.names {
		if err := l.checkSize(l.path(name), l.sizes[name]); err != nil {
			return err
		}
	}
	return l.checkSize(l.watermarkPath(), watermarkBytes)
}

func (l *Log) checkSize(path string, least int) error {
	info, err := l.files.Stat(path)
	if err == nil && info.Size() < int64(least) {
		return disk.Damaged("%s is cut short, at %d bytes", path, info.Size())
	}
	return disk.Classify(err)
}

// noticeCut comes before each write, which would make the file as long as it was.
func (s *segments) noticeCut() error {
	info, err := s.file.Stat()
	if err == nil && info.Size() < int64(min(s.offset, s.prepared)) {
		s.damage = disk.Damaged("%s was cut short", s.path(s.current()))
	}
	return err
}

// Rewrite replaces all files by new ones that hold what is live. A crash meanwhile leaves the log no worse than it was.
//
// A released entry that cannot be read is lost, and with it the group's earlier ones. Rewrite returns the last such
// entry of each group. Until a snapshot covers that, the group's replica will not outlast a restart.
func (l *Log) Rewrite() (lostThrough map[fsm.Group]uint64, _ error) {
	spares, old, oldest := l.names[:l.spares()], l.names[l.spares():], l.oldest
	if l.offset == 0 { // The new segment takes this one's name.
		old = old[:len(old)-1]
	}
	l.names, lostThrough = nil, map[fsm.Group]uint64{}
	if err := errors.Join(disk.MakeDir(l.files, l.dir), l.remove(spares), l.resetWatermark(), l.rotate()); err != nil {
		return nil, err
	}
	c := l.beginFrame()
	for _, g := range l.groups {
		g.copy = nil
		for final := false; !final; {
			it, err := l.nextPiece(g, l.segmentBytes)
			if errors.Is(err, disk.ErrDamaged) {
				lostThrough[g.id] = g.loseUncopiedPlace()
				continue
			}
			if err == nil && len(c.Buffer()) >= l.segmentBytes {
				if err = l.endFrame(&c, oldest); err == nil {
					err, c = l.rotate(), l.beginFrame()
				}
			}
			if err != nil {
				return nil, err
			}
			l.add(&c, it)
			final = it.role == roleCopyFinal
		}
	}
	if err := l.endFrame(&c, l.names[0]); err != nil {
		return nil, err
	}
	l.damage = nil
	return lostThrough, l.remove(old)
}

// loseUncopiedPlace gives up the released entries through the place at which a copy has stopped, and returns the last.
func (g *group) loseUncopiedPlace() uint64 {
	through := min(g.released(), g.lastIn(g.placeOf(g.uncopied())))
	g.forgetThrough(through)
	g.copy = nil
	return through
}

func (s *segments) remove(names []uint64) error {
	for _, name := range names {
		delete(s.sizes, name)
		if err := s.files.Remove(s.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return disk.SyncDir(s.files, s.dir)
}
