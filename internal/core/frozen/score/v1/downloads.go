package v1

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// downloader is what one member has taken of the torrent. Downloads are claims
// too, so this decides how much of them backs anyone's upload.
type downloader struct {
	Member model.MemberID
	// Booked sums downloaded, and Fell the falls in left.
	Booked int64
	Fell   int64
	// Shown is the bytes that those two show to have arrived.
	Shown    int64
	Left     int64
	LastAtMs int64
	// NextBytes is the most that it is expected to take before its next announce.
	NextBytes int64
	// Silent is set while it is overdue, and Repeat when it has backed a copy before.
	Silent  bool
	Stopped bool
	Repeat  bool
	// Uploading is set once it has claimed upload.
	Uploading bool
}

// Code implements codec.Value.
func (d *downloader) Code(c *codec.Coder) {
	d.Member.Code(c)
	codec.Int(c, &d.Booked)
	codec.Near(c, &d.Fell, d.Booked)
	codec.Near(c, &d.Shown, d.Booked)
	codec.Int(c, &d.Left)
	codec.Int(c, &d.LastAtMs)
	codec.Near(c, &d.NextBytes, d.Left)
	codec.Flags(c, &d.Silent, &d.Stopped, &d.Repeat, &d.Uploading)
}

// unknownSize stands in for the size of a torrent that was registered without one.
const unknownSize = 1 << 44

// slack is how far downloaded may honestly run ahead of a fall in left: pieces
// under way, and blocks that came twice.
func (w *window) slack(fell int64) int64 {
	return fell/25 + min(w.size/8, max(w.size/100, model.Scale(w.in.PieceLength, 16, 1)))
}

func (w *window) overbooked(d *downloader) bool {
	if d == nil {
		return false
	}
	honest := model.Add(d.Fell, d.Fell/4+w.size/4)
	if d.Fell == 0 {
		honest += w.size
	}
	return d.Booked > honest || d.Fell > 5*w.size/2
}

// take applies a claim. It returns the bytes that are taken to have arrived, and
// how many of those come after the member's one copy and so back no credit.
func (w *window) take(d *downloader, claim *evidence.Claim) (arrived, extra int64) {
	left := min(claim.LeftAfter, w.size)
	d.Booked = model.Add(d.Booked, claim.Downloaded)
	d.Fell = model.Add(d.Fell, max(0, min(claim.LeftBefore, w.size)-left))
	d.Left, d.LastAtMs, d.Silent, d.Stopped = left, claim.ToMs, false, claim.Stopped

	shown := min(max(d.Booked, d.Fell), model.Add(d.Fell, w.slack(d.Fell)))
	switch {
	case w.overbooked(d):
		shown = d.Fell
	case d.Fell == 0:
		// Until its first piece is whole, left says nothing. A liar gains nothing by
		// this, since it could as well pretend that left fell.
		shown = min(d.Booked, w.size)
	}
	rise, oneCopy := max(0, shown-d.Shown), w.size+w.slack(w.size)
	if !w.anyRefuted || w.prior(d.Member).Possession != evidence.PossessionRefuted {
		arrived = max(0, min(rise, 2*oneCopy-d.Shown))
	}
	extra = arrived
	if !d.Repeat {
		extra -= max(0, min(arrived, oneCopy-d.Shown))
	}
	d.Shown += rise

	d.NextBytes = left
	if claim.LengthMs() >= w.in.Policy.GraceMs() && !claim.Joined {
		d.NextBytes = min(left, model.Scale(rise, 2*max(claim.LengthMs(), w.in.Policy.IntervalMs), max(1, claim.LengthMs())))
	}
	return arrived, extra
}

func concernsDownload(claim *evidence.Claim) bool {
	return claim.Downloaded > 0 || claim.LeftBefore > 0 || claim.LeftAfter > 0
}

// downloadPeriod is when the claim's download happened. One that shows across a
// restart has no span of its own.
func (w *window) downloadPeriod(d *downloader, claim *evidence.Claim) model.Period {
	period := claim.Period
	if claim.Joined && d.LastAtMs != 0 {
		period.FromMs = min(period.FromMs, d.LastAtMs)
	} else if claim.Joined {
		period.FromMs -= w.in.Policy.DueAfterMs()
	}
	return period
}

func (w *window) downloader(member model.MemberID) *downloader {
	return itemAt(w.scorerState.Downloaders, w.downloaderPosition(member))
}

func (w *window) downloaderPosition(member model.MemberID) int {
	return locate(w.downloaderPositions, w.scorerState.Downloaders, member, downloaderMember)
}

func downloaderMember(d *downloader) model.MemberID { return d.Member }

// recordDownloads enters the window's downloads, and lists the later ones without
// entering them.
func (w *window) recordDownloads() {
	w.admitDownloaders()
	for i := range w.in.Claims {
		claim := &w.in.Claims[i]
		if !concernsDownload(claim) {
			continue
		}
		d := w.downloader(claim.Member)
		period := w.downloadPeriod(d, claim)
		arrived, extra := w.take(d, claim)
		w.receive(transfer{claim.Member, period, float64(arrived)})
		w.scorerState.Open.Extra = model.Add(w.scorerState.Open.Extra, extra)
		// Corrupt pieces were sent too, and only the downloader's word shows it.
		w.excuse(min(claim.Corrupt, arrived))
		w.noteFree(claim, arrived-extra)
	}
	w.noteSilence()
	ahead := slices.Clone(w.scorerState.Downloaders)
	for i := range w.in.Later {
		if claim := &w.in.Later[i]; concernsDownload(claim) {
			position := w.downloaderPosition(claim.Member)
			d := &ahead[position]
			period := w.downloadPeriod(d, claim)
			arrived, extra := w.take(d, claim)
			w.foresee(transfer{claim.Member, period, float64(arrived)})
			if period.FromMs < w.in.Window.ToMs+w.in.Policy.GraceMs() {
				w.laterExtra += float64(extra)
				w.noteFree(claim, arrived-extra)
			}
			w.scorerState.Downloaders[position].Silent = false
		}
	}
}

func (w *window) admitDownloaders() {
	members := make([]model.MemberID, 0, len(w.in.Claims)+len(w.in.Later))
	for _, claims := range [][]evidence.Claim{w.in.Claims, w.in.Later} {
		for i := range claims {
			if concernsDownload(&claims[i]) {
				members = append(members, claims[i].Member)
			}
		}
	}
	for _, silent := range w.in.Silent {
		members = append(members, silent.Member)
	}
	b := w.scorerState
	w.downloads = make([]transfer, 0, len(members)+len(w.in.Observations)+len(w.in.LaterObservations))
	w.later = make([]transfer, 0, min(len(members), len(w.in.Later))+len(w.in.LaterObservations))
	b.Downloaders = admit(b.Downloaders, members, func(d *downloader) *model.MemberID { return &d.Member })
	w.downloaderPositions = positionsOf(b.Downloaders, downloaderMember)
	for i := range b.Downloaders {
		if d := &b.Downloaders[i]; d.LastAtMs == 0 {
			_, d.Repeat = slices.BinarySearch(b.Finished, d.Member)
		}
	}
}

// noteSilence marks the overdue leechers. The mark outlasts their place in the
// peer list, because stock clients may announce far less often than they are asked to.
func (w *window) noteSilence() {
	for _, silent := range w.in.Silent {
		d := w.downloader(silent.Member)
		if d.LastAtMs == 0 {
			d.Left = min(silent.Left, w.size)
			d.NextBytes = d.Left
		}
		d.Silent, d.LastAtMs = true, max(d.LastAtMs, silent.LastAtMs)
	}
}

// silence returns what the overdue leechers have probably taken at most, and what
// they can have taken at all.
func (w *window) silence() (likely, possible float64) {
	for i := range w.scorerState.Downloaders {
		if d := &w.scorerState.Downloaders[i]; d.Silent {
			likely, possible = likely+float64(d.NextBytes), possible+float64(d.Left)
		}
	}
	return likely, possible
}

// spendSilence uses up excuses, so that one crash does not excuse every later gap.
func (w *window) spendSilence(bytes float64) {
	for i := range w.scorerState.Downloaders {
		if d := &w.scorerState.Downloaders[i]; d.Silent {
			spent := min(d.NextBytes, exact.Amount(bytes))
			d.NextBytes, bytes = d.NextBytes-spent, bytes-float64(spent)
		}
	}
}

// leecherBeside returns a leecher other than member, or zero.
func (w *window) leecherBeside(member model.MemberID) model.MemberID {
	for _, other := range w.leechers {
		if other != member {
			return other
		}
	}
	return 0
}

const (
	// slowestAnnounceMs is twice the longest floor that a stock client puts on the interval.
	slowestAnnounceMs = 20 * 60 * 1000
	// copyMemoryMs is how long a member's copy is remembered at most. Another then backs uploads again.
	copyMemoryMs = 30 * model.DayMs
)

// retireDownloaders keeps only the name of those who have finished or gone.
func (w *window) retireDownloaders() {
	b, now := w.scorerState, w.in.Window.ToMs
	if len(b.Finished) == 0 || now-b.FinishedSinceMs > copyMemoryMs {
		b.Finished, b.FinishedSinceMs = nil, now
	}
	goneMs := max(slowestAnnounceMs, 4*w.in.Policy.DueAfterMs())
	var finished []model.MemberID
	b.Downloaders = slices.DeleteFunc(b.Downloaders, func(d downloader) bool {
		done := d.Left == 0 && d.Shown > 0 && d.LastAtMs <= w.in.Window.FromMs && !w.overbooked(&d)
		gone := now-d.LastAtMs > goneMs
		if (done || gone) && d.Shown > w.size/2 {
			finished = append(finished, d.Member)
		}
		return done || gone
	})
	b.Finished = admit(b.Finished, finished, func(member *model.MemberID) *model.MemberID { return member })
}
