package swarm

import (
	"slices"
	"time"

	pp "github.com/anacrolix/torrent/peer_protocol"
	"golang.org/x/time/rate"

	"github.com/lanternhold/lanternhold/internal/witness/wire"
)

const (
	// turn is how long a connection keeps its slot while others wait. It is a third
	// of a stock client's, as everything here is shorter.
	turn = 5 * time.Second
	// A peer takes its pieces back from a remote that is silent for timeout, and
	// after idleMax without payload drops a connection that it made.
	timeout, idleMax = 6 * time.Second, 12 * time.Second
	requestsMax      = 4 * wire.PipelineBlocksMax // later ones are rejected
)

var unlimited = rate.NewLimiter(rate.Inf, 0)

// link is one connection of a peer, in both directions.
type link struct {
	peer             *peer
	conn             *wire.Conn
	dialled, witness bool
	// news says that the peer has gained pieces, of which the remote knows the first told.
	news chan struct{}
	told int

	interested, unchoked, queued bool
	turnEndsAt, payloadAt        time.Time
	requests                     []pp.RequestSpec
	// paidAt is when the uplink has room for the first request, or zero.
	paidAt time.Time
}

func (l *link) run(messages <-chan *pp.Message) {
	p := l.peer
	fetch := wire.NewFetch(l.conn, wire.FetchOptions{Needs: p.needs, Observer: p, Budget: wire.Budget{unlimited}, RetryTimeout: timeout})
	defer fetch.End()
	defer l.giveUpSlot()
	l.payloadAt = time.Now()
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-timer.C:
		case <-l.news:
		case l.queueForSlot() <- struct{}{}:
			l.unchoked, l.turnEndsAt = true, time.Now().Add(turn)
			l.conn.Send(pp.Message{Type: pp.Unchoke})
		case message, open := <-messages:
			if !open || fetch.Handle(message, time.Now()) != nil {
				return
			}
			l.handle(message)
		}
		now := time.Now()
		gained, leftBytes := p.progress(l.told)
		for _, piece := range gained {
			l.conn.Send(pp.Message{Type: pp.Have, Index: pp.Integer(piece)})
		}
		l.told += len(gained)
		l.rechoke(now)
		_, delay := fetch.Pump(now)
		if l.upload(now) != nil || l.conn.Flush() != nil {
			return
		}
		if leftBytes == 0 && fetch.RemoteComplete() || l.dialled && now.Sub(l.payloadAt) > idleMax {
			return
		}
		if len(l.requests) > 0 {
			delay = min(delay, l.paidAt.Sub(now))
		}
		timer.Reset(delay)
	}
}

// queueForSlot returns the peer's slots if this link wants one, and otherwise nil.
func (l *link) queueForSlot() chan<- struct{} {
	p := l.peer
	serves := !p.engine.fakes && (l.witness || !p.engine.favoursWitnesses || !p.content.Fresh)
	l.setQueued(serves && l.interested && !l.unchoked)
	if l.queued {
		return p.slots
	}
	return nil
}

func (l *link) setQueued(queued bool) {
	if queued && !l.queued {
		l.peer.queued.Add(1)
	} else if !queued && l.queued {
		l.peer.queued.Add(-1)
	}
	l.queued = queued
}

func (l *link) giveUpSlot() {
	l.setQueued(false)
	if l.unchoked {
		l.unchoked = false
		<-l.peer.slots
	}
}

// rechoke hands the slot on in turn. Requests already taken are still served,
// which the Fast extension allows.
func (l *link) rechoke(now time.Time) {
	if l.unchoked && (!l.interested || now.After(l.turnEndsAt) && l.peer.queued.Load() > 0) {
		l.giveUpSlot()
		l.conn.Send(pp.Message{Type: pp.Choke})
		if !l.conn.Fast() {
			l.requests = nil
		}
	}
}

func (l *link) handle(message *pp.Message) {
	request := message.RequestSpec()
	switch message.Type {
	case pp.Interested, pp.NotInterested:
		l.interested = message.Type == pp.Interested
	case pp.Piece:
		l.payloadAt = time.Now()
	case pp.Request:
		if l.unchoked && len(l.requests) < requestsMax && l.block(request) != nil {
			l.requests = append(l.requests, request)
		} else {
			l.reject(request)
		}
	case pp.Cancel:
		if i := slices.Index(l.requests, request); i >= 0 {
			l.requests = slices.Delete(l.requests, i, i+1)
			l.reject(request)
		}
	}
}

func (l *link) reject(request pp.RequestSpec) {
	if l.conn.Fast() {
		l.conn.Send(pp.Message{Type: pp.Reject, Index: request.Index, Begin: request.Begin, Length: request.Length})
	}
}

// block returns the bytes that a request asks for, or nil if it cannot be served.
func (l *link) block(request pp.RequestSpec) []byte {
	torrent, piece := l.peer.self.Torrent, uint(request.Index)
	if !l.peer.holds(piece) || int64(request.Begin) >= torrent.PieceBytes(piece) {
		return nil
	}
	data := l.peer.content.block(int64(piece)*torrent.PieceLength + int64(request.Begin))
	if request.Length == 0 || int(request.Length) > len(data) {
		return nil
	}
	return data[:request.Length]
}

// upload serves the requests that the member's uplink has room for.
func (l *link) upload(now time.Time) error {
	for len(l.requests) > 0 {
		request := l.requests[0]
		if l.paidAt.IsZero() {
			l.paidAt = now.Add(l.peer.engine.uplink.ReserveN(time.Now(), int(request.Length)).Delay())
		}
		if now.Before(l.paidAt) {
			return nil
		}
		l.requests, l.paidAt, l.payloadAt = l.requests[1:], time.Time{}, now
		l.conn.Send(pp.Message{Type: pp.Piece, Index: request.Index, Begin: request.Begin, Piece: l.block(request)})
		if err := l.conn.Flush(); err != nil {
			return err
		}
		l.peer.sent.Add(int64(request.Length))
		if l.witness {
			l.peer.toWitnesses.Add(int64(request.Length))
		}
	}
	return nil
}
