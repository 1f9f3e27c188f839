package link

import (
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// A newcomer is a node without a roster. It cannot know who has been removed, so it takes no peer's word
// for that peer itself. It links with one only after another has introduced it.
//
// A cluster of one node has nobody to do that, and the newcomer's configuration may name nodes that were never admitted. So the
// first node's own word counts, once it has had a current roster for longer than a removed one can, and no other has denied it.

// currentFor is how long a roster counts as current after it last was. It outlasts an election.
const currentFor = 15 * time.Second

// reference is what a greeting says of the other nodes.
type reference struct {
	// current is set if the sender has the roster's latest version, as no removed node can.
	current bool
	removed []uint64
	// currentFor is how long its greetings have said so, from currentSince on. Neither is sent.
	currentSince time.Time
	currentFor   time.Duration
}

func (r *reference) Code(c *codec.Coder) {
	codec.Bool(c, &r.current)
	codec.SliceOf(c, &r.removed, codec.Uint[uint64])
}

// NoteCurrent says that the calls of Pin and Revoke so far are those of the roster's latest version.
func (m *Mesh) NoteCurrent() {
	m.mu.Lock()
	defer m.mu.Unlock()
	wasCurrent := m.isCurrent()
	m.currentAt, m.references = time.Now(), nil
	if !wasCurrent {
		for node := range *m.pipes.Load() {
			m.evictReplaced(node)
		}
	}
}

// isCurrent needs mu.
func (m *Mesh) isCurrent() bool { return time.Since(m.currentAt) < currentFor }

func (m *Mesh) ownReference() (own reference) {
	m.mu.Lock()
	defer m.mu.Unlock()
	own.current = m.isCurrent()
	for node := range m.revoked {
		own.removed = append(own.removed, node)
	}
	return own
}

func (m *Mesh) noteReference(from uint64, given reference) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.references != nil && from != m.config.Identity.Node() {
		if given.currentSince = time.Now(); given.current && m.references[from].current {
			given.currentSince = m.references[from].currentSince
			given.currentFor = time.Since(given.currentSince)
		}
		m.references[from] = given
	}
}

// introduced reports whether this node may link with another. Where no node has a current roster, it takes the word of all that it knows of.
func (m *Mesh) introduced(node uint64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.references == nil || m.pipe(node) != nil {
		return true
	}
	accounted, denied := []uint64{node, m.config.Identity.Node()}, false
	for from, given := range m.references {
		if from == node {
			continue
		}
		denies := slices.Contains(given.removed, node)
		if given.current && !denies {
			return true
		}
		accounted, denied = append(append(accounted, from), given.removed...), denied || denies
	}
	awaited := slices.ContainsFunc(m.config.Referees, func(id uint64) bool { return !slices.Contains(accounted, id) })
	return !denied && (!awaited || node == slices.Min(m.config.Referees) && m.references[node].currentFor > currentFor)
}
