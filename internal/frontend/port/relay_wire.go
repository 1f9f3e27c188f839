package port

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/frontend/admit"
)

// A port can be served by another process, which relays each request to the handler's over a
// stream socket. Requests and replies also cross machines: see RemoteVersion. Each way the stream is
// batches: a length, a header, and then requests or replies up to the end.

const (
	batchLengthBytes = 4
	// batchBytes ends a batch early, so that a backlog needs no large buffer.
	batchBytes = 256 << 10
	// batchBytesMax is the most that a reader accepts.
	batchBytesMax = 4 << 20
)

// Status is what a port says of itself.
type Status struct {
	Connections int64
	// CPU is all that the port's process has used. Only a Relay says.
	CPU time.Duration
	// Throttled is set while the network link is full. DroppedSYNs counts the attempts to connect that were ignored for that.
	Throttled   bool
	DroppedSYNs int64
	// Backlogged is set while clients may be giving up, because the port does not get to their connections or handshakes.
	Backlogged bool
	// The rest count a TLS port's connections, on Linux.
	Queued    int64 // now waiting for a handshake
	Completed int64
	Failed    int64 // begun, and then broken off or too slow
	Refused   int64 // gone or reset before any cryptography
	Delayed   int64 // had to wait long for a processor
}

// requestsHeader begins a batch of requests.
type requestsHeader struct {
	sentAt time.Duration // by systemClock
	Status
}

func (h *requestsHeader) Code(c *codec.Coder) {
	codec.Int(c, &h.sentAt)
	codec.Int(c, &h.CPU)
	codec.Flags(c, &h.Throttled, &h.Backlogged)
	for _, count := range [...]*int64{&h.Connections, &h.DroppedSYNs, &h.Queued, &h.Completed, &h.Failed, &h.Refused, &h.Delayed} {
		codec.Int(c, count)
	}
}

// codeRequest codes all that a handler reads but Arrived. age is how long before the batch that was.
// The decoded byte strings point into the batch.
func (x *Exchange) codeRequest(c *codec.Coder, id *uint64, age *time.Duration) {
	codec.Uint(c, id)
	codec.Int(c, age)
	codec.Int(c, &x.Delay)
	codec.Addr(c, &x.From)
	codec.Uint(c, &x.Host)
	codec.String(c, &x.ProxyFault)
	codec.Bool(c, &x.Mirrored)
	codec.Borrowed(c, &x.Target)
	codec.Borrowed(c, &x.UserAgent)
}

// decodeRequest returns a batch's next request, which Finish sends to finished. The caller sets Arrived.
func decodeRequest(c *codec.Coder, finished chan *Exchange) (x *Exchange, age time.Duration) {
	x, _ = exchanges.Get().(*Exchange)
	x.Via, x.Surplus = Proxy{}, false
	x.codeRequest(c, &x.relayID, &age)
	x.in = append(append(x.in[:0], x.Target...), x.UserAgent...)
	x.Target, x.UserAgent = x.in[:len(x.Target):len(x.Target)], x.in[len(x.Target):]
	x.Body, x.Location, x.finished, x.floods, x.limited = x.Body[:0], x.Location[:0], finished, nil, false
	return x, age
}

// repliesHeader begins a batch of replies.
type repliesHeader struct {
	closing bool
	// throttles is set if the port should call Throttle with pressure.
	throttles bool
	pressure  admit.Pressure
	// idleCheckEvery is for CheckIdleEvery.
	idleCheckEvery time.Duration
}

func (h *repliesHeader) Code(c *codec.Coder) {
	codec.Bool(c, &h.closing)
	codec.Bool(c, &h.throttles)
	codec.Int(c, &h.pressure.NodeTrip)
	yield := math.Float64bits(h.pressure.Yield)
	codec.Uint(c, &yield)
	h.pressure.Yield = math.Float64frombits(yield)
	codec.Int(c, &h.idleCheckEvery)
}

// relayedReply is a finished Exchange on its way back.
type relayedReply struct {
	id      uint64
	status  int
	limited bool
	// These point into the batch.
	body, location []byte
}

func (r *relayedReply) Code(c *codec.Coder) {
	codec.Uint(c, &r.id)
	codec.Int(c, &r.status)
	codec.Bool(c, &r.limited)
	codec.Borrowed(c, &r.body)
	codec.Borrowed(c, &r.location)
}

func (r *relayedReply) copyTo(x *Exchange) {
	if r.limited {
		x.Limited()
	}
	x.Body, x.Location = append(x.Body, r.body...), append(x.Location, r.location...)
}

// batchWriter sends batches from one buffer.
type batchWriter struct {
	to io.Writer
	codec.Coder
}

func (w *batchWriter) begin() {
	w.Coder = codec.Encoder(append(w.Buffer()[:0], make([]byte, batchLengthBytes)...))
}

// addReply adds a finished exchange to the batch, and frees it.
func (w *batchWriter) addReply(x *Exchange) {
	reply := relayedReply{id: x.relayID, status: x.status, limited: x.limited, body: x.Body, location: x.Location}
	reply.Code(&w.Coder)
	exchanges.Put(x)
}

func (w *batchWriter) full() bool { return len(w.Buffer()) >= batchBytes }

func (w *batchWriter) send() error {
	batch := w.Buffer()
	binary.BigEndian.PutUint32(batch, uint32(len(batch)-batchLengthBytes))
	_, err := w.to.Write(batch)
	return err
}

// readBatches calls use with each batch until the stream ends or one is malformed.
func readBatches(from io.Reader, use func(*codec.Coder)) error {
	buffered := bufio.NewReaderSize(from, batchBytes)
	var length [batchLengthBytes]byte
	var batch []byte
	var c codec.Coder
	for {
		if _, err := io.ReadFull(buffered, length[:]); err != nil {
			return err
		}
		size := int(binary.BigEndian.Uint32(length[:]))
		if size > batchBytesMax {
			return fmt.Errorf("a batch of %d bytes", size)
		}
		batch = slices.Grow(batch[:0], size)[:size]
		if _, err := io.ReadFull(buffered, batch); err != nil {
			return err
		}
		c = codec.Decoder(batch)
		use(&c)
		if err := c.Finish(); err != nil {
			return err
		}
	}
}

// more reports whether a batch has another request or reply.
func more(c *codec.Coder) bool { return c.Err() == nil && len(c.Buffer()) > 0 }
