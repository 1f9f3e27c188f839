package api_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestCasesShowAndRankUnbackedBytesWhileTheTrackerOnlyObserves(t *testing.T) {
	const intervals = 30
	s := start(t)
	s.want("PATCH /v1/policy", `{"enforcement":"observe"}`, 200, "")
	for i := range int64(intervals + 1) {
		for member := range model.MemberID(2) {
			s.announce(model.Announce{Member: member + 1, Uploaded: i * int64(member+1) * torrentBytes})
		}
		s.wait(1)
	}
	s.wait(10)
	cases := call(s, api.ListCases, api.CaseListing{}).Cases
	if len(cases) == 0 {
		t.Fatal("there is no case")
	}
	var unbacked int64
	for _, k := range cases {
		if unbacked += k.Unbacked; k.Withheld != 0 {
			t.Errorf("bytes are withheld: %+v", k)
		}
	}
	if unbacked != 3*intervals*torrentBytes || cases[0].Unbacked < 2*intervals*torrentBytes {
		t.Errorf("the cases are %+v", cases)
	}
}
