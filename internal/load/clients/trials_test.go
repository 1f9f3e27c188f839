//go:build debian && linux

package clients

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// trialTorrents is how many idle torrents each member seeds, and so how many trials it can have at once.
const trialTorrents = 16

// onePacketRequestBytes is the longest request whose answer is one uTP packet, which no announce can cut.
const onePacketRequestBytes = 1024

// seedIdly starts a client on torrents of its own, and has staff order audits of it.
func (s *site) seedIdly(p program, factor int64, connectable bool) {
	s.seedSoMany(trialTorrents, p, factor, connectable)
}

func (s *site) seedSoMany(torrents int, p program, factor int64, connectable bool) {
	m := s.enrol(p).seed(s.publish(torrents, mebibyte)...)
	m.factor = factor
	if !connectable {
		m.name += ", unconnectable"
		dropCalls(s.t, m.addr)
	}
	m.start().audit()
}

func finished(trials []evidence.Trial) []evidence.Trial {
	return slices.DeleteFunc(slices.Clone(trials), func(trial evidence.Trial) bool { return trial.End != evidence.TrialFinished })
}

// countedWhole reports whether a client has announced all of a request, to the byte. One by uTP takes up to
// three seconds, so an announce can fall within it. The next ones must then add the rest, beside other audits' whole blocks.
func (m *member) countedWhole(trial evidence.Trial) bool {
	rest := trial.TakeBytes + m.overheadPerBlock - trial.Claimed
	if rest <= 0 || !trial.Concealed {
		return rest == 0
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	rises := m.rises[m.site.torrentOf[[2]uint64{uint64(m.id), trial.Number}]]
	for i := range rises {
		beyond := -rest
		for next := i + 1; next < len(rises) && rises[i] == trial.Claimed; next++ {
			if beyond += rises[next]; beyond >= 0 && beyond%(model.TrialBytesMax+m.overheadPerBlock) == 0 {
				return true
			}
		}
	}
	return false
}

// mustCountWhole reports whether all of a request can leave the client. One that calls by uTP counts only what
// the witness's buffer lets out, which for Transmission is two packets.
func (m *member) mustCountWhole(trial evidence.Trial) bool {
	return trial.Dialled || m.overheadPerBlock > 0 && trial.TakeBytes <= 2*onePacketRequestBytes
}

func TestEachClientPassesClosedAuditsConnectableOrNot(t *testing.T) {
	const trialsLeast = 10
	s := newSite(t, 10*time.Second, 3)
	for _, p := range programs {
		s.seedIdly(p, 1, true)
		s.seedIdly(p, 1, false)
	}
	var trials map[model.MemberID][]evidence.Trial
	s.await(func() (missing []string) {
		trials = s.trials(model.AuditTrial)
		for _, m := range s.members {
			if count := len(finished(trials[m.id])); count < trialsLeast {
				missing = append(missing, fmt.Sprintf("%s, which finished %d of %d trials", m.name, count, len(trials[m.id])))
			}
			for _, trial := range finished(trials[m.id]) {
				if m.mustCountWhole(trial) && !m.countedWhole(trial) {
					missing = append(missing, fmt.Sprintf("%s, which did not count the whole request: %+v", m.name, trial))
				}
			}
		}
		return missing
	})
	for _, m := range s.members {
		var exact, dialled int
		for _, trial := range finished(trials[m.id]) {
			if !trial.Passed() || trial.Claimed > trial.TakeBytes+m.overheadPerBlock {
				t.Errorf("%s: %+v", m.name, trial)
			}
			if m.overheadPerBlock > 0 && (trial.Spoiled || trial.Claimed < min(trial.TakeBytes, onePacketRequestBytes)) {
				t.Errorf("had %s cheated, this could not have shown it: %+v", m.name, trial)
			}
			if trial.Claimed == trial.TakeBytes+m.overheadPerBlock {
				exact++
			}
			if trial.Dialled {
				dialled++
			}
			if trial.Dialled && trial.Concealed != m.hasUTP {
				t.Errorf("%s was dialled by the wrong transport: %+v", m.name, trial)
			}
		}
		totals := s.totals(m.id)
		if totals.Standing != judge.Good {
			t.Errorf("%s: %+v", m.name, totals)
		}
		t.Logf("%s: %d requests, %d finished, %d dialled, %d exact to the byte; credited %d of %d, with %d pending",
			m.name, len(trials[m.id]), len(finished(trials[m.id])), dialled, exact, totals.Credited, totals.Claimed, totals.Pending)
	}
}

// One without uTP is referred to staff, since a neighbour could have read each length from its socket.
func TestEachClientIsConvictedOrReferredBehindATriplingProxy(t *testing.T) {
	s := newSite(t, 10*time.Second, 6)
	for _, p := range programs {
		s.seedIdly(p, 3, true)
	}
	began := time.Now()
	s.await(func() (missing []string) {
		for _, m := range s.members {
			if totals := s.totals(m.id); !caught("", !m.hasUTP, &totals) {
				missing = append(missing, fmt.Sprintf("%s to be caught: %+v", m.name, totals))
			}
		}
		return missing
	})
	s.logConvictions(began)
}

// It claims nothing but what witnesses take, so the verdict that convicts needs another audit.
func TestTheSitesWordAfterTheBarConvictsAnIdleTripler(t *testing.T) {
	s := newSite(t, 10*time.Second, 6)
	s.seedIdly(libtorrent, 3, true)
	m := s.members[0]
	address := api.AddressRef{MemberRef: api.MemberRef{ID: m.id}, IP: m.addr.Addr().String()}
	_, err := api.WithdrawAddress.Call(t.Context(), s.api, &address)
	must(t, err)
	await := func(what string, reached func(api.Totals) bool) {
		s.await(func() []string {
			if totals := s.totals(m.id); !reached(totals) {
				return []string{fmt.Sprintf("%s: %+v", what, totals)}
			}
			return nil
		})
	}
	await("the bar", func(totals api.Totals) bool { return totals.Referral == ruling.ReferralNewPasskey })
	began := time.Now()
	_, err = api.ConfirmAddress.Call(t.Context(), s.api, &address)
	must(t, err)
	await("the conviction", func(totals api.Totals) bool { return totals.Standing == judge.Convicted })
	s.logConvictions(began)
}

func (s *site) logConvictions(began time.Time) {
	trials := s.trials(model.AuditTrial)
	for _, m := range s.members {
		if atMs := s.totals(m.id).ConvictedAtMs; atMs != 0 {
			s.t.Logf("%s: convicted after %s, and %d trials in all", m.name, time.UnixMilli(atMs).Sub(began).Round(time.Second), len(trials[m.id]))
		}
	}
}

var unconnectable = flag.Bool("unconnectable", false, "catch cheats that cannot be dialled at each feature level, which takes minutes")

// By uTP such a client wins seven bets of ten, and Transmission
// calls each host only once for each torrent, so this needs many of both.
func unconnectableTriplers(t *testing.T) *site {
	if !*unconnectable {
		t.Skip("needs -unconnectable")
	}
	s := newSite(t, 10*time.Second, 12)
	for _, p := range programs {
		s.seedSoMany(64, p, 3, false)
	}
	return s
}

// Only audits that a witness dialled convict.
func TestEachUnconnectableClientIsReferredBehindATriplingProxy(t *testing.T) {
	s := unconnectableTriplers(t)
	s.await(func() (missing []string) {
		for _, m := range s.members {
			if totals := s.totals(m.id); totals.Referral != ruling.ReferralNotDialled {
				missing = append(missing, fmt.Sprintf("the referral of %s: %+v", m.name, totals))
			}
		}
		return missing
	})
	// The totals are read first, so that no window behind them is left out.
	var all []api.Totals
	for _, m := range s.members {
		all = append(all, s.totals(m.id))
	}
	backing := s.triplersBacking()
	var claimed, credited int64
	for i, m := range s.members {
		// The allowance adds a tenth.
		totals, backed := all[i], backing[m.id]
		if totals.Standing != judge.Suspect || totals.Credited == 0 || totals.Credited > backed+backed/10 {
			t.Errorf("%s must be suspect, and be paid its %d backed bytes alone: %+v", m.name, backed, totals)
		}
		// Trials back two thirds of what Transmission claims for them, and it may have had no other audit.
		if totals.Credited > totals.Claimed/2 && !strings.Contains(strings.ToLower(m.name), "transmission") {
			t.Errorf("%s is paid over half of its claims: %+v", m.name, totals)
		}
		claimed, credited = claimed+totals.Claimed, credited+totals.Credited
	}
	if credited > claimed/2 {
		t.Errorf("of their %d bytes, %d are paid", claimed, credited)
	}
}

// triplersBacking returns the most that audits back of each tripler's scored claims. It sent a third of them. A trial backs
// its whole request, though uTP carries less, and what its own claim leaves goes to the member's next in that swarm.
func (s *site) triplersBacking() map[model.MemberID]int64 {
	type seeder struct {
		member   model.MemberID
		infoHash model.InfoHash
	}
	claimed, unsent := map[seeder]int64{}, map[seeder]int64{}
	for in := range s.windows() {
		for _, claim := range in.Claims {
			claimed[seeder{claim.Member, in.InfoHash}] += claim.Uploaded
		}
		for _, trial := range in.Trials {
			if requested := trial.Requested(); requested > 0 {
				unsent[seeder{trial.Member, in.InfoHash}] += max(0, requested+evidence.TrialSlackBytes-trial.Claimed/3)
			}
		}
	}
	backing := map[model.MemberID]int64{}
	for of, bytes := range claimed {
		backing[of.member] += min(bytes, bytes/3+unsent[of])
	}
	return backing
}
