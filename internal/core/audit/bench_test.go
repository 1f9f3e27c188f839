package audit_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/audit"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// The size of a large site. Every member claims upload, and one in cheatOneIn triples it.
const (
	largeMembers, largeTorrents, peersPerMember, largeHosts = 400_000, 150_000, 5, 50
	cheatOneIn                                              = 50
)

var (
	largeLayout  = fsm.Layout{TorrentShards: 12, MemberShards: 4}
	sweepingTick = torrent.Tick.Encode(&torrent.TickRequest{Served: true})
)

// cost is what the calls of one operation took on their state machines' loops.
type cost struct {
	calls, bytes   int
	total, longest time.Duration
}

// largeSite is a fsm.Caller that times each call by its kind of shard and its code.
type largeSite struct {
	*testing.B
	groups   map[fsm.Group]fsm.StateMachine
	nowMs    int64
	costs    map[string]*cost
	uploaded map[model.MemberID][peersPerMember]int64
}

func (s *largeSite) note(sort string, group fsm.Group, request []byte, began time.Time) {
	took, kind := time.Since(began), map[fsm.Kind]string{fsm.KindTorrent: "torrent", fsm.KindMember: "member"}[group.Kind()]
	name := fmt.Sprintf("%9s %7s %2d", kind, sort, request[0])
	if bytes.Equal(request, sweepingTick) {
		name += ", a round's sweep at once"
	}
	if s.costs[name] == nil {
		s.costs[name] = new(cost)
	}
	c := s.costs[name]
	c.calls, c.bytes, c.total, c.longest = c.calls+1, c.bytes+len(request), c.total+took, max(c.longest, took)
}

func (s *largeSite) Propose(group fsm.Group, command []byte) ([]byte, error) {
	defer s.note("command", group, command, time.Now())
	return slices.Clone(s.groups[group].Apply(fsm.Stamp{AtMs: s.nowMs}, command, true)), nil
}

func (s *largeSite) Query(group fsm.Group, query []byte) ([]byte, error) {
	began := time.Now()
	if long, ok := s.groups[group].(fsm.LongQuerier); ok {
		if finish := long.BeginQuery(query); finish != nil {
			s.note("query", group, query, began)
			return finish(), nil
		}
	}
	defer s.note("query", group, query, began)
	return s.groups[group].Query(query), nil
}

func (s *largeSite) must(_ any, err error) {
	if err != nil {
		s.Fatal(err)
	}
}

func largeHash(member model.MemberID, slot int) (hash model.InfoHash) {
	copy(hash[:], fmt.Sprint(model.Mix(1+model.Mix(uint64(member)*peersPerMember+uint64(slot))%largeTorrents)))
	return hash
}

func newLargeSite(b *testing.B, policy model.Policy) *largeSite {
	s := &largeSite{
		B: b, groups: map[fsm.Group]fsm.StateMachine{}, nowMs: 20_000 * model.DayMs, costs: map[string]*cost{},
		uploaded: map[model.MemberID][peersPerMember]int64{},
	}
	for _, group := range largeLayout.Groups()[1:] {
		s.groups[group] = pipeline.StateMachines(largeLayout, policy)(group, new(fsm.MemoryArchive))
	}
	var rows directory.Rows
	files := map[model.InfoHash]bool{}
	for id := model.MemberID(1); id <= largeMembers; id++ {
		rows.Members = append(rows.Members, directory.MemberRow{ID: id, Passkey: model.Passkey(fmt.Appendf(nil, "%032d", id))})
		for slot := range peersPerMember {
			files[largeHash(id, slot)] = true
		}
	}
	s.must(nil, directory.Import(s, directory.Act{}, &rows))
	for hash := range files {
		s.must(nil, directory.PutFile.Do(s, directory.Act{}, &directory.File{InfoHash: hash, Size: 1 << 30, PieceLength: pieceLength, Privacy: directory.Private}))
	}
	for id := range byte(largeHosts) {
		s.must(nil, directory.AddHost.Do(s, directory.Act{}, &directory.Credential{Name: "m", Hash: directory.SecretHash{1, id}}))
	}
	return s
}

// announce lets a quarter of the members announce.
func (s *largeSite) announce(round int) {
	for id := model.MemberID(1 + round%4); id <= largeMembers; id += 4 {
		for slot, uploaded := range s.uploaded[id] {
			a := model.Announce{
				Member: id, InfoHash: largeHash(id, slot), Uploaded: uploaded,
				Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(id >> 16), byte(id >> 8), byte(id)}), 1),
			}
			if slot == 0 && round >= 4 {
				a.Uploaded += 1 << 20
			}
			s.groups[largeLayout.TorrentGroup(a.InfoHash)].Apply(fsm.Stamp{AtMs: s.nowMs}, torrent.AppendAnnounce(nil, &a), false)
		}
	}
}

// runHost polls for a host's tasks, and does each at once.
func (s *largeSite) runHost(id model.HostID) {
	endpoint := model.Endpoint{Name: "w", Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, 0, byte(id)}), 7000)}
	s.must(directory.RenewLease.Call(s, fsm.Directory, &directory.LeaseRequest{
		Beat: directory.Beat{Host: id, Offer: model.Offer{Witnesses: []model.Endpoint{endpoint}}}, Status: model.HostStatus{Process: "p", Level: model.Level2},
	}))
	for _, group := range largeLayout.TorrentGroups() {
		tasks, err := torrent.Tasks.Call(s, group, &torrent.TasksRequest{Host: id})
		s.must(nil, err)
		for _, task := range tasks {
			if task.Kind != model.AuditTrial {
				report := model.WitnessReport{Seq: 1, Period: model.Period{FromMs: task.FromMs, ToMs: s.nowMs}, Final: true}
				report.Peers = []model.PeerObservation{{Addr: endpoint.Addr, Received: task.TakeBytes}}
				s.must(torrent.Witness.Call(s, group, &torrent.WitnessEvents{{Host: id, Witness: "w", InfoHash: task.InfoHash, Report: &report}}))
				continue
			}
			uploaded, factor := s.uploaded[task.Member], int64(1)
			if task.Member%cheatOneIn == 0 {
				factor = 3
			}
			for slot := range uploaded {
				if largeHash(task.Member, slot) == task.InfoHash {
					uploaded[slot] += factor * task.TakeBytes
				}
			}
			s.uploaded[task.Member] = uploaded
			report := model.TrialReport{Assignment: task.ID, Final: true, Requested: true, Dialled: true}
			s.must(torrent.Witness.Call(s, group, &torrent.WitnessEvents{{Host: id, Witness: "w", InfoHash: task.InfoHash, Trial: &report}}))
		}
	}
}

// BenchmarkLargeSite prints what each operation of planning and running trials costs in a round,
// once they are under way. It scores no window. Run it with -benchtime 8x.
func BenchmarkLargeSite(b *testing.B) {
	const warmUpRounds = 20
	policy := model.DefaultPolicy(intervalMs, intervalMs)
	s := newLargeSite(b, policy)
	planner := audit.Planner{Caller: s, Layout: largeLayout, Random: rand.New(rand.NewPCG(1, 2))}
	round, trials := 0, 0
	play := func() {
		s.nowMs += audit.PeriodMs(&policy)
		for _, group := range largeLayout.TorrentGroups() {
			s.must(torrent.Tick.Call(s, group, &torrent.TickRequest{Served: true}))
		}
		s.announce(round)
		for _, group := range largeLayout.TorrentGroups() {
			s.must(nil, (&pipeline.Courier{Caller: s, Shard: group}).Drain())
			s.must(torrent.Tick.Call(s, group, &torrent.TickRequest{}))
		}
		for id := range model.HostID(largeHosts) {
			s.runHost(1 + id)
		}
		assignments, err := planner.Run(s.nowMs)
		s.must(nil, err)
		round++
		trials += len(slices.DeleteFunc(assignments, func(a model.Assignment) bool { return a.Kind != model.AuditTrial }))
	}
	s.announce(0)
	s.nowMs += 2 * model.DayMs // so that the swarms are old, like most
	for range warmUpRounds {
		play()
	}
	trials = 0
	clear(s.costs)
	for b.Loop() {
		play()
	}
	rounds := round - warmUpRounds
	b.ReportMetric(float64(trials)/float64(rounds), "trials/round")
	for _, name := range slices.Sorted(maps.Keys(s.costs)) {
		c := s.costs[name]
		fmt.Printf("%s: %6d calls a round, %8v each, at most %8v, %7d bytes asked a round\n", name, c.calls/rounds,
			(c.total / time.Duration(c.calls)).Round(time.Microsecond), c.longest.Round(time.Microsecond), c.bytes/rounds)
	}
}
