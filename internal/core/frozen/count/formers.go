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

// FormersOf converts an encoded Record. The peer named id had it last, and becomes one of them.
func FormersOf(record []byte, id *model.PeerID, nowMs int64, policy *model.Policy) Formers {
	var r Record
	r.Decode(slices.Clone(WithoutEndpoints(record)))
	last := r.history.last
	r.Vacate(id, false, nowMs, policy)
	r.history.add(&report{amounts: last.amounts, left: last.left, event: last.event, key: last.key, nowMs: nowMs}) // a note cannot be encoded last
	return indexFormers(r.Encode())
}

func indexFormers(record []byte) Formers {
	f := Formers{record: record}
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
		*f = indexFormers(slices.Clone(record))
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

// Legacy returns what the peer named id had when it last lost the record, which was by atMs.
func (f *Formers) Legacy(id *model.PeerID, atMs int64) (l Legacy, found bool) {
	if !f.hasKey(keyOf(marksKey, id)) {
		return l, false
	}
	r := f.decode()
	marks := r.noted(marksKey, id)
	state, _, _ := r.parkedState(id)
	return Legacy{
		PaidUp: marks.latest.up, PaidDown: marks.latest.down, Uploaded: marks.latest.up, Downloaded: marks.latest.down,
		Left: marks.latestLeft, AtMs: atMs, Apart: r.noted(aheadKey, id).latest != amounts{},
		Seq: uint64(r.noted(seqKey, id).latestLeft), Stopped: state&stopped != 0, Fetched: marks.latestLeft > 0 && marks.latest.down > 0,
	}, marks.keyKnown
}

// Place reports whether the record has counted a, or else whether a goes on from where its peer stood.
func (f *Formers) Place(a *model.Announce, nowMs int64) (heard, follows bool) {
	if !f.hasKey(KeyTag(a.Key, &a.PeerID)) {
		return false, false
	}
	r := f.decode()
	if _, heard = r.Remembers(a); heard {
		return true, false
	}
	marks, settled := r.noted(marksKey, &a.PeerID), nowMs > r.noted(stragglersKey, &a.PeerID).latestLeft
	state, _, _ := r.parkedState(&a.PeerID)
	running := marks.keyKnown && state&stopped == 0 && !IsTransmission(&a.PeerID)
	return false, running && settled && amounts{a.Uploaded, a.Downloaded}.covers(marks.latest)
}
