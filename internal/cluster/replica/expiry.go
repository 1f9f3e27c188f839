package replica

import (
	"math"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// A command may have a time after which it must not take its place in a log. A pause or a cut
// link can follow any check on the way, so the one that counts is the leader's, as it packs the
// command. The asking node checks too, before each attempt, which is all that feature level 2 has.

// Never is the expiry of a request that has none.
const Never = time.Duration(math.MaxInt64)

// expirySpread is how much earlier than its own time a request may expire with its batch.
const expirySpread = 100 * time.Millisecond

// expiringRequest is a request with its ExpiresAtMs, from feature level 3.
type expiringRequest request

func (*expiringRequest) tag() tag { return tagExpiringRequest }

func (r *expiringRequest) Code(c *codec.Coder) {
	(*request)(r).Code(c)
	codec.Int(c, &r.ExpiresAtMs)
}

// suits reports whether a request may expire with b. One that outlasts all attempts may with any other that does.
func (b *batch) suits(expiresAt time.Duration) bool {
	return min(b.expiresAt, expiresAt) > b.deadline && (b.expiresAt == Never) == (expiresAt == Never) ||
		(b.firstExpiresAt-expiresAt).Abs() <= expirySpread/2
}

func (h *Host) expired(b *batch) bool { return h.now.Elapsed > b.expiresAt }

// sendRequest sends an attempt at b to another node that leads its group.
func (h *Host) sendRequest(b *batch, out *request) {
	if b.expiresAt == Never {
		h.addToFrame(b.group.route.leader, h.withVoter(b.group, out))
		return
	}
	out.ExpiresAtMs = h.now.UnixMs + (b.expiresAt - h.now.Elapsed).Milliseconds()
	h.addToFrame(b.group.route.leader, (*expiringRequest)(out))
}

// cameTooLate goes by the caller's own clock, so that it does not matter how far that is from this node's.
func (h *Host) cameTooLate(c caller, in *request) bool {
	return in.ExpiresAtMs != 0 && h.clockOf(h.peer(c.node)) > in.ExpiresAtMs
}
