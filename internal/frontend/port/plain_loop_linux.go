package port

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternhold/lanternhold/internal/frontend/fetch"
	"github.com/lanternhold/lanternhold/internal/frontend/socket"
)

const (
	// gatherTime is a busy loop's nap. What gathers in it also reaches the replicated log together.
	gatherTime = time.Millisecond
	// There is a loop for each core. More than plainLoopsMax would outrun any cluster.
	plainLoopsMax = 16
	// plainAcceptsMax bounds one turn's accepting, so that a flood leaves time for replies.
	plainAcceptsMax = 256
	// surplusMax is how many more a turn takes to have them refused. A refusal costs a third of an acknowledgement,
	// so a port that answered every client would serve none at three times its load. See journal/bounded-surplus.md.
	surplusMax = plainAcceptsMax
	// owedMax bounds how long a loop goes on with a backlog before the rest of the process goes first. It is chosen.
	owedMax = 50 * time.Millisecond
	// helpsFrom is how many connections a turn must find for another loop than the first to go on accepting.
	helpsFrom = 8
)

// plainLoop serves the requests of a plain port that arrive whole and one at a time, which nearly all do.
// Any other makes its connection a stream, but only until the next such request: a proxy's connections last
// for days, so all of them would end up as streams. That takes no more than being accepted ahead of the first
// request, as connections are that a proxy opens beforehand, or in a burst after a stall.
type plainLoop struct {
	*loop
	// keepers are the first half of the ring. Only they keep connections, so that their turns are longer and fewer.
	keepers []*loop
	// nextKeeper is the place among them of the loop that got the last kept connection.
	nextKeeper int
	kept       keptConnections
	// received has what a turn has read. It is all handled afterwards, since each system
	// call pushes the parser's and the handler's code out of the processor's cache.
	received []*Exchange

	// owed is how long the loop last gave way, less its turns since. It goes on meanwhile, so work that does not
	// yield leaves it half of a processor, and refusing a flood takes no more.
	owed           time.Duration
	helps, stopped bool
	// Nothing that is unread came before these times, on a watched connection and to the listener.
	keptEmptyAt, listenerEmptyAt time.Time
	expiredAt                    time.Time // for the first loop
}

func newPlainLoop(ring []*loop, own *loop) worker {
	return &plainLoop{loop: own, keepers: ring[:max(1, len(ring)/2)]}
}

func (l *plainLoop) stopAccepting() { l.stopped = true }

func (l *plainLoop) turn() {
	began := time.Now()
	finished, rung := l.finished()
	for batch := range slices.Chunk(finished, fetch.BatchMax) {
		l.fetchFinished(batch)
		for _, x := range batch {
			l.send(x, began)
		}
	}
	polledAt, knocked := time.Now(), false
	ready, all := l.poller.Ready(l.events[:])
	for batch := range slices.Chunk(ready, fetch.BatchMax) {
		l.fetchReady(batch)
		for _, event := range batch {
			if k := l.kept.of(int(event.Fd)); k != nil {
				l.readKept(k, event.Events)
			} else {
				knocked = true
			}
		}
	}
	if all {
		l.keptEmptyAt = polledAt
	}
	accepted, errno := 0, unix.EAGAIN
	if (knocked || l.helps || rung) && !l.stopped {
		accepted, errno = l.acceptAll()
	} else if all && l.first {
		l.listenerEmptyAt = polledAt
	}
	if l.first {
		l.keepHouse(began, errno != unix.EAGAIN)
	}
	for batch := range slices.Chunk(l.received, PreparedMax) {
		l.handle(batch)
	}
	taken := len(l.received)
	clear(l.received)
	l.received, l.helps = l.received[:0], !l.first && accepted >= helpsFrom
	ended := time.Now()
	if accepted >= helpsFrom && ended.Sub(began) > gatherTime && !l.next.first {
		l.next.ring()
	}
	leftSome := errno == 0 || !all
	if l.owed -= ended.Sub(began); !leftSome {
		l.owed = 0
	}
	switch underWay := l.server.connections.active(); {
	case l.owed > 0:
	case leftSome:
		l.timer.Sleep(0)
		l.owed = min(time.Since(ended), owedMax)
	// A lone client that sends one request after another should not wait for naps.
	case errno != unix.EAGAIN, taken > 1, taken == 1 && underWay > len(l.keepers):
		l.timer.Sleep(gatherTime)
	default:
		l.park()
	}
}

func (l *plainLoop) fetchFinished(batch []*Exchange) {
	for _, x := range batch {
		fetch.Value(x)
	}
	for _, x := range batch {
		x.FetchBody()
		l.kept.fetch(x.socket)
	}
}

// fetchReady also fetches the exchanges that the requests will be read into.
func (l *plainLoop) fetchReady(batch []unix.EpollEvent) {
	for _, event := range batch {
		l.kept.fetch(int(event.Fd))
	}
	next := l.free[max(0, len(l.free)-len(batch)):]
	for _, x := range next {
		fetch.Value(x)
	}
	for _, x := range next {
		fetch.Bytes(x.in[:min(cap(x.in), usualBytes)])
	}
}

// keepHouse closes idle connections, and says whether the port is backlogged.
func (l *plainLoop) keepHouse(now time.Time, leftSome bool) {
	l.server.backlogged.Store(l.server.backlog.note(now, leftSome))
	if now.Sub(l.expiredAt) >= parkMax {
		l.expiredAt = now
		l.server.connections.evictBefore(now.Add(-IdleTimeout))
	}
}

// acceptAll is accept for a turn's share, and then for the surplus. That keeps room in the kernel's queue,
// which cannot tell a `stopped` from any other request.
func (l *plainLoop) acceptAll() (accepted int, errno unix.Errno) {
	if accepted, errno = l.accept(plainAcceptsMax, false); errno != 0 {
		return accepted, errno
	}
	waiting, limit := socket.Backlog(l.listener)
	surplus, errno := l.accept(min(surplusMax, l.server.backlog.surplus(time.Now(), waiting, limit)), true)
	return accepted + surplus, errno
}

// accept returns how many connections it has taken, and why no more. That is zero if it has all that it wants.
func (l *plainLoop) accept(wanted int, surplus bool) (accepted int, _ unix.Errno) {
	for lookedAt := time.Now(); accepted < wanted; {
		fd, remote, errno := l.server.take(l.listener)
		if errno == unix.ECONNABORTED {
			continue
		}
		if errno == unix.EAGAIN {
			l.listenerEmptyAt = lookedAt
		}
		if errno != 0 {
			return accepted, errno
		}
		x := l.newExchange(remote)
		x.Surplus = surplus
		x.readSocket(fd) // a stream meets any error again
		accepted, lookedAt = accepted+1, x.Arrived
		l.receive(fd, x, l.listenerEmptyAt)
	}
	return accepted, 0
}

func (x *Exchange) readSocket(fd int) (errno unix.Errno) {
	x.readOnce(func(p []byte) (n int) {
		n, errno = socket.Read(fd, p)
		return n
	})
	return errno
}

func (l *plainLoop) readKept(k *keptConnection, events uint32) {
	if k.answering {
		l.unwatch(k.fd)
		return
	}
	x := l.newExchange(k.remote)
	x.opening, x.preface, x.Via = false, k.preface, k.via
	if x.readSocket(k.fd) == unix.EAGAIN && len(x.in) == 0 {
		l.recycle(x)
		return
	}
	if evicted := !l.server.connections.stopWaiting(&k.waiter); evicted || len(x.in) == 0 {
		l.closeKept(k, x)
		return
	}
	var emptyAt time.Time
	if k.watched {
		emptyAt = l.keptEmptyAt
	}
	k.answering, k.watched = true, true
	if events != unix.EPOLLIN || len(x.in) == min(cap(x.in), HeadBytesMax) {
		l.unwatch(k.fd) // More bytes or the end may be left, and only joining the set anew has that reported.
	}
	l.receive(k.fd, x, emptyAt)
}

// receive takes what was read of a request, all of which came after emptyAt.
func (l *plainLoop) receive(fd int, x *Exchange, emptyAt time.Time) {
	if x.Arrived.Sub(emptyAt) >= shortestUnread {
		x.Delay = unreadFor(fd)
	}
	x.socket, l.received = fd, append(l.received, x)
}

func (l *plainLoop) handle(batch []*Exchange) {
	s, lone := l.server, batch[:0]
	for _, x := range batch {
		if !s.isLone(x.socket, x) {
			go l.lend(x).serve()
			continue
		}
		x.replies, lone = &l.replies, append(lone, x)
		if x.keepAlive && l.kept.of(x.socket) == nil {
			x.replies = l.chooseKeeper()
		}
	}
	if s.config.Prepare != nil {
		s.config.Prepare(lone)
	}
	for _, x := range lone {
		s.handler(x)
	}
}

// chooseKeeper spreads a proxy's connections out. The loop that sends a reply keeps its connection.
func (l *plainLoop) chooseKeeper() *replies {
	l.nextKeeper = (l.nextKeeper + 1) % len(l.keepers)
	return &l.keepers[l.nextKeeper].replies
}

// lend makes a stream of the exchange's connection.
func (l *plainLoop) lend(x *Exchange) *stream {
	l.unwatch(x.socket)
	c := l.server.adopt(x.socket, x)
	c.keeper = l.chooseKeeper()
	return c
}

func (l *plainLoop) send(x *Exchange, now time.Time) {
	s, fd := l.server, x.socket
	if !s.keepsAlive(x) {
		l.unwatch(fd)
		l.sendLast(x)
		return
	}
	l.out = x.appendResponse(l.out[:0])
	n, errno := socket.Send(fd, l.out)
	k := l.kept.of(fd)
	if k == nil && l.poller.Control(unix.EPOLL_CTL_ADD, fd, keptEvents) == nil {
		k = &keptConnection{keptState: keptState{fd: fd, remote: x.remote, preface: x.preface, via: x.Via}}
		k.socket = k
		l.kept.set(fd, k)
	}
	switch {
	case k == nil || n < len(l.out) || errno != 0:
		go l.lend(x).serveAfter(slices.Clone(l.out[n:]))
	case s.connections.startWaiting(&k.waiter, now):
		k.answering = false
		l.recycle(x)
	default:
		l.closeKept(k, x)
	}
}

// unwatch forgets a connection that is not waiting, if it is a kept one.
func (l *plainLoop) unwatch(fd int) {
	if l.kept.of(fd) != nil {
		l.kept.set(fd, nil)
		_ = l.poller.Control(unix.EPOLL_CTL_DEL, fd, 0) // it is in the set
	}
}

func (l *plainLoop) closeKept(k *keptConnection, x *Exchange) {
	l.unwatch(k.fd)
	k.mu.Lock()
	defer k.mu.Unlock()
	k.closed = true
	l.release(k.fd, x)
}
