package window

import (
	"encoding/binary"
	"iter"
	"math"
	"net/netip"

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
	entries   []byte // each session's encoding after its length, oldest first
	heardAtMs int64  // none was heard earlier
}

// coldSession is the encoding of a session. Walks over the cold store read single fields from
// the two ends of what session.Code wrote, which is many times quicker than decode.
type coldSession []byte

func (e coldSession) id() uint64 {
	id, _ := binary.Uvarint(e)
	return id
}

// witness also returns a Coder that is about to read the join.
func (e coldSession) witness() (name []byte, c codec.Coder) {
	var id, host uint64
	c = codec.Decoder(e)
	codec.Uint(&c, &id)
	codec.Uint(&c, &host)
	codec.Borrowed(&c, &name)
	return name, c
}

func (e coldSession) addr() netip.AddrPort {
	var join model.WitnessJoin
	_, c := e.witness()
	join.Code(&c)
	return join.Addr
}

func (e coldSession) heardAtMs() int64 {
	start := len(e) - 1
	for e[start-1] >= 0x80 { // only the last byte of a varint is lower
		start--
	}
	atMs, _ := binary.Varint(e[start:])
	return atMs
}

func (e coldSession) decode() *session {
	s, c := new(session), codec.Decoder(e)
	s.Code(&c)
	return s
}

func (sh *coldStore) all() iter.Seq[coldSession] {
	return func(yield func(coldSession) bool) {
		for rest := sh.entries; len(rest) > 0; {
			length, n := binary.Uvarint(rest)
			if !yield(rest[n:][:length]) {
				return
			}
			rest = rest[n:][length:]
		}
	}
}

func (sh *coldStore) count() (sessions int) {
	for range sh.all() {
		sessions++
	}
	return sessions
}

func appendEntry(entries []byte, e coldSession) []byte {
	return append(binary.AppendUvarint(entries, uint64(len(e))), e...)
}

// with yields the shelved sessions and some others, oldest first. Of each pair one is nil.
func (sh *coldStore) with(others []*session) iter.Seq2[*session, coldSession] {
	return func(yield func(*session, coldSession) bool) {
		rest := others
		for e := range sh.all() {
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
func (sh *coldStore) add(sessions []*session) {
	if len(sh.entries) == 0 {
		sh.heardAtMs = math.MaxInt64
	}
	entries := make([]byte, 0, len(sh.entries)+len(sessions)*entryBytesUsual)
	var encoded []byte
	for s, e := range sh.with(sessions) {
		if s != nil {
			encoded = codec.Append(encoded[:0], s)
			e, sh.heardAtMs = encoded, min(sh.heardAtMs, s.heardAtMs)
		}
		entries = appendEntry(entries, e)
	}
	sh.entries = shrink(entries)
}

// entryBytesUsual is about what a session takes in the cold store.
const entryBytesUsual = 72

func (sh *coldStore) remove(drop func(coldSession) bool) {
	kept := sh.entries[:0]
	for e := range sh.all() {
		if !drop(e) {
			kept = appendEntry(kept, e)
		}
	}
	sh.entries = shrink(kept)
}

func (sh *coldStore) expire(cutoffMs int64) {
	if sh.heardAtMs >= cutoffMs {
		return
	}
	sh.heardAtMs = math.MaxInt64
	sh.remove(func(e coldSession) bool {
		if e.heardAtMs() < cutoffMs && e.decode().lastAtMs() < cutoffMs {
			return true
		}
		sh.heardAtMs = min(sh.heardAtMs, e.heardAtMs())
		return false
	})
}
