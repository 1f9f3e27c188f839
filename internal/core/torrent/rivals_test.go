package torrent_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

const rivalsIntervalMs = 1800_000

// Members with two peers each announce at random. The test keeps its own list of when each was last heard.
func TestASealListsTheLongestSilentPeers(t *testing.T) {
	type peerOf struct{ member, n int }
	var full, partial int
	for seed := range uint64(20) {
		r, random := newRig(t, rivalsIntervalMs), rand.New(rand.NewPCG(seed, 3))
		members, heardAtMs, uploaded := 2+random.IntN(40), map[peerOf]int64{}, int64(0)
		for range 400 {
			r.pass(1 + random.Int64N(rivalsIntervalMs/20))
			p := peerOf{1 + random.IntN(members), random.IntN(2)}
			a := seeder(1, p.member)
			uploaded += 1000
			a.PeerID[0], a.Addr, a.Uploaded = a.PeerID[0]+byte(p.n), addrOf(p.member+100*p.n), uploaded
			r.mustAnnounce(a)
			heardAtMs[p] = r.nowMs
			for _, in := range r.finalize() {
				var want []evidence.Unheard
				for p, atMs := range heardAtMs {
					if atMs <= in.Window.ToMs && atMs >= r.nowMs-window.ListedMs(&in.Policy) {
						want = append(want, evidence.Unheard{Member: model.MemberID(p.member), HeardAtMs: atMs})
					}
				}
				slices.SortFunc(want, func(a, b evidence.Unheard) int { return cmp.Compare(a.HeardAtMs, b.HeardAtMs) })
				seen := map[model.MemberID]bool{}
				want = slices.DeleteFunc(want, func(u evidence.Unheard) (again bool) {
					again, seen[u.Member] = seen[u.Member], true
					return again
				})
				if len(want) > evidence.UnheardMax {
					full, want = full+1, want[:evidence.UnheardMax]
				} else if len(want) > 0 {
					partial++
				}
				if !slices.Equal(in.Presence.Unheard, want) {
					t.Fatalf("seed %d: the seal lists %v, want %v", seed, in.Presence.Unheard, want)
				}
			}
		}
	}
	if full == 0 || partial == 0 {
		t.Errorf("%d lists were cut, and %d were not", full, partial)
	}
}

func TestTheFirstLeechersWindowNamesThoseWhoCameBefore(t *testing.T) {
	for _, early := range []int{1, 3, evidence.EarlySeedersMax + 1} {
		r := newRig(t, rivalsIntervalMs)
		var want []model.MemberID
		for member := 1; member <= early; member++ {
			r.mustAnnounce(seeder(1, member))
			want = append(want, model.MemberID(member))
		}
		r.pass(1000)
		leecher := seeder(1, 100)
		leecher.Left = terms.Size
		r.mustAnnounce(leecher)
		r.mustAnnounce(seeder(1, 101))
		r.pass(1000)
		restarted := seeder(1, 1)
		restarted.PeerID[0], restarted.Event = restarted.PeerID[0]+1, model.EventStarted
		r.mustAnnounce(restarted)
		r.restart()
		r.pass(3 * rivalsIntervalMs)

		many, got := early > evidence.EarlySeedersMax, r.finalize()[0].Presence
		if many {
			want = nil
		}
		if !slices.Equal(got.EarlySeeders, want) || got.ManyEarlySeeders != many {
			t.Errorf("with %d early seeders, the seal has %+v", early, got)
		}
	}
}

func TestTheMembersOfAPastStormAreMarkedForThePlanner(t *testing.T) {
	s := newStorm(newRig(t, stormIntervalMs))
	s.finish()
	for range 50 {
		s.pass(stormIntervalMs)
		s.says(600, 0, 6*terms.Size)
		s.mustAnnounce(seeder(2, 600))
		s.finalize()
	}
	s.restart()
	candidates := call(s.rig, torrent.FindCandidates, torrent.CandidatesRequest{Members: []model.MemberID{600}, Limit: 2})
	if len(candidates) != 2 {
		t.Fatalf("the candidates are %+v", candidates)
	}
	for _, c := range candidates {
		if c.InStorm || c.AfterStorm != (c.InfoHash == hashOf(1)) {
			t.Errorf("a candidate is %+v", c)
		}
	}
}
