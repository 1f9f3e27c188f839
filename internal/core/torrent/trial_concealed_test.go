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
