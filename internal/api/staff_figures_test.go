package api_test

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/api/held"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/holdreason"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/traffic"
)

func TestTheReportCountsNothingAsLostThatWasMadeUpFor(t *testing.T) {
	s := start(t)
	s.ClaimUnbacked(t, 1, 10)
	s.Inflate(t, 1, true)
	s.ClaimUnbacked(t, 1, 1)
	if s.pardonFirstMember(); s.totals(1).Compensated == 0 {
		t.Fatalf("the pardon has made up for nothing: %+v", s.totals(1))
	}
	if r := call(s, api.GetReport, api.None{}).Report; len(r.Losers) > 0 || r.Stages[2].Withheld > 0 {
		t.Errorf("the report has %+v, and under convict %+v", r.Losers, r.Stages[2])
	}
}

func TestAReleaseSaysWhatARepricingLeavesOfIt(t *testing.T) {
	for _, blunder := range []string{`{"up_percent":1000}`, `{"up_percent":0}`} {
		s := start(t)
		call(s, api.Reprice, s.tradeThrough(1000, "PATCH /v1/settings", blunder))
		before, choice := s.uploadAfterRounds(), held.Choice{Standing: s.totals(1).Standing.String(), Members: []model.MemberID{1}}
		preview := call(s, api.PreviewRelease, choice)
		receipt := call(s, api.ReleaseHeld, held.Order{Choice: choice, Seen: preview.Seen, Reason: "Honest"})
		if extra := s.uploadAfterRounds() - before - preview.Net(); preview.Repriced == 0 || max(extra, -extra) > 16 || receipt.Sums != preview.Sums {
			t.Errorf("after %s the preview has %+v and the receipt %+v, and the member gets %d more", blunder, preview.Sums, receipt, extra)
		}
		s.want("GET /v1/audit-log", "", 200, "after_repricing")
	}
}

func TestNoReleaseOrCorrectionPaysAMemberThatTheSiteHasRemoved(t *testing.T) {
	for _, removal := range [][2]string{{"PATCH /v1/members/2", `{"disabled":true}`}, {"DELETE /v1/members/2", ""}} {
		for _, afterPreview := range []bool{false, true} {
			s := start(t)
			s.hold(1, hash, 1000, evidence.HoldGap)
			s.hold(2, hash, 2000, evidence.HoldGap)
			if !afterPreview {
				s.want(removal[0], removal[1], 200, "")
			}
			preview := call(s, api.PreviewRelease, held.Choice{})
			if afterPreview {
				s.want(removal[0], removal[1], 200, "")
			} else if preview.Bytes != 1000 || preview.LeftOut.StoppedCredit != 2000 {
				t.Errorf("after %s the preview is %+v", removal[0], preview)
			}
			if receipt := call(s, api.ReleaseHeld, held.Order{Seen: preview.Seen, Reason: "Honest"}); receipt.Bytes != 1000 {
				t.Errorf("after %s the release pays %+v", removal[0], receipt)
			}
			if row := call(s, api.ListHeld, api.RankingListing{}).Members[0]; !row.Disabled && !row.Erased {
				t.Errorf("after %s the list has %+v", removal[0], row)
			}
		}
	}
	s := start(t)
	s.want("DELETE /v1/members/2", "", 200, "")
	s.want("POST /v1/members/2/corrections", `{"upload":5,"reason":"r"}`, 409, "erased")
}

func TestStaffAreToldEachReasonOfATorrentAsItsMemberIs(t *testing.T) {
	s := start(t)
	s.hold(1, hash, 2000, evidence.HoldGap)
	s.wait(1)
	s.hold(1, hash, 1000, evidence.HoldOwnTransfer)
	row := call(s, api.Holds, api.HoldListing{MemberRef: api.MemberRef{ID: 1}}).Holds[0]
	if len(row.ByReason) != 2 || row.ByReason[0].Bytes != 2000 || row.ByReason[1].Release != holdreason.OnlyStaff || strings.Contains(row.Reason, "later evidence") {
		t.Errorf("the row is %+v", row)
	}
}

func TestAFloodersAddressIsSharedIfQuietMembersHavePeersThere(t *testing.T) {
	s, from := start(t), netip.MustParseAddr("192.0.2.9")
	unixSec := s.Engine.NowMs() / 1000
	for range 300 {
		s.Traffic.Add(unixSec, s.Traffic.Draw(unixSec, false), traffic.Request{From: from, Member: 1})
	}
	for member, want := range []bool{false, true} {
		s.Seed(t, apitest.Seeder{Member: model.MemberID(1 + member), Torrent: 1, Endpoint: "192.0.2.9:688" + string(rune('1'+member))})
		if row := call(s, api.GetTraffic, api.TrafficRequest{}).BusiestAddresses[0]; row.Several != want || row.Member != 1 {
			t.Errorf("with peers of %d members the row is %+v", 1+member, row)
		}
	}
}

func TestANoteStaysWithTheOthersOfItsCase(t *testing.T) {
	s := start(t)
	for _, pair := range [][2]model.MemberID{{1, 2}, {2, 1}} {
		concern := ledger.Concerns{{Member: pair[0], Kind: ledger.ConcernSharedAddress, Amount: 2, Others: pair[1:]}}
		if _, err := ledger.RaiseConcerns.Call(s.Engine.Caller(), s.Engine.Layout().MemberGroup(pair[0]), &concern); err != nil {
			t.Fatal(err)
		}
	}
	texts := func() (all []string) {
		for _, note := range call(s, api.ListNotes, api.MemberRef{ID: 2}).Notes {
			all = append(all, note.Text)
		}
		return all
	}
	s.want("POST /v1/members/1/notes", `{"text":"His name"}`, 200, "")
	s.want("POST /v1/members/1/notes", `{"text":"Do not ban","case":true}`, 200, "")
	if s.want("GET /v1/cases", "", 200, `"note_count":2`); len(texts()) != 2 {
		t.Errorf("the other member has the notes %q", texts())
	}
	s.want("DELETE /v1/members/1", "", 200, "")
	if got := texts(); len(got) != 1 || got[0] != "Do not ban" {
		t.Errorf("after an erasure it has %q", got)
	}
	if s.want("DELETE /v1/members/2/notes/2", "", 200, ""); len(texts()) > 0 {
		t.Errorf("after a removal it has %q", texts())
	}
}
