package link

import (
	"context"
	"encoding/binary"
	"errors"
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
	began    time.Time

	mu     sync.Mutex
	queued []byte // room for a length, then messages
	wrote  bool   // since the last pulse
}

func newPipe(mesh *Mesh, c *connection) *pipe {
	return &pipe{
		connection: c, mesh: mesh, began: time.Now(),
		wake: make(chan struct{}, 1), finished: make(chan struct{}), queued: make([]byte, lengthBytes),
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

func (p *pipe) flush() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.queued) > lengthBytes {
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
		p.lag.observe(p.socket.writtenBytes.Load(), readTCP(p.socket.Conn).ackedBytes)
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
	var batch []byte
	for {
		select {
		case <-p.wake:
		case <-ctx.Done():
			return nil
		}
		if cap(batch) > keptBytesMax {
			batch = nil
		}
		batch = append(batch[:0], make([]byte, lengthBytes)...)
		p.mu.Lock()
		batch, p.queued, p.wrote = p.queued, batch, true
		p.mu.Unlock()
		binary.LittleEndian.PutUint32(batch, uint32(len(batch)-lengthBytes))
		_ = p.socket.cork(true) // nothing is waiting, so nothing can fail
		_, err := p.Write(batch)
		if err = errors.Join(err, p.socket.cork(false)); err != nil {
			return err
		}
		p.mesh.SentBytes.Add(uint64(len(batch)))
	}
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
