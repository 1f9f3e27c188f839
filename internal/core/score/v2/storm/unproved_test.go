package storm

import (
	"math"
	"testing"
)

func TestUnprovedSurplusesShareOneLimit(t *testing.T) {
	type member struct{ claimed, downloaded, paid, want float64 }
	for name, c := range map[string]struct {
		slack   float64
		members []member
	}{
		"within the slack":          {7, []member{{8, 1, 0, 8}}},
		"beyond the slack":          {4, []member{{8, 1, 0, 4.5}, {2, 1, 0, 1.5}}},
		"half of the downloads":     {0.1, []member{{8, 1, 0, 1.5}, {8, 1, 0, 1.5}}},
		"a crowd like honest ones":  {0, []member{{2, 1, 0, 2}, {0.5, 1, 0, 0.5}, {0.5, 1, 0, 0.5}}},
		"earlier payments count":    {4, []member{{8, 1, 4, 4}, {8, 1, 0, 2}}},
		"they may have used it all": {2, []member{{8, 1, 4, 4}, {8, 1, 0, 1}}},
	} {
		payees, unproved := make([]Payee, len(c.members)), make([]Unproved, len(c.members))
		for i, m := range c.members {
			payees[i] = Payee{Posterior: &Weights{1}, Claimed: m.claimed, Most: m.claimed, Paid: m.paid}
			unproved[i] = Unproved{&payees[i], m.downloaded}
		}
		LimitSurpluses(unproved, 8, c.slack)
		backed, _ := Pay(payees, 8, 100)
		for i, m := range c.members {
			if math.Abs(backed[i]-m.want) > 1e-4 {
				t.Errorf("%s: member %d is paid %v, and not %v", name, i, backed[i], m.want)
			}
		}
	}
}
