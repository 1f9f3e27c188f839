package downloads

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/bymember"
)

// Copies is what one member has taken of the torrent within memoryMs.
type Copies struct {
	bymember.Key
	// Backed is the bytes that backed uploads, and Arrived those that backed or excused them.
	Backed, Arrived int64
	// Day is when either last rose, in days since 1970.
	Day int64
	// Uncharged is set if all of Backed was free. It is kept from level 3.
	Uncharged bool
}

// Downloader is a member that is downloading, or lately was.
type Downloader struct {
	Copies
	// Period runs from the start of its first download to its last announce as a leecher.
	model.Period
	// Reported sums downloaded, of which Counted is believed. Fell sums the falls in left.
	Reported, Counted, Fell int64
	// Starts counts how often it began to download.
	Starts int64
	// Backing is the part of Counted that backs uploads, and Free the part of that which was not charged.
	Backing, Free int64
	Left          int64
	// NextBytes is the most that it is expected to take before its next announce.
	NextBytes int64
	// Silent is set while it is overdue, and Uploading once it has claimed upload.
	Silent, Uploading bool
	// Exact is set if its left began at the torrent's size, as it does where a client keeps it well.
	Exact bool
}

// Lacks returns its left, unless it is silent.
func (d *Downloader) Lacks() int64 {
	if d.Silent {
		return 0
	}
	return d.Left
}

// Code implements codec.Value.
func (d *Downloader) Code(c *codec.Coder) {
	d.Member.Code(c)
	d.Period.Code(c)
	codec.Int(c, &d.Reported)
	for _, bytes := range []*int64{&d.Counted, &d.Fell, &d.Backing, &d.Backed, &d.Arrived} {
		codec.Near(c, bytes, d.Reported)
	}
	codec.Near(c, &d.Day, d.ToMs/model.DayMs)
	codec.Int(c, &d.Starts)
	codec.Int(c, &d.Free)
	codec.Int(c, &d.Left)
	codec.Near(c, &d.NextBytes, d.Left)
	codec.Flags(c, &d.Silent, &d.Uploading, &d.Exact, &d.Uncharged)
}

const (
	// A member's downloads back at most this many copies of a torrent, and the second only
	// if it is charged. Derived: with more, one throwaway account balances a ring's totals.
	chargedCopiesMax = 2
	// excusedCopiesMax bounds the gaps that one account can excuse. Chosen.
	excusedCopiesMax = 4
	// memoryMs is how long those copies are remembered. Chosen.
	memoryMs = 30 * model.DayMs

	// libtorrent leaves blocks that came twice out of downloaded. Measured: they reach 26%
	// of a small torrent with many seeders, and under 2% of larger ones.
	duplicatePercentMax = 30
	duplicateBytesMax   = 2 << 20
)

// torrent holds the limits that follow from a torrent's size.
type torrent struct {
	size int64
	// oneCopy is the most that a client reports for one copy. Measured: the rest is
	// blocks that came twice, and pieces that failed.
	oneCopy int64
	// padding is the part of size that libtorrent takes from left and never downloads.
	padding int64
	policy  *model.Policy
}

func torrentOf(in *evidence.Inputs) torrent {
	size := Size(in)
	waste := size/25 + min(size/8, max(size/100, model.Scale(max(0, in.PieceLength), 16, 1)))
	return torrent{size: size, oneCopy: size + waste, padding: max(0, min(in.Padding, size)), policy: &in.Policy}
}

// overbooked reports whether the member says that it downloaded far more than it ever lacked,
// or than its left has fallen where that can be trusted.
func (t *torrent) overbooked(d *Downloader) bool {
	lacked := max(d.Fell, model.Scale(t.size, max(1, d.Starts), 1))
	if d.Exact && d.Fell > 0 {
		lacked = min(lacked, model.Add(model.Add(d.Fell, d.Fell/2), t.oneCopy-t.size))
	}
	return d.Reported > model.Add(lacked, lacked/2)
}

// shown returns what the member's counters show to have arrived.
func (t *torrent) shown(d *Downloader) int64 {
	return max(d.Counted, d.Fell-model.Scale(t.padding, max(1, d.Starts), 1))
}

// take applies a claim.
func (t *torrent) take(d *Downloader, claim *evidence.Claim) Download {
	left := min(claim.LeftAfter, t.size)
	fell, shownBefore := max(0, min(claim.LeftBefore, t.size)-left), t.shown(d)
	download := Download{Member: d.Member, Period: t.span(d, claim, fell)}
	if claim.Joined && left > 0 && d.Left == 0 {
		d.Starts, d.Exact = d.Starts+1, claim.LeftAfter == t.size && d.Starts == 0
	}
	if d.FromMs == 0 {
		d.FromMs = download.FromMs
	}
	d.Reported, d.Fell = model.Add(d.Reported, claim.Downloaded), model.Add(d.Fell, fell)
	d.Left, d.ToMs, d.Silent = left, claim.ToMs, false

	// Clients get left wrong, so it limits only a member whose counter is absurd.
	limit := max(model.Scale(t.oneCopy, max(1, d.Starts), 1), model.Scale(d.Fell, t.oneCopy, t.size))
	if t.overbooked(d) {
		limit = d.Fell
	}
	counted := max(0, min(claim.Downloaded, limit-d.Counted))
	d.Counted += counted
	t.back(d, &download, counted, claim.DownPercent)

	arrived := max(0, min(t.shown(d)-shownBefore, excusedCopiesMax*t.oneCopy-d.Arrived))
	download.Unbacked = max(0, arrived-download.Backing)
	download.Wasted = min(claim.Corrupt, arrived) +
		min(model.Scale(arrived, duplicatePercentMax, 100), model.Scale(arrived, duplicateBytesMax, t.size))
	d.Arrived += arrived
	if download.Backing > 0 || d.Day == 0 {
		d.Day = claim.ToMs / model.DayMs
	}

	// It may double its rate.
	d.NextBytes = min(left, t.size-t.padding)
	if claim.LengthMs() >= t.policy.GraceMs() && !claim.Joined {
		spanMs := max(1, claim.LengthMs())
		d.NextBytes = min(d.NextBytes, model.Scale(arrived, 2*max(spanMs, t.policy.IntervalMs), spanMs))
	}
	return download
}

// back decides how many of the counted bytes back uploads.
func (t *torrent) back(d *Downloader, download *Download, counted int64, downPercent model.Percent) {
	charged := min(counted, downPercent.Of(counted))
	download.Backing = max(0, min(charged, chargedCopiesMax*t.size-d.Backed))
	free := max(0, min(counted-charged, t.oneCopy-d.Backed-download.Backing))
	d.Uncharged = t.policy.Follows(model.NamedBacking) && download.Backing == 0 && (d.Uncharged || d.Backed == 0 && free > 0)
	download.Backing, download.Free = download.Backing+free, free
	d.Backed, d.Backing, d.Free = d.Backed+download.Backing, d.Backing+download.Backing, d.Free+free
}

// span returns when a claim's download happened.
func (t *torrent) span(d *Downloader, claim *evidence.Claim, fell int64) model.Period {
	span := claim.Period
	switch {
	case claim.Joined && fell == 0:
	case claim.Joined && d.ToMs != 0:
		// One that shows across a restart has no span of its own.
		span.FromMs = min(span.FromMs, d.ToMs)
	case claim.Joined:
		span.FromMs -= t.policy.DueAfterMs()
	case min(claim.Downloaded-fell, d.Fell-d.Counted) > t.oneCopy-t.size:
		// The counter catches up with left, as when a client sends it only with events.
		span.FromMs = min(span.FromMs, d.FromMs)
	}
	return span
}
