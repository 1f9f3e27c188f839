package ledger

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/arena"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// From feature level 7 a full inbox moves some findings to rows of the archive. Each row has findings of one window,
// in order, and leaves a stand-in in its heap, which comes just before the first of them. So all that asks which
// windows wait, or since when, sees them. A command cannot read the archive. A page therefore ends at a stand-in,
// and the next brings that row along. Rows are loaded only as their turn comes, which merges them.

const (
	inboxRowVersion = 1
	// A heap that is full stores an eighth of the inbox's limit. A row has a batch's findings, and at most a 64th of that limit.
	storedShare, rowShare = 8, 64
	// putOffShare is the part of that limit which findings that are put off have besides.
	putOffShare = 4
)

// rowName names a row, and is zero for none. The checksum tells it from one of the same number
// that a log has, if a salvage has left deliveries out of that log.
type rowName struct {
	number   uint32
	checksum uint32
}

func (n *rowName) Code(c *codec.Coder) {
	codec.Uint(c, &n.number)
	codec.Uint(c, &n.checksum)
}

func inboxRowKey(number uint32) []byte { return fsm.Key(inboxPrefix, uint64(number)) }

// inboxRowNumber is the inverse, and returns zero for any other key.
func inboxRowNumber(key []byte) uint32 {
	if len(key) != 1+8 || key[0] != inboxPrefix {
		return 0
	}
	return uint32(binary.BigEndian.Uint64(key[1:]))
}

type inboxRow []arrival

func (r *inboxRow) Code(c *codec.Coder) {
	codec.Version(c, "waiting findings", inboxRowVersion)
	codec.Slice(c, (*[]arrival)(r))
}

// storedRows counts the rows. They stay for a while after their turn, since a backup copies the archive long after the inbox.
type storedRows struct {
	written uint32
	// Those through loaded had all been loaded by loadedAtMs, and those through deleted are gone.
	loaded, deleted uint32
	loadedAtMs      int64
}

// codeStored codes what the heaps' sections leave out.
func (b *inbox) codeStored(c *codec.Coder) {
	codec.Uint(c, &b.rows.written)
	codec.Uint(c, &b.rows.loaded)
	codec.Uint(c, &b.rows.deleted)
	codec.Int(c, &b.rows.loadedAtMs)
	codec.Map(c, &b.putOff.storedThroughMs, codec.Uint[model.MemberID], codec.Int[int64])
}

// standIns lists the rows that wait.
func (b *inbox) standIns() (rows []rowName) {
	for _, list := range b.all() {
		for i := range list {
			if list[i].isStandIn() {
				rows = append(rows, list[i].row)
			}
		}
	}
	return rows
}

// storeIfFull moves some of a heap's leaves, which are among its later findings, to the archive. It returns them.
func (s *Shard) storeIfFull(heap *arrivals, limit int) (stored []arrival) {
	if len(*heap) < limit || !s.policy().Follows(model.StoredFindings) {
		return nil
	}
	kept, rowMax := max(0, len(*heap)-max(2, s.inboxMax/storedShare)), max(2, min(outbox.BatchFindingsMax, s.inboxMax/rowShare))
	leaves := slices.Clone((*heap)[kept:])
	*heap = slices.Delete(*heap, kept, len(*heap))
	var sorted arrivals
	for i := range leaves {
		if fsm.Pause(s.archive); leaves[i].isStandIn() {
			heap.push(&leaves[i])
		} else {
			sorted.push(&leaves[i])
		}
	}
	stored = leaves[:0]
	for first := 0; len(sorted) > 0; {
		fsm.Pause(s.archive)
		stored = append(stored, sorted.pop())
		if len(sorted) == 0 || sorted[0].startMs != stored[first].startMs || len(stored)-first >= rowMax {
			heap.push(new(s.storeRow(stored[first:])))
			first = len(stored)
		}
	}
	// Those that stay would keep the memory of their neighbours.
	s.inbox.slab = arena.Slab{}
	for _, list := range s.inbox.all() {
		for i := range list {
			fsm.Pause(s.archive)
			list[i].encoded = s.inbox.slab.Clone(list[i].encoded)
		}
	}
	return stored
}

// storeRow returns the stand-in.
func (s *Shard) storeRow(row inboxRow) arrival {
	s.inbox.rows.written++
	s.put(inboxRowKey(s.inbox.rows.written), &row)
	return arrival{
		atMs: earliestOf([]arrivals{arrivals(row)}).atMs, startMs: row[0].startMs, hash: row[0].hash, member: row[0].member,
		row: rowName{s.inbox.rows.written, crc32.ChecksumIEEE(s.scratch)},
	}
}

// readRow is a row as the archive has it. It has no bytes if a restore has lost it.
type readRow struct {
	number  uint32
	encoded []byte
}

func (r *readRow) Code(c *codec.Coder) {
	codec.Uint(c, &r.number)
	codec.Bytes(c, &r.encoded)
}

var readInboxRow = fsm.Query(231, func(s *Shard, name *rowName) (readRow, error) { return scanInboxRow(s.archive, name.number) }).Since(model.Level(model.StoredFindings))

func scanInboxRow(archive fsm.Archive, number uint32) (readRow, error) {
	row := readRow{number: number}
	err := archive.Scan(inboxRowKey(number), fsm.KeyAfter(inboxRowKey(number)), func(_, value []byte) bool {
		row.encoded = slices.Clone(value)
		return false
	})
	return row, err
}

// findings returns those of a row that belong to this shard, which a restore may have divided since.
func (s *Shard) findingsIn(read *readRow) (row inboxRow, err error) {
	if len(read.encoded) > 0 {
		err = codec.Decode(read.encoded, &row)
	}
	return slices.DeleteFunc(row, func(a arrival) bool { return !s.owns(a.member) }), err
}

// takeThrough moves the first of those that are not put off to an empty page, in order. It loads a row if it comes to that one's stand-in.
func (s *Shard) takeThrough(page []arrival, startMs int64, most int, read *readRow) []arrival {
	for waiting := &s.inbox.waiting; len(page) < most && waiting.hasThrough(startMs); {
		next := (*waiting)[0]
		if !next.isStandIn() {
			page = append(page, waiting.pop())
			continue
		}
		if read.number != next.row.number || len(read.encoded) > 0 && crc32.ChecksumIEEE(read.encoded) != next.row.checksum {
			break
		}
		row, _ := s.findingsIn(read) // it has the checksum of what was encoded
		waiting.pop()
		for i := range row {
			waiting.push(&row[i])
		}
	}
	return page
}

// trimInboxRows deletes those that were loaded outbox.SpillKeptMs ago.
func (s *Shard) trimInboxRows(atMs int64) {
	rows := &s.inbox.rows
	if rows.deleted == rows.written || atMs-rows.loadedAtMs < outbox.SpillKeptMs {
		return
	}
	if rows.deleted < rows.loaded {
		s.archive.DeleteRange(inboxRowKey(rows.deleted+1), fsm.KeyAfter(inboxRowKey(rows.loaded)))
	}
	rows.deleted, rows.loaded, rows.loadedAtMs = rows.loaded, rows.written, atMs
	for _, waiting := range s.inbox.standIns() {
		rows.loaded = min(rows.loaded, waiting.number-1)
	}
}

// keepInboxRow gives each part of a divided shard the whole row.
func (s *Shard) keepInboxRow(row fsm.Row, into fsm.Archive) error {
	into.Put(row.Key, row.Value)
	return nil
}
