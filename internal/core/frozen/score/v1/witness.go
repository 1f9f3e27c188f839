package v1

import (
	"cmp"
	"slices"
	"sort"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// slotsMin is the fewest leechers that a stock client serves at once.
	slotsMin = 4
	// swarmEffectMin is how many senders a witness must meet for their shares to be compared.
	swarmEffectMin = 3
	// timeoutMs is how long a witness must wait before nothing means something,
	// unless the interval is shorter still.
	timeoutMs = 30_000
)

// compareWitnesses sets what each session received against the members' claims.
func (w *window) compareWitnesses() {
	if len(w.in.Observations) == 0 {
		return
	}
	uploads := make([]transfer, 0, len(w.in.Claims)+len(w.in.Later))
	for _, claims := range [][]evidence.Claim{w.in.Claims, w.in.Later} {
		for i := range claims {
			if claim := &claims[i]; claim.Uploaded > 0 {
				uploads = append(uploads, transfer{claim.Member, claim.Period, float64(claim.Uploaded)})
			}
		}
	}
	if len(uploads) < largeItems {
		slices.SortStableFunc(uploads, func(a, b transfer) int { return cmp.Compare(a.member, b.member) })
	} else {
		radixSort(uploads, func(t *transfer) uint64 { return uint64(t.member) })
	}
	observations := slices.Clone(w.in.Observations)
	slices.SortStableFunc(observations, func(a, b evidence.Observation) int {
		return cmp.Or(cmp.Compare(a.Session, b.Session), cmp.Compare(a.Member, b.Member))
	})
	for len(observations) > 0 {
		n := sort.Search(len(observations), func(i int) bool { return observations[i].Session != observations[0].Session })
		if !w.in.Policy.Revokes(observations[0].Host) {
			w.compareSession(observations[:n], uploads)
		}
		observations = observations[n:]
	}
}

// during returns what a member claims to have sent in a period, and for how much
// of the period it claims anything. uploads is in order of member.
func during(uploads []transfer, member model.MemberID, period model.Period) (bytes float64, activeMs int64) {
	first := sort.Search(len(uploads), func(i int) bool { return uploads[i].member >= member })
	for i := first; i < len(uploads) && uploads[i].member == member; i++ {
		bytes, activeMs = bytes+float64(uploads[i].bytes*uploads[i].share(period)), activeMs+uploads[i].OverlapMs(period)
	}
	return bytes, min(activeMs, period.LengthMs())
}

// sender is one member as one session saw it.
type sender struct {
	account      *account
	got, claimed float64
	waitedMs     int64
}

// compareSession predicts each sender's share of what one witness received.
// observations is in order of member.
func (w *window) compareSession(observations []evidence.Observation, uploads []transfer) {
	var senders []sender
	var got, claimed float64
	session := observations[0].Period
	for i := range observations {
		e := &observations[i]
		session = model.Period{FromMs: min(session.FromMs, e.FromMs), ToMs: max(session.ToMs, e.ToMs)}
		bytes, activeMs := during(uploads, e.Member, e.Period)
		if e.Member == 0 || bytes == 0 || e.WantedMs == 0 && e.Received == 0 {
			continue
		}
		a := w.scorerState.Open.account(e.Member)
		if len(senders) == 0 || senders[len(senders)-1].account != a {
			senders = append(senders, sender{account: a})
		}
		s, received := &senders[len(senders)-1], float64(min(e.Received, w.size))
		waitedMs := activeMs
		if e.WantedMs >= 0 && e.WantedMs < activeMs {
			waitedMs = e.WantedMs
		}
		wanted := bytes * float64(waitedMs) / float64(max(1, activeMs))
		s.got, s.claimed, s.waitedMs = s.got+received, s.claimed+wanted, s.waitedMs+waitedMs
		got, claimed = got+received, claimed+wanted
		a.observationSum().time(e, bytes/float64(max(1, activeMs)))
	}
	// Both of these understate an honest sender's share: the first when the others
	// inflate, and the second when the witness met only part of the swarm.
	share := max(got/max(1, claimed), got/max(1, got, w.timeline.likely(session)))
	if len(senders) < swarmEffectMin {
		share = 0
	}
	crowded := len(w.scorerState.Downloaders) >= slotsMin
	for _, s := range senders {
		m := s.account.observationSum()
		m.Host, m.Crowded, m.Served = observations[0].Host, m.Crowded || crowded, m.Served || s.got > 0 && !observations[0].Audit
		if share > 0 {
			m.Got, m.Expected = model.Add(m.Got, exact.Amount(s.got)), model.Add(m.Expected, exact.Amount(share*s.claimed))
		}
		if s.got == 0 && s.waitedMs >= min(timeoutMs, w.in.Policy.IntervalMs/2) && !observations[0].Audit {
			m.Refused = model.Add(m.Refused, exact.Amount(s.claimed))
		}
	}
	w.noteAbsent(observations, uploads, session, share, len(senders))
}

// noteAbsent counts the claimants that a witness never reached, where it reached
// most. Firewalls and blocklists do this too, so it can sway credit but not convict.
func (w *window) noteAbsent(observations []evidence.Observation, uploads []transfer, session model.Period, share float64, reached int) {
	accounts := w.scorerState.Open.Accounts
	if share == 0 || 2*reached < len(accounts) {
		return
	}
	unmatched := observations[0].Member == 0 && slices.ContainsFunc(observations, func(e evidence.Observation) bool { return e.Member == 0 && e.Received > 0 })
	for i := range accounts {
		a := &accounts[i]
		if find(observations, a.Member, func(e *evidence.Observation) model.MemberID { return e.Member }) != nil {
			continue
		}
		if bytes, _ := during(uploads, a.Member, session); bytes > 0 && !unmatched {
			m := a.observationSum()
			m.Expected = model.Add(m.Expected, exact.Amount(share*bytes/4))
		}
	}
}
