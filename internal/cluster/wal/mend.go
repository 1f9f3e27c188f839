package wal

import (
	"errors"
	"io/fs"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// The log is read only at a start, so a file that is cut short or removed meanwhile would go unnoticed
// until it is needed. All that is live in it is in memory too, from which it can be written again.

// Check reports a file that has been cut short or removed since the log was opened.
func (l *Log) Check() error {
	if l.cut {
		return disk.Damaged("a file in %s was cut short", l.dir)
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
	s.cut = s.cut || err == nil && info.Size() < int64(min(s.offset, s.prepared))
	return err
}

// Rewrite replaces all files by one that holds what is live. A crash meanwhile leaves the log damaged, as it was.
func (l *Log) Rewrite() error {
	old := l.names
	if l.offset == 0 { // The new segment takes this one's name.
		old = old[:len(old)-1]
	}
	l.names, l.copying, l.cut = nil, nil, false
	if err := errors.Join(disk.MakeDir(l.files, l.dir), l.resetWatermark(), l.rotate()); err != nil {
		return err
	}
	c := codec.Encoder(make([]byte, headerBytes))
	for _, g := range l.groups {
		it := item{roleCopyFinal, &replica.Record{Group: g.id, State: g.State, Clear: true, Entries: g.Entries}}
		it.Code(&c)
		g.apply(it, l.current())
	}
	if _, err := l.append(c.Buffer(), l.current()); err != nil {
		return err
	}
	for _, name := range old {
		delete(l.sizes, name)
		if err := l.files.Remove(l.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return disk.SyncDir(l.files, l.dir)
}
