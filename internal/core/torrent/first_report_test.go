package torrent_test

import (
	"math"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// priced empties the outbox, and sums the bytes in it at their multipliers.
func (r *rig) priced() (sum totals) {
	for _, batch := range r.deliver() {
		for _, usage := range batch.Usage {
			sum = sum.plus(totals{uploaded: usage.UpPercent.Of(usage.Uploaded), downloaded: usage.DownPercent.Of(usage.Downloaded)})
		}
	}
	return sum
}

// runningClient is one life of a client. It sends its announces a second apart, and echoes tracker ids unless it is deaf.
type runningClient struct {
	*siteRig
	last model.Announce
	echo model.Receipt
	deaf bool
}

func (r *siteRig) launch(prefix string, number byte) *runningClient {
	a := peerOf(1, 1)
	copy(a.PeerID[:], prefix)
	a.PeerID[19] = number
	return &runningClient{siteRig: r, last: a}
}

// say returns the announce as it was sent.
func (l *runningClient) say(event model.Event, downloaded, left int64) model.Announce {
	l.pass(1000)
	if l.last = saying(l.last, event, 0, downloaded, left); !l.deaf {
		l.last.Echo = l.echo
	}
	l.echo = l.follow(l.admit(l.last, 0)).Receipt
	return l.last
}

func TestATokenCoversOnlyTheDownloadThatSpentIt(t *testing.T) {
	for name, first := range map[string]func(*runningClient){
		"a magnet link": func(l *runningClient) {
			l.say(start, 0, math.MaxInt64)
			l.say(completed, 1000, 0)
			l.say(stop, 1000, 0)
		},
		"data that was copied in": func(l *runningClient) {
			l.say(start, 0, 1000)
			l.say(stop, 0, 1000)
			l.say(start, 0, 70)
			l.say(completed, 70, 0)
			l.say(stop, 70, 0)
		},
	} {
		for _, prefix := range []string{third, "-qB4520-"} {
			for _, deaf := range []bool{false, true} {
				r := newSiteRig(t)
				r.grantToken()
				l := r.launch(prefix, 1)
				l.deaf = deaf
				if first(l); r.tokens() != 0 || r.priced().downloaded != 0 {
					t.Fatalf("%s, %s: the token has not paid and ended", name, prefix)
				}
				if r.pass(usualIntervalMs / 3); prefix == third {
					l.last.PeerID[19], l.echo = 2, model.Receipt{}
				}
				l.say(start, 0, 1000)
				r.pass(usualIntervalMs / 3)
				l.say(completed, 1000, 0)
				if got := r.priced().downloaded; got != 1000 {
					t.Errorf("%s, %s, deaf=%t: the next download is charged %d of 1000", name, prefix, deaf, got)
				}
			}
		}
	}
}

func TestADownloadAfterASpentTokenIsChargedWhateverReplacesItsPeer(t *testing.T) {
	for name, meanwhile := range map[string]func(r *siteRig, old model.Announce){
		"a copy from the first download": func(r *siteRig, old model.Announce) { r.send(old, 0) },
		"the client's next launch":       func(r *siteRig, _ model.Announce) { r.launch("-qB4520-", 3).say(start, 0, 0) },
	} {
		r := newSiteRig(t)
		r.grantToken()
		first, second := r.launch("-qB4520-", 1), r.launch("-qB4520-", 2)
		first.say(start, 0, 8000)
		first.say(periodic, 1000, 7000)
		old := first.say(completed, 8000, 0)
		r.tokens()
		second.say(start, 0, 8000)
		second.say(periodic, 1000, 7000)
		meanwhile(r, old)
		second.say(completed, 8000, 0)
		if got := r.priced().downloaded; got != 8000 {
			t.Errorf("%s: charged %d of 8000", name, got)
		}
	}
}

// A resume's started is lost. The requests that are marked come under a freeleech with double upload.
func TestBytesThatALaterRequestProvesKeepTheTermsOfTheirReport(t *testing.T) {
	before := []said{{0, 1, start, 0, 0, 800}, {1, 1, periodic, 20, 200, 600}, {2, 1, stop, 30, 300, 500}}
	for name, c := range map[string]struct {
		resumed []said
		marked  int
		want    totals
	}{
		"the freeleech ends":   {[]said{{4, 1, periodic, 10, 100, 400}, {6, 1, stop, 10, 100, 400}}, 0, totals{uploaded: 50, downloaded: 300}},
		"the freeleech begins": {[]said{{4, 1, periodic, 10, 100, 400}, {6, 1, stop, 10, 100, 400}}, 1, totals{uploaded: 40, downloaded: 400}},
		"more moves after it":  {[]said{{4, 1, periodic, 10, 100, 400}, {900, 1, periodic, 15, 150, 350}}, 0, totals{uploaded: 55, downloaded: 350}},
		"it comes and goes": {
			[]said{{4, 1, periodic, 5, 50, 450}, {5, 1, periodic, 10, 110, 390}, {900, 1, periodic, 15, 150, 350}}, 1, totals{uploaded: 50, downloaded: 390},
		},
		"the report was a late one": {
			[]said{{4, 1, periodic, 10, 100, 700}, {900, 1, start, 0, 0, 500}, {2700, 1, periodic, 15, 150, 350}}, 0, totals{uploaded: 45, downloaded: 450},
		},
	} {
		r, resumed := newRig(t, usualIntervalMs), requestsOf("-qB4520-", c.resumed...)
		resumed[c.marked].Terms.UpPercent, resumed[c.marked].Terms.DownPercent = 200, 0
		for _, q := range append(requestsOf("-qB4520-", before...), resumed...) {
			r.pass(epochMs + q.atMs - r.nowMs)
			r.follow(&q.Announce)
			r.restart()
		}
		if got := r.priced(); got != c.want {
			t.Errorf("%s: priced at %v, want %v", name, got, c.want)
		}
	}
}
