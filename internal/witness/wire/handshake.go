package wire

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/anacrolix/torrent/mse"
	pp "github.com/anacrolix/torrent/peer_protocol"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// handshakeTimeout bounds a dial, and then the handshake.
const handshakeTimeout = 10 * time.Second

var (
	extensions = pp.NewPeerExtensionBytes(pp.ExtensionBitFast, pp.ExtensionBitLtep)

	errNotBitTorrent  = errors.New("not a BitTorrent handshake")
	errUnknownTorrent = errors.New("handshake for another torrent")
)

// Identity is who we are in one swarm.
type Identity struct {
	Torrent *Torrent
	PeerID  model.PeerID
	// Listen has the address that we dial from, and the port at which others can dial us, or zero.
	Listen netip.AddrPort
	// Client is the program's name in the extension handshake.
	Client string
}

// Dial connects to a peer. It tries plain text first, because a client that
// requires encryption hangs up at once, while one that lacks it may stall.
func Dial(ctx context.Context, self Identity, remote netip.AddrPort) (*Conn, error) {
	return dialTCP(ctx, DialerFrom(self.Listen.Addr(), handshakeTimeout), self, remote)
}

// ErrNoHandshake is part of the error of a dial whose connection was accepted, which shows that the way is open.
var ErrNoHandshake = errors.New("the remote accepted the connection, and did not shake hands")

func dialTCP(ctx context.Context, dialer *net.Dialer, self Identity, remote netip.AddrPort) (*Conn, error) {
	return dial(ctx, self, remote, func() (net.Conn, error) { return dialer.DialContext(ctx, "tcp", remote.String()) })
}

func dial(ctx context.Context, self Identity, remote netip.AddrPort, connect func() (net.Conn, error)) (*Conn, error) {
	var failure error
	for _, encrypt := range []bool{false, true} {
		socket, err := connect()
		if err != nil {
			return nil, errors.Join(failure, err)
		}
		conn, err := shake(ctx, socket, func() (*Conn, error) { return initiate(socket, self, encrypt) })
		if err == nil {
			conn.port.Store(uint32(remote.Port()))
			return conn, nil
		}
		failure = errors.Join(cmp.Or(failure, ErrNoHandshake), err)
	}
	return nil, failure
}

// shake runs a handshake under the time limit, and leaves the socket open only
// if it succeeds.
func shake(ctx context.Context, socket net.Conn, handshake func() (*Conn, error)) (*Conn, error) {
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	_ = socket.SetDeadline(time.Now().Add(handshakeTimeout)) // a dead socket fails the handshake
	conn, err := handshake()
	if err != nil {
		_ = socket.Close()
		return nil, err
	}
	conn.socket, conn.addr = socket, remoteAddr(socket)
	conn.closed, conn.close = context.WithCancel(context.Background())
	return conn, nil
}

func remoteAddr(socket net.Conn) netip.Addr {
	remote, _ := netip.ParseAddrPort(socket.RemoteAddr().String()) // both transports print one
	return remote.Addr().Unmap().WithZone("")
}

func initiate(socket net.Conn, self Identity, encrypt bool) (*Conn, error) {
	var stream io.ReadWriter = socket
	if encrypt {
		var err error
		stream, _, err = mse.InitiateHandshake(socket, self.Torrent.InfoHash[:], nil, mse.AllSupportedCrypto)
		if err != nil {
			return nil, err
		}
	}
	if err := writeHello(stream, self); err != nil {
		return nil, err
	}
	bits, infoHash, err := readHello(stream)
	if err != nil {
		return nil, err
	}
	if infoHash != self.Torrent.InfoHash {
		return nil, errUnknownTorrent
	}
	return readPeerID(stream, self, bits)
}

// respond does not use peer_protocol.Handshake, which answers any info hash and
// needs our peer id before it has read which swarm is meant.
func respond(socket net.Conn, known iter.Seq[Identity]) (*Conn, error) {
	if known == nil {
		return nil, errUnknownTorrent
	}
	start := make([]byte, len(pp.Protocol))
	if _, err := io.ReadFull(socket, start); err != nil {
		return nil, err
	}
	var stream io.ReadWriter = struct {
		io.Reader
		io.Writer
	}{io.MultiReader(bytes.NewReader(start), socket), socket}
	if string(start) != pp.Protocol {
		keys := func(try func([]byte) bool) {
			for self := range known {
				if !try(self.Torrent.InfoHash[:]) {
					return
				}
			}
		}
		var err error
		if stream, _, err = mse.ReceiveHandshake(context.Background(), stream, keys, mse.DefaultCryptoSelector); err != nil {
			return nil, err
		}
	}
	bits, infoHash, err := readHello(stream)
	if err != nil {
		return nil, err
	}
	for self := range known {
		if self.Torrent.InfoHash == infoHash {
			// Some clients send their peer id only after they have seen our handshake.
			if err := writeHello(stream, self); err != nil {
				return nil, err
			}
			return readPeerID(stream, self, bits)
		}
	}
	return nil, errUnknownTorrent
}

func writeHello(w io.Writer, self Identity) error {
	_, err := w.Write(bytes.Join([][]byte{[]byte(pp.Protocol), extensions[:], self.Torrent.InfoHash[:], self.PeerID[:]}, nil))
	return err
}

// readHello reads a handshake up to the peer id.
func readHello(r io.Reader) (bits pp.PeerExtensionBits, infoHash model.InfoHash, err error) {
	var hello [len(pp.Protocol) + len(bits) + len(infoHash)]byte
	if _, err := io.ReadFull(r, hello[:]); err != nil {
		return bits, infoHash, err
	}
	rest, ok := bytes.CutPrefix(hello[:], []byte(pp.Protocol))
	if !ok {
		return bits, infoHash, errNotBitTorrent
	}
	return pp.PeerExtensionBits(rest), model.InfoHash(rest[len(bits):]), nil
}

func readPeerID(stream io.ReadWriter, self Identity, bits pp.PeerExtensionBits) (*Conn, error) {
	conn := &Conn{Self: self, stream: stream, bits: bits}
	_, err := io.ReadFull(stream, conn.PeerID[:])
	return conn, err
}

// Serve accepts plain and encrypted connections until the listener closes, and calls
// handle for each in a goroutine of its own. swarms lists those that a caller may
// find us in. New connections are dropped while handshakesMax are still shaking hands.
func Serve(ctx context.Context, listener net.Listener, swarms func(netip.Addr) []Identity, handle func(*Conn)) {
	serve(ctx, listener, func(caller netip.Addr) iter.Seq[Identity] {
		if known := swarms(caller); len(known) > 0 {
			return slices.Values(known)
		}
		return nil
	}, handle)
}

func serve(ctx context.Context, listener net.Listener, swarms func(netip.Addr) iter.Seq[Identity], handle func(*Conn)) {
	const handshakesMax, retryAfter = 256, 100 * time.Millisecond
	shaking := make(chan struct{}, handshakesMax)
	for {
		socket, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // out of descriptors, most likely
			time.Sleep(retryAfter)
			continue
		}
		select {
		case shaking <- struct{}{}:
			go func() {
				conn, err := shake(ctx, socket, func() (*Conn, error) { return respond(socket, swarms(remoteAddr(socket))) })
				<-shaking
				if err == nil {
					handle(conn)
				}
			}()
		default:
			_ = socket.Close()
		}
	}
}
