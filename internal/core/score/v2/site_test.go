package v2_test

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/offline/backtest"
	"github.com/lanternhold/lanternhold/internal/trace"
)

const (
	minute  = 60_000
	hour    = 60 * minute
	day     = model.DayMs
	startMs = 1_799_020_800_000

	mB = 1 << 20
	gB = 1 << 30

	seeder  model.MemberID = 1
	leecher model.MemberID = 2
	cheat   model.MemberID = 3
)

// site writes a trace by hand, and plays it through the whole product. Times count from startMs.
type site struct {
	t        *testing.T
	lines    []trace.Line
	members  map[model.MemberID]bool
	serial   uint64
	results  map[model.MemberID]backtest.Result
	verdicts map[model.MemberID][]judge.Verdict
	denied   map[model.HostID]int64
	// releasedAgeMs is the longest that any of a member's released bytes were held.
	releasedAgeMs map[model.MemberID]int64
	// files are registered before the trace is played.
	files []directory.File
}

func newSite(t *testing.T) *site {
	t.Parallel()
	return &site{t: t, members: map[model.MemberID]bool{}, denied: map[model.HostID]int64{}, releasedAgeMs: map[model.MemberID]int64{}}
}

type swarm struct {
	*site
	trace.Torrent
}

func (s *site) swarm(size int64, freeleech bool) *swarm {
	s.serial++
	torrent := trace.Torrent{Size: size, PieceLength: 16 * mB, Freeleech: freeleech}
	copy(torrent.InfoHash[:], fmt.Sprint(s.serial))
	s.lines = append(s.lines, trace.Line{Type: trace.TypeTorrent, Torrent: torrent})
	return &swarm{s, torrent}
}

func addressOf(member model.MemberID) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 51, byte(member >> 8), byte(member)}), 6881)
}

// client is one run of a member's client in a swarm.
type client struct {
	*swarm
	model.Announce
}

func (s *swarm) start(member model.MemberID, atMs, left int64) *client {
	if !s.members[member] {
		s.members[member], s.lines = true, append(s.lines, trace.Line{Type: trace.TypeMember, Member: trace.Member{ID: member}})
	}
	s.serial++
	c := &client{s, model.Announce{Member: member, InfoHash: s.InfoHash, Addr: addressOf(member)}}
	copy(c.PeerID[:], fmt.Sprint(s.serial))
	return c.announce(atMs, model.EventStarted, 0, 0, left)
}

func (c *client) announce(atMs int64, event model.Event, uploaded, downloaded, left int64) *client {
	c.Event, c.Uploaded, c.Downloaded, c.Left = event, uploaded, downloaded, left
	c.lines = append(c.lines, trace.Line{Type: trace.TypeAnnounce, AtMs: startMs + atMs, Announce: c.Announce})
	return c
}

// upload has a member seed for 25 minutes.
func (s *swarm) upload(member model.MemberID, atMs, bytes int64) {
	s.start(member, atMs, 0).announce(atMs+25*minute, model.EventStopped, bytes, 0, 0)
}

// download has a member's left fall by a whole copy meanwhile, of which it reports some.
func (s *swarm) download(member model.MemberID, atMs, reported int64) {
	s.start(member, atMs+minute, s.Size).announce(atMs+20*minute, model.EventStopped, 0, reported, 0)
}

// trade has a member send one copy of a new torrent to a new leecher.
func (s *site) trade(member model.MemberID, atMs, size int64) *swarm {
	sw := s.swarm(size, false)
	sw.upload(member, atMs, size)
	sw.download(model.MemberID(1000+s.serial), atMs, size)
	return sw
}

// visit is one witness's session.
type visit struct {
	*swarm
	event model.WitnessEvent
	seq   uint64
	atMs  int64
}

// assign sends a witness to take bytes from a member, or from anyone. With a take of zero, it goes unasked.
func (s *swarm) assign(host model.HostID, member model.MemberID, atMs, take int64) *visit {
	s.serial++
	v := &visit{swarm: s, event: model.WitnessEvent{Host: host, Witness: fmt.Sprint("w", s.serial), InfoHash: s.InfoHash}, atMs: startMs + atMs}
	join := model.WitnessJoin{Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{203, 0, 113, byte(host)}), 7100)}
	if take > 0 {
		a := &model.Assignment{
			ID: s.serial, Kind: model.AuditWatch, InfoHash: s.InfoHash, Member: member, Host: host, Witness: v.event.Witness, Addr: join.Addr,
			Period: model.Period{FromMs: v.atMs, ToMs: v.atMs + 20*minute}, Shown: true, ShownPercent: 100, TakeBytes: take,
		}
		join.Assignment = a.ID
		if member != 0 {
			a.Kind = model.AuditServing
		}
		s.lines = append(s.lines, trace.Line{Type: trace.TypeAssignment, AtMs: v.atMs, Assignment: a})
	}
	event := v.event
	event.Join = &join
	s.lines = append(s.lines, trace.Line{Type: trace.TypeWitnessJoin, AtMs: v.atMs, Witness: event})
	return v
}

// report covers the next five minutes.
func (v *visit) report(final bool, peers ...model.PeerObservation) *visit {
	v.seq, v.atMs = v.seq+1, v.atMs+5*minute
	event := v.event
	event.Report = &model.WitnessReport{Seq: v.seq, Period: model.Period{FromMs: v.atMs - 5*minute, ToMs: v.atMs}, Final: final, Peers: peers}
	v.lines = append(v.lines, trace.Line{Type: trace.TypeWitnessReport, AtMs: v.atMs, Witness: event})
	return v
}

// sent says that a member sent bytes, among them these good pieces.
func sent(member model.MemberID, bytes int64, pieces ...uint32) model.PeerObservation {
	return model.PeerObservation{Addr: addressOf(member), Received: bytes, Pieces: pieces, Checked: true, WantedMs: -1, UnchokedMs: -1}
}

// vouched says that a member sent bytes, all good.
func vouched(member model.MemberID, bytes int64) model.PeerObservation {
	return model.PeerObservation{Addr: addressOf(member), Received: bytes, WantedMs: -1, UnchokedMs: -1}
}

// play lets every deadline pass.
func (s *site) play() {
	s.t.Helper()
	s.results, s.verdicts = map[model.MemberID]backtest.Result{}, map[model.MemberID][]judge.Verdict{}
	engine, err := backtest.New(backtest.Options{WindowMs: 30 * minute, IntervalMs: 30 * minute, OnStep: func(step *ledger.StoredStep) {
		for _, host := range step.Finding.Hosts {
			s.denied[host.Host] += host.Denied
		}
		for _, release := range step.Finding.Releases {
			s.releasedAgeMs[step.Member] = max(s.releasedAgeMs[step.Member], release.AgeMs)
		}
		if step.Outcome.HasVerdict {
			s.verdicts[step.Member] = append(s.verdicts[step.Member], step.Outcome.Verdict)
		}
	}})
	for i := 0; i < len(s.files) && err == nil; i++ {
		err = directory.PutFile.Do(engine.Caller(), directory.Act{}, &s.files[i])
	}
	slices.SortStableFunc(s.lines, func(a, b trace.Line) int { return cmp.Compare(a.AtMs, b.AtMs) })
	for i := 0; i < len(s.lines) && err == nil; i++ {
		err = engine.Feed(&s.lines[i])
	}
	if err != nil {
		s.t.Fatal(err)
	}
	results, err := engine.Finish()
	if err != nil {
		s.t.Fatal(err)
	}
	for _, result := range results {
		s.results[result.Member] = result
	}
}

// wantCredit checks a member's credit as a percentage of its claims.
func (s *site) wantCredit(member model.MemberID, least, most float64) {
	s.t.Helper()
	r := s.results[member]
	if percent := 100 * float64(r.Credited) / float64(r.Claimed); !(percent >= least && percent <= most) {
		s.t.Errorf("member %d has %.2f%% credited, want %v to %v: %+v", member, percent, least, most, r)
	}
}

func (s *site) wantStanding(member model.MemberID, want judge.Standing) {
	s.t.Helper()
	if r := s.results[member]; r.Standing != want {
		s.t.Errorf("member %d is %s, want %s: %+v", member, r.Standing, want, r)
	}
}

// wantNothingMinted checks that all credit together is within the slack and the allowance of
// what was charged and assigned.
func (s *site) wantNothingMinted(assigned int64) {
	s.t.Helper()
	var credited, charged float64
	for _, r := range s.results {
		credited, charged = credited+float64(r.Credited), charged+float64(r.Downloaded)
	}
	backed := 1.02*charged + float64(assigned)
	if allowed := backed + min(backed/10, float64(len(s.results))*10*gB); credited > allowed {
		s.t.Errorf("%.1f GiB is credited for %.1f charged and %.1f assigned", credited/gB, charged/gB, float64(assigned)/gB)
	}
}
