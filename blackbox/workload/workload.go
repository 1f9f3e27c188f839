// Package workload plays members, witnesses and a site against a new cluster,
// and records what they see. It knows nothing of the faults.
//
// # The clients
//
//   - Idle seeders send 60% of announces. Swarm sizes follow Zipf, and one announce in ten ends its
//     connection. One in thirty is also sent by a client that hangs up, half of them with a reset.
//   - Traders send 20%. They move random amounts, with or without seq, retry on any node, replay
//     old announces, hang up, and send some to two nodes at once. Most stop every few announces, so that no
//     later counter hides a loss. A quarter of them join one new torrent, which makes a storm.
//   - Long-lived traders send 10%. They keep one peer id, send no seq, stop or crash, and restart
//     under a new key. Half send each announce under two keys. A few share one member and torrent,
//     and draw a peer id for each run, which takes that member past its limit of peer records.
//   - Restarters keep one peer id and one key through all runs. Those that echo the tracker id also
//     crash, repeat an earlier run's counters and replay old announces. The others always stop.
//   - Deaf traders restart in all those ways without the tracker id, and must never count too much.
//     Others lose the id at each pause, as aria2 does. Every client follows redirects.
//   - Probes send 10%, to 64 torrents at even steps, so that a stalled shard shows as a gap.
//   - Readers poll totals, verdicts, credit entries, the feed, scrapes and /readyz through every
//     node.
//   - Four witnesses a second join a new swarm, and report promptly, late, with a hole or never.
//     Half name their stays. Some rejoin and number from 1, or have a clock that is a little or an hour off.
//     A third of the claims come long after the session. Half are unbacked, and once there are convicts, theirs.
//   - Eight more witness machines take tasks, and lose some reports. Their closed audits meet members
//     that are honest, triple their upload, are framed by two machines, or have a stolen passkey.
//   - Staff ban, pardon, disable and enable members who keep announcing to every node. Each write
//     is sent twice at once under one key, and again after its opposite.
//   - Editors rename members and change their multipliers, by a change or an import. They try the next
//     node while earlier attempts are open, repeat old writes, and read the member after each.
//
// At the end every open announce is retried until it is acknowledged, every member is read, and
// lanternhold replay --all runs through each node.
package workload

import (
	"context"
	"database/sql"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternhold/lanternhold/blackbox/client"
	"github.com/lanternhold/lanternhold/blackbox/record"
)

const (
	// retryPause lies between the attempts of a client that insists.
	retryPause = 50 * time.Millisecond
	// switchLag is the time that shards are given to follow the directory to a new feature level.
	switchLag = 10 * time.Second
	// NewestLevel is the feature level whose promises the manuals state.
	NewestLevel = 7
	// OwnersEvidenceLevel is the first that convicts only on evidence of the owner's. Reaching it reopens every case.
	OwnersEvidenceLevel = 4
)

// Config sizes a run.
type Config struct {
	Nodes []client.Node
	Token string
	// Binary is the lanternhold that replays.
	Binary                   string
	Members, Torrents, Peers int
	AnnouncesPerSec          int
	// Audits adds closed audits. The run then goes on until the cheats' cases are decided.
	Audits bool
	// Upgrades says that the cluster may start at an earlier feature level. The clients that a level is known to
	// get wrong then wait for the next. Otherwise the cluster is held to the newest promises, whatever it runs.
	Upgrades bool
	// Site, unless it is nil, is the database of a UNIT3D site with the rows of WriteSiteRows.
	// A bridge keeps the members as the site has them, so the workload disables and edits none.
	Site *sql.DB
	// Drain is how long the cluster may take, after the load, to answer everything and finalize every window.
	Drain time.Duration
}

// Workload is one run.
type Workload struct {
	Config
	client *client.Client
	record record.Record
	// ctx ends all insisting.
	ctx       context.Context
	giveUp    context.CancelFunc
	witnesses []string
	// ip is this machine's address as the tracker sees it.
	ip string
	// level is the feature level to whose rules the cluster is held.
	level atomic.Int32

	// The last numbers that were given out.
	lastMember, lastTorrent atomic.Int32
	lastPeer                atomic.Int64

	claims     record.Log[record.Claim]
	reads      record.Log[record.Read]
	pages      record.Log[record.Page]
	statements record.Log[record.Statement]
	trials     record.Log[record.Trial]
	snatches   record.Log[record.Snatch]
	decisions  record.Log[record.Decision]
	accesses   record.Log[record.Access]
	edits      record.Log[record.Edit]
	audited    record.Log[record.Audited]
	audits     record.Log[record.Audit]
	payments   record.Log[record.Payment]
	repairs    record.Log[record.Repair]
	speeders   record.Log[record.Speeder]
	convicts   record.Log[int32]
	standings  record.Log[record.Standing]
	// switchFrom is the time of ExpectSwitch. The others say that an inflater's case, and a robbed member's, are decided at the newest level.
	switchFrom              atomic.Int64
	hasConvict, hasReferral atomic.Bool
}

// Prepare loads the population into a new cluster. Ending ctx abandons the whole run.
func Prepare(ctx context.Context, config Config) (*Workload, error) {
	w := &Workload{Config: config, client: client.New(config.Nodes), ip: addressTowards(config.Nodes[0])}
	w.ctx, w.giveUp = context.WithCancel(ctx)
	defer time.AfterFunc(config.Drain, w.giveUp).Stop()
	if !w.readPolicy() || !w.populate() || !w.addWitnessMachines() {
		return nil, fmt.Errorf("the cluster did not take the population; unexpected answers: %v", w.client.Surprises.All())
	}
	w.record.Members, w.record.HasAudits, w.record.HasSite = w.Members, w.Audits, w.Site != nil
	w.record.HasEdits = w.Site == nil
	w.level.Store(NewestLevel)
	if w.Upgrades {
		w.level.Store(w.readLevel())
	}
	return w, nil
}

// Run offers the load until load ends. The faults must be over by then. It then
// lets everything finish, reads every member, replays, and returns the record.
func (w *Workload) Run(load context.Context) *record.Record {
	defer w.giveUp()
	context.AfterFunc(load, func() { time.AfterFunc(w.Drain, w.giveUp) })
	feed := feedReader{Workload: w}

	var clients sync.WaitGroup
	clients.Go(func() { w.openLoop(load) })
	clients.Go(func() { w.pollMembers(load) })
	for member := range int32(statementMembers) {
		clients.Go(func() { every(load, statementPause, func() { w.readStatement(1 + member) }) })
	}
	clients.Go(func() { w.countSnatches(load) })
	clients.Go(func() { w.holdTrials(load) })
	clients.Go(func() { w.followLevel(load) })
	clients.Go(func() {
		if !w.awaitLevel(load, 3) {
			return
		}
		if w.record.HasEdits {
			clients.Go(func() { w.editMembers(load) })
		}
		clients.Go(func() {
			if w.awaitLevel(load, 4) {
				w.testProofs(load)
			}
		})
		w.restartClients(load)
	})
	clients.Go(func() {
		if !w.awaitLevel(load, 2) {
			return
		}
		if w.Audits {
			clients.Go(func() { w.holdAudits(load) })
		}
		w.moderate(load)
	})
	clients.Go(func() { every(load, feedPause, feed.catchUp) })
	for node := range w.Nodes {
		clients.Go(func() { every(load, readyPause, func() { w.client.AskReady(node) }) })
		clients.Go(func() { w.watchStatus(load, node) })
	}
	clients.Wait()

	slog.Info("the clients have finished; reading every member")
	w.drain()
	feed.catchUp()
	slog.Info("replaying")
	w.replay()
	w.record.Switch.From, w.record.Standings = record.Time(w.switchFrom.Load()), w.standings.All()
	return w.collect()
}

// AwaitCases waits until a credit entry has been read, or for the time of Drain. It then waits until any closed
// audits have decided both kinds of case, since an open one would use up the time for the final reads.
// The load must go on meanwhile.
func (w *Workload) AwaitCases() {
	hasEntries := func(s record.Statement) bool { return len(s.Digests) > 0 }
	w.await(w.Drain, func() bool { return slices.ContainsFunc(w.statements.All(), hasEntries) })
	w.await(w.lostTrialWait()+w.Drain, func() bool { return !w.Audits || w.hasConvict.Load() && w.hasReferral.Load() })
}

// AwaitVerdict waits until a verdict has been read, or for the time of Drain. A later backup then has one to keep.
func (w *Workload) AwaitVerdict() {
	w.await(w.Drain, func() bool {
		return slices.ContainsFunc(w.pages.All(), func(p record.Page) bool { return len(p.Verdicts) > 0 })
	})
}

// lostTrialWait is how long a member's trials wait for one whose planner died between numbering and assigning it.
// The evidence then begins anew.
func (w *Workload) lostTrialWait() time.Duration {
	const trialIntervalFloor = 15 * time.Second
	interval, window := w.record.Interval, w.record.Window
	return 3*max(interval*11/10, trialIntervalFloor) + interval*16/10 + window + 2*max(window, interval)
}

func (w *Workload) await(limit time.Duration, done func() bool) {
	waiting, cancel := context.WithTimeout(w.ctx, limit)
	defer cancel()
	for !done() && waiting.Err() == nil {
		sleep(waiting, drainPause)
	}
}

// ExpectSwitch waits until closed audits have convicted a member, or for the time of Drain.
// The cluster must reach OwnersEvidenceLevel after that, and not before.
func (w *Workload) ExpectSwitch() {
	w.await(w.Drain, func() bool { return len(w.convicts.All()) > 0 })
	w.switchFrom.Store(int64(record.Now()))
}

// Inspect reads every member of another cluster, which was restored from a backup
// of this one's, and replays it. The record has no load.
func (w *Workload) Inspect(ctx context.Context, nodes []client.Node, token string) *record.Record {
	restored := &Workload{Config: w.Config, client: client.New(nodes)}
	restored.Nodes, restored.Token, restored.Site = nodes, token, nil
	restored.lastMember.Store(w.lastMember.Load())
	restored.ctx, restored.giveUp = context.WithTimeout(ctx, w.Drain)
	defer restored.giveUp()
	// A trial's members may be newer than the backup. If this fails, so does reading them.
	restored.importRange(int32(w.Members+cheats+1), w.lastMember.Load(), memberLine)
	restored.drain()
	restored.replay()
	return restored.collect()
}

func (w *Workload) collect() *record.Record {
	r := &w.record
	r.Attempts, r.Readiness, r.Surprises = w.client.Attempts.All(), w.client.Readiness.All(), w.client.Surprises.All()
	r.Claims, r.Reads, r.Pages = w.claims.All(), w.reads.All(), w.pages.All()
	r.Statements, r.Trials, r.Snatches = w.statements.All(), w.trials.All(), w.snatches.All()
	r.Decisions, r.Accesses, r.Speeders = w.decisions.All(), w.accesses.All(), w.speeders.All()
	r.Edits = w.edits.All()
	r.Audited, r.Audits, r.Payments, r.Repairs = w.audited.All(), w.audits.All(), w.payments.All(), w.repairs.All()
	return r
}

func (w *Workload) readLevel() int32 {
	var status struct {
		FeatureLevel int32 `json:"feature_level"`
	}
	w.insist(func(node int) record.Attempt {
		return w.client.Ask(node, client.Call{Token: w.Token, Path: "/v1/cluster", Reply: &status})
	})
	return max(1, status.FeatureLevel) // the first releases name none
}

func (w *Workload) followLevel(load context.Context) {
	for w.level.Load() < NewestLevel && sleep(load, drainPause) {
		if level := w.readLevel(); level > w.level.Load() && sleep(load, switchLag) {
			w.level.Store(level)
			w.record.Switch.To = record.Now()
		}
	}
}

// awaitLevel reports whether the cluster had the level before the load ended.
func (w *Workload) awaitLevel(load context.Context, level int32) bool {
	for w.level.Load() < level {
		if !sleep(load, drainPause) {
			return false
		}
	}
	return true
}

func addressTowards(node client.Node) string {
	// Connecting a UDP socket sends nothing, and picks the address that leads to the node.
	route, err := net.Dial("udp", node.Announce)
	if err != nil {
		return "127.0.0.1"
	}
	defer route.Close()
	return route.LocalAddr().(*net.UDPAddr).IP.String()
}

func (w *Workload) anyNode() int { return rand.IntN(len(w.Nodes)) }

// insist tries any node until one serves, and returns that attempt. It stops at
// an answer that retrying cannot mend, and when the run is given up.
func (w *Workload) insist(try func(node int) record.Attempt) (record.Attempt, bool) {
	for {
		attempt := try(w.anyNode())
		if attempt.Outcome == record.Served || attempt.Outcome == record.Wrong || !sleep(w.ctx, retryPause) {
			return attempt, attempt.Outcome == record.Served
		}
	}
}

func (w *Workload) call(call client.Call) (record.Attempt, bool) {
	return w.insist(func(node int) record.Attempt { return w.client.API(node, call) })
}

// announce insists on an announce whose counters are new since its peer's base, and records its claim.
func (w *Workload) announce(a client.Announce) (record.Span, bool) {
	return w.announceRise(a, a.Uploaded, a.Downloaded)
}

func (w *Workload) announceRise(a client.Announce, uploaded, downloaded int64) (record.Span, bool) {
	return w.claimRise(a, uploaded, downloaded, w.send)
}

func (w *Workload) claimRise(a client.Announce, uploaded, downloaded int64, send func(client.Announce) (record.Attempt, bool)) (record.Span, bool) {
	claim := record.Claim{Member: a.Member, Torrent: a.Torrent, Uploaded: uploaded, Downloaded: downloaded}
	claim.From = record.Now()
	attempt, ok := send(a)
	if ok {
		claim.To = attempt.To
	}
	w.claims.Add(claim)
	return claim.Span, ok
}

// sleep reports whether the whole time passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return ctx.Err() == nil
	}
}

// every calls step with pauses in between, until ctx ends.
func every(ctx context.Context, pause time.Duration, step func()) {
	for sleep(ctx, pause) {
		step()
	}
}
