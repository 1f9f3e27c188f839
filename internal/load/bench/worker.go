package bench

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The values of Options.Connection.
const (
	connectionNew     = "new"
	connectionKept    = "keep-alive"
	connectionMixed   = "mixed"
	connectionProxied = "proxied"
)

const (
	// keptOneIn of the peers keep their connection, when connections are mixed.
	keptOneIn = 5
	// stormPercent of a storm's announces go to its one torrent.
	stormPercent = 90
	// shunTime is how long a worker avoids a node that dropped a connection, as a
	// client with several addresses for its tracker would.
	shunTime = time.Second
	// burstMax bounds the sends between two looks at the replies.
	burstMax = 64
	// drainInFlight is the size of the closed loop that loads and drains, over all workers.
	drainInFlight = 3072
	// drainTimeout is how long that loop goes on without an acknowledgement.
	drainTimeout = time.Minute
)

// loopbackProxy is not the default address, from which scrapes come unproxied.
var loopbackProxy = netip.AddrFrom4([4]byte{127, 0, 0, 2})

// worker sends the announces of every stride'th peer. No other goroutine touches
// those peers, so it needs no lock.
type worker struct {
	*population
	first, stride int
	random        *rand.Rand
	spread        bool // each member has its own source address

	driver       driver
	connection   string      // as in Options
	shunnedUntil []time.Time // by node
	readiness    readiness
	request      []byte
	inFlight     int
	resident     int // the last one that announced
	joined       int // how many of its storm peers have
	reboot       reboot
}

func (w *worker) send(s shot) {
	s.node = pickNode(len(w.shunnedUntil), w.random.IntN, func(node int) bool {
		return s.scheduled.After(w.shunnedUntil[node]) && !w.readiness.fails(node)
	})
	var from netip.Addr
	if s.proxied = w.connection == connectionProxied || w.options.AsProxy; s.proxied && w.spread {
		from = loopbackProxy
	} else if w.spread {
		from = w.loopbackEndpoint(s.peer).Addr()
	}
	w.peers[s.peer].busy = true
	w.inFlight++
	s.keepAlive = w.connection == connectionProxied || w.connection == connectionKept || w.connection == connectionMixed && model.Mix(uint64(s.peer))%keptOneIn == 0
	if w.spread && !s.proxied && w.peers[s.peer].watched {
		s.keepAlive = false // a kept connection has another member's address
	}
	w.request = w.appendRequest(w.request[:0], &s)
	w.driver.send(s, from, w.request)
}

// collect updates the peers whose announces have ended. An announce whose
// connection failed is first sent once more, to another node and on the same clock.
// A redirect is followed on that clock too.
func (w *worker) collect(report func(shot, answer)) {
	w.driver.collect(func(s shot, result answer) {
		w.inFlight--
		if result == redirected {
			w.send(s)
			return
		}
		if now := time.Now(); result == lost && !s.resent && !w.options.NoResend && now.Sub(s.scheduled) < replyTimeout {
			w.shunnedUntil[s.node], s.resent = now.Add(shunTime), true
			w.send(s)
			return
		}
		e := &w.peers[s.peer]
		e.busy = false
		if result == acknowledged {
			e.started, e.unacknowledged = true, false
			w.keepID(s.peer, s.trackerID)
		}
		report(s, result)
	})
}

// offer sends a Poisson stream of announces, however slow the replies are. A reboot comes on top of perSec.
func (w *worker) offer(ctx context.Context, perSec float64, storm bool, t *tally) {
	perSec += float64(len(w.reboot.waiting)) / t.length.Seconds()
	gap := func() time.Duration { return time.Duration(w.random.ExpFloat64() / perSec * float64(time.Second)) }
	end := t.start.Add(t.length)
	for next := t.start.Add(gap()); (next.Before(end) || w.inFlight > 0) && ctx.Err() == nil; {
		now := time.Now()
		for burst := 0; burst < burstMax && next.Before(now) && next.Before(end); burst++ {
			index := w.rebootedPeer(float64(next.Sub(t.start)) / float64(t.length))
			if index < 0 && storm && w.random.IntN(100) < stormPercent {
				index = w.stormPeer(float64(next.Sub(t.start)) / float64(cmp.Or(w.options.StormJoin, t.length)))
			}
			if index < 0 {
				index = w.nextResident()
			}
			if index < 0 || now.Sub(next) > replyTimeout { // it counts against the run
				t.record(false, next, lost)
			} else {
				t.behind.add(now.Sub(next))
				w.advance(index, w.random)
				w.send(shot{peer: index, scheduled: next})
			}
			next = next.Add(gap())
		}
		w.collect(func(s shot, result answer) {
			if t.record(s.peer >= w.stormFrom, s.scheduled, result); s.ticket != "" {
				t.redirected++
			}
		})
	}
}

// nextResident takes the residents in turn, as their intervals would. It returns
// -1 if all of them are waiting for a reply.
func (w *worker) nextResident() int {
	for range w.stormFrom/w.stride + 1 {
		w.resident += w.stride
		if w.resident >= w.stormFrom {
			w.resident = w.first
		}
		if !w.peers[w.resident].busy {
			return w.resident
		}
	}
	return -1
}

// stormPeer lets the storm's peers join evenly until progress is 1, and otherwise picks
// one that has joined. It returns -1 if it finds none that is free.
func (w *worker) stormPeer(progress float64) int {
	first := w.stormFrom + (w.first-w.stormFrom%w.stride+w.stride)%w.stride
	count := (len(w.peers) - first + w.stride - 1) / w.stride
	for tries := 0; tries < 8 && w.joined > 0 && w.joined >= min(count, int(progress*float64(count))+1); tries++ {
		if index := first + w.random.IntN(w.joined)*w.stride; !w.peers[index].busy {
			return index
		}
	}
	if w.joined >= count {
		return -1
	}
	w.joined++
	return first + (w.joined-1)*w.stride
}

// drain repeats the current announce of each resident that has not started and
// each peer with bytes in doubt, in a closed loop, until all are acknowledged.
func (w *worker) drain(ctx context.Context) error {
	var again []int
	lastAck := time.Now()
	report := func(s shot, result answer) {
		if result == acknowledged {
			lastAck = time.Now()
		} else { // even if rejected: another part may still be importing its torrent
			again = append(again, s.peer)
		}
	}
	for next := w.first; ctx.Err() == nil && (next < len(w.peers) || len(again) > 0 || w.inFlight > 0); {
		now := time.Now()
		if now.Sub(lastAck) > drainTimeout && len(again) > 0 {
			return fmt.Errorf("nothing was acknowledged for %v, for example %q", drainTimeout, w.appendRequest(nil, &shot{peer: again[0]}))
		}
		for ; len(again) > 0 && w.inFlight*w.stride < drainInFlight; again = again[1:] {
			w.send(shot{peer: again[0], scheduled: now})
		}
		for ; next < len(w.peers) && w.inFlight*w.stride < drainInFlight; next += w.stride {
			if e := &w.peers[next]; e.unacknowledged || (!e.started && next < w.stormFrom) {
				w.send(shot{peer: next, scheduled: now})
			}
		}
		w.collect(report)
	}
	return ctx.Err()
}
