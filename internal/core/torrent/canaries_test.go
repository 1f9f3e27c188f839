package torrent_test

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/canary"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// offerCanaries has machine n offer 64 ports at 198.18.0.n.
func (r *rig) offerCanaries(machines byte) {
	for n := range machines {
		ports := model.CanaryPorts{Host: model.HostID(n + 1), Seed: uint64(r.nowMs)}
		for port := range uint16(64) {
			ports.Endpoints = append(ports.Endpoints, netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, 0, n + 1}), 7000+port))
		}
		call(r, torrent.OfferCanaryPorts, ports)
	}
}

func (r *rig) canariesFor(a *model.Announce) (endpoints []netip.AddrPort) {
	for entry := range slices.Chunk(r.mustAnnounce(a).Peers4, 6) {
		if entry[0] == 198 {
			endpoints = append(endpoints, netip.AddrPortFrom(netip.AddrFrom4([4]byte(entry)), uint16(entry[4])<<8|uint16(entry[5])))
		}
	}
	return endpoints
}

func privatePeer(member int, left int64) *model.Announce {
	a := seeder(9, member)
	a.Left, a.Authorization.Private = left, true
	return a
}

func TestWhoIsToldCanaries(t *testing.T) {
	r := newRig(t, usualIntervalMs)
	want := func(who string, a *model.Announce, count int) {
		t.Helper()
		if got := r.canariesFor(a); len(got) != count || count == 2 && got[0].Addr() == got[1].Addr() {
			t.Errorf("%s is told %v, want %d machines", who, got, count)
		}
	}
	r.offerCanaries(3)
	want("an idle seeder", privatePeer(1, 0), 0)
	call(r, torrent.SuspectGhosts, torrent.Suspects{2})
	want("a suspected seeder", privatePeer(2, 0), 2)
	want("a leecher", privatePeer(3, terms.Size), 2)
	want("a new seeder beside it", privatePeer(4, 0), 2)
	public, ipv6, short := privatePeer(5, 1), privatePeer(6, 1), privatePeer(7, 1)
	public.Authorization.Private, ipv6.Addr, short.NumWant = false, netip.MustParseAddrPort("[2001:db8::1]:1"), 4
	want("a leecher of a public torrent", public, 0)
	want("one in a family that no machine has", ipv6, 0)
	want("the same in its other family", privatePeer(6, 1), 2)
	if reply := r.mustAnnounce(short); len(reply.Peers4) != 4*6 || reply.Leechers != 4 {
		t.Errorf("canaries changed the list's length or the count: %+v", reply)
	}
	r.pass(usualIntervalMs)
	r.offerCanaries(1)
	want("a leecher while only one machine offers", privatePeer(8, 1), 0)
}

func TestNewSeedersOfLargeTorrentsShareAFewCanaries(t *testing.T) {
	r, member := newRig(t, usualIntervalMs), 0
	told := func(seeders int, size int64) (count int) {
		r.offerCanaries(3)
		for range seeders {
			member++
			a := privatePeer(member, 0)
			a.Terms.Size = size
			count += len(r.canariesFor(a)) / 2
		}
		return count
	}
	if alone, small := told(1, 1<<30), told(5, 1<<20); alone != 0 || small != 0 {
		t.Errorf("%d seeders with no source are told canaries, and %d of a small torrent", alone, small)
	}
	for range 2 {
		if count := told(100, 1<<30); count < 64 || count > 65 {
			t.Errorf("%d of 100 are told canaries in one interval, want 64", count)
		}
		r.pass(usualIntervalMs)
	}
}

func TestNoTwoMembersOfASwarmHaveOnePairOfCanaries(t *testing.T) {
	r, pairs := newRig(t, usualIntervalMs), map[[2]netip.AddrPort]bool{}
	r.shard.AssumePlainLists(true)
	r.offerCanaries(2)
	for member := 1; member <= 1000; member++ {
		told := r.canariesFor(privatePeer(member, 1))
		if slices.SortFunc(told, netip.AddrPort.Compare); len(told) == 0 {
			continue
		}
		if pairs[[2]netip.AddrPort(told)] {
			t.Fatalf("member %d has another's %v", member, told)
		}
		pairs[[2]netip.AddrPort(told)] = true
	}
	if len(pairs) < 800 {
		t.Errorf("only %d members have canaries", len(pairs))
	}
}

// haunt plays ghost leechers, strangers and staff on one torrent, with the real scorer.
func haunt(r *rig) {
	random, source := rand.New(rand.NewPCG(5, 6)), privatePeer(1, 0)
	for step := range 60 {
		r.offerCanaries(3)
		r.mustAnnounce(source)
		member := 2 + random.IntN(20)
		ghost, caller := privatePeer(member, terms.Size), addrOf(member+100*random.IntN(2))
		for _, endpoint := range r.canariesFor(ghost) {
			call(r, torrent.RecordSightings, torrent.CanarySightings{{
				Host: model.HostID(endpoint.Addr().As4()[3]), InfoHash: ghost.InfoHash, Endpoint: endpoint, Caller: caller.Addr(),
				Period: model.Period{FromMs: r.nowMs, ToMs: r.nowMs}, LastBytes: terms.Size,
			}})
		}
		source.Event, source.Uploaded = model.EventNone, source.Uploaded+terms.Size/4
		call(r, torrent.DecideHiddenDownloads, torrent.HiddenDecision{Member: ghost.Member, Torrents: []model.InfoHash{ghost.InfoHash}, Charge: step%3 > 0})
		r.pass(r.policy.IntervalMs / 2)
		r.scoreDue()
	}
}

func (r *rig) scoreDue() {
	for _, in := range r.sealDue() {
		result, err := score.Window(&in)
		if err != nil {
			r.Fatal(err)
		}
		call(r, torrent.Accept, window.Chunks(&in, &result))
	}
}

func TestCanariesSurviveARestoreBeforeEachCommandAndExpire(t *testing.T) {
	r, twin := newRig(t, shortIntervalMs), newRig(t, shortIntervalMs)
	r.record = func(atMs int64, command []byte) {
		if twin.restart(); !bytes.Equal(twin.shard.Snapshot(nil), r.shard.Snapshot(nil)) {
			t.Fatalf("the copies differ before a command with code %d", command[0])
		}
		twin.shard.Apply(fsm.Stamp{AtMs: atMs}, command, false)
	}
	haunt(r)
	cases := call(r, torrent.HiddenDownloads, 0)
	if sum := r.totals(); sum.downloaded == 0 || sum.downloaded > sum.uploaded || len(cases) == 0 {
		t.Fatalf("%+v with %d cases; want some charges, within the upload", sum, len(cases))
	}
	if call(r, torrent.EraseMember, cases[0].Member); len(call(r, torrent.HiddenDownloads, cases[0].Member)) > 0 {
		t.Error("an erased member has a case")
	}
	r.pass(4 * model.DayMs)
	if left := call(r, torrent.HiddenDownloads, 0); len(left) > 0 {
		t.Errorf("%d cases never expire", len(left))
	}
}

// The leecher reports half of the torrent to a cluster that is then lost, and starts again in the restored one.
func TestADownloadThatALostClusterWasToldOfIsNoCase(t *testing.T) {
	for _, restored := range []bool{false, true} {
		r, source, leecher := newRig(t, shortIntervalMs), privatePeer(1, 0), privatePeer(2, terms.Size)
		r.offerCanaries(3)
		r.mustAnnounce(source)
		if r.mustAnnounce(leecher); restored {
			r.shard.NoteRestore()
		}
		r.pass(r.policy.IntervalMs / 2)
		source.Event, source.Uploaded, leecher.Left = model.EventNone, terms.Size/2, terms.Size/2
		leecher.PeerID[10]++
		for range 12 {
			r.mustAnnounce(source)
			r.mustAnnounce(leecher)
			leecher.Event = model.EventNone
			r.pass(r.policy.IntervalMs)
			r.scoreDue()
		}
		open := slices.ContainsFunc(call(r, torrent.HiddenDownloads, 0), func(k canary.Case) bool { return k.Open > 0 })
		if open == restored {
			t.Errorf("the cluster was restored: %t; staff can charge the leecher: %t", restored, open)
		}
	}
}

// The leecher has left before the padding is known, as across the switch to level 5. Its source's claim is false by as much.
func TestAnyAnnounceEndsTheCasesThatPaddingExplains(t *testing.T) {
	r, source, leecher := newRig(t, shortIntervalMs), privatePeer(1, 0), privatePeer(2, terms.Size)
	r.offerCanaries(3)
	r.mustAnnounce(source)
	r.mustAnnounce(leecher)
	r.pass(r.policy.IntervalMs / 2)
	source.Event, source.Uploaded = model.EventNone, terms.Size
	leecher.Event, leecher.Downloaded, leecher.Left = model.EventStopped, terms.Size/2, 0
	r.mustAnnounce(leecher)
	for _, padding := range []int64{0, terms.Size / 2} {
		source.Terms.Padding = padding
		for range 6 {
			r.mustAnnounce(source)
			r.pass(r.policy.IntervalMs)
			r.scoreDue()
		}
		open := slices.ContainsFunc(call(r, torrent.HiddenDownloads, 0), func(k canary.Case) bool { return k.Open > 0 })
		if open != (padding == 0) {
			t.Errorf("with a padding of %d, staff can charge the leecher: %t", padding, open)
		}
	}
}

func TestOnlyAGhostThatEchoesItsTrackerIDDeniesItsPieces(t *testing.T) {
	for echoes, want := range map[bool]canary.Pattern{true: canary.Denied, false: canary.Interrupted} {
		r, source, ghost := newRig(t, shortIntervalMs), privatePeer(1, 0), privatePeer(2, terms.Size)
		r.offerCanaries(3)
		r.mustAnnounce(source)
		for _, endpoint := range r.canariesFor(ghost) {
			call(r, torrent.RecordSightings, torrent.CanarySightings{{
				Host: model.HostID(endpoint.Addr().As4()[3]), InfoHash: ghost.InfoHash, Endpoint: endpoint, Caller: ghost.Addr.Addr(),
				Period: model.Period{FromMs: r.nowMs, ToMs: r.nowMs}, LastBytes: terms.Size,
			}})
		}
		source.Event, ghost.Event, source.Uploaded = model.EventNone, model.EventNone, terms.Size
		var id trackerID
		for range 12 {
			r.pass(r.policy.IntervalMs)
			r.mustAnnounce(source)
			if id = id.after(r.mustAnnounce(ghost)); echoes {
				id.echoIn(ghost)
			}
			r.scoreDue()
		}
		if cases := call(r, torrent.HiddenDownloads, ghost.Member); len(cases) != 1 || cases[0].Pattern != want {
			t.Errorf("it echoes: %t; its cases are %+v, want one that is %s", echoes, cases, want)
		}
	}
}

// BenchmarkCanaries gives the same announces to two shards in turn. In one of them every leecher has canaries.
// One announce in fifty is a leecher's.
func BenchmarkCanaries(b *testing.B) {
	const peers, batch = 1_000_000, 2000
	var rigs [2]*rig
	var crowds [2]*crowd
	var heaps [2]float64
	for i := range rigs {
		before := heapBytes()
		rigs[i], crowds[i] = newRig(b, usualIntervalMs), newCrowd(peers, peers/13)
		crowds[i].template.Authorization.Private = true
		rigs[i].offerCanaries(byte(50 * i))
		crowds[i].load(rigs[i])
		heaps[i] = heapBytes() - before
	}
	var spent [2][]float64
	for round := uint64(0); b.Loop(); round++ {
		for i, r := range rigs {
			random, start := rand.New(rand.NewPCG(round, 5)), time.Now()
			for range batch {
				peer := 10 * random.IntN(peers/10)
				if random.IntN(50) > 0 {
					peer += 1 + random.IntN(9)
				}
				r.shard.Apply(fsm.Stamp{AtMs: r.nowMs}, crowds[i].next(peer, model.EventNone), true)
			}
			spent[i], r.nowMs = append(spent[i], float64(time.Since(start))/batch), r.nowMs+100
			r.deliver()
		}
	}
	for i, name := range []string{"ns/plain", "ns/canaried"} {
		slices.Sort(spent[i])
		b.ReportMetric(spent[i][len(spent[i])/2], name)
	}
	b.ReportMetric((heaps[1]-heaps[0])/(peers/10), "B/leecher")
}

func TestARestoreKeepsAnUnseenCaseAndNeverOpensIt(t *testing.T) { restoreAnUnseenCase(t, false) }

func TestADownloadThatBeginsAfterARestoreOpensItsCase(t *testing.T) { restoreAnUnseenCase(t, true) }

func restoreAnUnseenCase(t *testing.T, beginsAfresh bool) {
	r, source, leecher := newRig(t, shortIntervalMs), privatePeer(1, 0), privatePeer(2, terms.Size)
	r.offerCanaries(3)
	r.mustAnnounce(source)
	source.Event, source.Uploaded = model.EventNone, terms.Size
	cases := func() torrent.HiddenDownloadList {
		for range 12 {
			r.mustAnnounce(leecher)
			leecher.Event = model.EventNone
			r.pass(r.policy.IntervalMs)
			r.mustAnnounce(source)
			r.scoreDue()
		}
		return call(r, torrent.HiddenDownloads, 0)
	}
	before := cases()
	r.restore(100, 1000)
	if after := call(r, torrent.HiddenDownloads, 0); len(before) != 1 || before[0].Pattern != canary.Unseen || !slices.Equal(before, after) {
		t.Errorf("the backup has %+v, and the restored shard %+v", before, after)
	}
	if beginsAfresh {
		leecher.Event = model.EventStarted
		leecher.PeerID[10]++
		source.Uploaded += terms.Size
		cases()
	}
	leecher.Event, leecher.Left = model.EventStarted, terms.Size/2
	leecher.PeerID[10]++
	if later := cases(); slices.ContainsFunc(later, func(k canary.Case) bool { return k.Open > 0 }) != beginsAfresh {
		t.Errorf("staff may charge just what the lost cluster cannot have been told of, and see %+v", later)
	}
}

func TestALeecherThatAsksForFewPeersIsToldItsCanariesOnTop(t *testing.T) {
	r := newRig(t, usualIntervalMs)
	r.offerCanaries(3)
	for seeder := range 5 {
		r.mustAnnounce(privatePeer(100+seeder, 0))
	}
	for want, canaries := range []int{0, 2, 2, 2} {
		ghost := privatePeer(1+want, terms.Size)
		ghost.NumWant = uint16(want)
		if told, all := r.canariesFor(ghost), len(r.mustAnnounce(ghost).Peers4)/6; len(told) != canaries || all != want+canaries {
			t.Errorf("one that asks for %d peers is told %d, with the canaries %v", want, all, told)
		}
	}
}
