package audit

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

func TestABadNetworkHidesNoSilentHost(t *testing.T) {
	for _, usual := range []int64{0, 25, 50} {
		hosts := []*host{{assigned: 100, silent: 100}}
		for i := range int64(5) {
			hosts = append(hosts, &host{assigned: 100, silent: usual + i})
		}
		markUnreliable(hosts)
		for i, h := range hosts {
			if h.unreliable != (i == 0) {
				t.Errorf("among hosts that lose %d%% of their reports: %+v", usual, h)
			}
		}
	}
}

func TestAProcessFromBeforeToursIsTheLastToBeGivenOne(t *testing.T) {
	for seed := range uint64(10) {
		r := &round{Planner: &Planner{Random: rand.New(rand.NewPCG(seed, 0))}, policy: new(model.DefaultPolicy(60_000, 60_000)), assigned: map[witnessInSwarm]bool{}}
		for i, level := range []model.Level{model.Level2, model.Level3, model.Level2} {
			m := &directory.WitnessHost{ID: model.HostID(i + 1)}
			m.Witnesses, m.Host.Status.Level = []model.Endpoint{{Name: "a"}, {Name: "b"}}, level
			r.hosts = append(r.hosts, &host{WitnessHost: m})
		}
		for r.assign(&job{kind: model.AuditPossession, takeBytes: 1}) {
		}
		isOld := func(a model.Assignment) bool { return a.Host != 2 }
		if len(r.assignments) != 6 || slices.ContainsFunc(r.assignments[:2], isOld) {
			t.Fatalf("the tours are %+v", r.assignments)
		}
	}
}

func TestAuditsGoToUpgradedHostsOnceThoseCanConvict(t *testing.T) {
	for upgraded, want := range map[int]int{2: 6, 3: 3} {
		r := &round{Planner: &Planner{Random: rand.New(rand.NewPCG(1, 0))}, policy: new(model.DefaultPolicy(60_000, 60_000))}
		for i := range 6 {
			m := &directory.WitnessHost{ID: model.HostID(i + 1)}
			if m.Witnesses, m.Host.Status.Level = []model.Endpoint{{Name: "a"}}, model.Level3; i < upgraded {
				m.Host.Status.Level = model.Level4
			}
			r.hosts = append(r.hosts, &host{WitnessHost: m})
		}
		trials, pieces := map[*host]bool{}, map[*host]bool{}
		for number := range uint64(100) {
			h, _, _ := r.chooseWitness(&job{kind: model.AuditServing, member: 1})
			pieces[h], trials[r.trialHost(&trial{Candidate: &torrent.Candidate{Member: 1}, number: number})] = true, true
		}
		for i, h := range r.hosts {
			if trials[h] != (i < want) || pieces[h] != (i < want) {
				t.Errorf("with %d upgraded, host %d gets trials: %t, and asks for pieces: %t", upgraded, h.ID, trials[h], pieces[h])
			}
		}
	}
}
