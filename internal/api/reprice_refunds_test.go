package api_test

import (
	"fmt"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/api/reprice"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// overcharge has member 2 download a MiB at three times its price, and another after each of steps.
func (s site) overcharge(steps ...func()) (narrow, wide reprice.RepricingRequest) {
	s.wait(4)
	s.announce(model.Announce{Member: 2, Event: model.EventStarted, Left: torrentBytes})
	wide = reprice.RepricingRequest{From: s.clock(), Reason: "a blunder"}
	s.pass(60_000)
	narrow = reprice.RepricingRequest{From: s.clock(), Reason: "a blunder"}
	s.want("PATCH /v1/settings", `{"down_percent":300}`, 200, "")
	for i, step := range append(steps, func() {}) {
		bytes := int64(i+1) << 20
		s.announce(model.Announce{Member: 2, Downloaded: bytes, Left: torrentBytes - bytes})
		s.pass(60_000)
		step()
	}
	s.want("PATCH /v1/settings", `{"down_percent":100}`, 200, "")
	s.pass(1000)
	narrow.To, wide.To = s.clock(), s.clock()
	s.wait(8)
	return narrow, wide
}

func (s site) wantDownloadAfter(period reprice.RepricingRequest, bytes int64) {
	s.Helper()
	for range 2 {
		if call(s, api.Reprice, period); s.siteFigures()[1][1] != bytes {
			s.Errorf("%d bytes cost %d", bytes, s.siteFigures()[1][1])
		}
	}
}

func startAtLevel4(t *testing.T) site {
	s := startUnder(t, model.FourthLevelPolicy)
	s.want("PATCH /v1/settings", `{"transfer_feed":true}`, 200, "")
	return s
}

func TestARepricingRefundsDownloadWithoutItsTransfers(t *testing.T) {
	namedOrNot(t, func(t *testing.T, start func(*testing.T) site) {
		s := start(t)
		period, _ := s.overcharge(func() { s.wait(2) }, func() {})
		s.pass(ledger.TransfersKeptMs)
		s.wantDownloadAfter(period, 3<<20)
	})
}

func TestARepricingAcrossTheSwitchRefundsEachDownloadOnce(t *testing.T) {
	s := startAtLevel4(t)
	period, _ := s.overcharge(func() {
		if err := directory.RaiseToLevel5.Do(s.Engine.Caller(), directory.Act{}, &codec.Empty{}); err != nil {
			t.Fatal(err)
		}
	}, func() {})
	s.wantDownloadAfter(period, 3<<20)
}

func TestNarrowingARepricingKeepsItsRefundsWhenTheTransfersAreGone(t *testing.T) {
	namedOrNot(t, func(t *testing.T, start func(*testing.T) site) {
		for _, s := range []site{start(t), startAtLevel4(t)} {
			s.want("PATCH /v1/settings", `{"transfer_feed":true}`, 200, "")
			narrow, wide := s.overcharge()
			s.wantDownloadAfter(wide, 1<<20)
			s.pass(ledger.TransfersKeptMs)
			s.wantDownloadAfter(narrow, 1<<20)
		}
	})
}

func TestADownloadOfWhatCameWithAMistakeCostsThePriceThatReplacedIt(t *testing.T) {
	namedOrNot(t, func(t *testing.T, start func(*testing.T) site) {
		other := model.InfoHash{7}
		for name, c := range map[string]struct {
			line, route string
			a           model.Announce
		}{
			"a torrent": {
				fmt.Sprintf(`{"type":"torrent","info_hash":"%v","size":%d,"piece_length":1048576,"down_percent":300}`, other, torrentBytes),
				"PATCH /v1/torrents/" + other.String(), model.Announce{Member: 2, InfoHash: other},
			},
			"a member": {fmt.Sprintf(`{"type":"member","id":9,"passkey":"%032d","down_percent":300}`, 9), "PATCH /v1/members/9", model.Announce{Member: 9}},
		} {
			s, a := start(t), c.a
			s.wait(4)
			period := reprice.RepricingRequest{From: s.clock(), Reason: "a blunder"}
			s.want("POST /v1/import", c.line+"\n", 200, "")
			a.Event, a.Left = model.EventStarted, torrentBytes
			s.announce(a)
			s.pass(60_000)
			a.Event, a.Downloaded, a.Left = model.EventStopped, 2<<20, torrentBytes-2<<20
			s.announce(a)
			s.wait(3)
			s.want(c.route, `{"down_percent":50}`, 200, "")
			s.pass(1000)
			period.To = s.clock()
			s.wait(8)
			call(s, api.Reprice, period)
			if m := call(s, api.GetMember, api.MemberRef{ID: a.Member}); m.Charged != 6<<20 || m.Charged-m.DownloadRemoved != 1<<20 {
				t.Errorf("%s: %d bytes were charged and %d refunded", name, m.Charged, m.DownloadRemoved)
			}
		}
	})
}

// interruptFreeleech has member 2 download a MiB just before a freeleech, and two while that is switched off by mistake.
func (s site) interruptFreeleech(afterMs int64) reprice.RepricingRequest {
	s.wait(4)
	windowMs := s.Service.Directory.Policy().WindowMs
	s.pass(windowMs - s.Engine.NowMs()%windowMs + 1000)
	s.announce(model.Announce{Member: 2, Event: model.EventStarted, Left: torrentBytes})
	download := func(mebibytes int64) {
		s.pass(60_000)
		s.announce(model.Announce{Member: 2, Downloaded: mebibytes << 20, Left: torrentBytes - mebibytes<<20})
		s.pass(1000)
	}
	download(1)
	s.want("PATCH /v1/settings", `{"down_percent":0}`, 200, "")
	s.pass(afterMs)
	period := reprice.RepricingRequest{From: s.clock(), Reason: "a blunder"}
	s.want("PATCH /v1/settings", `{"down_percent":100}`, 200, "")
	download(3)
	s.want("PATCH /v1/settings", `{"down_percent":0}`, 200, "")
	s.pass(1000)
	period.To = s.clock()
	s.wait(8)
	return period
}

func TestAFreeleechThatBeganShortlyBeforeItsBlunderIsRefunded(t *testing.T) {
	namedOrNot(t, func(t *testing.T, start func(*testing.T) site) {
		for _, afterMs := range []int64{150_000, apitest.IntervalMs} {
			s := start(t)
			s.wantDownloadAfter(s.interruptFreeleech(afterMs), 1<<20)
		}
	})
}

func TestANearbyChangeDoesNotLessenARefund(t *testing.T) {
	s := start(t)
	s.wantDownloadAfter(s.interruptFreeleech(30_000), 1<<20)
}

// Such a bill has only the minute in which it was priced.
func TestKnownBugARepricingGuessesAtBytesFromBeforeLevel6(t *testing.T) {
	s := startAtLevel5(t)
	period := s.interruptFreeleech(30_000)
	s.raiseToLevel6()
	call(s, api.Reprice, period)
	got := s.siteFigures()[1][1]
	knownbug.Expect(t, got, knownbug.Bound[int64]{Right: 1 << 20, Worst: 3 << 20}, "a MiB costs %d bytes", got)
}
