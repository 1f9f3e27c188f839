package torrent_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

var disturbances = flag.Int("disturbances", 6, "how often to disturb each replay of a recording")

// replay is one way to play a recording.
type replay struct {
	name       string
	echoes     bool
	intervalMs int64
	// stretch multiplies the gaps of more than promptMs between requests.
	stretch int64
}

const promptMs = 2000

var replays = []replay{
	{"echoed", true, recordedIntervalMs, 1},
	{"echoed-slowly", true, usualIntervalMs, usualIntervalMs / recordedIntervalMs},
	{"echoed-within-a-grace", true, usualIntervalMs, 1},
	{"stripped", false, recordedIntervalMs, 1},
	{"stripped-slowly", false, usualIntervalMs, usualIntervalMs / recordedIntervalMs},
	{"stripped-within-a-grace", false, usualIntervalMs, 1},
}

// paced returns a recording's lines at this replay's times.
func (p replay) paced(r *recording) []happening {
	lines := slices.Clone(r.lines)
	var recordedMs, nowMs int64
	awaited := false // no client waits minutes for a reply
	for i := range lines {
		h := &lines[i]
		if h.number != 0 {
			gapMs := h.atMs - recordedMs
			if gapMs > promptMs && !awaited {
				gapMs *= p.stretch
			}
			recordedMs, nowMs, awaited = h.atMs, nowMs+gapMs, strings.HasSuffix(h.text, " slow")
		}
		h.atMs = nowMs
	}
	return lines
}

// disturb copies some requests to any later time, and delays some within the grace, but not past the sending of one that echoes their reply.
func (p replay) disturb(random *rand.Rand, lines []happening, delays bool) []happening {
	graceMs, endMs := p.intervalMs/6, lines[len(lines)-1].atMs+p.intervalMs
	sent := slices.Clone(lines)
	for i, h := range sent {
		if !h.arrives {
			continue
		}
		if delays && random.IntN(5) == 0 {
			latestMs := h.atMs + graceMs - 1
			for _, later := range sent[i:] {
				if later.echoed == h.number {
					latestMs = min(latestMs, later.atMs)
				}
			}
			lines[i].atMs += random.Int64N(latestMs - h.atMs + 1)
			// aria2 gives up a request before it sends the next.
			overtaken := slices.ContainsFunc(sent[i+1:], func(later happening) bool { return later.number != 0 && later.atMs < lines[i].atMs })
			lines[i].givenUp = lines[i].atMs-h.atMs > patienceMs || overtaken && string(h.announce.PeerID[:3]) == "A2-"
		}
		for h.copied = true; random.IntN(4) == 0; {
			h.atMs = lines[i].atMs + random.Int64N([]int64{graceMs, p.intervalMs, endMs}[random.IntN(3)])
			lines = append(lines, h)
		}
	}
	slices.SortStableFunc(lines, func(a, b happening) int { return cmp.Compare(a.atMs, b.atMs) })
	return lines
}

// replayed is what lines have counted for a member with a freeleech token that ends at its snatch.
type replayed struct {
	totals
	charged int64
	tokens  int
	trace   string
	rig     *rig
}

func (p replay) play(t *testing.T, lines []happening) replayed {
	return p.playOn(newRig(t, p.intervalMs), lines)
}

func (p replay) playOn(shard *rig, lines []happening) (got replayed) {
	r := &siteRig{rig: shard}
	r.directory = directory.New(r.policy, new(fsm.MemoryArchive))
	r.must(directory.Import(r, directory.Act{}, &directory.Rows{
		Members:  []directory.MemberRow{{ID: 1, Passkey: passkeyOf(1, 1)}},
		Torrents: []directory.TorrentRow{{InfoHash: hashOf(1), Size: recordedSize, PieceLength: 1 << 14}},
	}))
	r.grantToken()
	trackerIDs := map[int]trackerID{}
	var trace strings.Builder
	for i, h := range lines {
		if gapMs := epochMs + h.atMs - r.nowMs; gapMs > 0 {
			r.pass(gapMs)
		}
		switch h.text {
		case "upgrade":
			if r.policy.Level == model.Level2 {
				decree(r, directory.RaiseToLevel3, codec.Empty{})
			} else {
				decree(r, directory.RaiseToLevel4, codec.Empty{})
			}
			r.policy = r.directory.Policy()
			call(r.rig, torrent.SetPolicy, r.policy)
		case "new-passkey":
			r.changeMember(directory.MemberChange{ID: 1, Passkey: new(passkeyOf(1, 2))})
		case "disable", "enable":
			r.changeMember(directory.MemberChange{ID: 1, Disabled: new(h.text == "disable")})
		}
		if i == len(lines)/2 {
			r.restart()
		}
		if a := h.announce; h.arrives {
			var id trackerID
			if p.echoes {
				id = trackerIDs[h.echoed]
			}
			id.echoIn(&a)
			reply := r.mustAnnounce(r.admit(a, h.passkey))
			if !h.copied {
				r.heard.note(r.admit(a, h.passkey), h.atMs, id, trackerID{}.after(reply), !reply.Ticket.Empty() && h.isRead())
			}
			if a.Ticket = reply.Ticket; !a.Ticket.Empty() && h.isRead() {
				reply = r.mustAnnounce(r.admit(a, h.passkey))
			}
			if !h.copied {
				trackerIDs[h.number] = id.after(reply)
			}
			got.add(r.deliver())
			if r.pass(0).SpentTokens {
				r.must(pipeline.EndSpentTokens(r, group))
			}
		}
		fmt.Fprintf(&trace, "%8d %-5s %-75s %v\n", h.atMs, map[bool]string{true: "copy"}[h.copied], h.text, got.totals)
	}
	got.tokens, got.trace, got.rig = r.tokens(), trace.String(), shard
	return got
}

func (got *replayed) add(batches []outbox.Batch) {
	for _, batch := range batches {
		for _, usage := range batch.Usage {
			got.totals = got.plus(totals{usage.Uploaded, usage.Downloaded, usage.Snatches})
			got.charged += usage.DownPercent.Of(usage.Downloaded)
		}
	}
}

const tooFewBytes, tooManyBytes, overcharged = "too few bytes", "too many bytes", "too much charged"

// excess says what a replay has counted too high, if anything.
func (r *recording) excess(got *replayed) string {
	switch {
	case got.exceeds(r.moved):
		return tooManyBytes
	case got.snatches > r.moved.snatches:
		return "too many snatches"
	case got.charged > r.moved.downloaded-r.fetchedFirst:
		return overcharged
	}
	return ""
}

// shortfall says what a replay has counted too low, if anything.
func (r *recording) shortfall(got *replayed) string {
	switch {
	case r.told.exceeds(got.totals):
		return tooFewBytes
	case got.snatches < r.told.snatches:
		return "no snatch"
	case got.charged < r.told.downloaded-r.fetchedFirst:
		return "too little charged"
	case int64(got.tokens) != 1-got.snatches:
		return "a token that did not end at the snatch"
	}
	return ""
}

func (r *recording) describe(wrong string, got *replayed) string {
	return fmt.Sprintf("%s: counted %v and charged %d, of %v moved and %v told", wrong, got.totals, got.charged, r.moved, r.told)
}

// eachReplay runs a check on every replay of every recording.
func eachReplay(t *testing.T, check func(r *recording, p replay, name string)) {
	for _, r := range readRecordings(t, "*") {
		for _, p := range replays {
			check(&r, p, r.name+"/"+p.name)
		}
	}
}

func TestRecordedClientsAreCountedExactly(t *testing.T) {
	t.Parallel()
	eachReplay(t, func(r *recording, p replay, name string) {
		got := p.play(t, p.paced(r))
		switch wrong := cmp.Or(r.excess(&got), r.shortfall(&got)); {
		case wrong == "" || r.excess(&got) == "" && losesWithoutATwin.MatchString(name):
		case wrong == tooFewBytes && name == losesLikeAResentStart:
		case wrong == tooFewBytes && losesLikeItsTwin.MatchString(name):
			t.Log(name)
			got.rig.requireExactOrTwin(got.totals, r.told)
		default:
			t.Errorf("%s: %s\n%s", name, r.describe(wrong, &got), got.trace)
		}
	})
}

func TestRecordedClientsAreCountedAcrossTheSwitchOfLevel(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, from := range []model.Level{model.Level2, model.Level3} {
		t.Run(fmt.Sprint("from level ", from), func(t *testing.T) { checkRecordingsAcrossTheSwitch(t, from) })
	}
}

func checkRecordingsAcrossTheSwitch(t *testing.T, from model.Level) {
	t.Parallel()
	p := replays[1]
	for _, r := range readRecordings(t, "*") {
		lines := p.paced(&r)
		earlier, later := p.playOn(newRigAt(t, from, p.intervalMs), lines), p.playOn(newRigAt(t, from+1, p.intervalMs), lines)
		for i, h := range lines {
			if !h.arrives {
				continue
			}
			got := p.playOn(newRigAt(t, from, p.intervalMs), slices.Insert(slices.Clone(lines), i, happening{atMs: h.atMs, text: "upgrade"}))
			high := got.exceeds(r.moved.higher(earlier.totals)) || got.snatches > max(r.moved.snatches, earlier.snatches)
			low := earlier.exceeds(got.totals) && later.exceeds(got.totals) || got.snatches < min(earlier.snatches, later.snatches)
			if high || low || h.number == 1 && got.totals != later.totals {
				t.Errorf("%s, before #%d: %s; the earlier level counts %v\n%s", r.name, h.number, r.describe("wrong", &got), earlier.totals, got.trace)
			}
		}
	}
}

// disturbed plays a recording with a seed's copies. An odd seed adds delays.
func (p replay) disturbed(t *testing.T, r *recording, seed uint64) replayed {
	delays := seed%2 == 1
	return p.play(t, p.disturb(rand.New(rand.NewPCG(seed, model.HashKey([]byte(r.name)))), p.paced(r), delays))
}

func TestCopiesAndDelaysOfRecordedRequestsAddNothing(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	eachReplay(t, func(r *recording, p replay, name string) {
		for seed := *historyFirst; seed < *historyFirst+uint64(*disturbances); seed++ {
			got := p.disturbed(t, r, seed)
			if wrong := r.excess(&got); wrong != "" {
				t.Errorf("%s, seed %d: %s\n%s", name, seed, r.describe(wrong, &got), got.trace)
			}
		}
	})
}

// Up to the sizes of its trades, the first of each pair sends what the second does, and has moved more.
func TestAnUnheardResumeLooksLikeOneRun(t *testing.T) {
	shape := func(name string) (events []string) {
		var last happening
		for _, h := range readRecording(t, name).lines {
			if a := &h.announce; h.arrives && (a.Event != model.EventNone || a.Uploaded != last.announce.Uploaded) {
				events = append(events, fmt.Sprint(a.Event, a.PeerID, a.Key, a.Addr, a.URL, cmp.Compare(a.Uploaded, last.announce.Uploaded), h.echoed == last.number))
			}
			if h.arrives {
				last = h
			}
		}
		return events
	}
	for resumed, steady := range map[string]string{
		"libtorrent-seeder-outage": "libtorrent-seeder-reconnect",
		"rtorrent-seeder-outage":   "rtorrent-seeder-recheck",
	} {
		if a, b := shape(resumed), shape(steady); !slices.Equal(a, b) {
			t.Errorf("%s sends\n%q, and %s\n%q", resumed, a, steady, b)
		}
	}
}

// rTorrent's last announce has the second run's bytes, and an id of the first. So has one of the first run that is delayed.
func TestARefusedResumeLooksLikeAStraggler(t *testing.T) {
	r := readRecording(t, "rtorrent-seeder-added-passkey")
	requests := slices.DeleteFunc(r.lines, func(h happening) bool { return !h.arrives })
	last, next := requests[len(requests)-1], requests[2]
	answered := requests[last.echoed-1].announce
	if a, b := &last.announce, &next.announce; last.echoed != next.echoed || a.Event != b.Event || a.URL != b.URL || a.PeerID != b.PeerID ||
		a.Uploaded < answered.Uploaded || a.Uploaded > b.Uploaded || last.atMs-next.atMs > usualGraceMs {
		t.Errorf("%s cannot have been sent just before %s", last.text, next.text)
	}
}

func TestGeneratedHistoriesOfRecordedHabits(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	checkHistories(t, echoingAs(latest, recordedClients...), *histories/4)
}
