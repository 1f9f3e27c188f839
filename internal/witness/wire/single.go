package wire

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"time"

	pp "github.com/anacrolix/torrent/peer_protocol"
)

// DialSmall is Dial with the smallest receive buffer, for one SingleRequest. It tries uTP first,
// and TCP if that fails or has had no answer for utpWait.
func DialSmall(ctx context.Context, self Identity, remote netip.AddrPort, utpWait time.Duration) (*Conn, error) {
	conn, err := dial(ctx, self, remote, func() (net.Conn, error) { return connectSmallUTP(ctx, self.Listen.Addr(), remote, utpWait) })
	if err == nil {
		conn.paced = conn.socket.(*smallUTPConn).paced
		return conn, nil
	}
	dialer := DialerFrom(self.Listen.Addr(), handshakeTimeout)
	dialer.Control = withSmallBuffer(dialer.Control)
	return dialTCP(ctx, dialer, self, remote)
}

// Concealed reports whether a connection from DialSmall or ListenSmall goes by uTP. The remote's kernel then keeps no
// counts for it. Those of a TCP socket give a SingleRequest's length to every user of that machine.
func (c *Conn) Concealed() bool { return c.window != nil || c.paced != nil }

// SingleRequest asks a remote for the start of one piece, and never reads the answer.
// With the smallest receive buffer, little more than a packet of that answer crosses
// the remote's line, whatever its length. If we dialled by uTP all of it does, in lockstep.
type SingleRequest struct {
	conn  *Conn
	piece uint
}

// PrepareRequest opens the connection in place of Open, and waits until the remote has
// unchoked us and offered a piece of at least a block. It knows nothing of the length
// to be requested, so nothing before the request can depend on that.
func (c *Conn) PrepareRequest(ctx context.Context, progress *Progress, seed uint64) (*SingleRequest, error) {
	defer context.AfterFunc(ctx, c.Reset)()
	torrent := c.Self.Torrent
	remote, decoder, interested := newRemoteState(torrent), c.decoder(), false
	c.greet(progress.Shown())
	for {
		if err := c.Flush(); err != nil {
			return nil, err
		}
		message, err := c.next(decoder)
		if err != nil {
			return nil, err
		}
		remote.handle(message)
		pieces := remote.has.Difference(progress.Shown())
		if last := torrent.Pieces() - 1; torrent.PieceBytes(last) < BlockBytes {
			pieces.Clear(last)
		}
		count := pieces.Count()
		if count == 0 || torrent.PieceLength < BlockBytes {
			continue
		}
		if !interested {
			interested = true
			c.Send(pp.Message{Type: pp.Interested})
		}
		if remote.unchoked {
			return &SingleRequest{c, pieces.Select(rand.New(rand.NewPCG(seed, 0)).UintN(count))}, ctx.Err()
		}
	}
}

// Send makes the request. Even with an error, part of it may have been sent.
// On a connection from DialSmall, only Reset may follow.
func (r *SingleRequest) Send(length int64) error {
	c := r.conn
	c.Send(pp.Message{Type: pp.Request, Index: pp.Integer(r.piece), Length: pp.Integer(length)})
	switch {
	case c.window != nil:
		c.window.stall()
	case c.paced != nil:
		c.paced.begin(int(length))
		defer func() { go c.keepStep() }()
	}
	return c.Flush()
}

// keepStep takes the steps of a lockstep until the connection ends.
func (c *Conn) keepStep() {
	for steps := time.Tick(lockstepEvery); c.writeFailure == nil; _ = c.Flush() {
		select {
		case <-c.closed.Done():
			return
		case <-steps:
			if !c.paced.step(c.socket.RemoteAddr()) {
				c.Send(pp.Message{Keepalive: true})
			}
		}
	}
}

// PreventRedial keeps a remote that called us from calling again after the reset. Transmission
// redials at once any peer that it has sent data to, unless that peer is a seed. Other clients
// do not redial, and would never call a seed's address again, so they are told nothing.
func (c *Conn) PreventRedial() {
	if c.Fast() && bytes.HasPrefix(c.PeerID[:], []byte("-TR")) {
		c.Send(pp.Message{Type: pp.HaveAll})
		_ = c.Flush() // a remote that has hung up is past telling
	}
}

// Reset ends a connection from DialSmall or ListenSmall with a reset. An orderly close
// would let the remote send what it still holds.
func (c *Conn) Reset() {
	if tcp, ok := c.socket.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0) // it fails only on a socket that is closed already
	}
	c.Close()
}
