package torrent

import (
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// Up to feature level 5 a download that ran across a restore counts at once, and is charged when the site has repeated
// its rules, at no more than the backup's multiplier. Only a node of that release proposes the charge.

// deferredCharges holds bytes that the ledger has counted and not charged. Only SettleCharges removes one, so each is charged once.
type deferredCharges map[subject]deferredCharge

// deferredCharge is what one member owes for one torrent.
type deferredCharge struct {
	bytes int64
	// percent is the lowest multiplier that has been seen to apply since the backup.
	percent model.Percent
	siteID  uint64
}

func (all *deferredCharges) Code(c *codec.Coder) {
	codec.MapFunc(c, (*map[subject]deferredCharge)(all), subject.compare, func(c *codec.Coder, key *subject) { key.code(c) }, func(c *codec.Coder, d *deferredCharge) {
		codec.Int(c, &d.bytes)
		codec.Uint(c, &d.percent)
		codec.Uint(c, &d.siteID)
	})
}

// add keeps the charge of a usage.
func (all *deferredCharges) add(u *outbox.Usage) {
	key, charge := subject{u.Member, u.InfoHash}, deferredCharge{u.Downloaded, u.DownPercent, u.SiteID}
	if earlier, found := (*all)[key]; found {
		charge.bytes, charge.percent = model.Add(charge.bytes, earlier.bytes), lowerOf(charge.percent, earlier.percent)
	}
	if *all == nil {
		*all = deferredCharges{}
	}
	(*all)[key] = charge
}

// lower notes a multiplier that applies now. It may be of a token that ends before the move does.
func (all *deferredCharges) lower(key subject, percent model.Percent) {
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

// SettleCharges sends deferred charges to the ledger, each at the lower of its own multiplier and
// the given one. It returns some that are still deferred.
var SettleCharges = fsm.Command(70, (*Shard).settleCharges).Since(model.Level4)

func (s *Shard) settleCharges(_ fsm.Stamp, settled *Charges) (next Charges, _ error) {
	for _, rule := range *settled {
		key := subject{rule.Member, rule.InfoHash}
		charge := s.deferred[key]
		if percent := lowerOf(charge.percent, rule.DownPercent); percent != 0 {
			usage := outbox.Usage{Member: key.member, InfoHash: key.hash, SiteID: charge.siteID, Recharged: charge.bytes, DownPercent: percent}
			s.outbox.AddUsage(new(s.dated(usage, s.clock.NowMs, 0)))
		}
		delete(s.deferred, key)
	}
	keys := slices.SortedFunc(maps.Keys(s.deferred), subject.compare)
	for _, key := range keys[:min(len(keys), chargesMax)] {
		next = append(next, Charge{key.member, key.hash, s.deferred[key].percent})
	}
	return next, nil
}

func (s *Shard) codeBackedUpPercents(c *codec.Coder) {
	codec.MapFunc(c, &s.backedUpPercents, subject.compare, func(c *codec.Coder, key *subject) { key.code(c) }, codec.Uint[model.Percent])
}

// downPercentSince returns the multiplier of a download that began at a time, given today's. The lost
// cluster may have taken a download across a restore under the backup's, so the lower one applies.
func (s *Shard) downPercentSince(fromMs int64, key subject, today model.Percent) model.Percent {
	then, had := s.backedUpPercents[key]
	if !had || then.Millionths() >= today.Millionths() {
		return today
	}
	if s.beforeRestore(fromMs) {
		return then
	}
	return today
}

// forgetBackedUpPercents drops them once no record is from before the restore. Feature level 6 waives what is still deferred.
func (s *Shard) forgetBackedUpPercents() {
	if s.policy.Follows(model.FreeAcrossRestores) {
		s.backedUpPercents, s.deferred = nil, nil
	} else if len(s.backedUpPercents) > 0 && len(s.clock.Restores(0)) == 0 {
		s.backedUpPercents = nil
	}
}
