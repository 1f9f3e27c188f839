package identity

import (
	"iter"
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/account"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// A site keeps a row for each peer id, and no key. So one Transmission can have several rows, and can come under
// an id that has none. The other tracker has paid every row, and any but that of the announce's own id is a guess.
// A guess takes the highest counters, and leaves the rows to the clients that may yet come for them.

// unclaimedRows yields the imported records of a's member that no client has taken, and that are of a's client version.
func unclaimedRows(sw *swarms.Swarm, a *model.Announce) iter.Seq2[int32, *swarms.Peer] {
	const versionBytes = 8
	return func(yield func(int32, *swarms.Peer) bool) {
		for i := sw.NewestOf(a.Member); i != swarms.NoPeer; i = sw.At(i).Older {
			p := sw.At(i)
			if p.OnlyImported() && [versionBytes]byte(p.ID[:]) == [versionBytes]byte(a.PeerID[:]) && !yield(i, p) {
				return
			}
		}
	}
}

// rowGuess is what the rows say of a Transmission whose peer id has none.
type rowGuess struct {
	// near is a row that was heard where the client is, or NoPeer. The rest means nothing without one.
	near int32
	// rows counts those that may be the client's at any address, and highest is no lower than any of them.
	rows    int
	highest account.Heritage
}

func (s *Registry) guessRow(sw *swarms.Swarm, a *model.Announce) rowGuess {
	g := rowGuess{near: swarms.NoPeer}
	var k account.Account
	for i, p := range unclaimedRows(sw, a) {
		// Some sites store no port, and some hide the address too.
		at := sw.EndpointLike(p, a.Addr)
		if at.Port() != 0 && at.Port() != a.Addr.Port() {
			continue
		}
		there := !at.IsValid() || at.Addr() == a.Addr.Addr().Unmap()
		if there && (!p.ImportedInactive() || MayEndLastLaunch(sw, p, a)) {
			g.near = i
		}
		if s.swarms.LoadAccount(p, &k); g.rows == 0 {
			g.highest = k.Heritage
		}
		g.rows++
		g.highest.RaiseTo(&k.Heritage)
	}
	return g
}

// findRow returns the imported record that the Transmission which sends a takes for its own, or NoPeer.
func (s *Registry) findRow(sw *swarms.Swarm, a *model.Announce) int32 {
	g := s.guessRow(sw, a)
	// A started may be that of a further client behind the row's address.
	if g.near == swarms.NoPeer || g.rows > 1 || a.Event == model.EventStarted && !sw.ListensAt(sw.At(g.near), a.Addr) {
		return swarms.NoPeer
	}
	return g.near
}

// skipPaidRows keeps a Transmission from counting what is in rows other than its record p, whose account is k.
func (s *Registry) skipPaidRows(sw *swarms.Swarm, p *swarms.Peer, k *account.Account, a *model.Announce) {
	switch {
	case k.Key == 0 || k.Heritage.Present || !s.Policy.Follows(model.OwnRowsFirst):
	case !k.Counter.Begun():
		if g := s.guessRow(sw, a); g.near != swarms.NoPeer {
			k.Heritage = g.highest
		}
	case p.Flags&swarms.FlagRecalled != 0 && p.Activity.Announces == 0: // an import finds no record that has retired under its key
		if g := s.guessRow(sw, a); g.near != swarms.NoPeer && sw.At(g.near).HeardAtMs > p.HeardAtMs && account.PrintOf(g.highest.Counter) != k.Elsewhere.Imported {
			k.Elsewhere.Imported, k.Elsewhere.Row = account.PrintOf(g.highest.Counter), g.highest.Counter
		}
	case p.ID != a.PeerID:
		for _, row := range unclaimedRows(sw, a) {
			if row.ID == a.PeerID {
				s.skipRow(s.swarms.Counted(row).Latest, sw.EndpointLike(p, netip.AddrPort{}), k, a)
			}
		}
	}
}

// skipRow has k's counter take the row of a's peer id without counting it. Either a is a replay of what
// is in that row, or a replay has tied the client's key to an earlier one.
func (s *Registry) skipRow(row proof.Reading, home netip.AddrPort, k *account.Account, a *model.Announce) {
	paid := *a
	if a.Uploaded > row.Uploaded || a.Downloaded > row.Downloaded {
		paid = model.Announce{
			Member: a.Member, InfoHash: a.InfoHash, PeerID: a.PeerID, Key: a.Key, Addr: home, URL: a.URL,
			Uploaded: row.Uploaded, Downloaded: row.Downloaded, Left: row.Left, Returned: model.Returned{Unread: true},
		}
	}
	k.Counter.Observe(&paid, proof.Arrival{NowMs: s.Clock.NowMs, HomeAtMs: s.teller.HomeAtMs(k), Policy: &s.Policy, Scratch: new(proof.Scratch)})
}

// finishedElsewhere reports whether p is only imported, and another row shows that its download may have been finished.
func (s *Registry) finishedElsewhere(sw *swarms.Swarm, p *swarms.Peer) bool {
	unfinished := func(other *swarms.Peer) bool { return !other.OnlyImported() || s.swarms.Counted(other).Left() > 0 }
	return p.OnlyImported() && s.Policy.Follows(model.OwnRowsFirst) && sw.LatestExcept(p.Member, unfinished) != swarms.NoPeer
}
