package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/account"
	"github.com/lanternhold/lanternhold/internal/core/torrent/identity"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// count is the second stage of an announce. It changes only k and t, and a new record's mark of a snatch.
// heldMs is how long a node has held a, if that was longer than the grace.
func (s *Shard) count(who *identity.Sender, k *account.Account, a *model.Announce, heldMs int64, t *account.Tally) error {
	*t = account.Tally{StepsBefore: k.Counter.ExtraSteps()}
	s.registry.DescribeSender(who, a)
	if answers := s.teller.CountAnswer(&who.Client, k, a, t); answers {
		return nil
	}
	p, at := who.Swarm.At(who.Self), s.teller.Arrival(k, heldMs)
	at.Seen, at.AfterMs = s.registry.PlaceAtLevel3(who, k, a)
	at.Crowded = a.Seq != 0 && s.teller.HasSpentSteps(a.Member)
	s.registry.Inherit(who.Swarm, p, k, a, at.Seen)
	who.FinishedInLostTime = who.First && s.finishedInLostTime(who, a)
	err := s.teller.Count(&who.Client, k, a, at, t)
	if who.First && who.Record.Snatched {
		p.Flags |= swarms.FlagSnatched
	}
	return err
}

// price is the third stage. A token that a spends also covers the download that its member's earlier record has left unfinished.
func (s *Shard) price(who *identity.Sender, k *account.Account, a *model.Announce, t *account.Tally, b *account.Bill) {
	s.teller.Price(&who.Client, k, a, t, b)
	if a.Authorization.Grant != 0 && t.Finished && who.First && who.Earlier.Interrupted {
		var earlier account.Account
		p := who.Swarm.Edit(who.Interrupted)
		s.swarms.LoadAccount(p, &earlier)
		s.teller.CoverRest(&earlier, who.Size)
		s.swarms.SaveAccount(p, &earlier)
	}
}
