package account

import (
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// A download that ran across a restore may have been free under a rule which no survivor saw, so its charge is waived.
// Its claim keeps today's multiplier. Nobody can plan on a restore, so those bytes back their seeders as charged ones do.

// coverRestore notes the download that a brings across a restore. If a comes later, it keeps that cover off a's own
// download, and returns what is left of it for requests that are still to come.
func (s *Teller) coverRestore(who *Client, k *Account, a *model.Announce, t *Tally) (spared cover) {
	c, reached := &k.Terms.cover, model.Add(t.from.Down, t.Downloaded)
	if !who.First && s.BeforeRestore(who.Record.CurrentAtMs) {
		c.extend(s.restoredCover(who, a, t, 100))
		return cover{}
	}
	if !c.restored || c.percent == 0 { // the last is a token's cover too
		return cover{}
	}
	own := min(t.Downloaded, s.lacked(who.Size, t.Before.Left)-s.lacked(who.Size, t.After.Left))
	if own > 0 && c.through > reached-own {
		spared, c.through = *c, reached-own
		spared.through = model.Add(spared.through, own)
	}
	return spared
}

// restoredCover is that of the download which a brings across a restore.
func (s *Teller) restoredCover(who *Client, a *model.Announce, t *Tally, percent model.Percent) cover {
	reported := model.Add(model.Add(t.from.Down, t.Downloaded), t.Pending.Down)
	return cover{through: max(reported, coverFor(t, s.lacked(who.Size, t.Before.Left)-a.Left)), percent: percent, restored: true}
}

// Waive takes the charge out of a usage. Earlier feature levels only defer it.
func (s *Teller) Waive(usage *outbox.Usage) {
	if !s.Policy.Follows(model.FreeAcrossRestores) {
		s.deferred.add(usage)
	}
	usage.DownPercent = 0
}
