package directory

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// recentlyLimitedMax is chosen, far above the members that a site limits between two censuses.
const recentlyLimitedMax = 256

// slotEpochs counts, from feature level 4, how often a member without a limit on its downloads was given
// one. Its downloads until then were not tracked, so only a census from a later epoch says where they are.
type slotEpochs struct {
	current uint64
	recent  []model.MemberID // who began each of the last epochs
}

func (e *slotEpochs) Code(c *codec.Coder) {
	codec.Uint(c, &e.current)
	codec.Slice(c, &e.recent)
}

func (s *state) setLimits(member *Member, limits Limits) {
	begins := member.DownloadSlots == Unlimited && limits.DownloadSlots != Unlimited
	if e := &s.slotEpochs; begins && s.policy.Follows(model.SlotCensus) {
		e.current, e.recent = e.current+1, append(e.recent[max(0, len(e.recent)+1-recentlyLimitedMax):], member.ID)
	}
	member.Limits = limits
}

// SlotEpoch returns the present epoch.
func (d *Directory) SlotEpoch() uint64 {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.slotEpochs.current
}

// LimitedSince returns an epoch from which a limited member has been so.
func (d *Directory) LimitedSince(member model.MemberID) uint64 {
	d.mu.RLock()
	defer d.mu.RUnlock()
	epoch := d.slotEpochs.current
	for _, limited := range slices.Backward(d.slotEpochs.recent) {
		if limited == member {
			break
		}
		epoch--
	}
	return epoch
}

// LimitsDownloads reports whether any member has a limit. It may look at them all.
func (d *Directory) LimitsDownloads() bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	for row := range d.members.rows {
		if d.members.at(uint32(row)).DownloadSlots > 0 {
			return true
		}
	}
	return false
}

// WithoutUnlimited deletes the members that have no limit, unless this copy is from before an epoch.
func (d *Directory) WithoutUnlimited(members []model.MemberID, epoch uint64) []model.MemberID {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return slices.DeleteFunc(members, func(id model.MemberID) bool {
		row, known := d.rowOfID(id)
		return d.slotEpochs.current >= epoch && known && d.members.at(row).DownloadSlots == Unlimited
	})
}
