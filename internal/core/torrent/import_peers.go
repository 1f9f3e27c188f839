package torrent

import (
	"cmp"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// onlyImported reports whether p was imported, at feature level 2 or later, and has not announced here.
func (p *peer) onlyImported() bool { return p.activity.announces == 0 && p.activity.startedAtSec != 0 }

// announcedFrom reports whether a listed peer of a's member has announced here from a's endpoint.
func (s *Shard) announcedFrom(sw *swarm, a *model.Announce) bool {
	for p := range sw.listedPeers(a.Member) {
		if !p.onlyImported() && (!s.precedesLoad(p) || p.id.IsTransmission()) && a.Addr.Port() != 0 && sw.listensAt(p, a.Addr) {
			return true
		}
	}
	return false
}

func (s *Shard) importPeers(_ fsm.Stamp, peers *Announces) (codec.Empty, error) {
	for i := range *peers {
		if err := cmp.Or(checkAnnounce(&(*peers)[i]), s.checkOwner((*peers)[i].InfoHash)); err != nil {
			return codec.Empty{}, err
		}
	}
	if !s.policy.Follows(model.CountByProof) {
		level3{s}.importPeers(*peers)
		return codec.Empty{}, nil
	}
	s.importing = true
	for i := range *peers {
		s.importPeer(&(*peers)[i])
		s.noteImportedPeer()
	}
	s.importing = false
	return codec.Empty{}, nil
}

// importedInactive reports whether p was no longer active when it was imported. Its client may have had later
// runs at the other tracker, so p is a base for its own run, and says nothing of any other.
func (p *peer) importedInactive() bool {
	takenOff := p.activity.unlistedSec != 0 || p.flags&(flagCutOff|flagReplaced) != 0
	return p.onlyImported() && !p.listed() && !takenOff
}

// importPeer makes a the base of its peer. It replaces the base of an earlier import, since the other
// tracker has paid the bytes between.
func (s *Shard) importPeer(a *model.Announce) {
	// Sites show a peer that has lapsed like one that has stopped. If its run were
	// taken for ended, a client that goes on with it could have all of it counted again.
	refused, inactive := a.CountOnly, a.Event == model.EventStopped
	if inactive {
		a.Event, a.CountOnly = model.EventNone, true
	}
	sw := s.swarmOf(a.InfoHash)
	remembers := s.policy.Follows(model.LoadsStartAfresh)
	if remembers {
		s.endRenames(sw, a.Member)
	}
	who := s.recordToImport(sw, a, inactive)
	if who.self == noPeer && remembers {
		who.self, who.earlier.exists = s.takeLaterRow(sw, a), true
	}
	if who.self == noPeer {
		return
	}
	p, counter := sw.edit(who.self), proof.Pair{Up: a.Uploaded, Down: a.Downloaded}
	readAtMs := s.clock.NowMs
	if inactive { // whatever its client sends next was read later
		readAtMs = max(1, readAtMs-model.DayMs)
	}
	var elsewhere paidElsewhere
	if remembers {
		elsewhere.imported = printOf(counter)
	}
	s.store(p, &account{
		elsewhere: elsewhere,
		homeAtMs:  readAtMs, corrupt: a.Corrupt, download: download{lacks: a.Left > 0, fetched: a.Left > 0 && a.Downloaded > 0},
		heritage: heritage{present: true, Heritage: proof.Heritage{
			Paid: counter, Counter: counter, Left: a.Left, AtMs: readAtMs, Seq: a.Seq, Whole: true,
		}},
	})
	sw.learn(a)
	sw.setEndpoints(p, endpoints{})
	s.join(&who, a, &tally{}, nil)
	s.hear(sw, who.self, a, window.Heard{Member: a.Member, Leecher: p.role == roleLeecher})
	p.activity.announces, sw.importedAtMs = 0, s.clock.NowMs
	if inactive && !refused {
		p.flags &^= flagCutOff | flagReplaced
	}
}

// endRenames is for a member that has been at another tracker, which may have paid the rise to its next peer id.
func (s *Shard) endRenames(sw *swarm, member model.MemberID) {
	var k account
	for i := sw.newestOf(member); i != noPeer; i = sw.peers[i].older {
		if p := &sw.peers[i]; p.role != roleAlias && !p.onlyImported() {
			if s.load(p, &k); k.counter.HandOnNothing() {
				s.store(sw.edit(i), &k)
			}
		}
	}
}

// recordToImport returns no record for a row of a peer that has announced here, or that is past its member's quota.
func (s *Shard) recordToImport(sw *swarm, a *model.Announce, inactive bool) sender {
	who := sender{swarm: sw, self: noPeer}
	if s.announcedFrom(sw, a) {
		return who // the row is of an earlier life of that client
	}
	found, records := s.search(sw, a), sw.recordsOf(a.Member)
	switch {
	case found.self != noPeer:
		if sw.peers[found.self].onlyImported() {
			who.self, who.earlier.exists = found.self, true
		}
	case found.cold && !found.retired.onlyImported, found.parked, sw.mayHaveForgotten(a):
	case inactive && records >= UnlistedPerMemberMax: // the rest of its share is for its live peers
	case records == 0 || records < s.recordsMax() && s.quotaOf(a.Member) == ample:
		who.self, _ = s.place(sw, a, false) // it has room, so it refuses nothing
	}
	return who
}

// wouldLowerBase reports whether a's peer was imported with higher counters, which the other tracker has paid.
func (s *Shard) wouldLowerBase(a *model.Announce) bool {
	if !s.owns(a.InfoHash) {
		return false
	}
	var k account
	sw := s.swarmOf(a.InfoHash)
	switch found := s.search(sw, a); {
	case found.self != noPeer:
		s.load(&sw.peers[found.self], &k)
	case !found.cold || !found.retired.account || k.decode(found.retired.counted) != nil:
		return false
	}
	return k.heritage.present && (a.Uploaded < k.heritage.Paid.Up || a.Downloaded < k.heritage.Paid.Down)
}
