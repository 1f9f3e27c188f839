package torrent_test

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// skipper is a member whose peers have each skipped every other seq.
type skipper struct {
	*rig
	newcomers int
}

// fill gives so many peers so many steps. It leaves them at one endpoint, with bytes waiting in each.
func (s *skipper) fill(torrentNumber, peers, steps int) {
	for n := range steps {
		for peer := range peers {
			a := s.client(torrentNumber, fmt.Sprintf("-XX0001-%012d", peer))
			a.Seq, a.Uploaded = uint64(2*n+1), int64(n*7919%1000+1000)<<20
			if n == steps-1 {
				a.Event, a.Uploaded = model.EventNone, 1<<20
			} else {
				a.Addr = addrOf(2000 + peer)
			}
			s.mustAnnounce(a)
		}
	}
}

func (s *skipper) client(torrentNumber int, id string) *model.Announce {
	a := seeder(torrentNumber, 1)
	a.PeerID, a.NumWant = model.PeerID([]byte(id)), 0
	return a
}

func (s *skipper) newcomer(prefix string, event model.Event) {
	s.newcomers++
	a := s.client(1, fmt.Sprintf("%s%012d", prefix, s.newcomers))
	a.Key, a.Event, a.Uploaded = uint64(s.newcomers), event, 1
	s.mustAnnounce(a)
}

// allocatedBy stands in for the time that a step takes, since decoding a step allocates it.
func allocatedBy(step func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	step()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestANewClientDecodesFewOfItsMembersLargeAccounts(t *testing.T) {
	const peers, steps, stepBytes = 48, 300, 48
	s := &skipper{rig: newRig(t, usualIntervalMs)}
	s.fill(1, peers, steps)
	filled := s.shard.Snapshot(nil)
	for _, prefix := range []string{"-TR3000-", "-qB4520-", "-XX0002-"} {
		for _, event := range []model.Event{model.EventStopped, model.EventNone, model.EventStarted} {
			if err := s.shard.Restore(filled); err != nil {
				t.Fatal(err)
			}
			s.mustAnnounce(seeder(1, 2)) // this opens the swarm
			bytes := allocatedBy(func() { s.newcomer(prefix, event) })
			if accounts := bytes / (steps * stepBytes); accounts > peers/4 {
				t.Errorf("event %q of a new %s costs as much as decoding %d accounts", event, prefix, accounts)
			}
		}
	}
}

func TestATickEndsTheWaitsOfOnlySoManyLargeAccounts(t *testing.T) {
	const torrents, peers, steps = 24, 60, 80
	s := &skipper{rig: newRig(t, 60_000)}
	for number := range torrents {
		s.fill(number, peers, steps)
	}
	s.totals()
	counted, ticks := map[model.InfoHash]bool{}, 0
	for range 600 {
		s.nowMs += 500
		call(s.rig, torrent.Tick, torrent.TickRequest{})
		before := len(counted)
		for _, batch := range s.deliver() {
			for _, usage := range batch.Usage {
				if usage.Uploaded > 0 {
					counted[usage.InfoHash] = true
				}
			}
		}
		if len(counted) > before {
			ticks++
		}
	}
	if len(counted) != torrents || ticks < 2 {
		t.Errorf("%d ticks have counted the bytes of %d torrents", ticks, len(counted))
	}
}

func TestAMembersAccountsShareAQuotaOfSteps(t *testing.T) {
	const peers, steps = 60, 400
	r, wide := newRig(t, usualIntervalMs), fsm.Layout{TorrentShards: 256, MemberShards: 2}
	restore := func(snapshot []byte) {
		if r.shard = torrent.New(wide.TorrentGroup(hashOf(1)), wide, r.policy, &r.archive); snapshot != nil && r.shard.Restore(snapshot) != nil {
			t.Fatal("the snapshot does not open")
		}
	}
	send := func(member, peer, seq int) error {
		a := seeder(1, member)
		a.PeerID, a.Addr, a.NumWant = model.PeerID(hashOf(peer)), addrOf(1000*member+peer), 0
		if a.Seq, a.Uploaded = uint64(seq), int64(seq-1); seq > 1 {
			a.Event = model.EventNone
		}
		_, err := r.announce(a)
		return err
	}
	skip := func(member, peer int) {
		for n := range steps {
			if err := send(member, peer, 2*n+1); err != nil {
				t.Fatal(err)
			}
		}
	}
	restore(nil)
	for peer := range peers {
		skip(1, peer)
	}
	restore(r.shard.Snapshot(nil))
	skip(1, peers)
	skip(2, 0)
	for _, c := range []struct {
		member, peer, seq int
		givenUp           bool
	}{{1, 0, steps, false}, {1, peers, steps, true}, {1, peers, 2*steps - 2, false}, {2, 0, steps, false}} {
		if err := send(c.member, c.peer, c.seq); (err != nil) != c.givenUp {
			t.Errorf("%+v: %v", c, err)
		}
	}
	if got, want := r.totals().uploaded, int64((peers+2)*(2*steps-2)); got != want {
		t.Errorf("%d bytes of %d count", got, want)
	}
	r.pass(r.policy.HorizonMs() + usualIntervalMs)
	if skip(1, peers+1); send(1, peers+1, steps) != nil {
		t.Error("the quota is still spent after a horizon")
	}
}

func BenchmarkNewClientBesideLargeAccounts(b *testing.B) {
	s := &skipper{rig: newRig(b, usualIntervalMs)}
	s.fill(1, 120, 1500)
	for _, prefix := range []string{"-TR3000-", "-qB4520-"} {
		b.Run(prefix, func(b *testing.B) {
			for b.Loop() {
				s.newcomer(prefix, model.EventStopped)
			}
		})
	}
}
