package conviction_test

import (
	"bytes"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/judge/v2/conviction"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A neighbour that takes every request wins every bet, under each passkey that staff hand out.
func TestTrialsThatWereNotDialledOnlyRefer(t *testing.T) {
	m := newMember(1)
	m.dialled = false
	for range 3 {
		m.try(steady, 100)
		m.want(t, conviction.Below, 0, 0)
		if !m.CalledAtBar() || m.LogEValue() != 0 {
			t.Fatalf("passkey %d: referred %t, with evidence %v that could convict", m.passkey, m.CalledAtBar(), m.LogEValue())
		}
		m.passkey++
	}
	var decoded conviction.Record
	if err := codec.Decode(codec.Encode(m), &decoded); err != nil || !decoded.CalledAtBar() || !bytes.Equal(codec.Encode(&decoded), codec.Encode(m)) {
		t.Errorf("the referral does not survive its encoding: %v", err)
	}
	m.DismissCalled()
	if m.try(steady, 5); m.CalledAtBar() {
		t.Error("a dismissed case came back on old bets")
	}
}

func TestANeighboursWinsAddNothingToDialledOnes(t *testing.T) {
	m := newMember(1)
	m.try(steady, 11)
	m.dialled = false
	m.try(steady, 100)
	m.want(t, conviction.Below, 10, 0)
	m.dialled = true
	if m.until(steady); m.Status() != conviction.Proven || m.Summary(&m.policy).Wins < 18 {
		t.Errorf("status %d after %d dialled wins", m.Status(), m.Summary(&m.policy).Wins)
	}
}

func TestARetestConvictsOnlyOnDialledBets(t *testing.T) {
	m := newMember(1)
	m.passkeyUse.Sole, m.passkeyUse.Owned = false, false
	m.until(steady)
	m.passkey, m.dialled = 2, false
	if m.try(steady, 200); m.Status() != conviction.Retesting {
		t.Errorf("status %d", m.Status())
	}
}

func TestRevokingHostsLiftsAReferral(t *testing.T) {
	m := newMember(1)
	m.dialled, m.hosts = false, 3
	m.try(steady, 100)
	if referred := m.CalledAtBar(); !referred || !m.Void(1, &m.policy) || m.CalledAtBar() {
		t.Errorf("referred %t before, and %t with two hosts left", referred, m.CalledAtBar())
	}
}

// One called win among a thief's dialled ones is all that kept the owner from conviction at level 2.
func TestTheSwitchRaisesNoStatus(t *testing.T) {
	for _, want := range []conviction.Status{conviction.AtBar, conviction.Retesting} {
		m := newMember(1)
		m.policy.Level = model.Level2
		m.try(steady, 5)
		m.dialled = false
		m.try(steady, 1)
		m.dialled = true
		m.try(steady, 60)
		if want == conviction.Retesting {
			m.passkey = 2
			m.try(honest, 8)
		}
		before := m.Status()
		m.policy.Level = model.Level3
		m.Upgrade(&m.policy)
		after := m.Status()
		if m.Void(1, &m.policy); before != want || after != want || m.Status() != want {
			t.Errorf("status %d became %d at the switch, and %d after a revocation", before, after, m.Status())
		}
	}
}

func TestANeighboursVictimIsLeftInNoRetest(t *testing.T) {
	m := newMember(1)
	m.policy.Level, m.dialled = model.Level2, false
	m.until(steady)
	m.passkey = 2
	m.try(honest, 3)
	m.policy.Level, m.dialled, m.passkeyUse.Sole = model.Level3, true, false
	m.Upgrade(&m.policy)
	if m.until(steady); m.Status() != conviction.AtBar {
		t.Errorf("the first theft of its passkey leads to status %d", m.Status())
	}
}
