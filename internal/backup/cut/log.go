package cut

import (
	"io"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// log is a group's entries on disk. All are added before the first is read.
type log struct {
	spool *disk.Spool
	// last is the index of the last entry, and unread how many excerpts the reader has yet to give.
	last   uint64
	unread int
	reader io.Reader
	// waiting is the rest of the excerpt that was read last.
	waiting []replica.Entry
}

// add takes the entries that follow the last.
func (l *log) add(entries []replica.Entry) {
	if len(entries) > 0 {
		_ = disk.WriteRecord(l.spool, codec.Encode(&replica.Excerpt{After: fsm.Stamp{Index: l.last}, Entries: entries})) // a spool never fails
		l.last, l.unread = l.last+uint64(len(entries)), l.unread+1
	}
}

// next returns the first entry that waits, or nil at the end.
func (l *log) next() (*replica.Entry, error) {
	if len(l.waiting) > 0 {
		return &l.waiting[0], nil
	}
	if l.waiting = nil; l.unread == 0 {
		return nil, nil
	}
	if l.reader == nil {
		l.reader = l.spool.Reader()
	}
	var x replica.Excerpt
	record, err := disk.ReadRecord(l.reader, nil, recordBytesMax)
	if err == nil {
		err = codec.Decode(record, &x)
	}
	if err != nil {
		return nil, err
	}
	l.waiting, l.unread = x.Entries, l.unread-1
	return &l.waiting[0], nil
}
