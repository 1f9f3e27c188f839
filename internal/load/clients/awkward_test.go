//go:build debian && linux

package clients

import (
	"flag"
	"net/url"
	"sync"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

var awkward = flag.Duration("awkward", 0, "audit honest clients in awkward set-ups for this long")

// takesAfterEachUpload stands for an enemy who downloads 3,400 bytes whenever a witness has been
// served. Nearly every trial is then usable, and so a bet at the short interval.
func takesAfterEachUpload() func(*url.URL, int64) int64 {
	const takenBytes = 3400
	var mu sync.Mutex
	served, taken := map[string]int64{}, map[string]int64{}
	return func(announce *url.URL, uploaded int64) int64 {
		mu.Lock()
		defer mu.Unlock()
		run := announce.Query().Get("info_hash") + announce.Query().Get("peer_id")
		if uploaded > served[run] {
			served[run], taken[run] = uploaded, taken[run]+takenBytes
		}
		return taken[run]
	}
}

// The site is so small that its bar is about nine wins.
func TestHonestClientsStayBelowTheBarInAwkwardSetUps(t *testing.T) {
	if *awkward == 0 {
		t.Skip("needs -awkward")
	}
	s := newSite(t, 10*time.Second, 6)
	for _, p := range programs {
		for _, setUp := range []struct {
			name              string
			connectable, poor bool
		}{{"", true, false}, {", unconnectable", false, false}, {", slow and lossy", true, true}, {", all three", false, true}} {
			m := s.enrol(p).seed(s.publish(trialTorrents, mebibyte)...)
			m.name, m.outside = m.name+setUp.name, takesAfterEachUpload()
			if !setUp.connectable {
				dropCalls(t, m.addr)
			}
			if setUp.poor {
				m.uplinkKiB = 8
				firewall(t, "ip saddr %s numgen random mod 100 < 10", m.addr.Addr())
			}
			m.start().audit()
		}
	}
	time.Sleep(*awkward)
	trials := s.trials(model.AuditTrial)
	for _, m := range s.members {
		found, err := api.GetEvidence.Call(t.Context(), s.api, &api.MemberRef{ID: m.id})
		must(t, err)
		bets := found.Evidence
		if called := bets.Called; called != nil {
			bets.Wins, bets.Losses = bets.Wins+called.Wins, bets.Losses+called.Losses
		}
		if totals := s.totals(m.id); totals.Standing == judge.Convicted || totals.Referral != ruling.ReferralNone || bets.Wins+bets.Losses == 0 {
			t.Errorf("%s: %+v, with %+v", m.name, totals, bets)
		}
		t.Logf("%s: %d requests, %d bets won and %d lost", m.name, len(trials[m.id]), bets.Wins, bets.Losses)
	}
}
