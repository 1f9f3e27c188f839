package identity

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/frozen/count"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/account"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// findFormer returns the account of a's client, if that had lost its record to another at the switch. sw may be nil.
func (s *Registry) findFormer(sw *swarms.Swarm, a *model.Announce) (r swarms.RetiredPeer, found bool) {
	if sw == nil {
		return r, false
	}
	f := sw.Forgotten[a.Member]
	for i := range f.Formers {
		l, found := f.Formers[i].Legacy(&a.PeerID, s.SwitchedAtMs-1)
		if !found {
			continue
		}
		k, c := account.FromLegacy(&l), codec.Encoder(nil)
		if count.IsTransmission(&a.PeerID) && a.Seq == 0 {
			k.Heritage.Doubt(s.Clock.NowMs)
		}
		k.Code(&c)
		r = swarms.RetiredPeer{HeardAtMs: s.SwitchedAtMs, StaleMs: swarms.ClampMs(s.Policy.DueAfterMs()), Counted: c.Buffer(), Account: true}
		if f.Snatched {
			r.Flags = swarms.FlagSnatched
		}
		return r, true
	}
	return r, false
}

// PlaceAtLevel3 returns the Seen and AfterMs of a's proof.Arrival. k is the account of its client.
func (s *Registry) PlaceAtLevel3(who *Sender, k *account.Account, a *model.Announce) (seen bool, afterMs int64) {
	if s.SwitchedAtMs < s.Clock.Ago(s.Policy.HorizonMs()) {
		k.Level3 = nil
		return false, 0
	}
	foreign := a.Echo == model.ForeignReceipt && s.Policy.Follows(model.ShownResets)
	if !a.Echo.Empty() && !foreign || a.Seq != 0 {
		return false, 0
	}
	if len(k.Level3) > 0 {
		var r count.Record
		r.Decode(k.Level3)
		if atMs := r.ReadAfter(a, s.Clock.NowMs); atMs != 0 {
			afterMs = min(atMs+1, s.SwitchedAtMs)
		}
		seen = r.HasHeard(a)
	}
	for _, formers := range who.Swarm.Forgotten[a.Member].Formers {
		heard, follows := formers.Place(a, s.Clock.NowMs)
		if seen = seen || heard; follows {
			afterMs = s.SwitchedAtMs
		}
	}
	return seen || k.Key != 0 && hasHeard(s.level3RecordOfID(who, a), a), afterMs
}

func hasHeard(record []byte, a *model.Announce) bool {
	var r count.Record
	r.Decode(record)
	return len(record) > 0 && r.HasHeard(a)
}

// level3RecordOfID returns the count.Record that a's peer id had. A Transmission had one for each.
func (s *Registry) level3RecordOfID(who *Sender, a *model.Announce) []byte {
	sw := who.Swarm
	for i := sw.NewestOf(a.Member); i != swarms.NoPeer; i = sw.At(i).Older {
		if i != who.Self && sw.At(i).ID == a.PeerID {
			var other account.Account
			s.swarms.LoadAccount(sw.At(i), &other)
			return other.Level3
		}
	}
	if retired, found := s.findCold(a, &a.PeerID); found && !retired.Account && retired.Flags&swarms.FlagAliased == 0 {
		return retired.Counted
	}
	return nil
}
