package count

import "github.com/lanternhold/lanternhold/internal/core/model"

// This file is about peers that take turns with one record, past their member's quota.

// Reassign makes a the first announce of another peer, as Begin does. The history
// stays, so that replays of the peers that r held before still count nothing.
func (r *Record) Reassign(a *model.Announce, nowMs int64, policy *model.Policy) {
	history, x := r.history, newReport(a, nowMs)
	r.Begin(a, nowMs, policy)
	r.gaps = nil // its earlier numbers may have been counted
	r.history = history
	r.history.add(&x)
	r.counter.flags |= keyed
}

// Under these keys Vacate notes in the history a peer's marks, its last seq, until when
// stragglers of its earlier runs may come and, from feature level 3, its counter's key and flags,
// and what its tracker ids have counted ahead of that.
const marksKey, seqKey, stragglersKey, stateKey, aheadKey = ^uint32(0), ^uint32(1), ^uint32(2), ^uint32(3), ^uint32(4)

// parked are the flags that a peer keeps while another has its record.
const parked = stopped | armed | over | fromZero | keyed | shared | inferred | keepsTotals | lasting

// Vacate comes before a Reassign, and keeps what Former needs of the peer that r has held.
// That goes by its id alone, since a client may have several keys. first says that r has held no other.
func (r *Record) Vacate(id *model.PeerID, first bool, nowMs int64, policy *model.Policy) {
	r.history.checked = r.history.checked || first && policy.Follows(model.TrackerIDs)
	r.addNote(marksKey, id, &report{amounts: r.counter.marks, left: r.counter.left, event: model.EventStarted, nowMs: nowMs})
	if r.seq != 0 {
		r.note(seqKey, id, int64(r.seq), nowMs)
	}
	if untilMs := max(r.counter.ended.untilMs, r.counter.cutOff.untilMs); untilMs >= nowMs {
		r.note(stragglersKey, id, untilMs, nowMs)
	}
	// A run that simply goes on needs only its marks, and the history's room is better used for those.
	c := &r.counter
	if !policy.Follows(model.TrackerIDs) {
		return
	}
	if _, _, noted := r.parkedState(id); noted || c.is(stopped|armed) || max(c.ended.untilMs, c.cutOff.untilMs) >= nowMs {
		r.note(stateKey, id, int64(c.flags&parked)<<32|int64(c.key), nowMs)
	}
	if ahead := r.chain.mark.over(r.chain.byCounter); ahead != (amounts{}) || r.noted(aheadKey, id).keyKnown {
		r.addNote(aheadKey, id, &report{amounts: ahead, left: -2, event: model.EventCompleted, nowMs: nowMs})
	}
}

func (r *Record) parkedState(id *model.PeerID) (state flags, key uint32, noted bool) {
	note := r.noted(stateKey, id)
	return flags(note.latestLeft>>32) & parked, uint32(note.latestLeft), note.keyKnown
}

// Return comes after a Reassign to a peer that r has held before, and gives it its counter's state back.
func (r *Record) Return(a *model.Announce, nowMs int64) {
	id := &a.PeerID
	if ahead := r.noted(aheadKey, id).latest; ahead != (amounts{}) {
		r.chain = Chain{name: nameOf(a, nowMs), mark: ahead}
	}
	if state, key, noted := r.parkedState(id); noted {
		c := &r.counter
		c.flags, c.key = state, key
		c.set(keyed, !c.is(manyKeys)) // the history has other peers' values, which are no replays of this one's
		if c.is(armed) {
			c.armedAtMs = c.changedAtMs
		}
	}
}

// note stores a number as the left of an entry that no client sends.
func (r *Record) note(kind uint32, id *model.PeerID, number, nowMs int64) {
	r.addNote(kind, id, &report{left: number, event: model.EventCompleted, nowMs: nowMs})
}

func (r *Record) addNote(kind uint32, id *model.PeerID, note *report) {
	note.key, note.check = r.keyOfNote(kind, id)
	r.history.add(note)
}

// noted returns a peer's newest note of a kind.
func (r *Record) noted(kind uint32, id *model.PeerID) recollection {
	key, check := r.keyOfNote(kind, id)
	known, _ := r.history.search(&entry{key: key, check: check, left: -1})
	return known
}

// keyOfNote returns 47 bits, since a history has thousands of notes. Where an earlier level has begun them it returns 31.
func (r *Record) keyOfNote(kind uint32, id *model.PeerID) (key, check uint32) {
	if r.history.checked {
		check = max(1, keyOf(^kind, id)>>(keyBits-16))
	}
	return keyOf(kind, id), check
}

// Former reports whether r held the peer that sends a, before a Reassign. Unless a is a replay
// or may be a straggler, it also returns the announce from which that peer goes on when it gets r back.
func (r *Record) Former(a *model.Announce, nowMs int64) (base *model.Announce, held bool) {
	marks := r.noted(marksKey, &a.PeerID)
	_, replay := r.Remembers(a)
	if !marks.keyKnown {
		return nil, replay // r may have counted it under an alias
	}
	base = new(*a)
	base.Uploaded, base.Downloaded, base.Left, base.Event = marks.latest.up, marks.latest.down, marks.latestLeft, model.EventStarted
	if a.Seq != 0 {
		last := r.noted(seqKey, &a.PeerID)
		base.Seq = uint64(last.latestLeft)
		replay = a.Seq <= base.Seq || !last.keyKnown && replay
	}
	x := newReport(a, nowMs)
	state, key, noted := r.parkedState(&a.PeerID)
	if noted {
		base.Key = 0 // Return has its key, and a's may be a new one
	}
	if noted && a.Seq == 0 && state&stopped != 0 && mayStart(a.Event) && a.Event != model.EventStopped && x.volume() == 0 {
		return base, true // every resume repeats the first start
	}
	// A new key has opened the run, so what comes under it is no earlier run's.
	trusted := noted && state&(keyed|shared|manyKeys) == keyed && key == x.key
	if replay || !trusted && nowMs <= r.noted(stragglersKey, &a.PeerID).latestLeft {
		return nil, true
	}
	return base, true
}
