package audit_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/audit"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

const (
	intervalMs  = 1800_000
	pieceLength = 1 << 20
)

var layout = fsm.Layout{TorrentShards: 2, MemberShards: 1}

// site is a cluster in memory whose members all seed every torrent. What the
// planner achieves against cheats is tested in simulation, by package evaluate.
type site struct {
	*testing.T
	groups   map[fsm.Group]fsm.StateMachine
	down     fsm.Group
	policy   model.Policy
	nowMs    int64
	planner  audit.Planner
	members  int
	torrents int
	hosts    []model.HostID // those that send heartbeats
	// edit, if set, changes each announce.
	edit func(*model.Announce)
	// choking is set if members send witnesses nothing.
	choking bool
}

func addrOf(id model.MemberID) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(id)}), 1)
}

func hashOf(n int) model.InfoHash { return model.InfoHash{byte(n), 1} }

// privacyOf leaves the private flag out of the second torrent.
func privacyOf(n int) directory.Privacy {
	if n == 1 {
		return directory.Public
	}
	return directory.Private
}

// newSite uploads the file of every torrent but the first.
func newSite(t *testing.T, members, torrents int) *site {
	s := &site{
		T: t, groups: map[fsm.Group]fsm.StateMachine{}, policy: model.DefaultPolicy(intervalMs, intervalMs),
		nowMs: 20_000 * model.DayMs, members: members, torrents: torrents,
	}
	s.planner = audit.Planner{Caller: s, Layout: layout, Random: rand.New(rand.NewPCG(1, 2))}
	for _, group := range layout.Groups()[1:] {
		s.groups[group] = pipeline.StateMachines(layout, s.policy)(group, new(fsm.MemoryArchive))
	}
	rows := directory.Rows{Torrents: []directory.TorrentRow{{InfoHash: hashOf(0), Size: 1 << 30, PieceLength: pieceLength}}}
	for id := 1; id <= members; id++ {
		rows.Members = append(rows.Members, directory.MemberRow{ID: model.MemberID(id), Passkey: model.Passkey(fmt.Appendf(nil, "%032d", id))})
	}
	s.must(directory.Import(s, directory.Act{}, &rows))
	for n := 1; n < torrents; n++ {
		s.must(directory.PutFile.Do(s, directory.Act{}, &directory.File{InfoHash: hashOf(n), Size: 1 << 30, PieceLength: pieceLength, Privacy: privacyOf(n)}))
	}
	for id := model.HostID(1); id <= 3; id++ {
		s.addHost(id)
	}
	return s
}

func (s *site) directory() *directory.Directory {
	d, _ := s.groups[fsm.Directory].(*directory.Directory)
	return d
}

func (s *site) addHost(id model.HostID) {
	s.must(directory.AddHost.Do(s, directory.Act{}, &directory.Credential{Name: fmt.Sprint("m", id), Hash: directory.SecretHash{byte(id)}}))
	s.hosts = append(s.hosts, id)
}

func (s *site) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *site) Propose(group fsm.Group, command []byte) ([]byte, error) {
	return bytes.Clone(s.groups[group].Apply(fsm.Stamp{AtMs: s.nowMs}, command, true)), nil
}

func (s *site) Query(group fsm.Group, query []byte) ([]byte, error) {
	if group == s.down && group != fsm.Roster {
		return nil, fsm.ErrUnavailable
	}
	return s.groups[group].Query(query), nil
}

func (s *site) order(order directory.Order) {
	order.ToMs = 20 * model.DayMs
	s.must(directory.OrderAudit.Do(s, directory.Act{}, &order))
}

// round lets everyone announce, and plans.
func (s *site) round() ([]model.Assignment, error) {
	s.nowMs += audit.PeriodMs(&s.policy)
	for _, group := range layout.TorrentGroups() {
		_, err := torrent.Tick.Call(s, group, &torrent.TickRequest{Served: true})
		s.must(err)
	}
	for _, id := range s.hosts {
		beat := directory.Beat{Host: id}
		for i := range uint16(16) {
			addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, 0, byte(id)}), 7000+i)
			beat.Offer.Witnesses = append(beat.Offer.Witnesses, model.Endpoint{Name: fmt.Sprint("w", i), Addr: addr})
		}
		_, err := directory.RenewLease.Call(s, fsm.Directory, &directory.LeaseRequest{Beat: beat, Status: model.HostStatus{Process: "p", Level: model.Level2}})
		s.must(err)
	}
	for n := range s.torrents {
		for id := 1; id <= s.members; id++ {
			a := model.Announce{Member: model.MemberID(id), InfoHash: hashOf(n), Addr: addrOf(model.MemberID(id)), Terms: model.Terms{DownPercent: 100}}
			if s.edit != nil {
				s.edit(&a)
			}
			_, _ = s.Propose(layout.TorrentGroup(a.InfoHash), torrent.AppendAnnounce(nil, &a))
		}
	}
	for _, group := range layout.TorrentGroups() {
		s.must((&pipeline.Courier{Caller: s, Shard: group}).Drain())
	}
	return s.planner.Run(s.nowMs)
}

// rounds also plays the witnesses, each of which takes all that it may at once. Trials go missing.
func (s *site) rounds(count int) (all []model.Assignment) {
	for range count {
		assignments, err := s.round()
		s.must(err)
		for _, a := range assignments {
			if a.Kind == model.AuditTrial {
				continue
			}
			seen := model.PeerObservation{Addr: addrOf(max(1, a.Member)), Received: a.TakeBytes}
			if s.choking {
				seen.Received = 0
			}
			join := model.WitnessEvent{Host: a.Host, Witness: a.Witness, InfoHash: a.InfoHash}
			report := join
			join.Join = &model.WitnessJoin{PeerID: model.PeerID(fmt.Appendf(nil, "%020d", a.ID)), Addr: a.Addr, Assignment: a.ID}
			report.Report = &model.WitnessReport{Seq: 1, Period: model.Period{FromMs: s.nowMs, ToMs: s.nowMs + 1}, Final: true, Peers: []model.PeerObservation{seen}}
			_, err := torrent.Witness.Call(s, layout.TorrentGroup(a.InfoHash), &torrent.WitnessEvents{join, report})
			s.must(err)
		}
		all = append(all, assignments...)
	}
	return all
}

// The judge's odds are fair only if the draw is uniform, and the bar is low only if hosts take turns.
func TestTrialsAreNumberedDrawnEvenlyAndOnlyOnPrivateTorrents(t *testing.T) {
	s := newSite(t, 1, 22)
	s.order(directory.Order{Member: 1})
	var numbers []uint64
	sizes, hosts := map[int64]int{}, map[model.HostID]int{}
	for _, a := range s.rounds(1500) {
		if a.Kind != model.AuditTrial {
			continue
		}
		if a.InfoHash == hashOf(0) || a.InfoHash == hashOf(1) || a.Passkey != new(model.Passkey(fmt.Appendf(nil, "%032d", 1))).Tag() {
			t.Fatalf("assigned %+v", a)
		}
		numbers = append(numbers, a.Number)
		sizes[a.TakeBytes]++
		hosts[a.Host]++
	}
	slices.Sort(numbers)
	trials := len(numbers)
	if trials < 2000 || len(slices.Compact(numbers)) != trials || numbers[trials-1] != uint64(trials) || hosts[1] > trials/3+1 || hosts[1] < trials/3 {
		t.Fatalf("%d trials are numbered up to %d, on hosts %v", trials, numbers[trials-1], hosts)
	}
	for size := int64(32); size <= 16384; size *= 2 {
		if share := float64(sizes[size]) / float64(trials); share < 0.08 || share > 0.12 {
			t.Errorf("%d bytes were drawn in %.3f of the trials", size, share)
		}
	}
}

func TestMembersWhoClaimUploadAreTriedTwiceADay(t *testing.T) {
	const days = 5
	s := newSite(t, 2, 8)
	s.edit = func(a *model.Announce) {
		if a.Member == 1 && a.InfoHash == hashOf(0) {
			a.Uploaded = s.nowMs / 10
		}
	}
	trials := map[model.MemberID]int{}
	for _, a := range s.rounds(days * 48 * 4) {
		if a.Kind == model.AuditTrial {
			trials[a.Member]++
		}
	}
	if trials[1] != 2*days || trials[2] != 0 {
		t.Errorf("trials by member: %v", trials)
	}
}

func TestEachFreeDownloaderIsAskedForOnePiece(t *testing.T) {
	s := newSite(t, 6, 3)
	var done int64
	s.edit = func(a *model.Announce) {
		if a.InfoHash == hashOf(2) && a.Member <= 4 {
			done += pieceLength
			a.Left, a.Terms.DownPercent = 1<<29-done, model.Percent(a.Member%2*100) // from half on, one piece proves it all
			a.Terms.Size, a.Terms.PieceLength = 1<<30, pieceLength
		}
	}
	var sampled []model.MemberID
	for _, a := range s.rounds(40) {
		if a.Kind == model.AuditPossession && a.TakeBytes == pieceLength {
			sampled = append(sampled, a.Member)
		}
	}
	slices.Sort(sampled)
	if !slices.Equal(sampled, []model.MemberID{2, 4}) {
		t.Errorf("sampled %v", sampled)
	}
}

// Version 1 replaced each watcher that had finished, for as long as the order stood, and counted
// all of that against the other audits.
func TestAnOrderedWatcherTakesItsShareOnceAndStarvesNothing(t *testing.T) {
	const watchers, shareBytes = 40, 128 * pieceLength // more than twice the budget
	s := newSite(t, 10, 6)
	s.order(directory.Order{InfoHash: hashOf(1), Witnesses: watchers})
	var watchedBytes, others int64
	for round := range 6 * 48 * 4 {
		for _, a := range s.rounds(1) {
			if a.Kind == model.AuditWatch {
				watchedBytes += a.TakeBytes
			} else if round > 0 && round < 48*4/2 {
				others++
			}
		}
	}
	if watchedBytes != watchers*shareBytes || others < 10 {
		t.Errorf("watchers took %d shares, and %d other audits ran in the half day after", watchedBytes/shareBytes, others)
	}
}

// With no downloads at all the budget is its floor, of which random audits get 5%.
func TestRandomAuditsReachEveryoneWithinTheirShare(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const days, shareBytesPerDay = 10, (2 << 30) / 20
	s := newSite(t, 20, 30)
	var takenBytes int64
	audited := map[model.MemberID]bool{}
	for _, a := range s.rounds(days * 48 * 4) {
		audited[a.Member] = true
		takenBytes += a.TakeBytes
	}
	if takenBytes < days*shareBytesPerDay*3/4 || takenBytes > days*shareBytesPerDay*5/4 || len(audited) != s.members {
		t.Errorf("%d members were audited with %d bytes a day", len(audited), takenBytes/days)
	}
}

func TestOrderedWatchersComeBeforeTheReleaseAndOnlyOnce(t *testing.T) {
	s := newSite(t, 0, 2)
	s.order(directory.Order{InfoHash: hashOf(1), Witnesses: 5})
	first, err := s.round()
	s.must(err)
	second, err := s.round()
	s.must(err)
	if len(first) != 5 || first[0].Kind != model.AuditWatch || len(second) != 0 {
		t.Errorf("assigned %+v and then %+v", first, second)
	}
}

func TestOnlyLiveHostsAreAssigned(t *testing.T) {
	s := newSite(t, 1, 10)
	s.order(directory.Order{Member: 1})
	s.rounds(1)
	s.must(directory.RevokeHost.Do(s, directory.Act{}, &directory.HostNote{Host: 1, Reason: "stolen"}))
	s.hosts = []model.HostID{3}
	assignments := s.rounds(20)
	for _, a := range assignments {
		if a.Host != 3 {
			t.Errorf("machine %d was assigned", a.Host)
		}
	}
	s.hosts = nil
	if idle := s.rounds(20); len(assignments) == 0 || len(idle) > 0 {
		t.Errorf("%d assignments with one machine, and %d with none", len(assignments), len(idle))
	}
}

func TestAShardThatIsDownStopsOnlyItsOwnAudits(t *testing.T) {
	s := newSite(t, 1, 10)
	s.order(directory.Order{Member: 1})
	s.down = layout.TorrentGroups()[0]
	assignments, err := s.round()
	if !errors.Is(err, fsm.ErrUnavailable) || len(assignments) == 0 {
		t.Errorf("%d assignments, error %v", len(assignments), err)
	}
}
