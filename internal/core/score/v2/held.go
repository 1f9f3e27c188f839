package v2

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/bymember"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/lots"
)

// heldClaim is what is unpaid of one window's claim. From level 3 an account lists them, oldest
// first, so that late backing is paid at the bytes' own multiplier, and a pardon is taken to have
// paid only the bytes that were judged before it.
type heldClaim struct {
	windowMs        int64
	bytes, weighted int64
	// forgivenMs is the Prior.ForgivenMs when it was scored. That pardon came before it.
	forgivenMs int64
}

func (h *heldClaim) Code(c *codec.Coder) {
	codec.Int(c, &h.windowMs)
	codec.Int(c, &h.bytes)
	codec.Near(c, &h.weighted, h.bytes)
	codec.Int(c, &h.forgivenMs)
}

// take removes up to so many bytes, and returns them with their worth.
func (h *heldClaim) take(most int64) (bytes, weighted int64) {
	bytes = min(most, h.bytes)
	weighted = model.Scale(h.weighted, bytes, h.bytes)
	h.bytes, h.weighted = h.bytes-bytes, h.weighted-weighted
	return bytes, weighted
}

// percent returns the multiplier, rounded.
func (h *heldClaim) percent() int64 { return (model.Scale(h.weighted, 200, h.bytes) + 1) / 2 }

// heldMax is chosen. Beyond it the oldest neighbours merge, if possible two on the same terms.
const heldMax = 16

// hold adds later claims.
func (a *account) hold(later ...heldClaim) {
	a.held = append(a.held, later...)
	for len(a.held) > heldMax {
		at := 0
		for i := range len(a.held) - 1 {
			if h, next := &a.held[i], &a.held[i+1]; h.percent() == next.percent() && h.forgivenMs == next.forgivenMs {
				at = i
				break
			}
		}
		h, next := &a.held[at], &a.held[at+1]
		h.bytes, h.weighted = model.Add(h.bytes, next.bytes), model.Add(h.weighted, next.weighted)
		a.held = slices.Delete(a.held, at+1, at+2)
	}
}

// precedes reports whether a pardon has probably paid the claim. Only the ledger knows.
func (h *heldClaim) precedes(forgivenMs int64) bool {
	return h.forgivenMs < forgivenMs && h.windowMs <= forgivenMs
}

// pardonedBytes sums the held claims that precede a pardon. They need no excuse.
func (a *account) pardonedBytes(forgivenMs int64) (sum int64) {
	for i := range a.held {
		if a.held[i].precedes(forgivenMs) {
			sum = model.Add(sum, a.held[i].bytes)
		}
	}
	return sum
}

// pardonedIn returns a period's unbacked bytes for which staff have vouched. Their gap counts against no other claim.
func (s *scorer) pardonedIn(p *period) (sum float64) {
	for i := 0; i < len(p.accounts) && s.in.Policy.Follows(model.NamedReleases); i++ {
		if prior, _ := s.prior(p.accounts[i].Member); prior.PardonIsNamed {
			sum += float64(p.accounts[i].pardonedBytes(prior.ForgivenMs))
		}
	}
	return sum
}

// vouchedShare returns the least that an account is backed. Its pardoned bytes lower the share that is believed of its
// other claims, so it draws as many from the downloads that no other member claims.
func (a *assessment) vouchedShare(e *entry) float64 {
	pardoned := e.pardonedBytes(e.prior.ForgivenMs)
	if !e.prior.PardonIsNamed || e.claimed-e.paid-e.prepaid <= pardoned {
		return 0
	}
	others := a.period.pooled() - float64(e.pooled())
	return min(float64(pardoned), a.backing-others)
}

// takesToMs returns the time from which a download that begins goes to no claim of a closed period. The rest of its
// last window is allowed for timing errors, but not where pardoned bytes would use the download up and pay nobody.
func (s *scorer) takesToMs(p *period) int64 {
	if p.endedMs != 0 && p.endedMs < p.ToMs && p.hasPardon {
		return p.endedMs
	}
	return p.ToMs
}

// notePardons comes before a window's downloads are entered.
func (s *scorer) notePardons() {
	for i := range s.closed {
		p := &s.closed[i]
		p.hasPardon = s.pardonedIn(p) > 0 || slices.ContainsFunc(p.accounts, func(a account) bool { return a.pardoned() })
		if p.hasPardon && p.endedMs != 0 {
			s.passOnBacking(p)
		}
	}
}

// passOnBacking returns to the stock the lots of a closed period that only pardoned bytes could still use, as far as their members claim anew.
func (s *scorer) passOnBacking(p *period) {
	var claimed int64
	for i := range s.in.Claims {
		if prior, _ := s.prior(s.in.Claims[i].Member); prior.PardonIsNamed && bymember.Find(p.accounts, prior.Member) != nil {
			claimed = model.Add(claimed, max(0, s.in.Claims[i].Uploaded))
		}
	}
	needed := max(exact.Amount(p.pooled()-s.pardonedIn(p)), model.Add(p.drawn(), p.overdue.bytes))
	if spare := p.lots.Share(min(claimed, p.lots.Bytes()-needed)); len(spare) > 0 {
		p.lots, p.received, s.stock.fresh = p.lots.Minus(spare), p.received-spare.Bytes(), lots.Sum(s.stock.fresh, spare)
	}
}

// forgive drops the held claims that a pardon of before level 5 has paid.
func (a *account) forgive(prior *evidence.Prior) {
	a.held = slices.DeleteFunc(a.held, func(h heldClaim) bool {
		paid := !prior.PardonIsNamed && h.precedes(prior.ForgivenMs)
		if paid {
			a.prepaid = model.Add(a.prepaid, h.bytes)
		}
		return paid
	})
}

// overdue is late downloads, none of which began before fromMs.
type overdue struct{ fromMs, bytes int64 }

func (o *overdue) Code(c *codec.Coder) {
	codec.Int(c, &o.bytes)
	if o.bytes != 0 {
		codec.Int(c, &o.fromMs)
	}
}

func (o *overdue) add(more overdue) {
	if o.bytes == 0 {
		*o = more
	} else if more.bytes > 0 {
		*o = overdue{min(o.fromMs, more.fromMs), model.Add(o.bytes, more.bytes)}
	}
}

// releaseOverdue pays the part of a rise in backing that late downloads account for, and returns the rest. It passes
// over the claims that ended before those began, which a pardon may have paid, or which may have expired.
func (s *scorer) releaseOverdue(p *period, e *entry, rise int64) int64 {
	bytes := min(rise, p.overdue.bytes)
	p.overdue.bytes -= bytes
	passed := func(windowMs int64) bool { return windowMs+s.in.Window.LengthMs() <= p.overdue.fromMs }
	if e.prepaid > 0 && !passed(e.prior.ForgivenMs) {
		return rise
	}
	for i := 0; i < len(e.held) && bytes > 0; i++ {
		if h := &e.held[i]; !passed(h.windowMs) {
			taken, weighted := h.take(bytes)
			release(e.finding, evidence.Release{AgeMs: s.in.Window.FromMs - h.windowMs, Bytes: taken, Weighted: weighted})
			bytes, rise = bytes-taken, rise-taken
		}
	}
	return rise
}

// settle takes a finding's backed bytes out of the newest held claim, and releases so many of the oldest, the pardoned last.
func (a *account) settle(f *evidence.Finding, prior *evidence.Prior, backed, released, windowMs int64) {
	if last := len(a.held) - 1; last >= 0 {
		a.held[last].take(backed)
	}
	for _, pardoned := range [...]bool{false, true} {
		for i := 0; i < len(a.held) && released > 0; i++ {
			if h := &a.held[i]; pardoned == (prior.PardonIsNamed && h.precedes(prior.ForgivenMs)) {
				bytes, weighted := h.take(released)
				release(f, evidence.Release{AgeMs: windowMs - h.windowMs, Bytes: bytes, Weighted: weighted})
				released -= bytes
			}
		}
	}
	a.held = slices.DeleteFunc(a.held, func(h heldClaim) bool { return h.bytes == 0 })
}

func release(f *evidence.Finding, r evidence.Release) {
	if r.Bytes > 0 {
		f.Released, f.ReleasedWeighted = model.Add(f.Released, r.Bytes), model.Add(f.ReleasedWeighted, r.Weighted)
		f.Releases = append(f.Releases, r)
	}
}
