package workload

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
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
	// rejoinsBehind has a clock that is behind by less than the grace, and by more than its first report is long.
	rejoinsBehind = "rejoins, behind"
	// rejoinsAhead has a clock that is ahead by less than any node would notice.
	rejoinsAhead = "rejoins, ahead"
	assignedLate = "assigned, joins late"
)

var habits = []string{steady, steady, rejoins, rejoins, rejoinsBehind, rejoinsAhead, clockAhead, clockBehind}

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
	for i := range witnessMachines + auditMachines {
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
	// named says that the witness names its stays, and stays counts them.
	named bool
	stays int
}

func (w *Workload) holdTrials(load context.Context) {
	var trials sync.WaitGroup
	every(load, trialPause, func() {
		var cheat int32
		if convicts := w.convicts.All(); rand.IntN(2) == 0 {
			cheat = int32(w.Members + 1 + rand.IntN(cheats))
			if len(convicts) > 0 && rand.IntN(2) == 0 {
				cheat = convicts[rand.IntN(len(convicts))]
			}
		}
		trials.Go(func() { w.holdTrial(load, cheat, reporting(rand.IntN(int(reportings))), rand.IntN(longSpanOdds) == 0) })
	})
	trials.Wait()
}

// holdTrial has a cheat claim what it did not send or, if that is 0, a new member what it did.
func (w *Workload) holdTrial(load context.Context, cheat int32, way reporting, longSpan bool) {
	t := &trial{Workload: w, machine: rand.IntN(witnessMachines)}
	level := w.level.Load()
	t.Member, t.Cheat, t.Witness = cheat, cheat != 0, steady
	t.Level1, t.BelowLevel3 = level < 2, level < 3
	if !t.Level1 {
		t.Witness = habits[rand.IntN(len(habits))]
	}
	t.named = level == NewestLevel && rand.IntN(2) == 0
	t.ClockError = map[string]time.Duration{clockAhead: time.Hour, clockBehind: -time.Hour,
		rejoinsBehind: -w.record.Interval / 7, rejoinsAhead: 200 * time.Millisecond}[t.Witness]
	if t.open() && t.play(load, way, longSpan && !t.Level1) {
		w.trials.Add(t.Trial)
	}
}

// open imports the trial's members and torrent, uses them at once through any node, and sends the witness in.
func (t *trial) open() bool {
	leecherID := t.lastMember.Add(2)
	t.Member, t.Torrent = cmp.Or(t.Member, leecherID-1), t.lastTorrent.Add(1)
	if !t.importLines(torrentLine(memberLine(memberLine(nil, leecherID-1), leecherID), t.Torrent)) {
		return false
	}
	var leeching, seeding bool
	t.leecher, leeching = t.start(leecherID, t.Torrent, seederPort+1, torrentBytes)
	t.seeder, seeding = t.start(t.Member, t.Torrent, portOf(t.Member), 0)
	joined := t.join()
	if t.Witness == rejoins || t.Witness == rejoinsBehind || t.Witness == rejoinsAhead {
		t.postReport(1, t.began, record.Now().Add(time.Millisecond), true)
		joined = joined && sleep(t.ctx, t.record.Interval/20) && t.join()
		// A report from before the join would read as the first of a witness that numbers on.
		t.began = t.Joined.To
	}
	return leeching && seeding && joined && sleep(t.ctx, t.record.Interval/2)
}

func (t *trial) join() (joined bool) {
	t.stays++
	call, attempts := t.eventCall(t.machine, t.Torrent, "witness_join", t.stayField()+t.joinFields(t.machine)), 0
	t.began = record.Now()
	_, joined = t.insist(func(node int) record.Attempt {
		attempts++
		return t.client.API(node, call)
	})
	t.Joined, t.JoinRetried = record.Span{From: t.began, To: record.Now()}, t.JoinRetried || attempts > 1 && !t.named
	return joined
}

func (t *trial) stayField() string {
	if !t.named {
		return ""
	}
	return fmt.Sprintf(`"stay":"%d-%d",`, t.Torrent, t.stays)
}

// claim ends the seeder and the leecher. The seeder's claim spans all of the witness's time so far.
func (t *trial) claim() bool {
	t.seeder.Event, t.seeder.Uploaded, t.leecher.Event = "stopped", trialBytes, "stopped"
	// A witness that nobody assigned backs nothing, so the leecher backs all. Only a missing report can then mark the verdict.
	if !t.Cheat {
		t.leecher.Downloaded, t.leecher.Left = trialBytes, torrentBytes-trialBytes
	}
	upload, seeding := t.announce(t.seeder)
	download, leeching := t.announce(t.leecher)
	t.Claimed = record.Span{From: upload.From, To: download.To}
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
	// The start of a session that numbers on is checked only to within a second, which a shorter report could hide in.
	if short := t.record.Interval / 10; t.Witness == rejoinsBehind && short > time.Second {
		middle = t.began.Add(short)
	}
	if way != missing {
		t.postReport(2, middle, end, true)
	}
	complete := func() {
		t.Reported.From = record.Now()
		t.postReport(1, t.began, middle, false)
		t.postReport(2, middle, end, true)
		t.Reported.To = record.Now()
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
	t.awaitVerdict(t.Member, t.Torrent, 0)
	reporter.Wait()
	return true
}

func (t *trial) postReport(seq int, from, to record.Time, final bool) {
	received, wantedMs := trialBytes/4, to.Millis()-from.Millis()
	unchokedMs := wantedMs
	if t.Cheat {
		received, unchokedMs = 0, 0
	}
	t.postEvent(t.machine, t.Torrent, "witness_report", t.stayField()+fmt.Sprintf(`"seq":%d,"from":%d,"to":%d,"final":%t,`+
		`"peers":[{"peer_id":%q,"ip":%q,"port":%d,"received":%d,"wanted_ms":%d,"unchoked_ms":%d}]`,
		seq, from.Add(t.ClockError).Millis(), to.Add(t.ClockError).Millis(), final,
		client.Hex(client.PeerID(t.seeder.Peer)), t.ip, t.seeder.Port, received, wantedMs, unchokedMs))
}

func (w *Workload) eventCall(machine int, torrent int32, kind, fields string) client.Call {
	line := fmt.Appendf(nil, `{"type":%q,"witness":"w%d","info_hash":%q,%s}`+"\n", kind, machine, client.Hex(client.InfoHash(torrent)), fields)
	return client.Call{Token: w.witnesses[machine], Path: "/v1/witness/events", Body: line}
}

func (w *Workload) postEvent(machine int, torrent int32, kind, fields string) bool {
	_, ok := w.call(w.eventCall(machine, torrent, kind, fields))
	return ok
}

func (w *Workload) joinFields(machine int) string {
	return fmt.Sprintf(`"peer_id":%q,"ip":"192.0.2.%d","port":6881`, client.Hex(client.PeerID(w.lastPeer.Add(1))), 1+machine)
}

func (w *Workload) postJoin(machine int, torrent int32, moreFields string) record.Span {
	from := record.Now()
	w.postEvent(machine, torrent, "witness_join", w.joinFields(machine)+moreFields)
	return record.Span{From: from, To: record.Now()}
}

// awaitVerdict waits for one on the torrent whose window began after a time.
func (w *Workload) awaitVerdict(member, torrent int32, since record.Time) {
	for after := 0; sleep(w.ctx, w.record.Window/verdictPolls); {
		verdicts, _ := w.readVerdicts(w.anyNode(), member, after)
		if slices.ContainsFunc(verdicts, func(v record.Verdict) bool { return v.Torrent == torrent && v.WindowStart > since }) {
			return
		}
		after += len(verdicts)
	}
}
