package v1

import (
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
)

// Tally counts a finding's samples for their machines. Call it before Apply.
func (r *Record) Tally(t *ruling.Tallies, f *evidence.Finding) {
	for _, s := range f.Samples {
		// In a crowd, honest machines are served or refused by chance.
		if s.Test != evidence.TestServing && (s.Test != evidence.TestClosed || !s.Shown) {
			continue
		}
		accusers := 0
		for _, g := range r.bets.gains {
			if g.host != s.Host && (s.Test == evidence.TestClosed && g.closed > 0 || s.Test == evidence.TestServing && g.witness > 0) {
				accusers++
			}
		}
		vouched := accusers == 0 && r.servedBy != 0 && r.servedBy != s.Host
		if vouched || accusers >= 2 {
			tally := ruling.Tally{Host: s.Host, Samples: 1}
			if s.Adverse == vouched {
				tally.Contrary = 1
			}
			t.Merge(ruling.Tallies{tally})
		}
	}
}
