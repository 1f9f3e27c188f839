package link

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"
)

const (
	// MessageBytesMax is the largest message. Larger ones are dropped.
	MessageBytesMax = 64 << 20
	// queuedBytesMax is how much may wait for one peer before messages are dropped.
	queuedBytesMax = 32 << 20
)

const (
	// A batch is its length in four bytes, then each message after its own
	// length. An empty batch is a sign of life.
	lengthBytes   = 4
	batchBytesMax = queuedBytesMax + MessageBytesMax + binary.MaxVarintLen64
	keptBytesMax  = 1 << 20 // a larger buffer is let go after use
	// directBytesMax is the most that Flush encrypts and writes itself, which takes about 0.1 ms.
	directBytesMax = 128 << 10

	pulse = 250 * time.Millisecond
	// Silence is counted in pulses, not by the clock, so that a node which was
	// itself paused does not blame its peers.
	silentPulsesMax = 8
)

var errSilent = errors.New("the node went silent")

// pipe is the link to one peer.
type pipe struct {
	*connection
	mesh     *Mesh
	wake     chan struct{}
	finished chan struct{}
	lag      lag
	control  *algorithm
	began    time.Time

	mu     sync.Mutex
	queued []byte // room for a length, then messages
	wrote  bool   // since the last pulse
	// writing is set while a goroutine has the socket's unsent bytes, and batch.
	writing bool
	batch   []byte
}

func newPipe(mesh *Mesh, c *connection) *pipe {
	c.socket.cork()
	return &pipe{
		connection: c, mesh: mesh, began: time.Now(),
		control: newAlgorithm(congestionControl(c.socket.Conn), func(name string) bool { return setCongestionControl(c.socket.Conn, name) }),
		wake:    make(chan struct{}, 1), finished: make(chan struct{}), queued: make([]byte, lengthBytes),
	}
}

func (p *pipe) enqueue(message []byte) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.queued) > queuedBytesMax || len(message) > MessageBytesMax {
		return false
	}
	p.queued = append(binary.AppendUvarint(p.queued, uint64(len(message))), message...)
	return true
}

// flush writes a small batch itself, and leaves to the pipe's own goroutine whatever could take long.
func (p *pipe) flush() {
	p.mu.Lock()
	size := len(p.queued) - lengthBytes
	direct := size > 0 && size <= directBytesMax && p.socket.offer != nil && !p.writing && len(p.socket.unsent) == 0
	if direct {
		p.takeBatch()
	}
	p.mu.Unlock()
	if !direct {
		if size > 0 {
			p.wakeWriter()
		}
		return
	}
	s := p.socket
	if _, err := p.Write(p.batch); err != nil {
		p.close() // which the reader reports
	}
	s.seal()
	s.unsent = s.unsent[s.offer(s.unsent):]
	p.endWriting()
}

// takeBatch makes the caller the writer of all that is queued. It needs mu.
func (p *pipe) takeBatch() {
	if cap(p.batch) > keptBytesMax {
		p.batch = nil
	}
	p.batch, p.queued = p.queued, slices.Grow(p.batch[:0], lengthBytes)[:lengthBytes]
	p.writing, p.wrote = true, true
	binary.LittleEndian.PutUint32(p.batch, uint32(len(p.batch)-lengthBytes))
}

// endWriting also passes on what has come meanwhile, or is left over.
func (p *pipe) endWriting() {
	p.mesh.SentBytes.Add(uint64(len(p.batch)))
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.writing = false; len(p.socket.unsent) > 0 || len(p.queued) > lengthBytes {
		p.wakeWriter()
	}
}

func (p *pipe) wakeWriter() {
	select {
	case p.wake <- struct{}{}:
	default:
	}
}

// run serves the link until it breaks.
func (p *pipe) run() {
	config := &p.mesh.config
	ctx, end := context.WithCancelCause(p.mesh.ctx)
	config.Logger.Info("linked", "peer", p.peer.Node, "store", p.peer.Store, "address", p.peer.Address)
	var both sync.WaitGroup
	both.Go(func() { end(p.read()) })
	both.Go(func() { end(p.write(ctx)) })
	end(p.watch(ctx))
	p.close()
	both.Wait()
	config.Handler.Down(p.peer)
	if p.mesh.ctx.Err() == nil {
		config.Logger.Info("link lost", "peer", p.peer.Node, "error", context.Cause(ctx))
	}
}

func (p *pipe) watch(ctx context.Context) error {
	ticker := time.NewTicker(pulse)
	defer ticker.Stop()
	// The far end may finish its handshake a round trip later, and sends nothing until then.
	seen := p.socket.reads.Load()
	for silent := -int(p.greetedIn / pulse); silent < silentPulsesMax; silent++ {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return nil
		}
		if reads := p.socket.reads.Load(); reads != seen {
			seen, silent = reads, -1
		}
		writtenBytes, state := p.socket.writtenBytes.Load(), readTCP(p.socket.Conn)
		p.lag.observe(writtenBytes, state.ackedBytes)
		p.control.observe(state)
		p.mu.Lock()
		if !p.wrote {
			p.wakeWriter()
		}
		p.wrote = false
		p.mu.Unlock()
	}
	return errSilent
}

func (p *pipe) write(ctx context.Context) error {
	for {
		select {
		case <-p.wake:
		case <-ctx.Done():
			return nil
		}
		p.mu.Lock()
		free := !p.writing
		if free {
			p.takeBatch()
		}
		p.mu.Unlock()
		if !free {
			continue // See endWriting.
		}
		if err := p.writeBatch(); err != nil {
			return err
		}
		p.endWriting()
	}
}

// writeBatch follows what a flush has left unsent.
func (p *pipe) writeBatch() error {
	if err := p.socket.drain(); err != nil {
		return err
	}
	for part := range slices.Chunk(p.batch, socketBufferSize) {
		if _, err := p.Write(part); err != nil {
			return err
		}
		p.socket.seal()
		if err := p.socket.drain(); err != nil {
			return err
		}
	}
	return nil
}

func (p *pipe) read() error {
	for {
		batch, err := readBatch(p)
		if err != nil {
			return err
		}
		p.mesh.ReceivedBytes.Add(uint64(lengthBytes + batch.Bytes()))
		if len(batch.Messages) > 0 {
			p.mesh.config.Handler.Receive(p.peer, batch)
		} else {
			batch.Release()
		}
	}
}
