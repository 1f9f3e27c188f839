package trace

import (
	"encoding/json"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// trialReport takes its fields from the model's own JSON form.
func (p *parser) trialReport(text []byte) *model.TrialReport {
	p.integer("assignment", 1, model.AssignmentIDMax)
	report := new(model.TrialReport)
	if err := json.Unmarshal(text, report); err != nil {
		p.fail("trial_report", "%v", err)
	}
	return report
}

// inline adds the fields of a value whose JSON form is an object with at least one.
func (o *object) inline(value any) {
	inner, _ := json.Marshal(value) // the model's fields all have a JSON form
	*o = append(append(*o, ','), inner[1:len(inner)-1]...)
}
