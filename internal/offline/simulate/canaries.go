package simulate

import (
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/canary"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/trace"
)

const (
	canaryPorts, firstCanaryPort = 64, 7000
	// deafOneIn downloads call no canary. Canaries saw 95% of real clients' pieces.
	deafOneIn = 20
)

// canaries has the witness machines run them. It needs an Auditor.
func canaries(w *world) {
	if _, audited := w.tracker.(*auditor); !audited || w.canaryCalls != nil {
		return
	}
	w.canaryCalls = map[canaryCall]bool{}
	var offer func()
	offer = func() {
		for crew := range slices.Chunk(w.witnesses, witnessesPerHost) {
			ports := model.CanaryPorts{Host: crew[0].hostID, Seed: w.random.Uint64N(model.AssignmentIDMax)}
			for port := range uint16(canaryPorts) {
				ports.Endpoints = append(ports.Endpoints, netip.AddrPortFrom(crew[0].host.addr.Addr(), firstCanaryPort+port))
			}
			if !w.network.down {
				w.record(&trace.Line{Type: trace.TypeCanaryPorts, AtMs: w.nowMs, CanaryPorts: &ports})
			}
		}
		w.after(2*canary.OfferEveryMs(w.IntervalMs), offer)
	}
	w.after(0, offer)
}

// canaryCall is an open connection.
type canaryCall struct {
	run      *run
	endpoint netip.AddrPort
}

func (w *world) isCanary(addr netip.AddrPort) bool {
	return w.canaryCalls != nil && witnessRange.Contains(addr.Addr()) && addr.Port()-firstCanaryPort < canaryPorts
}

// callCanary reports the peer's pieces for as long as its connection lasts.
func (w *world) callCanary(p *peer, endpoint netip.AddrPort) {
	machine := w.witnesses[slices.IndexFunc(w.witnesses, func(v *witness) bool { return v.host.addr.Addr() == endpoint.Addr() })]
	call := canaryCall{p.run, endpoint}
	blocked := p.refuses != nil && p.refuses(p, &peer{member: machine.host, swarm: p.swarm, session: new(session)})
	if blocked || w.canaryCalls[call] || model.Mix(uint64(p.addedMs))%deafOneIn == 0 {
		return
	}
	w.canaryCalls[call] = true
	pieces := func() int64 { return p.got - p.got%p.swarm.PieceLength }
	sighting := model.Sighting{
		Host: machine.hostID, InfoHash: p.swarm.InfoHash, Endpoint: endpoint, Caller: p.addr.Addr(),
		Period: model.Period{FromMs: w.nowMs, ToMs: w.nowMs}, FirstBytes: pieces(), LastBytes: pieces(),
	}
	var reported model.Sighting
	var follow func()
	follow = func() {
		open := p.running && p.run == call.run && p.addr.Addr() == sighting.Caller
		if open && pieces() > sighting.LastBytes {
			sighting.LastBytes, sighting.ToMs = pieces(), w.nowMs
		}
		if sighting != reported && !w.network.down {
			reported = sighting
			w.record(&trace.Line{Type: trace.TypeSighting, AtMs: w.nowMs, Sighting: &reported})
		}
		if open && !p.complete() || sighting != reported {
			w.after(w.stepMs, follow)
		} else {
			delete(w.canaryCalls, call)
		}
	}
	w.after(w.stepMs, follow)
}
