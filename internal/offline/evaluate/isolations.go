package evaluate

import (
	"io"

	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/offline/backtest"
)

// readIsolations notes what staff are shown of each flagged member's drawn isolations.
func (c *collector) readIsolations(engine *backtest.Engine) error {
	flagged, err := ledger.AllMembers(engine.Caller(), backtest.Layout, true)
	for i := range flagged {
		if shown := flagged[i].Evidence(new(engine.Directory().Policy())).Isolations; shown != nil {
			c.member(flagged[i].Member).IsolationConfidence = shown.Confidence
		}
	}
	return err
}

// writeIsolations prints a row for each confidence that drawn isolations have passed, if any has.
func writeIsolations(w io.Writer, sets [][]*Run) error {
	t := table{{"trace", "confidence", "honest members", "liars", "their share of the fake bytes"}}
	for _, set := range sets {
		for _, confidence := range []float64{0.99, 0.999, 0.99999} {
			var honest int
			var liars, fake share
			for _, run := range set {
				for i := range run.Members {
					m := &run.Members[i]
					passed := m.IsolationConfidence >= confidence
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
	return t.write(w, "Drawn isolations")
}
