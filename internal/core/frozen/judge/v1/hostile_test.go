package v1_test

import (
	"math"
	"testing"

	"pgregory.net/rapid"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

var (
	anyAmount = rapid.OneOf(rapid.SampledFrom([]int64{0, 0, 1, mB, gB, math.MaxInt64}), rapid.Int64Range(0, 4*gB), rapid.Int64Min(0))
	anyMember = rapid.Map(rapid.Uint64Range(1, 5), func(id uint64) model.MemberID { return model.MemberID(id) })
	anyHost   = rapid.Map(rapid.Uint32Range(1, 3), func(id uint32) model.HostID { return model.HostID(id) })
)

// The tracker checks every step, so this only has to throw events at it.
func TestNoInputBreaksTheInvariants(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		k := newTracker(t)
		for range 3 {
			k.swarm(anyAmount.Draw(t, "size"))
		}
		t.Repeat(hostileActions(k))
		k.drain()
		for member, r := range k.records {
			var judged int64
			for _, v := range k.verdicts[member] {
				judged += v.Claimed
			}
			if judged != r.Claimed {
				t.Fatalf("member %d claimed %d, and its verdicts add up to %d", member, r.Claimed, judged)
			}
		}
	})
}

func hostileActions(k *tracker) map[string]func(*rapid.T) {
	amount := func(t *rapid.T) int64 { return anyAmount.Draw(t, "amount") }
	flag := func(t *rapid.T) bool { return rapid.Bool().Draw(t, "flag") }
	anySwarm := func(t *rapid.T) *swarm { return k.swarms[rapid.IntRange(0, len(k.swarms)-1).Draw(t, "swarm")] }
	period := func(t *rapid.T) model.Period {
		to := rapid.Int64Range(1, 400).Draw(t, "to")
		return k.during(to-rapid.Int64Range(0, 1000).Draw(t, "length"), to)
	}
	staff := func(act func(*rapid.T, *judge.Record) judge.Entry) func(*rapid.T) {
		return func(t *rapid.T) {
			k.step(anyMember.Draw(t, "member"), func(r *judge.Record) []judge.Entry { return []judge.Entry{act(t, r)} })
		}
	}
	claim := func(t *rapid.T) {
		c := anySwarm(t).add(evidence.Claim{
			Member: anyMember.Draw(t, "member"), Period: period(t), Uploaded: amount(t), Downloaded: amount(t), Corrupt: amount(t),
			LeftBefore: amount(t), LeftAfter: amount(t), AfterReset: flag(t), Stopped: flag(t), Joined: flag(t),
		})
		c.UpPercent, c.DownPercent = model.Percent(rapid.Uint16().Draw(t, "up")), model.Percent(rapid.Uint16Max(1).Draw(t, "down"))
	}
	return map[string]func(*rapid.T){
		"claim": claim, "another claim": claim,
		"encounter": func(t *rapid.T) {
			s := anySwarm(t)
			s.witness(anyHost.Draw(t, "machine"), anyMember.Draw(t, "member")-1, period(t), amount(t))
			e := &s.observations[len(s.observations)-1]
			e.Verified, e.Failed, e.WantedMs, e.UnchokedMs = amount(t), amount(t), amount(t)-1, amount(t)-1
		},
		"trial": func(t *rapid.T) {
			s := anySwarm(t)
			s.trials = append(s.trials, evidence.Trial{
				Kind:   rapid.SampledFrom([]model.AuditKind{model.AuditClosed, model.AuditServing, model.AuditPossession}).Draw(t, "kind"),
				Member: anyMember.Draw(t, "member"), Host: anyHost.Draw(t, "machine"), Shown: flag(t), ShownPercent: rapid.Uint8().Draw(t, "percent"),
				TakeBytes: amount(t), TakeStepBytes: amount(t), TakeLevels: rapid.Uint8().Draw(t, "levels"),
				Claimed: amount(t), Received: amount(t), Verified: amount(t), Failed: amount(t),
			})
		},
		"silence": func(t *rapid.T) {
			s := anySwarm(t)
			s.missing, s.silent = flag(t), append(s.silent, evidence.Silent{Member: anyMember.Draw(t, "member"), LastAtMs: k.doneMs, Left: amount(t)})
		},
		"run": func(t *rapid.T) { k.run(rapid.IntRange(1, 3).Draw(t, "windows")) },
		"policy": func(t *rapid.T) {
			k.policy.Enforcement = rapid.SampledFrom([]model.Enforcement{model.EnforceObserve, model.EnforceHold, model.EnforceConvict}).Draw(t, "stage")
			k.policy.HeldExpiryMs = amount(t)
		},
		"pardon": staff(func(_ *rapid.T, r *judge.Record) judge.Entry { return r.Pardon(0) }),
		"expire": staff(func(_ *rapid.T, r *judge.Record) judge.Entry { return r.Expire(&k.policy, k.doneMs) }),
		"void": staff(func(t *rapid.T, r *judge.Record) judge.Entry {
			entry, _ := r.Void(anyHost.Draw(t, "machine"), &k.policy)
			return entry
		}),
	}
}
