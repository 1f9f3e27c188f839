package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// behindAGap loses a stopped and a started. Its last announce reports 30 and 100 bytes under a freeleech.
func behindAGap() []request {
	requests := numbered(said{0, 1, start, 0, 0, 800}, said{1, 1, periodic, 100, 300, 500}, said{2, 1, periodic, 30, 100, 400})
	requests[2].Seq, requests[2].Terms.DownPercent = 5, 0
	return requests
}

func TestAnAnnounceBehindAMissingSeqCountsOnceWhenItsWaitEnds(t *testing.T) {
	for _, copied := range []bool{false, true} {
		r, requests := newRig(t, usualIntervalMs), behindAGap()
		got := r.play(requests, -1)
		r.restart()
		r.pass(usualIntervalMs/2 - 60_000)
		if r.finalize(); copied {
			r.mustAnnounce(&requests[2].Announce)
		}
		if got = got.plus(r.totals()); got.uploaded != 100 {
			t.Errorf("copied=%t: %d bytes count during the wait, want 100", copied, got.uploaded)
		}
		r.pass(120_000)
		r.finalize()
		want := totals{uploaded: 130, downloaded: 400}
		if got = got.plus(r.totals()); got != want {
			t.Errorf("copied=%t: counted %v after the wait, want %v", copied, got, want)
		}
		late := numbered(said{}, said{}, said{0, 1, stop, 110, 300, 500}, said{0, 1, start, 0, 0, 500})
		for _, q := range append(late[2:], requests[2]) {
			r.mustAnnounce(&q.Announce)
		}
		if more := r.totals(); more != (totals{uploaded: 10}) {
			t.Errorf("copied=%t: the missing numbers add %v, want 10 bytes", copied, more)
		}
	}
}

func TestBytesBehindAMissingSeqOutlastTheirClientsNextLaunch(t *testing.T) {
	for _, intervalMs := range []int64{10_000, usualIntervalMs} {
		r := newRig(t, intervalMs)
		got := r.play(append(behindAGap(), numbered(said{3, 2, start, 0, 0, 400})...), -1)
		r.pass(usualIntervalMs)
		if got = got.plus(r.totals()); got.uploaded != 130 {
			t.Errorf("at an interval of %d ms, %d bytes of 130 count", intervalMs, got.uploaded)
		}
	}
}

func TestBytesBehindAMissingSeqKeepTheirTerms(t *testing.T) {
	for _, stops := range []bool{false, true} {
		r, requests := newRig(t, usualIntervalMs), behindAGap()
		if last := requestsOf("", said{3, 1, stop, 30, 100, 400})[0]; stops {
			last.Seq = 6
			requests = append(requests, last)
		}
		for _, q := range requests {
			r.mustAnnounce(&q.Announce)
		}
		r.pass(usualIntervalMs)
		r.finalize()
		var downloaded, charged int64
		for _, batch := range r.deliver() {
			for _, usage := range batch.Usage {
				downloaded, charged = downloaded+usage.Downloaded, charged+usage.DownPercent.Of(usage.Downloaded)
			}
		}
		if downloaded != 400 || charged != 300 {
			t.Errorf("stops=%t: charged %d of %d, want 300 of 400", stops, charged, downloaded)
		}
	}
}

func TestAnErasureCountsTheBytesThatWait(t *testing.T) {
	r := newRig(t, usualIntervalMs)
	got := r.play(behindAGap(), -1)
	call(r, torrent.EraseMember, 1)
	r.finalize()
	if got, want := got.plus(r.totals()), (totals{uploaded: 130, downloaded: 400}); got != want {
		t.Errorf("counted %v, want %v", got, want)
	}
}
