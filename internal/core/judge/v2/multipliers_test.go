package v2_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/judge/v2/conviction"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func (m *member) claimAt(percent int64, f evidence.Finding) {
	m.t.Helper()
	m.nowMs += windowMs
	f.Version, f.Member, f.WindowStartMs, f.Weighted = evidence.Version2, 1, m.nowMs, f.Claimed*percent/100
	m.judge(&f)
}

// Paying them at the average of all that is held would lend them the multiplier of fake bytes.
func TestBytesWithheldAtTheBarKeepTheirOwnMultiplier(t *testing.T) {
	for name, c := range map[string]struct {
		sole                    bool
		realPercent, liePercent int64
	}{
		"neutral bytes, until a new passkey": {false, 0, 200},
		"double bytes, until a new passkey":  {false, 200, 0},
		"neutral bytes, until a revocation":  {true, 0, 200},
		"double bytes, until a revocation":   {true, 200, 0},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMember(t)
			for m.passkeyUse.Sole, m.passkeyUse.Owned = c.sole, c.sole; m.Conviction().Status() == conviction.Below; {
				m.claim(m.audited(4))
			}
			before := m.Awarded
			m.claimAt(c.realPercent, backed(10*giB))
			m.claimAt(c.liePercent, unbacked(100*giB))
			if c.sole {
				for host := model.HostID(1); m.Standing == judge.Convicted; host++ {
					m.revoke(host)
				}
			} else {
				m.passkey++
				m.claim(m.audited(1))
			}
			if got, want := (m.Awarded-before)/miB, 10*1024*c.realPercent/100; got != want {
				t.Errorf("%d MiB are awarded, want %d", got, want)
			}
		})
	}
}

// Bytes are forfeited at the average multiplier of all that are held, which must not pass to the rest.
func TestLateBackingPaysItsOwnMultiplierAfterAForfeit(t *testing.T) {
	for name, c := range map[string]struct {
		expiredPercent, heldPercent, backedPercent int64
		heldBeforeExpiry                           bool
	}{
		"expired neutral bytes are backed beside double lies": {0, 200, 0, false},
		"neutral bytes are backed after double lies expired":  {200, 0, 0, true},
		"double bytes are backed after neutral ones expired":  {0, 200, 200, true},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMember(t)
			m.policy.HeldExpiryMs = 8 * model.DayMs
			m.claimAt(c.expiredPercent, unbacked(10*giB))
			backedMs := m.nowMs
			m.nowMs += m.policy.HeldExpiryMs - windowMs
			if c.heldBeforeExpiry {
				m.claimAt(c.heldPercent, unbacked(10*giB))
				backedMs = m.nowMs
			}
			m.step(func() []judge.Entry { return []judge.Entry{m.Expire(&m.policy, m.nowMs+windowMs)} })
			if !c.heldBeforeExpiry {
				m.claimAt(c.heldPercent, unbacked(10*giB))
			}
			if m.Forfeited != 10*giB {
				t.Fatalf("%d bytes are forfeited", m.Forfeited)
			}
			m.back(backedMs, 10*giB, c.backedPercent)
			m.wantAwarded(10 * giB * c.backedPercent / 100)
			m.pardon()
			m.wantAwarded(20 * giB)
		})
	}
}

// The allowance cannot tell which of the held bytes it pays for.
func TestAnAdvanceLeavesBackedBytesTheirOwnMultiplier(t *testing.T) {
	for _, percents := range [][2]int64{{100, 200}, {200, 100}, {0, 200}} {
		for _, lost := range []evidence.Finding{unbacked(giB), toSilentLeecher(giB)} {
			lostPercent, latePercent := percents[0], percents[1]
			m := newMember(t)
			m.claimAt(lostPercent, lost)
			m.claimAt(latePercent, toSilentLeecher(giB))
			lateMs := m.nowMs
			m.claimAt(100, backed(5*giB))
			worth := giB * latePercent / 100
			m.claimAt(0, evidence.Finding{
				Released: giB, ReleasedWeighted: worth, Excused: -giB,
				Releases: []evidence.Release{{AgeMs: m.nowMs + windowMs - lateMs, Bytes: giB, Weighted: worth}},
			})
			if want := 5*giB + worth + (m.Credited-6*giB)*lostPercent/100; max(m.Awarded-want, want-m.Awarded) > 2 {
				t.Errorf("at %v%%, %d MiB are awarded, want %d", percents, m.Awarded/miB, want/miB)
			}
		}
	}
}
