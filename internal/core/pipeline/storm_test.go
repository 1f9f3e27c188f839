package pipeline

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// longRunner counts what is run aside.
type longRunner struct {
	fsm.MemoryArchive
	runs int
}

func (r *longRunner) RunLong(work func()) {
	r.runs++
	work()
}

// followed also applies the torrent shard's commands to a follower.
type followed struct {
	*community
	follower fsm.StateMachine
}

func (f followed) Propose(group fsm.Group, command []byte) ([]byte, error) {
	f.follower.Apply(fsm.Stamp{AtMs: f.nowMs}, command, false)
	return f.community.Propose(group, command)
}

func TestOnlyAStormsWindowIsListedAndEncodedAsideAndItsPriorsArePacked(t *testing.T) {
	for _, c := range []struct{ members, onLeader, onFollower int }{{1000, 0, 0}, {66_000, 2, 1}} {
		var leaders, followers longRunner
		p, policy := newCommunity(t, 0), model.DefaultPolicy(communityPeriodMs, communityPeriodMs)
		shard := p.courier.Shard
		p.shards[0] = torrent.New(shard, communityLayout, policy, &leaders)
		both := followed{p, torrent.New(shard, communityLayout, policy, &followers)}
		var priors int
		finalizer := Finalizer{Caller: both, Layout: communityLayout, Shard: shard, OnScored: func(in *evidence.Inputs, _ *evidence.Result) { priors = len(in.Priors) }}
		for round := int64(0); priors == 0 && round < 5; round++ {
			p.nowMs += communityPeriodMs
			if _, err := torrent.Tick.Call(both, shard, &torrent.TickRequest{Served: true}); err != nil {
				t.Fatal(err)
			}
			for member := 0; member < c.members && round < 2; member++ {
				a := model.Announce{Member: model.MemberID(1 + member), Uploaded: round << 30}
				_, _ = both.Propose(shard, torrent.AppendAnnounce(nil, &a)) // it cannot fail in memory
			}
			leaders.runs, followers.runs, p.packedSeals = 0, 0, 0
			if err := p.courier.Drain(); err != nil {
				t.Fatal(err)
			}
			if err := finalizer.Run(); err != nil {
				t.Fatal(err)
			}
		}
		if priors != c.members || p.packedSeals != 1 || leaders.runs != c.onLeader || followers.runs != c.onFollower {
			t.Errorf("%+v: %d priors in %d packed seals, with %d and %d runs aside", c, priors, p.packedSeals, leaders.runs, followers.runs)
		}
	}
}
