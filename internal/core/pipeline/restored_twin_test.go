package pipeline

import (
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/fsm/fsmtest"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// Nothing outside a snapshot may influence Apply. So a copy that is restored at random
// moments must stay equal to one that never is, also while the policy changes under them.
func TestACopyThatIsRestoredAtRandomStaysEqual(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const commandsPerRestore, commandsPerPolicy = 300, 1000
	for name, recorded := range level2Logs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(1, 2))
			policy := model.DefaultPolicy(recorded.intervalMs, recorded.intervalMs)
			steady, restored := newReplicas(recorded.layout, policy), newReplicas(recorded.layout, policy)
			compare := func(group fsm.Group) (snapshot []byte) {
				want, _ := steady.of[group].digest()
				got, snapshot := restored.of[group].digest()
				if got != want {
					t.Fatalf("%v at %d: the restored copy has %s, and the other %s", group, steady.of[group].applied, got, want)
				}
				return snapshot
			}
			policy.Revision = 1 << 20 // above the log's own
			for _, entry := range readLog(t, "testdata/level2/"+name+".log.gz") {
				steady.apply(entry)
				restored.apply(entry)
				if random.IntN(commandsPerPolicy) == 0 {
					vary(&policy, recorded.intervalMs, random)
					steady.setPolicy(entry.atMs, &policy)
					restored.setPolicy(entry.atMs, &policy)
				}
				if random.IntN(commandsPerRestore) == 0 {
					r := restored.of[entry.group]
					fresh := StateMachines(recorded.layout, policy)(entry.group, &r.archive)
					if err := fsmtest.RestoreInChunks(fresh, compare(entry.group)); err != nil {
						t.Fatal(err)
					}
					r.StateMachine = fresh
				}
			}
			for _, group := range recorded.layout.Groups()[1:] {
				compare(group)
			}
		})
	}
}

// vary makes the next revision of a policy, with everything drawn anew that an operator can set.
func vary(policy *model.Policy, intervalMs int64, random *rand.Rand) {
	pick := func(values ...int64) int64 { return values[random.IntN(len(values))] }
	policy.Revision++
	policy.IntervalMs = pick(intervalMs, 10*intervalMs, max(1000, intervalMs/10))
	policy.ShorterIntervalMs = pick(0, 0, 1000)
	policy.Members = pick(1, 400_000)
	policy.Enforcement = []model.Enforcement{model.EnforceObserve, model.EnforceHold, model.EnforceConvict}[random.IntN(3)]
	policy.PeersPerMember = pick(0, 2, 64)
	policy.HeldExpiryMs = pick(0, 3*intervalMs)
	policy.InputsKeptMs = pick(5*intervalMs, 180*model.DayMs)
	policy.ConvictionsPaused, policy.TransferFeed = random.IntN(4) == 0, random.IntN(2) == 0
	if random.IntN(10) == 0 {
		policy.RevokedHosts = append(policy.RevokedHosts, model.HostID(len(policy.RevokedHosts)+1))
	}
}
