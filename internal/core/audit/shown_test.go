package audit_test

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// trialTasks returns those of all hosts.
func (s *site) trialTasks() (all []model.Task) {
	for _, group := range layout.TorrentGroups() {
		for _, id := range s.hosts {
			tasks, err := torrent.Tasks.Call(s, group, &torrent.TasksRequest{Host: id})
			s.must(err)
			all = append(all, tasks...)
		}
	}
	return slices.DeleteFunc(all, func(task model.Task) bool { return task.Kind != model.AuditTrial })
}

func (s *site) reportTrial(task *model.Task, report model.TrialReport) {
	report.Assignment = task.ID
	event := model.WitnessEvent{Host: task.Host, Witness: task.Witness, InfoHash: task.InfoHash, Trial: &report}
	_, err := torrent.Witness.Call(s, layout.TorrentGroup(task.InfoHash), &torrent.WitnessEvents{event})
	s.must(err)
}

// offerPorts plays the trials' witnesses, which cannot dial their members and get no call.
func (s *site) offerPorts(offered map[uint64]bool) {
	for _, task := range s.trialTasks() {
		report := model.TrialReport{Final: offered[task.ID]}
		if !report.Final {
			report.Ports, offered[task.ID] = []netip.AddrPort{task.Addr}, true
		}
		s.reportTrial(&task, report)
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

func TestAPortThatIsShutBetweenTrialsPreventsNoConviction(t *testing.T) {
	s := newSite(t, 1, 3)
	var uploaded int64
	s.edit = func(a *model.Announce) { a.Uploaded = uploaded }
	s.order(directory.Order{Member: 1})
	var hosts []model.HostID
	for offered := map[uint64]bool{}; len(hosts) < 9 && s.nowMs < 20_002*model.DayMs; {
		s.rounds(1)
		if len(hosts) == 1 && (len(offered) == 0 || len(s.trialTasks()) > 0) {
			s.offerPorts(offered) // the port is shut for the second trial
			if len(s.trialTasks()) == 0 && len(offered) > 0 {
				hosts = append(hosts, 0)
			}
			continue
		}
		for _, task := range s.trialTasks() {
			s.reportTrial(&task, model.TrialReport{Final: true, Requested: true, Dialled: true})
			uploaded, hosts = uploaded+3*task.TakeBytes, append(hosts, task.Host)
		}
	}
	if len(hosts) < 9 {
		t.Fatalf("the trials went to %v", hosts)
	}
	later := slices.Compact(slices.Sorted(slices.Values(hosts[2:])))
	if len(later) != len(s.hosts) {
		t.Errorf("later trials go only to the hosts %v", later)
	}
}
