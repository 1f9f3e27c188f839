package evaluate

import (
	"io"

	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/offline/backtest"
)

// readEnclosures notes what staff are shown of each flagged member's drawn enclosures.
func (c *collector) readEnclosures(engine *backtest.Engine) error {
	flagged, err := ledger.AllMembers(engine.Caller(), backtest.Layout, true)
	for i := range flagged {
		if shown := flagged[i].Evidence(new(engine.Directory().Policy())).Enclosures; shown != nil {
			c.member(flagged[i].Member).EnclosureConfidence = shown.Confidence
		}
	}
	return err
}

// writeEnclosures prints a row for each confidence that drawn enclosures have passed, if any has.
func writeEnclosures(w io.Writer, sets [][]*Run) error {
	t := table{{"trace", "confidence", "honest members", "liars", "their share of the fake bytes"}}
	for _, set := range sets {
		for _, confidence := range []float64{0.99, 0.999, 0.99999} {
			var honest int
			var liars, fake share
			for _, run := range set {
				for i := range run.Members {
					m := &run.Members[i]
					passed := m.EnclosureConfidence >= confidence
					if m.honest() && passed {
						honest++
					}
					if invented := m.ClaimedUploaded - m.TrueUploaded; m.lied() {
						liars.count(passed)
						fake.add(0, invented)
						if passed {
							fake.add(invented, 0)
						}
					}
				}
			}
			if honest > 0 || liars.part > 0 {
				t.row(set[0].subject(), confidence, honest, liars, fake)
			}
		}
	}
	if len(t) == 1 {
		return nil
	}
	return t.write(w, "Drawn enclosures")
}
