package endtoend_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
)

// Every node is killed after the site has spoken. The trials are played into a backup's member shard, since they would take hours.
func TestTheSitesWordOutlastsACrashAndIsInTheBackup(t *testing.T) {
	t.Parallel()
	settings := quick
	settings.TorrentShards, settings.MemberShards = 1, 1
	cluster := localtest.Start(t, local.Options{Cluster: settings})
	s := newSite(t, &cluster.Description)
	const confirmed, elsewhere, withdrawn = 1, 2, 3
	s.register(withdrawn, id20(1))
	say := func(op *api.Operation[api.AddressRef, api.Done], member model.MemberID, ip string) {
		_, err := op.Call(t.Context(), s.api, &api.AddressRef{MemberRef: api.MemberRef{ID: member}, IP: ip})
		must(t, err)
	}
	say(api.ConfirmAddress, confirmed, "127.0.0.1")
	say(api.ConfirmAddress, elsewhere, "127.0.0.2")
	say(api.ConfirmAddress, withdrawn, "127.0.0.1")
	say(api.WithdrawAddress, withdrawn, "127.0.0.1")
	for node := range s.Nodes {
		cluster.KillNode(node)
	}
	for node := range s.Nodes {
		must(t, cluster.StartNode(node))
	}
	for member := confirmed; member <= withdrawn; member++ {
		s.announce(peer{member: member, hash: id20(1), event: "started"})
		s.announce(peer{member: member, hash: id20(1), uploaded: 1})
		s.awaitMember(member, func(m api.Member) bool { return m.Claimed == 1 })
	}

	shard, nowMs := s.copyOfMemberShard()
	for member := model.MemberID(confirmed); member <= withdrawn; member++ {
		if got := tripleInTrials(t, shard, member, nowMs); (got == judge.Convicted) != (member == confirmed) {
			t.Errorf("member %d is %v", member, got)
		}
	}
}
