package v2

import (
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/balance"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/downloads"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/lots"
)

// Ages count the longer of the window and the interval. All of these are fitted.
const (
	// A period closes once its timing error is this share of it, or at this age.
	closingError, openAgeMax = 0.03, 6
	// A closed period is forgotten at closedAgeMax, or at believedAgeMax if it only waits for downloads.
	closedAgeMax, believedAgeMax = 256, 8
	// One that waits for a downloader's record or first good piece is kept until awaitedAgeMax.
	awaitedAgeMax = 2048
	// An error in one period's estimate comes back with the other sign in a later one. So
	// within driftAge, one's surplus covers another's gap, unless that is beyond driftShareMax.
	driftAge, driftShareMax = 12, 0.5
	// closedMax bounds the closed periods. Beyond it, neighbours merge.
	closedMax = 6
)

// scoreOpen scores the open period, and closes it if its end is clear enough.
func (s *scorer) scoreOpen(b *windowEvents) {
	p := &s.open
	claimed, earlier := p.reached(), s.history.Since(p.reachesMs)
	spareFromMs := min(p.reachesMs, p.FromMs-driftAge*s.stepMs)
	earlier.Spare = s.history.Since(spareFromMs).Spare
	if len(p.accounts) == 0 {
		earlier = balance.Bucket{}
	}
	s.pause()
	estimate := s.estimate(b, claimed)
	spare := float64(earlier.Spare)
	drawn := exact.Clamp(claimed-estimate.Sent, 0, spare)
	gap := balance.Gap{
		Bytes: claimed - estimate.Sent - drawn, Received: estimate.Sent + drawn, Copy: float64(s.size),
		Excuse: float64(p.excuse) + float64(earlier.Excuse) + float64(b.pendingExcuses),
		// Spare bytes would have covered a larger claim just as well.
		Timing: estimate.Timing + float64(p.timing) + min(drawn, spare-drawn),
	}
	closing := estimate.Timing+float64(p.timing) <= closingError*estimate.Sent || p.LengthMs() >= openAgeMax*s.stepMs || len(s.in.Later) == 0
	var offered *offer
	var sources sourceShares
	if s.level3 {
		offered = s.offerTo(b, estimate.Sent, drawn, spareFromMs)
		all := lots.Sum(p.lots, offered.all())
		gap.Received = float64(all.Bytes())
		gap.Bytes, sources = claimed-gap.Received, s.weighLots(p, all)
		s.deferred = s.deferredGap(b, &gap)
		closing = closing && s.deferred == 0
		unexplained := p.pooled() - gap.Received - gap.Excuse - gap.Tolerance() - float64(p.unheard)
		p.unheard = model.Add(p.unheard, s.downloads.Unheard(s.in, exact.Amount(unexplained)))
	} else {
		span := model.Period{FromMs: p.reachesMs, ToMs: p.ToMs + s.in.Policy.GraceMs()}
		if drawn > gap.Tolerance() {
			// Spare bytes may have been passed on from the window before their bucket.
			span.FromMs = min(span.FromMs, s.history.SpareSince(spareFromMs)-s.stepMs)
		}
		p.sources = s.sourcesOf(b.Ahead, span)
		sources = s.weighSources(p, 0)
	}

	a := s.assess(p, gap, sources, 0)
	s.pause()
	s.describe(a, b, estimate.Most+spare)
	s.noteDenials(b)
	newest := balance.Bucket{Period: s.in.Window, Received: b.entered, Downloads: lots.Sum(b.enteredLots)}
	switch {
	case p.closes(closing):
		s.conclude(a)
		// The gap uses up the period's own excuses first.
		unexcused := exact.Amount(gap.Bytes)
		newest.Excuse, unexcused = max(0, p.excuse-unexcused), max(0, unexcused-p.excuse)
		if unexcused = s.downloads.SpendSilence(unexcused); s.level3 {
			s.history.Draw(0, unexcused)
			carried := float64(p.received) - estimate.Sent
			s.take(offered, exact.Amount(claimed))
			newest.SetSpares(s.closeWithLots(b, &gap, carried))
		} else {
			s.history.Draw(exact.Amount(drawn), unexcused)
			newest.Spare = exact.Amount(s.closeOpen(&gap, estimate.Sent))
		}
		s.open.timing = exact.Amount(estimate.Timing)
	case s.level3:
		s.take(offered, exact.Amount(float64(p.drawn())/balance.Slack))
	}
	s.history = s.history.Append(newest, s.in.HorizonMs())
}

// estimate returns what the open period's claims really sent to members.
func (s *scorer) estimate(b *windowEvents, claimed float64) balance.Estimate {
	var up, down balance.Straddle
	endMs := s.in.Window.ToMs
	for _, t := range b.foreseen {
		down.Add(t, endMs, s.in.Policy.GraceMs())
	}
	var uploads []balance.Transfer
	var total, toWitnesses float64
	for i := range s.in.Later {
		if c := &s.in.Later[i]; c.Uploaded > 0 {
			reach := float64(balance.Slack * (b.timeline.Most(c.Period) + float64(s.history.Since(c.FromMs).Received)))
			uploads = append(uploads, balance.Transfer{Member: c.Member, Period: c.Period, Bytes: min(float64(c.Uploaded), reach)})
			total += float64(c.Uploaded)
		}
	}
	for i := range s.unclaimed {
		if u := &s.unclaimed[i]; !s.level3 || u.atMs >= s.reportedSinceMs() {
			toWitnesses += float64(u.Total())
		}
	}
	for i := range s.in.LaterObservations {
		toWitnesses += float64(float64(s.in.LaterObservations[i].Received) / 2) // about half is within the later claims
	}
	for _, t := range uploads {
		t.Bytes = float64(t.Bytes * max(0, 1-toWitnesses/total))
		up.Add(t, endMs, 0)
	}
	return balance.Sent(claimed, float64(s.open.received), &up, &down)
}

// closeOpen starts the next period, and returns the backing that nobody has claimed.
func (s *scorer) closeOpen(gap *balance.Gap, sent float64) (surplus float64) {
	done := s.open
	surplus = max(0, -gap.Bytes)
	if unused := float64(done.received) - sent; unused > 0 && len(s.in.Later) == 0 {
		// No claim that could use the rest is known to be on its way.
		surplus, sent = surplus+unused, float64(done.received)
	}
	s.open = period{received: signed(float64(done.received) - sent)}
	for i := range slices.Backward(s.closed) {
		p := &s.closed[i]
		surplus -= s.backfill(p, min(surplus, s.driftTo(p, &done)), 0)
	}
	done.received = exact.Amount(gap.Received)
	s.keepIfHolding(&done, gap)
	return surplus
}

// driftTo returns how much of a later period's surplus may belong to a closed one.
func (s *scorer) driftTo(p, later *period) float64 {
	switch {
	case p.timing > 0 && later.FromMs-p.ToMs < driftAge*s.stepMs && p.short() < driftShareMax*float64(p.received):
		return math.MaxInt64
	case later.late > 0 && p.late > 0 || p.timing > 0 && p.ToMs == later.FromMs:
		return float64(max(p.late, p.timing))
	}
	return 0
}

// keepIfHolding adds a period that has just closed to the closed ones, or finishes it.
func (s *scorer) keepIfHolding(done *period, gap *balance.Gap) {
	done.timing, done.excuse = exact.Amount(gap.Timing), exact.Amount(gap.Excuse)
	if !done.holds() {
		s.finish(done)
		return
	}
	done.revisitAtMs = done.ToMs + 1
	s.closed = append(s.closed, *done)
	if s.level3 {
		s.rejoin()
	}
}

// finish forgets a period's accounts, which makes their evidence final. The slack that it
// did not need goes to the reserve.
func (s *scorer) finish(p *period) {
	s.keepGap(p)
	for i := range p.accounts {
		update := &s.finding(p.accounts[i].Member).BeliefUpdate
		update.Final = update.Final.Plus(p.accounts[i].sent)
	}
	if !p.holds() {
		left := float64(balance.Slack * float64(p.received))
		for i := range p.accounts {
			left -= float64(p.accounts[i].drawn)
		}
		s.reserve = model.Add(s.reserve, exact.Amount(min(left, (balance.Slack-1)*float64(p.received))))
	}
	p.accounts, p.pooledSum = nil, 0
}

// revisit scores a closed period again.
func (s *scorer) revisit(p *period) {
	sinceMs, received := s.in.Window.ToMs-p.ToMs, float64(p.received)
	age := max(1, sinceMs/s.stepMs)
	gap := balance.Gap{Bytes: p.reached() - received, Received: received, Timing: float64(p.timing), Excuse: float64(p.excuse), Copy: float64(s.size)}
	var sources sourceShares
	if s.level3 {
		sources = s.weighLots(p, p.lots)
	} else {
		sources = s.weighSources(p, age)
	}
	a := s.assess(p, gap, sources, age)
	awaited := (a.sources.awaitsRecords || a.sources.awaitsPieces || p.rivalry.waits) && age < awaitedAgeMax
	waited := sinceMs > max(believedAgeMax*s.stepMs, downloads.SlowestAnnounceMs) && !s.awaitsLeecher(p)
	awaited = awaited || s.sighted(p) > 0 && age < awaitedAgeMax // staff may still charge it
	// A large debt outlasts the allowance, so it keeps waiting for the download.
	if !p.holds() || !awaited && (age >= closedAgeMax || waited && !p.holdsUnlikely() && p.short() <= 2*gap.Tolerance()) {
		s.finish(p)
	}
	// Whole multiples of a power of two let a torrent's periods share windows.
	stepMs := s.stepMs
	for stepMs <= age*s.stepMs {
		stepMs *= 2
	}
	barAge, falls := a.BarFallsAt(age)
	nextAge := barAge
	if !falls {
		nextAge = closedAgeMax
	}
	switch {
	case a.sources.awaitsAudits:
		nextAge = min(nextAge, possessionWaitAge)
	case a.sources.awaitsRecords, p.rivalry.waits:
		nextAge = age + 1
	case a.sources.awaitsUnasked:
		nextAge = s.askedByAge(p)
		if falls {
			nextAge = min(nextAge, barAge)
		}
	case nextAge <= age && awaited:
		nextAge = age + closedAgeMax
	}
	p.revisitAtMs = min((s.in.Window.ToMs/stepMs+2)*stepMs-1, p.ToMs+nextAge*s.stepMs)
}

// awaitsLeecher reports whether one of a period's leechers has yet to report a whole copy.
func (s *scorer) awaitsLeecher(p *period) bool {
	return slices.ContainsFunc(p.leechers, func(member model.MemberID) bool { return s.downloads.Backed(member) < s.size })
}

// reportedSinceMs returns the time before which a sender that still announces has reported what witnesses took.
func (s *scorer) reportedSinceMs() int64 {
	const reportedWithinAge = 4 // chosen: a sender announces within an interval of a report, or soon after
	return s.in.Window.ToMs - max(reportedWithinAge*s.stepMs, downloads.SlowestAnnounceMs)
}

// forget bounds the state.
func (s *scorer) forget() {
	s.closed = slices.DeleteFunc(s.closed, func(p period) bool { return len(p.accounts) == 0 })
	if len(s.closed) > closedMax {
		i := s.mergeAt()
		s.closed[i].absorb(&s.closed[i+1])
		s.closed = slices.Delete(s.closed, i+1, i+2)
	}
	oldMs := s.reportedSinceMs()
	unclaimedMs := oldMs
	if s.level3 {
		// A sender that is away can be counted for a horizon of served time, and the second one is for outages.
		unclaimedMs = s.in.Window.ToMs - 2*s.in.HorizonMs()
	}
	s.unclaimed = slices.DeleteFunc(s.unclaimed, func(u unclaimed) bool { return u.Total() == 0 || u.atMs < unclaimedMs })
	heldSinceMs := oldMs
	if len(s.closed) > 0 {
		heldSinceMs = s.closed[0].reachesMs
	}
	s.witnesses.Forget(s.in, oldMs, heldSinceMs, s.hasFreeLot)

	// A downloader stays while its download may still back a claim, so that it can be named.
	neededMs := s.in.Window.FromMs - s.stepMs
	if len(s.open.accounts) > 0 {
		neededMs = min(neededMs, s.open.reachesMs)
	}
	s.downloads.Retire(s.in, neededMs, s.history.SpareSince(0)-s.stepMs)
}

// noteDenials names, for this window's unpaid claims, the hosts that were assigned to take
// more than they reported. If such a host lied, that is where the bytes went.
func (s *scorer) noteDenials(b *windowEvents) {
	var unpaid []int
	for i := range s.open.accounts {
		if f := s.finding(s.open.accounts[i].Member); f.Claimed-f.Backed > balance.InFlightBytes || f.Backed < f.Claimed/2 {
			unpaid = append(unpaid, i)
		}
	}
	for i := range s.witnesses.Sessions {
		session := &s.witnesses.Sessions[i]
		// In a crowd, a watch's take says nothing of any one member.
		if session.Unused <= 0 || session.Member == 0 && len(unpaid) > evidence.TakersMax {
			continue
		}
		for _, at := range unpaid {
			member := s.open.accounts[at].Member
			if session.Member != 0 && session.Member != member || session.OverlapMs(b.uploads[at].Period) == 0 {
				continue
			}
			f := s.finding(member)
			if denied := min(session.Unused, f.Claimed-f.Backed); denied > 0 {
				host := hostOf(f, session.Host)
				host.Denied, session.Unused = min(f.Claimed-f.Backed, model.Add(host.Denied, denied)), session.Unused-denied
				host.Unreported = host.Unreported || !session.Complete() && s.in.Policy.Follows(model.OwnFaults)
			}
		}
	}
}
