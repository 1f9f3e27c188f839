package link

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/pki"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	helloBytesMax = 256 << 10 // room for every id to have been removed
	// A handshake takes two round trips.
	handshakeTimeout = 2 * roundTripMax
	socketBufferSize = 128 << 10
)

type purpose uint8

const (
	purposeMessages purpose = iota + 1
	purposeStream
	purposeProbe
)

// hello is what each side says first. The cluster and the node's number are
// not in it, since the certificate proves them.
type hello struct {
	// level is the protocol's version, so that a build which lacks it refuses the rest.
	level                model.Level
	store, boot, genesis uint64
	origin               Origin
	address              string
	purpose              purpose // from the dialling side only
	dial                 uint64  // likewise: how many dials it has made
	reference            reference
	// waiting is set if the sender will not link until the receiver has been introduced.
	waiting bool
}

func (h *hello) Code(c *codec.Coder) {
	level := codec.VersionUpTo(c, "the link protocol", uint8(h.level), uint8(model.LevelMax))
	h.level = model.Level(level)
	codec.Uint(c, &h.store)
	codec.Uint(c, &h.boot)
	codec.Uint(c, &h.genesis)
	codec.Uint(c, &h.origin.Founding)
	codec.String(c, &h.address)
	codec.Uint(c, &h.purpose)
	codec.Uint(c, &h.dial)
	if h.level < model.LevelMin && c.Decoding() { // it is read only far enough to be refused by name
		codec.Fixed(c, make([]byte, len(c.Buffer())))
		return
	}
	codec.Map(c, &h.origin.Draws, codec.Uint[uint64], codec.Uint[uint32])
	h.reference.Code(c)
	codec.Bool(c, &h.waiting)
}

// connection is a TLS connection whose far end has been checked.
type connection struct {
	*tls.Conn
	socket       *socket
	peer         Peer
	boot         uint64
	level        model.Level
	purpose      purpose
	dial         uint64
	lowerDialled bool
	// reachedAt is the address that this node dialled, if it did.
	reachedAt string
	// greetedIn is how long the handshake took.
	greetedIn time.Duration
}

// supersedes picks one of two connections to a process, the same one at both ends
// whichever arrived first.
func (c *connection) supersedes(old *connection) bool {
	if c.lowerDialled != old.lowerDialled {
		return c.lowerDialled
	}
	return c.dial > old.dial
}

// close skips TLS's goodbye, which could block on a silent peer.
func (c *connection) close() { _ = c.socket.Close() }

func dialTCP(ctx context.Context, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

func (m *Mesh) dial(ctx context.Context, address string, why purpose) (*connection, error) {
	raw, err := dialHedged(ctx, func(ctx context.Context) (net.Conn, error) { return m.config.Dial(ctx, address) })
	if err != nil {
		return nil, err
	}
	c, err := m.greet(ctx, raw, why)
	if err == nil {
		c.reachedAt = address
	}
	return c, err
}

// greet does the handshake, as the dialling side unless why is zero. It closes
// raw if that fails.
func (m *Mesh) greet(ctx context.Context, raw net.Conn, why purpose) (*connection, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	c := &connection{socket: newSocket(raw), level: m.Level()}
	keep := context.AfterFunc(ctx, c.close)
	ours := hello{
		level: c.level, store: m.config.Store, boot: m.boot, genesis: m.config.Genesis, origin: m.Origin(),
		address: m.config.Address, purpose: why, reference: m.ownReference(),
	}
	if why == 0 {
		c.Conn = tls.Server(c.socket, m.tls)
	} else {
		c.Conn, ours.dial = tls.Client(c.socket, m.tls), m.dials.Add(1)
	}
	began := time.Now()
	theirs, err := m.exchange(ctx, c, &ours)
	c.greetedIn = time.Since(began)
	if !keep() {
		err = fmt.Errorf("handshake: %w", ctx.Err())
	}
	if err == nil {
		err = m.compareHellos(c, &ours, theirs)
	}
	if err != nil {
		c.close()
		return nil, err
	}
	dialler := &ours
	if why == 0 {
		dialler = theirs
	}
	c.peer.Store, c.peer.Address, c.boot = theirs.store, theirs.address, theirs.boot
	c.purpose, c.dial = dialler.purpose, dialler.dial
	c.lowerDialled = (why != 0) == (m.config.Identity.Node() < c.peer.Node)
	return c, nil
}

func (m *Mesh) exchange(ctx context.Context, c *connection, ours *hello) (_ *hello, err error) {
	if err := c.HandshakeContext(ctx); err != nil {
		return nil, err
	}
	if c.peer.Node, err = pki.PeerNode(c.ConnectionState()); err != nil {
		return nil, err
	}
	ours.waiting = !m.introduced(c.peer.Node)
	if err := disk.WriteRecord(c, codec.Encode(ours)); err != nil {
		return nil, err
	}
	record, err := disk.ReadRecord(c, nil, helloBytesMax)
	if err != nil {
		return nil, fmt.Errorf("no greeting: %v", err) //nolint:errorlint // a broken connection is not stored damage
	}
	theirs := new(hello)
	if err := codec.Decode(record, theirs); err != nil {
		return nil, fmt.Errorf("node %d: %w", c.peer.Node, err)
	}
	return theirs, nil
}

// compareHellos says why two nodes cannot link, and notes that for the status.
func (m *Mesh) compareHellos(c *connection, ours, theirs *hello) error {
	node := c.peer.Node
	if theirs.level < model.LevelMin {
		m.refuse(c, Refusal{Outdated: true})
		return fmt.Errorf("node %d is at feature level %d, and none below %d can serve beside this release; "+
			"stop every node, and start them all on this one", node, theirs.level, model.LevelMin)
	}
	if theirs.genesis != ours.genesis {
		m.refuse(c, Refusal{OtherSettings: true})
		return fmt.Errorf("node %d has other shard counts or another founding policy than this node", node)
	}
	if err := m.matchOrigin(node, theirs.origin); err != nil {
		m.refuse(c, Refusal{Foreign: true})
		return err
	}
	if err := m.compareLevels(c, ours.level, theirs.level); err != nil {
		return err
	}
	m.noteReference(node, theirs.reference)
	if theirs.waiting {
		m.refuse(c, Refusal{Waiting: true})
		return fmt.Errorf("node %d has no roster, and waits for another node to confirm that this one was not removed", node)
	}
	if ours.waiting {
		return fmt.Errorf("this node has no roster, and waits for another node to confirm that node %d was not removed", node)
	}
	return nil
}
