package window

import "github.com/lanternhold/lanternhold/internal/core/model"

// Leechers returns the member of the first claim that lacks some of the torrent, or zero, and counts the leechers' first announces.
func (d *Draft) Leechers() (first model.MemberID, joined int64) {
	for claim := range d.claims.all() {
		if first == 0 && (claim.LeftBefore > 0 || claim.LeftAfter > 0) {
			first = claim.Member
		}
		if claim.Joined && claim.LeftAfter > 0 {
			joined++
		}
	}
	return first, joined
}
