package wire

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"math"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/anacrolix/torrent/bencode"
	pp "github.com/anacrolix/torrent/peer_protocol"
	"github.com/bits-and-blooms/bitset"

	"github.com/lanternhold/lanternhold/internal/api/torrentfile"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// DeepPipelineBlocks is the most requests that a probe keeps outstanding on one connection.
	DeepPipelineBlocks = 250
	// PipelineBlocksMax is the most that anything else does. Clients queue 250 or more, but anacrolix/torrent 1.59 deadlocks
	// when more than 1 MiB is asked of it, and would then look like a faker.
	PipelineBlocksMax = 64
	// queuedMessagesMax holds a full pipeline of blocks and of requests, so two
	// peers that both block on a write still read. When full, reading stops.
	queuedMessagesMax = 2*PipelineBlocksMax + 16
	// messageBytesMax, plus a bitfield, is the longest message. A longer one ends
	// the connection.
	messageBytesMax = 2 * BlockBytes

	utpLinger      = 2 * time.Second
	writeTimeout   = 30 * time.Second
	keepAliveEvery = time.Minute
	silenceTimeout = 5 * time.Minute
)

var blockPool = sync.Pool{New: func() any { return new(make([]byte, BlockBytes)) }}

// Conn is a connection that has shaken hands. One goroutine calls Open, Send,
// Flush and HangUp; any may call the rest.
type Conn struct {
	Self Identity
	// PeerID is the remote's, as seen on the wire.
	PeerID model.PeerID
	// Allowance and AdmitPayload may be set before the first read. Reading ends when the one is used up,
	// or the other refuses a block.
	Allowance    *Allowance
	AdmitPayload func(bytes int) bool

	socket net.Conn
	window *smallWindow // set for uTP at a port from ListenSmall
	paced  *lockstep    // set for uTP from DialSmall
	addr   netip.Addr
	stream io.ReadWriter // the socket, or its encrypted form
	bits   pp.PeerExtensionBits
	port   atomic.Uint32
	// queueBlocks is how many requests the remote says that it queues, or zero.
	queueBlocks atomic.Int64
	unsent      bytes.Buffer
	lastWrite   time.Time
	// writeFailure is final. The stream has lost its place, and an encrypted one panics if it is written to again.
	writeFailure error
	closed       context.Context
	close        context.CancelFunc
}

// Remote returns the peer's address and the port where it listens, which is zero
// until an incoming peer has named it.
func (c *Conn) Remote() netip.AddrPort {
	return netip.AddrPortFrom(c.addr, uint16(c.port.Load()))
}

// Fast reports whether the remote speaks the Fast extension.
func (c *Conn) Fast() bool { return c.bits.SupportsFast() }

// Open queues our opening messages, which offer the pieces in have, and returns
// the remote's messages. The channel closes when the connection ends.
func (c *Conn) Open(have *bitset.BitSet) <-chan *pp.Message {
	c.greet(have)
	messages := make(chan *pp.Message, queuedMessagesMax)
	go c.read(messages)
	return messages
}

func (c *Conn) greet(have *bitset.BitSet) {
	switch pieces := c.Self.Torrent.Pieces(); {
	case c.Fast() && have.None():
		c.Send(pp.Message{Type: pp.HaveNone})
	case c.Fast() && have.Count() == pieces:
		c.Send(pp.Message{Type: pp.HaveAll})
	case have.Any():
		field := make([]bool, pieces)
		for piece := range pieces {
			field[piece] = have.Test(piece)
		}
		c.Send(pp.Message{Type: pp.Bitfield, Bitfield: field})
	}
	if c.bits.SupportsExtended() {
		hello := pp.ExtendedHandshakeMessage{Port: int(c.Self.Listen.Port()), Reqq: PipelineBlocksMax, V: c.Self.Client}
		c.Send(pp.Message{Type: pp.Extended, ExtendedPayload: bencode.MustMarshal(hello)})
	}
}

func (c *Conn) decoder() *pp.Decoder {
	return &pp.Decoder{R: bufio.NewReader(allowedReader{c.stream, c.Allowance}), Pool: &blockPool, MaxLength: pp.Integer(messageBytesMax + c.Self.Torrent.Pieces()/8)}
}

// next reads up to the next message of the basic protocol or the Fast extension.
func (c *Conn) next(decoder *pp.Decoder) (*pp.Message, error) {
	for {
		message := new(pp.Message)
		if err := c.socket.SetReadDeadline(time.Now().Add(silenceTimeout)); err != nil {
			return nil, err
		}
		if err := decoder.Decode(message); err != nil {
			return nil, err
		}
		if message.Type == pp.Extended {
			c.noteHello(message)
		} else if !message.Keepalive && message.Type < pp.Extended {
			return message, nil
		}
	}
}

// read passes on the messages that matter, each of at most a block apart from
// one bitfield, which bounds the memory that a remote can tie up.
func (c *Conn) read(messages chan<- *pp.Message) {
	defer close(messages)
	decoder, sawBitfield := c.decoder(), false
	for {
		message, err := c.next(decoder)
		if err != nil || message.Type == pp.Piece && c.AdmitPayload != nil && !c.AdmitPayload(len(message.Piece)) {
			return
		}
		if message.Type == pp.Bitfield && sawBitfield && len(messages) > 0 {
			continue
		}
		sawBitfield = sawBitfield || message.Type == pp.Bitfield
		select {
		case messages <- message:
		case <-c.closed.Done():
			return
		}
	}
}

// noteHello takes the remote's listening port and the length of its queue from its
// extension handshake (BEP 10). Every other extension message is dropped, peer exchange included.
func (c *Conn) noteHello(message *pp.Message) {
	if message.ExtendedID != pp.HandshakeExtendedID {
		return
	}
	hello, err := torrentfile.Integers(message.ExtendedPayload, "p", "reqq")
	if err != nil {
		return
	}
	port, queueBlocks := hello[0], hello[1]
	c.queueBlocks.Store(max(0, queueBlocks))
	if port > 0 && port <= math.MaxUint16 {
		c.port.CompareAndSwap(0, uint32(port))
	}
}

// deepestPipeline returns the most requests that the remote can be trusted to queue.
func (c *Conn) deepestPipeline() int {
	const anacrolixPrefix = "-GT"
	if bytes.HasPrefix(c.PeerID[:], []byte(anacrolixPrefix)) {
		return PipelineBlocksMax
	}
	if stated := c.queueBlocks.Load(); stated > 0 {
		return int(min(stated, DeepPipelineBlocks))
	}
	return DeepPipelineBlocks
}

// Send queues a message for the next Flush.
func (c *Conn) Send(message pp.Message) {
	if message.Type == pp.Request {
		c.Allowance.request(int64(message.Length))
	}
	_ = message.WriteTo(&c.unsent) // a buffer never fails, and we send only known types
}

// Flush writes the queued messages, or a keep-alive when one is due. Once it has
// failed it writes nothing more.
func (c *Conn) Flush() error {
	now := time.Now()
	if c.unsent.Len() == 0 && now.Sub(c.lastWrite) > keepAliveEvery {
		c.Send(pp.Message{Keepalive: true})
	}
	defer c.unsent.Reset()
	if c.unsent.Len() == 0 || c.writeFailure != nil {
		return c.writeFailure
	}
	c.lastWrite = now
	if err := c.socket.SetWriteDeadline(now.Add(writeTimeout)); err != nil {
		return err
	}
	_, c.writeFailure = c.unsent.WriteTo(c.stream) // which takes a short write for an error
	return c.writeFailure
}

// HangUp ends our half of the connection. The remote's messages keep coming until
// it closes its own, so nothing that it has counted as sent is lost. uTP cannot
// close one half, so there they get utpLinger to arrive.
func (c *Conn) HangUp() {
	if tcp, ok := c.socket.(*net.TCPConn); ok {
		_ = tcp.CloseWrite() // on a dead socket the read fails too
		return
	}
	_ = c.Flush() // the cancels, if it still listens
	time.AfterFunc(utpLinger, c.Close)
}

// Closed reports whether Close has been called.
func (c *Conn) Closed() bool { return c.closed.Err() != nil }

// Close ends the connection at once.
func (c *Conn) Close() {
	c.close()
	_ = c.socket.Close()
}
