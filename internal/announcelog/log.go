// Package announcelog keeps the latest announces of each member that one node has answered, to say why
// each counted what it did. It is in memory alone, is bounded, and holds no peer id or passkey. It has the
// address of an announce only if that was not acknowledged.
package announcelog

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"sync"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Entry is one answered announce.
type Entry struct {
	AtMicros int64
	InfoHash model.InfoHash
	Event    model.Event
	// Uploaded is the client's own total, and Counted the upload that this announce added to the member's claims.
	Uploaded, Counted int64
	Cause             model.Cause
	Redirected        bool
	// Detail is what the cause does not say: what the client was told, or the ban or the client's name. It must quote no more of the request.
	Detail string
	Traced bool
	// From is kept only if the Cause is not Applied.
	From netip.Addr
}

// Code implements codec.Value.
func (e *Entry) Code(c *codec.Coder) {
	codec.Int(c, &e.AtMicros)
	e.InfoHash.Code(c)
	codec.Uint(c, &e.Event)
	codec.Int(c, &e.Uploaded)
	codec.Int(c, &e.Counted)
	codec.Uint(c, &e.Cause)
	hasAddress := e.From.IsValid()
	if codec.Flags(c, &e.Redirected, &e.Traced, &hasAddress); hasAddress {
		codec.Addr(c, &e.From)
	}
	codec.String(c, &e.Detail)
}

// Entries is a list of them.
type Entries = codec.List[Entry, *Entry]

// class keeps a member's announces apart, so that thousands of idle torrents do not push its one refusal out.
type class int

const (
	idle class = iota
	moving
	failed
	traced
	classes
)

// The most entries of one member and class.
const (
	Depth       = 50
	TracedDepth = 1000
)

// sizes are chosen so that 400,000 members have one idle entry each, and all classes together take about 58 MiB.
var sizes = [classes]struct {
	tables int
	bounds
}{
	idle:   {256, bounds{slots: 1792, depthMin: 1, depthMax: Depth}},
	moving: {256, bounds{slots: 768, depthMin: 2, depthMax: Depth}},
	failed: {256, bounds{slots: 512, depthMin: 4, depthMax: Depth, addressed: true}},
	traced: {1, bounds{slots: 32768, depthMin: Depth, depthMax: TracedDepth, addressed: true}},
}

func (e *Entry) class() class {
	switch {
	case e.Traced:
		return traced
	case e.Cause == model.CauseUnchanged, e.Cause == model.CauseSecondHash, e.Cause == model.CauseFirst && e.Uploaded == 0:
		return idle
	case e.Cause.Applied():
		return moving
	}
	return failed
}

// batchMax is how many entries wait, so that their misses of the processor's cache overlap.
const batchMax = 128

// Log is safe for concurrent use.
type Log struct {
	mu sync.Mutex
	// Each class is cut into tables by member, which bounds the work of making room.
	tables  [classes][]table
	batch   []waiting
	details []string // each once, after the empty one
	fetched uint16   // keeps the compiler from dropping the reads that fill the cache
}

type waiting struct {
	table  *table
	member model.MemberID
	slot
	from address
}

// New returns an empty log.
func New() *Log {
	l := &Log{details: []string{""}}
	for c, size := range sizes {
		for range size.tables {
			l.tables[c] = append(l.tables[c], newTable(size.bounds))
		}
	}
	return l
}

func (l *Log) tableOf(c class, member model.MemberID) *table {
	return &l.tables[c][uint32(model.Mix(uint64(member)))%uint32(len(l.tables[c]))]
}

// Add notes an announce, in constant time on average.
func (l *Log) Add(member model.MemberID, e *Entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.batch = append(l.batch, waiting{l.tableOf(e.class(), member), member, slot{
		stamp: stampOf(e), uploaded: e.Uploaded, counted: e.Counted, hash: e.InfoHash, cause: e.Cause, detail: l.intern(e),
	}, e.address()})
	if len(l.batch) == batchMax {
		l.flush()
	}
}

func (l *Log) flush() {
	var fetched uint16
	for i := range l.batch {
		w := &l.batch[i]
		fetched += w.table.rows[w.table.home(w.member)].length
	}
	for i := range l.batch {
		w := &l.batch[i]
		if r := w.table.find(w.member); r.length != 0 {
			fetched += w.table.slots[r.oldest].next + w.table.slots[r.newest].next
		}
	}
	for i := range l.batch {
		w := &l.batch[i]
		if at := w.table.add(w.member, &w.slot); w.table.limits.addressed {
			w.table.addresses[at] = w.from
		}
	}
	l.batch, l.fetched = l.batch[:0], fetched
}

// intern leaves a detail out once there are too many different ones.
func (l *Log) intern(e *Entry) uint8 {
	i, room := slices.Index(l.details, e.Detail), math.MaxUint8
	if e.NamesClient() {
		room /= 2 // members can invent these, and must not crowd the others out
	}
	if i < 0 && len(l.details) <= room {
		i, l.details = len(l.details), append(l.details, e.Detail)
	}
	return uint8(max(0, i))
}

// Of returns a member's entries, in no order.
func (l *Log) Of(member model.MemberID) (entries Entries) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.flush()
	for c := range classes {
		t := l.tableOf(c, member)
		for q := t.find(member).queue; q.length > 0; {
			entries = append(entries, l.entryAt(c, t, t.pop(&q)))
		}
	}
	return entries
}

func (l *Log) entryAt(c class, t *table, i uint16) Entry {
	packed := &t.slots[i]
	e := Entry{
		AtMicros: packed.stamp.micros(), Event: packed.stamp.event(), Redirected: packed.stamp.redirected(), InfoHash: packed.hash,
		Uploaded: packed.uploaded, Counted: packed.counted, Cause: packed.cause, Detail: l.details[packed.detail], Traced: c == traced,
	}
	if t.limits.addressed {
		e.From = t.addresses[i].addr()
	}
	return e
}

// Answer is Of for another node, which asks with an encoded Question and gets encoded Entries.
func (l *Log) Answer(question []byte) ([]byte, error) {
	var q Question
	if err := codec.Decode(question, &q); err != nil {
		return nil, err
	}
	entries := l.Of(q.Member)
	for i := 0; i < len(entries) && !q.Addresses; i++ {
		entries[i].From = netip.Addr{}
	}
	return codec.Encode(&entries), nil
}

// Latest sorts the entries of several nodes, newest first, and keeps as many of each class as one node would.
func Latest(entries Entries) (latest Entries) {
	slices.SortStableFunc(entries, func(a, b Entry) int { return cmp.Compare(b.AtMicros, a.AtMicros) })
	var kept [classes]int
	for _, e := range entries {
		if c := e.class(); kept[c] < sizes[c].depthMax {
			kept[c]++
			latest = append(latest, e)
		}
	}
	return latest
}

// NamesClient reports whether the Detail is the start of a peer id.
func (e *Entry) NamesClient() bool {
	return e.Cause == model.CauseClientNotAllowed || e.Cause == model.CauseClientDenied || e.Cause == model.CauseAgentContradicts
}
