package torrent_test

import (
	"bytes"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

func TestBriefTicksSweepAsFarAsAWholeOne(t *testing.T) {
	// A swarm of one peer counts as two records, and a whole tick looks at 32,768.
	for _, c := range []struct {
		level              model.Level
		swarms, laterTicks int
	}{{model.Level7, 1000, 0}, {model.Level7, 10_000, 4}, {model.Level7, 20_000, 7}, {model.Level6, 10_000, 0}} {
		tick := func(brief bool) (r *rig, sweeping bool) {
			r = newRigAt(t, c.level, 1800_000)
			for number := range c.swarms {
				r.mustAnnounce(seeder(number, 1+number))
			}
			r.pass(window.SweepEveryMs(&r.policy) - 1)
			r.nowMs++
			work, err := pipeline.Tick(r, func(fsm.Group) error { return nil }, group, brief)
			if err != nil {
				t.Fatal(err)
			}
			return r, work.Sweeping
		}
		whole, wholeSweeping := tick(false)
		brief, sweeping := tick(true)
		same := func() bool { return bytes.Equal(whole.shard.Snapshot(nil), brief.shard.Snapshot(nil)) }
		if wholeSweeping || sweeping != (c.laterTicks > 0) || same() == sweeping {
			t.Fatalf("%+v: the whole tick asks for more: %t; the brief one: %t; they sweep the same: %t", c, wholeSweeping, sweeping, same())
		}
		laterTicks := 0
		if sweeping {
			if err := pipeline.SweepOn(brief, group, func() bool { laterTicks++; return true }); err != nil {
				t.Fatal(err)
			}
		}
		if laterTicks != c.laterTicks || !same() {
			t.Errorf("%+v: after %d more ticks they have swept the same: %t", c, laterTicks, same())
		}
	}
}
