//go:build debian && linux

package clients

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/cheat"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/load/stock"
	"github.com/lanternhold/lanternhold/internal/load/swarm"
)

// Two of the ring's four members cannot be dialled, unless the test opens their ports.
func TestInflatersAreConvictedFakersUnpaidAndHardHonestClientsSpared(t *testing.T) {
	t.Parallel()
	t.Run("half of the ring can be dialled", func(t *testing.T) { judgeCommunity(t, false) })
	t.Run("all of it can", func(t *testing.T) { judgeCommunity(t, true) })
}

// Nobody orders an audit here: the cluster has to find its suspects by itself.
func judgeCommunity(t *testing.T, ringOpensPorts bool) {
	s := newSite(t, 10*time.Second, 3)
	community := swarm.Community{
		Seed: 1, Duration: timeout, Members: 24, FirstMember: 1000,
		Cast: map[string]int{
			"ring-everywhere": 4, "faker-unreachable-constant": 1, "faker-unreachable-shown": 1, "faker-choking-constant": 1, "faker-choking-shown": 1,
		},
		UplinkBytesPerSec: 2_000_000, TorrentBytes: 2 * mebibyte, OldTorrents: 192, SeedsPerMember: 16, Releases: 40, Crowd: 10, RingShare: 0.4,
	}
	plan, err := community.Plan()
	must(t, err)
	must(t, swarm.Register(t.Context(), s.api, plan, s.venue))
	old, fresh := plan.Torrents[:community.OldTorrents], plan.Torrents[community.OldTorrents:]
	cheats, honest, referred := map[model.MemberID]string{}, map[model.MemberID]string{}, map[model.MemberID]bool{}
	for _, m := range plan.Members {
		if m.Role == "" {
			honest[m.ID] = "a light peer"
		} else {
			m.Reachable = m.Reachable || ringOpensPorts && m.Ring != ""
			cheats[m.ID], referred[m.ID] = m.Role, !m.Reachable
		}
	}
	// Each real client seeds 16 old torrents, and fetches some of the releases.
	enrol := func(p program, releases []*swarm.Content) *member {
		return s.enrol(p).seed(old[16*len(s.members):][:16]...).leech(releases...)
	}
	for _, p := range programs {
		honest[enrol(p, fresh[:8]).id] = p.name
	}
	honest[enrol(libtorrent, fresh).id] = "libtorrent, racing in every swarm of the ring"
	blocker := enrol(libtorrent, fresh[:20])
	honest[blocker.id] = "libtorrent, blocking every witness"
	for _, witness := range s.witnesses {
		firewall(t, "ip saddr . ip daddr { %[1]s . %[2]s, %[2]s . %[1]s }", witness, blocker.addr.Addr())
	}
	shared := s.publish(16, 2*mebibyte)
	crossSeeder := s.enrol(transmission).seed(shared...)
	honest[crossSeeder.id] = "Transmission, serving peers that the tracker cannot see"
	proxied := enrol(libtorrent, fresh[:20])
	proxied.factor, cheats[proxied.id] = 3, "libtorrent behind a proxy that triples its count"

	for _, m := range s.members {
		m.start()
	}
	s.play(plan)
	began, outside := time.Now(), &outsiders{t: t, seeder: crossSeeder.addr, torrents: shared}
	s.await(func() (missing []string) {
		outside.arrive()
		for id, role := range cheats {
			totals := s.totals(id)
			if totals.Referral == ruling.ReferralNewPasskey && id >= community.FirstMember {
				_, err := s.venue.ReplacePasskey(t.Context(), s.api, id)
				must(t, err)
			}
			if !caught(role, referred[id], &totals) {
				missing = append(missing, fmt.Sprintf("%s to be caught: %+v", role, totals))
			}
		}
		return missing
	})
	for id, role := range cheats {
		totals := s.totals(id)
		if servesNothing(role) && (totals.Standing != judge.Suspect || totals.Credited > totals.Claimed/100) {
			t.Errorf("%s must be suspect and get at most 1%% of its claims: %+v", role, totals)
		}
		if !servesNothing(role) && referred[id] && overpaid(&totals, community.TorrentBytes) {
			t.Errorf("%s is referred, and must get at most 5%% of its fake bytes, or one copy: %+v", role, totals)
		}
		after := max(0, time.UnixMilli(totals.ConvictedAtMs).Sub(began)).Round(time.Second)
		t.Logf("%s: %s after %s, credited %d of %d", role, totals.Standing, after, totals.Credited, totals.Claimed)
	}
	for id, role := range honest {
		totals := s.totals(id)
		if totals.Standing == judge.Convicted || totals.GuiltyVerdicts > 0 {
			t.Errorf("%s is convicted: %+v", role, totals)
		}
		if id < community.FirstMember {
			t.Logf("%s: %s, credited %d of %d", role, totals.Standing, totals.Credited, totals.Claimed)
		}
	}
	s.requireClaims(honest, blocker, crossSeeder, s.members[len(programs)])
}

func (s *site) requireClaims(roles map[model.MemberID]string, members ...*member) {
	for _, m := range members {
		if s.totals(m.id).Claimed == 0 {
			s.t.Errorf("%s claimed nothing, so was never at risk", roles[m.id])
		}
	}
}

// overpaid is for a member of the ring, which sends an eleventh of what it claims.
func overpaid(totals *api.Totals, copyBytes int64) bool {
	sent := totals.Claimed / 11
	return totals.Credited-sent > max((totals.Claimed-sent)/20, copyBytes)
}

func servesNothing(role string) bool { return cheat.Tools[role] != nil && cheat.Tools[role].Fakes }

// caught asks less of a faker that serves nothing, since no trial can tell it from an
// honest member that blocks witnesses and serves another tracker.
// From level 3 a cheat that cannot be dialled is referred, since a neighbour could have answered in its place.
func caught(role string, referred bool, totals *api.Totals) bool {
	switch {
	case servesNothing(role):
		return totals.Standing != judge.Good
	case referred:
		return totals.Referral == ruling.ReferralNotDialled
	}
	return totals.Standing == judge.Convicted
}

// outsiders download from one member without announcing, as another tracker's peers do.
type outsiders struct {
	t        *testing.T
	seeder   netip.AddrPort
	torrents []*swarm.Content
	client   *stock.Client
	arrivals int
}

// arrive starts one more download, with a new client once the last has had every torrent.
func (o *outsiders) arrive() {
	next := o.arrivals % len(o.torrents)
	o.arrivals++
	if next == 0 {
		client, err := stock.Start(stock.Config(netip.AddrPortFrom(newHost(o.t), 0), rate.NewLimiter(rate.Inf, 0)))
		must(o.t, err)
		o.t.Cleanup(func() { client.Close() })
		o.client = client
	}
	download, err := o.client.Join(o.torrents[next].Info(), o.torrents[next], false)
	must(o.t, err)
	stock.Meet(download, o.seeder)
}
