package window

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Leechers returns the member of the first claim that lacks some of the torrent, or zero, and counts the leechers' first announces.
func (d *Draft) Leechers() (first model.MemberID, joined int64) {
	for claims, bounds := range d.claims.through(math.MaxInt64) {
		for i := 0; i < len(claims) && first == 0; i++ {
			if claims[i].LeftBefore > 0 || claims[i].LeftAfter > 0 {
				first = claims[i].Member
			}
		}
		joined += bounds.joins
	}
	return first, joined
}
