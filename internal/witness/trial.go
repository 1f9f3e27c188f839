package witness

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/sleep"
	"github.com/lanternhold/lanternhold/internal/witness/wire"
)

const (
	trialHold = model.TrialHoldMs * time.Millisecond
	// trialNotice is how long before the reset a caller is told not to redial. Transmission reads twice a second.
	trialNotice = time.Second
	// trialBytesMean is what every request is metered as, so that the machine's status gives no length away.
	trialBytesMean = (2*model.TrialBytesMax - model.TrialBytesMin) / model.TrialSizes
	// trialDialsMax is how often a member is dialled if it answers and then hangs up before any request.
	trialDialsMax = 3
	// utpWaitMax is how long a dial waits for an answer by uTP before it tries TCP. It allows for two lost packets.
	utpWaitMax = 5 * time.Second
)

// trial is the witness's side of one closed audit. It sends the member at most one
// request, whose length only the cluster and this machine know.
//
// It dials first, by uTP and then by TCP, whose socket exposes the length. Only if both fail does it
// open a one-time port, which the cluster names in one reply. Someone who shares the member's address could answer in its place
// there and so learn the length. The port therefore counts every connection for as
// long as the member's own could come, and the cluster wants exactly one. Even so, such a trial convicts nobody.
type trial struct {
	host *Host
	task *task
	self wire.Identity
	// member lists the announcing peer's endpoints.
	member   []netip.AddrPort
	progress *wire.Progress
	// failure is the spool's.
	failure error

	mu      sync.Mutex
	report  model.TrialReport
	reached bool
	// closed is set when the port counts no more, and first takes the one connection that it serves.
	closed bool
	first  chan *wire.Conn
}

func newTrial(host *Host, task *task, torrent *wire.Torrent) *trial {
	t := &trial{
		host: host, task: task, self: newIdentity(torrent), first: make(chan *wire.Conn, 1),
		report: model.TrialReport{Assignment: task.ID, Final: true},
	}
	for _, addr := range task.Dial {
		t.member = append(t.member, unmapped(addr))
	}
	return t
}

// run returns an error only when the spool fails.
func (t *trial) run(ctx context.Context) error {
	m, e := t.host, t.task
	asking, cancel := context.WithTimeout(e.unlisted, time.Duration(e.ToMs-m.clock.nowMs())*time.Millisecond)
	defer cancel()
	complete := true
	if len(t.member) > 0 && e.TakeBytes > 0 && e.TakeBytes <= model.TrialBytesMax {
		takenBytes, err := m.meter.tookFrom(t.member[0], t.self.Torrent, 0)
		t.progress = wire.NewProgress(t.self.Torrent, takenBytes)
		if err == nil && t.draft(model.TrialReport{}) && !t.dial(asking) && asking.Err() == nil {
			complete, err = t.listen(ctx, asking)
		}
		if err := errors.Join(err, t.failure); err != nil {
			return err
		}
	}
	m.meter.ended(e.Kind, len(t.member) > 0, t.reached)
	if !complete {
		t.report.Connections = 0 // it was not counted to the end, so the bet is lost
	}
	err := m.record(e, model.WitnessEvent{Trial: &t.report})
	if t.report.Requested {
		err = errors.Join(err, m.meter.took(e.Kind, trialBytesMean))
	}
	return err
}

// draft keeps the final report that the next process delivers if this one dies, and reports whether it could.
func (t *trial) draft(report model.TrialReport) bool {
	report.Assignment, report.Final = t.task.ID, true
	t.failure = errors.Join(t.failure, t.host.spool.Draft(t.task.ID, t.task.line(model.WitnessEvent{Trial: &report})))
	return t.failure == nil
}

// dial reports whether the member answered.
func (t *trial) dial(asking context.Context) bool {
	for range trialDialsMax {
		conn := t.connect(asking)
		if conn == nil {
			return false
		}
		t.reached = true
		t.ask(asking, conn)
		if t.report.Requested || !sleep.For(asking, firstRedial) {
			t.report.Dialled = t.report.Requested
			break
		}
	}
	return true
}

// connect tries the member's endpoints in order. All together get three fifths of the
// time that the member would have to call, which leaves time to be named in its next reply.
func (t *trial) connect(asking context.Context) *wire.Conn {
	own := t.host.addresses.Load()
	endpoints := slices.DeleteFunc(slices.Clone(t.member), func(to netip.AddrPort) bool { return !dialable(own[familyOf(to.Addr())].local, to) })
	for _, to := range endpoints {
		self := t.self
		self.Listen = netip.AddrPortFrom(own[familyOf(to.Addr())].local, 0)
		timeout := t.connectTime() * 3 / 5 / time.Duration(len(endpoints))
		dial := func(ctx context.Context, self wire.Identity, to netip.AddrPort) (*wire.Conn, error) {
			return wire.DialSmall(ctx, self, to, min(timeout/3, utpWaitMax))
		}
		conn, err := t.host.turns.dial(asking, timeout, dial, self, to)
		t.host.meter.dialled(to.Addr(), err == nil)
		t.host.meter.noteAccepted(to, err)
		if err == nil {
			return conn
		}
	}
	return nil
}

func (t *trial) connectTime() time.Duration {
	return time.Duration(t.task.ConnectMs) * time.Millisecond
}

// ask sends the request once the member has unchoked us, and resets the connection.
func (t *trial) ask(asking context.Context, conn *wire.Conn) {
	defer conn.Reset()
	conn.Allowance = wire.NewAllowance(t.self.Torrent, 0)
	request, err := conn.PrepareRequest(asking, t.progress, t.task.Seed)
	t.mu.Lock()
	called := t.report.Connections > 0
	t.mu.Unlock()
	// The draft counts no connection, since a crash would leave that count unfinished.
	if err != nil || !t.draft(model.TrialReport{Requested: true, Dialled: !called, Concealed: conn.Concealed()}) {
		return
	}
	t.mu.Lock()
	t.report.Requested, t.report.Concealed = true, conn.Concealed()
	t.mu.Unlock()
	// The time of the reset depends on nothing that happens after this, not even on a failure to send.
	notice, hold := time.After(trialHold-trialNotice), time.After(trialHold)
	_ = request.Send(t.task.TakeBytes)
	if called {
		<-notice
		conn.PreventRedial()
	}
	<-hold
}

// listen opens the one-time port and serves its first connection. The report is not
// complete if the machine stopped while a second one could still have come.
func (t *trial) listen(ctx, asking context.Context) (complete bool, _ error) {
	endpoints, closePorts := t.openPorts(ctx)
	defer closePorts()
	if len(endpoints) == 0 {
		return true, nil
	}
	if err := t.host.record(t.task, model.WitnessEvent{Trial: &model.TrialReport{Assignment: t.task.ID, Ports: endpoints}}); err != nil {
		return false, err
	}
	if !t.draft(model.TrialReport{}) { // in place of the one that the event has ended
		return false, nil
	}
	select {
	case <-asking.Done():
		t.host.meter.awaitedCall(t.member[0].Addr(), false)
		return true, nil
	case conn := <-t.first:
		t.reached = true
		t.host.meter.awaitedCall(t.member[0].Addr(), true)
		countedUntil := time.Now().Add(t.connectTime() + model.TrialClockSlackMs*time.Millisecond)
		t.ask(asking, conn)
		return !t.report.Requested || sleep.For(ctx, time.Until(countedUntil)), nil
	}
}

// openPorts listens in each family that the member has announced from.
func (t *trial) openPorts(ctx context.Context) (endpoints []netip.AddrPort, closePorts func()) {
	var ports []*wire.Port
	for f, own := range t.host.addresses.Load() {
		if !own.local.IsValid() || !slices.ContainsFunc(t.member, func(m netip.AddrPort) bool { return familyOf(m.Addr()) == family(f) }) {
			continue
		}
		port, endpoint, err := own.listen(func(addr netip.AddrPort) (*wire.Port, error) {
			return wire.ListenSmall(addr, t.isMember, &t.host.throttle)
		})
		if err != nil {
			t.host.log.Warn("cannot open a port for a closed audit", "problem", err)
			continue
		}
		port.Serve(ctx, t.swarms, t.accept)
		ports, endpoints = append(ports, port), append(endpoints, endpoint)
	}
	return endpoints, func() {
		t.mu.Lock()
		t.closed = true
		t.mu.Unlock()
		if len(t.first) > 0 {
			(<-t.first).Reset()
		}
		for _, port := range ports {
			port.Close()
		}
	}
}

func (t *trial) isMember(addr netip.Addr) bool {
	return slices.ContainsFunc(t.member, func(endpoint netip.AddrPort) bool { return endpoint.Addr() == addr })
}

func (t *trial) swarms(caller netip.Addr) []wire.Identity {
	if !t.isMember(caller) {
		return nil
	}
	return []wire.Identity{t.self}
}

// accept counts a connection, and passes on only the first.
func (t *trial) accept(conn *wire.Conn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.closed {
		t.report.Connections++
	}
	if t.closed || t.report.Connections > 1 {
		conn.Reset()
		return
	}
	t.report.ConnectedAtMs = t.host.clock.nowMs()
	t.first <- conn
}
