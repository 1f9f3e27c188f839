package api_test

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestARoundReadsTheConvictedAndReferredButNoMereSuspect(t *testing.T) {
	s := start(t)
	for id := 1; id <= 3; id++ {
		call(s, api.Import, api.Lines{Body: []byte(memberLine(id))})
	}
	s.Inflate(t, 1, true)
	s.InflateUndialled(t, 2, 1)
	s.ClaimUnbacked(t, 3, 1500)
	if open := call(s, api.ListCases, api.CaseListing{}).Open; open != 3 {
		t.Fatalf("%d cases are open, want 3", open)
	}
	for _, level := range []model.Level{model.Level3, model.Level4} {
		for id, want := range map[model.MemberID]bool{1: true, 2: true, 3: false} {
			ruled, err := ledger.Ruled(s.Service.Cluster, s.Service.Layout.MemberGroup(id), level)
			if got := slices.ContainsFunc(ruled, func(m ledger.Summary) bool { return m.Member == id }); err != nil || got != want {
				t.Errorf("level %d lists member %d: %v, want %v (error %v)", level, id, got, want, err)
			}
		}
	}
}
