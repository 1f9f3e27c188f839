package swarm

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"github.com/lanternhold/lanternhold/internal/cheat"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

// visit plays one member's time on one torrent. Announces outlast ctx until
// lastCall ends, so that the truth and the tracker agree on the final counters.
func (s *stage) visit(ctx, lastCall context.Context, m *member, visit Visit) error {
	if !sleep.For(ctx, time.Until(s.Start.Add(visit.JoinAt))) {
		return nil
	}
	alive, leave := context.WithCancel(ctx)
	defer leave()
	t, err := m.engine.join(alive, visit)
	if err != nil {
		return err
	}
	a := &announcer{stage: s, member: m, visit: visit, transfer: t, random: rand.New(rand.NewPCG(visit.Content.Seed, uint64(m.ID)))}
	crashes := m.crashes && visit.Content.Fresh
	if crashes {
		defer time.AfterFunc(time.Duration(a.random.Float64()*float64(s.plan.Duration)/4), leave).Stop()
	}
	completion := t.completed()
	if visit.Seeding {
		completion = nil
	}
	ok := a.announce(lastCall, model.EventStarted)
	for ok && alive.Err() == nil {
		select {
		case <-alive.Done():
		case <-completion:
			completion = nil
			s.completed.Add(1)
			ok = a.announce(lastCall, model.EventCompleted)
		case <-time.After(cmp.Or(visit.AnnounceEvery, a.interval)):
			ok = a.announce(lastCall, model.EventNone)
		}
	}
	leave()
	t.drain()
	if ok && !crashes && sleep.For(lastCall, rand.N(s.leavingSpread())) {
		a.announce(lastCall, model.EventStopped)
	}
	return nil
}

// announcer turns one transfer's counters into claims, and records those that the
// tracker acknowledges.
type announcer struct {
	stage    *stage
	member   *member
	visit    Visit
	transfer transfer
	random   *rand.Rand
	metAt    time.Time // when the transfer was last given a peer list

	// These are as of the last acknowledged announce.
	at       time.Time
	last     counters
	invented int64
	interval time.Duration
	counts   cheat.Counts
	memory   cheat.Memory
}

// announce reports whether the tracker acknowledged before ctx ended.
func (a *announcer) announce(ctx context.Context, event model.Event) bool {
	m, self, now := a.member, a.transfer.identity(), time.Now()
	totals := a.transfer.counters()
	sent, invented := totals.sent-a.last.sent, int64(0)
	if m.invents != nil && event != model.EventStarted {
		content := a.visit.Content
		invented = max(0, m.invents(&cheat.Span{
			Ms: now.Sub(a.at).Milliseconds(), Uploaded: sent, Downloaded: totals.received - a.last.received,
			ToWitnesses: totals.toWitnesses - a.last.toWitnesses, Size: content.Size, PieceLength: self.Torrent.PieceLength,
			Fresh:  content.Fresh && now.Sub(a.stage.Start)-a.visit.JoinAt < freshIntervals*a.interval,
			Counts: a.counts, Library: m.library(), BytesPerMs: float64(m.UplinkBytesPerSec) / 1000, Memory: &a.memory, Random: a.random,
		}))
	}
	claim := model.Announce{
		InfoHash: self.Torrent.InfoHash, PeerID: self.PeerID, Addr: self.Listen, Event: event,
		Uploaded: totals.sent + a.invented + invented, Downloaded: totals.received, Left: totals.left,
	}
	if m.reportsDownloads {
		claim.Downloaded += a.invented + invented
	}
	if m.hidesDownloads {
		claim.Downloaded = 0
	}
	if m.hidesProgress && !a.visit.Seeding {
		claim.Left = a.visit.Content.Size
	}
	if m.tool != nil {
		m.tool.Edit(&claim, a.visit.Content.Size, &a.memory)
	}
	latency := a.stage.record.Quiet
	if a.visit.AnnounceEvery > 0 {
		latency = a.stage.record.Storm
	}
	reply, err := a.stage.tracker.announce(ctx, m, &claim, latency)
	if err != nil {
		a.stage.unanswered.Add(1)
		return false
	}
	m.addToTruth(sent, invented, invented > 0 && a.invented == 0, now.UnixMilli())
	a.stage.moved.Add(sent)
	a.at, a.last, a.invented = now, totals, a.invented+invented
	a.interval = time.Duration(reply.IntervalSec) * time.Second
	a.counts = cheat.Counts{Seeders: reply.Seeders, Leechers: reply.Leechers, OtherLeechers: reply.Leechers - min(claim.Left, 1)}
	m.noteCounts(a.visit.Content, a.counts)
	// An impatient seeder would otherwise dial the last few leechers without pause.
	if totals.left > 0 || now.Sub(a.metAt) > a.interval*3/4 {
		a.metAt = now
		a.transfer.meet(reply.peers())
	}
	return true
}
