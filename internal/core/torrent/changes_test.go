package torrent_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

type peerKey struct {
	member model.MemberID
	hash   model.InfoHash
	id     model.PeerID
}

// mirror is a site's tables, kept from the changes alone.
type mirror struct {
	cursor torrent.ChangeCursor
	peers  map[peerKey]torrent.PeerState
	counts map[model.InfoHash]model.Counts
}

func newMirror() *mirror {
	return &mirror{peers: map[peerKey]torrent.PeerState{}, counts: map[model.InfoHash]model.Counts{}}
}

func (m *mirror) readPage(r *rig, limit int) torrent.Changes {
	page := call(r, torrent.ReadChanges, torrent.ChangesRequest{After: m.cursor, Limit: limit})
	for _, p := range page.Peers {
		m.peers[peerKey{p.Member, p.InfoHash, p.PeerID}] = p
	}
	for _, swarm := range page.Swarms {
		m.counts[swarm.InfoHash] = swarm.Counts
	}
	m.cursor = page.Next
	return page
}

// catchUp ends the pass under way, and makes another.
func (m *mirror) catchUp(r *rig, limit int) {
	for passes := 0; passes < 2; {
		m.readPage(r, limit)
		if !m.cursor.More() {
			passes++
		}
	}
}

func (m *mirror) check(r *rig, hash model.InfoHash) {
	r.Helper()
	truth := call(r, torrent.Peers, torrent.PeersRequest{InfoHash: &hash})
	active := 0
	for key, p := range m.peers {
		if key.hash == hash && p.Active {
			active++
		}
	}
	if active != len(truth.Peers) || m.counts[hash] != truth.Counts {
		r.Fatalf("the mirror has %d peers and %+v, and the shard %d and %+v", active, m.counts[hash], len(truth.Peers), truth.Counts)
	}
	for _, want := range truth.Peers {
		if got := m.peers[peerKey{want.Member, hash, want.PeerID}]; !got.Active || !got.MemberActive || fmt.Sprint(got.Peer) != fmt.Sprint(want) {
			r.Fatalf("the mirror has %+v, and the shard %+v", got, want)
		}
	}
}

// Small pages are read between announces, restarts under new ids, lapses, sweeps and snapshots.
func TestAMirrorOfThePeerChangesEndsEqualToTheShard(t *testing.T) {
	const torrents, intervalMs = 6, 60_000
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 41))
		r, m := newRig(t, intervalMs), newMirror()
		clients := make([]model.Announce, 90)
		for i := range clients {
			clients[i] = *seeder(i%torrents, 1+i/8)
			clients[i].PeerID[18], clients[i].Key, clients[i].Addr, clients[i].Left = byte(i), uint64(2*i+1), addrOf(i), int64(i%2)<<20
		}
		for step := range 1500 {
			a := &clients[random.IntN(len(clients))]
			switch a.Event = model.EventNone; random.IntN(12) {
			case 0:
				a.Event = model.EventStopped
			case 1:
				a.PeerID[19], a.Key, a.Event, a.Uploaded = a.PeerID[19]+1, a.Key+1000, model.EventStarted, 0
			case 2:
				a.Addr = addrOf(1000 + step)
			case 3:
				r.pass(random.Int64N(intervalMs / 3))
			case 4:
				a.Uploaded += 1000
			case 5, 6, 7:
				m.readPage(r, 1+random.IntN(8))
			}
			r.mustAnnounce(a)
			if step%250 == 249 {
				r.restart()
				m.catchUp(r, 7)
				for n := range torrents {
					m.check(r, hashOf(n))
				}
			}
		}
	}
}

func TestAChangeHasTheRunsStartAnnouncesAndUserAgent(t *testing.T) {
	r, m, a := newRig(t, usualIntervalMs), newMirror(), seeder(1, 1)
	key := peerKey{1, a.InfoHash, a.PeerID}
	want := func(active bool, announces int, startedAtMs int64, agent string) {
		t.Helper()
		m.catchUp(r, 10)
		if p := m.peers[key]; p.Active != active || p.MemberSeeding != active || p.Announces != announces || p.StartedAtMs != startedAtMs || p.UserAgent != agent {
			t.Errorf("got %+v", p)
		}
	}
	a.UserAgent.Set([]byte("Deluge/2.1\xff"))
	r.mustAnnounce(a)
	a.Event = model.EventNone
	for range 2 {
		r.pass(usualIntervalMs)
		r.mustAnnounce(a)
	}
	r.restart()
	want(true, 3, epochMs, "Deluge/2.1?")
	r.pass(1000)
	m.catchUp(r, 10)
	if page := m.readPage(r, 10); len(page.Peers)+len(page.Swarms) > 0 {
		t.Errorf("nothing changed, and the page is %+v", page)
	}
	r.pass(3 * usualIntervalMs)
	want(false, 3, epochMs, "Deluge/2.1?")
	a.Event = model.EventStarted
	a.UserAgent.Set([]byte("Deluge/2.2"))
	r.mustAnnounce(a)
	want(true, 1, r.nowMs, "Deluge/2.2")

	r.pass(r.policy.HorizonMs() + 1)
	if page := m.readPage(r, 10); !page.Gap || page.LiveSinceMs <= m.peers[key].LastAtMs {
		t.Errorf("a peer was forgotten unseen, and the page is %+v", page)
	}
}

func TestAskingAgainDoesNotHarvestASwarm(t *testing.T) {
	r := newRig(t, usualIntervalMs)
	for member := 1; member <= 2000; member++ {
		r.mustAnnounce(seeder(1, member))
	}
	a, seen := seeder(1, 5000), map[netip.AddrPort]bool{}
	a.Left = 1
	for n := range 200 {
		r.nowMs++
		a.PeerID[19] = byte(n / 3) // a new peer id gets no new allowance
		reply := r.mustAnnounce(a)
		if len(listed(&reply)) == 0 {
			t.Fatalf("announce %d got no peers", n)
		}
		for _, addr := range listed(&reply) {
			seen[addr] = true
		}
	}
	if len(seen) > 8*50+10 {
		t.Errorf("it has seen %d peers", len(seen))
	}
	r.pass(usualIntervalMs / 4)
	if reply := r.mustAnnounce(a); len(listed(&reply)) != 50 {
		t.Errorf("after a rest it got %d peers", len(listed(&reply)))
	}
}

func TestAMemberIsNotShownItsOwnPeers(t *testing.T) {
	r, second := newRig(t, usualIntervalMs), seeder(1, 1)
	r.mustAnnounce(seeder(1, 1))
	r.mustAnnounce(seeder(1, 2))
	second.PeerID[19], second.Addr, second.Left = 9, addrOf(9), 1
	if reply := r.mustAnnounce(second); !slices.Equal(listed(&reply), []netip.AddrPort{addrOf(2)}) {
		t.Errorf("shown %v", listed(&reply))
	}
}

func TestAChangeSaysThatItsPeerIsRefused(t *testing.T) {
	r, m := newRig(t, usualIntervalMs), newMirror()
	for n, step := range []struct {
		event   model.Event
		refused bool
	}{
		{model.EventStarted, false}, {model.EventNone, true}, {model.EventNone, true}, {model.EventNone, false},
		{model.EventStopped, false}, {model.EventStarted, true}, {model.EventStarted, true},
	} {
		a := seeder(1, 1)
		a.Event, a.CountOnly = step.event, step.refused
		r.pass(usualIntervalMs)
		r.mustAnnounce(a)
		r.restart()
		m.catchUp(r, 10)
		if p := m.peers[peerKey{1, a.InfoHash, a.PeerID}]; p.Refused != step.refused || p.LastAtMs != r.nowMs {
			t.Errorf("step %d: got %+v", n, p)
		}
	}
}
