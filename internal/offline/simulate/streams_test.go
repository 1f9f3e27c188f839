package simulate

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/trace"
)

func TestOneMoreDrawChangesNoReleaseOfAPairedRun(t *testing.T) {
	releases := func(paired bool, draws int) (torrents []trace.Torrent) {
		scenario := inCommunity("", "", func(w *world) {
			w.after(hour, func() { w.fill(make([]byte, draws)) })
		})
		scenario.Members, scenario.DurationMs = MembersMin, day
		_, err := Run(t.Context(), Config{Scenario: scenario, Seed: 1, Paired: paired, Emit: func(line *trace.Line) error {
			if line.Type == trace.TypeTorrent {
				torrents = append(torrents, line.Torrent)
			}
			return nil
		}})
		if err != nil {
			t.Fatal(err)
		}
		return torrents
	}
	for _, paired := range []bool{false, true} {
		if same := slices.Equal(releases(paired, 0), releases(paired, 1)); same != paired {
			t.Errorf("with Paired %v, whether the releases are the same is %v", paired, same)
		}
	}
}
