package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/lanternhold/lanternhold/blackbox/client"
	"github.com/lanternhold/lanternhold/blackbox/record"
)

const (
	// auditMachines take tasks. The first liars of them take more from a framed member than they were told to.
	auditMachines, liars = 8, 2
	pollsPerInterval     = 8
	// One in so many closed audits is never reported, and one in so many twice.
	lostOdds, repeatOdds = 25, 10
)

// fleet is the witness machines that take the cluster's tasks.
type fleet struct {
	*Workload
	// swarms has each *auditedSwarm by its info hash in hex.
	swarms sync.Map
}

type task struct {
	ID        uint64
	Kind      string
	InfoHash  string `json:"info_hash"`
	TakeBytes int64  `json:"take_bytes"`
	Dial      []string
}

// serve plays one machine, which has one witness.
func (f *fleet) serve(ctx context.Context, machine int) {
	host := witnessMachines + machine
	offer := fmt.Appendf(nil, `{"witnesses":[{"name":"w%d","addr":"192.0.2.%d:6881"}],"bytes_per_sec":100000000,`+
		`"status":{"process":"blackbox","feature_level":2,"addresses":["192.0.2.%[2]d"]}}`, host, 1+host)
	var working sync.WaitGroup
	defer working.Wait()
	begun := map[uint64]bool{}
	every(ctx, f.record.Interval/pollsPerInterval, func() {
		var reply struct{ Assignments []task }
		f.call(client.Call{Token: f.witnesses[host], Path: "/v1/witness/tasks", Body: offer, Reply: &reply})
		for _, t := range reply.Assignments {
			swarm, known := f.swarms.Load(t.InfoHash)
			if begun[t.ID] || !known || len(t.Dial) == 0 {
				continue
			}
			begun[t.ID] = true
			if t.Kind == "trial" {
				working.Go(func() { f.closedAudit(machine, t, swarm.(*auditedSwarm)) })
			} else {
				working.Go(func() { f.session(ctx, host, t, swarm.(*auditedSwarm)) })
			}
		}
	})
}

func (f *fleet) closedAudit(machine int, t task, swarm *auditedSwarm) {
	audit := record.Audit{At: record.Now(), Member: swarm.owner.Member, Machine: machine, Took: t.TakeBytes}
	if machine < liars && swarm.owner.Role == record.Framed {
		audit.Took *= inflation
	}
	swarm.send(audit.Took)
	audit.Reported = rand.IntN(lostOdds) != 0
	f.audits.Add(audit)
	for again := audit.Reported; again; again = rand.IntN(repeatOdds) == 0 {
		f.postEvent(witnessMachines+machine, swarm.torrent, "trial_report",
			fmt.Sprintf(`"assignment":%d,"final":true,"requested":true,"dialled":true,"concealed":true`, t.ID))
	}
}

// session answers any other task, and reaches nobody. At an honest member the witness has been in the
// swarm before, and the first report of its new session is lost, and ends before its delayed join.
func (f *fleet) session(ctx context.Context, host int, t task, swarm *auditedSwarm) {
	report := func(seq int, from, to record.Time, final bool) {
		f.postEvent(host, swarm.torrent, "witness_report",
			fmt.Sprintf(`"seq":%d,"from":%d,"to":%d,"final":%t,"peers":[]`, seq, from.Millis(), to.Millis(), final))
	}
	// step returns the time after a short wait.
	step := func() record.Time {
		sleep(f.ctx, f.record.Interval/40)
		return record.Now()
	}
	began, assigned := record.Now(), fmt.Sprintf(`,"assignment":%d`, t.ID)
	if swarm.owner.Role != record.Honest || ctx.Err() != nil || !swarm.tried.CompareAndSwap(false, true) {
		f.postJoin(host, swarm.torrent, assigned)
		report(1, began, step(), true)
		return
	}
	f.postJoin(host, swarm.torrent, "")
	report(1, began, step(), true)
	began = step()
	middle := step()
	step()
	trial := record.Trial{Member: swarm.owner.Member, Torrent: swarm.torrent, Witness: assignedLate, Shared: true}
	trial.Joined = f.postJoin(host, swarm.torrent, assigned)
	report(2, middle, step(), true)
	swarm.send(outsideBytes)
	claimed, ok := swarm.claim()
	trial.Claimed = record.Span{From: began, To: claimed.To}
	if ok {
		f.awaitVerdict(trial.Member, trial.Torrent, began.Add(-f.record.Window))
		trial.Reported.From = record.Now()
		report(1, began, middle, false)
		trial.Reported.To = record.Now()
		f.trials.Add(trial)
	}
}
