package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

func TestKnownBugAReportPastTheLastGapIsKept(t *testing.T) {
	const reports = 600
	w := newWitnessed(t)
	w.must(w.join(1, 0))
	beganMs := w.nowMs
	w.wait(5)
	atMs := w.claim()
	for _, first := range []int64{1, 2} { // the odd ones, and then the even ones
		for seq := first; seq <= reports; seq += 2 {
			w.report(uint64(seq), beganMs+seq-1, beganMs+seq, seq == reports)
		}
	}
	w.wait(300)
	knownbug.Expect(t, !w.lacksReports(atMs), "every report was acknowledged, and those that made a 257th gap are missing")
}

func TestKnownBugASecondStayUnderOnePeerIDIsWaitedFor(t *testing.T) {
	w := newWitnessed(t)
	join := model.WitnessEvent{Host: 1, Witness: "w", Join: &model.WitnessJoin{Addr: addrOf(1000)}}
	w.must(w.send(join))
	w.wait(1)
	w.report(1, w.nowMs-1000, w.nowMs, true)
	w.must(w.send(join))
	w.wait(5)
	atMs := w.claim()
	w.wait(600)
	knownbug.Expect(t, w.lacksReports(atMs), "the second join is taken for a repeat of the first")
}

func TestKnownBugAMissingReportOfNoLengthIsWaitedFor(t *testing.T) {
	w := newWitnessed(t)
	w.must(w.join(1, 0))
	w.wait(10)
	atMs := w.claim()
	w.report(1, atMs-10_000, atMs-5000, false)
	w.report(3, atMs-5000, atMs, true)
	w.wait(600)
	knownbug.Expect(t, w.lacksReports(atMs), "reports 1 and 3 meet, so number 2 is not missed")
}

func TestKnownBugAWitnessThatNumbersOnOwesNothingOnceAllHasCome(t *testing.T) {
	w := newWitnessed(t)
	for seq := uint64(1); seq <= 2; seq++ {
		w.wait(5)
		w.must(w.join(1, 0))
		w.wait(5)
		w.report(seq, w.nowMs-5100, w.nowMs, true)
	}
	atMs := w.claim()
	w.wait(600)
	knownbug.Expect(t, !w.lacksReports(atMs), "its second session looks like one whose first report was lost")
}
