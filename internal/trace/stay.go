package trace

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// readStay applies the optional fields by which a witness says what stay a join or report is of.
// A named stay is kept under a name of its own, and reports are numbered from 1.
func (p *parser) readStay(event *model.WitnessEvent) {
	if stay := string(p.textOrEmpty("stay")); stay != "" {
		event.Witness = model.NameOfStay(event.Witness, stay)
		switch {
		case len(event.Witness) > model.WitnessNameBytesMax:
			p.fail("stay", "and witness must together have under %d bytes", model.WitnessNameBytesMax)
		case event.Join != nil && event.Join.Assignment != 0:
			p.fail("stay", "must be left out of an assigned stay's lines, since the assignment names it")
		}
	}
	if report := event.Report; report != nil && p.has("first_seq") {
		first := uint64(p.integerOr("first_seq", 0, math.MaxInt64, 1))
		if report.Seq < first {
			p.fail("first_seq", "must not be above seq")
		}
		report.Seq = report.Seq - first + 1
	}
}
