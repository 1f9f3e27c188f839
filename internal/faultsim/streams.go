package faultsim

import (
	"errors"
	"io"
	"math"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/cluster/transfer"
)

const (
	pollInterval  = 5 * time.Millisecond
	streamIdleMax = 5 * time.Second
)

var errStreamBroke = errors.New("the stream broke")

// pipe is one direction of a stream. One that is cut ends as cleanly as one that is
// finished, which is how TLS reports a peer that has died.
type pipe struct {
	unread   []byte
	capacity int // how much more it carries before it is cut
	closed   bool
}

// stream is one end of a transfer.Stream. Only reads wait, so a process never dies
// with an iterator open.
type stream struct {
	task     *task
	process  *process
	inbound  link
	in, out  *pipe
	delayMax time.Duration
}

func (w *world) newPipe() *pipe {
	if !w.chance(max(w.network.streamCutPercent, w.network.lossPercent) / 2) {
		return &pipe{capacity: math.MaxInt}
	}
	return &pipe{capacity: w.random.IntN(pick(w, []int{1, 64, 1 << 10, 16 << 10}))}
}

func (s *stream) Write(data []byte) (int, error) {
	carried := min(len(data), s.out.capacity)
	if carried < len(data) && !s.out.closed {
		s.task.note("streams_cut", s.inbound.to, s.inbound.from)
		s.out.closed = true
	}
	s.out.unread, s.out.capacity = append(s.out.unread, data[:carried]...), s.out.capacity-carried
	return len(data), nil
}

func (s *stream) CloseWrite() error {
	s.out.closed = true
	return nil
}

func (s *stream) Read(data []byte) (int, error) {
	t := s.task
	for end := t.now + streamIdleMax; !s.process.dead && t.now < end; t.sleep(t.between(pollInterval, s.delayMax)) {
		switch {
		case s.process.paused || t.network.cut[s.inbound]:
		case len(s.in.unread) > 0:
			n := copy(data, s.in.unread)
			s.in.unread = s.in.unread[n:]
			return n, nil
		case s.in.closed:
			return 0, io.EOF
		}
	}
	return 0, errStreamBroke
}

// transferWith runs this side of a transfer, and has the other node serve it.
func (p *process) transferWith(t *task, to roster.NodeID, request transfer.Request, run func(*transfer.Conn) error) error {
	peer := t.nodes[to-1].process
	if peer == nil || peer.store.Level() != p.store.Level() || t.network.cut[link{p.id, to}] || t.network.cut[link{to, p.id}] {
		return errStreamBroke
	}
	there, back, delayMax := t.newPipe(), t.newPipe(), t.between(pollInterval, 250*time.Millisecond)
	t.spawn(func(t *task) {
		far := &stream{t, peer, link{p.id, to}, there, back, delayMax}
		_ = transfer.Serve(far, func(request *transfer.Request, conn *transfer.Conn) error { // the near end hears of a failure
			return peer.serve(t, p.id, request, conn)
		})
		back.closed = true
	})
	defer func() { there.closed = true }()
	conn, err := transfer.Open(&stream{t, p, link{to, p.id}, back, there, delayMax}, request.At(p.store.Level()))
	if err != nil {
		return err
	}
	return run(conn)
}
