package v2_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/belief"
)

func TestAFakerOnOneTorrentIsSuspectAndUnpaidAndNeverConvicted(t *testing.T) {
	for name, past := range map[string]int{"newcomer": 0, "with a long record": 300} {
		t.Run(name, func(t *testing.T) {
			m := newMember(t)
			m.repeat(past, backed(giB))
			f := unbacked(100 * miB)
			f.Backed, f.Hosts = 3*miB, []evidence.HostObservation{{Host: 1, Denied: miB}}
			m.repeat(3, f)
			m.wantStanding(judge.Good, "too little")
			m.repeat(21, f)
			m.wantStanding(judge.Suspect, "Nearly all")
			m.repeat(976, f)
			m.wantStanding(judge.Suspect, "not proof")
			m.wantAwarded(int64(past)*giB + 3000*miB)
		})
	}
}

func TestSilentLeechersMakeNoEstablishedMemberSuspect(t *testing.T) {
	for name, c := range map[string]struct {
		past func(*member)
		want judge.Standing
	}{
		"a record":         {func(m *member) { m.repeat(2, backed(100*miB)) }, judge.Good},
		"a closed audit":   {func(m *member) { m.claim(m.audited(1)) }, judge.Good},
		"a verified piece": {func(m *member) { m.claim(observed(evidence.HostObservation{Host: 1, Verified: miB})) }, judge.Good},
		"nothing":          {func(*member) {}, judge.Suspect},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMember(t)
			c.past(m)
			f := toSilentLeecher(giB)
			f.BeliefUpdate.Final[4], f.BeliefUpdate.Revised[4] = exact.One, exact.One
			m.repeat(100, f)
			m.wantStanding(c.want, "")
		})
	}
}

func TestANewcomerThatSendsTwoMachinesNothingIsSuspectSooner(t *testing.T) {
	ask := func(m *member, hosts ...model.HostID) {
		for _, host := range hosts {
			m.claim(evidence.Finding{Trials: []evidence.Trial{{Kind: model.AuditServing, Member: 1, Host: host, Shown: true}}})
		}
	}
	for name, c := range map[string]struct {
		past       func(*member)
		unanswered bool
		want       judge.Standing
	}{
		"one audit":              {func(m *member) { ask(m, 1) }, false, judge.Good},
		"one machine":            {func(m *member) { ask(m, 1, 1, 1) }, true, judge.Good},
		"two machines":           {func(m *member) { ask(m, 2, 1, 1, 1, 1) }, true, judge.Suspect},
		"one of them is revoked": {func(m *member) { ask(m, 1, 2); m.revoke(2) }, false, judge.Good},
		"a pardon":               {func(m *member) { ask(m, 1, 2); m.pardon() }, false, judge.Good},
		"level 2":                {func(m *member) { m.policy.Level = model.Level2; ask(m, 1, 2) }, false, judge.Good},
		"a good piece": {func(m *member) {
			ask(m, 1, 2)
			m.claim(observed(evidence.HostObservation{Host: 3, Verified: miB}))
			ask(m, 1, 2)
		}, false, judge.Good},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMember(t)
			c.past(m)
			m.repeat(5, toSilentLeecher(giB))
			m.wantStanding(c.want, "")
			if prior := m.Prior(1); prior.Unanswered != c.unanswered {
				t.Errorf("its prior is %+v", prior)
			}
		})
	}
}

// A leecher takes one block or two during each trial, which happens to be twice the request.
func TestAnExcessBesideOtherLeechersIsNoSteadyMultiple(t *testing.T) {
	for disturbed, want := range map[bool]judge.Standing{true: judge.Good, false: judge.Suspect} {
		m := newMember(t)
		m.repeat(3, backed(giB))
		m.claim(unbacked(100 * miB))
		for _, take := range []int64{8192, 16384, 16384, 8192} {
			f := m.audited(3)
			trial := &f.Trials[0]
			trial.TakeBytes, trial.Claimed, trial.Disturbed = take, 3*take, disturbed
			m.claim(f)
		}
		m.wantStanding(want, "")
		if honest := new(belief.FromPrior(new(m.Prior(1)), evidence.Likelihoods{})).Honest(); disturbed && honest < 0.9 {
			t.Errorf("it is honest with probability %.2f", honest)
		}
	}
}

// The member's claims triple every request, and a leecher is there. It may have taken nothing, or the tail of a block each time.
func TestAnExcessOfFarLessThanABlockLowersTheBeliefAndMakesNoSuspect(t *testing.T) {
	for name, c := range map[string]struct {
		takes            []int64
		spoiled, doubted bool
	}{
		"small requests":           {[]int64{32, 2048, 256, 1024}, false, true},
		"half a block and more":    {[]int64{4096, 8192, 16384, 4096}, false, false},
		"someone else may have it": {[]int64{32, 2048, 256, 1024}, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMember(t)
			m.repeat(3, backed(giB))
			m.claim(unbacked(100 * miB))
			for _, take := range c.takes {
				f := m.audited(3)
				trial := &f.Trials[0]
				trial.TakeBytes, trial.Claimed, trial.Disturbed, trial.Spoiled = take, 3*take, true, c.spoiled
				m.claim(f)
			}
			m.wantStanding(judge.Good, "")
			if honest := new(belief.FromPrior(new(m.Prior(1)), evidence.Likelihoods{})).Honest(); c.doubted && honest > 0.25 || !c.doubted && honest < 0.9 {
				t.Errorf("it is honest with probability %.2f", honest)
			}
		})
	}
}

func TestPassedAuditsCostNoStanding(t *testing.T) {
	m := newMember(t)
	m.claim(unbacked(giB))
	for range 500 {
		f := m.audited(1)
		f.Backed = 0
		m.claim(f)
		m.claim(backed(miB / 16))
	}
	m.wantStanding(judge.Good, "")
}

func TestReleasedBytesClearASuspect(t *testing.T) {
	m := newMember(t)
	m.repeat(10, unbacked(giB))
	m.wantStanding(judge.Suspect, "")
	m.claim(evidence.Finding{Released: 9 * giB})
	m.wantStanding(judge.Good, "")
	m.wantAwarded(9 * giB)
}

func TestAPardonedOrDismissedFakerIsJudgedAfresh(t *testing.T) {
	for name, decide := range map[string]func(*member){"pardon": (*member).pardon, "dismissal": func(m *member) { m.Dismiss() }} {
		t.Run(name, func(t *testing.T) {
			m := newMember(t)
			m.repeat(500, unbacked(giB))
			decide(m)
			awarded := m.Awarded
			m.claim(unbacked(giB))
			m.wantStanding(judge.Good, "")
			m.repeat(7, unbacked(giB))
			m.wantStanding(judge.Suspect, "Nearly all")
			m.wantAwarded(awarded)
		})
	}
}

// inflate triples audit after audit until credit stops, and lets the caller edit each finding.
func (m *member) inflate(edit func(*evidence.Finding)) {
	m.t.Helper()
	for range 40 {
		f := m.audited(3)
		edit(&f)
		m.claim(f)
		if m.Standing == judge.Convicted || m.Referral().StopsCredit() {
			return
		}
	}
	m.t.Fatalf("40 audits did not reach the bar")
}

func asIs(*evidence.Finding) {}

func TestConvictionForfeitsAndAPardonMakesUpOnce(t *testing.T) {
	m := newMember(t)
	m.claim(unbacked(giB))
	m.inflate(asIs)
	m.wantStanding(judge.Convicted, "steady multiple")
	m.wantVerdict(judge.Guilty, "less than once in")
	awarded := m.Awarded
	m.claim(backed(giB))
	m.wantAwarded(awarded)
	if m.Held() != 0 || m.Forfeited < 2*giB || m.last.Confidence() < 1-0.01/400_000 {
		t.Errorf("convicted with %+v and %+v", m.Balance, m.last)
	}
	m.pardon()
	m.pardon()
	m.claim(backed(giB))
	m.wantAwarded(m.Claimed)
	m.inflate(asIs)
	m.wantStanding(judge.Convicted, "")
}

func TestABlockedConvictionLandsOnTheNextVerdictThatMay(t *testing.T) {
	for name, block := range map[string]func(*member, *evidence.Finding){
		"a missing report": func(_ *member, f *evidence.Finding) { f.ReportsMissing = true },
		"no claim":         func(_ *member, f *evidence.Finding) { f.Claimed, f.Backed = 0, 0 },
		"a pause":          func(m *member, _ *evidence.Finding) { m.policy.ConvictionsPaused = true },
		"holding only":     func(m *member, _ *evidence.Finding) { m.policy.Enforcement = model.EnforceHold },
	} {
		t.Run(name, func(t *testing.T) {
			m := newMember(t)
			policy := m.policy
			m.inflate(func(f *evidence.Finding) { block(m, f) })
			awarded := m.Awarded
			for range 50 {
				f := m.audited(1)
				block(m, &f)
				m.claim(f)
			}
			m.wantStanding(judge.Suspect, "next verdict")
			m.wantAwarded(awarded)
			if m.GuiltyVerdicts+m.Forfeited > 0 {
				t.Fatalf("found guilty: %+v", m.Balance)
			}
			m.policy = policy
			m.claim(backed(miB))
			m.wantVerdict(judge.Guilty, "forfeited")
		})
	}
}

func TestAStolenPasskeyCostsItsOwnerNoBackedByte(t *testing.T) {
	m := newMember(t)
	m.passkeyUse.Sole, m.passkeyUse.Owned = false, false
	m.inflate(asIs)
	awarded := m.Awarded
	m.claim(backed(giB))
	m.wantVerdict(judge.InsufficientEvidence, "paid if the account is cleared")
	m.wantStanding(judge.Suspect, "needs a new one")
	m.wantAwarded(awarded)

	m.passkey++
	m.claim(m.audited(1))
	if m.Awarded < awarded+giB || m.Awarded > awarded+giB+miB || m.Referral() != ruling.ReferralRetesting {
		t.Fatalf("%s with %+v", m.Referral(), m.Balance)
	}
	m.Dismiss()
	m.wantStanding(judge.Good, "")
	m.inflate(asIs)
	m.wantStanding(judge.Convicted, "")
}

func TestRevocationLiftsAConvictionAndPaysOnlyBackedBytes(t *testing.T) {
	m := newMember(t)
	m.inflate(asIs)
	awarded := m.Awarded
	m.claim(backed(giB))
	m.claim(unbacked(50 * giB))
	m.revoke(99)
	if m.Standing != judge.Convicted {
		t.Fatal("a host without a bet lifted the conviction")
	}
	for host := range model.HostID(4) {
		m.revoke(1 + host)
	}
	if m.Standing == judge.Convicted || m.KeepsBan() || m.Awarded < awarded+giB || m.Awarded > awarded+giB+miB {
		t.Errorf("after the revocations: %+v", m.Balance)
	}
}

func TestTakersInTwoSwarmsOrAmongManyFormNoCircle(t *testing.T) {
	for name, c := range map[string]struct {
		swarms, takers int
		want           bool
	}{"one puppet": {3, 1, true}, "13 puppets": {40, 13, true}, "two swarms": {2, 1, false}, "strangers": {40, 101, false}} {
		m := newMember(t)
		for round := range 1000 + 39 {
			f, taker := backed(giB), 1000+round // a long ordinary past
			if round >= 700 {
				taker = 100 + round%c.takers
			}
			f.InfoHash[0], f.Takers = byte(round%c.swarms), []evidence.Part{{Member: model.MemberID(taker), Bytes: giB}}
			m.claim(f)
		}
		if circle := m.Circle(); circle.Closed() != c.want {
			t.Errorf("%s: %+v", name, circle)
		}
	}
}

func TestAProxyThatIsMostlyPaidIsSuspectOnceThreeSwarmsBlameIt(t *testing.T) {
	m := newMember(t)
	m.claim(evidence.Finding{Claimed: 100 * giB, Backed: 100 * giB, Closed: 100 * giB})
	for swarm := range byte(3) {
		m.wantStanding(judge.Good, "")
		f := evidence.Finding{InfoHash: model.InfoHash{swarm}, Claimed: 30 * miB, Backed: 10 * miB, Partners: []model.MemberID{1}}
		f.BeliefUpdate.Revised[2] = 8 * exact.One
		m.claim(f)
	}
	m.wantStanding(judge.Suspect, "gaps follow")
}
