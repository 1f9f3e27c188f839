package v2_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/judge/v2/conviction"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// back delivers late backing for bytes that the window at heldMs left held.
func (m *member) back(heldMs, bytes, percent int64) {
	m.t.Helper()
	worth := bytes * percent / 100
	m.claimAt(0, evidence.Finding{
		Released: bytes, ReleasedWeighted: worth,
		Releases: []evidence.Release{{AgeMs: m.nowMs + windowMs - heldMs, Bytes: bytes, Weighted: worth}},
	})
}

func (m *member) expire() {
	m.t.Helper()
	m.policy.HeldExpiryMs = windowMs
	m.step(func() []judge.Entry { return []judge.Entry{m.Expire(&m.policy, m.nowMs+windowMs)} })
}

// Each of these claims ten unbacked GiB, which then stop being held.
var waysToStopHolding = map[string]func(m *member){
	"expired": func(m *member) {
		m.claim(unbacked(10 * giB))
		m.expire()
	},
	"forfeited by version 1": func(m *member) {
		m.Record, m.policy.Level = judge.Record{}, model.Level1
		m.Standing = judge.Convicted
		m.judge(&evidence.Finding{Member: 1, WindowStartMs: m.nowMs, Claimed: 10 * giB, Weighted: 10 * giB})
		m.policy.Level = model.Level2
		m.Upgrade(&m.policy)
	},
	"paid while observing": func(m *member) {
		m.policy.Enforcement = model.EnforceObserve
		m.claim(unbacked(10 * giB))
		m.policy.Enforcement = model.EnforceConvict
	},
}

func TestLateBackingPaysOnlyTheBytesThatItBacks(t *testing.T) {
	for name, stopHolding := range waysToStopHolding {
		for order, oldFirst := range map[string]bool{"old first": true, "new first": false} {
			t.Run(name+"/"+order, func(t *testing.T) {
				m := newMember(t)
				stopHolding(m)
				if m.Claimed != 10*giB || m.Held() != 0 {
					t.Fatalf("the balance is %+v", m.Balance)
				}
				oldMs, before := m.nowMs, m.Awarded
				m.claim(unbacked(7 * giB))
				newMs := m.nowMs
				if oldFirst {
					m.back(oldMs, 10*giB, 100)
					m.wantAwarded(before)
				}
				m.back(newMs, 3*giB, 100)
				m.wantAwarded(before + 3*giB)
				if !oldFirst {
					m.back(oldMs, 10*giB, 100)
					m.wantAwarded(before + 3*giB)
				}
				m.back(newMs, 4*giB, 100)
				m.wantAwarded(before + 7*giB)
			})
		}
	}
}

func TestOneFindingBacksExpiredAndHeldBytes(t *testing.T) {
	m := newMember(t)
	m.claimAt(0, unbacked(10*giB))
	m.expire()
	m.claimAt(200, unbacked(10*giB))
	m.claimAt(0, evidence.Finding{Released: 14 * giB, ReleasedWeighted: 8 * giB, Releases: []evidence.Release{
		{AgeMs: 2 * windowMs, Bytes: 10 * giB}, {AgeMs: windowMs, Bytes: 4 * giB, Weighted: 8 * giB},
	}})
	m.wantAwarded(8 * giB)
}

func TestTheAllowanceDoesNotPayOtherBytesForExpiredOnes(t *testing.T) {
	m := newMember(t)
	m.claim(toSilentLeecher(giB))
	m.expire()
	m.claim(unbacked(5 * giB))
	m.claim(backed(100 * giB))
	m.wantAwarded(100 * giB)
	m.claim(toSilentLeecher(2 * giB))
	m.wantAwarded(102 * giB)
}

func TestALiftedConvictionLeavesLaterHeldBytesToTheirOwnBacking(t *testing.T) {
	m := newMember(t)
	for m.Conviction().Status() == conviction.Below {
		m.claim(m.audited(4))
	}
	m.claim(backed(10 * giB))
	held := unbacked(7 * giB)
	held.ReportsMissing = true
	m.claim(held)
	heldMs := m.nowMs
	for host := model.HostID(1); m.Standing == judge.Convicted; host++ {
		m.revoke(host)
	}
	before := m.Awarded
	if m.Held() != 7*giB || before/giB != 10 {
		t.Fatalf("the balance is %+v", m.Balance)
	}
	m.back(heldMs, 7*giB, 100)
	m.wantAwarded(before + 7*giB)
}

func TestReleasesDoNotPutOffTheExpiryOfOtherBytes(t *testing.T) {
	m := newMember(t)
	m.policy.HeldExpiryMs = 10 * windowMs
	m.claim(unbacked(giB / 2))
	dueMs := m.nowMs + m.policy.HeldExpiryMs*5/4
	for m.nowMs < dueMs {
		m.claim(unbacked(giB))
		m.back(m.nowMs, giB, 100)
	}
	m.claim(unbacked(giB))
	m.step(func() []judge.Entry { return []judge.Entry{m.Expire(&m.policy, m.nowMs)} })
	if m.Forfeited != giB/2 || m.Held() != giB {
		t.Errorf("the balance is %+v", m.Balance)
	}
}

func TestAReleaseBesideANewExcusedClaimIsNotLost(t *testing.T) {
	m := newMember(t)
	m.claim(backed(20 * giB))
	m.claim(toSilentLeecher(giB))
	m.claim(evidence.Finding{Claimed: giB, Released: giB, Releases: []evidence.Release{{AgeMs: windowMs, Bytes: giB, Weighted: giB}}})
	m.claim(evidence.Finding{Released: giB, Excused: -giB, Releases: []evidence.Release{{AgeMs: windowMs, Bytes: giB, Weighted: giB}}})
	m.wantAwarded(22 * giB)
}
