package proof_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

type scriptStep struct {
	event    model.Event
	uploaded int64
}

func TestAScriptsQuickRunsAreCounted(t *testing.T) {
	const started, none, stopped = model.EventStarted, model.EventNone, model.EventStopped
	first := []scriptStep{{started, 0}, {none, 10}, {stopped, 30}}
	for name, c := range map[string]struct {
		then []scriptStep
		want int64
	}{
		"a smaller run that stops":    {[]scriptStep{{started, 0}, {none, 7}, {stopped, 12}}, 42},
		"a copy and two stragglers":   {[]scriptStep{{started, 0}, {none, 7}, {none, 12}}, 30},
		"a run that passes the first": {[]scriptStep{{started, 0}, {none, 7}, {none, 70}}, 100},
		"three runs":                  {[]scriptStep{{started, 0}, {stopped, 12}, {started, 0}, {stopped, 50}}, 92},
		"retries":                     {[]scriptStep{{stopped, 30}, {started, 0}, {started, 0}, {stopped, 12}, {stopped, 12}}, 42},
		"kept totals":                 {[]scriptStep{{started, 30}, {none, 37}, {stopped, 42}}, 42},
		"a replay of the first run":   {first, 30},
		"a copy and a straggler":      {[]scriptStep{{started, 0}, {none, 20}}, 30},
		"stragglers without a start":  {[]scriptStep{{none, 15}, {none, 20}}, 30},
	} {
		for _, prefix := range []string{"-qB4520-", "-TR3000-", "-TR4050-", "-lt0D80-", "-XX1000-"} {
			for _, gapMs := range []int64{2, 2500} {
				p := peer{TB: t}
				for i, step := range append(first[:len(first):len(first)], c.then...) {
					p.observe(new(announceOf(prefix, step.event, step.uploaded)), int64(i)*gapMs)
				}
				if p.counted != c.want {
					t.Errorf("%s, %s, %d ms apart: counted %d of %d", name, prefix, gapMs, p.counted, c.want)
				}
			}
		}
	}
}

// A second URL has a key of its own, and its requests are late.
func TestStragglersUnderAFurtherKeyOpenNoRun(t *testing.T) {
	p := peer{TB: t}
	for i, step := range []scriptStep{{model.EventStarted, 0}, {model.EventStopped, 30}, {model.EventStarted, 0}, {model.EventNone, 10}, {model.EventNone, 20}} {
		a := announceOf(unmeasured, step.event, step.uploaded)
		a.Key = uint64(1 + min(1, i/2))
		p.observe(&a, int64(i)*1000)
	}
	if p.counted != 30 {
		t.Errorf("counted %d of 30", p.counted)
	}
}
