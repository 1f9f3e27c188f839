package window

import "github.com/lanternhold/lanternhold/internal/core/model"

// FirstLeecher returns the member of the first claim that lacks some of the torrent, or zero.
func (d *Draft) FirstLeecher() model.MemberID {
	for claim := range d.claims.all() {
		if claim.LeftBefore > 0 || claim.LeftAfter > 0 {
			return claim.Member
		}
	}
	return 0
}
