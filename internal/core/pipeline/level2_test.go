package pipeline

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// level2Logs were recorded by the third release, which also wrote their digests. Never regenerate them.
var level2Logs = map[string]struct {
	layout     fsm.Layout
	intervalMs int64
}{
	// A simulated community with cheats, thieves, a lying machine, outages and a faulty network.
	"community": {fsm.Layout{TorrentShards: 4, MemberShards: 4}, 1_800_000},
	// A simulated storm with accounts that have no data.
	"storm": {fsm.Layout{TorrentShards: 4, MemberShards: 4}, 1_800_000},
	// Real nodes under disorderly announces and every kind of write by the site.
	"disorder": {fsm.Layout{TorrentShards: 3, MemberShards: 4}, 2000},
	// Real nodes and witnesses, and peers that move real bytes until a ring is convicted.
	"demo": {fsm.Layout{TorrentShards: 12, MemberShards: 4}, 5000},
}

// Until a cluster switches to level 3, replicas of the third release apply the same log as
// this build, and must reach the same bytes. Windows that were sealed until then must score the same for good.
func TestLevel2AppliesALogAsTheThirdReleaseDid(t *testing.T) {
	for name, recorded := range level2Logs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			all := newReplicas(recorded.layout, model.SecondLevelPolicy(recorded.intervalMs, recorded.intervalMs))
			accept := torrent.Accept.Encode(new(torrent.Chunks))[0]
			var scores []string
			lines := all.checkpoints(t, readLog(t, "testdata/level2/"+name+".log.gz"), func(next loggedCommand) {
				if next.group.Kind() == fsm.KindTorrent && next.command[0] == accept {
					scores = append(scores, scoreSealed(t, all.of[next.group]))
				}
			})
			requireDigests(t, "testdata/level2/"+name+".digests", append(lines, scores...))
		})
	}
}

// A log that this build applies may hold the switch from level 1 to 2.
func TestTheSwitchToLevel2ConvertsAsTheThirdReleaseDid(t *testing.T) {
	all := newReplicas(fsm.Layout{TorrentShards: 4, MemberShards: 4}, model.FirstLevelPolicy(1_800_000, 1_800_000))
	log := readLog(t, "testdata/level1/audits.log.gz")
	policy := model.SecondLevelPolicy(1_800_000, 1_800_000)
	policy.Revision = 1 << 20
	before := log[:len(log)*3/4]
	for _, entry := range before {
		all.apply(entry)
	}
	all.setPolicy(before[len(before)-1].atMs, &policy)
	requireDigests(t, "testdata/level2/switch.digests", all.checkpoints(t, log[len(before):], nil))
}

func (all replicas) setPolicy(atMs int64, policy *model.Policy) {
	for _, group := range all.layout.TorrentGroups() {
		all.apply(loggedCommand{group, atMs, torrent.SetPolicy.Encode(policy)})
	}
	for _, group := range all.layout.MemberGroups() {
		all.apply(loggedCommand{group, atMs, ledger.SetPolicy.Encode(policy)})
	}
}

// scoreSealed returns a digest of the results of a torrent shard's sealed windows.
func scoreSealed(t *testing.T, shard *replica) string {
	sealed, err := torrent.Sealed.Decode(shard.Query(torrent.Sealed.Encode(new(torrent.SealedRequest))))
	if err != nil {
		t.Fatal(err)
	}
	results := sha256.New()
	for i := range sealed {
		result, err := score.Window(&sealed[i])
		if err != nil {
			t.Fatal(err)
		}
		results.Write(codec.Encode(&result))
	}
	return fmt.Sprintf("%d windows score %.6x", len(sealed), results.Sum(nil))
}
