package conviction_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/judge/v2/conviction"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// Each machine asks for three times the length that it was given.
func TestKnownBugThreeLyingMachinesConvictAnHonestMember(t *testing.T) {
	m := newMember(1)
	m.hosts = 3
	trials := m.until(func(t int64, host model.HostID) int64 { return honest(3*t, host) })
	knownbug.Expect(t, m.Status() != conviction.Proven, "it is convicted after %d trials", trials)
}

// The enemy downloads twice each secret length, without announcing.
func TestKnownBugAnEnemyWhoLearnsTheLengthConvictsAnHonestMember(t *testing.T) {
	m := newMember(1)
	trials := m.until(func(t int64, host model.HostID) int64 { return honest(t, host) + honest(2*t, host) })
	knownbug.Expect(t, m.Status() != conviction.Proven, "it is convicted after %d trials", trials)
}
