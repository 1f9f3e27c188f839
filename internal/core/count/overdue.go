package count

import "github.com/lanternhold/lanternhold/internal/core/model"

// ReleaseOverdue returns what is held back only because a client that seemed to have moved might
// have been a second one, once the first has missed its turn. The peer's next announce would
// count it too, but one that has stopped or crashed sends none.
func (r *Record) ReleaseOverdue(nowMs int64, policy *model.Policy) (out Outcome) {
	if s := r.split; s != nil && s.unsure && nowMs-s.clients[0].heardAtMs > policy.DueAfterMs() {
		out.Uploaded, out.Downloaded, r.split = s.surplusOfOne.up, s.surplusOfOne.down, nil
	}
	return out
}
