package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/frontend/port"
	"github.com/lanternhold/lanternhold/internal/frontend/query"
	"github.com/lanternhold/lanternhold/internal/frontend/reply"
	"github.com/lanternhold/lanternhold/internal/local/freeport"
	"github.com/lanternhold/lanternhold/internal/trace"
)

// toyTracker keeps high-water marks, and misbehaves on request.
type toyTracker struct {
	refuseEvery int           // announces that get a 503 and are not counted
	redirects   bool          // it counts only an announce that has followed its redirect
	idBytes     int           // of its tracker ids, which begin with the number of the run
	forgetful   bool          // it acknowledges one member's downloads without counting them
	delay       time.Duration // of every reply

	mu        sync.Mutex
	announces int
	reports   int
	// listed has each peer's latest endpoint, and misnamed counts the reports' peers that are at another.
	listed   map[model.PeerID]netip.AddrPort
	misnamed int
	// echoes and pauses count the announces with an id, and the stoppeds.
	echoes, pauses int
	members        map[model.Passkey]model.MemberID
	marks          map[model.MemberID]map[model.PeerID]account
}

func (tr *toyTracker) announce(x *port.Exchange) {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	target, _ := query.ParseTarget(x.Target)
	var a model.Announce
	_, err := query.Announce(target.Query, x.From, &a)
	tr.listed[a.PeerID] = a.Addr
	status, member := http.StatusOK, tr.members[target.Passkey]
	switch tr.announces++; {
	case err != nil || member == 0:
		x.Body = reply.Failure(x.Body, "no")
	case tr.refuseEvery > 0 && tr.announces%tr.refuseEvery == 0:
		status = http.StatusServiceUnavailable
	case tr.redirects && a.Ticket.Empty():
		x.Body = reply.Announce(x.Body, &model.AnnounceReply{IntervalSec: 1800}, true)
		status, x.Location = http.StatusFound, target.AppendLocation(x.Location, &a.PeerID, new(model.ReceiptOf(a.PeerID[:])))
	default:
		if tr.forgetful && member == 1 {
			a.Downloaded = 0
		}
		id := make([]byte, tr.idBytes)
		if !a.Echo.Empty() && len(a.Echo.Bytes()) == tr.idBytes {
			id[0], tr.echoes = a.Echo.Bytes()[0], tr.echoes+1
			a.PeerID[0] += id[0] // so each run has marks of its own
		}
		if a.Event == model.EventStopped {
			id[0], tr.pauses = id[0]+1, tr.pauses+1
		}
		mark := tr.marks[member][a.PeerID]
		tr.marks[member][a.PeerID] = account{Claimed: max(mark.Claimed, a.Uploaded), Downloaded: max(mark.Downloaded, a.Downloaded)}
		x.Body = reply.Announce(x.Body, &model.AnnounceReply{IntervalSec: 1800, Receipt: model.ReceiptOf(id)}, true)
	}
	time.AfterFunc(tr.delay, func() { x.Finish(status) })
}

func (tr *toyTracker) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	if rest, ok := strings.CutPrefix(r.URL.Path, "/v1/members/"); ok {
		id, _ := strconv.Atoi(strings.TrimSuffix(rest, "/verdicts"))
		peers, known := tr.marks[model.MemberID(id)]
		if !known {
			w.WriteHeader(http.StatusNotFound)
		}
		var sum account
		for _, mark := range peers {
			sum.Claimed, sum.Downloaded = sum.Claimed+mark.Claimed, sum.Downloaded+mark.Downloaded
		}
		_, _ = fmt.Fprintf(w, `{"claimed":%d,"downloaded":%d}`, sum.Claimed, sum.Downloaded)
		return
	}
	if r.URL.Path == "/v1/witness-machines" {
		_, _ = io.WriteString(w, `{"token":"t"}`)
		return
	}
	for line, err := range trace.Lines(r.Body) {
		switch {
		case err != nil:
			http.Error(w, err.Error(), http.StatusBadRequest)
		case line.Type == trace.TypeMember && tr.members[line.Member.Passkey] == 0:
			tr.members[line.Member.Passkey], tr.marks[line.Member.ID] = line.Member.ID, map[model.PeerID]account{}
		case line.Type == trace.TypeWitnessReport:
			tr.reports++
			for _, seen := range line.Witness.Report.Peers {
				if addr, known := tr.listed[seen.PeerID]; known && addr != seen.Addr {
					tr.misnamed++
				}
			}
		}
	}
}

// start serves the tracker. Its first announce URL is a dead node's.
func (tr *toyTracker) start(t *testing.T) Target {
	tr.members, tr.marks = map[model.Passkey]model.MemberID{}, map[model.MemberID]map[model.PeerID]account{}
	tr.listed = map[model.PeerID]netip.AddrPort{}
	api := httptest.NewServer(tr)
	t.Cleanup(api.Close)
	server, err := port.Listen(port.Config{Listen: "127.0.0.1:0"}, tr.announce)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(server.Close)
	dead, err := freeport.Addrs("127.0.0.1", 1)
	if err != nil {
		t.Fatal(err)
	}
	return Target{AnnounceURLs: []string{"http://" + dead[0], "http://" + server.Addr().String()}, APIURLs: []string{api.URL}}
}

func small() *Options {
	return &Options{
		Rates: []float64{1000}, Duration: time.Second, Peers: 400, Members: 20, Torrents: 50,
		Witnesses: 40, Reads: 20, Workers: 2, Seed: 1, Parts: 1,
	}
}

func TestRefusalsCountAgainstTheRunAndAreRepeated(t *testing.T) {
	t.Parallel()
	for _, connection := range []string{"new", "keep-alive", "mixed", "proxied"} {
		t.Run(connection, func(t *testing.T) {
			t.Parallel()
			tracker, options := &toyTracker{refuseEvery: 10}, small()
			options.Connection, options.StormPeers = connection, 300
			target := tracker.start(t)
			report, err := Measure(t.Context(), options, target, io.Discard)
			if err != nil {
				t.Fatal(err)
			}
			run := report.Runs[0]
			if run.Met() || run.Storm.TriedAgain == 0 || run.Storm.Rejected != 0 {
				t.Errorf("run: %v", &run)
			}
			if report.Totals.Claimed == 0 || report.Totals.Members != 20 || tracker.reports == 0 || run.Calls["reads"].Count == 0 {
				t.Errorf("totals %+v, %d reports, calls %v", report.Totals, tracker.reports, run.Calls)
			}
			if _, err := Measure(t.Context(), options, target, io.Discard); err == nil || !strings.Contains(err.Error(), "already has members") {
				t.Errorf("a second benchmark on one cluster: %v", err)
			}
		})
	}
}

func TestDisturbancesReachTheTrackerAndLeaveTheTotalsExact(t *testing.T) {
	t.Parallel()
	tracker, options := new(toyTracker), small()
	options.Rates, options.Disturb, options.Duration = []float64{100, 100}, []string{"announces", "import"}, 200*time.Millisecond
	target := tracker.start(t)
	if _, err := Measure(t.Context(), options, target, io.Discard); err != nil {
		t.Fatal(err)
	}
	tracker.mu.Lock()
	defer tracker.mu.Unlock()
	if len(tracker.members) != importFactor*options.Members || len(tracker.marks[21]) == 0 {
		t.Errorf("%d members, and %d peers of the one that flooded", len(tracker.members), len(tracker.marks[21]))
	}
}

func TestARedirectIsFollowedAndAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	for _, connection := range []string{"new", "keep-alive"} {
		options := small()
		options.Connection = connection
		report, err := Measure(t.Context(), options, (&toyTracker{redirects: true}).start(t), io.Discard)
		if err != nil {
			t.Fatal(err) // as it would if a total were wrong
		}
		if run := report.Runs[0]; run.Announces.Rejected != 0 || report.Totals.Claimed == 0 {
			t.Errorf("%s: run %v, totals %+v", connection, &run, report.Totals)
		}
	}
}

func TestClientsEchoShortAndLongIDsAndPause(t *testing.T) {
	t.Parallel()
	for _, idBytes := range []int{20, 80} {
		tracker, options := &toyTracker{idBytes: idBytes, refuseEvery: 10}, small()
		options.DeafPercent, options.PausePercent = 50, 30
		report, err := Measure(t.Context(), options, tracker.start(t), io.Discard)
		if err != nil {
			t.Fatal(err) // as it would if a total were wrong
		}
		tracker.mu.Lock()
		if sent := int(report.Runs[0].Announces.Acknowledged); tracker.echoes < sent/3 || tracker.echoes > sent*3/4 || tracker.pauses < tracker.echoes/10 {
			t.Errorf("of %d announces, %d echo an id of %d bytes and %d are pauses", sent, tracker.echoes, idBytes, tracker.pauses)
		}
		tracker.mu.Unlock()
	}
}

func TestALostByteFailsTheBenchmark(t *testing.T) {
	t.Parallel()
	report, err := Measure(t.Context(), small(), (&toyTracker{forgetful: true}).start(t), io.Discard)
	if err == nil || report.Totals == nil || report.Totals.Wrong != 1 {
		t.Fatalf("error %v, totals %+v", err, report.Totals)
	}
}

func TestASlowTrackerIsOfferedTheWholeRate(t *testing.T) {
	t.Parallel()
	report, err := Measure(t.Context(), small(), (&toyTracker{delay: 100 * time.Millisecond}).start(t), io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	if run := report.Runs[0]; run.Met() || run.Announces.P50 < 100 || run.Announces.Count < 900 || run.Announces.Count > 1100 {
		t.Fatalf("%d announces: %v", run.Announces.Count, &run)
	}
}

func TestPopulationIsUnevenAndPartsShareNoMember(t *testing.T) {
	options := &Options{Peers: 200_000, Members: 40_000, Torrents: 15_000, Seed: 1, Parts: 2, Part: 1}
	p := newPopulation(options)
	swarms, held := make([]int, options.Torrents), map[uint32]int{}
	for _, e := range p.peers {
		swarms[e.torrent]++
		held[e.member]++
		if e.member%2 != 0 {
			t.Fatalf("member %d belongs to the other part", e.member)
		}
	}
	slices.SortFunc(swarms, func(a, b int) int { return cmp.Compare(b, a) })
	// Zipf 0.85 makes the 10th swarm 7.1 times the 100th.
	if ratio := float64(swarms[9]) / float64(swarms[99]); len(p.peers) != 100_000 || ratio < 6 || ratio > 8 || held[2] < 500 {
		t.Fatalf("%d peers, ratio %.1f, and the largest member holds %d", len(p.peers), ratio, held[2])
	}
}

func TestBadOptionsNameTheFlag(t *testing.T) {
	for flag, spoil := range map[string]func(*Options){
		"--rate":       func(o *Options) { o.Rates = []float64{0} },
		"--duration":   func(o *Options) { o.Duration = 0 },
		"--part":       func(o *Options) { o.Part = 1 },
		"--torrents":   func(o *Options) { o.Torrents = 0 },
		"--kill-after": func(o *Options) { o.KillAfter = o.Duration / 2 },
		"--workers":    func(o *Options) { o.Workers = -1 },
	} {
		options := small()
		spoil(options)
		if _, err := Measure(context.Background(), options, Target{}, io.Discard); err == nil || !strings.Contains(err.Error(), flag) {
			t.Errorf("%s: %v", flag, err)
		}
	}
}

func TestTheLargestSiteHasHeavyMembersAndSmallIdleSwarms(t *testing.T) {
	options := Options{LargestSite: 0.02, Seed: 1, Parts: 1}.sized()
	swarms, heaviest, leechers := make([]int, options.Torrents), 0, 0
	for _, e := range newPopulation(options).peers {
		swarms[e.torrent]++
		if e.member == 1 {
			heaviest++
		}
		if e.leecher {
			leechers++
		}
	}
	slices.Sort(swarms)
	if median := swarms[len(swarms)/2]; median < 4 || median > 5 || len(swarms) != 100_000 {
		t.Errorf("the median of %d swarms has %d peers", len(swarms), median)
	}
	if heaviest < 3800 || heaviest > 4200 || leechers > options.Peers/40 {
		t.Errorf("of %d peers, the heaviest member has %d, and %d are leechers", options.Peers, heaviest, leechers)
	}
}

func TestARebootGivesOnlyTheHostsMembersNewPeerIDs(t *testing.T) {
	t.Parallel()
	tracker, options := new(toyTracker), small()
	options.Disturb = []string{"reboot"}
	if _, err := Measure(t.Context(), options, tracker.start(t), io.Discard); err != nil {
		t.Fatal(err) // as it would if a total were wrong
	}
	held := map[model.MemberID]int{}
	for _, e := range newPopulation(options).peers {
		held[model.MemberID(e.member)]++
	}
	tracker.mu.Lock()
	defer tracker.mu.Unlock()
	for member, peers := range held {
		if ids := len(tracker.marks[member]); ids > peers != (member == 1) {
			t.Errorf("member %d has used %d ids for %d peers", member, ids, peers)
		}
	}
}

func TestWitnessesNameTheirPeersAsTheTrackerListsThem(t *testing.T) {
	t.Parallel()
	for _, connection := range []string{"new", "keep-alive", "mixed"} {
		for _, spread := range []bool{true, false} {
			tracker, options := new(toyTracker), small()
			options.Connection, options.Rates = connection, []float64{2000}
			b := &bench{population: newPopulation(options), target: tracker.start(t), progress: io.Discard}
			err := b.resolve()
			for _, w := range b.workers {
				w.spread = w.spread && spread // as against another machine
			}
			if err = cmp.Or(err, b.placeWatchedPeers(), b.load(t.Context()), b.runAll(t.Context()), b.reportNext(t.Context())); err != nil {
				t.Fatal(err)
			}
			b.close()
			tracker.mu.Lock()
			if tracker.reports == 0 || tracker.misnamed > 0 {
				t.Errorf("%s, spread %t: %d reports name %d peers wrongly", connection, spread, tracker.reports, tracker.misnamed)
			}
			tracker.mu.Unlock()
		}
	}
}
