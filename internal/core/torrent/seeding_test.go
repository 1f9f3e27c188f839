package torrent_test

import (
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// The naive twin marks each second that lies between two announces of a listed, complete seeder.
func TestSeedingTimeIsTheTimeInWhichAnyOfAMembersClientsSeeds(t *testing.T) {
	const clients, steps = 4, 60
	for seed := range uint64(200) {
		r, random := newRig(t, usualIntervalMs), rand.New(rand.NewPCG(seed, 0))
		seeded, seedsSinceSec, hasStopped := map[int64]bool{}, map[int]int64{}, map[int]bool{}
		send := func(client int, event model.Event, left int64, refused bool) {
			if hasStopped[client] && event == model.EventNone {
				event = model.EventStarted // or it would be a late copy
			}
			hasStopped[client] = event == model.EventStopped
			a, nowSec := saying(peerOf(1, client), event, 0, 0, left), r.nowMs/1000
			a.CountOnly = refused
			r.mustAnnounce(&a)
			for sec, seeds := seedsSinceSec[client]; seeds && sec < nowSec; sec++ {
				seeded[sec] = true
			}
			if delete(seedsSinceSec, client); left == 0 && event != model.EventStopped && !refused {
				seedsSinceSec[client] = nowSec
			}
		}
		for range steps {
			r.pass(1000 * random.Int64N(60))
			switch client := random.IntN(clients); {
			case client == 0:
				send(client, model.EventPaused, 1000, false)
			case random.IntN(4) == 0:
				send(client, model.EventStopped, 0, false)
			default:
				send(client, model.EventNone, 0, random.IntN(6) == 0)
			}
			if random.IntN(10) == 0 {
				r.restart()
			}
		}
		for client := 1; client < clients; client++ {
			send(client, model.EventStopped, 0, false)
		}
		if gotMs, wantMs := r.seededMs(), 1000*int64(len(seeded)); gotMs != wantMs {
			t.Fatalf("seed %d: %d ms count, of %d", seed, gotMs, wantMs)
		}
	}
}

// seededMs empties the outbox, and sums its seeding time.
func (r *rig) seededMs() (sum int64) {
	for _, batch := range r.deliver() {
		for _, usage := range batch.Usage {
			sum += usage.SeededMs
		}
	}
	return sum
}

func TestSeedingTimeCountsOnceAcrossTheSwitchToLevel3(t *testing.T) {
	r := newRig(t, usualIntervalMs)
	r.policy = model.SecondLevelPolicy(usualIntervalMs, usualIntervalMs)
	r.shard = torrent.New(group, layout, r.policy, &r.archive)
	r.pass(0)
	r.mustAnnounce(new(started(peerOf(1, 1))))
	r.mustAnnounce(new(started(peerOf(1, 2))))
	r.pass(60_000)
	r.mustAnnounce(new(peerOf(1, 1)))
	r.policy.Level, r.policy.Revision = model.Level3, r.policy.Revision+1
	call(r, torrent.SetPolicy, r.policy)
	r.pass(10_000)
	for _, client := range []int{2, 1} {
		r.mustAnnounce(new(saying(peerOf(1, client), model.EventStopped, 0, 0, 0)))
	}
	if got := r.seededMs(); got != 70_000 {
		t.Errorf("%d ms count, of 70,000", got)
	}
}

// A site replaces its estimate of a member's time on a torrent by what the ledger reports.
func TestSeedingTimeIsReportedForAllOfAMembersClientsAtOnce(t *testing.T) {
	r := newRig(t, usualIntervalMs)
	send := func(client int, event model.Event) { r.mustAnnounce(new(saying(peerOf(1, client), event, 0, 0, 0))) }
	send(1, model.EventStarted)
	r.pass(usualIntervalMs)
	send(1, model.EventNone)
	send(2, model.EventStarted)
	r.pass(1000)
	send(2, model.EventStopped)
	if gotMs := r.seededMs(); gotMs != usualIntervalMs+1000 {
		t.Errorf("%d ms are reported", gotMs)
	}
	r.pass(1000)
	send(1, model.EventStopped)
	if gotMs := r.seededMs(); gotMs != 1000 {
		t.Errorf("%d ms more are reported", gotMs)
	}
}

func TestSeedingTimeReachesTheLedgerInStretchesThatGrow(t *testing.T) {
	const intervals = 2000
	r, a := newRig(t, usualIntervalMs), seeder(1, 1)
	r.mustAnnounce(a)
	a.Event = model.EventNone
	var stretches, sentMs int64
	for age := int64(1); age <= intervals; age++ {
		r.pass(usualIntervalMs)
		r.mustAnnounce(a)
		if ms := r.seededMs(); ms > 0 {
			stretches, sentMs = stretches+1, sentMs+ms
		}
		if waiting := age - sentMs/usualIntervalMs; waiting > min(max(2, age/24), 47) {
			t.Fatalf("after %d intervals, %d have yet to reach the ledger", age, waiting)
		}
	}
	if stretches > 120 {
		t.Errorf("the ledger has %d stretches", stretches)
	}
}

func TestALongOutageCountsOnlyForASeederThatDoesNotStartAgain(t *testing.T) {
	const outageMs = 12 * usualIntervalMs
	for event, wantMs := range map[model.Event]int64{model.EventStarted: 0, model.EventNone: outageMs} {
		r, a := newRig(t, usualIntervalMs), seeder(1, 1)
		r.mustAnnounce(a)
		r.nowMs += outageMs
		for _, a.Event = range []model.Event{event, model.EventStopped} {
			r.mustAnnounce(a)
		}
		if gotMs := r.seededMs(); gotMs != wantMs {
			t.Errorf("event %v: it has earned %d ms, want %d", event, gotMs, wantMs)
		}
	}
}
