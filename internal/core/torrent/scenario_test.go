package torrent_test

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// A scenario is a script on one torrent, with a window and an interval of 60 s:
// a window is due 76 s after its end, and its deadline is 120 s after that. The
// shard is restored from a snapshot after every line. Each line is a time in
// seconds, a verb from the table below and name=value fields.
//
// Regenerate the expected output with -rewrite, and read the difference.
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata/scenarios", func(t *testing.T, path string) {
		runScenario(t, model.LevelMax, path)
	})
}

// A scenario whose output differs at level 2 has a copy for it, which must not be rewritten.
func TestScenariosAtLevel2(t *testing.T) {
	datadriven.Walk(t, "testdata/scenarios", func(t *testing.T, path string) {
		own := filepath.Join("testdata/level2-scenarios", filepath.Base(path))
		if _, err := os.Stat(own); err == nil {
			path = own
		}
		runScenario(t, model.Level2, path)
	})
}

func runScenario(t *testing.T, level model.Level, path string) {
	s := &scenario{rig: newRigAt(t, level, 60_000)}
	datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
		s.TB = t
		s.out.Reset()
		for line := range strings.Lines(d.Input) {
			s.run(strings.Fields(line))
			s.restart()
		}
		return s.out.String()
	})
}

var verbs = map[string]func(*scenario){
	"announce": func(s *scenario) { s.send() },
	"ask":      (*scenario).ask,
	"join":     (*scenario).join,
	"report":   (*scenario).report,
	"assign":   (*scenario).assign,
	"errands":  (*scenario).tasks,
	"finalize": (*scenario).printWindows,
	"deliver":  (*scenario).printUsage,
	"peers":    (*scenario).printPeers,
	"scrape":   func(s *scenario) { s.printf("%+v", call(s.rig, torrent.Scrape, torrent.Hashes{hashOf(1)})[0]) },
	"lag": func(s *scenario) {
		s.printf("lag %d s", call(s.rig, torrent.ReadStats, codec.Empty{}).FinalizationLagMs/1000)
	},
	"delete": func(s *scenario) { call(s.rig, torrent.DeleteTorrent, hashOf(1)) },
	"erase":  func(s *scenario) { call(s.rig, torrent.EraseMember, model.MemberID(s.number("member", 0))) },
	"import": func(s *scenario) { call(s.rig, torrent.ImportPeers, torrent.Announces{*s.parseAnnounce()}) },
	// "resume" ends an outage that began with the previous line.
	"resume": func(s *scenario) { call(s.rig, torrent.Tick, torrent.TickRequest{}) },
}

type scenario struct {
	*rig
	fields map[string][]string
	out    strings.Builder
}

func (s *scenario) run(words []string) {
	s.fields = map[string][]string{"at": {words[0]}}
	for _, word := range words[2:] {
		name, value, _ := strings.Cut(word, "=")
		s.fields[name] = append(s.fields[name], value)
	}
	if words[1] == "resume" {
		s.nowMs = s.time("at")
	}
	for s.nowMs < s.time("at") {
		s.pass(min(s.time("at")-s.nowMs, max(1000, (s.time("at")-s.nowMs)/1000)))
	}
	verbs[words[1]](s)
}

func (s *scenario) printf(format string, args ...any) { fmt.Fprintf(&s.out, format+"\n", args...) }

func (s *scenario) text(name string) string { return strings.Join(s.fields[name], "") }

func (s *scenario) has(name string) bool { return len(s.fields[name]) > 0 }

func (s *scenario) number(name string, absent int64) int64 {
	if !s.has(name) {
		return absent
	}
	return s.parse(s.text(name))
}

func (s *scenario) parse(text string) int64 {
	n, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		s.Fatal(err)
	}
	return n
}

func (s *scenario) time(name string) int64 { return epochMs + 1000*s.number(name, 0) }

func span(p model.Period) string {
	return fmt.Sprintf("%d..%d", (p.FromMs-epochMs)/1000, (p.ToMs-epochMs)/1000)
}

func (s *scenario) parseAnnounce() *model.Announce {
	a := seeder(1, int(s.number("member", 1)))
	a.PeerID[19], a.Key, a.Event = byte(s.number("peer", 0)), uint64(s.number("key", 0)), model.ParseEvent([]byte(s.text("event")))
	a.Uploaded, a.Downloaded, a.Left = s.number("up", 0), s.number("down", 0), s.number("left", 0)
	a.Terms.UpPercent = model.Percent(s.number("percent", 100))
	a.Addr = netip.AddrPortFrom(a.Addr.Addr(), a.Addr.Port()+uint16(s.number("peer", 0)))
	if s.has("addr") {
		a.Addr = netip.MustParseAddrPort(s.text("addr"))
	}
	a.Seq = uint64(s.number("seq", 0))
	return a
}

func (s *scenario) send() model.AnnounceReply {
	reply, err := s.announce(s.parseAnnounce())
	if err != nil {
		s.printf("refused: %v", err)
	}
	return reply
}

func (s *scenario) ask() {
	reply := s.send()
	s.printf("member %d is shown %d seeders, %d leechers: %v", s.number("member", 1), reply.Seeders, reply.Leechers, listed(&reply))
}

func listed(reply *model.AnnounceReply) (addrs []netip.AddrPort) {
	for size, list := range map[int][]byte{6: reply.Peers4, 18: reply.Peers6} {
		for raw := range slices.Chunk(list, size) {
			ip, _ := netip.AddrFromSlice(raw[:size-2])
			addrs = append(addrs, netip.AddrPortFrom(ip, uint16(raw[size-2])<<8|uint16(raw[size-1])))
		}
	}
	slices.SortFunc(addrs, netip.AddrPort.Compare)
	return addrs
}

func (s *scenario) witnessAddr() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, 0, 1}), uint16(s.number("witness", 1)))
}

func (s *scenario) witness(event model.WitnessEvent) {
	event.Host, event.Witness, event.InfoHash = 1, fmt.Sprint(s.number("witness", 1)), hashOf(1)
	if err := s.postEvents(event); err != nil {
		s.printf("refused: %v", err)
	}
}

func (s *scenario) join() {
	s.witness(model.WitnessEvent{Join: &model.WitnessJoin{
		PeerID: model.PeerID{byte(s.number("stay", 1))}, Addr: s.witnessAddr(), Assignment: uint64(s.number("id", 0)),
	}})
}

// report takes peer observations as saw=ADDRESS:PORT,BYTES and perhaps piece numbers.
func (s *scenario) report() {
	report := model.WitnessReport{
		Seq: uint64(s.number("seq", 1)), Period: model.Period{FromMs: s.time("from"), ToMs: s.time("to")}, Final: s.has("final"),
	}
	for _, saw := range s.fields["saw"] {
		parts := strings.Split(saw, ",")
		seen := model.PeerObservation{Addr: netip.MustParseAddrPort(parts[0]), Received: s.parse(parts[1]), Checked: len(parts) > 2}
		for _, piece := range parts[2:] {
			seen.Pieces = append(seen.Pieces, uint32(s.parse(piece)))
		}
		report.Peers = append(report.Peers, seen)
	}
	s.witness(model.WitnessEvent{Report: &report})
}

func (s *scenario) assign() {
	held, err := torrent.Assign.Call(s.rig, group, &torrent.Assignments{{
		ID: uint64(s.number("id", 0)), Kind: model.AuditKind(s.text("kind")), InfoHash: hashOf(1), Member: model.MemberID(s.number("member", 0)),
		Host: 1, Witness: fmt.Sprint(s.number("witness", 1)), Addr: s.witnessAddr(),
		Period: model.Period{FromMs: s.nowMs, ToMs: s.time("to")}, Shown: !s.has("control"), ShownPercent: 40, TakeBytes: 1000,
		Isolated: s.has("enclosed"),
	}})
	if err != nil {
		s.printf("refused: %v", err)
	} else if len(held) == 0 {
		s.printf("assignment %d declined", s.number("id", 0))
	}
}

func (s *scenario) tasks() {
	tasks := call(s.rig, torrent.Tasks, torrent.TasksRequest{Host: 1})
	for _, e := range tasks {
		slices.SortFunc(e.Dial, netip.AddrPort.Compare)
		s.printf("errand %d dials %v", e.ID, e.Dial)
	}
	if len(tasks) == 0 {
		s.printf("no errands")
	}
}

func flags(names map[string]bool) string {
	var set []string
	for name, on := range names {
		if on {
			set = append(set, " "+name)
		}
	}
	slices.Sort(set)
	return strings.Join(set, "")
}

func (s *scenario) printWindows() {
	windows := s.finalize()
	if len(windows) == 0 {
		s.printf("at %s nothing is final", s.text("at"))
	}
	for _, in := range windows {
		s.printf("window %s%s", span(in.Window), flags(map[string]bool{"reports-missing": in.ReportsMissing}))
		for _, c := range in.Claims {
			s.printf("  claim member=%d %s up=%d down=%d left=%d>%d%s", c.Member, span(c.Period), c.Uploaded, c.Downloaded, c.LeftBefore,
				c.LeftAfter, flags(map[string]bool{"joined": c.Joined, "stopped": c.Stopped, "after-reset": c.AfterReset}))
		}
		for _, silent := range in.Silent {
			s.printf("  silent member=%d left=%d", silent.Member, silent.Left)
		}
		for _, e := range in.Observations {
			if e.Member != 0 || e.Received > 0 {
				s.printf("  encounter stay=%d member=%d %s received=%d verified=%d", e.Session, e.Member, span(e.Period), e.Received, e.Verified)
			}
		}
		for _, t := range in.Trials {
			s.printf("  trial %d %s member=%d %s claimed=%d received=%d%s", t.Assignment, t.Kind, t.Member, span(t.Period), t.Claimed,
				t.Received, flags(map[string]bool{"shown": t.Shown, "reached": t.Reached, "disturbed": t.Disturbed}))
		}
		for _, outage := range in.Outages {
			s.printf("  outage %s", span(outage))
		}
		for _, period := range in.Elsewhere {
			s.printf("  elsewhere %s", span(period))
		}
	}
}

func (s *scenario) printUsage() {
	for _, batch := range s.deliver() {
		for _, u := range batch.Usage {
			s.printf("member %d: up=%d at %d%% down=%d snatches=%d seeded=%ds", u.Member, u.Uploaded, u.UpPercent, u.Downloaded, u.Snatches, u.SeededMs/1000)
		}
		for _, outage := range batch.Outages {
			s.printf("outage %s", span(outage))
		}
	}
}

func (s *scenario) printPeers() {
	for _, p := range call(s.rig, torrent.Peers, torrent.PeersRequest{InfoHash: new(hashOf(1))}).Peers {
		s.printf("member %d at %v: up=%d left=%d", p.Member, p.Addrs, p.Uploaded, p.Left)
	}
	stats := call(s.rig, torrent.ReadStats, codec.Empty{})
	s.printf("%d records in %d torrents", stats.PeerRecords, stats.Torrents)
}
