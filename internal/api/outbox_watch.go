package api

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

const (
	// totalsAgeMax is how far a read may be behind the announces. The promise is 5 s, and the rest is for its reply.
	totalsAgeMax = 4 * time.Second
	// catchUpWaitMax is how long a read waits before it says "try again".
	catchUpWaitMax = 5 * time.Second
	// catchUpPoll is how often a waiting read looks.
	catchUpPoll = 25 * time.Millisecond
	// The feed waits only in the first feedWaitMax of every feedWaitEvery. That lets a watch that was idle
	// find out, and costs a reader little of its time while a backlog lasts.
	feedWaitMax, feedWaitEvery = 2 * time.Second, time.Minute
	// silentAfter is how long a member shard may leave a question open before reads stop waiting for it.
	silentAfter = time.Second

	// The shards are asked every watchEvery until watchFor after a read, so that the next read does
	// not wait. Otherwise they are asked every watchIdleEvery, only to have a time to state.
	watchEvery, watchIdleEvery, watchFor = 500 * time.Millisecond, 15 * time.Second, 5 * time.Minute
	// marksEvery is how often a torrent shard is asked at most. A cursor is asked for sooner.
	marksEvery = time.Second
)

// Completeness is part of a reply about a member's totals.
type Completeness struct {
	Delayed   bool  `json:"delayed,omitempty" help:"Whether a torrent shard is down, so that its last announces may be missing until it is back."`
	ThroughMs int64 `json:"complete_through,omitempty" help:"With delayed, the time before which no announce is missing, if this node knows one."`
}

func leastComplete(all []Completeness) (least Completeness) {
	for _, c := range all {
		if c.Delayed && (!least.Delayed || c.ThroughMs < least.ThroughMs) {
			least = c
		}
	}
	return least
}

// OutboxWatch lets reads of a member shard wait for the announces that are still in the outboxes.
// It sends only queries, and has at most one open to each shard.
type OutboxWatch struct {
	caller  fsm.Caller
	layout  fsm.ShardMap
	policy  func() model.Policy
	started time.Time

	// NowMs tells the time that replies state. The default is the system clock.
	NowMs func() int64
	// Store, if set, names the node's data directory. That changes when a fork is set aside, whose batch numbers are not the cluster's.
	Store func() uint64

	mu         sync.Mutex
	store      uint64
	watermarks *pipeline.Watermarks // on the scale of sinceStartMs
	probes     map[fsm.Group]*probe
	readAt     time.Time
	// feedWaitedAt is when the feed last began to wait.
	feedWaitedAt time.Time
}

// probe is the state of the questions to one shard.
type probe struct {
	open    bool
	askedAt time.Time
	// silentSince is when the first question without an answer was asked, or zero.
	silentSince time.Time
	// leaderless is set if the last question failed for want of a leader.
	leaderless bool
}

// down is false for a shard that is only slow. Without a leader a question fails at once, so one that stays open has found one.
func (p *probe) down() bool {
	return p.leaderless && (!p.open || time.Since(p.askedAt) < downShardWait/4)
}

func (p *probe) silent() bool {
	return !p.silentSince.IsZero() && time.Since(p.silentSince) >= silentAfter
}

// NewOutboxWatch returns a watch for a node's Config. Call Run too.
func NewOutboxWatch(caller fsm.Caller, layout fsm.ShardMap, policy func() model.Policy) *OutboxWatch {
	return &OutboxWatch{
		caller: caller, layout: layout, policy: policy, started: time.Now(), readAt: time.Now(),
		watermarks: pipeline.NewWatermarks(layout()), probes: map[fsm.Group]*probe{}, NowMs: func() int64 { return time.Now().UnixMilli() },
	}
}

// probe needs mu.
func (w *OutboxWatch) probe(group fsm.Group) *probe {
	if w.probes[group] == nil {
		w.probes[group] = new(probe)
	}
	return w.probes[group]
}

// sinceStartMs is monotonic, and positive for the start itself.
func (w *OutboxWatch) sinceStartMs(at time.Time) int64 { return 1 + at.Sub(w.started).Milliseconds() }

func (w *OutboxWatch) enabled() bool {
	return w != nil && new(w.policy()).Follows(model.DeliveredThrough)
}

// Run keeps the watch current until ctx ends.
func (w *OutboxWatch) Run(ctx context.Context) {
	for sleep.For(ctx, watchEvery) {
		if w.enabled() {
			w.refresh()
		}
	}
}

func (w *OutboxWatch) refresh() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.forgetOtherStore()
	every := marksEvery
	if time.Since(w.readAt) > watchFor {
		every = watchIdleEvery
	}
	for _, source := range w.layout.TorrentGroups() {
		w.ask(source, every)
	}
	for _, destination := range w.layout.MemberGroups() {
		if w.watermarks.Waits(destination) {
			w.ask(destination, every/4)
		}
	}
}

// forgetOtherStore needs mu.
func (w *OutboxWatch) forgetOtherStore() {
	if w.Store == nil {
		return
	}
	store := w.Store()
	if w.store != 0 && store != w.store {
		w.watermarks = pipeline.NewWatermarks(w.layout())
	}
	w.store = store
}

// ask sends a shard its question, unless one is open or was sent within the gap. It needs mu.
func (w *OutboxWatch) ask(group fsm.Group, gap time.Duration) {
	p, now := w.probe(group), time.Now()
	if p.open || now.Sub(p.askedAt) < gap {
		return
	}
	if p.open, p.askedAt = true, now; p.silentSince.IsZero() {
		p.silentSince = now
	}
	go func() {
		seqs, err := w.query(group)
		w.mu.Lock()
		defer w.mu.Unlock()
		if p.open, p.leaderless = false, errors.Is(err, fsm.ErrNoLeader); err != nil {
			return
		}
		if p.silentSince = (time.Time{}); group.Kind() == fsm.KindTorrent {
			w.watermarks.NoteLayout(w.layout())
			w.watermarks.NoteMarks(group, seqs, w.sinceStartMs(now))
		} else {
			w.watermarks.NoteCursors(group, seqs)
		}
	}()
}

func (w *OutboxWatch) query(group fsm.Group) (outbox.Seqs, error) {
	if group.Kind() == fsm.KindTorrent {
		return torrent.ReadMarks.Call(w.caller, group, &codec.Empty{})
	}
	return ledger.ReadCursors.Call(w.caller, group, &codec.Empty{})
}

// await returns once the member shard has every announce that is over totalsAgeMax old, but for
// those of torrent shards that are down. A nil watch waits for nothing.
func (w *OutboxWatch) await(destination fsm.Group) (Completeness, error) {
	if !w.enabled() {
		return Completeness{}, nil
	}
	for began := time.Now(); ; time.Sleep(catchUpPoll) {
		lag := w.lagOf(destination, began)
		// A shard that was down may be back by now, so it gets a moment to say so.
		switch waited := time.Since(began); {
		case !lag.late():
			return Completeness{}, nil
		case !lag.behind && waited >= downShardWait/2:
			return Completeness{Delayed: true, ThroughMs: lag.throughMs}, nil
		case lag.destinationDown && waited >= downShardWait:
			return Completeness{}, fmt.Errorf("%w: shard %v does not answer", fsm.ErrUnavailable, destination)
		case waited >= catchUpWaitMax:
			return Completeness{}, fmt.Errorf("%w: the totals of shard %v have not caught up with the announces yet", fsm.ErrUnavailable, destination)
		}
	}
}

// state says what the member shard may lack, for a read that goes on in any case. It comes before that read.
func (w *OutboxWatch) state(destination fsm.Group) lag {
	if !w.enabled() {
		return lag{}
	}
	for began := time.Now(); ; time.Sleep(catchUpPoll) {
		if lag := w.lagOf(destination, began); !lag.late() || lag.destinationDown || !w.feedMayWait() {
			return lag
		}
	}
}

func (w *OutboxWatch) feedMayWait() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if time.Since(w.feedWaitedAt) >= feedWaitEvery {
		w.feedWaitedAt = time.Now()
	}
	return time.Since(w.feedWaitedAt) < feedWaitMax
}

// lag is what a member shard lacks of the announces that are over totalsAgeMax old.
type lag struct {
	// behind is set if a torrent shard that serves has yet to deliver some, and sourceDown if one that is down may have.
	behind, sourceDown, destinationDown bool
	// throughMs is the time before which it lacks none, or zero if none is known.
	throughMs int64
}

func (l lag) late() bool { return l.behind || l.sourceDown }

// lagOf is for a read that began at the given time. It asks the shards that the read waits for.
func (w *OutboxWatch) lagOf(destination fsm.Group, began time.Time) (l lag) {
	w.mu.Lock()
	defer w.mu.Unlock()
	unixMs := w.NowMs()
	w.readAt = time.Now()
	nowMs := w.sinceStartMs(w.readAt)
	neededMs, throughMs := max(1, w.sinceStartMs(began.Add(-totalsAgeMax))), nowMs
	layout := w.layout()
	w.watermarks.NoteLayout(layout)
	for _, source := range layout.TorrentGroups() {
		deliveredMs := w.watermarks.Through(source, destination)
		if throughMs = min(throughMs, deliveredMs); deliveredMs >= neededMs {
			continue
		}
		if w.probe(source).down() {
			l.sourceDown = true
			w.ask(source, catchUpPoll)
		} else {
			l.behind = true
			w.ask(source, marksEvery)
		}
	}
	if l.behind && w.watermarks.Waits(destination) {
		w.ask(destination, catchUpPoll)
		l.destinationDown = w.probe(destination).silent()
	}
	if throughMs > 0 {
		l.throughMs = unixMs - (nowMs - throughMs) - 1
	}
	return l
}

// caughtUp comes before a read of what a member's announces have added up to.
func (s *Service) caughtUp(id model.MemberID) (Completeness, error) {
	if _, err := s.Directory.Member(id); err != nil {
		return Completeness{}, err
	}
	return s.Outboxes.await(s.Layout.MemberGroup(id))
}
