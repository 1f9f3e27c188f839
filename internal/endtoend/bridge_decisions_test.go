//go:build debian

package endtoend_test

import (
	"fmt"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
)

func TestABanAndAPardonReachTheSite(t *testing.T) {
	forBothSites(t, func(t *testing.T, f family) {
		const unbacked = 5 << 20
		b, member := newSmallSite(t, f, 2), api.MemberRef{ID: 1}
		bridge := b.moveIn()
		b.leakPasskey()
		b.announce(peer{member: 1, hash: id20(2), event: "started"})
		b.announce(peer{member: 1, hash: id20(2), uploaded: unbacked})
		b.awaitMember(1, func(m api.Member) bool { return m.Held == unbacked && m.Pending == 0 })
		awaitSite := func(standing string, banned, paid int) {
			t.Helper()
			b.await("SELECT standing, banned, s.uploaded FROM lanternhold_totals JOIN ("+b.totals+") s USING (id) WHERE id = 1", fmt.Sprint(standing, " ", banned, paid))
			feed, err := api.Feed.Call(t.Context(), b.api, &api.FeedRequest{})
			if must(t, err); len(feed.Members) == 0 {
				t.Fatal("the feed is empty")
			}
			for _, m := range feed.Members {
				if m.Member == 1 && (m.Banned != (banned == 1) || m.Awarded != int64(paid)) {
					t.Fatalf("the feed has %+v", m)
				}
			}
		}

		_, err := api.Ban.Call(t.Context(), b.api, &api.BanDecision{Decision: api.Decision{MemberRef: member, Reason: "Sold its passkey."}, OnJudgment: true})
		must(t, err)
		awaitSite("suspect", 1, 0)
		b.awaitPass() // the site's own row must not lift the ban
		b.requireAPI("/v1/passkeys/"+passkey(1), `"banned":true`)

		bridge.kill()
		_, err = api.Pardon.Call(t.Context(), b.api, &api.Decision{MemberRef: member, Reason: "It was stolen."})
		must(t, err)
		b.startBridge()
		awaitSite("good", 0, unbacked)
		b.announce(peer{member: 1, hash: id20(2), uploaded: unbacked})
	})
}

func TestALostBanOfAMemberWithoutTotalsIsTakenBack(t *testing.T) {
	t.Parallel()
	const flagged = "SELECT COUNT(*) FROM lanternhold_totals WHERE banned OR standing <> 'good'"
	b := newSmallSite(t, gazelleSite, 2)
	bridge := b.moveIn()
	backup := b.backUp()
	b.leakPasskey()
	_, err := api.Ban.Call(t.Context(), b.api, &api.BanDecision{Decision: api.Decision{MemberRef: api.MemberRef{ID: 1}, Reason: "r"}, OnJudgment: true})
	must(t, err)
	b.await(flagged, "1")
	b.restore(backup, bridge)
	b.await(flagged, "0")
}
