package window

import (
	"encoding/binary"
	"hash/crc32"
	"iter"
	"math"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// coldStore holds the complete sessions that no audit needs, which is nearly all that a
// Buffer has. They lack no report and show no witness, and are kept only so that a
// repeated join or report is known. Each lies there as a snapshot spells it, in a
// third of the memory and with nothing for the collector to follow.
//
// Whether a session is in the cold store never shows in a result or a snapshot.
type coldStore struct {
	entries  []byte // each session's encoding after its length, oldest first
	lastAtMs int64  // no session has an earlier one
	// byName spares each report a walk over the entries, of which a storm has thousands.
	// Whatever changes them drops it.
	byName []namedEntry
}

// namedEntry is where an entry begins, with a hash of its witness's name.
type namedEntry struct{ nameHash, offset uint32 }

// coldSession is the encoding of a session.
type coldSession []byte

// head decodes what codeHead wrote, which is many times quicker than decode. join may be nil.
func (e coldSession) head(join *model.WitnessJoin) (id uint64, witness []byte) {
	var host model.HostID
	c := codec.Decoder(e)
	codeHead(&c, &id, &host, &witness, join)
	return id, witness
}

func (e coldSession) id() uint64 {
	id, _ := e.head(nil)
	return id
}

func (e coldSession) decode() *session {
	s, c := new(session), codec.Decoder(e)
	s.Code(&c)
	return s
}

// entryAt also returns the offset of the next one.
func (cs *coldStore) entryAt(offset int) (e coldSession, next int) {
	length, n := binary.Uvarint(cs.entries[offset:])
	next = offset + n + int(length)
	return cs.entries[offset+n : next], next
}

func (cs *coldStore) all() iter.Seq[coldSession] {
	return func(yield func(coldSession) bool) {
		for offset := 0; offset < len(cs.entries); {
			e, next := cs.entryAt(offset)
			if !yield(e) {
				return
			}
			offset = next
		}
	}
}

// appendNamed appends copies of the sessions of the witnesses with a name.
func (cs *coldStore) appendNamed(dst []*session, witness string) []*session {
	if cs.byName == nil {
		cs.byName = cs.listByName()
	}
	wanted := crc32.ChecksumIEEE([]byte(witness))
	for _, named := range cs.byName {
		if named.nameHash != wanted {
			continue
		}
		e, _ := cs.entryAt(int(named.offset))
		if s := e.decode(); s.witness == witness {
			dst = append(dst, s)
		}
	}
	return dst
}

func (cs *coldStore) listByName() []namedEntry {
	list := make([]namedEntry, 0, len(cs.entries)/entryBytesUsual)
	for offset := 0; offset < len(cs.entries); {
		e, next := cs.entryAt(offset)
		_, witness := e.head(nil)
		list, offset = append(list, namedEntry{crc32.ChecksumIEEE(witness), uint32(offset)}), next
	}
	return list
}

func (cs *coldStore) count() (sessions int) {
	for range cs.all() {
		sessions++
	}
	return sessions
}

func appendEntry(entries []byte, e coldSession) []byte {
	return append(binary.AppendUvarint(entries, uint64(len(e))), e...)
}

// with yields the stored sessions and some others, oldest first. Of each pair one is nil.
func (cs *coldStore) with(others []*session) iter.Seq2[*session, coldSession] {
	return func(yield func(*session, coldSession) bool) {
		rest := others
		for e := range cs.all() {
			for ; len(rest) > 0 && rest[0].id < e.id(); rest = rest[1:] {
				if !yield(rest[0], nil) {
					return
				}
			}
			if !yield(nil, e) {
				return
			}
		}
		for _, s := range rest {
			if !yield(s, nil) {
				return
			}
		}
	}
}

// add takes sessions that are in order.
func (cs *coldStore) add(sessions []*session) {
	if len(cs.entries) == 0 {
		cs.lastAtMs = math.MaxInt64
	}
	entries := make([]byte, 0, len(cs.entries)+len(sessions)*entryBytesUsual)
	var encoded []byte
	for s, e := range cs.with(sessions) {
		if s != nil {
			encoded = codec.Append(encoded[:0], s)
			e, cs.lastAtMs = encoded, min(cs.lastAtMs, s.lastAtMs())
		}
		entries = appendEntry(entries, e)
	}
	cs.entries, cs.byName = shrink(entries), nil
}

// entryBytesUsual is about what a session takes in the cold store.
const entryBytesUsual = 72

func (cs *coldStore) remove(drop func(coldSession) bool) {
	kept := cs.entries[:0]
	for e := range cs.all() {
		if !drop(e) {
			kept = appendEntry(kept, e)
		}
	}
	cs.entries, cs.byName = shrink(kept), nil
}

func (cs *coldStore) expire(cutoffMs int64) {
	if cs.lastAtMs >= cutoffMs {
		return
	}
	cs.lastAtMs = math.MaxInt64
	cs.remove(func(e coldSession) bool {
		atMs := e.decode().lastAtMs()
		if atMs >= cutoffMs {
			cs.lastAtMs = min(cs.lastAtMs, atMs)
		}
		return atMs < cutoffMs
	})
}
