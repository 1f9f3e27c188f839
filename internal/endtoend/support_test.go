package endtoend_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/held"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
)

// commandInto runs a command against any node, and decodes its JSON into reply unless that is nil.
func (s *site) commandInto(reply any, args ...string) {
	s.t.Helper()
	output := run(s.t, append(args, "--json", "--api", strings.Join(s.APIURLs(), ","), "--token", s.Token)...)
	if reply != nil {
		must(s.t, json.Unmarshal([]byte(output), reply))
	}
}

func TestAMemberLearnsWhyItsUploadIsHeldAndStaffReleaseItWhileANodeDies(t *testing.T) {
	t.Parallel()
	const members, bytes = 60, 5 << 20
	cluster := localtest.Start(t, local.Options{Cluster: quick, Nodes: 3})
	s := newSite(t, &cluster.Description)
	var hashes []string
	for member := 1; member <= members; member++ {
		hashes = append(hashes, id20(member))
	}
	s.register(members, hashes...)
	s.commandInto(nil, "policy", "site", "--up-percent", "200")
	for member := 1; member <= members; member++ {
		s.announce(peer{member: member, hash: id20(member), event: "started", seq: 1})
		s.announce(peer{member: member, hash: id20(member), event: "stopped", seq: 2, uploaded: bytes})
	}
	s.commandInto(nil, "policy", "site", "--up-percent", "100")

	var link held.Link
	s.commandInto(&link, "member", "held-link", fmt.Sprint(members), "--expires-in", "10m")
	for _, node := range s.Nodes {
		eventually(t, func() error {
			if status, page := get(t.Context(), node.APIURL+link.Path); status != http.StatusOK || !strings.Contains(page, "5.2 MB is held") {
				return fmt.Errorf("the page is %d %s", status, page)
			}
			return nil
		})
	}
	var preview held.Preview
	eventually(t, func() error {
		if s.commandInto(&preview, "held", "preview"); preview.Members != members {
			return fmt.Errorf("the preview is %+v", preview)
		}
		return nil
	})

	// Each node gets the order at once, and one of them dies as soon as the audit log has it.
	var attempts sync.WaitGroup
	for _, node := range s.Nodes {
		one := newSite(t, &local.Description{Token: s.Token, Nodes: []local.Node{node}})
		one.api.RetryTimeout = 0
		attempts.Go(func() {
			_, _ = api.ReleaseHeld.Call(t.Context(), one.api, &held.Order{Seen: preview.Seen, Reason: "Honest"})
		})
	}
	var log api.LogPage
	for len(log.Entries) == 0 || !strings.HasPrefix(log.Entries[0].Action, "held.") {
		var err error
		log, err = api.AuditLog.Call(t.Context(), s.api, &api.LogListing{Last: 1})
		must(t, err)
	}
	cluster.KillNode(1)
	attempts.Wait()
	var receipt held.Receipt
	if s.commandInto(&receipt, "held", "release", "--seen", preview.Seen, "--reason", "Honest"); receipt.Released != preview.Released {
		t.Errorf("the preview showed %+v, and the release paid %+v", preview.Released, receipt)
	}
	for member := 1; member <= members; member++ {
		s.awaitMember(member, func(m api.Member) bool { return m.Credited == bytes && m.Awarded == 2*bytes })
	}
	s.replay()
}

func TestStaffTraceAFloodAcrossNodesAndItsSenderReadsTheSitesWords(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Options{Cluster: quick, Nodes: 3})
	s := newSite(t, &cluster.Description)
	s.register(2, id20(1))
	s.commandInto(nil, "policy", "word", "--banned", "See /appeal", "--address-banned", "Not from there")
	s.commandInto(nil, "policy", "site", "--denied-clients=-XX")
	s.answer(0, 1, peer{member: 1, hash: id20(1)}.target())
	for i := range 30 {
		s.answer(i%3, 7, peer{member: 2, hash: id20(1), prefix: "-XX0001-"}.target())
	}
	var traffic api.Traffic
	s.commandInto(&traffic, "peers", "busiest")
	want := api.TrafficRow{Address: "127.0.0.7", Member: 2, Requests: 30, Cause: model.CauseClientDenied.String()}
	if traffic.Partial || len(traffic.RefusedAddresses) != 1 || traffic.RefusedAddresses[0] != want || traffic.BusiestMembers[0].Member != 2 {
		t.Errorf("the traffic is %+v", traffic)
	}
	var found api.FoundPeers
	if s.commandInto(&found, "peers", "find", "127.0.0.7"); len(found.Peers) != 0 || len(found.Refused) != 1 || found.Refused[0].Member != 2 {
		t.Errorf("the search finds %+v", found)
	}
	told := func(member int, host byte, text string) {
		t.Helper()
		for node := range s.Nodes {
			eventually(t, func() error {
				if body := s.answer(node, host, peer{member: member, hash: id20(1)}.target()); !strings.Contains(body, text) {
					return fmt.Errorf("member %d is told %q", member, body)
				}
				return nil
			})
		}
	}
	s.commandInto(nil, "peers", "ban", "127.0.0.7", "--reason", "Flood")
	told(1, 7, "failure reason14:Not from there")
	s.commandInto(nil, "member", "ban", "2", "--without-case", "--reason", "Flood")
	told(2, 8, "failure reason11:See /appeal")
	cluster.KillNode(2)
	if s.commandInto(&traffic, "peers", "busiest"); !traffic.Partial || !traffic.RefusedAddresses[0].Banned {
		t.Errorf("without a node the traffic is %+v", traffic)
	}
}
