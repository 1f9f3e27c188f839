package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestATrialIsExposedUnlessItsReportSaysOtherwise(t *testing.T) {
	for level := model.Level2; level <= model.LevelMax; level++ {
		for _, said := range []bool{false, true} {
			h := newHearingAt(t, level, 64)
			h.says(0)
			h.report(model.TrialReport{Final: true, Requested: true, Dialled: true, Concealed: said})
			h.says(64)
			h.want(evidence.TrialResult{Dialled: true, Concealed: said && level.Follows(model.OwnersEvidence)}, 64)
		}
	}
}

func TestARequestThatUTPCutsShortNeitherPassesNorShowsAMultiple(t *testing.T) {
	const counted = 2048 // of each longer request
	for drawn := int64(model.TrialBytesMin); drawn <= model.TrialBytesMax; drawn *= 2 {
		for _, factor := range []int64{1, 3} {
			h := newHearing(t, drawn)
			h.says(0)
			h.report(model.TrialReport{Final: true, Requested: true, Dialled: true, Concealed: true})
			h.says(factor * min(drawn, counted))
			trials, _ := h.results()
			_, usable := trials[0].Multiple()
			if whole := drawn <= counted; trials[0].Passed() != (whole && factor == 1) || usable != (whole && factor == 3) {
				t.Errorf("at a factor of %d, %+v has passed %t and usable %t", factor, trials[0], trials[0].Passed(), usable)
			}
		}
	}
}
