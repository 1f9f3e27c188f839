package simulate

import (
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// blockHeadBytes is the framing of a block, which some clients count as upload.
const blockHeadBytes = 13

// trial is a closed audit from the witness's side. Its one request is too small for the
// steps in which other bytes flow, so it is timed by itself.
type trial struct {
	task model.Task
	// visitor is the witness as the swarm's hooks see it. It never joins the swarm.
	visitor *peer
	report  model.TrialReport
	// port is the one-time port, once a dial has failed.
	port netip.AddrPort
	// withdrawn is set once the cluster no longer lists the task, or says that it has ended.
	withdrawn bool
}

// beginTrial dials the member and, if that fails, opens a one-time port.
func (w *world) beginTrial(v *witness, s *swarm, task *model.Task) *trial {
	t := &trial{task: *task, visitor: &peer{member: v.host, swarm: s, session: &session{closed: true}}}
	if t.report.Assignment, t.withdrawn = task.ID, task.HasEnded(); t.withdrawn {
		return t
	}
	w.after(max(0, task.ToMs-w.nowMs), func() { w.endIfIdle(t) })
	for _, addr := range task.Dial {
		if remote := s.listening[addr]; addr.Addr().Is4() && remote != nil && !w.firewalled && t.meets(remote) {
			t.report.Dialled = true
			w.awaitUnchoke(t, remote)
			return t
		}
	}
	for t.port = netip.AddrPortFrom(v.host.addr.Addr(), 0); t.port.Port() == 0 || w.trialPorts[t.port] != nil; {
		t.port = netip.AddrPortFrom(t.port.Addr(), uint16(w.between(10_000, 65_536)))
	}
	w.trialPorts[t.port] = t
	w.sendTrialReport(t, &model.TrialReport{Assignment: task.ID, Ports: []netip.AddrPort{t.port}})
	return t
}

// meets reports whether a peer would keep a connection with the witness.
func (t *trial) meets(p *peer) bool {
	return p.running && len(p.links) < linksMax && (p.refuses == nil || !p.refuses(p, t.visitor))
}

// callTrial connects a peer to a one-time port.
func (w *world) callTrial(t *trial, p *peer) {
	announced := func(addr netip.AddrPort) bool { return addr.Addr() == p.addr.Addr() }
	if p.swarm != t.visitor.swarm || !slices.ContainsFunc(t.task.Dial, announced) || w.firewalled || !t.meets(p) {
		return
	}
	t.report.Connections++
	if t.report.Connections == 1 {
		t.report.ConnectedAtMs = w.nowMs
		w.awaitUnchoke(t, p)
	}
}

// awaitUnchoke sends the request when the peer gets round to the witness.
func (w *world) awaitUnchoke(t *trial, p *peer) {
	*t.visitor.witness.connectedAtMs = w.nowMs
	if p.chokes != nil && p.chokes(p, t.visitor) || p.got < p.swarm.PieceLength {
		return
	}
	waitMs := w.between(100, 10*second)
	if len(p.unchoked) >= p.client.slotsPerTorrent {
		waitMs = w.between(rotationMs, turnMsMax)
	}
	run := p.run
	w.after(waitMs, func() {
		if t.report.Final || t.withdrawn || !p.running || p.run != run || w.over() {
			return
		}
		t.report.Requested, t.report.Concealed = true, t.report.Dialled && !p.client.tcpOnly
		w.serveTrial(t, p)
		w.after(max(model.TrialHoldMs, t.report.ConnectedAtMs+t.task.ConnectMs+model.TrialClockSlackMs-w.nowMs), func() { w.endTrial(t) })
	})
}

func (w *world) serveTrial(t *trial, p *peer) {
	bytes := t.task.TakeBytes
	if asks := t.visitor.witness.asks; asks != nil {
		bytes = asks(p, bytes)
	}
	w.movedBytes, w.witnessBytes = w.movedBytes+bytes, w.witnessBytes+bytes
	p.run.real.toWitnesses += bytes
	p.run.real.uploaded += bytes
	if p.client.countsBlockHeads && bytes < blockBytes {
		p.run.real.uploaded += blockHeadBytes
	}
	if p.serves != nil {
		p.serves(p, bytes)
	}
}

// endIfIdle ends a trial that has sent no request, and now never will.
func (w *world) endIfIdle(t *trial) {
	if !t.report.Requested {
		w.endTrial(t)
	}
}

func (w *world) endTrial(t *trial) {
	if t.report.Final {
		return
	}
	t.report.Final = true
	delete(w.trialPorts, t.port)
	w.sendTrialReport(t, new(t.report))
}

func (w *world) sendTrialReport(t *trial, report *model.TrialReport) {
	event := t.visitor.witnessEvent()
	event.Trial = report
	v := t.visitor.witness
	for _, withholds := range v.withholds {
		if report.Final && withholds(t, event) {
			return
		}
	}
	if !v.silent {
		w.spool(event, w.network.reports)
	}
}
