package conviction_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/judge/v2/conviction"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The member is honest, and a neighbour who reads each TCP socket downloads twice its length.
func TestTrialsThatWereExposedOnlyRefer(t *testing.T) {
	m := newMember(1)
	for range 300 {
		if m.byTCP = m.random.IntN(3) > 0; m.byTCP {
			m.try(steady, 1)
		} else {
			m.try(honest, 1)
		}
	}
	m.want(t, conviction.Below, 0, 0)
	if !m.CalledAtBar() {
		t.Errorf("it is not referred, with %+v", m.CalledSummary(&m.policy))
	}
}

func TestAnExposedTrialSetsNoBetThatConvicts(t *testing.T) {
	m := newMember(1)
	m.byTCP = true
	m.try(steady, 50)
	m.byTCP = false
	m.try(steady, 1)
	m.want(t, conviction.Below, 0, 0)
	m.until(steady)
	m.want(t, conviction.Proven, 18, 0)
}

func TestTheWordAfterTheBarGivesWhatTheWordBeforeItDoes(t *testing.T) {
	before, after := newMember(1), newMember(1)
	after.passkeyUse.Owned = false
	before.try(steady, 19)
	after.try(steady, 19)
	after.want(t, conviction.AtBar, 18, 0)
	for range 2 {
		after.Attribute(true, &after.policy)
		after.want(t, conviction.Proven, 18, 0)
		if after.LogEValue() != before.LogEValue() {
			t.Errorf("the log e-value is %v, and not %v", after.LogEValue(), before.LogEValue())
		}
		after.Attribute(false, &after.policy)
		if after.want(t, conviction.AtBar, 18, 0); after.StoppedPasskey() != 1 {
			t.Errorf("passkey %d is stopped", after.StoppedPasskey())
		}
	}
}

func TestARetestRestsOnNoWord(t *testing.T) {
	m := newMember(1)
	m.passkeyUse.Owned = false
	m.until(steady)
	m.passkey = 2
	m.try(steady, 1)
	if m.Attribute(true, &m.policy); m.Status() != conviction.Retesting {
		t.Errorf("status %d in the retest", m.Status())
	}
	m.until(steady)
	if m.Attribute(false, &m.policy); m.Status() != conviction.Proven {
		t.Errorf("status %d after it", m.Status())
	}
}

func TestNoBetFromBeforeLevel4Convicts(t *testing.T) {
	for trials := range 25 {
		m := newMember(1)
		m.policy.Level = model.Level3
		m.try(steady, trials)
		was, wins := m.Status(), m.Summary(&m.policy).Wins
		m.policy.Level = model.Level4
		m.Upgrade(&m.policy)
		m.want(t, conviction.Below, 0, 0)
		if kept := m.CalledSummary(&m.policy).Wins; m.CalledAtBar() != (was == conviction.Proven) || wins > 3 && kept != wins {
			t.Errorf("of %d wins and status %d, %d wins are left to refer it, and it is referred: %t", wins, was, kept, m.CalledAtBar())
		}
		if m.until(steady); m.Status() != conviction.Proven || m.Summary(&m.policy).Wins < 18 {
			t.Errorf("after %d earlier trials, %d new wins give status %d", trials, m.Summary(&m.policy).Wins, m.Status())
		}
	}
}
