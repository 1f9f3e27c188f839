package endtoend_test

import (
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/backup"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
)

// Each owner makes one request, and then every node is killed. A thief announces afterwards from
// 127.0.0.1, which the site has confirmed. Its trials are played into a backup's member shard, since they would take hours.
func TestAThiefCannotConvictAnOwnerWhoseRequestsReachNoSwarm(t *testing.T) {
	t.Parallel()
	settings := quick
	settings.TorrentShards, settings.MemberShards = 1, 1
	cluster := localtest.Start(t, local.Options{Cluster: settings})
	s := newSite(t, &cluster.Description)
	scrape := func(member int) string { return "/" + passkey(member) + "/scrape?info_hash=" + id20(1) }
	unregistered := func(member int) string { return peer{member: member, hash: id20(2)}.target() }
	owners := []struct {
		from, target, answer string
		convicted            bool
	}{
		{"127.0.0.2", scrape(1), "files", false},
		{"127.0.0.2", unregistered(2), "unregistered", false},
		{"127.0.0.1", strings.Replace(unregistered(3), "port=", "port=5", 1), "unregistered", false},
		{"127.0.0.1", scrape(4), "files", true},
		{"127.0.0.1", unregistered(5), "unregistered", true},
	}
	s.register(len(owners), id20(1))
	for i := range owners {
		eventually(t, func() error {
			_, err := api.ConfirmAddress.Call(t.Context(), s.api, &api.AddressRef{MemberRef: api.MemberRef{ID: model.MemberID(i + 1)}, IP: "127.0.0.1"})
			return err
		})
	}
	for i, owner := range owners {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(owner.from)}}
		client := &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true}}
		eventually(t, func() error {
			if _, body := getWith(t.Context(), client, s.Nodes[i%len(s.Nodes)].AnnounceURL+owner.target); !strings.Contains(body, owner.answer) {
				return fmt.Errorf("%s: %q", owner.target, body)
			}
			return nil
		})
	}
	for node := range s.Nodes {
		cluster.KillNode(node)
	}
	for node := range s.Nodes {
		must(t, cluster.StartNode(node))
	}
	for member := 1; member <= len(owners); member++ {
		s.announce(peer{member: member, hash: id20(1), event: "started"})
		s.announce(peer{member: member, hash: id20(1), uploaded: 1})
		s.awaitMember(member, func(m api.Member) bool { return m.Claimed == 1 })
	}

	shard, nowMs := s.copyOfMemberShard()
	for i, owner := range owners {
		if got := tripleInTrials(t, shard, model.MemberID(i+1), nowMs); (got == judge.Convicted) != owner.convicted {
			t.Errorf("after %s from %s the owner is %v", owner.target, owner.from, got)
		}
	}
}

func (s *site) copyOfMemberShard() (shard *ledger.Shard, atMs int64) {
	path, group := filepath.Join(s.t.TempDir(), "backup"), fsm.NewGroup(fsm.KindMember, 0)
	eventually(s.t, func() error { return fetchBackup(s, 0, path) })
	file, err := backup.Open(s.t.Context(), path)
	must(s.t, err)
	defer file.Close()
	m, err := file.Load(group, new(fsm.MemoryArchive))
	must(s.t, err)
	return m.(*ledger.Shard), file.TakenAt.UnixMilli()
}

// tripleInTrials has a member claim three times each of 30 requests that witnesses dialled.
func tripleInTrials(t *testing.T, shard *ledger.Shard, member model.MemberID, nowMs int64) judge.Standing {
	windowMs := quick.Policy().WindowMs
	for number := uint64(1); number <= 30; number++ {
		nowMs += 10 * windowMs
		_, err := ledger.Deliver.Decode(shard.Apply(fsm.Stamp{AtMs: nowMs}, ledger.Deliver.Encode(&outbox.Batch{
			Source: fsm.NewGroup(fsm.KindTorrent, int(member)), Seq: number,
			Usage: []outbox.Usage{{Member: member, Uploaded: 3072}},
			Findings: []evidence.Finding{{Version: evidence.Version2, Member: member, WindowStartMs: nowMs, Claimed: 3072, Trials: []evidence.Trial{{
				Kind: model.AuditTrial, Member: member, Host: model.HostID(1 + number%12), TakeBytes: 1024, Claimed: 3072,
				Period:      model.Period{FromMs: nowMs, ToMs: nowMs + windowMs},
				TrialResult: evidence.TrialResult{Number: number, Passkey: 1, Dialled: true, Concealed: true},
			}}}},
		}), true))
		must(t, err)
	}
	account, err := ledger.GetMember.Decode(shard.Query(ledger.GetMember.Encode(&member)))
	must(t, err)
	return account.Standing
}
