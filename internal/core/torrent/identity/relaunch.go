package identity

import (
	"crypto/sha256"
	"encoding/binary"
	"github.com/lanternhold/lanternhold/internal/core/cold"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/count/sequence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/account"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
	"github.com/lanternhold/lanternhold/internal/core/window"
	"iter"
	"net/netip"
)

// A peer's first announce is its base, since another tracker may have paid those bytes. But a measured client takes a new
// identity at each launch, and counts from zero under it. If its last launch read this tracker's replies at the same endpoint,
// it has had no other tracker since, and a first announce with bytes only shows that its started was lost.

// relaunchOf comes before an unknown client is given a record.
func (s *Registry) relaunchOf(sw *swarms.Swarm, a *model.Announce) (r account.Relaunch) {
	if a.Uploaded|a.Downloaded == 0 || !s.Policy.Follows(model.RelaunchesCount) || s.Importing || !mayBeNewLaunch(a) {
		return r
	}
	for heardAtMs, k := range s.launchesAt(sw, a) {
		last := k.Latest()
		if last.Uploaded|last.Downloaded != 0 && !sequence.Fell(a.Uploaded, a.Downloaded, last.Uploaded, last.Downloaded) {
			return account.Relaunch{} // a script may keep its totals under a new peer id
		}
		if echoes, _ := k.Counter.Returns(); echoes && k.measured && !k.CountedElsewhere(heardAtMs, a) {
			r.AfterMs = max(r.AfterMs, heardAtMs)
		}
	}
	// A second client behind one NAT may name the same port. It sends no started, and is heard soon after a move.
	sinceMs, movedAtMs := r.AfterMs, max(sw.ImportedAtMs, s.Imports.Closed().IssuedAtMs())
	if a.Event != model.EventStarted {
		sinceMs = min(sinceMs, s.Clock.Ago(window.ListedMs(&s.Policy)))
	}
	if sinceMs <= movedAtMs || s.BeforeRestore(r.AfterMs) {
		return account.Relaunch{}
	}
	r.MayBeReplay = movedAtMs > s.Clock.Ago(s.Policy.HorizonMs())
	return r
}

// launch is the head of an earlier client's account.
type launch struct {
	account.Account
	measured bool
}

// launchesAt yields the member's clients at a's endpoint, with when each was last heard. If the swarm has none, that is the last one to have ended.
func (s *Registry) launchesAt(sw *swarms.Swarm, a *model.Announce) iter.Seq2[int64, *launch] {
	return func(yield func(int64, *launch) bool) {
		var l launch
		inSwarm := false
		for i := sw.NewestOf(a.Member); i != swarms.NoPeer; i = sw.At(i).Older {
			if p := sw.At(i); sw.ListensAt(p, a.Addr) {
				s.swarms.PeekAccount(p, &l.Account)
				if inSwarm, l.measured = true, proof.IsMeasured(&p.ID); !yield(p.HeardAtMs, &l) {
					return
				}
			}
		}
		if inSwarm || !s.Policy.Follows(model.RelaunchesOutlastANight) {
			return
		}
		key, found := s.Retired.Get(endpointKey(&a.InfoHash, a.Member, a.Addr))
		if !found || len(key) != len(cold.Key{}) {
			return
		}
		if r, found := s.readCold(cold.Key(key)); found && r.Account && !s.isVoid(&r) && l.DecodeHead(r.Counted) == nil {
			l.measured = true // or it would have no such name
			yield(r.HeardAtMs, &l)
		}
	}
}

// RetireLastLaunch is Retire for a client that no later one has replaced. If its next launch can count from zero,
// the cold log also gets the record's key under a name for each of its endpoints.
func (s *Registry) RetireLastLaunch(sw *swarms.Swarm, p *swarms.Peer) {
	s.Retire(sw, p)
	if p.Flags&swarms.FlagReplaced != 0 || !proof.IsMeasured(&p.ID) || !s.Policy.Follows(model.RelaunchesOutlastANight) {
		return
	}
	var k account.Account
	s.swarms.PeekAccount(p, &k)
	if echoes, _ := k.Counter.Returns(); !echoes {
		return
	}
	var buffer [2]netip.AddrPort
	key := s.coldKeyOf(sw, p)
	for _, addr := range sw.AppendAddrs(buffer[:0], p) {
		if s.Retired.HasCapacity(len(key)) {
			s.putCold(endpointKey(&sw.Hash, p.Member, addr), p.Member, key[:])
		}
	}
}

// endpointKey names an endpoint in the cold log, by a hash that is too short to identify anybody. Its
// text is shorter than that of a RetiredKey, so no peer id has the same key.
func endpointKey(hash *model.InfoHash, member model.MemberID, addr netip.AddrPort) cold.Key {
	name := binary.LittleEndian.AppendUint64(hash[:len(hash):len(hash)], uint64(member))
	digest := sha256.Sum256(binary.LittleEndian.AppendUint16(name, proof.HashEndpoint(swarms.Unmapped(addr))))
	return cold.Key(digest[:])
}

// mayBeNewLaunch reports whether a is a measured client's that no tracker has answered yet.
func mayBeNewLaunch(a *model.Announce) bool {
	identified := proof.IsMeasured(&a.PeerID) && (a.Key != 0 || !a.PeerID.IsTransmission())
	return identified && a.Seq == 0 && !a.Unread && a.Echo.Empty() && a.TrackerID.Chain == 0
}
