package window

import (
	"encoding/binary"
	"iter"
	"math"
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// shelf holds the complete stays that no audit needs, which is nearly all that a
// Book has. They lack no report and show no witness, and are kept only so that a
// repeated join or report is known. Each lies there as a snapshot spells it, in a
// third of the memory and with nothing for the collector to follow.
//
// Whether a stay is on the shelf never shows in a result or a snapshot.
type shelf struct {
	entries   []byte // each stay's encoding after its length, oldest first
	heardAtMs int64  // none was heard earlier
}

// shelved is the encoding of a stay. Walks over the shelf read single fields from
// the two ends of what stay.Code wrote, which is many times quicker than decode.
type shelved []byte

func (e shelved) id() uint64 {
	id, _ := binary.Uvarint(e)
	return id
}

// witness also returns a Coder that is about to read the join.
func (e shelved) witness() (name []byte, c codec.Coder) {
	var id, machine uint64
	c = codec.Decoder(e)
	codec.Uint(&c, &id)
	codec.Uint(&c, &machine)
	codec.Borrowed(&c, &name)
	return name, c
}

func (e shelved) addr() netip.AddrPort {
	var join model.WitnessJoin
	_, c := e.witness()
	join.Code(&c)
	return join.Addr
}

func (e shelved) heardAtMs() int64 {
	start := len(e) - 1
	for e[start-1] >= 0x80 { // only the last byte of a varint is lower
		start--
	}
	atMs, _ := binary.Varint(e[start:])
	return atMs
}

func (e shelved) decode() *stay {
	s, c := new(stay), codec.Decoder(e)
	s.Code(&c)
	return s
}

func (sh *shelf) all() iter.Seq[shelved] {
	return func(yield func(shelved) bool) {
		for rest := sh.entries; len(rest) > 0; {
			length, n := binary.Uvarint(rest)
			if !yield(rest[n:][:length]) {
				return
			}
			rest = rest[n:][length:]
		}
	}
}

func (sh *shelf) count() (stays int) {
	for range sh.all() {
		stays++
	}
	return stays
}

func appendEntry(entries []byte, e shelved) []byte {
	return append(binary.AppendUvarint(entries, uint64(len(e))), e...)
}

// with yields the shelved stays and some others, oldest first. Of each pair one is nil.
func (sh *shelf) with(others []*stay) iter.Seq2[*stay, shelved] {
	return func(yield func(*stay, shelved) bool) {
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

// add takes stays that are in order.
func (sh *shelf) add(stays []*stay) {
	if len(sh.entries) == 0 {
		sh.heardAtMs = math.MaxInt64
	}
	entries := make([]byte, 0, len(sh.entries)+len(stays)*entryBytesUsual)
	var encoded []byte
	for s, e := range sh.with(stays) {
		if s != nil {
			encoded = codec.Append(encoded[:0], s)
			e, sh.heardAtMs = encoded, min(sh.heardAtMs, s.heardAtMs)
		}
		entries = appendEntry(entries, e)
	}
	sh.entries = snug(entries)
}

// entryBytesUsual is about what a stay takes on the shelf.
const entryBytesUsual = 72

func (sh *shelf) remove(drop func(shelved) bool) {
	kept := sh.entries[:0]
	for e := range sh.all() {
		if !drop(e) {
			kept = appendEntry(kept, e)
		}
	}
	sh.entries = snug(kept)
}

func (sh *shelf) expire(cutoffMs int64) {
	if sh.heardAtMs >= cutoffMs {
		return
	}
	sh.heardAtMs = math.MaxInt64
	sh.remove(func(e shelved) bool {
		if e.heardAtMs() < cutoffMs && e.decode().lastAtMs() < cutoffMs {
			return true
		}
		sh.heardAtMs = min(sh.heardAtMs, e.heardAtMs())
		return false
	})
}
