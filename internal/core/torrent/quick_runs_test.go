package torrent_test

import "testing"

// It announces every 20 seconds, and is paused as often.
func TestADeafTransmissionsQuickRunsAreCounted(t *testing.T) {
	const seed = 257
	all := echoingAs(never, clients...)
	h := all[seed%len(all)]
	if p := playHistory(t, h, networks[0], seed, 150); !h.isDeafTransmission() || p.want.exceeds(p.got.plus(retriable(p.arrived))) || p.got.exceeds(p.want) {
		t.Errorf("%s: counted %v of %v", h.name, p.got, p.want)
	}
}

// The tiers take turns at being the first to report a stop.
func TestADeafTransmissionsQuickRunsAreCountedWithTwoTiers(t *testing.T) {
	if _, want, got := (tierHabits{prefix: fourth, tiers: 2}).play(t, 587); want.exceeds(got) || got.exceeds(want) {
		t.Errorf("counted %v of %v", got, want)
	}
}
