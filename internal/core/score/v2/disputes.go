package v2

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/balance"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/bymember"
)

// A rival's late claim disputes the escrow of the claims that waited for it, and all are then weighed as one period's.
// The late claim may be the false one. So being late gains it nothing, and where the totals tie, a good piece decides.

// downloading says when a swarm's downloads last ran.
type downloading struct {
	// pause is the last time without any. They then ran until toMs.
	pause model.Period
	toMs  int64
}

func (d *downloading) Code(c *codec.Coder) {
	codec.Int(c, &d.toMs)
	codec.Near(c, &d.pause.ToMs, d.toMs)
	codec.Near(c, &d.pause.FromMs, d.pause.ToMs)
}

func (d *downloading) add(download model.Period) {
	switch {
	case download.FromMs > d.toMs:
		d.pause = model.Period{FromMs: d.toMs, ToMs: download.FromMs}
	case download.ToMs > d.pause.FromMs:
		d.pause.ToMs = max(d.pause.FromMs, min(d.pause.ToMs, download.FromMs))
	}
	d.toMs = max(d.toMs, download.ToMs)
}

// idleMs returns for how much of a span no download is known to have run.
func (d *downloading) idleMs(span model.Period) int64 {
	return d.pause.OverlapMs(span) + max(0, span.ToMs-max(span.FromMs, d.toMs))
}

func (s *scorer) isLate(c *evidence.Claim) bool { return c.Uploaded > 0 && c.LengthMs() > s.open.dueMs }

// noteLateClaims enters the window's own.
func (s *scorer) noteLateClaims() {
	var lateBytes int64
	for i := range s.in.Claims {
		if c := &s.in.Claims[i]; s.isLate(c) {
			s.open.rivalry.late, lateBytes = true, model.Add(lateBytes, c.Uploaded)
			// Its speed would look the likelier, the longer it had waited.
			if idleMs := s.downloading.idleMs(c.Period); idleMs < c.LengthMs() {
				bymember.Find(s.open.accounts, c.Member).activeMs -= max(0, min(idleMs, c.LengthMs()-s.in.Policy.IntervalMs))
			}
		}
	}
	if s.open.disputedBy(lateBytes) {
		s.returnEscrow(&s.open)
	}
}

// outproved returns the unpaid bytes of a member with no sign of the data, in a period that has waited for a late claim.
// They bear the gap first once witnesses have asked for a piece in vain, or have had their time to ask.
func (s *scorer) outproved(a *assessment, e *entry) float64 {
	p := a.period
	if contested := p.rivalry.waited && p.rivalry.late; !contested || !p.auditable || s.in.Unauditable {
		return 0
	}
	asked := e.prior.Unanswered || a.Age >= s.askedByAge(p)
	if !asked || e.proved() || s.downloads.Charged(e.Member) {
		return 0
	}
	return max(0, e.reached(p)-float64(e.drawn))
}

// disputedBy reports whether late claims of so many bytes could own more of a waiting period's downloads than its slack.
// Joining periods blurs who made their gaps, so it is not done for less.
func (p *period) disputedBy(lateBytes int64) bool {
	return p.rivalry.waits && float64(lateBytes) > (balance.Slack-1)*float64(max(0, p.received))
}

// returnEscrow lets all of a period's claims compete for it again.
func (s *scorer) returnEscrow(p *period) {
	for i := range p.accounts {
		a := &p.accounts[i]
		s.funds, s.spendable = signed(float64(s.funds)+float64(a.escrow)), s.spendable+float64(a.escrow)
		a.drawn, a.escrow = a.drawn-a.escrow, 0
	}
}

// contest reports whether a period that waits is to be joined by a later one, for the sake of its unpaid late claims.
func (s *scorer) contest(p, later *period) bool {
	var lateBytes int64
	for i := range later.accounts {
		if a := &later.accounts[i]; a.lateFromMs != 0 && a.lateFromMs < p.ToMs {
			lateBytes = model.Add(lateBytes, exact.Amount(a.reached(later)-float64(a.drawn)))
		}
	}
	if !p.disputedBy(lateBytes) {
		return false
	}
	before := p.exchangesFor(later)
	s.returnEscrow(p)
	// They were let use their own lots because others had drawn on third members'. They must not have both.
	for i, after := range p.exchangesFor(later) {
		a, lent := &later.accounts[i], max(0, before[i]-after)
		if e := bymember.Find(s.stock.exchanges, a.Member); e != nil {
			e.bytes, lent = max(0, e.bytes-lent), max(0, lent-e.bytes)
		}
		a.exchanged = max(0, a.exchanged-lent)
	}
	return true
}

// exchangesFor returns what noteExchanges gives for a period to each member with an account in a later one.
func (p *period) exchangesFor(later *period) []int64 {
	paid, exchanges := min(p.drawn(), p.lots.Bytes()), make([]int64, len(later.accounts))
	for i := range later.accounts {
		exchanges[i] = max(0, paid-p.ownPart(later.accounts[i].Member))
	}
	return exchanges
}
