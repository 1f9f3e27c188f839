package bench

import (
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/offline/backtest"
	"github.com/lanternhold/lanternhold/internal/trace"
)

// announceLine is what appendRequest would tell a tracker, which then acknowledges it.
func (p *population) announceLine(index int, atMs int64) *trace.Line {
	e := &p.peers[index]
	a := model.Announce{Member: model.MemberID(e.member), InfoHash: p.infoHash(e.torrent), PeerID: p.peerID(index), Addr: p.loopbackEndpoint(index)}
	a.Uploaded, a.Downloaded = e.uploaded, e.downloaded
	if e.leecher {
		a.Left = torrentBytes - e.downloaded
	}
	if !e.started {
		a.Event, e.started = model.EventStarted, true
	}
	return &trace.Line{Type: trace.TypeAnnounce, AtMs: atMs, Announce: a}
}

const intervalMs = 30_000

// judgeTraffic gives an engine some intervals of all parts' announces, and of the first part's witnesses.
func judgeTraffic(t *testing.T, engine *backtest.Engine, options Options, rounds int) (claimed, held, suspects int64) {
	t.Helper()
	peersPerPart := options.Peers / options.Parts
	feed := func(line *trace.Line) bool {
		if err := engine.Feed(line); err != nil {
			t.Fatal(err)
		}
		return true
	}
	nowMs, random := int64(1_800_000_000_000), rand.New(rand.NewPCG(1, 1))
	populations := make([]*population, options.Parts)
	for part := range populations {
		options.Part = part
		populations[part] = newPopulation(new(options))
		populations[part].declarations(feed)
	}
	first := populations[0]
	witnesses := first.newWitnesses()
	for round := range rounds {
		for index := range peersPerPart {
			nowMs += intervalMs / int64(peersPerPart)
			for _, p := range populations {
				p.advance(index, random)
				feed(p.announceLine(index, nowMs))
			}
		}
		for i, w := range witnesses {
			event := w.event
			if round == 0 {
				w.coveredMs, event.Join = nowMs, &model.WitnessJoin{Addr: netip.AddrPortFrom(netip.MustParseAddr("127.255.0.1"), uint16(7000+i))}
			} else {
				event.Report = first.observe(w, nowMs)
			}
			feed(trace.WitnessLine(nowMs, event))
		}
	}
	results, err := engine.Finish()
	if err != nil {
		t.Fatal(err)
	}
	for _, member := range results {
		claimed, held = claimed+member.Claimed, held+member.Held
		if member.Standing != judge.Good {
			suspects++
		}
	}
	return claimed, held, suspects
}

// Several parts leave many a leecher alone in its part's share of a swarm.
func TestTheRealJudgeCreditsAllOfTheTraffic(t *testing.T) {
	t.Parallel()
	engine, err := backtest.New(backtest.Options{WindowMs: 15_000, IntervalMs: intervalMs})
	if err != nil {
		t.Fatal(err)
	}
	claimed, held, suspects := judgeTraffic(t, engine, Options{Peers: 5000, Members: 1000, Torrents: 1000, Witnesses: 50, Seed: 1, Parts: 5}, 20)
	if claimed == 0 || held > 0 || suspects > 0 {
		t.Fatalf("of %d bytes %d are held, and %d members are suspect", claimed, held, suspects)
	}
}

// A backtest takes the generator's witnesses for assigned ones, and a cluster does not.
func TestTheWitnessesMakeNobodySuspectOnACluster(t *testing.T) {
	t.Parallel()
	suspected := map[model.MemberID]bool{}
	engine, err := backtest.New(backtest.Options{WindowMs: intervalMs, IntervalMs: intervalMs, OnStep: func(step *ledger.StoredStep) {
		if step.Outcome.Verdict.Suspect {
			suspected[step.Member] = true
		}
	}})
	if err != nil {
		t.Fatal(err)
	}
	engine.ExpectAssignments()
	_, held, _ := judgeTraffic(t, engine, Options{Peers: 200, Members: 100, Torrents: 40, Witnesses: 30, Seed: 3, Parts: 1}, 60)
	if held == 0 || len(suspected) > 0 {
		t.Errorf("%d bytes are held, and %d members have been suspect", held, len(suspected))
	}
}

func TestAWitnessedPieceIsClaimedByItsSender(t *testing.T) {
	p := newPopulation(&Options{Peers: 100, Members: 100, Torrents: 1, Witnesses: 1, Seed: 1, Parts: 1})
	for i := range p.peers {
		p.peers[i].started, p.peers[i].leecher = true, false
	}
	received := map[model.PeerID]int64{}
	for _, seen := range p.observe(p.newWitnesses()[0], 10_000).Peers {
		received[seen.PeerID] += seen.Received
	}
	var claimed int64
	for i := range p.peers {
		p.advance(i, nil)
		claimed += p.peers[i].uploaded
		if p.peers[i].uploaded != received[p.peerID(i)] {
			t.Errorf("peer %d claims %d bytes, and sent %d", i, p.peers[i].uploaded, received[p.peerID(i)])
		}
	}
	if claimed != pieceBytes {
		t.Errorf("%d bytes were claimed", claimed)
	}
}

func TestAWitnessTakesNoPieceOnceItsStayIsRefused(t *testing.T) {
	tracker := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(http.StatusConflict)
		_, _ = w.Write([]byte(`{"error":"the stay has ended"}`))
	}))
	defer tracker.Close()
	api, err := newClients([]string{tracker.URL}, "token")
	if err != nil {
		t.Fatal(err)
	}
	defer api.close()
	b := &bench{population: newPopulation(&Options{Peers: 1, Members: 1, Torrents: 1, Witnesses: 1, Seed: 1, Parts: 1})}
	b.witnesses = b.newWitnesses()
	for range 3 {
		b.witnesses[0].api, b.witnesses[0].coveredMs = api, 0
		if b.reportNext(t.Context()) == nil {
			t.Error("a turn of the refused witness counts as a success")
		}
	}
	if served := b.peers[0].served; served != 1 {
		t.Errorf("its peer will claim %d pieces, want only the refused report's", served)
	}
}
