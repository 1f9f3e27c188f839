package node

import (
	"math/rand/v2"
	"testing"
	"time"
)

func always(percent int) func() int { return func() int { return percent } }

func TestPaceSpreadsWorkOverItsTime(t *testing.T) {
	const pages = 20
	for _, c := range []struct {
		name                string
		spread, page, takes time.Duration
		weight              int64
	}{
		{"light work is spread", 4 * time.Second, 50 * time.Millisecond, 3850 * time.Millisecond, pages},
		{"heavy work never rests", 4 * time.Second, 300 * time.Millisecond, 6 * time.Second, pages},
		{"late work never rests", finalizingSpread(time.Minute, 7*time.Second).quickest, 50 * time.Millisecond, time.Second, pages},
		{"tiny work is not kept waiting", 4 * time.Second, time.Millisecond, (pages + (pages-1)*restsPerWork) * time.Millisecond, pages},
		{"work beyond the estimate never rests", 4 * time.Second, 50 * time.Millisecond, time.Second, 0},
	} {
		began := time.Unix(0, 0)
		now, p := began, newPace(began, spread{c.spread, time.Minute}, c.weight, always(0))
		for page := range int64(pages) {
			now = now.Add(c.page)
			now = now.Add(p.rest(now, page+1))
		}
		if took := now.Sub(began).Round(time.Microsecond); took != c.takes {
			t.Errorf("%s: took %v, want %v", c.name, took, c.takes)
		}
	}
}

func TestOnlyWorkThatKeepsPaceIsOnTime(t *testing.T) {
	began := time.Unix(0, 0)
	p := newPace(began, spread{8 * time.Second, time.Minute}, 100, always(0))
	p.rest(began, 50)
	late := newPace(began, finalizingSpread(time.Minute, 26*time.Second), 100, always(100))
	if !p.onTime(began.Add(4*time.Second+lateMax)) || p.onTime(began.Add(5*time.Second)) || late.onTime(began) {
		t.Error("half of the work is due after half of the time, and late work at once")
	}
}

// paced returns when each of 100 pages began, and then when the last ended. The load is given for each page.
func paced(s spread, page time.Duration, busyPercent func(page int) int) (times []time.Duration) {
	began := time.Unix(0, 0)
	now, p := began, newPace(began, s, 100, func() int { return busyPercent(len(times)) })
	for done := range int64(100) {
		times, now = append(times, now.Sub(began)), now.Add(page)
		now = now.Add(p.rest(now, done+1))
	}
	return append(times, now.Sub(began))
}

func TestWorkTakesLongerAsTheCoresFill(t *testing.T) {
	for _, c := range []struct {
		spread      spread
		busyPercent int
		takes       time.Duration
	}{
		{finalizingSpread(time.Minute, 0), 60, 6500 * time.Millisecond},
		{finalizingSpread(time.Minute, 0), 70, 15750 * time.Millisecond},
		{finalizingSpread(time.Minute, 0), 100, 25 * time.Second},
		{finalizingSpread(15*time.Second, 0), 100, 9 * time.Second},
		{finalizingSpread(time.Minute, 15*time.Second), 100, 10 * time.Second},
		{finalizingSpread(time.Minute, time.Minute), 100, 2 * time.Second},
		{judgingSpread(time.Minute, 7*time.Second), 60, 2 * time.Second},
		{judgingSpread(time.Minute, 25*time.Second), 100, 10 * time.Second},
		{judgingSpread(time.Minute, time.Minute), 100, 2 * time.Second},
	} {
		took := paced(c.spread, 20*time.Millisecond, func(int) int { return c.busyPercent })[100]
		if took > c.takes || took < c.takes*99/100 {
			t.Errorf("%v with %d%% of the cores busy took %v, want %v", c.spread, c.busyPercent, took, c.takes)
		}
	}
}

func TestAChangeOfLoadCausesNoRushAndNoHalt(t *testing.T) {
	for _, c := range []struct {
		spread        spread
		before, after int
		step          time.Duration
	}{
		{spread{5 * time.Second, 20 * time.Second}, 0, 100, 200 * time.Millisecond},
		{spread{5 * time.Second, 20 * time.Second}, 100, 0, 50 * time.Millisecond},
		{spread{0, 20 * time.Second}, 0, 100, 200 * time.Millisecond},
	} {
		times := paced(c.spread, 20*time.Millisecond, func(page int) int {
			if page <= 50 {
				return c.before
			}
			return c.after
		})
		for page := 52; page < 100; page++ {
			if step := (times[page] - times[page-1]).Round(time.Millisecond); step != c.step {
				t.Fatalf("%+v: page %d followed after %v", c, page, step)
			}
		}
	}
}

func TestVerdictsComeBeforeTheNextWindowIsDueUnderAnyLoad(t *testing.T) {
	random := rand.New(rand.NewPCG(63, 1))
	for range 200 {
		window := time.Duration(2+random.IntN(120)) * time.Second
		least := random.IntN(100)
		load, page := func(int) int { return least + random.IntN(101-least) }, window/2000
		final := paced(finalizingSpread(window, 0), page, load)[100]
		judged := final + paced(judgingSpread(window, final), page, load)[100]
		if final > finalizingSlowest || judged > min(window*9/10, finalizingSlowest+judgingSlowest) {
			t.Fatalf("a window of %v was final after %v, and judged after %v", window, final, judged)
		}
	}
}
