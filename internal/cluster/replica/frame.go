package replica

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

const (
	// FrameBytesMax bounds a frame.
	FrameBytesMax = 64 << 20
	// frameBytesTarget is the size at which a frame leaves before the turn ends.
	frameBytesTarget = 1 << 20
)

// A frame is a header and then any number of items, each behind its tag.
type header struct {
	Boot   uint64
	UnixMs int64
}

func (f *header) Code(c *codec.Coder) {
	codec.Version(c, "frame", 1)
	codec.Uint(c, &f.Boot)
	codec.Int(c, &f.UnixMs)
}

type tag uint8

const (
	tagMessage tag = iota + 1
	tagRequest
	tagResponse
	tagNodeHeartbeat
	_ // a question without a fence, before feature level 4
	tagAnswer
	tagNodeInfo
	tagProbe
	tagExpiringRequest
	tagFencingQuestion
	tagFencingAnswer
	tagCausalTime
	tagSplitCount
	tagIncarnations
	tagSpell
	tagDoubtfulAnswer
	tagBackupPositions
	tagChangingAnswer
	tagVotersRead
)

type item interface {
	codec.Value
	tag() tag
}

// request is one attempt at a batch.
type request struct {
	Group         fsm.Group
	Kind          Kind
	Term, Attempt uint64
	Body          packed // points into the frame
	// ExpiresAtMs is on the sender's wall clock, or zero. Only an expiringRequest carries it.
	ExpiresAtMs int64
	// Voter is the sender's replica, which had Term as this left. Only a votersRead carries it.
	Voter ID
}

func (*request) tag() tag { return tagRequest }

func (r *request) Code(c *codec.Coder) {
	codec.Uint(c, &r.Group)
	codec.Uint(c, &r.Kind)
	codec.Uint(c, &r.Term)
	codec.Uint(c, &r.Attempt)
	codec.Borrowed(c, (*[]byte)(&r.Body))
	if len(r.Body) > RequestBytesMax+2*batchBytesMax {
		c.Fail("batch of %d bytes", len(r.Body))
	}
}

type outcome uint8

const (
	served     outcome = iota
	tryAgain           // here or at another leader
	overloaded         // and trying again would only add to it
)

// response answers a request.
type response struct {
	Boot, Attempt uint64
	Outcome       outcome
	Index         uint64 // for a Barrier
	Replies       packed // points into the frame
}

func (*response) tag() tag { return tagResponse }

func (r *response) Code(c *codec.Coder) {
	codec.Uint(c, &r.Boot)
	codec.Uint(c, &r.Attempt)
	codec.Uint(c, &r.Outcome)
	codec.Uint(c, &r.Index)
	codec.Borrowed(c, (*[]byte)(&r.Replies))
}

// addToFrame adds an item to this turn's frame for a node.
func (h *Host) addToFrame(to roster.NodeID, out item) {
	if to == h.config.Self {
		return // It is for an earlier life of a replica here.
	}
	p := h.peer(to)
	p.pressing = true
	h.hold(p, out)
}

// hold adds an item to the next frame for a peer, which leaves with the pacer's
// next round at the latest.
func (h *Host) hold(p *peer, out item) {
	if len(p.frame.Buffer()) == 0 {
		(&header{Boot: h.boot, UnixMs: h.now.UnixMs}).Code(&p.frame)
		p.frameCausal, p.frameSplits = 0, 0 // the last frame may be lost
		h.addIncarnations(p)
	}
	if p.frameCausal < h.causal {
		p.frameCausal = h.causal
		p.addItem(&p.frameCausal)
	}
	if int(p.frameSplits) < h.layout.Splits {
		p.frameSplits = splitCount(h.layout.Splits)
		p.addItem(&p.frameSplits)
	}
	p.addItem(out)
	if len(p.frame.Buffer()) >= frameBytesTarget {
		h.sendFrame(p)
	}
}

func (p *peer) addItem(out item) {
	kind := out.tag()
	codec.Uint(&p.frame, &kind)
	out.Code(&p.frame)
}

func (h *Host) flushFrames(due bool) {
	if h.nodeHeartbeats.urgent {
		h.sendNodeHeartbeats()
	}
	for _, p := range h.peers {
		switch {
		case p.pressing:
			h.sendFrame(p)
		case due && len(p.frame.Buffer()) > 0:
			h.sendFrame(p)
			h.pacer.rest(h.now.Elapsed)
		}
	}
}

func (h *Host) sendFrame(p *peer) {
	if len(p.frame.Buffer()) == 0 {
		return
	}
	h.counters[framesSent]++
	h.env.Network.Send(p.id, p.frame.Buffer())
	p.frame, p.pressing = codec.Encoder(reuse(p.frame.Buffer())), false
}

// Receive takes a frame from an authenticated node, and does not retain it. On
// an error the rest of the frame is dropped, and the Host carries on.
func (h *Host) Receive(from roster.NodeID, frame []byte) error {
	if from == 0 || from == h.config.Self {
		return errors.New("a frame claims to come from this node or from none")
	}
	c := codec.Decoder(frame)
	var head header
	head.Code(&c)
	if c.Err() == nil {
		p := h.peer(from)
		h.hear(p, &head)
		h.receiveItems(p, &c)
	}
	if c.Err() != nil {
		h.counters[messagesRejected]++
		return fmt.Errorf("frame from node %d: %w", from, c.Err())
	}
	return nil
}

// receiveItems takes from an earlier incarnation only what it knows of others.
func (h *Host) receiveItems(from *peer, c *codec.Coder) {
	var sender spell
	for len(c.Buffer()) > 0 {
		var kind tag
		switch codec.Uint(c, &kind); {
		case kind == tagIncarnations:
			var in Incarnations
			if in.Code(c); c.Err() == nil {
				h.receiveIncarnations(in)
			}
		case kind == tagSpell:
			sender.Code(c)
		case h.superseded(from.id, sender):
			return
		default:
			h.receiveItem(from, kind, c)
		}
	}
}

func (h *Host) receiveItem(from *peer, kind tag, c *codec.Coder) {
	switch kind {
	case tagMessage:
		var in message
		in.Code(c)
		if c.Err() == nil {
			h.receiveMessage(from.id, &in)
		}
	case tagRequest:
		var in request
		in.Code(c)
		if c.Err() == nil {
			h.receiveRequest(from, from.boot, &in)
		}
	case tagExpiringRequest:
		var in expiringRequest
		in.Code(c)
		if c.Err() == nil {
			h.receiveRequest(from, from.boot, (*request)(&in))
		}
	case tagVotersRead:
		var in votersRead
		if in.Code(c); c.Err() == nil {
			h.receiveRequest(from, from.boot, (*request)(&in))
		}
	case tagResponse:
		var in response
		in.Code(c)
		if c.Err() == nil {
			in.Replies = bytes.Clone(in.Replies)
			h.receiveResponse(&in)
		}
	case tagNodeHeartbeat:
		var in nodeHeartbeat
		in.Code(c)
		if c.Err() == nil {
			h.receiveNodeHeartbeat(from, &in)
		}
	case tagFencingQuestion:
		in := question{fencing: true}
		in.Code(c)
		if c.Err() == nil {
			h.receiveQuestion(from, &in)
		}
	case tagAnswer, tagFencingAnswer, tagDoubtfulAnswer, tagChangingAnswer:
		if in := decodeAnswer(kind, c); c.Err() == nil {
			h.receiveAnswer(from.id, in)
		}
	case tagNodeInfo:
		var in nodeInfo
		in.Code(c)
		if c.Err() == nil {
			from.receiveInfo(&in)
			h.hearHoldover(from, in.Holdover)
			h.deaths.Hear(h.plan, in.Silences)
		}
	case tagBackupPositions:
		var in BackupPositions
		if in.Code(c); c.Err() == nil {
			h.receiveBackupPositions(in)
		}
	case tagSplitCount:
		var in splitCount
		if in.Code(c); c.Err() == nil {
			h.hearSplits(int(in))
		}
	case tagProbe:
		var in probe
		in.Code(c)
		if c.Err() == nil {
			h.receiveProbe(from, &in)
		}
	case tagCausalTime:
		var in CausalTime
		in.Code(c)
		if c.Err() == nil {
			h.Observe(in)
		}
	default:
		c.Fail("item with tag %d", kind)
	}
}

func decodeAnswer(kind tag, c *codec.Coder) *answer {
	in := &answer{question: question{fencing: kind != tagAnswer}}
	switch kind {
	case tagDoubtfulAnswer:
		(*doubtfulAnswer)(in).Code(c)
	case tagChangingAnswer:
		(*changingAnswer)(in).Code(c)
	default:
		in.Code(c)
	}
	return in
}
