//go:build debian

package endtoend_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/local"
)

// awaitLevel waits until a member has no upload pending, and the site has all its credit.
func (b *bridged) awaitLevel(member int, moved int64) {
	b.t.Helper()
	var ledger api.Member
	b.awaitMember(member, func(m api.Member) bool {
		ledger = m
		return m.Pending == 0 && m.Claimed+m.Downloaded == moved && m.Held == 0
	})
	want := fmt.Sprint(ledger.Awarded, " ", ledger.Charged)
	b.await(fmt.Sprintf("SELECT uploaded, downloaded FROM (%s) t WHERE id = %d", b.totals, member), want)
	if b.name == "unit3d" {
		b.await(fmt.Sprint("SELECT SUM(uploaded), SUM(downloaded) FROM history WHERE user_id = ", member), want)
	}
	if b.name == "nexusphp" {
		b.await(fmt.Sprint("SELECT SUM(uploaded), SUM(downloaded) FROM snatched WHERE userid = ", member), fmt.Sprint(ledger.Credited, " ", ledger.Downloaded))
	}
}

// tradeUntil has a member seed to the next one through any node, and returns the bytes acknowledged.
func (b *bridged) tradeUntil(ctx context.Context, seeder int) (total int64) {
	for step, ending := 0, false; !ending; step++ {
		ending, total = ctx.Err() != nil, int64(step)<<16
		for _, p := range []peer{{member: seeder, uploaded: total}, {member: seeder + 1, downloaded: total, left: torrentBytes - total}} {
			p.hash, p.seq = id20(seeder), step+1
			for node := step; !acknowledged(get(b.t.Context(), b.Nodes[node%len(b.Nodes)].AnnounceURL+p.target())) && b.t.Context().Err() == nil; node++ {
				time.Sleep(50 * time.Millisecond)
			}
		}
		time.Sleep(100 * time.Millisecond)
	}
	return total
}

func TestTheSitesTotalsEqualTheLedgersWhateverIsKilled(t *testing.T) {
	forEverySite(t, func(t *testing.T, f family) {
		const pairs, kills = 10, 18
		b := newBridged(t, f, local.Options{Cluster: quick})
		b.addMembers(2 * pairs)
		for pair := range pairs {
			b.exec(b.addTorrent, pair+1, fmt.Sprintf("%x", id20(2*pair+1)), int64(torrentBytes))
		}
		bridges := []*process{b.startBridge(), b.startBridge()}
		b.awaitMoveIn()

		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		var traders sync.WaitGroup
		moved := make([]int64, pairs)
		for pair := range moved {
			traders.Go(func() { moved[pair] = b.tradeUntil(ctx, 2*pair+1) })
		}
		random := rand.New(rand.NewPCG(1, 15))
		for _, kill := range random.Perm(kills) {
			time.Sleep(time.Duration(500+random.IntN(1500)) * time.Millisecond)
			if victims := append(bridges, b.database); kill%4 < len(victims) { //nolint:gocritic // a list of its own
				victims[kill%4].kill()
				victims[kill%4].start()
				continue
			}
			if b.redisServer != nil && kill%8 == 3 {
				b.redisServer.kill()
				b.redisServer.start()
			}
			node := random.IntN(len(b.Nodes))
			b.cluster.KillNode(node)
			must(t, b.cluster.StartNode(node))
		}
		stop()
		traders.Wait()
		for member := 1; member <= 2*pairs; member++ {
			b.awaitLevel(member, moved[(member-1)/2])
		}
		if b.redis != nil {
			b.awaitBatch(bonusBatch, 2*pairs)
			b.awaitBatch(timesBatch, 2*pairs)
			b.awaitBatch(countsBatch, pairs)
			b.await("SELECT COUNT(*), COUNT(DISTINCT hit_and_run_id) - 1 FROM snatched", fmt.Sprint(2*pairs, pairs))
		}
	})
}

func TestCreditIsPaidOnceAcrossARestore(t *testing.T) {
	forEverySite(t, func(t *testing.T, f family) {
		const step = 1 << 20
		b := newBridged(t, f, local.Options{Cluster: quick, Nodes: 1})
		b.addMembers(2)
		b.exec(b.addTorrent, 1, fmt.Sprintf("%x", id20(1)), int64(torrentBytes))
		bridge := b.startBridge()
		b.awaitMoveIn()
		trade := func(total int64, event string) {
			b.trade(total, event)
			b.awaitLevel(1, total)
			b.awaitLevel(2, total)
		}
		b.trade(0, "started")
		trade(step, "")
		file := b.backUp()
		trade(2*step, "")
		b.restore(file, bridge)
		b.trade(3*step, "") // two steps run across the restore, and are free
		trade(6*step, "stopped")
		b.await(b.totals, fmt.Sprintf("1 %d 0, 2 0 %d", 6*step, 4*step))
	})
}

func TestCreditFromATrialIsNotPaidAgain(t *testing.T) {
	t.Parallel()
	const step = 1 << 20
	b := newBridged(t, gazelleSite, local.Options{Cluster: quick, Nodes: 1})
	b.addMembers(2)
	b.exec(b.addTorrent, 1, fmt.Sprintf("%x", id20(1)), int64(torrentBytes))
	b.register(2, id20(1))
	b.trade(0, "started")
	b.trade(step, "")
	b.awaitMember(1, func(m api.Member) bool { return m.Awarded == step })
	b.startBridge()
	b.awaitMoveIn()
	b.trade(3*step, "stopped")
	b.await(b.totals, fmt.Sprintf("1 %[1]d 0, 2 0 %[1]d", 2*step))
}
