package endtoend_test

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

func TestBackupUnderLoadRestoresExactly(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const members, marker = 12, 13
	lost := localtest.Start(t, local.Options{Cluster: quick})
	s := newSite(t, &local.Description{Token: lost.Token, Nodes: slices.Clone(lost.Nodes)})
	s.register(marker)
	l := startLoad(s, members)
	s.awaitMember(1, func(m api.Member) bool { return m.Verdicts > 0 })
	lost.KillNode(2)
	s.announce(peer{member: marker, hash: id20(1), event: "started"})
	s.announce(peer{member: marker, hash: id20(1), uploaded: 777})
	file := filepath.Join(t.TempDir(), "backup.zip")
	run(t, "backup", "--api", s.Nodes[0].APIURL, "--token", s.Token, file)
	l.awaitProgress(t)
	l.stopping.Store(true)
	l.running.Wait()
	lost.Stop()

	dir := filepath.Join(t.TempDir(), "restored")
	run(t, "verify", file)
	run(t, "restore", "--dir", dir, file)
	s, _ = up(t, dir)
	s.awaitMember(marker, func(m api.Member) bool { return m.Claimed == 777 })

	// Every announce is sent again. Those in the backup are duplicates, so the
	// totals come out exact only if each of them reached the ledger once.
	again := new(load)
	for member := 1; member <= members; member++ {
		again.running.Go(func() {
			for run, left := 1, l.totals[member]; left > 0; run++ {
				p := peer{member: member, hash: id20(member), run: run, event: "started", seq: member % 2}
				again.send(t.Context(), s, p)
				p.uploaded, p.event, p.seq = int64(1000+run), "stopped", 2*p.seq
				again.send(t.Context(), s, p)
				left -= p.uploaded
			}
		})
	}
	again.running.Wait()
	for member := 1; member <= members; member++ {
		s.awaitMember(member, func(m api.Member) bool { return m.Claimed == l.totals[member] && s.judged(m) == m.Claimed })
	}
	s.replay()
}

// judged sums the claims in a member's verdicts, which must be numbered without a gap.
func (s *site) judged(m api.Member) (claimed int64) {
	for i, verdict := range s.verdicts(int(m.Member)) {
		if verdict.N != int64(i+1) {
			s.t.Fatalf("member %d has verdict %d in place of %d", m.Member, verdict.N, i+1)
		}
		claimed += verdict.Claimed
	}
	return claimed
}
