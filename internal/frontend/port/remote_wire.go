package port

import (
	"math"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// A port can also be on another machine, a front-end node. Its RemoteLink and the node's ServeRemote exchange the
// batches of relay_wire.go, with headers of their own. They share no clock, and the node trusts no size or count.

// RemoteVersion changes with the coding of these headers, of a request or of a reply.
const RemoteVersion = 1

// remoteRequestsMax bounds the unanswered requests of one link.
const remoteRequestsMax = 16384

// Health is how well a node can answer. More is better.
type Health uint8

// The degrees of health.
const (
	Unlinked  Health = iota
	Unready          // it cannot get announces acknowledged, or is silent
	Ready            // it can, but is slow or catching up
	InService        // it should be sent announces
)

// NodeState is what a node tells a remote port of itself.
type NodeState struct {
	Health Health
	// Yield is its gate's, and IdleCheckEvery is for Server.CheckIdleEvery.
	Yield          float64
	IdleCheckEvery time.Duration
}

// remoteRequestsHeader begins a batch of requests. In place of its age, each has the earliest
// time by the node's clock at which it can have arrived.
type remoteRequestsHeader struct {
	sentAt time.Duration // by the port's clock
}

func (h *remoteRequestsHeader) Code(c *codec.Coder) { codec.Int(c, &h.sentAt) }

// remoteRepliesHeader begins a batch of replies.
type remoteRepliesHeader struct {
	sentAt time.Duration // by the node's clock
	// echo is the last sentAt from the port, plus the time since that came. It is zero until then.
	echo time.Duration
	NodeState
}

func (h *remoteRepliesHeader) Code(c *codec.Coder) {
	codec.Int(c, &h.sentAt)
	codec.Int(c, &h.echo)
	codec.Uint(c, &h.Health)
	yield := math.Float64bits(h.Yield)
	codec.Uint(c, &yield)
	h.Yield = math.Float64frombits(yield)
	codec.Int(c, &h.IdleCheckEvery)
}
