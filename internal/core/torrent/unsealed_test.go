package torrent_test

import (
	"errors"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/core/torrent/watch"
)

// namedSwarm is a witnessed swarm in one of 64 shards, all of whose members each report names.
type namedSwarm struct {
	*witnessed
	peers  []model.PeerObservation
	fromMs int64
}

const manyShards = 64

func newNamedSwarm(t *testing.T, members int) *namedSwarm {
	r, number := newRig(t, shortIntervalMs), 1
	wide := fsm.Layout{TorrentShards: manyShards, MemberShards: 2}
	r.shard = torrent.New(wide.TorrentGroup(hashOf(number)), wide, r.policy, &r.archive)
	c := &namedSwarm{witnessed: watchSeeder(r), fromMs: r.nowMs}
	for member := 1; member <= members; member++ {
		if member > 1 {
			r.mustAnnounce(seeder(number, member))
		}
		c.peers = append(c.peers, model.PeerObservation{Addr: addrOf(member), Received: 1})
	}
	return c
}

func (c *namedSwarm) restart() {
	wide := fsm.Layout{TorrentShards: manyShards, MemberShards: 2}
	snapshot := c.shard.Snapshot(nil)
	c.shard = torrent.New(wide.TorrentGroup(hashOf(1)), wide, c.policy, &c.archive)
	c.must(c.shard.Restore(snapshot))
}

// flood sends reports of a millisecond from a number on, and returns the first number that is put off, or zero.
func (c *namedSwarm) flood(host model.HostID, first, reports int) int {
	for n := first; n < first+reports; n++ {
		report := &model.WitnessReport{Seq: uint64(n), Period: model.Period{FromMs: c.fromMs + int64(n) - 1, ToMs: c.fromMs + int64(n)}, Peers: c.peers}
		if err := c.send(model.WitnessEvent{Host: host, Witness: "w", Report: report}); errors.Is(err, fsm.ErrUnavailable) {
			return n
		} else if err != nil {
			c.Fatal(err)
		}
	}
	return 0
}

func (c *namedSwarm) sealAll() {
	for range 400 {
		c.pass(1000)
		c.windows = append(c.windows, c.finalize()...)
	}
}

func TestReportsPastAMachinesRoomWaitForASeal(t *testing.T) {
	const members, reports = 500, 70
	c := newNamedSwarm(t, members)
	c.must(c.join(1, 0))
	next := c.flood(1, 1, reports)
	if next == 0 {
		t.Fatalf("all %d reports were taken", reports)
	}
	c.restart()
	if again, other := c.flood(1, next, 1), c.flood(2, 1, 1); again != next || other != 0 {
		t.Errorf("after a restart it is put off at report %d, and another machine at %d", again, other)
	}
	if refused := call(c.rig, torrent.RefusedHosts, codec.Empty{}); len(refused) != 1 || refused[0] != 1 {
		t.Errorf("staff are told of the machines %v", refused)
	}
	c.sealAll()
	if putOff := c.flood(1, next, reports+1-next); putOff != 0 {
		t.Fatalf("report %d is put off after the seal", putOff)
	}
	c.sealAll()
	var received int64
	for i := range c.windows {
		for _, e := range c.windows[i].Observations {
			received += e.Received
		}
	}
	if want := int64(members * (reports + 1)); received != want {
		t.Errorf("the windows have %d bytes of %d", received, want)
	}
}

func TestAStormGivesAMachineMoreRoom(t *testing.T) {
	const members = 20_000
	c := newNamedSwarm(t, members)
	c.peers = c.peers[:999]
	if putOff := c.flood(1, 1, watch.UnsealedPerRecord*members/1000); putOff != 0 {
		t.Errorf("report %d is put off", putOff)
	}
}

func TestARevocationFreesAMachinesReportsAndStillPaysItsTake(t *testing.T) {
	for _, assignment := range []uint64{0, 1} {
		c := newNamedSwarm(t, 500)
		if assignment != 0 {
			c.assignWatch(assignment, 1)
		}
		c.must(c.join(1, assignment))
		c.flood(2, 1, 1)
		before := len(c.shard.Snapshot(nil))
		c.flood(1, 1, 30)
		flooded := len(c.shard.Snapshot(nil))
		c.pass(1000)
		c.claim()
		c.policy.Revision, c.policy.RevokedHosts = 2, []model.HostID{1}
		call(c.rig, torrent.SetPolicy, c.policy)
		c.pass(1000)
		if left := len(c.shard.Snapshot(nil)) - before; left > (flooded-before)/20 {
			t.Errorf("assignment %d: %d bytes of %d are left", assignment, left, flooded-before)
		}
		c.restart()
		c.sealAll()
		var denied, ofOther int64
		for i := range c.windows {
			result, err := score.Window(&c.windows[i])
			c.must(err)
			for _, f := range result.Findings {
				for _, seen := range f.Hosts {
					if seen.Host == 1 {
						denied += seen.Denied
					}
				}
			}
			for _, e := range c.windows[i].Observations {
				if e.Host == 2 {
					ofOther += e.Received
				}
			}
		}
		if ofOther != 500 || (denied > 0) != (assignment != 0) {
			t.Errorf("assignment %d: %d bytes are denied, and the other machine's report has %d", assignment, denied, ofOther)
		}
	}
}
