package torrent_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// The interval is compressed, so that the planner has a round in every fifth step.
const (
	bulkPeers, bulkHosts, bulkWitnesses = 60_000, 50, 800
	bulkIntervalMs, bulkStepMs          = 10_000, 500
	bulkStepsPerAnnounce, bulkPage      = 8, 1024
)

// bulkAudits is a storm in which every member has finished and awaits its probe and its trial.
type bulkAudits struct {
	*rig
	uploaded       []int64
	lastID         uint64
	total, longest map[string]time.Duration
}

// BenchmarkBulkAudits reports, for each kind of step, the longest that it holds up the shard,
// and for most their sum over the 40 seconds in which a storm of 60,000 has its trials.
func BenchmarkBulkAudits(b *testing.B) {
	var s *bulkAudits
	for b.Loop() {
		s = &bulkAudits{
			rig: newRig(b, bulkIntervalMs), uploaded: make([]int64, bulkPeers+1),
			total: map[string]time.Duration{}, longest: map[string]time.Duration{},
		}
		s.download()
		clear(s.total)
		clear(s.longest)
		for step := range 80 {
			timeUpkeep(s.rig, s.longest, bulkStepMs)
			if step%5 == 0 {
				s.plan()
			}
			for host := range model.HostID(bulkHosts) {
				s.serve(host + 1)
			}
			s.announceSome(step, 0)
		}
	}
	b.ReportMetric(float64(s.lastID), "audits")
	for name, took := range s.longest {
		b.ReportMetric(took.Seconds()*1000, name+"-max-ms")
	}
	for name, took := range s.total {
		b.ReportMetric(took.Seconds()*1000, name+"-sum-ms")
	}
}

func (s *bulkAudits) timed(name string, step func()) {
	s.total[name] += timeStep(s.longest, name, step)
}

func (s *bulkAudits) download() {
	for step := 0; len(call(s.rig, torrent.Survey, torrent.SurveyRequest{}).Untried) == 0; step++ {
		if step > 20*bulkStepsPerAnnounce {
			s.Fatal("the storm never became calm")
		}
		timeUpkeep(s.rig, s.longest, bulkStepMs)
		left := terms.Size
		if step >= bulkStepsPerAnnounce {
			left = 0
			for member := range s.uploaded {
				s.uploaded[member] = terms.Size + int64(model.Mix(uint64(member))>>34)
			}
		}
		s.announceSome(step, left)
	}
}

func (s *bulkAudits) announceSome(step int, left int64) {
	var command []byte
	for member := 1 + step%bulkStepsPerAnnounce; member <= bulkPeers; member += bulkStepsPerAnnounce {
		a := seeder(1, member)
		a.Event, a.Left, a.Downloaded, a.Uploaded = model.EventNone, left, terms.Size-left, s.uploaded[member]
		command = torrent.AppendAnnounce(command[:0], a)
		s.timed("announce", func() { s.shard.Apply(fsm.Stamp{AtMs: s.nowMs}, command, true) })
	}
	s.deliver()
}

func (s *bulkAudits) plan() {
	var reply torrent.SurveyReply
	s.timed("survey", func() { reply = call(s.rig, torrent.Survey, torrent.SurveyRequest{Witnesses: bulkWitnesses}) })
	for page := range slices.Chunk(reply.Untried, bulkPage) {
		s.timed("candidates", func() { call(s.rig, torrent.FindCandidates, torrent.CandidatesRequest{Members: page, Limit: 2}) })
	}
	var assignments torrent.Assignments
	for i, member := range reply.Untried {
		a := s.assignment(model.AuditTrial, member, i)
		a.Number = 1
		assignments = append(assignments, a)
	}
	for i := range reply.Unprobed {
		assignments = append(assignments, s.assignment(model.AuditProbe, reply.Unprobed[i].Member, i))
	}
	for page := range slices.Chunk(assignments, bulkPage) {
		s.timed("assign", func() { call(s.rig, torrent.Assign, page) })
	}
}

func (s *bulkAudits) assignment(kind model.AuditKind, member model.MemberID, turn int) model.Assignment {
	s.lastID++
	witness := turn % bulkWitnesses
	return model.Assignment{
		ID: s.lastID, Kind: kind, InfoHash: hashOf(1), Member: member, Host: model.HostID(1 + witness%bulkHosts),
		Witness: fmt.Sprintf("witness-%03d", witness), Addr: netip.AddrPortFrom(oneTimePort.Addr(), uint16(7000+witness)),
		Period: model.Period{FromMs: s.nowMs, ToMs: s.nowMs + 2*bulkIntervalMs}, Shown: true, TakeBytes: model.TrialBytesMin,
	}
}

// serve has a host poll, and do and report all its tasks at once.
func (s *bulkAudits) serve(host model.HostID) {
	var tasks torrent.TaskList
	s.timed("tasks", func() { tasks = call(s.rig, torrent.Tasks, torrent.TasksRequest{Host: host}) })
	var events torrent.WitnessEvents
	for i := range tasks {
		task := &tasks[i]
		s.uploaded[task.Member] += task.TakeBytes
		event := model.WitnessEvent{Host: host, Witness: task.Witness, InfoHash: task.InfoHash}
		if task.Kind == model.AuditTrial {
			event.Trial = &model.TrialReport{Assignment: task.ID, Final: true, Requested: true, Dialled: true}
		} else {
			join := event
			join.Join = &model.WitnessJoin{Addr: task.Addr, Assignment: task.ID, PeerID: model.PeerID(hashOf(int(task.ID)))}
			events = append(events, join)
			event.Report = &model.WitnessReport{
				Seq: 1, Period: model.Period{FromMs: s.nowMs, ToMs: s.nowMs + 1}, Final: true,
				Peers: []model.PeerObservation{{Addr: task.Dial[0], Received: task.TakeBytes}},
			}
		}
		events = append(events, event)
	}
	if len(events) > 0 {
		s.timed("witness", func() { call(s.rig, torrent.Witness, events) })
	}
}
