package link

import (
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// formerStoreWait is how long a node must have had no link before a data directory
	// that it has replaced is admitted at its address. It outlasts a restart of the current one.
	formerStoreWait = 15 * time.Second
	// A process that is refused for lastingRefusal is reported, until it has not tried for
	// that long. A shorter refusal is usual when a link is replaced, as a dead one takes 2 s to end.
	lastingRefusal = 3 * time.Second
)

// claims is what decides between processes that claim to be one node.
type claims struct {
	pinned uint64
	former []uint64
	// address is where the roster says that the node is.
	address string
	// displaced is the boot of the last process that lost its link to another.
	displaced  uint64
	unlinkedAt time.Time
	probing    *probing

	refusal                    Refusal
	refusedBoot                uint64
	refusedSince, refusedUntil time.Time
}

// Refusal describes a process that is not let in.
type Refusal struct {
	Host string
	// Outdated is true if it lacks this Mesh's feature level, Foreign if it has another Origin, OtherSettings if it has another
	// Genesis, and Waiting if this node has yet to be introduced to it. Otherwise it is a duplicate.
	Outdated, Foreign, OtherSettings, Waiting bool
	// Elsewhere is where a duplicate with a new store listens, if that is not the node's address.
	Elsewhere string
}

// claimsOf needs mu.
func (m *Mesh) claimsOf(node uint64) *claims {
	if m.claims[node] == nil {
		m.claims[node] = &claims{unlinkedAt: time.Now()}
	}
	return m.claims[node]
}

// Pin says where a node is, which store is its own, and which it has replaced.
func (m *Mesh) Pin(node uint64, address string, store uint64, former []uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	known := m.claimsOf(node)
	known.address, known.pinned, known.former = address, store, former
	m.evictReplaced(node)
}

// evictReplaced ends a link that was let in before this node knew better. It needs mu.
func (m *Mesh) evictReplaced(node uint64) {
	known := m.claimsOf(node)
	if p := m.pipe(node); p != nil && known.replaced(p.connection, m.isCurrent()) && p.peer.Address != known.address {
		p.close()
	}
}

// replaced reports whether c leads to a machine that has been replaced. A former store at the node's own
// address is none: it is a disk that was put back, or the machine that the operator has named again.
// A new store at another address is one only by a current roster. An older may lack the successor's address.
func (k *claims) replaced(c *connection, current bool) bool {
	return (slices.Contains(k.former, c.peer.Store) || current && k.newElsewhere(c)) && c.reachedAt != k.address
}

func (k *claims) newElsewhere(c *connection) bool {
	return k.pinned != 0 && c.peer.Store != k.pinned && !slices.Contains(k.former, c.peer.Store) && c.peer.Address != k.address
}

func (k *claims) whyRefused(c *connection) Refusal {
	if k.newElsewhere(c) {
		return Refusal{Elsewhere: c.peer.Address}
	}
	return Refusal{}
}

// admits reports whether c should be the node's link in place of old, which may be nil. The machine at the
// roster's address comes first, and then the pinned store. Otherwise a new process replaces the last, which
// may have died unnoticed, but never gets replaced by it in turn.
func (k *claims) admits(c *connection, old *pipe, current bool) bool {
	former := slices.Contains(k.former, c.peer.Store)
	switch {
	case old == nil:
		return !k.replaced(c, current) && (!former || time.Since(k.unlinkedAt) > formerStoreWait)
	case c.boot == old.boot:
		return c.supersedes(old.connection)
	case (c.peer.Address == k.address) != (old.peer.Address == k.address):
		return c.peer.Address == k.address
	case c.peer.Store != old.peer.Store && (former || c.peer.Store == k.pinned || old.peer.Store == k.pinned):
		return c.peer.Store == k.pinned
	}
	return c.boot != k.displaced
}

func (k *claims) noteRefusal(c *connection, why Refusal) {
	why.Host, _, _ = net.SplitHostPort(c.RemoteAddr().String())
	now := time.Now()
	if now.Sub(k.refusedUntil) > lastingRefusal {
		k.refusedSince = now
	}
	k.refusal, k.refusedBoot, k.refusedUntil = why, c.boot, now
}

// refuse notes why a greeting has failed.
func (m *Mesh) refuse(c *connection, why Refusal) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.claimsOf(c.peer.Node).noteRefusal(c, why)
}

// Refused returns the process, if any, that keeps claiming to be a node and is not let in.
func (m *Mesh) Refused(node uint64) (Refusal, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	k := m.claimsOf(node)
	return k.refusal, k.refusedUntil.Sub(k.refusedSince) > lastingRefusal && time.Since(k.refusedUntil) < lastingRefusal
}

// Level returns the feature level that both ends of every link have.
func (m *Mesh) Level() model.Level {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.level
}

// RaiseLevel ends the links of a lower level. They come back once their far ends have
// raised theirs, which the next greeting makes them do if they can.
func (m *Mesh) RaiseLevel(level model.Level) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if level <= m.level {
		return
	}
	m.level = level
	clear(m.references)
	for _, p := range *m.pipes.Load() {
		p.close()
	}
}

// compareLevels refuses a connection unless both ends greeted with the same level.
func (m *Mesh) compareLevels(c *connection, ours, theirs model.Level) error {
	switch {
	case theirs == ours:
		return nil
	case theirs > ours:
		m.config.Overtaken(theirs)
	default:
		m.refuse(c, Refusal{Outdated: true})
	}
	return fmt.Errorf("node %d is at feature level %d, and this node at %d", c.peer.Node, theirs, ours)
}
