package v2_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

var goodPiece = observed(evidence.HostObservation{Host: 1, Verified: miB})

func TestAFirstGoodPieceEarnsTheFloorOnceForLife(t *testing.T) {
	m := newMember(t)
	m.claim(toSilentLeecher(giB))
	m.wantAwarded(0)
	m.claim(goodPiece)
	m.wantAwarded(giB)
	for range 3 {
		m.nowMs += 40 * model.DayMs
		m.claim(goodPiece)
		m.claim(toSilentLeecher(giB))
		m.wantAwarded(2 * giB)
	}
	m.pardon()
	m.claim(goodPiece)
	m.claim(toSilentLeecher(giB))
	m.wantAwarded(4 * giB) // all that was held, and nothing since
}

func TestTheFloorIsWithheld(t *testing.T) {
	set := func(percent, bytes, floor *int64) func(*member) {
		return func(m *member) { m.policy.ChangeAllowance(percent, bytes, floor) }
	}
	for name, c := range map[string]struct {
		before func(*member)
		want   int64
	}{
		"not by default":       {func(*member) {}, 2 * giB},
		"beyond the setting":   {set(nil, nil, new(int64(miB))), miB},
		"beyond the limit":     {set(nil, new(int64(giB)), nil), giB},
		"without an allowance": {set(new(int64), nil, nil), 0},
		"below level 6":        {func(m *member) { m.policy.Level = model.Level5 }, 0},
		"after a bad piece":    {func(m *member) { m.claim(observed(evidence.HostObservation{Host: 2, Failed: 1})) }, 0},
		"after a revocation":   {func(m *member) { m.revoke(1) }, 0},
		"while it owes proofs": {func(m *member) { m.claim(evidence.Finding{FreeBytes: evidence.FreeBytes{Missed: giB, Misses: 1}}) }, 0},
		"from a likely cheat":  {(*member).blame, 0},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMember(t)
			m.claim(goodPiece)
			c.before(m)
			m.claim(toSilentLeecher(3 * giB))
			m.wantAwarded(c.want)
		})
	}
}

// blame makes the member a likely cheat.
func (m *member) blame() {
	var f evidence.Finding
	for i := range f.BeliefUpdate.Revised {
		f.BeliefUpdate.Revised[i] = 10 * exact.One
	}
	m.claim(f)
}

func TestTheFloorPaysNothingThatNoLeecherCanHaveTaken(t *testing.T) {
	m := newMember(t)
	m.claim(goodPiece)
	m.claim(evidence.Finding{Claimed: giB, Excused: giB, ExcusedParts: evidence.ExcusedParts{Unreceived: giB - miB}})
	m.wantAwarded(miB)
	m.claim(backed(10 * giB))
	m.wantAwarded(11 * giB) // what it has earned still does
}

// sure says that only the member can have sent so many more of its earlier bytes.
func sure(bytes int64) evidence.Finding {
	return evidence.Finding{Excused: bytes, ExcusedParts: evidence.ExcusedParts{Sure: bytes}}
}

func TestSureBytesArePaidToALikelyCheatUpToTenGibibytesInThirtyDays(t *testing.T) {
	m := newMember(t)
	m.blame()
	m.claim(unbacked(100 * giB))
	m.claim(toSilentLeecher(giB))
	for range 3 {
		m.claimAlso(sure(6 * giB))
	}
	m.wantAwarded(10 * giB)
	m.nowMs += 29 * model.DayMs
	m.claim(unbacked(1))
	m.wantAwarded(10 * giB)
	m.nowMs += 2 * model.DayMs
	m.claim(unbacked(1))
	m.wantAwarded(18 * giB)
}

func TestSureBytesThatAreBackedLaterArePaidOnceAndFreeTheirLimit(t *testing.T) {
	m := newMember(t)
	m.blame()
	for round := range int64(3) {
		m.claim(unbacked(8 * giB))
		m.claim(sure(8 * giB))
		m.wantAwarded((round + 1) * 8 * giB)
		backing := sure(-8 * giB)
		backing.Released = 8 * giB
		m.claim(backing)
		m.wantAwarded((round + 1) * 8 * giB)
	}
}
