package v1

import (
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// openAccounts gives an account to everyone who claims upload or met a witness.
func (w *window) openAccounts() {
	open := &w.scorerState.Open
	if open.ToMs == 0 {
		open.FromMs = w.in.Window.FromMs
	}
	open.ToMs = w.in.Window.ToMs
	var members []model.MemberID
	for i := range w.in.Claims {
		if claim := &w.in.Claims[i]; claim.Uploaded > 0 {
			members = append(members, claim.Member)
		}
	}
	for i := range w.in.Observations {
		if member := w.in.Observations[i].Member; member != 0 {
			members = append(members, member)
		}
	}
	open.admit(members)
	w.accountPositions = positionsOf(open.Accounts, accountMember)
}

// accountPosition returns the place of a member's open account, or -1.
func (w *window) accountPosition(member model.MemberID) int {
	return locate(w.accountPositions, w.scorerState.Open.Accounts, member, accountMember)
}

// receive enters a download. A late one, which its first windows could not see
// coming, first goes to the closed accounting periods that it overlaps and that lack it.
func (w *window) receive(t transfer) {
	if t.bytes == 0 {
		return
	}
	w.downloads = append(w.downloads, t)
	w.received += t.bytes
	left, open := t.bytes, &w.scorerState.Open
	dueMs := w.in.Policy.DueAfterMs()
	if t.FromMs < w.in.Window.FromMs && (t.member == 0 || t.LengthMs() > dueMs) {
		open.Late = model.Add(open.Late, exact.Amount(t.bytes))
		for i := range w.scorerState.Closed {
			// An accounting period's claims reach back before its first window.
			if ch := &w.scorerState.Closed[i]; t.FromMs < ch.ToMs && t.ToMs > ch.FromMs-dueMs && (t.member == 0 || t.ToMs > ch.ToMs+dueMs) {
				ch.Late = model.Add(ch.Late, exact.Amount(t.bytes))
				left -= w.backfill(ch, min(left, float64(t.bytes*t.share(ch.Period))))
			}
		}
	}
	open.Received = signedAmount(float64(open.Received) + left)
}

// backfill gives a closed accounting period what it lacks of bytes, and returns how much that was.
func (w *window) backfill(ch *accountingPeriod, bytes float64) float64 {
	given := exact.Amount(min(bytes, w.short(ch)))
	if given > 0 {
		ch.Received, ch.Excuse = model.Add(ch.Received, given), max(0, ch.Excuse-given)
		ch.RevisitAtMs = min(ch.RevisitAtMs, w.in.Window.ToMs+1)
	}
	return float64(given)
}

// short returns what a closed accounting period lacks. It is kept for the window, because
// every late download asks.
func (w *window) short(ch *accountingPeriod) float64 {
	if ch.claimedSum == 0 {
		ch.claimedSum = ch.claimed()
	}
	return ch.claimedSum - float64(ch.Received)
}

// foresee lists a download that a later window will enter.
func (w *window) foresee(t transfer) {
	if t.bytes > 0 {
		w.downloads, w.later = append(w.downloads, t), append(w.later, t)
	}
}

// excuse notes bytes that probably moved, but that back no credit.
func (w *window) excuse(bytes int64) {
	w.scorerState.Open.Excuse = model.Add(w.scorerState.Open.Excuse, max(0, bytes))
}

func signedAmount(bytes float64) int64 { return exact.Amount(bytes) - exact.Amount(-bytes) }

// recordWitnesses enters what witnesses received, which counts like any download
// and also proves that its sender sent it.
func (w *window) recordWitnesses() {
	for i := range w.in.Observations {
		e := &w.in.Observations[i]
		verified := min(e.Verified, w.size)
		if w.in.Policy.Revokes(e.Host) {
			verified = 0
		}
		w.receive(transfer{0, e.Period, float64(verified)})
		if e.Failed == 0 {
			w.excuse(min(e.Received, w.size) - verified)
		}
		if e.Member != 0 && verified > 0 {
			a := w.provenAccount(e)
			a.Verified = model.Add(a.Verified, verified)
			w.finding(e.Member).Seen = true
		}
	}
	for i := range w.in.LaterObservations {
		if e := &w.in.LaterObservations[i]; !w.in.Policy.Revokes(e.Host) {
			w.foresee(transfer{0, e.Period, float64(min(e.Verified, w.size))})
		}
	}
}

// provenAccount returns the account that holds the claim for an observation's bytes.
func (w *window) provenAccount(e *evidence.Observation) *account {
	for i := range w.scorerState.Closed {
		ch := &w.scorerState.Closed[i]
		if a := ch.account(e.Member); e.ToMs <= ch.ToMs && e.ToMs > ch.FromMs-w.in.Policy.DueAfterMs() && a != nil && a.Verified < a.Claimed {
			ch.RevisitAtMs = min(ch.RevisitAtMs, w.in.Window.ToMs+1)
			return a
		}
	}
	return w.scorerState.Open.account(e.Member)
}

// claimed is one member's uploads in the window.
type claimed struct {
	// Period covers them all, with room for the announces' own delay.
	model.Period
	activeMs int64
	// possible leaves out what it claims to have sent while it had no piece.
	possible float64
	// own is what the member itself downloaded during Period.
	own float64
}

// recordUploads enters the window's uploads, and how far the downloads reach each.
func (w *window) recordUploads() {
	open := &w.scorerState.Open
	w.timeline = newTimeline(w.downloads, w.in.Window.FromMs)
	claims := w.sumUploads()
	for _, t := range w.downloads {
		if i := w.accountPosition(t.member); i >= 0 && t.touches(claims[i].Period) {
			claims[i].own += t.bytes
		}
	}
	unseen := w.noteUnseen()
	for i := range open.Accounts {
		a, c := &open.Accounts[i], &claims[i]
		a.Overbooked = a.Overbooked || w.overbooked(w.downloader(a.Member))
		f := w.finding(a.Member)
		if f.Claimed == 0 {
			continue
		}
		if d := w.downloader(a.Member); d != nil && !d.Uploading {
			a.Joined, d.Uploading = true, true
		}
		earlier, _ := w.scorerState.earlier(c.FromMs)
		reach := min(c.possible, float64(1.02*(max(0, w.timeline.most(c.Period)-c.own)+earlier+unseen)))
		a.Claimed, a.Weighted = model.Add(a.Claimed, f.Claimed), model.Add(a.Weighted, f.Weighted)
		a.Reach, a.ActiveMs = model.Add(a.Reach, min(f.Claimed, exact.Amount(reach))), model.Add(a.ActiveMs, c.activeMs)
		f.LogRate = exact.Fix(w.logRate(f.Claimed, c.activeMs))
		if open.ReachesMs == 0 || c.FromMs < open.ReachesMs {
			open.ReachesMs = c.FromMs
		}
	}
}

// sumUploads adds the window's uploads to the findings, and returns them in the
// order of the open accounts.
func (w *window) sumUploads() []claimed {
	open, graceMs := &w.scorerState.Open, w.in.Policy.GraceMs()
	claims := make([]claimed, len(open.Accounts))
	for i := range w.in.Claims {
		claim := &w.in.Claims[i]
		if claim.Uploaded <= 0 {
			continue
		}
		at := w.accountPosition(claim.Member)
		a, c, f := &open.Accounts[at], &claims[at], w.finding(claim.Member)
		if f.Claimed == 0 {
			c.FromMs = claim.FromMs - graceMs
		}
		c.FromMs, c.ToMs = min(c.FromMs, claim.FromMs-graceMs), max(c.ToMs, claim.ToMs+graceMs)
		c.activeMs = model.Add(c.activeMs, max(0, claim.LengthMs()))
		if empty := claim.LeftBefore == w.size && claim.LeftAfter == w.size && claim.Downloaded == 0; !empty {
			c.possible += float64(claim.Uploaded)
		}
		a.AfterReset = a.AfterReset || claim.AfterReset
		f.Claimed = model.Add(f.Claimed, claim.Uploaded)
		f.Weighted = model.Add(f.Weighted, model.Scale(claim.Uploaded, int64(claim.UpPercent), 100))
	}
	return claims
}

// noteUnseen marks the open accounting period with what may have been downloaded without a
// report, and returns how much that probably is at most.
func (w *window) noteUnseen() float64 {
	open := &w.scorerState.Open
	if w.in.ReportsMissing && !open.Disrupted {
		// A witness takes at most one copy.
		w.excuse(w.size)
	}
	open.Disrupted = open.Disrupted || w.in.ReportsMissing || len(w.in.Outages) > 0
	likely, possible := w.silence()
	open.Unknown = max(open.Unknown, exact.Amount(possible))
	for i := range w.scorerState.Downloaders {
		if d := &w.scorerState.Downloaders[i]; d.Left > 0 && !d.Stopped && len(w.leechers) < 2 {
			w.leechers = append(w.leechers, d.Member)
		}
	}
	return likely + float64(open.Excuse)
}
