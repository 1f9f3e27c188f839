package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/blackbox/client"
	"github.com/lanternhold/lanternhold/blackbox/record"
)

// reporting is when a trial's witness completes its reports.
type reporting int

const (
	prompt  reporting = iota
	late              // between due and the deadline
	missing           // after the verdict, and it sends nothing before
	holed             // after the verdict, but its final report comes at once
	reportings
)

// The habits of witnesses.
const (
	steady      = "steady"
	rejoins     = "rejoins" // after a session of one report, and numbers from 1 again
	clockAhead  = "clock ahead"
	clockBehind = "clock behind"
)

var (
	habits      = []string{steady, steady, rejoins, rejoins, clockAhead, clockBehind}
	clockErrors = map[string]time.Duration{clockAhead: time.Hour, clockBehind: -time.Hour}
)

const (
	// One in so many seeders claims only long after the witness's session.
	longSpanOdds = 3
	// cheats claim in trial after trial and send nothing.
	cheats          = 3
	witnessMachines = 4
	trialPause      = 250 * time.Millisecond
	seederPort      = 2001
	trialBytes      = 256 << 20
	// verdictPolls is how often in a window a trial looks for its verdict.
	verdictPolls = 20
)

func (w *Workload) addWitnessMachines() bool {
	for i := range witnessMachines {
		var machine struct{ Token string }
		body := fmt.Appendf(nil, `{"name":"blackbox-%d"}`, i)
		if _, ok := w.call(client.Call{Token: w.Token, Path: "/v1/witness-machines", Body: body, Reply: &machine}); !ok {
			return false
		}
		w.witnesses = append(w.witnesses, machine.Token)
	}
	return true
}

// trial is a new torrent with a seeder, a leecher and a witness.
type trial struct {
	*Workload
	record.Trial
	machine         int
	seeder, leecher client.Announce
	// began is when the session that the trial is about began, by the witness's account.
	began record.Time
	// seederIP is this machine's address as the tracker sees it.
	seederIP string
}

func (w *Workload) holdTrials(load context.Context) {
	ip := "127.0.0.1"
	// Connecting a UDP socket sends nothing, and picks the address that leads to the node.
	if route, err := net.Dial("udp", w.Nodes[0].Announce); err == nil {
		ip = route.LocalAddr().(*net.UDPAddr).IP.String()
		route.Close()
	}
	var trials sync.WaitGroup
	every(load, trialPause, func() {
		t := &trial{Workload: w, machine: rand.IntN(witnessMachines), seederIP: ip}
		t.Level1, t.Witness = !w.level2.Load(), steady
		if !t.Level1 {
			t.Witness = habits[rand.IntN(len(habits))]
		}
		trials.Go(func() {
			if t.open() && t.play(load, reporting(rand.IntN(int(reportings))), rand.IntN(longSpanOdds) == 0 && !t.Level1) {
				w.trials.Add(t.Trial)
			}
		})
	})
	trials.Wait()
}

// open imports the trial's members and torrent, uses them at once through any node, and sends the witness in.
func (t *trial) open() bool {
	leecherID := t.lastMember.Add(2)
	t.Member, t.Torrent = leecherID-1, t.lastTorrent.Add(1)
	if !t.importLines(torrentLine(memberLine(memberLine(nil, t.Member), leecherID), t.Torrent)) {
		return false
	}
	t.Cheat = rand.IntN(2) == 0
	if t.Cheat {
		t.Member = int32(t.Members + 1 + rand.IntN(cheats))
	}
	var leeching, seeding bool
	t.leecher, leeching = t.start(leecherID, t.Torrent, seederPort+1, torrentBytes)
	t.seeder, seeding = t.start(t.Member, t.Torrent, seederPort, 0)
	joined := t.join()
	if t.Witness == rejoins {
		t.postReport(1, t.began, record.Now().Add(time.Millisecond), true)
		joined = joined && sleep(t.ctx, t.record.Interval/20) && t.join()
		// A report from before the join would read as the first of a witness that numbers on.
		t.began = t.Joined.To
	}
	return leeching && seeding && joined && sleep(t.ctx, t.record.Interval/2)
}

func (t *trial) join() bool {
	t.began = record.Now()
	joined := t.post("witness_join", fmt.Sprintf(`"peer_id":%q,"ip":"192.0.2.%d","port":6881`,
		client.Hex(client.PeerID(t.lastPeer.Add(1))), 1+t.machine))
	t.Joined = record.Span{From: t.began, To: record.Now()}
	return joined
}

// claim ends the seeder and the leecher. The seeder's claim spans all of the witness's time so far.
func (t *trial) claim() bool {
	t.seeder.Event, t.seeder.Uploaded, t.leecher.Event = "stopped", trialBytes, "stopped"
	// A witness that nobody assigned backs nothing, so the leecher backs all. Only a missing report can then mark the verdict.
	if !t.Cheat {
		t.leecher.Downloaded, t.leecher.Left = trialBytes, torrentBytes-trialBytes
	}
	_, seeding := t.announce(t.seeder)
	_, leeching := t.announce(t.leecher)
	return seeding && leeching
}

// play makes the claims, covers the session with two reports in the given way, and waits for the verdict.
// With longSpan the claims come only once the session is old, and a silent witness has been given up.
func (t *trial) play(load context.Context, way reporting, longSpan bool) bool {
	if !longSpan && !t.claim() {
		return false
	}
	end := record.Now()
	middle := (t.began + end) / 2
	if way != missing {
		t.postReport(2, middle, end, true)
	}
	complete := func() {
		t.Reported = record.Now()
		t.postReport(1, t.began, middle, false)
		t.postReport(2, middle, end, true)
	}
	if way == prompt {
		complete()
	}
	if longSpan {
		sleep(load, t.record.Deadline()+t.record.Due())
		if !t.claim() {
			return false
		}
	}
	var reporter sync.WaitGroup
	switch way {
	case late:
		reporter.Go(func() {
			sleep(t.ctx, t.record.Due()+t.record.Deadline()/4)
			complete()
		})
	case missing, holed:
		defer complete()
	}
	t.awaitVerdict()
	reporter.Wait()
	return true
}

func (t *trial) postReport(seq int, from, to record.Time, final bool) {
	received, wantedMs := trialBytes/4, to.Millis()-from.Millis()
	unchokedMs := wantedMs
	if t.Cheat {
		received, unchokedMs = 0, 0
	}
	t.post("witness_report", fmt.Sprintf(`"seq":%d,"from":%d,"to":%d,"final":%t,`+
		`"peers":[{"peer_id":%q,"ip":%q,"port":%d,"received":%d,"wanted_ms":%d,"unchoked_ms":%d}]`,
		seq, from.Add(clockErrors[t.Witness]).Millis(), to.Add(clockErrors[t.Witness]).Millis(), final,
		client.Hex(client.PeerID(t.seeder.Peer)), t.seederIP, seederPort, received, wantedMs, unchokedMs))
}

func (t *trial) post(kind, fields string) bool {
	line := fmt.Appendf(nil, `{"type":%q,"witness":"w%d","info_hash":%q,%s}`+"\n",
		kind, t.machine, client.Hex(client.InfoHash(t.Torrent)), fields)
	_, ok := t.call(client.Call{Token: t.witnesses[t.machine], Path: "/v1/witness/events", Body: line})
	return ok
}

func (t *trial) awaitVerdict() {
	for after := 0; sleep(t.ctx, t.record.Window/verdictPolls); {
		verdicts, _ := t.readVerdicts(t.anyNode(), t.Member, after)
		if slices.ContainsFunc(verdicts, func(v record.Verdict) bool { return v.Torrent == t.Torrent }) {
			return
		}
		after += len(verdicts)
	}
}
