package window

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// outagesMax bounds the outages that a Clock remembers. Past it the two oldest
// become one, which only makes waits longer.
const outagesMax = 256

// Clock is a shard's logged time. Deadlines, leases and expiry count only the
// time in which the shard served, so that an outage runs none of them out.
type Clock struct {
	NowMs   int64
	outages []model.Period // oldest first; an empty one marks the backup of a restore
}

// Code implements codec.Value.
func (k *Clock) Code(c *codec.Coder) {
	codec.Int(c, &k.NowMs)
	codec.Slice(c, &k.outages)
}

// Skip moves to atMs across an outage, which it returns.
func (k *Clock) Skip(atMs int64) model.Period {
	outage := model.Period{FromMs: k.NowMs, ToMs: atMs}
	if len(k.outages) == outagesMax {
		k.outages[1].FromMs = k.outages[0].FromMs
		k.outages = slices.Delete(k.outages, 0, 1)
	}
	k.outages = append(k.outages, outage)
	k.NowMs = atMs
	return outage
}

// MarkRestore notes that the shard goes on from a backup that was taken at its present time.
func (k *Clock) MarkRestore() {
	if k.NowMs != 0 {
		k.Skip(k.NowMs)
	}
}

// AtBackup reports whether no time has passed since MarkRestore.
func (k *Clock) AtBackup() bool {
	return len(k.outages) > 0 && k.outages[len(k.outages)-1].FromMs == k.NowMs
}

// Restores returns, for each restore, the time from its backup until the shard had served again for servedMs.
func (k *Clock) Restores(servedMs int64) (lost []model.Period) {
	for _, mark := range k.outages {
		if mark.LengthMs() == 0 {
			lost = append(lost, model.Period{FromMs: mark.FromMs, ToMs: k.After(mark.ToMs, servedMs)})
		}
	}
	return lost
}

// After returns the time by which the shard has served for servedMs since atMs, if no further outage comes.
func (k *Clock) After(atMs, servedMs int64) int64 {
	endMs := atMs + servedMs
	for _, outage := range k.OutagesAfter(atMs) {
		if outage.FromMs <= endMs {
			endMs += outage.ToMs - max(outage.FromMs, atMs)
		}
	}
	return endMs
}

// Ago returns the latest time since which the shard has served for servedMs.
func (k *Clock) Ago(servedMs int64) int64 {
	atMs := k.NowMs - servedMs
	for i := len(k.outages) - 1; i >= 0 && atMs < k.outages[i].ToMs; i-- {
		atMs -= k.outages[i].LengthMs()
	}
	return atMs
}

// OutagesAfter returns the outages that ended after atMs.
func (k *Clock) OutagesAfter(atMs int64) []model.Period {
	first := len(k.outages)
	for first > 0 && k.outages[first-1].ToMs > atMs {
		first--
	}
	return k.outages[first:]
}

// Forget drops the outages that ended by atMs.
func (k *Clock) Forget(atMs int64) { k.outages = k.OutagesAfter(atMs) }
