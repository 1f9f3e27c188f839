package api_test

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// assignWatch sends a machine, which never reports, to the torrent.
func (s site) assignWatch() {
	s.want("POST /v1/witness-machines", `{"name":"m"}`, 200, "")
	watch := torrent.Assignments{{
		ID: 1, Kind: model.AuditWatch, InfoHash: hash, Host: 1, Witness: "w", Addr: netip.MustParseAddrPort("198.18.0.1:1"), Shown: true, TakeBytes: 8 << 20,
		Period: model.Period{FromMs: s.Engine.NowMs(), ToMs: s.Engine.NowMs() + apitest.IntervalMs},
	}}
	if _, err := torrent.Assign.Call(s.Engine.Caller(), s.Engine.Layout().TorrentGroup(hash), &watch); err != nil {
		s.Fatal(err)
	}
}

func TestFreeDownloadsBackUploadsOnceEveryMachineIsRetired(t *testing.T) {
	for retired, want := range map[bool]int64{false: 0, true: torrentBytes} {
		s := start(t)
		s.want("PATCH /v1/torrents/"+hash.String(), `{"freeleech":true}`, 200, "")
		s.announce(model.Announce{Member: 1, Event: model.EventStarted})
		if s.assignWatch(); retired {
			s.want("POST /v1/witness-machines/1/retirement", "{}", 200, "")
		}
		s.wait(6)
		s.announce(model.Announce{Member: 1})
		s.announce(model.Announce{Member: 2, Event: model.EventStarted, Left: torrentBytes})
		s.wait(1)
		s.announce(model.Announce{Member: 1, Uploaded: torrentBytes})
		s.announce(model.Announce{Member: 2, Event: model.EventCompleted, Downloaded: torrentBytes})
		if s.wait(8); call(s, api.GetMember, api.MemberRef{ID: 1}).Credited != want {
			t.Errorf("retired %t: the seeder has %+v", retired, call(s, api.GetMember, api.MemberRef{ID: 1}).Totals)
		}
	}
}

func TestAMissingReportIsNoFailedAudit(t *testing.T) {
	for _, final := range []bool{false, true} {
		s := start(t)
		s.announce(model.Announce{Member: 1, Event: model.EventStarted})
		s.assignWatch()
		beganMs := s.Engine.NowMs()
		s.pass(60_000)
		report := model.WitnessReport{Seq: 1, Period: model.Period{FromMs: beganMs, ToMs: s.Engine.NowMs()}, Final: final}
		events := torrent.WitnessEvents{
			{Host: 1, Witness: "w", InfoHash: hash, Join: &model.WitnessJoin{Addr: netip.MustParseAddrPort("198.18.0.1:1"), Assignment: 1}},
			{Host: 1, Witness: "w", InfoHash: hash, Report: &report},
		}
		if _, err := torrent.Witness.Call(s.Engine.Caller(), s.Engine.Layout().TorrentGroup(hash), &events); err != nil {
			t.Fatal(err)
		}
		s.announce(model.Announce{Member: 1, Uploaded: 8 << 20})
		s.wait(8)
		if _, evidence := s.send(apitest.Token, "GET /v1/members/1/evidence", ""); strings.Contains(evidence, `"adverse":true`) != final {
			t.Errorf("the reports are complete: %t; the evidence is %s", final, evidence)
		}
	}
}

func TestANewPasskeyResumesCreditWithoutATrial(t *testing.T) {
	s := start(t)
	s.Inflate(t, 1, false)
	before := call(s, api.GetMember, api.MemberRef{ID: 1}).Credited
	s.trade()
	for _, want := range []ruling.Referral{ruling.ReferralNewPasskey, ruling.ReferralRetesting} {
		for range 3 {
			if err := s.Service.Round(); err != nil {
				t.Fatal(err)
			}
		}
		if got := call(s, api.GetMember, api.MemberRef{ID: 1}).Totals; got.Referral != want || (got.Credited == before) != want.StopsCredit() {
			t.Fatalf("got %+v, want %s", got, want)
		}
		s.want("PATCH /v1/members/1", fmt.Sprintf(`{"passkey":"new%029d"}`, 1), 200, "")
	}
}

// setPasskey gives member 1 a passkey, and returns its totals once its shard has heard of that.
func (s site) setPasskey(t *testing.T, passkey string) api.Totals {
	t.Helper()
	s.want("PATCH /v1/members/1", fmt.Sprintf(`{"passkey":%q}`, passkey), 200, "")
	for range 3 {
		if err := s.Service.Round(); err != nil {
			t.Fatal(err)
		}
	}
	return call(s, api.GetMember, api.MemberRef{ID: 1}).Totals
}

func TestAStoppedPasskeyThatComesBackStopsCreditAgain(t *testing.T) {
	s, old := start(t), fmt.Sprintf("old%029d", 1)
	s.setPasskey(t, old)
	s.Inflate(t, 1, false)
	before := s.setPasskey(t, fmt.Sprintf("new%029d", 1))
	s.setPasskey(t, old)
	s.trade()
	got := call(s, api.GetMember, api.MemberRef{ID: 1}).Totals
	if before.Referral != ruling.ReferralRetesting || got.Referral != ruling.ReferralNewPasskey || got.Credited != before.Credited || got.Claimed == before.Claimed {
		t.Errorf("under a new passkey: %+v\nunder the old one again: %+v", before, got)
	}
}

func TestRevokingEveryMachineEndsARetest(t *testing.T) {
	s := start(t)
	for range 4 {
		s.addHost()
	}
	s.Inflate(t, 1, false)
	if got := s.setPasskey(t, fmt.Sprintf("new%029d", 1)); got.Referral != ruling.ReferralRetesting {
		t.Fatalf("under a new passkey: %+v", got)
	}
	for id := range 4 {
		s.want(fmt.Sprintf("POST /v1/witness-machines/%d/revocation", 1+id), `{"reason":"stolen"}`, 200, "")
	}
	s.VoidRevoked(t)
	if got := call(s, api.GetMember, api.MemberRef{ID: 1}).Totals; got.Referral != ruling.ReferralNone || got.Standing != ruling.Good {
		t.Errorf("with no evidence left: %+v", got)
	}
}
