package account

import (
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/torrent/frame"
)

// Up to feature level 5 a download that ran across a restore counts at once, and is charged when the site has repeated
// its rules, at no more than the backup's multiplier. Only a node of that release proposes the charge.

// deferredCharges holds bytes that the ledger has counted and not charged. Only SettleCharges removes one, so each is charged once.
type deferredCharges map[frame.Subject]deferredCharge

// deferredCharge is what one member owes for one torrent.
type deferredCharge struct {
	bytes int64
	// percent is the lowest multiplier that has been seen to apply since the backup.
	percent model.Percent
	siteID  uint64
}

func (all *deferredCharges) Code(c *codec.Coder) {
	codec.MapFunc(c, (*map[frame.Subject]deferredCharge)(all), frame.Subject.Compare, func(c *codec.Coder, key *frame.Subject) { key.CodeSubject(c) }, func(c *codec.Coder, d *deferredCharge) {
		codec.Int(c, &d.bytes)
		codec.Uint(c, &d.percent)
		codec.Uint(c, &d.siteID)
	})
}

// add keeps the charge of a usage.
func (all *deferredCharges) add(u *outbox.Usage) {
	key, charge := frame.Subject{Member: u.Member, Hash: u.InfoHash}, deferredCharge{u.Downloaded, u.DownPercent, u.SiteID}
	if earlier, found := (*all)[key]; found {
		charge.bytes, charge.percent = model.Add(charge.bytes, earlier.bytes), lowerOf(charge.percent, earlier.percent)
	}
	if *all == nil {
		*all = deferredCharges{}
	}
	(*all)[key] = charge
}

// lower notes a multiplier that applies now. It may be of a token that ends before the move does.
func (all *deferredCharges) lower(key frame.Subject, percent model.Percent) {
	if charge, found := (*all)[key]; found {
		charge.percent = lowerOf(charge.percent, percent)
		(*all)[key] = charge
	}
}

// Charge names a deferred charge, with the multiplier of its download.
type Charge struct {
	Member      model.MemberID
	InfoHash    model.InfoHash
	DownPercent model.Percent
}

// Code implements codec.Value.
func (h *Charge) Code(c *codec.Coder) {
	h.Member.Code(c)
	h.InfoHash.Code(c)
	codec.Uint(c, &h.DownPercent)
}

// Charges is a list of them.
type Charges = codec.List[Charge, *Charge]

// chargesMax keeps one command short.
const chargesMax = 4096

// SettleCharges implements the operation of that name.
func (s *Teller) SettleCharges(_ fsm.Stamp, settled *Charges) (next Charges, _ error) {
	for _, rule := range *settled {
		key := frame.Subject{Member: rule.Member, Hash: rule.InfoHash}
		charge := s.deferred[key]
		if percent := lowerOf(charge.percent, rule.DownPercent); percent != 0 {
			usage := outbox.Usage{Member: key.Member, InfoHash: key.Hash, SiteID: charge.siteID, Recharged: charge.bytes, DownPercent: percent}
			s.outbox.AddUsage(new(Dated(&s.Policy, usage, s.Clock.NowMs, 0)))
		}
		delete(s.deferred, key)
	}
	keys := slices.SortedFunc(maps.Keys(s.deferred), frame.Subject.Compare)
	for _, key := range keys[:min(len(keys), chargesMax)] {
		next = append(next, Charge{key.Member, key.Hash, s.deferred[key].percent})
	}
	return next, nil
}

// CodeBackedUpPercents codes BackedUpPercents.
func (s *Teller) CodeBackedUpPercents(c *codec.Coder) {
	codec.MapFunc(c, &s.BackedUpPercents, frame.Subject.Compare, func(c *codec.Coder, key *frame.Subject) { key.CodeSubject(c) }, codec.Uint[model.Percent])
}

// DownPercentSince returns the multiplier of a download that began at a time, given today's. The lost
// cluster may have taken a download across a restore under the backup's, so the lower one applies.
func (s *Teller) DownPercentSince(fromMs int64, key frame.Subject, today model.Percent) model.Percent {
	then, had := s.BackedUpPercents[key]
	if !had || then.Millionths() >= today.Millionths() {
		return today
	}
	if s.BeforeRestore(fromMs) {
		return then
	}
	return today
}

// ForgetBackedUpPercents drops them once no record is from before the restore. Feature level 6 waives what is still deferred.
func (s *Teller) ForgetBackedUpPercents() {
	if s.Policy.Follows(model.FreeAcrossRestores) {
		s.BackedUpPercents, s.deferred = nil, nil
	} else if len(s.BackedUpPercents) > 0 && len(s.Clock.Restores(0)) == 0 {
		s.BackedUpPercents = nil
	}
}

// coverRestoreAtLevel5 is coverRestore with the backup's multiplier. It reports whether the charge is deferred.
func (s *Teller) coverRestoreAtLevel5(who *Client, k *Account, a *model.Announce, t *Tally) (defers bool) {
	if sinceMs := who.Record.CurrentAtMs; !who.First && s.BeforeRestore(sinceMs) {
		percent := s.DownPercentSince(sinceMs, frame.Subject{Member: a.Member, Hash: a.InfoHash}, a.Terms.DownPercent)
		k.Terms.cover.extend(s.restoredCover(who, a, t, percent))
	}
	return a.Authorization.MovingIn
}
