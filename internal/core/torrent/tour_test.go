package torrent_test

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm/fsmtest"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// tour is a storm with a witness on a tour of eight pieces, which has room for six members.
type tour struct {
	storm
	model.Assignment
}

func newTour(s storm, id uint64) *tour {
	t := &tour{s, model.Assignment{
		ID: id, Kind: model.AuditPossession, InfoHash: hashOf(1), Host: model.HostID(id), Witness: "w", Addr: addrOf(5000 + int(id)),
		Period: model.Period{FromMs: s.nowMs, ToMs: s.nowMs + stormIntervalMs/3}, Shown: true, TakeBytes: 8 * terms.PieceLength,
	}}
	call(s.rig, torrent.Assign, torrent.Assignments{t.Assignment})
	call(s.rig, torrent.Witness, torrent.WitnessEvents{{
		Host: t.Host, Witness: "w", InfoHash: hashOf(1), Join: &model.WitnessJoin{Addr: t.Addr, Assignment: id},
	}})
	return t
}

// meets has a member announce half a copy down and some upload, and reports whether it is shown the witness.
func (t *tour) meets(member int, uploaded int64) bool {
	reply := t.says(member, terms.Size/2, uploaded)
	return slices.Contains(listed(&reply), t.Addr)
}

func (t *tour) stops() []netip.AddrPort {
	return call(t.rig, torrent.Tasks, torrent.TasksRequest{Host: t.Host})[0].Dial
}

// reports sends the session's only report, with a good piece from each of some members.
func (t *tour) reports(final bool, members ...int) {
	t.pass(1000)
	report := &model.WitnessReport{Seq: 1, Period: model.Period{FromMs: t.FromMs, ToMs: t.nowMs}, Final: final}
	for _, member := range members {
		report.Peers = append(report.Peers, model.PeerObservation{Addr: addrOf(member), Received: terms.PieceLength, Pieces: []uint32{3}, Checked: true})
	}
	call(t.rig, torrent.Witness, torrent.WitnessEvents{{Host: t.Host, Witness: "w", InfoHash: hashOf(1), Report: report}})
}

func TestTheAnnounceThatShowsASurplusBooksATour(t *testing.T) {
	v := newTour(newStorm(newRig(t, stormIntervalMs)), 1)
	want, pieces := v.shard.Snapshot(nil), v.shard.LazySnapshot()
	if v.meets(1, terms.Size/2) || !v.meets(2, terms.Size) || !v.meets(3, terms.Size) {
		t.Fatal("the witness is not shown to just the members with a surplus")
	}
	if !bytes.Equal(fsmtest.Join(nil, pieces), want) {
		t.Error("a booking changed an earlier snapshot")
	}
	v.restart()
	if stops := v.stops(); !slices.Equal(stops, []netip.AddrPort{addrOf(2), addrOf(3)}) || !v.meets(2, terms.Size) {
		t.Errorf("after a restart it dials %v", stops)
	}
	v.reports(false, 2)
	if stops := v.stops(); !slices.Equal(stops, []netip.AddrPort{addrOf(3)}) || v.meets(2, 2*terms.Size) {
		t.Errorf("after a good piece it dials %v", stops)
	}
	for member := 4; member <= 8; member++ {
		if booked := v.meets(member, terms.Size); booked != (member < 8) {
			t.Errorf("member %d is booked: %t", member, booked)
		}
	}
}

func TestAFreeDownloadLeavesAllUploadASurplus(t *testing.T) {
	v := newTour(newStorm(newRig(t, stormIntervalMs)), 1)
	a := seeder(1, 1)
	a.Left, a.Downloaded, a.Uploaded, a.Terms.DownPercent = terms.Size/2, terms.Size/2, terms.Size/4, 0
	v.mustAnnounce(a)
	if stops := v.stops(); len(stops) != 1 {
		t.Errorf("it dials %v", stops)
	}
}

func TestAMemberThatSendsNoPieceIsBookedOnEightTours(t *testing.T) {
	s := newStorm(newRig(t, stormIntervalMs))
	for id := uint64(1); id <= 9; id++ {
		v := newTour(s, id)
		if booked := v.meets(1, terms.Size); booked != (id <= 8) {
			t.Errorf("it is booked on tour %d: %t", id, booked)
		}
		v.reports(true)
	}
}

func TestAToursWordCountsOnlyForItsOwnMembers(t *testing.T) {
	v := newTour(newStorm(newRig(t, stormIntervalMs)), 1)
	v.meets(1, terms.Size)
	v.pass(stormIntervalMs / 2) // its report comes late
	v.reports(true, 1, 2)
	v.pass(4 * stormIntervalMs)
	seen := map[model.MemberID]evidence.Observation{}
	for _, in := range v.finalize() {
		for _, e := range in.Observations {
			seen[e.Member] = e
		}
	}
	if !seen[1].Tour || seen[1].TakeBytes != v.TakeBytes || !seen[2].Tour || seen[2].TakeBytes != 0 {
		t.Errorf("the windows have %+v", seen)
	}
}

// The piece would look like an excess.
func TestNoTrialBeginsWhileATourMayTakeFromItsMember(t *testing.T) {
	s := newStorm(newRig(t, stormIntervalMs))
	s.finish()
	v := newTour(s, 1)
	s.says(200, 0, 2*terms.Size)
	stands := func(member model.MemberID, number uint64) bool {
		return len(call(s.rig, torrent.Assign, torrent.Assignments{{
			ID: 100*uint64(member) + number, Kind: model.AuditTrial, InfoHash: hashOf(1), Member: member, Host: 7, Witness: "w", Shown: true,
			Number: number, Follows: number - 1, TakeBytes: 32, Period: model.Period{FromMs: s.nowMs, ToMs: s.nowMs + stormIntervalMs},
		}})) == 1
	}
	if stands(200, 1) || !stands(201, 1) {
		t.Error("a booked member is tried, or another is not")
	}
	if s.says(201, 0, 201*terms.Size/100); len(v.stops()) != 1 {
		t.Error("a member on trial is booked")
	}
	v.reports(true)
	if s.pass(stormIntervalMs / 3); !stands(200, 2) {
		t.Error("it is not tried after the tour")
	}
}

func TestArrivingMembersAreBookedWhileATourHasRoomToSpare(t *testing.T) {
	v := newTour(newStorm(newRig(t, stormIntervalMs)), 1)
	for n := range 6 {
		v.says(stormMembers+1+n, terms.Size, 0)
	}
	if early := len(v.stops()); early != 4 || !v.meets(1, terms.Size) {
		t.Errorf("%d are booked as they arrive, and one with a surplus must still fit", early)
	}
}

func TestAProbeThatCannotExplainAClaimIsRepeated(t *testing.T) {
	for received, repeated := range map[int64]bool{16 << 10: true, 1 << 30: false} {
		s := newStorm(newRig(t, stormIntervalMs))
		s.finish()
		probe := model.Assignment{
			ID: 1, Kind: model.AuditProbe, InfoHash: hashOf(1), Member: stormMembers, Host: 1, Witness: "w", Addr: addrOf(5000),
			Period: model.Period{FromMs: s.nowMs, ToMs: s.nowMs + stormIntervalMs/4}, Shown: true, TakeBytes: 1 << 30,
		}
		call(s.rig, torrent.Assign, torrent.Assignments{probe})
		s.pass(10_000)
		call(s.rig, torrent.Witness, torrent.WitnessEvents{
			{Host: 1, Witness: "w", InfoHash: hashOf(1), Join: &model.WitnessJoin{Addr: probe.Addr, Assignment: 1}},
			{Host: 1, Witness: "w", InfoHash: hashOf(1), Report: &model.WitnessReport{
				Seq: 1, Period: model.Period{FromMs: probe.FromMs, ToMs: s.nowMs}, Final: true,
				Peers: []model.PeerObservation{{Addr: addrOf(stormMembers), Received: received, UnchokedMs: 5000}},
			}},
		})
		s.pass(1000)
		s.restart()
		unprobed := call(s.rig, torrent.Survey, torrent.SurveyRequest{Witnesses: stormMembers, StormsOnly: true}).Unprobed
		if slices.ContainsFunc(unprobed, func(c torrent.Candidate) bool { return c.Member == stormMembers }) != repeated {
			t.Errorf("after %d bytes, a repeat is not %t", received, repeated)
		}
	}
}

func TestAStormIsTouredOnlyIfItBeganAtLevel3(t *testing.T) {
	for _, level := range []model.Level{model.Level2, model.Level3} {
		r := newRig(t, stormIntervalMs)
		if level == model.Level2 {
			r.policy = model.SecondLevelPolicy(stormIntervalMs, stormIntervalMs)
			r.shard = torrent.New(group, layout, r.policy, &r.archive)
			r.pass(0)
		}
		s := newStorm(r)
		s.says(1, terms.Size/2, terms.Size)
		r.policy.Level, r.policy.Revision = model.Level3, r.policy.Revision+1
		call(r, torrent.SetPolicy, r.policy)
		r.restart()
		r.pass(4 * stormIntervalMs)
		if got := r.finalize()[0].Storm.Toured; got != (level == model.Level3) {
			t.Errorf("begun at level %d, it is toured: %t", level, got)
		}
	}
}

// Its machine was down, and delivers its spool long after the tour.
func TestAToursLateReportCountsForItsMembers(t *testing.T) {
	v := newTour(newStorm(newRig(t, stormIntervalMs)), 1)
	v.meets(1, terms.Size)
	for range 10 {
		v.pass(stormIntervalMs)
		v.finalize()
	}
	v.restart()
	v.reports(true, 1, 2)
	v.pass(4 * stormIntervalMs)
	takes := map[model.MemberID]int64{}
	for _, in := range v.finalize() {
		for _, e := range in.Observations {
			takes[e.Member] = e.TakeBytes
		}
	}
	if other, seen := takes[2]; takes[1] != v.TakeBytes || other != 0 || !seen {
		t.Errorf("the takes are %v", takes)
	}
}

func TestAMemberIsShownATourInItsOwnAddressFamily(t *testing.T) {
	s := newStorm(newRig(t, stormIntervalMs))
	newTour(s, 1)
	v, addr6 := newTour(s, 2), netip.MustParseAddrPort("[2001:db8::5]:5002")
	again := torrent.WitnessEvents{{Host: v.Host, Witness: "w", InfoHash: hashOf(1), Join: &model.WitnessJoin{Addr: addr6, Assignment: v.ID}}}
	call(s.rig, torrent.Witness, again)
	v.restart()
	for member := 1; member <= 4; member++ {
		a := seeder(1, member)
		a.Addr, a.Uploaded, a.NumWant = netip.MustParseAddrPort(fmt.Sprintf("[2001:db8:%d::1]:6881", member)), 2*terms.Size, 50
		a.PeerID[0]++ // a peer that has no other address
		v.mustAnnounce(a)
		a.Event, a.Uploaded = model.EventNone, 4*terms.Size
		if reply := v.mustAnnounce(a); !slices.Contains(listed(&reply), addr6) || slices.Contains(listed(&reply), v.Addr) {
			t.Errorf("member %d is shown %v", member, listed(&reply))
		}
	}
	var shown []netip.AddrPort
	for member := 5; member <= 12; member++ {
		reply := v.says(member, terms.Size/2, terms.Size)
		shown = append(shown, listed(&reply)...)
	}
	if !slices.Contains(shown, v.Addr) || slices.Contains(shown, addr6) {
		t.Errorf("members on IPv4 are shown %v", shown)
	}
	v.reports(true)
	want := v.shard.Snapshot(nil)
	if call(s.rig, torrent.Witness, again); !bytes.Equal(v.shard.Snapshot(nil), want) {
		t.Error("a late copy of the second join changed the shard")
	}
}
