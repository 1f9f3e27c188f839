package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// Level 4 drops the report, and its logs must replay so.
func TestAReportWithinItsDeadlineCountsHoweverLongTheOutageWas(t *testing.T) {
	for _, level := range []model.Level{model.Level4, model.Level5} {
		for _, days := range []int64{2, 4, 200} {
			w := newWitnessedAt(t, level)
			w.must(w.join(1, 0))
			beganMs := w.nowMs
			w.wait(10)
			atMs := w.claim()
			w.beDownFor(days * model.DayMs)
			w.wait(2)
			w.report(1, beganMs, atMs, true)
			w.wait(600)
			if got, want := w.lacksReports(atMs), level == model.Level4 && days > 3; got != want {
				t.Errorf("level %d, %d days: the claim lacks a report: %t", level, days, got)
			}
		}
	}
}

// A resume's started is lost, and its first bytes are reported under a freeleech with double upload.
func TestBytesThatWaitKeepTheirTermsHoweverLongTheOutageWas(t *testing.T) {
	const marked = 3
	requests := requestsOf("-qB4520-", said{0, 1, start, 0, 0, 800}, said{1, 1, periodic, 20, 200, 600}, said{2, 1, stop, 30, 300, 500},
		said{4, 1, periodic, 10, 100, 400}, said{6, 1, stop, 10, 100, 400})
	requests[marked].Terms.UpPercent, requests[marked].Terms.DownPercent = 200, 0
	r, outageMs := newRig(t, usualIntervalMs), int64(0)
	for i, q := range requests {
		r.pass(epochMs + outageMs + q.atMs - r.nowMs)
		if r.follow(&q.Announce); i == marked {
			outageMs = 4 * model.DayMs
			r.beDownFor(outageMs)
		}
	}
	if got, want := r.priced(), (totals{uploaded: 50, downloaded: 300}); got != want {
		t.Errorf("priced %+v, not %+v", got, want)
	}
}

func (r *rig) beDownFor(ms int64) {
	r.nowMs += ms
	call(r, torrent.Tick, torrent.TickRequest{})
}
