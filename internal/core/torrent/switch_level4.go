package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/frozen/count"
	"github.com/lanternhold/lanternhold/internal/core/torrent/account"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// At the switch to feature level 4 each record becomes a heritage, and the old counter never counts again.
// The records in the cold log are converted when they are recalled.

// raiseToLevel4 converts the state of level 3. The policy is already the new one.
func (s *Shard) raiseToLevel4() {
	for sw := range s.swarms.Unpacked() {
		sw.Release()
	}
	s.doubts, s.registry.SwitchedAtMs = nil, s.frame.Clock.NowMs
	s.swarms.ConvertRecords(func(sw *swarms.Swarm, p *swarms.Peer, record []byte) {
		k := s.teller.InheritedAccount(record, &p.ID)
		k.Heritage.AtMs = min(k.Heritage.AtMs, s.registry.SwitchedAtMs-1) // before any request of level 4
		if p.OnlyImported() {
			k.HomeAtMs = p.HeardAtMs
		}
		keepLots(&k.Terms, k.Heritage.Paid, sw.Held[swarms.PeerKey{Member: p.Member, ID: p.ID}])
		if p.Flags&swarms.FlagReassigned != 0 { // it holds the marks of other peer ids
			s.keepFormers(sw, p, &k, record)
		}
		if p.Flags&swarms.FlagRecalled != 0 && count.IsTransmission(&p.ID) && k.Heritage.Seq == 0 {
			k.Heritage.Doubt(s.frame.Clock.NowMs)
		}
		p.Flags &^= swarms.FlagReassigned | swarms.FlagAliased
		s.swarms.SaveAccount(p, &k)
	})
}

// keepFormers is for a record with which peer ids took turns past their member's quota. Its history has
// where each of them stood, and goes to the swarm. k is the account of the last of them.
func (s *Shard) keepFormers(sw *swarms.Swarm, p *swarms.Peer, k *account.Account, record []byte) {
	f := sw.Forgotten[p.Member]
	f.Formers = append(f.Formers, count.FormersOf(record, &p.ID, s.frame.Clock.NowMs, &s.frame.Policy))
	f.Snatched = f.Snatched || p.Flags&swarms.FlagSnatched != 0
	sw.SetForgotten(p.Member, f)
	if k.Heritage.Whole = false; k.Heritage.Seq == 0 {
		k.Level3 = nil
	}
}

// keepLots makes offers of the bytes that level 3 has held back.
func keepLots(k *account.KeptTerms, through proof.Pair, held swarms.HeldBytes) {
	for _, l := range held.Lots {
		through = account.SumOf(through, proof.Pair{Up: l.Up, Down: l.Down})
		k.OfferLot(through, l.UpPercent, l.DownPercent, held.Span)
	}
}
