package payment

import (
	"math"
	"testing"
)

// The three claims of 100 MB are equally likely, so without the rule they would share each shortfall evenly.
func TestInflatersGetOnlyWhatTheOtherClaimsLeave(t *testing.T) {
	for name, c := range map[string]struct {
		received float64
		payees   []Payee
		backed   []float64
	}{
		"no gap":              {3e8, []Payee{{}, {}, {Inflates: true}}, []float64{100, 100, 100}},
		"one bears the gap":   {2.2e8, []Payee{{}, {}, {Inflates: true}}, []float64{100, 100, 20}},
		"two share it":        {2.2e8, []Payee{{}, {Inflates: true}, {Inflates: true}}, []float64{100, 60, 60}},
		"the convicted too":   {2.2e8, []Payee{{}, {Inflates: true, Convicted: true}, {Inflates: true}}, []float64{100, 60, 60}},
		"more than its claim": {1.6e8, []Payee{{}, {}, {Inflates: true}}, []float64{80, 80, 0}},
		"it keeps its pay":    {2.2e8, []Payee{{}, {}, {Inflates: true, Paid: 4e7}}, []float64{90, 90, 40}},
	} {
		in := inputOf(c.received, 0, 0.9999, 0.9999, 0.9999)
		in.Payees = c.payees
		for i, share := range Pay(in) {
			fromAllowance := c.payees[i].Inflates && share.Believed > share.Backed+1
			if math.Abs(share.Backed/1e6-c.backed[i]) > 0.01 || fromAllowance {
				t.Errorf("%s: claim %d gets %+v", name, i, share)
			}
		}
	}
}
