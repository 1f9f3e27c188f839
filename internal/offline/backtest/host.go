package backtest

import (
	"bytes"
	"sync"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// host keeps a cluster's state machines in memory, with one copy of each and no
// log. It is a fsm.Caller whose calls never fail.
type host struct {
	nowMs  int64
	groups [fsm.KindMember + 1][]*hosted
}

type hosted struct {
	sync.Mutex
	fsm.StateMachine
	index uint64
	// queue holds commands whose replies nobody wants, each after its time. They
	// are applied before the next call, when the shards can work side by side.
	queue codec.Coder
}

func (h *host) add(group fsm.Group, m fsm.StateMachine) {
	h.groups[group.Kind()] = append(h.groups[group.Kind()], &hosted{StateMachine: m})
}

func (h *host) find(group fsm.Group) *hosted { return h.groups[group.Kind()][group.Index()] }

// enqueue adds a command to the queue. It must not overlap any other call.
func (g *hosted) enqueue(atMs int64, command []byte) {
	codec.Int(&g.queue, &atMs)
	codec.Borrowed(&g.queue, &command)
}

func (g *hosted) catchUp() {
	for queued := codec.Decoder(g.queue.Buffer()); len(queued.Buffer()) > 0; {
		var atMs int64
		var command []byte
		codec.Int(&queued, &atMs)
		codec.Borrowed(&queued, &command)
		g.apply(atMs, command, false)
	}
	g.queue = codec.Encoder(g.queue.Buffer()[:0])
}

func (g *hosted) apply(atMs int64, command []byte, wantReply bool) []byte {
	g.index++
	return g.Apply(fsm.Stamp{AtMs: atMs, Index: g.index}, command, wantReply)
}

// Propose implements fsm.Caller.
func (h *host) Propose(group fsm.Group, command []byte) ([]byte, error) {
	g := h.find(group)
	g.Lock()
	defer g.Unlock()
	g.catchUp()
	return bytes.Clone(g.apply(h.nowMs, command, true)), nil
}

// Query implements fsm.Caller.
func (h *host) Query(group fsm.Group, query []byte) ([]byte, error) {
	g := h.find(group)
	g.Lock()
	defer g.Unlock()
	g.catchUp()
	return g.Query(query), nil
}

// noArchive forgets everything, so that memory follows live state and not the
// length of the trace.
type noArchive struct{}

func (noArchive) Put(_, _ []byte)                                  {}
func (noArchive) DeleteRange(_, _ []byte)                          {}
func (noArchive) Scan(_, _ []byte, _ func(_, _ []byte) bool) error { return nil }
