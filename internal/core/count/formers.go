package count

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Formers is what a Record knew, at the switch to feature level 4, of the peers that had taken turns with it.
// It never changes.
type Formers struct {
	record []byte
	// keys are those of the history's entries, sorted. They spare a new peer the search of the history.
	keys []uint32
}

// FormersOf copies an encoded Record.
func FormersOf(record []byte) Formers {
	f := Formers{record: slices.Clone(WithoutEndpoints(record))}
	h := &f.decode().history
	e, rest := h.last, h.entries()
	for f.keys = append(f.keys, e.key); len(rest) > 0; f.keys = append(f.keys, e.key) {
		rest = e.stepBack(rest)
	}
	slices.Sort(f.keys)
	f.keys = slices.Compact(f.keys)
	return f
}

// Code implements codec.Value.
func (f *Formers) Code(c *codec.Coder) {
	record := f.record
	if codec.Borrowed(c, &record); c.Decoding() {
		*f = FormersOf(record)
	}
}

func (f *Formers) decode() *Record {
	var r Record
	r.Decode(f.record)
	return &r
}

func (f *Formers) hasKey(key uint32) bool {
	_, found := slices.BinarySearch(f.keys, key)
	return found
}

// Legacy returns what the peer named id had when it last lost the record, which was by switchedAtMs.
func (f *Formers) Legacy(id *model.PeerID, switchedAtMs int64) (l Legacy, found bool) {
	if !f.hasKey(keyOf(marksKey, id)) {
		return l, false
	}
	r := f.decode()
	marks := r.noted(marksKey, id)
	state, _, _ := r.parkedState(id)
	return Legacy{
		PaidUp: marks.latest.up, PaidDown: marks.latest.down, Uploaded: marks.latest.up, Downloaded: marks.latest.down,
		Left: marks.latestLeft, AtMs: switchedAtMs, Apart: r.noted(aheadKey, id).latest != amounts{},
		Seq: uint64(r.noted(seqKey, id).latestLeft), Stopped: state&stopped != 0, Fetched: marks.latestLeft > 0 && marks.latest.down > 0,
	}, marks.keyKnown
}

// HasHeard reports whether the record has counted a.
func (f *Formers) HasHeard(a *model.Announce) bool {
	if !f.hasKey(KeyTag(a.Key, &a.PeerID)) {
		return false
	}
	_, heard := f.decode().Remembers(a)
	return heard
}
