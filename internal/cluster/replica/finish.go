package replica

import "slices"

// The bodies of finished batches are reused within these limits, and otherwise let go.
const (
	spareBodiesMax    = 512
	spareBodyBytesMax = 16 << 10
)

// ending is the outcome of some requests: a reply for each, or one error for all.
type ending struct {
	dones   []Done
	replies packed
	err     error
}

func (h *Host) finish(b *batch, replies packed, err error) {
	h.forgetAttempt(b)
	dones := b.dones
	if b.kind == Bulk {
		h.readiness.noteAnnounces(len(dones), err != nil || h.now.Elapsed-(b.deadline-requestTimeout) > lateAnnounce)
	}
	h.router.pressing = h.router.pressing || !b.waitsForBeat()
	h.router.keepSpareBody(b.body)
	b.dones, b.body = nil, nil
	b.group.route.queued[b.kind] -= len(dones)
	h.router.queuedBytes[b.kind] -= b.bytes
	h.router.endings = append(h.router.endings, ending{dones, replies, err})
}

// deliverEndings hands all of a turn's outcomes over at once. In a large cluster
// most batches hold one or two requests, which cost less than waking a thread.
func (h *Host) deliverEndings() {
	endings := h.router.endings
	if len(endings) == 0 {
		return
	}
	h.router.endings, h.router.pressing = nil, false
	h.env.Executor.Deliver(func() {
		for _, e := range endings {
			for reply := range e.replies.items() {
				e.dones[0](reply, nil)
				e.dones = e.dones[1:]
			}
			for _, done := range e.dones {
				done(nil, e.err)
			}
		}
	})
}

// Stop fails every request that is still under way. The Host is not used after it.
func (h *Host) Stop() {
	for _, b := range slices.Concat(h.router.pending, h.router.gathered) {
		if b.dones != nil {
			h.finish(b, nil, errStopped)
		}
	}
	h.deliverEndings()
}

func (r *router) keepSpareBody(body packed) {
	if len(r.spareBodies) < spareBodiesMax && cap(body) <= spareBodyBytesMax {
		r.spareBodies = append(r.spareBodies, body[:0])
	}
}

func (r *router) takeSpareBody() (body packed) {
	if last := len(r.spareBodies) - 1; last >= 0 {
		body, r.spareBodies = r.spareBodies[last], r.spareBodies[:last]
	}
	return body
}
