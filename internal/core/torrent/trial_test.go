package torrent_test

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

const trialIntervalMs = 1800_000

var (
	tried       = netip.MustParseAddrPort("10.0.0.1:6881")
	oneTimePort = netip.MustParseAddrPort("198.18.0.1:40000")
)

// hearing is member 1 seeding alone, with a trial assigned. Its shard restarts at every step.
type hearing struct {
	*rig
	uploaded int64
	drawn    int64
	number   uint64
	replies  [][]byte
}

func newHearing(t *testing.T, drawn int64) *hearing { return newHearingAt(t, model.LevelMax, drawn) }

func newHearingAt(t *testing.T, level model.Level, drawn int64) *hearing {
	h := &hearing{rig: newRigAt(t, level, trialIntervalMs), drawn: drawn}
	h.says(0)
	h.assign()
	return h
}

func (h *hearing) assignment() model.Assignment {
	return model.Assignment{
		ID: 100 + h.number, Kind: model.AuditTrial, Member: 1, Host: 7, Witness: "w", Shown: true, Seed: model.Mix(h.number), Number: h.number, Follows: max(1, h.number) - 1, TakeBytes: h.drawn,
		Period: model.Period{FromMs: h.nowMs, ToMs: h.nowMs + trialIntervalMs},
	}
}

func (h *hearing) assign() bool {
	h.number++
	return len(call(h.rig, torrent.Assign, torrent.Assignments{h.assignment()})) == 1
}

func (h *hearing) announceAs(member model.MemberID, addr netip.AddrPort, uploaded, left int64) model.AnnounceReply {
	h.restart()
	a := model.Announce{Member: member, PeerID: model.PeerID{byte(member)}, Addr: addr, Uploaded: uploaded, Left: left, Terms: terms, NumWant: 50}
	reply, err := h.announce(&a)
	if err != nil {
		h.Fatal(err)
	}
	h.replies = append(h.replies, slices.Concat(reply.Peers4, []byte{byte(reply.Leechers), byte(reply.Seeders), byte(reply.IntervalSec)}))
	return reply
}

// says announces, an interval later, that the upload has risen by so much.
func (h *hearing) says(rise int64) model.AnnounceReply {
	h.pass(trialIntervalMs)
	h.uploaded += rise
	return h.announceAs(1, tried, h.uploaded, 0)
}

func (h *hearing) tasks() torrent.TaskList {
	return call(h.rig, torrent.Tasks, torrent.TasksRequest{Host: 7})
}

func (h *hearing) report(report model.TrialReport) {
	h.restart()
	report.Assignment = 100 + h.number
	call(h.rig, torrent.Witness, torrent.WitnessEvents{{Host: 7, Witness: "w", Trial: &report}})
}

func (h *hearing) dialled() { h.report(model.TrialReport{Final: true, Requested: true, Dialled: true}) }

// results lets all deadlines pass, and returns the trials of every window.
func (h *hearing) results() (trials []evidence.Trial, windows []evidence.Inputs) {
	for range 8 {
		h.pass(trialIntervalMs)
		windows = append(windows, h.finalize()...)
	}
	for _, in := range windows {
		trials = append(trials, in.Trials...)
	}
	return trials, windows
}

func (h *hearing) want(want evidence.TrialResult, claimed int64) {
	h.Helper()
	want.Number, want.First = 1, true
	if got, _ := h.results(); len(got) != 1 || got[0].TrialResult != want || got[0].Claimed != claimed || got[0].TakeBytes != h.drawn {
		h.Errorf("got %+v, want %+v with %d claimed", got, want, claimed)
	}
}

func TestATrialRunsFromItsOpeningReplyToTheFirstRise(t *testing.T) {
	h := newHearing(t, 512)
	if tasks := h.tasks(); len(tasks) != 0 {
		t.Fatalf("the witness has %+v before the opening", tasks)
	}
	opening, openedAtMs := h.says(9999), h.nowMs
	tasks := h.tasks()
	if opening.Leechers != 5 || len(opening.Peers4) != 0 || len(tasks) != 1 || tasks[0].TakeBytes != 512 || tasks[0].Dial[0] != tried {
		t.Fatalf("the opening reply is %+v, and the tasks are %+v", opening, tasks)
	}
	if other := h.announceAs(2, netip.MustParseAddrPort("10.0.0.2:1"), 0, 0); other.Leechers != 0 || len(other.Peers4) != 0 {
		t.Errorf("another member is told %+v", other)
	}
	h.announceAs(1, tried, h.uploaded, 0) // raises nothing, so ends nothing
	h.dialled()
	h.says(1536)
	endedAtMs := h.nowMs
	h.says(7)
	trials, windows := h.results()
	i := slices.IndexFunc(windows, func(in evidence.Inputs) bool { return len(in.Trials) > 0 })
	if len(trials) != 1 || trials[0].Claimed != 1536 || trials[0].Period != (model.Period{FromMs: openedAtMs, ToMs: endedAtMs}) ||
		!trials[0].Dialled || windows[i].Window.ToMs != endedAtMs || windows[i].ReportsMissing {
		t.Errorf("got %+v", trials)
	}
}

func TestNoReplyDependsOnTheDraw(t *testing.T) {
	var first [][]byte
	for size := range model.TrialSizes {
		h := newHearing(t, model.TrialBytesMin<<size)
		h.says(0)
		h.report(model.TrialReport{Ports: []netip.AddrPort{oneTimePort}})
		h.says(0)
		h.report(model.TrialReport{Final: true, Requested: true, Connections: 1, ConnectedAtMs: h.nowMs})
		h.says(1000)
		h.says(0)
		if size == 0 {
			first = h.replies
		} else if !slices.EqualFunc(first, h.replies, bytes.Equal) {
			t.Errorf("size %d has the replies %v, and the smallest %v", size, h.replies, first)
		}
	}
}

func TestTheEndingReplyOpensTheNextTrial(t *testing.T) {
	h := newHearing(t, 64)
	h.says(0)
	h.dialled()
	ending, endedAtMs := h.says(192), h.nowMs
	h.pass(trialIntervalMs / 4)
	h.assign()
	if tasks := h.tasks(); ending.Leechers != 5 || len(tasks) != 1 || tasks[0].FromMs != endedAtMs {
		t.Fatalf("after a reply with %d leechers the tasks are %+v", ending.Leechers, tasks)
	}
	h.dialled()
	h.says(192)
	if idle := h.says(0); idle.Leechers != 0 || !h.assign() || len(h.tasks()) != 0 {
		t.Errorf("a reply with %d leechers opened %+v", idle.Leechers, h.tasks())
	}
}

func TestAOneTimePortIsNamedOnceAndAdmitsOneCall(t *testing.T) {
	for name, c := range map[string]struct {
		connections, afterMs int64
		spoiled              bool
	}{
		"one call in time":        {1, 60_000, false},
		"two calls":               {2, 1000, true},
		"a late call":             {1, 60_001, true},
		"a call before the reply": {1, -3000, true},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHearing(t, 64)
			h.says(0)
			h.report(model.TrialReport{Ports: []netip.AddrPort{oneTimePort}})
			thief := model.Announce{Member: 1, PeerID: model.PeerID{9}, Key: 9, Addr: netip.MustParseAddrPort("10.6.6.6:6881"), Terms: terms, NumWant: 50}
			if reply, _ := h.announce(&thief); len(reply.Peers4) != 0 {
				t.Errorf("another address is shown %v", reply.Peers4)
			}
			naming := slices.Clone(h.says(0).Peers4)
			again := h.announceAs(1, tried, 0, 0)
			if want := []byte{198, 18, 0, 1, 40000 >> 8, 40000 & 255}; !bytes.Equal(naming, want) || len(again.Peers4) != 0 {
				t.Errorf("the replies name %v and then %v", naming, again.Peers4)
			}
			h.report(model.TrialReport{Final: true, Requested: true, Connections: c.connections, ConnectedAtMs: h.nowMs + c.afterMs})
			h.says(192)
			h.want(evidence.TrialResult{Spoiled: c.spoiled}, 192)
		})
	}
}

// Version 1 dropped a trial that another leecher had disturbed, so an enemy could keep only those that it liked.
func TestNobodyButTheWitnessCanHaveATrialDiscarded(t *testing.T) {
	for name, c := range map[string]struct {
		meddle func(*hearing)
		want   evidence.TrialResult
	}{
		"a leecher comes": {
			func(h *hearing) { h.announceAs(2, netip.MustParseAddrPort("10.0.0.2:1"), 0, 100) }, evidence.TrialResult{Dialled: true},
		},
		"a second passkey appears at the endpoint": {func(h *hearing) { h.announceAs(2, tried, 0, 0) }, evidence.TrialResult{Dialled: true, Spoiled: true}},
		"the torrent is deleted":                   {func(h *hearing) { call(h.rig, torrent.DeleteTorrent, model.InfoHash{}) }, evidence.TrialResult{Dialled: true}},
		"another host says that it sent no request": {func(h *hearing) {
			call(h.rig, torrent.Witness, torrent.WitnessEvents{{Host: 8, Witness: "w", Trial: &model.TrialReport{Assignment: 101, Final: true}}})
		}, evidence.TrialResult{Dialled: true}},
	} {
		t.Run(name, func(t *testing.T) {
			for level := model.Level2; level <= model.LevelMax; level++ {
				h, want := newHearingAt(t, level, 64), c.want
				h.says(0)
				c.meddle(h)
				h.dialled()
				h.says(64)
				// Level 2 takes no spoiled trial for dialled.
				want.Dialled = want.Dialled && (level > model.Level2 || !want.Spoiled)
				h.want(want, 64)
			}
		})
	}
}

// Version 1 counted a witness that never reached the member as refused.
func TestATrialWithNoRequestIsDiscarded(t *testing.T) {
	unreached := newHearing(t, 64)
	unreached.says(0)
	unreached.report(model.TrialReport{Final: true})
	unreached.says(1 << 30)
	unreached.want(evidence.TrialResult{End: evidence.TrialDiscarded}, 0)

	newHearing(t, 64).want(evidence.TrialResult{End: evidence.TrialDiscarded}, 0) // the member never announces

	shared := newHearing(t, 64)
	shared.announceAs(2, tried, 0, 0)
	shared.says(0)
	if tasks := shared.tasks(); len(tasks) != 0 {
		t.Errorf("a shared endpoint gets %+v", tasks)
	}
	shared.want(evidence.TrialResult{End: evidence.TrialDiscarded}, 0)
}

func TestAnUnfinishedTrialIsMissingForGood(t *testing.T) {
	unserved := newHearing(t, 64)
	unserved.says(0)
	unserved.dialled()
	for range 3 {
		unserved.says(0)
	}
	unserved.says(192)
	unserved.want(evidence.TrialResult{End: evidence.TrialMissing}, 0)

	silent := newHearing(t, 64)
	silent.says(0)
	silent.says(192)
	silent.pass(2 * trialIntervalMs)
	silent.dialled()
	trials, windows := silent.results()
	if want := (evidence.TrialResult{Number: 1, First: true, End: evidence.TrialMissing, Unreported: true}); len(trials) != 1 || trials[0].TrialResult != want || !windows[0].ReportsMissing {
		t.Errorf("got %+v in %+v", trials, windows)
	}
}

func TestEachNumberGetsOneResultAndAMemberOneAuditAtATime(t *testing.T) {
	h := newHearing(t, 64)
	first := h.assignment()
	serving := model.Assignment{ID: 5, Kind: model.AuditServing, Member: 1, Host: 8, Witness: "v", Shown: true, TakeBytes: 1, Period: first.Period}
	if held := call(h.rig, torrent.Assign, torrent.Assignments{first, serving}); len(held) != 1 || h.assign() {
		t.Errorf("the shard holds %v, or a second trial", held)
	}
	h.number = 1
	h.says(0)
	h.dialled()
	h.says(64)
	call(h.rig, torrent.Assign, torrent.Assignments{first})
	trials, _ := h.results()
	if len(trials) != 2 || trials[0].Number != 2 || trials[0].End != evidence.TrialDiscarded || !trials[1].Passed() {
		t.Errorf("got %+v", trials)
	}
}

func TestAWatchAndATrialKeepApart(t *testing.T) {
	h := newHearing(t, 64)
	watch := model.Assignment{ID: 5, Kind: model.AuditWatch, Host: 8, Witness: "v", Shown: true, TakeBytes: 1, Addr: oneTimePort}
	watch.ToMs = h.nowMs + 4*trialIntervalMs
	call(h.rig, torrent.Assign, torrent.Assignments{watch})
	call(h.rig, torrent.Witness, torrent.WitnessEvents{{Host: 8, Witness: "v", Join: &model.WitnessJoin{Addr: oneTimePort, Assignment: 5}}})
	if reply, tasks := h.says(0), call(h.rig, torrent.Tasks, torrent.TasksRequest{Host: 8}); len(reply.Peers4) != 0 || len(tasks[0].Dial) != 0 {
		t.Errorf("the member is shown %v, and the watch %v", reply.Peers4, tasks[0].Dial)
	}
	h.dialled()
	h.announceAs(1, tried, 64, 0)
	if h.assign() {
		t.Error("a trial began beside a watch")
	}
}

func TestEndpointsAreSentWhenNewAndThenDaily(t *testing.T) {
	h := &hearing{rig: newRig(t, trialIntervalMs)}
	for range 3 * 48 {
		h.says(0)
		h.deliver()
	}
	h.announceAs(1, netip.AddrPortFrom(tried.Addr(), 6882), 0, 0)
	call(h.rig, torrent.ImportPeers, torrent.Announces{{Member: 1, InfoHash: model.InfoHash{2}, Addr: oneTimePort}})
	h.deliver()
	var digests []outbox.Endpoint
	for _, u := range h.endpoints {
		digests = append(digests, u.Endpoint)
	}
	if len(digests) != 5 || len(slices.Compact(digests)) != 2 || h.endpoints[3].Moved || !h.endpoints[4].Moved {
		t.Errorf("got %+v", h.endpoints)
	}
}

func TestPeerRecordsFromBeforeTheSwitchCountAsEndpoints(t *testing.T) {
	h := &hearing{rig: newRig(t, trialIntervalMs)}
	h.policy = model.FirstLevelPolicy(trialIntervalMs, trialIntervalMs)
	h.shard = torrent.New(group, layout, h.policy, &h.archive)
	h.says(0)
	h.deliver()
	before := len(h.endpoints)
	h.policy.Level, h.policy.Revision = model.Level2, 2
	call(h.rig, torrent.SetPolicy, h.policy)
	h.deliver()
	if before != 0 || len(h.endpoints) != 1 {
		t.Errorf("%d endpoints before the switch, and %d after", before, len(h.endpoints))
	}
}
