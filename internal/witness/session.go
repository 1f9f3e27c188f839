package witness

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/witness/wire"
)

const (
	// PeerIDPrefix and clientName are a common client's, so that a witness does not
	// stand out in a peer list.
	PeerIDPrefix, clientName = "-qB4520-", "qBittorrent/4.5.2"
	// A session spends its last eighth, up to drainMax, on leaving.
	drainMax = 10 * time.Second
	// overtimeIntervals is how long past its time a session may go on to finish the pieces
	// that it has begun. Part of a piece cannot be checked, and so proves nothing.
	overtimeIntervals = 2
	// closedAuditBlocksInFlight keeps all that broken connections can lose under the
	// 256 KiB that a closed audit of feature level 1 allows for our own error.
	closedAuditBlocksInFlight = 14
	// stepEvery is how often a session dials the endpoints that are due.
	stepEvery = 250 * time.Millisecond
	// draftRestPerByte is chosen. A draft repeats the whole report, and this keeps a session's under 1 MB a second.
	draftRestPerByte = time.Microsecond
)

// session is one witness's visit to one swarm, from its join to its final report.
type session struct {
	host     *Host
	task     *task
	self     wire.Identity
	needs    *wire.Needs
	inFlight *semaphore.Weighted // nil unless the audit is closed
	probe    *probe              // nil unless it is one
	storage  *storageTry         // likewise
	// asking ends when dials and requests must, and cut when connections must.
	asking, cut        context.Context
	stopAsking, cutNow context.CancelFunc
	talks              sync.WaitGroup
	// arrived has a value while a tally awaits its draft. What comes during one draft shares the next.
	arrived chan struct{}
	// callersBytes is the payload that has come over incoming connections.
	callersBytes atomic.Int64

	mu         sync.Mutex
	endpoints  map[netip.AddrPort]*endpoint
	hosts      map[netip.Addr]bool // hostOf each endpoint
	tallies    []*tally
	challenges challenges
	// guests lists the other hosts whose datagrams a session that invites has heard.
	guests []netip.Addr
	// seen is what the next report holds so far.
	seen peerObservations
	// open counts connections and dials, and connections does so by address.
	open             int
	connections      map[netip.Addr]int
	reached, leaving bool
	// allowances has one for each wire.HostOf that has called.
	allowances map[netip.Addr]*wire.Allowance
	// takeBytes is what the session may ask for. paidBytes is the payload that the month has room for, of which
	// the meter still holds reservedBytes, and payloadBytes is what has come.
	takeBytes, paidBytes, reservedBytes, payloadBytes int64
	// failure is a connection's error from the spool.
	failure error

	// Only run's goroutine uses these. A session keeps its own time from its start, so
	// that no change of clock can tear it.
	began      time.Time
	beganMs    int64
	seq        uint64
	reportedMs int64
	// hindered and cutOff are set at its end.
	hindered, cutOff bool
}

func newIdentity(torrent *wire.Torrent) wire.Identity {
	return wire.Identity{Torrent: torrent, PeerID: model.PeerID([]byte(PeerIDPrefix + rand.Text())), Client: clientName}
}

func newSession(host *Host, task *task, torrent *wire.Torrent, takeBytes int64) *session {
	s := &session{
		host: host, task: task, self: newIdentity(torrent),
		needs: wire.NewNeeds(torrent, takeBytes, task.Seed), takeBytes: wire.Quota(torrent, takeBytes), paidBytes: wire.Quota(torrent, takeBytes), reservedBytes: takeBytes,
		allowances: map[netip.Addr]*wire.Allowance{}, arrived: make(chan struct{}, 1),
		endpoints: map[netip.AddrPort]*endpoint{}, hosts: map[netip.Addr]bool{}, connections: map[netip.Addr]int{},
	}
	switch task.Kind {
	case model.AuditClosed:
		s.inFlight = semaphore.NewWeighted(closedAuditBlocksInFlight)
	case model.AuditProbe:
		s.probe = newProbe()
	case model.AuditStorage:
		s.storage = &storageTry{session: s, piece: wire.NewStoredPiece(torrent, task.Seed, task.Partial)}
	}
	s.began, s.beganMs = time.Now(), host.clock.nowMs()
	s.reportedMs = s.beganMs
	// Numbering each session from 1 tells the shard that no report came before the
	// first, whatever the two clocks say. It tells sessions apart by their periods.
	s.seq = 1
	s.asking, s.stopAsking = context.WithCancel(context.Background())
	s.cut, s.cutNow = context.WithCancel(context.Background())
	s.learn(&task.Task)
	return s
}

// identity returns who the session is to the remotes of one family.
func (s *session) identity(f family) wire.Identity {
	self, port := s.self, s.task.listener.port(f)
	self.Listen = netip.AddrPortFrom(port.local, port.public.Port())
	return self
}

// listedAt returns the endpoint for peer lists, in the family that most of the task's peers have.
func (s *session) listedAt() netip.AddrPort {
	var peers [families]int
	for _, addr := range s.task.Dial {
		peers[familyOf(addr.Addr())]++
	}
	wanted := ipv4
	if peers[ipv6] > peers[ipv4] {
		wanted = ipv6
	}
	if endpoint := s.task.listener.endpoint(wanted); endpoint.IsValid() {
		return endpoint
	}
	return s.task.Addr // the machine has just lost its address
}

// join spools the join. A tour joins in each family, since its members are not known yet, and so does
// an invitation, which has a port in each family that its member announces from.
func (s *session) join() (err error) {
	addrs := []netip.AddrPort{s.listedAt()}
	if other := s.task.listener.port(1 - familyOf(addrs[0].Addr())); (s.task.IsTour() || s.task.invites) && other.Port != nil {
		addrs = append(addrs, other.public)
	}
	for i := 0; i < len(addrs) && err == nil; i++ {
		err = s.host.record(s.task, model.WitnessEvent{Join: &model.WitnessJoin{PeerID: s.self.PeerID, Addr: addrs[i], Assignment: s.task.ID}})
	}
	return err
}

// run joins the swarm, and stays until the witness has taken its bytes, its time is
// up or ctx ends. Then it drains its connections and spools the final report.
func (s *session) run(ctx context.Context) error {
	defer func() { s.host.meter.release(s.reservedBytes) }()
	length := time.Duration(s.task.ToMs-s.reportedMs) * time.Millisecond
	drain := min(length/8, drainMax)
	err := s.join()
	if err == nil {
		s.probe.pay(ctx, s.task.budget, s.takeBytes, length-drain)
		err = s.watch(ctx, length-drain-time.Since(s.began))
	}
	s.beginNothing()
	if err == nil && s.task.Kind != model.AuditClosed && s.probe == nil {
		err = s.watch(ctx, overtimeIntervals*s.host.interval())
	}
	if s.probe != nil && ctx.Err() == nil {
		drain = probeDrain
	}
	err = errors.Join(err, s.leaveDrafting(drain))
	s.hindered, s.cutOff = s.wasHindered(ctx.Err() != nil), s.wasCutOff(ctx)
	s.host.meter.ended(s.task.Kind, len(s.task.Dial) > 0 && !s.hindered, s.reached)
	if err != nil {
		return err
	}
	return s.report(true)
}

// watch runs the session until it needs nothing more, or for the given time.
func (s *session) watch(ctx context.Context, length time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, length)
	defer cancel()
	every := s.host.reportEvery()
	steps, reports := time.Tick(stepEvery), time.NewTicker(every)
	for {
		if wanted := s.host.reportEvery(); wanted != every {
			every = wanted
			reports.Reset(every)
		}
		var err error
		select {
		case <-ctx.Done():
			return nil
		case <-s.needs.Done():
			return nil
		case <-s.cut.Done():
			return nil
		default:
			s.dialDue()
		}
		select {
		case <-ctx.Done():
		case <-s.needs.Done():
		case <-s.probe.over():
			return nil
		case latest := <-s.task.lists:
			s.learn(&latest)
		case <-steps:
		case <-s.arrived:
			err = s.draft()
		case <-reports.C:
			err = s.report(false)
		}
		if err != nil {
			return err
		}
	}
}

// longestDrain is how long a connection that has ended is given to deliver what is on its way.
func (s *session) longestDrain() time.Duration {
	if s.probe != nil {
		return probeDrain
	}
	return drainMax
}

// beginNothing lets the session start no more pieces or connections.
func (s *session) beginNothing() {
	s.needs.Stop()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.leaving = true
}

// leaveDrafting keeps drafting while the session leaves, which takes a probe up to half a minute.
func (s *session) leaveDrafting(drain time.Duration) (failure error) {
	left := make(chan struct{})
	go func() {
		defer close(left)
		s.leave(drain)
	}()
	for {
		select {
		case <-left:
			return failure
		case <-s.arrived:
			failure = cmp.Or(failure, s.draft())
		}
	}
}

// leave gives the pieces in progress half of the time to finish, and the remotes
// the other half to send what they have already counted and close.
func (s *session) leave(drain time.Duration) {
	defer s.cutNow()
	defer time.AfterFunc(drain, s.cutNow).Stop()
	select {
	case <-s.needs.Done():
	case <-s.probe.over():
	case <-s.cut.Done():
	case <-time.After(min(drain, drainMax) / 2):
	}
	s.stopAsking()
	s.talks.Wait()
}

// collect brings the next report up to date, and meters the payload that is new in it.
func (s *session) collect(final bool) (report *model.WitnessReport, err error) {
	period := model.Period{FromMs: s.reportedMs, ToMs: max(s.reportedMs+1, s.beganMs+time.Since(s.began).Milliseconds())}
	s.mu.Lock()
	defer s.mu.Unlock()
	err = s.failure
	var newBytes int64
	s.tallies = s.seen.collect(s.tallies, func(remote netip.AddrPort, bytes int64) {
		_, failure := s.host.meter.tookFrom(remote, s.self.Torrent, bytes)
		newBytes, err = newBytes+bytes, errors.Join(err, failure)
	})
	if newBytes > 0 {
		err = errors.Join(err, s.host.meter.took(s.task.Kind, newBytes))
		used := min(newBytes, s.reservedBytes)
		s.host.meter.release(used)
		s.reservedBytes -= used
	}
	report = &model.WitnessReport{Seq: s.seq, Period: period, Final: final, Hindered: s.hindered, CutOff: s.cutOff, Peers: s.seen.over(period.LengthMs())}
	s.probe.time(report)
	return report, err
}

// draft keeps what has come so far, for the next process to deliver if this one dies.
func (s *session) draft() error {
	report, err := s.collect(false)
	if err != nil {
		return err
	}
	line := s.task.line(model.WitnessEvent{Report: report})
	defer time.Sleep(min(stepEvery, time.Duration(len(line))*draftRestPerByte))
	return s.host.spool.Draft(s.task.ID, line)
}

func (s *session) report(final bool) error {
	report, err := s.collect(final)
	if err != nil {
		return err
	}
	s.mu.Lock()
	s.seen = peerObservations{}
	s.mu.Unlock()
	s.probe.reported(report)
	s.seq, s.reportedMs = s.seq+1, report.ToMs
	return s.host.record(s.task, model.WitnessEvent{Report: report})
}
