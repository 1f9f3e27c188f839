package swarm

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"net/http"
	"net/netip"
	"slices"
	"sync"

	"golang.org/x/time/rate"

	"github.com/lanternhold/lanternhold/internal/cheat"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/offline/truth"
	"github.com/lanternhold/lanternhold/internal/witness/wire"
)

// engine is the part of a member's client that moves bytes.
type engine interface {
	// join starts a transfer, which ends with alive.
	join(alive context.Context, visit Visit) (transfer, error)
	close()
}

// transfer is an engine's work on one torrent.
type transfer interface {
	identity() wire.Identity
	counters() counters
	// completed is closed once it has every piece.
	completed() <-chan struct{}
	// meet passes on a peer list. Nothing moves before the first, since an unknown
	// peer's first announce is only a base.
	meet([]netip.AddrPort)
	// drain waits, once the transfer has ended, until its counters have stopped.
	drain()
}

// counters are a transfer's true totals, in bytes.
type counters struct{ sent, toWitnesses, received, left int64 }

// member is a running client, with one port and one uplink for all its torrents.
type member struct {
	*Member
	role
	engine  engine
	passkey func() model.Passkey
	http    *http.Client

	mu    sync.Mutex
	truth truth.Member
	// liedIn counts the swarms in which it has invented bytes.
	liedIn int
	// counts has the last reply on each torrent, if it cheats.
	counts map[*Content]cheat.Counts
}

func newMember(planned *Member, passkey func() model.Passkey, addr netip.AddrPort, retry retryRule) (m *member, err error) {
	m = &member{
		Member: planned, role: roles[planned.Role], passkey: passkey, http: httpFrom(addr.Addr(), retry.timeout),
		truth: truth.Member{Member: planned.ID, Role: planned.Role, Ring: planned.Ring},
	}
	if m.invents == nil {
		m.truth.Role, m.truth.Case = truth.Honest, planned.Role
	}
	uplink := rate.NewLimiter(rate.Limit(planned.UplinkBytesPerSec), max(wire.BlockBytes, int(planned.UplinkBytesPerSec/20)))
	if m.anacrolix {
		m.engine, err = newStockEngine(addr, uplink)
	} else {
		m.engine, err = newLightEngine(m.role, planned.Reachable, addr, uplink)
	}
	if err != nil {
		return nil, fmt.Errorf("listen: %w", err)
	}
	return m, nil
}

func (m *member) noteCounts(content *Content, counts cheat.Counts) {
	if m.invents == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.counts == nil {
		m.counts = map[*Content]cheat.Counts{}
	}
	m.counts[content] = counts
}

func (m *member) library() iter.Seq[cheat.Counts] {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Values(slices.Collect(maps.Values(m.counts)))
}

// addToTruth adds an acknowledged announce to the truth.
func (m *member) addToTruth(sent, invented int64, firstLieHere bool, nowMs int64) {
	const swarmsCounted = 10
	m.mu.Lock()
	defer m.mu.Unlock()
	m.truth.TrueUploaded += sent
	m.truth.ClaimedUploaded += sent + invented
	if !firstLieHere {
		return
	}
	switch m.liedIn++; m.liedIn {
	case 1:
		m.truth.FirstLieAtMs = nowMs
	case swarmsCounted:
		m.truth.TenthSwarmAtMs = nowMs
	}
}
