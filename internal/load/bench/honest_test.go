package bench

import (
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/judge"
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

// Several parts leave many a leecher alone in its part's share of a swarm.
func TestTheRealJudgeCreditsAllOfTheTraffic(t *testing.T) {
	t.Parallel()
	const parts, peersPerPart, intervalMs, rounds = 5, 1000, 30_000, 20
	engine, err := backtest.New(backtest.Options{WindowMs: 15_000, IntervalMs: intervalMs})
	if err != nil {
		t.Fatal(err)
	}
	feed := func(line *trace.Line) bool {
		if err := engine.Feed(line); err != nil {
			t.Fatal(err)
		}
		return true
	}
	nowMs, random := int64(1_800_000_000_000), rand.New(rand.NewPCG(1, 1))
	var populations [parts]*population
	for part := range parts {
		populations[part] = newPopulation(&Options{
			Peers: parts * peersPerPart, Members: 1000, Torrents: 1000, Witnesses: 50, Seed: 1, Parts: parts, Part: part,
		})
		populations[part].declarations(feed)
	}
	first := populations[0]
	witnesses := first.newWitnesses()
	for round := range rounds {
		for index := range peersPerPart {
			nowMs += intervalMs / peersPerPart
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
	var claimed, held, suspects int64
	for _, member := range results {
		claimed, held = claimed+member.Claimed, held+member.Held
		if member.Standing != judge.Good {
			suspects++
		}
	}
	if claimed == 0 || held > 0 || suspects > 0 {
		t.Fatalf("of %d bytes %d are held, and %d members are suspect", claimed, held, suspects)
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
