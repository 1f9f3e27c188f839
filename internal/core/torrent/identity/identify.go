package identity

import (
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/frozen/count"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/account"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// This file is the first stage of an announce, which finds its client's record or makes one.
//
// A client is known by its peer id. Transmission is known by its key, since its counters outlast its
// peer ids, and its record bears the latest of those. No two records may follow one client's counters.

// Sender is the client that an announce comes from.
type Sender struct {
	Swarm *swarms.Swarm
	// Self is its record, or noPeer if the announce counts nothing and leaves no record.
	Self int32
	account.Client
	// Interrupted is the record of the download that earlier says was interrupted.
	Interrupted int32
	// ListDebt is the member's with this announce. The record that held it may have given way to self.
	ListDebt uint16
}

// keyTag returns the account.key of a's client. A client that sends seq numbers each peer id by itself.
func keyTag(a *model.Announce) uint32 {
	if key := proof.IdentityOf(a).Key; key != 0 && a.Seq == 0 {
		return uint32(model.Mix(key)) | 1
	}
	return 0
}

// FindListed is Identify for the usual announce. It returns the listed record of a's client, if that bears a's peer id
// and nothing is in the way, and otherwise NoPeer. It changes nothing.
func (s *Registry) FindListed(sw *swarms.Swarm, a *model.Announce) int32 {
	if sw == nil || findParked(sw, a) >= 0 {
		return swarms.NoPeer
	}
	self := int32(swarms.NoPeer)
	if !a.PeerID.IsTransmission() {
		self = sw.Find(a.Member, &a.PeerID)
	} else if key := keyTag(a); key != 0 {
		self = s.findByKey(sw, a.Member, key)
	}
	if self == swarms.NoPeer {
		return self
	}
	if p := sw.At(self); !p.Listed() || p.Activity.Announces == 0 || p.ID != a.PeerID || s.Superseded(p, a) {
		return swarms.NoPeer
	}
	return self
}

// Identify decodes the account of a's client into k. sw is its swarm, which is about to change, or nil. An error means that nothing has changed.
func (s *Registry) Identify(sw *swarms.Swarm, a *model.Announce, k *account.Account) (who Sender, err error) {
	who = Sender{Swarm: sw, Self: swarms.NoPeer}
	found := s.Search(who.Swarm, a)
	switch unknown := found.Self == swarms.NoPeer && !found.dormant(); {
	case unknown && a.CountOnly:
		return who, nil
	case unknown && !s.hasRoomFor(who.Swarm, a):
		return who, fsm.ErrNoMemory
	case found.Self == swarms.NoPeer && found.dormant() && s.PutsOff(who.Swarm, a):
		return who, fsm.ErrNoMemory // its record would otherwise come back, and be retired again, with each refusal
	}
	if sw == nil {
		sw = s.swarms.FindOrAdd(a.InfoHash)
	}
	paidElsewhere := found.Self == swarms.NoPeer && sw.WasPaidBy(a.Member) // that record may give way to the new one
	switch who.Swarm = sw; {
	case found.Self != swarms.NoPeer:
		who.Self = found.Self
	case found.parked:
		who.Self, err = s.unpark(sw, a)
	case a.Seq != 0 && mayHaveForgotten(sw, a):
		err = account.ErrSeqForgotten
	case found.Cold:
		who.Self, err = s.Recall(sw, a, &found.Retired)
	default:
		who.Earlier, who.Interrupted = s.earlierPeer(sw, a)
		who.First, who.Relaunch = true, s.relaunchOf(sw, a)
		s.followRename(&who, a)
		if who.Self, err = s.enrol(sw, a); who.Interrupted == who.Self {
			who.Earlier.Interrupted = false
		}
	}
	if err != nil || !who.First && !s.Accepts(sw, sw.At(who.Self), a) {
		return Sender{Swarm: sw, Self: swarms.NoPeer}, err
	}
	if s.swarms.LoadAccount(sw.At(who.Self), k); k.Key == 0 {
		k.Key = keyTag(a)
	}
	if k.Turn.ShutsOut(a) {
		if !a.CountOnly {
			err = fsm.ErrUnavailable // its node will soon know of the turn
		}
		return Sender{Swarm: sw, Self: swarms.NoPeer}, err
	}
	if paidElsewhere {
		sw.Edit(who.Self).Flags |= swarms.FlagShownSeeders
	}
	return who, nil
}

// followRename looks for the record whose run a goes on with under a new peer id.
func (s *Registry) followRename(who *Sender, a *model.Announce) {
	sw := who.Swarm
	i := sw.LatestOf(a.Member)
	if i == swarms.NoPeer || s.Importing || !s.Policy.Follows(model.ShownResets) {
		return
	}
	var k account.Account
	passed := swarms.FlagRecalled | swarms.FlagReplaced
	if s.swarms.PeekAccount(sw.At(i), &k); k.Counter.HasHandedOn() && s.Policy.Follows(model.RenamesOutlastGaps) {
		// A late request has made it the latest, and has replaced the record that the run went on in.
		handedOn := func(p *swarms.Peer) bool { s.swarms.PeekAccount(p, &k); return k.Counter.HasHandedOn() }
		if next := sw.LatestExcept(a.Member, handedOn); next != swarms.NoPeer {
			i, passed = next, swarms.FlagRecalled
		}
	}
	s.swarms.LoadAccount(sw.At(i), &k)
	// A recalled record may have been followed by one that has left the swarm.
	mayGoOn := sw.At(i).Flags&passed == 0 && !k.Turn.Others && !k.Heritage.Present && k.Elsewhere == (account.PaidElsewhere{})
	if who.Legacy = k.Counter.HandOn(a, &sw.At(i).ID, mayGoOn, proof.Arrival{NowMs: s.Clock.NowMs, Policy: &s.Policy}); who.Legacy.GoesOn {
		s.swarms.SaveAccount(sw.Edit(i), &k)
	}
}

// Whereabouts says where a client's record is, if anywhere.
type Whereabouts struct {
	Self    int32 // in the swarm, or noPeer
	Cold    bool
	Retired swarms.RetiredPeer
	parked  bool
}

func (w *Whereabouts) dormant() bool { return w.Cold || w.parked }

// Search changes nothing. sw is nil if the torrent has no swarm.
//
// A record with Transmission's key goes first, wherever it is. It may have taken over from
// any of the records of that client's peer ids, and those must then stay unused.
func (s *Registry) Search(sw *swarms.Swarm, a *model.Announce) (found Whereabouts) {
	if found.Self, found.parked = swarms.NoPeer, findParked(sw, a) >= 0; found.parked {
		return found
	}
	if key := keyTag(a); key != 0 {
		if found.Self = s.findByKey(sw, a.Member, key); found.Self != swarms.NoPeer {
			return found
		}
		if found.Retired, found.Cold = s.findCold(a, new(coldName(key))); found.Cold {
			return found
		}
		found.Self = s.findHeir(sw, a)
	}
	if found.Self == swarms.NoPeer && sw != nil {
		found.Self = sw.Find(a.Member, &a.PeerID)
	}
	if found.Self == swarms.NoPeer {
		found.Retired, found.Cold = s.findEnded(sw, a)
		found.Cold = found.Cold && !s.isVoid(&found.Retired)
	}
	return found
}

func (s *Registry) findByKey(sw *swarms.Swarm, member model.MemberID, key uint32) int32 {
	if sw == nil {
		return swarms.NoPeer
	}
	i := sw.NewestOf(member)
	for i != swarms.NoPeer && s.swarms.KeyOf(sw.At(i)) != key {
		i = sw.At(i).Older
	}
	return i
}

// awaitsKey reports whether p is of a Transmission that has yet to show its key here.
func (s *Registry) awaitsKey(p *swarms.Peer) bool {
	return count.IsTransmission(&p.ID) && account.IsUnused(s.swarms.Counters.Get(p))
}

// findHeir returns the record that an import or an earlier feature level has left of the Transmission
// that sends a, or noPeer. Of one launch's records it takes the one that has come furthest.
func (s *Registry) findHeir(sw *swarms.Swarm, a *model.Announce) int32 {
	if sw == nil {
		return swarms.NoPeer
	}
	heir, ownFirst := int32(swarms.NoPeer), s.Policy.Follows(model.OwnRowsFirst)
	var furthest account.Heritage
	var k account.Account
	for i := sw.NewestOf(a.Member); i != swarms.NoPeer; i = sw.At(i).Older {
		p := sw.At(i)
		if !s.awaitsKey(p) {
			continue
		}
		s.swarms.PeekAccount(p, &k)
		h, tag := &k.Heritage, count.KeyTag(a.Key, &p.ID)
		if p.ID != a.PeerID && tag != h.KeyTags[0] && tag != h.KeyTags[1] && (ownFirst || !importedAs(sw, p, a)) {
			continue
		}
		if heir == swarms.NoPeer || h.Follows(&furthest) {
			heir, furthest = i, *h
		}
	}
	if heir == swarms.NoPeer && ownFirst && !s.Importing {
		return s.findRow(sw, a)
	}
	return heir
}

// earlierPeer comes before an unknown client is given a record.
func (s *Registry) earlierPeer(sw *swarms.Swarm, a *model.Announce) (e account.EarlierPeer, interrupted int32) {
	latest := sw.LatestExcept(a.Member, (*swarms.Peer).ImportedInactive)
	if e.Exists = latest != swarms.NoPeer; !e.Exists || s.finishedElsewhere(sw, sw.At(latest)) {
		return e, swarms.NoPeer
	}
	var k account.Account
	p := sw.At(latest)
	s.swarms.PeekAccount(p, &k)
	reading := k.Latest()
	e.Snatched, e.Left = p.Flags&swarms.FlagSnatched != 0, reading.Left
	unfinished, there := k.Download.Fetched && reading.Left > 0 && !reading.Stopped, sw.ListensAt(p, a.Addr)
	if s.teller.FetchesTheRest(a, &k) && (there || a.Event == model.EventCompleted && !p.Listed()) {
		unfinished, there = true, true
	}
	if !unfinished || p.Flags&(swarms.FlagRecalled|swarms.FlagReplaced) != 0 || !there {
		return e, swarms.NoPeer
	}
	for i := sw.NewestOf(a.Member); i != swarms.NoPeer; i = sw.At(i).Older {
		if s.swarms.Counted(sw.At(i)).ChangedAtMs() > reading.ChangedAtMs {
			return e, swarms.NoPeer // only a replay has made p the latest
		}
	}
	e.Interrupted = true
	e.MayHaveStopped = a.Downloaded == 0 && s.BeforeRestore(p.HeardAtMs) && s.Policy.Follows(model.PresenceApart)
	return e, latest
}

// MayEndLastLaunch reports whether a is a stopped, and p its member's only Transmission in the swarm. A later launch
// that the other tracker has paid may be on record at any endpoint.
func MayEndLastLaunch(sw *swarms.Swarm, p *swarms.Peer, a *model.Announce) bool {
	noRival := func(other *swarms.Peer) bool { return other.ID == p.ID || !count.IsTransmission(&other.ID) }
	return a.Event == model.EventStopped && sw.LatestExcept(a.Member, noRival) == swarms.NoPeer
}

// DescribeSender fills in what counting and pricing need to know of who's record and its swarm.
func (s *Registry) DescribeSender(who *Sender, a *model.Announce) {
	sw := who.Swarm
	p := sw.At(who.Self)
	who.Size, who.Successors, who.Record = sw.Size, nil, account.Record{
		ID: p.ID, HeardAtMs: p.HeardAtMs, CurrentAtMs: p.CurrentAtMs(), Listed: p.Listed(), Snatched: p.Flags&swarms.FlagSnatched != 0,
		Displaced: p.Flags&(swarms.FlagReplaced|swarms.FlagRecalled) != 0, Superseded: s.Superseded(p, a),
		OnlyImported: p.OnlyImported(), Hidden: p.OnlyImported() && sw.EndpointsOf(p) == swarms.Endpoints{},
	}
	if p.Listed() || who.First || a.Addr.Port() == 0 {
		return
	}
	for other := range sw.ListedPeers(a.Member) {
		if sw.ListensAt(other, a.Addr) && !other.OnlyImported() {
			who.Successors = append(who.Successors, account.Successor{StartedMs: 1000 * int64(other.Activity.StartedAtSec+1), SameRole: swarms.RoleOf(a) == other.Role})
		}
	}
}
