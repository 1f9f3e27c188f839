package simulate

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/trace"
)

const (
	witnessesPerMachine = 16
	witnessMbit         = 100
	// watchMs is the longest that a chance witness stays.
	watchMs = 2 * hour
	// reportsPerInterval is how often a witness reports.
	reportsPerInterval = 6
	// allowedPieces is what libtorrent lets a choked newcomer fetch, and
	// newcomerPieces how many a peer may have and still be one.
	allowedPieces  = 5
	newcomerPieces = 10
)

// witnessRange holds every witness machine, so a blocklist or a cheat can know them all.
var witnessRange = netip.MustParsePrefix("198.18.0.0/16")

// witness is what a host has that makes it one. It stores no payload, and so serves nobody.
type witness struct {
	host    *member
	name    string
	machine model.MachineID
	seqs    map[*swarm]uint64
	// edits, if set, falsifies what it reports of a peer.
	edits func(*model.Sighting)
	// asks, if set, returns what it really requests in a trial. silent keeps it from reporting one.
	asks   func(p *peer, drawn int64) int64
	silent bool
	// Each of withholds may keep back a trial's final report, to be spooled later or never.
	withholds []func(*trial, model.WitnessEvent) bool
}

// stay is a witness's time in one swarm.
type stay struct {
	untilMs, reportedMs int64
	sightings           []*sighting
	nextPiece           uint32
	// closed is set in a closed audit.
	closed bool
	probe  bool
	// forged goes into the next report.
	forged []model.Sighting
}

// sighting is what a witness has had from one connection since its last report.
type sighting struct {
	model.Sighting
	link       *link
	allowance  int64 // the bytes that it may still fetch while choked
	unverified int64 // of the piece in progress
}

// hire adds witness machines until there are this many.
func (w *world) hire(machines int) {
	for machine := len(w.witnesses)/witnessesPerMachine + 1; machine <= machines; machine++ {
		ip := witnessRange.Addr().As4()
		binary.BigEndian.PutUint16(ip[2:], uint16(machine))
		for i := range witnessesPerMachine {
			host := &member{
				client: &clients[0], reachable: true, downBytesPerMs: witnessMbit * bytesPerMsPerMbit,
				addr: netip.AddrPortFrom(netip.AddrFrom4(ip), uint16(6881+i)),
			}
			host.witness = &witness{
				host: host, name: fmt.Sprintf("m%d-w%d", machine, i+1),
				machine: model.MachineID(machine), seqs: map[*swarm]uint64{},
			}
			w.witnesses = append(w.witnesses, host.witness)
		}
	}
}

// watch sends a free witness to download a torrent like anyone else.
func (w *world) watch(s *swarm) {
	first := w.random.IntN(max(1, len(w.witnesses)))
	for i := range w.witnesses {
		p := w.visit(w.witnesses[(first+i)%len(w.witnesses)], s, w.nowMs+watchMs, s.Size, 0)
		if p == nil {
			continue
		}
		for _, place := range w.random.Perm(len(s.peers))[:min(len(s.peers), numWant)] {
			w.dial(p, s.peers[place].addr)
		}
		return
	}
}

// visit begins a stay, unless the witness is in the swarm already.
func (w *world) visit(v *witness, s *swarm, untilMs, takeBytes int64, assignment uint64) *peer {
	p := w.add(v.host, s)
	if p == nil {
		return nil
	}
	p.stay = &stay{untilMs: untilMs, reportedMs: w.nowMs}
	p.wants = min(takeBytes, s.Size)
	w.start(p, restarts)
	w.stays = append(w.stays, p)
	event := p.witnessEvent()
	event.Join = &model.WitnessJoin{PeerID: p.run.id, Addr: p.addr, Assignment: assignment}
	w.spool(event, faults{})
	return p
}

func (p *peer) witnessEvent() model.WitnessEvent {
	return model.WitnessEvent{Machine: p.witness.machine, Witness: p.witness.name, InfoHash: p.swarm.InfoHash}
}

// spool sends an event, and keeps it for as long as the tracker is down.
func (w *world) spool(event model.WitnessEvent, f faults) {
	if w.network.down {
		w.after(w.stepMs, func() { w.spool(event, f) })
		return
	}
	w.transmit(f, func() { w.record(trace.WitnessLine(w.nowMs, event)) })
}

// sight starts the record of a link to a witness.
func (w *world) sight(l *link, dialed bool) {
	remote, pieceLength := l.from, l.to.swarm.PieceLength
	l.sighting = &sighting{link: l, Sighting: model.Sighting{PeerID: remote.run.id, Addr: remote.addr, Checked: true}}
	if remote.client.libtorrent {
		w.fill(l.sighting.PeerID[len(remote.client.prefix):])
		if l.to.got < newcomerPieces*pieceLength {
			// The allowance names its pieces, and a leecher has only some of them.
			l.sighting.allowance = allowedPieces * remote.got / remote.swarm.Size * pieceLength
		}
	}
	// A peer that dials in names its listening port only in an extended handshake.
	if !dialed && w.chance(0.3) {
		l.sighting.Addr = netip.AddrPortFrom(remote.addr.Addr(), 0)
	}
	l.to.stay.sightings = append(l.to.stay.sightings, l.sighting)
	if l.to.probes() {
		w.awaitProbe(l)
	}
}

// observe times the witness's connections over one step, and uses their allowances.
func (w *world) observe(p *peer) {
	for _, own := range p.links {
		l := own.back
		if p.probes() || !p.wantsFrom(l.from) {
			continue
		}
		l.sighting.WantedMs += w.openMs(l)
		if l.unchoked {
			l.sighting.UnchokedMs += w.openMs(l)
		} else if l.sighting.allowance > 0 && l.servable() {
			w.open(l, float64(l.sighting.allowance))
		}
	}
}

func (s *sighting) receive(bytes int64, unchoked bool) {
	if !unchoked {
		s.allowance -= bytes
	}
	s.Received += bytes
	stay, pieceLength := s.link.to.stay, s.link.to.swarm.PieceLength
	for s.unverified += bytes; s.unverified >= pieceLength; s.unverified -= pieceLength {
		s.Pieces = append(s.Pieces, stay.nextPiece)
		stay.nextPiece++
	}
}

// tend reports when it is time to, and returns whether the witness stays on.
func (w *world) tend(p *peer) bool {
	final := p.got >= p.wants || w.nowMs+w.stepMs > p.stay.untilMs || w.over()
	if !final && w.nowMs-p.stay.reportedMs < w.IntervalMs/reportsPerInterval {
		return true
	}
	p.witness.seqs[p.swarm]++
	event := p.witnessEvent()
	event.Report = &model.WitnessReport{
		Seq: p.witness.seqs[p.swarm], Period: model.Period{FromMs: p.stay.reportedMs, ToMs: w.nowMs}, Final: final,
	}
	event.Report.Peers, p.stay.forged, p.stay.reportedMs = p.stay.forged, nil, w.nowMs
	p.stay.sightings = slices.DeleteFunc(p.stay.sightings, func(s *sighting) bool {
		// Flows are fluid, but the wire carries whole blocks.
		unfinished := s.Received % blockBytes
		s.Received -= unfinished
		if p.witness.edits != nil {
			p.witness.edits(&s.Sighting)
		}
		event.Report.Peers = append(event.Report.Peers, s.Sighting)
		s.Sighting = model.Sighting{PeerID: s.PeerID, Addr: s.Addr, Checked: true, Received: unfinished}
		return s.link.closed
	})
	w.spool(event, w.network.reports)
	if final {
		w.leave(p)
	}
	return !final
}
