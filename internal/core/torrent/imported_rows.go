package torrent

import (
	"iter"
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A site keeps a row for each peer id, and no key. So one Transmission can have several rows, and can come under
// an id that has none. The other tracker has paid every row, and any but that of the announce's own id is a guess.
// A guess takes the highest counters, and leaves the rows to the clients that may yet come for them.

// unclaimedRows yields the imported records of a's member that no client has taken, and that are of a's client version.
func (sw *swarm) unclaimedRows(a *model.Announce) iter.Seq2[int32, *peer] {
	const versionBytes = 8
	return func(yield func(int32, *peer) bool) {
		for i := sw.newestOf(a.Member); i != noPeer; i = sw.peers[i].older {
			p := &sw.peers[i]
			if p.onlyImported() && [versionBytes]byte(p.id[:]) == [versionBytes]byte(a.PeerID[:]) && !yield(i, p) {
				return
			}
		}
	}
}

// rowGuess is what the rows say of a Transmission whose peer id has none.
type rowGuess struct {
	// near is a row that was heard where the client is, or noPeer. The rest means nothing without one.
	near int32
	// rows counts those that may be the client's at any address, and highest is no lower than any of them.
	rows    int
	highest heritage
}

func (s *Shard) guessRow(sw *swarm, a *model.Announce) rowGuess {
	g := rowGuess{near: noPeer}
	var k account
	for i, p := range sw.unclaimedRows(a) {
		// Some sites store no port, and some hide the address too.
		at := sw.endpointLike(p, a.Addr)
		if at.Port() != 0 && at.Port() != a.Addr.Port() {
			continue
		}
		there := !at.IsValid() || at.Addr() == a.Addr.Addr().Unmap()
		if there && (!p.importedInactive() || sw.mayEndLastLaunch(p, a)) {
			g.near = i
		}
		if s.load(p, &k); g.rows == 0 {
			g.highest = k.heritage
		}
		g.rows++
		g.highest.raiseTo(&k.heritage)
	}
	return g
}

func (h *heritage) raiseTo(other *heritage) {
	higher := func(a, b proof.Pair) proof.Pair { return proof.Pair{Up: max(a.Up, b.Up), Down: max(a.Down, b.Down)} }
	h.Paid, h.Counter = higher(h.Paid, other.Paid), higher(h.Counter, other.Counter)
	h.AtMs, h.Left = max(h.AtMs, other.AtMs), min(h.Left, other.Left)
}

// findRow returns the imported record that the Transmission which sends a takes for its own, or noPeer.
func (s *Shard) findRow(sw *swarm, a *model.Announce) int32 {
	g := s.guessRow(sw, a)
	// A started may be that of a further client behind the row's address.
	if g.near == noPeer || g.rows > 1 || a.Event == model.EventStarted && !sw.listensAt(&sw.peers[g.near], a.Addr) {
		return noPeer
	}
	return g.near
}

// skipPaidRows keeps a Transmission from counting what is in rows other than its record p, whose account is k.
func (s *Shard) skipPaidRows(sw *swarm, p *peer, k *account, a *model.Announce) {
	switch {
	case k.key == 0 || k.heritage.present || !s.policy.Follows(model.OwnRowsFirst):
	case !k.counter.Begun():
		if g := s.guessRow(sw, a); g.near != noPeer {
			k.heritage = g.highest
		}
	case p.flags&flagRecalled != 0 && p.activity.announces == 0: // an import finds no record that has retired under its key
		if g := s.guessRow(sw, a); g.near != noPeer && sw.peers[g.near].heardAtMs > p.heardAtMs && printOf(g.highest.Counter) != k.elsewhere.imported {
			k.elsewhere.imported, k.elsewhere.row = printOf(g.highest.Counter), g.highest.Counter
		}
	case p.id != a.PeerID:
		for _, row := range sw.unclaimedRows(a) {
			if row.id == a.PeerID {
				s.skipRow(s.counted(row).latest, sw.endpointLike(p, netip.AddrPort{}), k, a)
			}
		}
	}
}

// skipRow has k's counter take the row of a's peer id without counting it. Either a is a replay of what
// is in that row, or a replay has tied the client's key to an earlier one.
func (s *Shard) skipRow(row proof.Reading, home netip.AddrPort, k *account, a *model.Announce) {
	paid := *a
	if a.Uploaded > row.Uploaded || a.Downloaded > row.Downloaded {
		paid = model.Announce{
			Member: a.Member, InfoHash: a.InfoHash, PeerID: a.PeerID, Key: a.Key, Addr: home, URL: a.URL,
			Uploaded: row.Uploaded, Downloaded: row.Downloaded, Left: row.Left, Returned: model.Returned{Unread: true},
		}
	}
	k.counter.Observe(&paid, proof.Arrival{NowMs: s.clock.NowMs, HomeAtMs: s.homeAtMs(k), Policy: &s.policy, Scratch: new(proof.Scratch)})
}

// finishedElsewhere reports whether p is only imported, and another row shows that its download may have been finished.
func (s *Shard) finishedElsewhere(sw *swarm, p *peer) bool {
	unfinished := func(other *peer) bool { return !other.onlyImported() || s.counted(other).Left() > 0 }
	return p.onlyImported() && s.policy.Follows(model.OwnRowsFirst) && sw.latestExcept(p.member, unfinished) != noPeer
}
