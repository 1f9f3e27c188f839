package link

import (
	"time"

	"github.com/lanternhold/lanternhold/internal/sleep"
)

// A link works whichever end has made it, so a node that nobody can dial looks well. But snapshots take connections of
// their own, so it could not be rebuilt. Each node therefore dials the nodes that it is linked with, at the roster's addresses.

const (
	// probeEvery is the pause after a node has answered, and probeAgainAfter that after it has not.
	probeEvery      = 5 * time.Second
	probeAgainAfter = 500 * time.Millisecond
	// probeTick is how soon a new link or address is tried.
	probeTick = 50 * time.Millisecond
	// failuresToReport in a row outlast a restart, or a moment with too many handshakes.
	failuresToReport = 2
)

// probing is what is known of one address of one process.
type probing struct {
	address  string
	boot     uint64
	answered bool
	failures int
	dueAt    time.Time
	underWay bool
}

// KeepProbing runs until the Mesh is closed. It waits while allowed is false.
func (m *Mesh) KeepProbing(allowed func() bool) {
	m.running.Go(func() {
		for sleep.For(m.ctx, probeTick) {
			if allowed() {
				m.startProbes()
			}
		}
	})
}

func (m *Mesh) startProbes() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for node, p := range *m.pipes.Load() {
		k := m.claimsOf(node)
		if k.address == "" {
			continue
		}
		if !k.probed(p) {
			k.probing = &probing{address: k.address, boot: p.boot}
		}
		if state := k.probing; !state.underWay && !time.Now().Before(state.dueAt) {
			state.underWay = true
			m.running.Go(func() { m.probe(node, p, state) })
		}
	}
}

func (k *claims) probed(p *pipe) bool {
	return k.probing != nil && k.probing.address == k.address && k.probing.boot == p.boot
}

func (m *Mesh) probe(node uint64, p *pipe, state *probing) {
	c, err := m.dial(m.ctx, state.address, purposeProbe)
	if err == nil {
		c.close()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	state.underWay, state.dueAt = false, time.Now().Add(probeAgainAfter)
	switch {
	case err == nil && c.peer.Node == node && c.boot == p.boot:
		state.answered, state.failures, state.dueAt = true, 0, time.Now().Add(probeEvery)
	case m.pipe(node) == p: // Otherwise the whole link has broken, which shows anyway.
		state.failures++
	}
}

// Undialled returns the linked nodes that are not known to answer, as themselves, at their addresses in the roster.
// Its value is true for one that has failed to, and false for one that is still being tried.
func (m *Mesh) Undialled() (nodes map[uint64]bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for node, p := range *m.pipes.Load() {
		k := m.claimsOf(node)
		failed := k.probed(p) && k.probing.failures >= failuresToReport
		if k.address != "" && (failed || !k.probed(p) || !k.probing.answered) {
			if nodes == nil {
				nodes = map[uint64]bool{}
			}
			nodes[node] = failed
		}
	}
	return nodes
}

// OwnAddressOf returns where a linked node says that it listens, or nothing.
func (m *Mesh) OwnAddressOf(node uint64) string {
	if p := m.pipe(node); p != nil {
		return p.peer.Address
	}
	return ""
}
