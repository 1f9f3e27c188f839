package simulate_test

import (
	"maps"
	"math"
	"net/netip"
	"slices"
	"testing"

	"gonum.org/v1/gonum/stat"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/trace"
)

// observer measures honest swarms from a trace alone, so that one piece of code
// describes both the recordings and the model.
type observer map[model.InfoHash]*observed

type observed struct {
	size, pieceLength int64
	runs              map[model.PeerID]model.Announce
	peers             map[netip.Addr]*observedPeer
	upByMinute        map[int64]float64
	downByMin         map[int64]float64
	// sessions holds each session's totals for each remote, and open the stays by witness.
	sessions []map[netip.Addr]model.PeerObservation
	open     map[string]map[netip.Addr]model.PeerObservation
}

type observedPeer struct{ firstMs, lastMs, uploaded int64 }

func (p *observedPeer) bytesPerMs() float64 { return float64(p.uploaded) / float64(p.lastMs-p.firstMs) }

func (o observer) see(line *trace.Line) error {
	event := &line.Witness
	switch {
	case line.Type == trace.TypeTorrent:
		o[line.Torrent.InfoHash] = &observed{
			size: line.Torrent.Size, pieceLength: line.Torrent.PieceLength,
			runs: map[model.PeerID]model.Announce{}, peers: map[netip.Addr]*observedPeer{},
			upByMinute: map[int64]float64{}, downByMin: map[int64]float64{},
			open: map[string]map[netip.Addr]model.PeerObservation{},
		}
	case line.Type == trace.TypeAnnounce:
		o[line.Announce.InfoHash].announce(line.AtMs, line.Announce)
	case event.Join != nil:
		s := o[event.InfoHash]
		s.open[event.Witness] = map[netip.Addr]model.PeerObservation{}
		s.sessions = append(s.sessions, s.open[event.Witness])
	case event.Report != nil:
		session := o[event.InfoHash].open[event.Witness]
		for _, seen := range event.Report.Peers {
			o[event.InfoHash].downByMin[event.Report.ToMs/60_000] += float64(seen.Received - seen.Sent)
			sum := session[seen.Addr.Addr()]
			sum.Received += seen.Received
			sum.WantedMs += seen.WantedMs
			sum.UnchokedMs += seen.UnchokedMs
			session[seen.Addr.Addr()] = sum
		}
	}
	return nil
}

func (s *observed) announce(atMs int64, a model.Announce) {
	before := s.runs[a.PeerID]
	s.runs[a.PeerID] = a
	if a.Event == model.EventStarted {
		before = a
	}
	if a.Addr.Addr().Is6() {
		s.runs[a.PeerID] = before // its IPv4 twin follows
		return
	}
	p := s.peers[a.Addr.Addr()]
	if p == nil {
		p = &observedPeer{firstMs: atMs}
		s.peers[a.Addr.Addr()] = p
	}
	if a.Uploaded > before.Uploaded {
		p.uploaded, p.lastMs = p.uploaded+a.Uploaded-before.Uploaded, atMs
		s.upByMinute[atMs/60_000] += float64(a.Uploaded - before.Uploaded)
	}
	s.downByMin[atMs/60_000] += float64(max(0, a.Downloaded-before.Downloaded))
}

func sum(byMinute map[int64]float64) (total float64) {
	for _, bytes := range byMinute {
		total += bytes
	}
	return total
}

// samples holds the observations behind each figure, over any number of traces.
type samples map[string][]float64

func (into samples) add(name string, value float64) { into[name] = append(into[name], value) }

func (into samples) count(name string, yes bool) {
	if yes {
		into.add(name, 1)
	} else {
		into.add(name, 0)
	}
}

func (into samples) take(o observer) {
	swarms := slices.SortedFunc(maps.Values(o), func(a, b *observed) int { return len(b.peers) - len(a.peers) })
	into.takeFlashCrowd(swarms[0])
	for _, s := range swarms {
		into.add("uploads over downloads", sum(s.upByMinute)/sum(s.downByMin))
		if s.size != 256<<20 {
			continue
		}
		for _, session := range s.sessions {
			for _, seen := range session {
				if len(session) == 1 {
					into.count("audited seeders that gave nothing", seen.Received == 0)
					into.count("audited seeders that gave at most five pieces", seen.Received <= 5*s.pieceLength)
				}
			}
		}
	}
}

func (into samples) takeFlashCrowd(s *observed) {
	for minute, down := range s.downByMin {
		if down > sum(s.downByMin)/30 {
			into.add("log of a busy minute's uploads over downloads", math.Log(s.upByMinute[minute]/down))
		}
	}
	for _, p := range s.peers {
		if p.uploaded > 0 {
			into.add("log upload rate", math.Log(p.bytesPerMs()))
		}
	}
	for _, session := range s.sessions {
		for addr, seen := range session {
			p := s.peers[addr]
			if p == nil || p.uploaded == 0 || seen.WantedMs < 30_000 {
				continue
			}
			into.count("peers that gave the witness nothing", seen.Received == 0)
			if seen.Received > 0 {
				into.add("log of received over claimed", math.Log(float64(seen.Received)/float64(p.uploaded)))
			}
			if seen.Received > 0 && seen.UnchokedMs >= 5000 {
				into.add("log of unchoked over claimed rate", math.Log(float64(seen.Received)/float64(seen.UnchokedMs)/p.bytesPerMs()))
			}
		}
	}
}

func TestHonestSwarmsResembleTheRecordedOnes(t *testing.T) {
	figures := []struct {
		name      string
		statistic func(x, weights []float64) float64
		tolerance float64
	}{
		{"uploads over downloads", stat.Mean, 0.01},
		{"log of a busy minute's uploads over downloads", stat.StdDev, 0.1},
		{"log upload rate", stat.StdDev, 0.25},
		{"peers that gave the witness nothing", stat.Mean, 0.15},
		{"log of received over claimed", stat.StdDev, 0.35},
		{"log of unchoked over claimed rate", stat.StdDev, 0.35},
		{"audited seeders that gave nothing", stat.Mean, 0.02},
		{"audited seeders that gave at most five pieces", stat.Mean, 0.25},
	}
	for _, set := range []string{"a", "c"} {
		actual, modelled := samples{}, samples{}
		actual.take(observeFile(t, "../../../testdata/traces/real-"+set+"-honest.jsonl.gz"))
		for seed := range uint64(8) {
			o := observer{}
			play(t, scenario(t, "recorded-"+set), seed, o.see)
			modelled.take(o)
		}
		for _, f := range figures {
			want, got := f.statistic(actual[f.name], nil), f.statistic(modelled[f.name], nil)
			t.Logf("set %s: %s: recorded %.3f, modelled %.3f", set, f.name, want, got)
			if !(math.Abs(got-want) <= f.tolerance) {
				t.Errorf("set %s: %s is off by more than %v", set, f.name, f.tolerance)
			}
		}
	}
}

func observeFile(t *testing.T, path string) observer {
	t.Helper()
	file, err := trace.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = file.Close() }()
	o := observer{}
	for line, err := range trace.Lines(file) {
		if err != nil {
			t.Fatal(err)
		}
		_ = o.see(line)
	}
	return o
}
