package api_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/api/reprice"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func startUnder(t *testing.T, policy func(windowMs, intervalMs int64) model.Policy) site {
	s := site{apitest.StartUnder(t, policy), t}
	s.want("POST /v1/import", memberLine(1)+memberLine(2), 200, "")
	s.want("PUT /v1/torrents/"+hash.String(), torrentFile, 200, "")
	return s
}

func startAtLevel5(t *testing.T) site { return startUnder(t, model.FifthLevelPolicy) }

// namedOrNot runs a test with bytes that name their price, and with those of feature level 5, which do not.
func namedOrNot(t *testing.T, test func(t *testing.T, start func(*testing.T) site)) {
	t.Run("named", func(t *testing.T) { test(t, start) })
	t.Run("level 5", func(t *testing.T) { test(t, startAtLevel5) })
}

func (s site) raiseToLevel6() {
	if err := directory.RaiseToLevel6.Do(s.Engine.Caller(), directory.Act{}, &codec.Empty{}); err != nil {
		s.Fatal(err)
	}
}

type multiplier struct {
	route, field string
	values       []string // the first is the default
}

func multipliers() (all []multiplier) {
	for _, route := range []string{"/v1/settings", "/v1/members/1", "/v1/members/2", "/v1/torrents/" + hash.String()} {
		for _, field := range []string{"up_percent", "down_percent"} {
			all = append(all, multiplier{route, field, []string{"100", "0", "50", "300"}})
		}
	}
	return append(all, multiplier{"/v1/settings", "multipliers", []string{`"product"`, `"best"`}}, multiplier{"/v1/torrents/" + hash.String(), "freeleech", []string{"false", "true"}})
}

// twinSites is a site with blunders, and one that gets the same announces and only the changes that were meant.
type twinSites struct {
	blundering, twin  site
	random            *rand.Rand
	meant             map[int]string
	trades, run, sent int64
	// claimed is how many times its upload member 1 reports. Over once, part of it is withheld.
	claimed int64
	// refundable is the least of what each announce has cost on the two sites, since nobody is charged afterwards.
	refundable int64
}

func (w *twinSites) both(do func(site)) {
	do(w.blundering)
	do(w.twin)
}

func (w *twinSites) pass(ms int64) { w.both(func(s site) { s.pass(ms) }) }

func (w *twinSites) report(event model.Event) {
	var bytes int64
	if event != model.EventStarted {
		bytes = 100 * (1 + w.random.Int64N(2000))
	}
	w.run, w.sent = w.run+bytes, w.sent+bytes
	var costs []int64
	w.both(func(s site) {
		terms, _ := s.Engine.Directory().Terms(2, hash)
		costs = append(costs, terms.DownPercent.Of(bytes))
		s.announce(model.Announce{Member: 1, Event: event, Uploaded: w.claimed * w.run})
		s.announce(model.Announce{Member: 2, Event: event, Downloaded: w.run, Left: torrentBytes - w.sent})
	})
	w.refundable += slices.Min(costs)
}

// trade lets time pass, from none to most of an hour. After a resume, bytes may count only with a later report.
func (w *twinSites) trade() {
	pauses := []int64{2_500_000, 1_800_000, 400_000, 20_000, 1000, 0}
	if w.trades++; w.trades%3 == 0 { // a peer keeps only three prices for the bytes that wait
		pauses = pauses[:2]
	}
	w.pass(pauses[w.random.IntN(len(pauses))])
	if w.random.IntN(8) == 0 {
		w.report(model.EventStopped)
		w.run = 0
		w.pass(60_000)
		w.report(model.EventStarted)
		w.pass(300_000)
	}
	w.report(model.EventNone)
}

func (m *multiplier) set(s site, value string) {
	s.want("PATCH "+m.route, fmt.Sprintf(`{%q:%s}`, m.field, value), 200, "")
}

func (w *twinSites) promote(i int) {
	m := multipliers()[i]
	w.meant[i] = m.values[w.random.IntN(len(m.values))]
	w.both(func(s site) { m.set(s, w.meant[i]) })
}

// blunder sets two multipliers wrongly, perhaps twice, while a third really changes.
func (w *twinSites) blunder() reprice.RepricingRequest {
	now := func() string { return time.UnixMilli(w.twin.Engine.NowMs()).Format(time.RFC3339Nano) }
	all, chosen := multipliers(), w.random.Perm(len(multipliers()))
	w.pass(1)
	period := reprice.RepricingRequest{From: now(), Reason: "a blunder"}
	for step := range 3 {
		m := all[chosen[step%2]]
		m.set(w.blundering, m.values[w.random.IntN(len(m.values))])
		if w.trade(); step == 1 {
			w.promote(chosen[2])
			w.trade()
		}
	}
	for _, i := range chosen[:2] {
		value, changed := w.meant[i]
		if !changed {
			value = all[i].values[0]
		}
		all[i].set(w.blundering, value)
		w.trade()
	}
	w.pass(1)
	period.To = now()
	w.pass(1)
	return period
}

// Each blunder is repriced once, at any time after it, and most before all of their bytes have counted or been paid.
func TestRepricedSitesEndLikeTwinsWithoutTheirBlunders(t *testing.T) {
	corrected := 0
	for seed := range uint64(30) {
		w := twinSites{blundering: start(t), twin: start(t), random: rand.New(rand.NewPCG(seed, 6)), meant: map[int]string{}, claimed: 1 + int64(seed%3/2)*4}
		w.both(func(s site) { s.wait(4) })
		w.report(model.EventStarted)
		var periods, waiting []reprice.RepricingRequest
		for range 3 {
			w.promote(w.random.IntN(len(multipliers())))
			w.trade()
			periods = append(periods, w.blunder())
			waiting = slices.DeleteFunc(append(waiting, periods[len(periods)-1]), func(period reprice.RepricingRequest) bool {
				return w.random.IntN(2) == 0 && call(w.blundering, api.Reprice, period).Members >= 0
			})
			w.blundering.uploadAfterRounds()
		}
		for _, period := range waiting {
			call(w.blundering, api.Reprice, period)
		}
		w.pass(1000)
		w.report(model.EventStopped)
		for _, next := range []func(site){func(s site) { s.wait(10) }, site.pardonFirstMember} {
			w.both(next)
			w.blundering.uploadAfterRounds()
			got, want := w.blundering.siteFigures(), w.twin.siteFigures()
			if up, down := got[0][0]-want[0][0], got[1][1]-w.refundable; max(up, -up, down, -down) > 32 { // each claim and each split of a hold rounds
				t.Errorf("seed %d: the site shows %v, its twin %v, and the lower prices come to %d", seed, got, want, w.refundable)
			}
		}
		for _, period := range periods {
			if again := call(w.blundering, api.Reprice, period); again.Members != 0 {
				t.Errorf("seed %d: a repeat corrects %+v", seed, again.Largest)
			}
		}
		if m := call(w.blundering, api.GetMember, api.MemberRef{ID: 1}); m.UploadAdded+m.UploadRemoved > 0 {
			corrected++
		}
	}
	if corrected < 15 {
		t.Errorf("only %d histories needed a correction of upload", corrected)
	}
}

func TestBytesThatCountAfterTheirRepricingAreCorrectedUnasked(t *testing.T) {
	s := start(t)
	from := s.clock()
	s.uploadLate(`{"up_percent":300,"down_percent":300}`, func() {
		s.want("PATCH /v1/settings", `{"down_percent":100}`, 200, "")
		s.pass(1000)
		call(s, api.Reprice, reprice.RepricingRequest{From: from, To: s.clock(), Reason: "a blunder"})
		s.wait(8)
		s.uploadAfterRounds()
	})
	if s.uploadAfterRounds(); s.siteFigures() != [2][2]int64{{7 << 20, 0}, {0, 7 << 20}} || s.dueAfterARestart() != 0 {
		t.Errorf("the site shows %v for 7 MiB", s.siteFigures())
	}
}

func TestTwoBlundersMinutesApartAreRepricedEachByItself(t *testing.T) {
	s := start(t)
	for _, period := range s.twoUnpaidBlunders(600_000, 1000, 200) {
		call(s, api.Reprice, period)
	}
	if s.pardonFirstMember(); s.uploadAfterRounds() != 2<<30 {
		t.Errorf("the site shows %v for 2 GiB", s.siteFigures())
	}
}

// One window has upload from both sides of the switch. It is repriced before or after its verdict, and paid by it or by a pardon.
func TestABlunderAcrossTheSwitchToNamedPricesIsRepricedOnce(t *testing.T) {
	for _, c := range []struct{ waits, unbackedMiB int64 }{{0, 0}, {8, 0}, {0, 1000}, {8, 1000}} {
		s := startAtLevel5(t)
		s.wait(4)
		period := s.slip(func() {
			s.raiseToLevel6()
			s.pass(1000)
			s.move(3)
			s.announce(model.Announce{Member: 1, Uploaded: (3 + c.unbackedMiB) << 20})
		})
		s.wait(c.waits)
		call(s, api.Reprice, period)
		s.wait(8)
		s.uploadAfterRounds()
		s.pardonFirstMember()
		if off := s.uploadAfterRounds() - (3+c.unbackedMiB)<<20; max(off, -off) > 16 || call(s, api.Reprice, period).Members != 0 {
			t.Errorf("%+v: the site shows %d bytes too many, or a repeat corrects some", c, off)
		}
	}
}

func TestAChangeThatWasMeantDuringABlunderLeavesNoRepricingBusy(t *testing.T) {
	s := start(t)
	s.wait(4)
	call(s, api.Reprice, s.slip(func() { s.want("PATCH /v1/members/1", `{"up_percent":200}`, 200, "") }))
	other := reprice.RepricingRequest{From: s.clock(), Reason: "a blunder"}
	s.want("PATCH /v1/members/2", `{"up_percent":0}`, 200, "")
	s.want("PATCH /v1/members/1", `{"up_percent":300}`, 200, "")
	s.want("PATCH /v1/members/2", `{"up_percent":100}`, 200, "")
	s.pass(1000)
	other.To = s.clock()
	call(s, api.Reprice, other)
	s.wait(8)
	s.uploadAfterRounds()
	s.move(2)
	if s.wait(8); s.dueAfterARestart() != 0 || s.siteFigures()[0][0] != 4<<20 {
		t.Errorf("%d repricings are due, and the site shows %v", s.dueAfterARestart(), s.siteFigures())
	}
}
