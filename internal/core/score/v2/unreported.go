package v2

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/balance"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/lots"
)

// This file matches unreported downloads with the gaps of their time. Windows below feature level 4 have none.
//
// A download that canaries saw explains held bytes, so that its seeders are not suspected. Once it is
// charged it backs them like one that was reported late. A byte of a gap is charged only once.

// paidGap is what a period lacked when it was forgotten. The slack has paid for it, and it can still be charged.
type paidGap struct {
	model.Period
	bytes int64
}

func (g *paidGap) Code(c *codec.Coder) {
	g.Period.Code(c)
	codec.Int(c, &g.bytes)
}

// paidGapsMax is chosen. Beyond it the oldest is dropped.
const paidGapsMax = 16

// sending returns when a period's claims may have been sent.
func (p *period) sending() model.Period { return model.Period{FromMs: p.reachesMs, ToMs: p.ToMs} }

// sighted returns the unreported downloads that canaries saw while a period's claims were sent.
func (s *scorer) sighted(p *period) (bytes float64) {
	for i := range s.in.Unreported {
		if u := &s.in.Unreported[i]; u.OverlapMs(p.sending()) > 0 {
			bytes += float64(u.Seen)
		}
	}
	return bytes
}

func (s *scorer) isWanted(gap paidGap) bool {
	return gap.bytes > 0 && slices.ContainsFunc(s.in.Unreported, func(u evidence.Unreported) bool { return u.OverlapMs(gap.Period) > 0 })
}

// keepGap is called before a period is forgotten.
func (s *scorer) keepGap(p *period) {
	if len(s.in.Unreported) == 0 {
		return
	}
	if gap := (paidGap{p.sending(), exact.Amount(p.pooled() - float64(p.received))}); s.isWanted(gap) {
		s.paidGaps = append(s.paidGaps[max(0, len(s.paidGaps)+1-paidGapsMax):], gap)
	}
}

// matchUnreported comes after the open period has been scored. Only a closed period's gap is certain enough to charge.
func (s *scorer) matchUnreported() (matches []evidence.Match) {
	for i := range s.in.Unreported {
		u := &s.in.Unreported[i]
		matches = append(matches, evidence.Match{Member: u.Member, Charged: s.charge(u)})
	}
	for i := range matches {
		matches[i].Gap = s.gapBeside(&s.in.Unreported[i])
	}
	s.paidGaps = slices.DeleteFunc(s.paidGaps, func(gap paidGap) bool { return !s.isWanted(gap) })
	return slices.DeleteFunc(matches, func(m evidence.Match) bool { return m.Charged|m.Gap == 0 })
}

// lackFor returns how much of an unreported download a closed period could use.
func (s *scorer) lackFor(p *period, u *evidence.Unreported) int64 {
	if len(p.accounts) == 0 || u.OverlapMs(p.sending()) == 0 {
		return 0
	}
	short := exact.Amount(p.short())
	return max(0, min(short, s.usableOf(p, u.Member, p.lots, p.pooledSum)))
}

func (s *scorer) gapBeside(u *evidence.Unreported) (bytes int64) {
	for i := range s.closed {
		bytes = model.Add(bytes, s.lackFor(&s.closed[i], u))
	}
	for _, gap := range s.paidGaps {
		if u.OverlapMs(gap.Period) > 0 {
			bytes = model.Add(bytes, gap.bytes)
		}
	}
	return bytes
}

// charge fills gaps with a download, first those that hold bytes, and returns how much that took.
func (s *scorer) charge(u *evidence.Unreported) int64 {
	rest := u.Chargeable
	for i := range s.closed {
		p := &s.closed[i]
		bytes := min(rest, s.lackFor(p, u))
		if bytes <= 0 {
			continue
		}
		// A download past its member's copies backs nothing, so the gap would stay and be charged again.
		d := s.downloads.BackUnreported(s.in, u, bytes)
		if d.Backing == 0 {
			return u.Chargeable - rest
		}
		rest -= d.Backing
		s.funds = signed(float64(s.funds) + float64(balance.Slack*float64(d.Backing)))
		p.lots, p.late = lots.Sum(p.lots, lots.List{lots.New(u.Member, d.Backing-d.Free, d.Free)}), model.Add(p.late, d.Backing)
		p.overdue.add(overdue{u.FromMs, d.Backing})
		s.receive(p, d.Backing)
	}
	for i := range s.paidGaps {
		if gap := &s.paidGaps[i]; u.OverlapMs(gap.Period) > 0 {
			bytes := min(rest, gap.bytes)
			gap.bytes, rest = gap.bytes-bytes, rest-bytes
		}
	}
	return u.Chargeable - rest
}
