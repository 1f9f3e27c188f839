package audit_test

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// offerPorts plays the trials' witnesses, which cannot dial their members and get no call.
func (s *site) offerPorts(offered map[uint64]bool) {
	for _, group := range layout.TorrentGroups() {
		for _, id := range s.hosts {
			tasks, err := torrent.Tasks.Call(s, group, &torrent.TasksRequest{Host: id})
			s.must(err)
			for _, task := range tasks {
				if task.Kind != model.AuditTrial {
					continue
				}
				report := model.TrialReport{Assignment: task.ID, Final: offered[task.ID]}
				if !report.Final {
					report.Ports, offered[task.ID] = []netip.AddrPort{task.Addr}, true
				}
				_, err = torrent.Witness.Call(s, group, &torrent.WitnessEvents{{Host: id, Witness: task.Witness, InfoHash: task.InfoHash, Trial: &report}})
				s.must(err)
			}
		}
	}
}

// Clients do not call a new port at an address that they have lately tried.
func TestAMemberThatCannotBeDialledIsShownEachHostBeforeAnyTwice(t *testing.T) {
	const hosts, trials, torrents = 5, 3, 22
	s := newSite(t, 1, torrents)
	for id := model.HostID(len(s.hosts) + 1); id <= hosts; id++ {
		s.addHost(id)
	}
	shown, offered := map[model.InfoHash][]model.Assignment{}, map[uint64]bool{}
	s.choking, s.edit = true, func(a *model.Announce) {
		// A claim would end a trial before its port is named. In a serving audit it calls for another.
		a.Uploaded = int64(max(0, len(shown[a.InfoHash])-trials)) << 30
	}
	s.order(directory.Order{Member: 1})
	for range 100 {
		for _, a := range s.rounds(1) {
			if a.Kind == model.AuditTrial || len(shown[a.InfoHash]) > 0 {
				shown[a.InfoHash] = append(shown[a.InfoHash], a)
			}
		}
		s.offerPorts(offered)
	}
	for n := 2; n < torrents; n++ {
		audits := shown[hashOf(n)]
		if len(audits) < hosts || audits[trials-1].Kind != model.AuditTrial || audits[trials].Kind != model.AuditServing {
			t.Fatalf("torrent %d has the audits %+v", n, audits)
		}
		var seen []model.HostID
		for _, a := range audits[:hosts] {
			if slices.Contains(seen, a.Host) {
				t.Errorf("in torrent %d a %s audit goes to host %d after %v", n, a.Kind, a.Host, seen)
			}
			seen = append(seen, a.Host)
		}
	}
}
