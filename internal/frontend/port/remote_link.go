package port

import (
	"errors"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

const (
	// Silence is counted in heartbeats, and not by the clock, so that a pause of this process is not held against the node.
	beatsUntilUnready, beatsUntilLost = 5, 15
	// remoteAnswerMax is within the 10 s in which every request is answered.
	remoteAnswerMax = 9500 * time.Millisecond
	// The two clocks are taken to differ by at most one part in driftParts. NTP slews each by half of that at most.
	driftParts = 1000
)

// RemoteLink is the port's end of a link to a node.
//
// Each request that Send takes is finished, rerouted or handed to lost, once. nodeAhead is never more than the
// node's clock is ahead of this one, so a request never seems younger there than it is, however long it travels.
type RemoteLink struct {
	// Reroute, if set before Run, is offered each request that the node has refused while it was unready. It must not block.
	Reroute func(*Exchange) (taken bool)

	conn   net.Conn
	lost   func(*Exchange)
	origin time.Time
	wake   chan struct{}

	mu                       sync.Mutex
	state                    NodeState // Unlinked before the node's first batch, and after the end
	unanswered               map[uint64]*Exchange
	lastID                   uint64
	unsent                   codec.Coder
	nodeAhead, heardAt, trip time.Duration
	silentBeats              int
}

// NewRemoteLink returns a link that takes requests once Run has heard from the node. lost gets those
// that will have no reply, which the node may or may not have acted on. It must not block.
func NewRemoteLink(conn net.Conn, lost func(*Exchange)) *RemoteLink {
	return &RemoteLink{conn: conn, lost: lost, origin: time.Now(), wake: make(chan struct{}, 1), unanswered: map[uint64]*Exchange{}}
}

// State returns what the node last said, and the round trip to it or how long its heartbeat is overdue.
func (l *RemoteLink) State() (state NodeState, trip time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if state = l.state; l.silentBeats >= beatsUntilUnready {
		state.Health = min(state.Health, Unready)
	}
	return state, max(l.trip, time.Duration(l.silentBeats-2)*heartbeatEvery)
}

// Send passes a request on, unless the link is down or full. It never blocks.
func (l *RemoteLink) Send(x *Exchange) (taken bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	full := len(l.unanswered) >= remoteRequestsMax || len(l.unsent.Buffer()) >= batchBytesMax/2
	if full || l.state.Health == Unlinked {
		return false
	}
	l.lastID++
	l.unanswered[l.lastID] = x
	x.codeRequest(&l.unsent, &l.lastID, new(x.Arrived.Sub(l.origin)+l.nodeAhead))
	codec.Addr(&l.unsent, &x.Via.Addr)
	l.wakeWriter()
	return true
}

func (l *RemoteLink) wakeWriter() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// Run keeps the link until it fails, closes it, and returns why.
func (l *RemoteLink) Run() error {
	ended, stop := make(chan error, 3), make(chan struct{})
	var running sync.WaitGroup
	running.Go(func() { ended <- readBatches(l.conn, l.receive) })
	running.Go(func() { ended <- l.write(stop) })
	running.Go(func() { ended <- l.watch(stop) })
	err := <-ended
	close(stop)
	_ = l.conn.Close()
	running.Wait()
	l.mu.Lock()
	l.state = NodeState{}
	l.mu.Unlock()
	l.giveUp(func(*Exchange) bool { return true })
	return err
}

func (l *RemoteLink) write(stop <-chan struct{}) error {
	w := batchWriter{to: l.conn}
	for {
		select {
		case <-l.wake:
		case <-stop:
			return nil
		}
		w.begin()
		(&remoteRequestsHeader{time.Since(l.origin)}).Code(&w.Coder)
		l.mu.Lock()
		codec.Fixed(&w.Coder, l.unsent.Buffer())
		l.unsent = codec.Encoder(l.unsent.Buffer()[:0])
		l.mu.Unlock()
		if err := w.send(); err != nil {
			return err
		}
	}
}

func (l *RemoteLink) watch(stop <-chan struct{}) error {
	for {
		select {
		case <-time.After(heartbeatEvery):
		case <-stop:
			return nil
		}
		l.wakeWriter()
		l.mu.Lock()
		l.silentBeats++
		silent := l.silentBeats >= beatsUntilLost
		l.mu.Unlock()
		if silent {
			return errors.New("the node is silent")
		}
		oldest := time.Now().Add(-remoteAnswerMax)
		l.giveUp(func(x *Exchange) bool { return x.WaitingSince().Before(oldest) })
	}
}

func (l *RemoteLink) giveUp(on func(*Exchange) bool) {
	var lost []*Exchange
	l.mu.Lock()
	for id, x := range l.unanswered {
		if on(x) {
			lost = append(lost, x)
			delete(l.unanswered, id)
		}
	}
	l.mu.Unlock()
	for _, x := range lost {
		l.lost(x)
	}
}

func (l *RemoteLink) receive(c *codec.Coder) {
	var header remoteRepliesHeader
	if header.Code(c); c.Err() == nil {
		l.note(&header)
	}
	var reply relayedReply
	for more(c) {
		if reply.Code(c); c.Err() != nil {
			return
		}
		l.mu.Lock()
		x := l.unanswered[reply.id]
		delete(l.unanswered, reply.id)
		l.mu.Unlock()
		cutOff := reply.status == http.StatusServiceUnavailable && header.Health == Unready && !reply.limited
		if x != nil && (!cutOff || l.Reroute == nil || !l.Reroute(x)) {
			reply.copyTo(x)
			x.Finish(reply.status)
		}
	}
}

func (l *RemoteLink) note(header *remoteRepliesHeader) {
	now := time.Since(l.origin)
	l.mu.Lock()
	defer l.mu.Unlock()
	// Every batch gives a lower bound, and the one that came fastest gives the best.
	ahead := header.sentAt - now
	if l.state.Health != Unlinked {
		ahead = max(ahead, l.nodeAhead-(now-l.heardAt)/driftParts)
	}
	if header.echo != 0 {
		l.trip = now - header.echo
		// The echo gives an upper bound. A lower one above it means that a clock has stood still, as a paused machine's may.
		if ahead > header.sentAt-header.echo {
			ahead = header.sentAt - now
		}
	}
	l.state, l.nodeAhead, l.heardAt, l.silentBeats = header.NodeState, ahead, now, 0
}
