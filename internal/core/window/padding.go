package window

import "github.com/lanternhold/lanternhold/internal/core/model"

// NotePadding takes the torrent's padding from an announce. It may become known after a download has begun.
func (q *windowQueue) NotePadding(padding int64, policy *model.Policy) {
	if policy.Follows(model.ScoredPadding) {
		q.padding = padding
	}
}
