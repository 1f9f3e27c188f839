package torrent_test

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm/fsmtest"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

const stormIntervalMs, stormMembers = 1800_000, 600

// storm is a rig in which stormMembers have just begun to download one torrent.
type storm struct{ *rig }

func newStorm(r *rig) storm {
	s := storm{r}
	for member := 1; member <= stormMembers; member++ {
		r.nowMs++
		s.says(member, terms.Size, 0)
	}
	return s
}

func (s storm) says(member int, left, uploaded int64) model.AnnounceReply {
	a := seeder(1, member)
	a.Left, a.Downloaded, a.Uploaded, a.NumWant = left, terms.Size-left, uploaded, model.NumWantMax
	return s.mustAnnounce(a)
}

func (s storm) shown(member int, left int64) []netip.AddrPort {
	reply := s.says(member, left, 0)
	return slices.SortedFunc(slices.Values(listed(&reply)), netip.AddrPort.Compare)
}

// finish has everyone complete, member n with a claim of n hundredths of a copy, and lets the traffic die down.
func (s storm) finish() {
	for range 4 {
		s.pass(stormIntervalMs / 6)
		for member := 1; member <= stormMembers; member++ {
			s.says(member, 0, int64(member)*terms.Size/100)
		}
	}
}

func TestAStormListsOnlyNeighboursAndRecordsThemOnce(t *testing.T) {
	s := newStorm(newRig(t, stormIntervalMs))
	shown := map[model.MemberID][]netip.AddrPort{}
	for member := 1; member <= stormMembers; member++ {
		shown[model.MemberID(member)] = s.shown(member, terms.Size)
	}
	s.restart()
	again := seeder(1, 300)
	again.PeerID[0], again.Left, again.NumWant = again.PeerID[0]+1, terms.Size, model.NumWantMax
	if reply := s.mustAnnounce(again); len(listed(&reply)) != len(shown[300]) || !slices.Equal(s.shown(300, terms.Size), shown[300]) {
		t.Error("a restart or a new peer id changed a member's neighbours")
	}

	s.finish()
	var records []*evidence.Storm
	for range 6 {
		s.pass(stormIntervalMs)
		s.says(1, 0, s.nowMs)
		for _, in := range s.finalize() {
			if in.Storm != nil && !in.Storm.Pending() {
				records = append(records, in.Storm)
			}
		}
	}
	if len(records) != 1 || len(records[0].Members) != stormMembers {
		t.Fatalf("%d windows had a record", len(records))
	}
	record, paired := records[0], map[model.MemberID][]netip.AddrPort{}
	for _, pair := range record.Pairs {
		a, b := record.Members[pair[0]], record.Members[pair[1]]
		paired[a], paired[b] = append(paired[a], addrOf(int(b))), append(paired[b], addrOf(int(a)))
	}
	for member, addrs := range shown {
		slices.SortFunc(paired[member], netip.AddrPort.Compare)
		if len(addrs) < 11 || len(addrs) > 50 || !slices.Equal(addrs, paired[member]) {
			t.Fatalf("member %d was shown %v, and is recorded with %v", member, addrs, paired[member])
		}
	}
}

func TestAStormsIntervalIsShortWhileAMemberOrANeighbourDownloads(t *testing.T) {
	s := newStorm(newRig(t, stormIntervalMs))
	short := func(reply model.AnnounceReply) bool { return reply.IntervalSec >= 270 && reply.IntervalSec <= 330 }
	if !short(s.says(5, terms.Size, 0)) || !short(s.says(5, 0, 0)) {
		t.Error("a leecher, or a seeder among leechers, got a long interval")
	}
	s.finish()
	if reply := s.says(5, 0, 5*terms.Size/100); reply.IntervalSec < 1620 || len(listed(&reply)) != 0 {
		t.Errorf("a seeder among seeders got %+v", reply)
	}
}

func TestOnlyAStalledLeecherGetsMoreNeighbours(t *testing.T) {
	s := newStorm(newRig(t, stormIntervalMs))
	const stalled = 1
	before := len(s.shown(stalled, terms.Size))
	s.pass(stormIntervalMs / 10)
	var total [2]int
	for pass := range total {
		for member := 2; member <= stormMembers; member++ {
			total[pass] += len(s.shown(member, terms.Size/2))
		}
		if after := len(s.shown(stalled, terms.Size)); after != before+2 {
			t.Errorf("it had %d neighbours and has %d", before, after)
		}
	}
	if total[1] != total[0]+2 {
		t.Errorf("the others' lists went from %d to %d", total[0], total[1])
	}
}

func TestAStormGoesBackToPlainLists(t *testing.T) {
	s := newStorm(newRig(t, stormIntervalMs))
	for range 10 {
		s.finish()
		s.pass(stormIntervalMs / 3)
		s.says(1, 0, s.nowMs)
		s.finalize()
	}
	if got := len(s.shown(stormMembers+1, terms.Size)); got != model.NumWantMax {
		t.Errorf("a late leecher was shown %d peers", got)
	}
}

func TestFeatureLevel1HasNoNeighbours(t *testing.T) {
	if got := len(newStorm(newFirstLevelRig(t)).shown(1, terms.Size)); got != model.NumWantMax {
		t.Errorf("a leecher was shown %d peers", got)
	}
}

func TestAStormIsAuditedInBulkOnceItIsCalm(t *testing.T) {
	s := newStorm(newRig(t, stormIntervalMs))
	survey := func() torrent.SurveyReply { return call(s.rig, torrent.Survey, torrent.SurveyRequest{Witnesses: 2}) }
	s.says(1, 0, terms.Size)
	if reply := survey(); len(reply.Unprobed)+len(reply.Untried)+len(reply.Crowds) != 0 {
		t.Fatalf("during the downloads the survey has %+v", reply)
	}
	s.finish()
	reply := survey()
	if len(reply.Unprobed) != 2 || reply.Unprobed[0].Member != stormMembers || len(reply.Untried) != stormMembers-6 || reply.Untried[0] != stormMembers-2 {
		t.Fatalf("to probe %+v, and %d to try", reply.Unprobed, len(reply.Untried))
	}

	witness := netip.MustParseAddrPort("198.18.0.1:7000")
	probe := model.Assignment{
		ID: 1, Kind: model.AuditProbe, InfoHash: hashOf(1), Member: stormMembers, Host: 1, Witness: "w", Addr: witness,
		Period: model.Period{FromMs: s.nowMs, ToMs: s.nowMs + stormIntervalMs/4}, Shown: true, TakeBytes: 32 << 20,
	}
	call(s.rig, torrent.Assign, torrent.Assignments{probe})
	event := model.WitnessEvent{Host: 1, Witness: "w", InfoHash: hashOf(1), Join: &model.WitnessJoin{Addr: witness, Assignment: 1}}
	call(s.rig, torrent.Witness, []model.WitnessEvent{event})
	if answer := s.says(stormMembers, 0, 6*terms.Size); !slices.Equal(listed(&answer), []netip.AddrPort{witness}) || survey().Unprobed[0].Member == stormMembers {
		t.Fatalf("the probed member was shown %v", listed(&answer))
	}
	s.pass(10_000)
	event.Join, event.Report = nil, &model.WitnessReport{
		Seq: 1, Period: model.Period{FromMs: probe.FromMs, ToMs: s.nowMs}, Final: true,
		Peers: []model.PeerObservation{{Addr: addrOf(stormMembers), Received: 8 << 20, UnchokedMs: 5000}},
	}
	call(s.rig, torrent.Witness, []model.WitnessEvent{event})
	s.pass(1000)
	probe.ID, probe.Member = 2, stormMembers-1
	if held := call(s.rig, torrent.Assign, torrent.Assignments{probe}); len(held) != 1 {
		t.Error("a probe that has ended still keeps its witness")
	}
	s.pass(6 * stormIntervalMs)
	var trials []evidence.Trial
	for _, in := range s.finalize() {
		trials = append(trials, in.Trials...)
	}
	if len(trials) != 1 || trials[0].Member != stormMembers || trials[0].Received != 8<<20 || trials[0].UnchokedMs != 5000 {
		t.Errorf("the windows have %+v", trials)
	}
}

func TestAStormSnapshotIgnoresLaterAnnouncesAndSeals(t *testing.T) {
	s := newStorm(newRig(t, stormIntervalMs))
	want, pieces := s.shard.Snapshot(nil), s.shard.LazySnapshot()
	s.says(stormMembers+1, terms.Size, 0)
	s.finish()
	s.pass(4 * stormIntervalMs)
	s.finalize()
	if !bytes.Equal(fsmtest.Join(nil, pieces), want) {
		t.Error("the snapshot changed")
	}
	s.restart()
}

func TestPeerIDsOfAFewMembersMakeNoStorm(t *testing.T) {
	const seeders = 30
	s := storm{newRig(t, stormIntervalMs)}
	for member := 1; member <= seeders; member++ {
		s.says(member, 0, 0)
	}
	for _, event := range []model.Event{model.EventStarted, model.EventStopped} {
		for n := range 128 {
			a := seeder(1, 100+n%2)
			a.Left, a.Event, a.PeerID[0], a.PeerID[1] = terms.Size, event, 'x', byte(n)
			a.Addr = netip.AddrPortFrom(a.Addr.Addr(), uint16(20_000+n))
			s.mustAnnounce(a)
		}
	}
	if shown := s.shown(200, terms.Size); len(shown) != seeders {
		t.Errorf("a leecher is shown %d of %d seeders", len(shown), seeders)
	}
}

// A bridge registers no size until it can read the torrent's row.
func TestAStormFollowsACorrectedSize(t *testing.T) {
	var records [3][]evidence.Progress
	for i, firstSize := range []int64{terms.Size, 1, 0} {
		s := storm{newRig(t, stormIntervalMs)}
		for member := 1; member <= stormMembers; member++ {
			a := seeder(1, member)
			a.Left, a.Terms.Size, a.Terms.PieceLength = terms.Size, firstSize, model.UnknownShape.PieceLength
			s.mustAnnounce(a)
		}
		s.finish()
		for range 6 {
			s.pass(stormIntervalMs)
			s.says(1, 0, s.nowMs)
			for _, in := range s.finalize() {
				if in.Storm != nil {
					records[i] = append(records[i], in.Storm.Progress...)
				}
			}
		}
	}
	if len(records[0]) == 0 || !slices.Equal(records[0], records[1]) || !slices.Equal(records[0], records[2]) {
		t.Errorf("the records of %d, %d and %d samples differ", len(records[0]), len(records[1]), len(records[2]))
	}
}
