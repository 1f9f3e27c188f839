package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/frame"
)

// Each stop, restart or new peer id begins a claim, which stays in memory until its window is sealed. Once a member
// has begun too many in one window, its further ones there are merged, torrent by torrent. No byte is left out.
const (
	// ClaimsPerMemberMax is shared among the shards. A seedbox whose 50,000 torrents all upload makes 57,000 in a window.
	ClaimsPerMemberMax = 120_000
	// claimsPerMemberMin is a shard's least share.
	claimsPerMemberMin = 2000
)

// claimants finds the members with the most claims in the open window, by the method of Misra and Gries (1982). It never
// counts too many, and too few by at most a ninth of all the shard's. It is empty below feature level 7.
type claimants struct {
	windowEndMs int64
	members     [8]model.MemberID
	claims      [8]int
}

func (t *claimants) Code(c *codec.Coder) {
	codec.Int(c, &t.windowEndMs)
	for i := range t.members {
		t.members[i].Code(c)
		codec.Int(c, &t.claims[i])
	}
}

// floods reports whether a member has used up its share of the open window.
func (t *claimants) floods(f *frame.Frame, member model.MemberID) bool {
	for i := range t.members {
		if t.members[i] == member && t.claims[i] >= claimsPerMemberMin {
			return f.Clock.NowMs <= t.windowEndMs && t.claims[i] >= ClaimsPerMemberMax/f.Layout.Modulus()
		}
	}
	return false
}

// count notes a claim that was not merged.
func (t *claimants) count(f *frame.Frame, member model.MemberID) {
	if nowMs, windowMs := f.Clock.NowMs, f.Policy.WindowMs; nowMs > t.windowEndMs {
		*t = claimants{windowEndMs: (nowMs + windowMs - 1) / windowMs * windowMs}
	}
	free := -1
	for i := range t.members {
		if t.members[i] == member {
			t.claims[i]++
			return
		} else if t.claims[i] == 0 {
			free = i
		}
	}
	if free >= 0 {
		t.members[free], t.claims[free] = member, 1
		return
	}
	for i := range t.claims {
		t.claims[i]--
	}
}
