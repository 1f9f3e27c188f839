package endtoend_test

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// load is one seeder per member. Each repeats an announce, at one node after
// another, until it is acknowledged, and then never mentions that run again. So
// no later counter can make up for an announce that was lost.
type load struct {
	acknowledged atomic.Int64
	totals       []int64
	running      sync.WaitGroup
	stopping     atomic.Bool
}

func startLoad(s *site, members int) *load {
	l := &load{totals: make([]int64, members+1)}
	var hashes []string
	for member := 1; member <= members; member++ {
		hashes = append(hashes, id20(member))
	}
	s.register(members, hashes...)
	for member := 1; member <= members; member++ {
		l.running.Go(func() {
			for run := 1; !l.stopping.Load() && s.t.Context().Err() == nil; run++ {
				p := peer{member: member, hash: id20(member), run: run, event: "started", seq: member % 2}
				l.send(s.t.Context(), s, p)
				p.uploaded, p.event, p.seq = int64(1000+run), "stopped", 2*p.seq
				l.send(s.t.Context(), s, p)
				l.totals[member] += p.uploaded
			}
		})
	}
	return l
}

func (l *load) send(ctx context.Context, s *site, p peer) {
	for try := p.member + p.run; ctx.Err() == nil; try++ {
		if acknowledged(get(ctx, s.Nodes[try%len(s.Nodes)].AnnounceURL+p.target())) {
			l.acknowledged.Add(1)
			return
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func (l *load) awaitProgress(t *testing.T) {
	t.Helper()
	want := l.acknowledged.Load() + 300
	eventually(t, func() error {
		if got := l.acknowledged.Load(); got < want {
			return fmt.Errorf("acknowledgements stopped at %d", got)
		}
		return nil
	})
}

func TestKilledNodesLoseAndRepeatNothing(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const members = 12
	cluster := localtest.Start(t, local.Options{Cluster: quick})
	s := newSite(t, &local.Description{Token: cluster.Token, Nodes: append([]local.Node(nil), cluster.Nodes...)})
	l := startLoad(s, members)
	restart := func(nodes ...int) {
		for _, node := range nodes {
			if err := cluster.StartNode(node); err != nil {
				t.Fatal(err)
			}
		}
		l.awaitProgress(t)
	}
	for node := range cluster.Nodes {
		l.awaitProgress(t)
		cluster.KillNode(node)
		l.awaitProgress(t)
		restart(node)
	}

	cluster.KillNode(0)
	cluster.KillNode(1)
	alone := cluster.Nodes[2].AnnounceURL + peer{member: 1, hash: id20(1), event: "started"}.target()
	if status, body := get(t.Context(), alone); status != http.StatusServiceUnavailable {
		t.Errorf("a node left alone answered %d %q", status, body)
	}
	restart(0, 1)

	for node := range cluster.Nodes {
		cluster.KillNode(node)
	}
	restart(0, 1, 2)

	l.stopping.Store(true)
	l.running.Wait()
	for member := 1; member <= members; member++ {
		s.awaitMember(member, func(m api.Member) bool { return m.Claimed == l.totals[member] && m.Verdicts > 0 })
	}
	s.replay()
}
