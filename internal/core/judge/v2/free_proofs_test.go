package v2_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func provedFree(bytes int64, host model.HostID) evidence.Finding {
	return evidence.Finding{FreeBytes: evidence.FreeBytes{Proved: bytes, Host: host}}
}

func missedFree(bytes int64) evidence.Finding {
	return evidence.Finding{FreeBytes: evidence.FreeBytes{Missed: bytes, Misses: 1}}
}

func (m *member) wantMisses(want evidence.Misses) {
	m.t.Helper()
	if got := m.Prior(1).Misses; got != want || m.Standing != judge.Good {
		m.t.Fatalf("the member is %s and its misses are %d, want %d", m.Standing, got, want)
	}
}

func TestMissesAreWeighedAgainstProvedBytes(t *testing.T) {
	m := newMember(t)
	m.claim(provedFree(16*giB, 1))
	m.wantMisses(evidence.MissesNone)
	m.repeat(2, missedFree(giB))
	m.wantMisses(evidence.MissesForgiven)
	m.repeat(2, missedFree(giB))
	m.wantMisses(evidence.MissesOwed)
	m.claim(missedFree(1))
	m.wantMisses(evidence.MissesHabitual)
	m.pardon()
	m.wantMisses(evidence.MissesNone)
}

func TestOneLargeMissIsNoHabit(t *testing.T) {
	m := newMember(t)
	m.claim(missedFree(100 * giB))
	m.wantMisses(evidence.MissesOwed)
}

func TestRevokingAHostTakesItsProofsBack(t *testing.T) {
	m := newMember(t)
	m.claim(provedFree(4*giB, 1))
	m.claim(provedFree(4*giB, 2))
	m.claim(missedFree(giB))
	if m.revoke(3) {
		t.Fatal("a host that checked nothing has touched the record")
	}
	m.wantMisses(evidence.MissesForgiven)
	if !m.revoke(2) {
		t.Fatal("the record does not name the host")
	}
	m.wantMisses(evidence.MissesOwed)
	m.claim(provedFree(4*giB, 2)) // it was scored before the revocation
	m.wantMisses(evidence.MissesOwed)
}

func TestOldProofsForgiveEverLess(t *testing.T) {
	m := newMember(t)
	m.claim(provedFree(16*giB, 1))
	m.nowMs += 61 * model.DayMs
	m.claim(missedFree(giB))
	m.wantMisses(evidence.MissesOwed)
}

func TestUnaskedDownloadsAreBoundedByProvedOnes(t *testing.T) {
	m := newMember(t)
	for _, step := range []struct {
		change    evidence.FreeBytes
		overdrawn bool
	}{
		{evidence.FreeBytes{Unasked: 10 * giB}, false},
		{evidence.FreeBytes{Unasked: 8 * giB}, true},
		{evidence.FreeBytes{Proved: giB, Host: 1}, true},
		{evidence.FreeBytes{Proved: giB, Host: 1}, false},
		{evidence.FreeBytes{Unasked: 1}, true},
		{evidence.FreeBytes{Unasked: -1}, false},
	} {
		m.claim(evidence.Finding{FreeBytes: step.change})
		if m.wantMisses(evidence.MissesNone); m.Prior(1).Overdrawn != step.overdrawn {
			t.Fatalf("after %+v it is overdrawn: %v", step.change, !step.overdrawn)
		}
	}
}
