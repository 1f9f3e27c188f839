package torrent

import (
	"encoding/binary"
	"math/bits"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/machine"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

func checkTrial(a *model.Assignment) error {
	switch {
	case a.Number == 0:
		return machine.Refuse(machine.Invalid, "number must be positive")
	case a.TakeBytes < model.TrialBytesMin || a.TakeBytes > model.TrialBytesMax || bits.OnesCount64(uint64(a.TakeBytes)) != 1:
		return machine.Refuse(machine.Invalid, "take_bytes must be a power of two from %d to %d", model.TrialBytesMin, model.TrialBytesMax)
	}
	return nil
}

func checkTrialReport(report *model.TrialReport) error {
	switch {
	case report.Final != (len(report.Ports) == 0):
		return machine.Refuse(machine.Invalid, "a trial report is either final or has ports")
	case len(report.Ports) > model.TrialPortsMax:
		return machine.Refuse(machine.Invalid, "ports may have at most %d endpoints", model.TrialPortsMax)
	case slices.ContainsFunc(report.Ports, func(port netip.AddrPort) bool { return !port.IsValid() || port.Port() == 0 }):
		return machine.Refuse(machine.Invalid, "ports must each have an IP address and a port")
	case report.Connections < 0 || report.ConnectedAtMs < 0:
		return machine.Refuse(machine.Invalid, "connections and connected_at must not be negative")
	}
	return nil
}

// assignTrial records a closed audit, and reports whether it stands.
func (s *Shard) assignTrial(a *model.Assignment) bool {
	sw := s.swarmOf(a.InfoHash)
	latest := sw.latestPeer(a.Member)
	var seeder window.TrialPeer
	if latest != nil && latest.role == roleSeeder && !s.refusesHost(sw, a.Machine) {
		seeder = trialPeer{shard: s, swarm: sw, peer: latest}
	}
	stands := sw.openBook().AssignTrial(a, seeder, s.scene(sw, a.Member), &s.clock, &s.policy)
	if stands {
		s.noteAssigned(a.Machine)
	}
	s.watch(sw)
	return stands
}

func (s *Shard) reportTrial(event *model.WitnessEvent) {
	sw := s.changing(event.InfoHash)
	if sw == nil || sw.book == nil {
		return
	}
	for i, port := range event.Trial.Ports {
		event.Trial.Ports[i] = unmapped(port)
	}
	sw.book.ReportTrial(event, &s.clock, &s.policy)
	s.reschedule(sw)
}

// hear follows an announce in the swarm's audits, and leaves in the scratch what a trial
// adds to its reply.
func (s *Shard) hear(sw *swarm, self int32, a *model.Announce, heard window.Heard) {
	s.scratch.trial = window.TrialReply{}
	heard.Stopped = a.Event == model.EventStopped
	if sw.watched {
		sw.book.Hear(heard, s.clock.NowMs)
	}
	if sw.book == nil || !sw.book.Tries(a.Member, s.clock.NowMs) {
		return
	}
	p, addr := &sw.peers[self], unmapped(a.Addr)
	s.scratch.trial = sw.book.HearTrial(&window.TrialAnnounce{
		Heard: heard, Addr: addr, Seeds: p.role == roleSeeder, Peer: trialPeer{s, sw, p, addr},
	}, &s.clock, &s.policy)
	s.reschedule(sw)
}

func unmapped(addr netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(addr.Addr().Unmap(), addr.Port())
}

// trialPeer implements window.TrialPeer.
type trialPeer struct {
	shard     *Shard
	swarm     *swarm
	peer      *peer
	announced netip.AddrPort // if it is announcing now
}

func (t trialPeer) HeardAtMs() int64 { return t.peer.heardAtMs }

func (t trialPeer) Endpoints() []netip.AddrPort {
	endpoints := t.swarm.appendAddrs(nil, t.peer)
	if slices.Index(endpoints, t.announced) > 0 {
		slices.Reverse(endpoints)
	}
	return endpoints
}

func (t trialPeer) Shares(endpoints []netip.AddrPort) bool {
	sw, sinceMs := t.swarm, t.shard.clock.Ago(2*window.ListedMs(&t.shard.policy))
	var others [2]netip.AddrPort
	for _, endpoint := range endpoints {
		raw := endpoint.Addr().As16()
		wanted := tagOf(raw[:])
		for i, tags := range sw.tagged() {
			if tags.v4 != wanted && tags.v6 != wanted {
				continue
			}
			p := &sw.peers[i]
			if p.member != t.peer.member && p.heardAtMs >= sinceMs && slices.Contains(sw.appendAddrs(others[:0], p), endpoint) {
				return true
			}
		}
	}
	return false
}

func (t trialPeer) Contested(sinceMs int64) bool {
	scene := t.shard.scene(t.swarm, t.peer.member)
	scene.AnnouncedAtMs = sinceMs
	return t.swarm.book.Contested(t.peer.member, scene)
}

// nameTrialPort puts a witness's one-time port first in the peer list, where a client
// that dials only a few finds it. Its peer id is made up from the port.
func (t *scratch) nameTrialPort(withIDs bool) {
	if port := t.trial.Port; port.IsValid() {
		var id model.PeerID
		binary.BigEndian.PutUint64(id[12:], model.Mix(uint64(port.Port())))
		var e endpoints
		e.hear(port, 0, 0)
		t.add(&e, &id, withIDs)
	}
}
