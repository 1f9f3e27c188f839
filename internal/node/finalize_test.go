package node

import (
	"testing"
	"time"
)

func TestPaceSpreadsWorkOverItsTime(t *testing.T) {
	const pages = 20
	for _, c := range []struct {
		name                string
		spread, page, takes time.Duration
		weight              int64
	}{
		{"light work is spread", 4 * time.Second, 50 * time.Millisecond, 3850 * time.Millisecond, pages},
		{"heavy work never rests", 4 * time.Second, 300 * time.Millisecond, 6 * time.Second, pages},
		{"late work never rests", -time.Second, 50 * time.Millisecond, time.Second, pages},
		{"tiny work is not kept waiting", 4 * time.Second, time.Millisecond, (pages + (pages-1)*restsPerWork) * time.Millisecond, pages},
		{"work beyond the estimate never rests", 4 * time.Second, 50 * time.Millisecond, time.Second, 0},
	} {
		began := time.Unix(0, 0)
		now, p := began, newPace(began, c.spread, c.weight)
		for range pages {
			now = now.Add(c.page)
			p.done++
			now = now.Add(p.rest(now))
		}
		if took := now.Sub(began); took != c.takes {
			t.Errorf("%s: took %v, want %v", c.name, took, c.takes)
		}
	}
}

func TestOnlyWorkThatKeepsPaceIsOnTime(t *testing.T) {
	began := time.Unix(0, 0)
	p := newPace(began, 8*time.Second, 100)
	p.done = 50
	if !p.onTime(began.Add(4*time.Second+lateMax)) || p.onTime(began.Add(5*time.Second)) || newPace(began, -time.Second, 100).onTime(began) {
		t.Error("half of the work is due after half of the time, and late work at once")
	}
}
