package count

import "github.com/lanternhold/lanternhold/internal/core/model"

// ReleaseOverdue returns what is held back only because a client that seemed to have moved might
// have been a second one, once the first has missed its turn. The peer's next announce would
// count it too, but one that has stopped or crashed sends none.
func (r *Record) ReleaseOverdue(nowMs int64, policy *model.Policy) Outcome {
	rise := r.releaseOverdue(nowMs, policy)
	if c := &r.chain; c.name != 0 {
		rise = c.reach(c.takeCounted(rise), nowMs)
	}
	return Outcome{Uploaded: rise.up, Downloaded: rise.down}
}

func (r *Record) releaseOverdue(nowMs int64, policy *model.Policy) (rise amounts) {
	if s := r.split; s != nil && s.unsure && nowMs-s.clients[0].heardAtMs > policy.DueAfterMs() {
		rise, r.split = s.surplusOfOne, nil
	}
	return rise
}
