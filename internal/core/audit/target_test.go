package audit

import (
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// Transmission 3 calls only the first port that it is told at an address.
func TestTrialsLeaveTheLastHostToAMemberThatOwesAPiece(t *testing.T) {
	const hosts = 3
	for shown := range hosts {
		for _, unproved := range []bool{false, true} {
			r := &round{
				Planner: &Planner{Random: rand.New(rand.NewPCG(1, 2))}, policy: new(model.DefaultPolicy(60_000, 60_000)), assigned: map[witnessInSwarm]bool{},
				torrents: map[model.InfoHash]*directory.Torrent{{}: {Size: 1 << 30, PieceLength: 1 << 20, Privacy: directory.Private}},
			}
			for range hosts {
				h := &host{WitnessHost: new(directory.WitnessHost)}
				h.Host.Status.Level = model.LevelMax
				r.hosts = append(r.hosts, h)
			}
			r.proposeAudits(&target{
				Target:     ledger.Target{Member: 1, Held: 1 << 30, Judged: 1 << 30, Unproved: unproved},
				candidates: []torrent.Candidate{{Member: 1, Seeds: true, Trials: window.TrialHistory{Fruitless: int64(shown), Shown: make([]netip.Addr, shown)}}},
			})
			if asked := len(r.jobs) == 1; asked != (unproved && shown == hosts-1) || len(r.jobs)+len(r.trials) != 1 {
				t.Errorf("after %d hosts, a member that is unproved (%v) gets %d audits and %d trials", shown, unproved, len(r.jobs), len(r.trials))
			}
		}
	}
}

// An earlier serving audit got nothing, so only the wait for a piece of this torrent calls for another.
func TestAMemberWithAStormsSurplusIsAskedThoughItHasSentAPieceElsewhere(t *testing.T) {
	for _, afterStorm := range []bool{false, true} {
		r := &round{
			Planner: &Planner{Random: rand.New(rand.NewPCG(1, 2))}, policy: new(model.DefaultPolicy(60_000, 60_000)), assigned: map[witnessInSwarm]bool{},
			torrents: map[model.InfoHash]*directory.Torrent{{}: {Size: 1 << 30, PieceLength: 1 << 20}},
		}
		r.proposeAudits(&target{
			Target:     ledger.Target{Member: 1, Held: 1 << 30, Judged: 1 << 40},
			candidates: []torrent.Candidate{{Member: 1, Seeds: true, AfterStorm: afterStorm, Audits: window.AuditHistory{Idle: 1}}},
		})
		if asked := len(r.jobs) == 1; asked != afterStorm {
			t.Errorf("after a storm (%v) it gets %d audits", afterStorm, len(r.jobs))
		}
	}
}

func TestAMemberThatMustCallHasTimeToAtAShortInterval(t *testing.T) {
	r := &round{policy: new(model.DefaultPolicy(10_000, 10_000)), torrents: map[model.InfoHash]*directory.Torrent{{}: {Size: 1 << 30, PieceLength: 1 << 20}}}
	for wantMs, trials := range map[int64]window.TrialHistory{5000: {}, callMsMin: {Shown: make([]netip.Addr, 1)}} {
		j := r.servingJob(forPossession, &torrent.Candidate{Member: 1, Seeds: true, Trials: trials})
		if afterMs := j.untilMs - r.policy.LongestIntervalMs(); afterMs != wantMs {
			t.Errorf("with %+v the audit lasts %d ms past the next announce", trials, afterMs)
		}
	}
}
