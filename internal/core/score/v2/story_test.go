package v2

import (
	"cmp"
	"maps"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Story is what really happened in a swarm, and what its members make of that. Member zero is
// anyone that the tracker never hears: a web seed, a stranger, or a leecher whose report was lost.
type Story struct {
	Sent []Sent
	// Invented is added to what members report.
	Invented []Report
}

// Sent is bytes that really moved.
type Sent struct {
	From, To model.MemberID
	Bytes    int64
}

// Report is what the tracker is told of one member.
type Report struct {
	Member               model.MemberID
	Uploaded, Downloaded int64
}

func (s Story) reports() []Report {
	byMember := map[model.MemberID]Report{}
	add := func(r Report) {
		sum := byMember[r.Member]
		byMember[r.Member] = Report{r.Member, sum.Uploaded + r.Uploaded, sum.Downloaded + r.Downloaded}
	}
	for _, sent := range s.Sent {
		add(Report{Member: sent.From, Uploaded: sent.Bytes})
		add(Report{Member: sent.To, Downloaded: sent.Bytes})
	}
	for _, r := range s.Invented {
		add(r)
	}
	delete(byMember, 0)
	return slices.SortedFunc(maps.Values(byMember), func(a, b Report) int { return cmp.Compare(a.Member, b.Member) })
}

// SentBy returns a member's true upload.
func (s Story) SentBy(member model.MemberID) (bytes int64) {
	for _, sent := range s.Sent {
		if sent.From == member {
			bytes += sent.Bytes
		}
	}
	return bytes
}

// Twins returns the reports of two stories. It fails unless they are the same, though a member sent less in the second.
func Twins(t *testing.T, member model.MemberID, honest, twin Story) []Report {
	t.Helper()
	reports := honest.reports()
	if !slices.Equal(reports, twin.reports()) || twin.SentBy(member) >= honest.SentBy(member) {
		t.Fatalf("these are no twins: %v and %v", reports, twin.reports())
	}
	return reports
}
