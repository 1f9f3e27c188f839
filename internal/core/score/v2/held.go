package v2

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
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

// forgive notes which held claims a pardon has paid.
func (a *account) forgive(forgivenMs int64) {
	a.held = slices.DeleteFunc(a.held, func(h heldClaim) bool {
		paid := h.forgivenMs < forgivenMs && h.windowMs <= forgivenMs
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

// settle takes a finding's backed bytes out of the newest held claim, and releases so many of the oldest.
func (a *account) settle(f *evidence.Finding, backed, released, windowMs int64) {
	if last := len(a.held) - 1; last >= 0 {
		a.held[last].take(backed)
	}
	for i := 0; i < len(a.held) && released > 0; i++ {
		bytes, weighted := a.held[i].take(released)
		release(f, evidence.Release{AgeMs: windowMs - a.held[i].windowMs, Bytes: bytes, Weighted: weighted})
		released -= bytes
	}
	a.held = slices.DeleteFunc(a.held, func(h heldClaim) bool { return h.bytes == 0 })
}

func release(f *evidence.Finding, r evidence.Release) {
	if r.Bytes > 0 {
		f.Released, f.ReleasedWeighted = model.Add(f.Released, r.Bytes), model.Add(f.ReleasedWeighted, r.Weighted)
		f.Releases = append(f.Releases, r)
	}
}
