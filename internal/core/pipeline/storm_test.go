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

func TestOnlyAStormsWindowIsListedAndEncodedAsideAndItsPriorsArePacked(t *testing.T) {
	for _, c := range []struct{ members, onLeader, onFollower int }{{1000, 0, 0}, {66_000, 2, 1}} {
		var leaders, followers longRunner
		p := newReplicated(t, &followers)
		shard := p.courier.Shard
		p.shards[0] = torrent.New(shard, communityLayout, model.DefaultPolicy(communityPeriodMs, communityPeriodMs), &leaders)
		var priors int
		finalizer := Finalizer{Caller: p, Layout: communityLayout, Shard: shard, OnScored: func(in *evidence.Inputs, _ *evidence.Result) { priors = len(in.Priors) }}
		for round := int64(0); priors == 0 && round < 5; round++ {
			announcing := c.members
			if round >= 2 {
				announcing = 0
			}
			p.round(announcing, func(peer int) model.Announce {
				return model.Announce{Member: model.MemberID(1 + peer), Uploaded: round << 30}
			})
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
