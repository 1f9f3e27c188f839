package count

import "github.com/lanternhold/lanternhold/internal/core/model"

// A line is a row of announces of which each echoes the tracker id of a reply to one before it. A client
// has one for each URL. An announce was sent after the one whose id it echoes, whatever the network does, so
// the two alone show a reset. What lies between them can only add bytes, so a line's totals are never too high.

func countersOf(t *model.TrackerID) amounts { return amounts{t.Uploaded, t.Downloaded} }

func totalsOf(t *model.TrackerID) amounts { return amounts{t.TotalUp, t.TotalDown} }

// extend returns the tracker id that follows t in its line, if x has echoed t.
func extend(t *model.TrackerID, x *report, transmission bool) model.TrackerID {
	next := model.TrackerID{Chain: t.Chain, Left: x.left, Stopped: x.event == model.EventStopped, Resets: t.Resets, Renewed: true}
	base := countersOf(t)
	if beginsAgain(t, x, transmission) {
		next.Resets, base = t.Resets || t.Stopped && x.up < t.Uploaded, amounts{}
		if mayReportDisk(t, x) {
			base.down = min(x.down, t.Downloaded)
		}
	} else if x.tellsNothing() && base != (amounts{}) {
		next.Left, next.Stopped = t.Left, t.Stopped
	}
	counters, totals := base.higher(x.amounts), totalsOf(t).plus(x.over(base))
	next.Uploaded, next.Downloaded, next.TotalUp, next.TotalDown = counters.up, counters.down, totals.up, totals.down
	return next
}

// beginsAgain reports whether the client has reset its counters between the announce that t answered and x.
func beginsAgain(t *model.TrackerID, x *report, transmission bool) bool {
	before, final := countersOf(t), x.event == model.EventStopped
	lacksLess := t.Downloaded > 0 && x.left < t.Left && x.wanted() <= model.Add(t.Left, t.Downloaded)-t.Downloaded/2
	switch {
	case transmission && x.down < t.Downloaded:
		return true // its downloaded never dips
	case x.amounts == amounts{}:
		return !x.tellsNothing() && (mayStart(x.event) || t.Uploaded > 0)
	case x.up < t.Uploaded, transmission && t.Stopped && x.event == model.EventStarted:
		return true
	case x.event == model.EventStarted && lacksLess && !x.knownOnDisk && (t.Stopped || x.down < t.Downloaded):
		return true
	case x.addsUp && lacksLess && x.wanted() <= t.Left:
		return true
	case !t.Stopped || x.up == t.Uploaded && x.down <= t.Downloaded && x.left == t.Left:
		return false
	case transmission:
		return true // it zeroes its counters on reading the reply
	case final:
		return x.addsUp || x.below(before) && lacksLess // rTorrent moves nothing once it has stopped
	}
	return x.knownToReset || t.Resets && x.up > t.Uploaded || x.below(before) && lacksLess
}

// tellsNothing reports whether x may be of a client that sends zeros between its events.
func (x *report) tellsNothing() bool {
	return x.amounts == amounts{} && !mayStart(x.event) && !x.knownToReset
}

// mayReportDisk reports whether x's downloaded may be what its client has on the disk, which no resume resets.
func mayReportDisk(t *model.TrackerID, x *report) bool {
	return !x.knownToReset && x.down > 0 && (x.knownOnDisk || x.wanted() == model.Add(t.Left, t.Downloaded))
}
