package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/frozen/count"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// This file is the first stage of an announce, which finds its client's record or makes one.
//
// A client is known by its peer id. Transmission is known by its key, since its counters outlast its
// peer ids, and its record bears the latest of those. No two records may follow one client's counters.

// sender is the client that an announce comes from.
type sender struct {
	swarm *swarm
	// self is its record, or noPeer if the announce counts nothing and leaves no record.
	self int32
	// first says that the record is new. earlier is then the member's record that was heard last.
	first    bool
	earlier  earlierPeer
	legacy   proof.Legacy
	relaunch relaunch
	// otherSwarmAtMs is set if a hybrid's other swarm counts the announce. It is when that issued its tracker id.
	otherSwarmAtMs int64
	// listDebt is the member's with this announce. The record that held it may have given way to self.
	listDebt uint16
}

// earlierPeer is what a member's other record says of the download that a new one goes on with.
type earlierPeer struct {
	exists, snatched bool
	left             int64
	// interrupted is the record of a download that ended without a word at the new peer's endpoint, or noPeer.
	interrupted int32
	// mayHaveStopped says that a restore may have lost that word, so that the member may as well have got the rest elsewhere.
	mayHaveStopped bool
}

// keyTag returns the account.key of a's client. A client that sends seq numbers each peer id by itself.
func keyTag(a *model.Announce) uint32 {
	if key := proof.IdentityOf(a).Key; key != 0 && a.Seq == 0 {
		return uint32(model.Mix(key)) | 1
	}
	return 0
}

// identify decodes the account of a's client into k. An error means that nothing has changed.
func (s *Shard) identify(a *model.Announce, k *account) (who sender, err error) {
	who = sender{swarm: s.changing(a.InfoHash), self: noPeer}
	found := s.search(who.swarm, a)
	switch unknown := found.self == noPeer && !found.dormant(); {
	case unknown && a.CountOnly:
		return who, nil
	case unknown && !s.hasRoomFor(who.swarm, a):
		return who, fsm.ErrNoMemory
	case found.self == noPeer && found.dormant() && s.putsOff(who.swarm, a):
		return who, fsm.ErrNoMemory // its record would otherwise come back, and be retired again, with each refusal
	}
	sw := s.swarmOf(a.InfoHash)
	paidElsewhere := found.self == noPeer && sw.wasPaidBy(a.Member) // that record may give way to the new one
	switch who.swarm, who.listDebt = sw, s.chargeList(sw, a); {
	case found.self != noPeer:
		who.self = found.self
	case found.parked:
		who.self, err = s.unpark(sw, a)
	case a.Seq != 0 && sw.mayHaveForgotten(a):
		err = errSeqForgotten
	case found.cold:
		who.self, err = s.recall(sw, a, &found.retired)
	default:
		who.first, who.earlier, who.relaunch = true, s.earlierPeer(sw, a), s.relaunchOf(sw, a)
		s.followRename(&who, a)
		if who.self, err = s.enrol(sw, a); who.earlier.interrupted == who.self {
			who.earlier.interrupted = noPeer
		}
	}
	if err != nil || !who.first && !s.accepts(sw, &sw.peers[who.self], a) {
		return sender{swarm: sw, self: noPeer}, err
	}
	if s.load(&sw.peers[who.self], k); k.key == 0 {
		k.key = keyTag(a)
	}
	if k.turn.shutsOut(a) {
		if !a.CountOnly {
			err = fsm.ErrUnavailable // its node will soon know of the turn
		}
		return sender{swarm: sw, self: noPeer}, err
	}
	if paidElsewhere {
		sw.edit(who.self).flags |= flagShownSeeders
	}
	return who, nil
}

// followRename looks for the record whose run a goes on with under a new peer id.
func (s *Shard) followRename(who *sender, a *model.Announce) {
	sw := who.swarm
	i := sw.latestOf(a.Member)
	if i == noPeer || s.importing || !s.policy.Follows(model.ShownResets) {
		return
	}
	var k account
	passed := flagRecalled | flagReplaced
	if s.load(&sw.peers[i], &k); k.counter.HasHandedOn() && s.policy.Follows(model.RenamesOutlastGaps) {
		// A late request has made it the latest, and has replaced the record that the run went on in.
		handedOn := func(p *peer) bool { s.load(p, &k); return k.counter.HasHandedOn() }
		if next := sw.latestExcept(a.Member, handedOn); next != noPeer {
			i, passed = next, flagRecalled
		}
		s.load(&sw.peers[i], &k)
	}
	// A recalled record may have been followed by one that has left the swarm.
	mayGoOn := sw.peers[i].flags&passed == 0 && !k.turn.others && !k.heritage.present && k.elsewhere == (paidElsewhere{})
	if who.legacy = k.counter.HandOn(a, &sw.peers[i].id, mayGoOn, proof.Arrival{NowMs: s.clock.NowMs, Policy: &s.policy}); who.legacy.GoesOn {
		s.store(sw.edit(i), &k)
	}
}

// whereabouts says where a client's record is, if anywhere.
type whereabouts struct {
	self    int32 // in the swarm, or noPeer
	cold    bool
	retired retiredPeer
	parked  bool
}

func (w *whereabouts) dormant() bool { return w.cold || w.parked }

// search changes nothing. sw is nil if the torrent has no swarm.
//
// A record with Transmission's key goes first, wherever it is. It may have taken over from
// any of the records of that client's peer ids, and those must then stay unused.
func (s *Shard) search(sw *swarm, a *model.Announce) (found whereabouts) {
	if found.self, found.parked = noPeer, sw.findParked(a) >= 0; found.parked {
		return found
	}
	if key := keyTag(a); key != 0 {
		if found.self = s.findByKey(sw, a.Member, key); found.self != noPeer {
			return found
		}
		if found.retired, found.cold = s.findCold(a, new(coldName(key))); found.cold {
			return found
		}
		found.self = s.findHeir(sw, a)
	}
	if found.self == noPeer && sw != nil {
		found.self = sw.find(a.Member, &a.PeerID)
	}
	if found.self == noPeer {
		found.retired, found.cold = s.findEnded(sw, a)
		found.cold = found.cold && !s.isVoid(&found.retired)
	}
	return found
}

func (s *Shard) findByKey(sw *swarm, member model.MemberID, key uint32) int32 {
	if sw == nil {
		return noPeer
	}
	i := sw.newestOf(member)
	for i != noPeer && s.keyOf(&sw.peers[i]) != key {
		i = sw.peers[i].older
	}
	return i
}

// awaitsKey reports whether p, whose account is k, is of a Transmission that has yet to show its key here.
func awaitsKey(p *peer, k *account) bool {
	return k.key == 0 && !k.counter.Begun() && count.IsTransmission(&p.id)
}

// findHeir returns the record that an import or an earlier feature level has left of the Transmission
// that sends a, or noPeer. Of one launch's records it takes the one that has come furthest.
func (s *Shard) findHeir(sw *swarm, a *model.Announce) int32 {
	if sw == nil {
		return noPeer
	}
	heir, ownFirst := int32(noPeer), s.policy.Follows(model.OwnRowsFirst)
	var furthest heritage
	var k account
	for i := sw.newestOf(a.Member); i != noPeer; i = sw.peers[i].older {
		p := &sw.peers[i]
		if s.load(p, &k); !awaitsKey(p, &k) {
			continue
		}
		h, tag := &k.heritage, count.KeyTag(a.Key, &p.id)
		if p.id != a.PeerID && tag != h.keyTags[0] && tag != h.keyTags[1] && (ownFirst || !sw.importedAs(p, a)) {
			continue
		}
		if heir == noPeer || h.follows(&furthest) {
			heir, furthest = i, *h
		}
	}
	if heir == noPeer && ownFirst && !s.importing {
		return s.findRow(sw, a)
	}
	return heir
}

// follows reports whether h is of a later moment of one launch than other is.
func (h *heritage) follows(other *heritage) bool {
	switch {
	case h.Blank != other.Blank:
		return other.Blank
	case h.Name != 0 && h.Name == other.Name && h.Paid != other.Paid:
		return h.Paid.Up >= other.Paid.Up && h.Paid.Down >= other.Paid.Down
	case h.AtMs == other.AtMs:
		return other.Apart && !h.Apart
	}
	return h.AtMs > other.AtMs
}

// importedAs reports whether p may be the Transmission that sends a under its next peer id. Sites do not
// store the key that would tell, so the endpoint has to, unless the site hid it. It is feature level 4's findRow.
func (sw *swarm) importedAs(p *peer, a *model.Announce) bool {
	there := sw.listensAt(p, a.Addr) || sw.endpointsOf(p) == endpoints{}
	return p.onlyImported() && there && (!p.importedInactive() || sw.mayEndLastLaunch(p, a))
}

// earlierPeer comes before an unknown client is given a record.
func (s *Shard) earlierPeer(sw *swarm, a *model.Announce) (e earlierPeer) {
	e.interrupted = noPeer
	latest := sw.latestExcept(a.Member, (*peer).importedInactive)
	if e.exists = latest != noPeer; !e.exists || s.finishedElsewhere(sw, &sw.peers[latest]) {
		return e
	}
	var k account
	p := &sw.peers[latest]
	s.load(p, &k)
	reading := k.latest()
	e.snatched, e.left = p.flags&flagSnatched != 0, reading.Left
	unfinished, there := k.download.fetched && reading.Left > 0 && !reading.Stopped, sw.listensAt(p, a.Addr)
	if s.fetchesTheRest(a, &k) && (there || a.Event == model.EventCompleted && !p.listed()) {
		unfinished, there = true, true
	}
	if !unfinished || p.flags&(flagRecalled|flagReplaced) != 0 || !there {
		return e
	}
	for i := sw.newestOf(a.Member); i != noPeer; i = sw.peers[i].older {
		if s.counted(&sw.peers[i]).ChangedAtMs() > reading.ChangedAtMs {
			return e // only a replay has made p the latest
		}
	}
	e.interrupted = latest
	e.mayHaveStopped = a.Downloaded == 0 && s.beforeRestore(p.heardAtMs) && s.policy.Follows(model.PresenceApart)
	return e
}

// fetchesTheRest reports whether a new peer, whose started was lost, may have finished the download of the account k.
func (f *frame) fetchesTheRest(a *model.Announce, k *account) bool {
	return a.Downloaded > 0 && a.Left == 0 && k.lacks() > 0 && f.policy.Follows(model.PresenceApart)
}

// mayEndLastLaunch reports whether a is a stopped, and p its member's only Transmission in the swarm. A later launch
// that the other tracker has paid may be on record at any endpoint.
func (sw *swarm) mayEndLastLaunch(p *peer, a *model.Announce) bool {
	noRival := func(other *peer) bool { return other.id == p.id || !count.IsTransmission(&other.id) }
	return a.Event == model.EventStopped && sw.latestExcept(a.Member, noRival) == noPeer
}
