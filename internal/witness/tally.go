package witness

import (
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/witness/wire"
)

// stepMax is the most that one step adds to a wait. A connection takes a step twice
// a second, so a longer one means that this machine stalled, and not the remote.
const stepMax = 2 * time.Second

// tally is what one connection has shown since it was last collected.
type tally struct {
	conn *wire.Conn
	// remote is the endpoint under which the meter keeps what this connection takes.
	remote netip.AddrPort
	probe  *probe
	// arrived tells the session that there is payload or the result of a hash check to draft.
	arrived chan<- struct{}
	// named is set if the session has a port of its own. Any remote that it denies has called there.
	named func(netip.AddrPort) bool

	mu               sync.Mutex
	received, failed int64
	pieces           []uint32
	wanted, unchoked time.Duration
	waiting          wire.Wait
	since            time.Time
	ended            bool
}

// Payload implements wire.Observer.
func (t *tally) Payload(bytes int) {
	t.probe.noteBlock()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.received += int64(bytes)
	t.askForDraft()
}

func (t *tally) askForDraft() {
	select {
	case t.arrived <- struct{}{}:
	default:
	}
}

// Piece implements wire.Observer.
func (t *tally) Piece(index uint, verified bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if verified {
		t.pieces = append(t.pieces, uint32(index))
	} else {
		t.failed++
	}
	t.askForDraft()
}

// wait notes what the connection waits for from now on.
func (t *tally) wait(waiting wire.Wait) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.advance()
	t.waiting = waiting
}

func (t *tally) end() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.advance()
	t.waiting, t.ended = wire.WaitNothing, true
}

func (t *tally) advance() {
	now := time.Now()
	elapsed := min(now.Sub(t.since), stepMax)
	if t.waiting != wire.WaitNothing {
		t.wanted += elapsed
	}
	if t.waiting == wire.WaitData {
		t.unchoked += elapsed
	}
	t.since = now
}

// moveTo adds the tally to a peer observation and clears it. It reports whether the
// connection has ended.
func (t *tally) moveTo(peerObservation *model.PeerObservation) (ended bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.advance()
	peerObservation.Received += t.received
	peerObservation.Failed += t.failed
	peerObservation.Pieces = append(peerObservation.Pieces, t.pieces...)
	peerObservation.WantedMs += t.wanted.Milliseconds()
	peerObservation.UnchokedMs += t.unchoked.Milliseconds()
	t.received, t.failed, t.pieces, t.wanted, t.unchoked = 0, 0, nil, t.wanted%time.Millisecond, t.unchoked%time.Millisecond
	return t.ended
}

// peerObservations is a report in the making, with one peer observation for each remote.
type peerObservations struct {
	peers []model.PeerObservation
	index map[remote]int
}

// remote is matched by endpoint where the port is known, because some clients draw
// a new peer id for each connection.
type remote struct {
	addr   netip.AddrPort
	peerID model.PeerID
}

// collect clears the tallies into the peer observations, calls took for each that has new
// payload, and returns those that go on.
func (s *peerObservations) collect(tallies []*tally, took func(remote netip.AddrPort, bytes int64)) []*tally {
	if s.index == nil {
		s.index = map[remote]int{}
	}
	return slices.DeleteFunc(tallies, func(t *tally) bool {
		key := remote{addr: t.conn.Remote()}
		if t.named != nil && !t.named(key.addr) {
			key.addr = model.Anywhere(key.addr.Addr())
		}
		if key.addr.Port() == 0 {
			key.peerID = t.conn.PeerID
		}
		i, known := s.index[key]
		if !known {
			i, s.index[key] = len(s.peers), len(s.peers)
			s.peers = append(s.peers, model.PeerObservation{PeerID: t.conn.PeerID, Addr: key.addr, Checked: true})
		}
		before := s.peers[i].Received
		ended := t.moveTo(&s.peers[i])
		if added := s.peers[i].Received - before; added > 0 {
			took(t.remote, added)
		}
		return ended
	})
}

// over returns the peer observations for a period of the given length.
func (s *peerObservations) over(spanMs int64) []model.PeerObservation {
	peers := slices.Clone(s.peers)
	for i := range peers { // two connections to one remote can overlap
		peers[i].WantedMs = min(peers[i].WantedMs, spanMs)
		peers[i].UnchokedMs = min(peers[i].UnchokedMs, spanMs)
	}
	return peers
}
