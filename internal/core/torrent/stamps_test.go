package torrent_test

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// One batch has one time, and a shard's clock can stand still.
func TestRequestsWithOneTimeKeepTheirOrder(t *testing.T) {
	for _, prefix := range []string{libtorrent, transmission4, "-lt0D80-", "-XX1000-"} {
		r, a := newRig(t, usualIntervalMs), seeder(1, 1)
		copy(a.PeerID[:], prefix)
		for _, uploaded := range []int64{50, 20, 0, 70, 70} {
			a.Event, a.Uploaded = model.EventStarted, 0
			r.echo(a)
			a.Event, a.Uploaded = model.EventStopped, uploaded
			r.echo(a)
		}
		if got := r.totals().uploaded; got != 210 {
			t.Errorf("%s: counted %d of 210", prefix, got)
		}
	}
}

func TestGeneratedHistoriesOnACoarseClock(t *testing.T) {
	t.Parallel()
	stock := echoingAs(latest, stockClients()...)
	all := slices.Concat(stock, echoingAs(latest, everyClient()...), allButTransmission())
	for seed := *historyFirst; seed < *historyFirst+uint64(*histories); seed++ {
		i, n := int(seed/8%uint64(len(all))), networks[seed%4]
		g, tickMs := generate(all[i], n, seed, 60), []int64{4000, 60_000}[seed/4%2]
		if !n.orderly() {
			tickMs = 4000 // within the margin of a patience
		}
		r, heard := newRig(t, usualIntervalMs), replies{}
		for k := range g.arrived {
			if gapMs := epochMs + g.arrived[k].atMs/tickMs*tickMs - r.nowMs; gapMs > 0 {
				r.pass(gapMs)
			}
			heard.exchange(r, &g.arrived[k])
		}
		exact := i < len(stock) && n.orderly() && !g.ambiguous
		if got := r.totals(); got.exceeds(g.most) || exact && g.want.exceeds(got) {
			t.Errorf("seed %d, %s, %s: counted %v of %v", seed, all[i].name, n.name, got, g.want)
		}
	}
}
