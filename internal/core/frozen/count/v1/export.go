package v1

import (
	"encoding/binary"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/count/sequence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Export is all that a Record knows, for the switch to feature level 2.
type Export struct {
	Run
	Left, Corrupt int64
	// Ceiling is about the highest sum of both counters in any announce.
	Ceiling int64
	Seq     uint64
	Gaps    *sequence.Gaps
	// Armed, Ended and Inferred are as in run.go. Rotates says that the key has changed within a run.
	Armed, Ended, Inferred, Rotates bool
	// Keyed says that a new key opened the run.
	Keyed bool
	// Quiet says that requests of the run before may arrive for a grace after ChangedAtMs.
	Quiet bool
	// Previous is the run that the last new key ended, if there is one.
	Previous     *Run
	Fingerprints Fingerprints
}

// Run is the counters of one run.
type Run struct {
	Uploaded, Downloaded int64
	ChangedAtMs          int64
	Key                  uint32 // from ShortKey
	Stopped              bool
}

// ShortKey returns the form in which a Record holds an announce's key.
func ShortKey(key uint64) uint32 { return shortKey(key) }

// Export returns what p knows. The result shares its Gaps with m.
func (m *Memory) Export(p *Packed) Export {
	r := m.Unpack(p)
	e := Export{
		Run:  Run{r.uploaded, r.downloaded, r.changedAtMs, r.lastKey, r.state == stateStopped},
		Left: r.left, Ceiling: r.seen.ceiling.amount(), Corrupt: r.corrupt.amount(), Seq: r.seq, Gaps: m.gaps(&r),
		Armed: r.armed(), Ended: r.state == stateEnded, Inferred: r.flags&flagInferred != 0,
		Keyed:   r.flags&flagKeyed != 0 && r.firstKey == r.lastKey,
		Rotates: r.flags&flagRotates != 0, Quiet: r.flags&flagQuiet != 0,
	}
	prints := append(r.seen.recent[:], keyPrint(r.firstKey), keyPrint(r.lastKey))
	for i := r.seen.blocks; i != 0; i = *m.blocks.at(i).older() {
		prints = append(prints, m.blocks.at(i).prints()...)
	}
	for _, past := range m.eras(&r) {
		prints = append(prints, keyPrint(past.firstKey), keyPrint(past.lastKey))
		e.Previous = &Run{past.uploaded, past.downloaded, past.endedAtMs, past.lastKey, past.state == stateStopped}
	}
	slices.Sort(prints)
	prints = slices.Compact(prints)
	e.Fingerprints = binary.LittleEndian.AppendUint32(nil, uint32(r.seen.ceiling))
	e.Fingerprints = binary.LittleEndian.AppendUint32(e.Fingerprints, uint32(len(prints)))
	for _, hash := range prints {
		e.Fingerprints = binary.LittleEndian.AppendUint32(e.Fingerprints, hash)
	}
	if r.rare != 0 {
		for _, f := range m.rare.at(r.rare).filters {
			e.Fingerprints = append(e.Fingerprints, f.bits[:]...)
		}
	}
	return e
}

// Fingerprints is a Record's memory of announces: the ceiling, the number of exact
// fingerprints, those, and then the Bloom filters. Words are little-endian.
type Fingerprints []byte

const wordBytes = 4

// Has reports whether a was seen. As at level 1, a Bloom filter can say so by mistake.
func (f Fingerprints) Has(a *model.Announce) bool {
	return len(f) >= wordBytes && roughly(volume(a)) <= rough(binary.LittleEndian.Uint32(f)) &&
		(f.contains(fingerprint(a, 0)) || f.contains(fingerprint(a, shortKey(a.Key))))
}

// HasKey reports whether a's key began or ended a run.
func (f Fingerprints) HasKey(a *model.Announce) bool { return f.contains(keyPrint(shortKey(a.Key))) }

func (f Fingerprints) contains(hash uint32) bool {
	if len(f) < 2*wordBytes {
		return false
	}
	exact, rest := binary.LittleEndian.Uint32(f[wordBytes:]), f[2*wordBytes:]
	for ; exact > 0 && len(rest) >= wordBytes; exact, rest = exact-1, rest[wordBytes:] {
		if binary.LittleEndian.Uint32(rest) == hash {
			return true
		}
	}
	for ; len(rest) >= filterBytes; rest = rest[filterBytes:] {
		if (&filter{bits: [filterBytes]byte(rest)}).contains(hash) {
			return true
		}
	}
	return false
}
