package witness

import (
	"context"
	"crypto/rand"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/trace"
	"github.com/lanternhold/lanternhold/internal/witness/wire"
)

const (
	// PeerIDPrefix is a common client's, so that a witness does not stand out in a
	// peer list.
	PeerIDPrefix = "-qB4520-"
	// A stay spends its last eighth, up to drainMax, on leaving.
	drainMax = 10 * time.Second
	// closedAuditBlocksInFlight keeps all that broken connections can lose under the
	// 256 KiB that a closed audit allows for our own error.
	closedAuditBlocksInFlight = 14
	// dialCheckEvery is how often a stay looks for endpoints that are due a dial.
	dialCheckEvery = 250 * time.Millisecond
)

// stay is one witness's visit to one swarm, from its join to its final report.
type stay struct {
	machine  *Machine
	errand   *errand
	self     wire.Identity
	needs    *wire.Needs
	inFlight *semaphore.Weighted // nil unless the audit is closed
	// asking ends when dials and requests must, and cut when connections must.
	asking, cut        context.Context
	stopAsking, cutNow context.CancelFunc
	talks              sync.WaitGroup

	mu        sync.Mutex
	endpoints map[netip.AddrPort]*endpoint
	hosts     map[netip.Addr]bool // hostOf each endpoint
	tallies   []*tally
	// open counts connections and dials, and connections does so by address.
	open        int
	connections map[netip.Addr]int
	leaving     bool

	// Only run's goroutine uses these. A stay keeps its own time from its start, so
	// that no change of clock can tear it.
	began      time.Time
	beganMs    int64
	seq        uint64
	reportedMs int64
}

func newStay(machine *Machine, errand *errand, torrent *wire.Torrent, listen netip.AddrPort) *stay {
	s := &stay{
		machine: machine, errand: errand,
		self:      wire.Identity{Torrent: torrent, PeerID: model.PeerID([]byte(PeerIDPrefix + rand.Text())), Listen: listen},
		needs:     wire.NewNeeds(torrent, errand.TakeBytes, errand.Seed),
		endpoints: map[netip.AddrPort]*endpoint{}, hosts: map[netip.Addr]bool{}, connections: map[netip.Addr]int{},
	}
	if errand.Kind == model.AuditClosed {
		s.inFlight = semaphore.NewWeighted(closedAuditBlocksInFlight)
	}
	s.began, s.beganMs = time.Now(), machine.clock.nowMs()
	s.reportedMs = s.beganMs
	// Numbering each stay from 1 tells the shard that no report came before the
	// first, whatever the two clocks say. It tells stays apart by their periods.
	s.seq = 1
	s.asking, s.stopAsking = context.WithCancel(context.Background())
	s.cut, s.cutNow = context.WithCancel(context.Background())
	return s
}

// run joins the swarm, and stays until the witness has taken its bytes, its time is
// up or ctx ends. Then it drains its connections and spools the final report.
func (s *stay) run(ctx context.Context, advertised netip.AddrPort) error {
	length := time.Duration(s.errand.ToMs-s.reportedMs) * time.Millisecond
	drain := min(length/8, drainMax)
	ctx, cancel := context.WithTimeout(ctx, length-drain)
	defer cancel()
	err := s.record(model.WitnessEvent{Join: &model.WitnessJoin{PeerID: s.self.PeerID, Addr: advertised, Assignment: s.errand.ID}})
	if err == nil {
		err = s.watch(ctx)
	}
	s.leave(drain)
	if err != nil {
		return err
	}
	return s.report(true)
}

func (s *stay) watch(ctx context.Context) error {
	dials := time.NewTicker(dialCheckEvery)
	defer dials.Stop()
	reports := time.NewTicker(s.machine.reportEvery())
	defer reports.Stop()
	for {
		s.dialDue()
		select {
		case <-ctx.Done():
			return nil
		case <-s.needs.Done():
			return nil
		case addrs := <-s.errand.dial:
			s.learn(addrs)
		case <-dials.C:
		case <-reports.C:
			if err := s.report(false); err != nil {
				return err
			}
		}
	}
}

// leave gives the pieces in progress half of the time to finish, and the remotes
// the other half to send what they have already counted and close.
func (s *stay) leave(drain time.Duration) {
	defer s.cutNow()
	defer time.AfterFunc(drain, s.cutNow).Stop()
	s.needs.Stop()
	s.mu.Lock()
	s.leaving = true
	s.mu.Unlock()
	select {
	case <-s.needs.Done():
	case <-time.After(drain / 2):
	}
	s.stopAsking()
	s.talks.Wait()
}

func (s *stay) report(final bool) error {
	period := model.Period{FromMs: s.reportedMs, ToMs: max(s.reportedMs+1, s.beganMs+time.Since(s.began).Milliseconds())}
	report := &model.WitnessReport{Seq: s.seq, Period: period, Final: final}
	s.mu.Lock()
	report.Peers, s.tallies = sightings(s.tallies, period.LengthMs())
	s.mu.Unlock()
	s.seq, s.reportedMs = s.seq+1, period.ToMs
	return s.record(model.WitnessEvent{Report: report})
}

func (s *stay) record(event model.WitnessEvent) error {
	event.Witness, event.InfoHash = s.errand.Witness, s.errand.InfoHash
	return s.machine.spool.Add(trace.Append(nil, trace.WitnessLine(0, event)))
}
