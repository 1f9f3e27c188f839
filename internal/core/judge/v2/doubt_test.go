package v2_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/judge"
)

func TestAReportInDoubtCostsNoCreditAndMakesNobodyGuilty(t *testing.T) {
	m, doubted := newMember(t), backed(giB)
	doubted.ReportsInDoubt = true
	m.claim(doubted)
	m.wantVerdict(judge.Plausible, "")
	for range 60 {
		audit := m.audited(3)
		audit.ReportsInDoubt = true
		m.claim(audit)
	}
	m.wantStanding(judge.Suspect, "")
	m.claim(backed(giB))
	m.wantVerdict(judge.Guilty, "")
	m.claim(doubted)
	m.wantVerdict(judge.InsufficientEvidence, "no finding is made")
}
