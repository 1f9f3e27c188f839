package api_test

import (
	"fmt"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/trace"
)

// outage stops all shards for a time. The round of automatic actions then comes before any client.
func (s site) outage(ms int64) {
	s.Helper()
	period := model.Period{FromMs: s.Engine.NowMs(), ToMs: s.Engine.NowMs() + ms}
	if err := s.Engine.Feed(&trace.Line{Type: trace.TypeOutage, AtMs: period.ToMs, Outage: period}); err != nil {
		s.Fatal(err)
	}
	s.uploadAfterRounds()
}

var outageLengthsMs = []int64{model.DayMs, 4 * model.DayMs, 20 * model.DayMs}

func TestAReplacedPasskeyCountsForAHorizonOfServedTime(t *testing.T) {
	for _, outageMs := range outageLengthsMs {
		s := start(t)
		s.wait(1)
		counts := func() bool {
			a := model.Announce{InfoHash: hash}
			_, err := s.Engine.Directory().Authorize(&a, model.Passkey([]byte(fmt.Sprintf("%032d", 1))))
			return err != nil && a.CountOnly
		}
		s.want("PATCH /v1/members/1", fmt.Sprintf(`{"passkey":"%032d"}`, 77), 200, "")
		s.outage(outageMs)
		s.pass(2 * model.DayMs)
		if s.uploadAfterRounds(); !counts() {
			t.Errorf("after an outage of %d ms and two days, the passkey is forgotten", outageMs)
		}
		s.pass(model.DayMs + model.DayMs/8)
		if s.uploadAfterRounds(); counts() {
			t.Errorf("after an outage of %d ms, the passkey outlasts the horizon", outageMs)
		}
	}
}

func TestAHybridsClientIsHandedOverAfterALongOutage(t *testing.T) {
	const line = `{"type":"torrent","info_hash":"%s","size":9,"piece_length":9%s}`
	for _, outageMs := range outageLengthsMs {
		s, second := start(t), model.InfoHash{2}
		report := func(under model.InfoHash, uploaded int64) {
			s.pass(60_000)
			s.announce(model.Announce{Member: 1, InfoHash: under, Uploaded: uploaded})
		}
		s.want("POST /v1/import", fmt.Sprintf(line, second, ""), 200, "")
		s.want("POST /v1/import", fmt.Sprintf(line, hash, fmt.Sprintf(`,"info_hash_v2":"%s"`, second)), 200, "")
		report(hash, 0)
		report(hash, 1000)
		s.want("DELETE /v1/torrents/"+hash.String(), "", 200, "")
		s.outage(outageMs)
		report(second, 1200)
		s.wait(1)
		handed := call(s, api.GetMember, api.MemberRef{ID: 1}).Claimed
		s.want("PUT /v1/torrents/"+hash.String(), torrentFile, 200, "")
		s.outage(outageMs)
		report(hash, 1500)
		s.wait(1)
		if claimed := call(s, api.GetMember, api.MemberRef{ID: 1}).Claimed; handed != 1200 || claimed != 1500 {
			t.Errorf("across outages of %d ms, %d of 1200 and then %d of 1500 bytes are claimed", outageMs, handed, claimed)
		}
	}
}

// The leecher's report comes before the outage. Another leecher's makes windows after it, before the seeder is heard.
func TestADownloadBacksAClaimThatALongOutageDelays(t *testing.T) {
	const bytes = 1 << 30
	for _, outageMs := range outageLengthsMs {
		s, big := start(t), model.InfoHash{7}
		s.want("POST /v1/import", memberLine(3)+fmt.Sprintf(`{"type":"torrent","info_hash":%q,"size":%d,"piece_length":16384}`, big, bytes), 200, "")
		s.wait(1)
		s.announce(model.Announce{Member: 1, InfoHash: big, Event: model.EventStarted})
		s.announce(model.Announce{Member: 2, InfoHash: big, Event: model.EventStarted, Left: bytes})
		s.pass(600_000)
		s.announce(model.Announce{Member: 2, InfoHash: big, Event: model.EventStopped, Downloaded: bytes})
		s.pass(600_000)
		s.outage(outageMs)
		s.announce(model.Announce{Member: 3, InfoHash: big, Event: model.EventStarted, Left: bytes})
		for i := range int64(2) {
			s.wait(1)
			s.announce(model.Announce{Member: 3, InfoHash: big, Downloaded: 1 + i, Left: bytes - 1 - i})
		}
		s.announce(model.Announce{Member: 1, InfoHash: big, Uploaded: bytes})
		s.wait(8)
		if m := call(s, api.GetMember, api.MemberRef{ID: 1}); m.Credited != bytes {
			t.Errorf("after an outage of %d ms the seeder has %+v", outageMs, m.Totals)
		}
	}
}
