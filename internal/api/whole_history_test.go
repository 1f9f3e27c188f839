package api_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// startWithHistories has short histories in every shard, and two that end on and past the end of a page.
func startWithHistories(t *testing.T) (_ site, verdicts map[model.MemberID]uint32) {
	s, verdicts := start(t), map[model.MemberID]uint32{}
	for i, count := range []int{1, 1000, 2, 3, 1, 1001, 40, 1, 2, 7, 1, 1} {
		id := model.MemberID(i + 1)
		call(s, api.Import, api.Lines{Body: []byte(memberLine(i + 1))})
		s.ClaimUnbacked(t, id, count)
		verdicts[id] = uint32(count)
	}
	return s, verdicts
}

func TestATrialGivesTheSameInPagesOfAnySize(t *testing.T) {
	s, verdicts := startWithHistories(t)
	observe := api.TrialRequest{TriedPolicy: api.TriedPolicy{Enforcement: model.EnforceObserve}}
	whole := call(s, api.TryPolicy, observe)
	if whole.Next != 0 || len(whole.Changed) != len(verdicts) {
		t.Fatalf("got %+v", whole)
	}
	for _, steps := range []int{1, 3, 1000} {
		var sum api.TrialReport
		pages := 0
		for request := observe; pages == 0 || request.After != 0; pages++ {
			page, err := api.TryPolicyInPagesOf(s.Service, &request, steps)
			if err != nil {
				t.Fatal(err)
			}
			sum.Members, sum.Changed, request.After = sum.Members+page.Members, append(sum.Changed, page.Changed...), page.Next
		}
		if pages < 2 || sum.Members != whole.Members || !slices.Equal(sum.Changed, whole.Changed) {
			t.Errorf("%d pages of %d steps give %+v, want %+v", pages, steps, sum, whole)
		}
	}
	s.want("GET /v1/policy", "", 200, `"enforcement":"convict"`)
	s.want("POST /v1/policy/dry-run", `{"allowance_percent":101}`, 400, "allowance_percent")
	s.want("POST /v1/policy/dry-run", `{"enforcement":"ban"}`, 400, "enforcement")
}

func TestTheExportHasEachVerdictOnceAndInOrder(t *testing.T) {
	s, want := startWithHistories(t)
	got := map[model.MemberID]uint32{}
	for last := new(api.VerdictLine); ; {
		page, err := api.ExportVerdicts.Fetch(t.Context(), s.Client, &api.VerdictCursor{Member: last.Member, After: last.N})
		if err != nil {
			t.Fatal(err)
		} else if len(page) == 0 {
			break
		}
		for line := range bytes.Lines(page) {
			if err := json.Unmarshal(line, last); err != nil || last.N != got[last.Member]+1 {
				t.Fatalf("after %v came %s (%v)", got, line, err)
			}
			got[last.Member]++
		}
	}
	if !maps.Equal(got, want) {
		t.Errorf("exported %v, want %v", got, want)
	}
	s.want(fmt.Sprintf("GET /v1/verdicts?member=%d&after=%d", uint64(1<<63-1), uint32(1<<32-1)), "", 200, "")
}
