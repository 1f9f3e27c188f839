package workload

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/blackbox/client"
	"github.com/lanternhold/lanternhold/blackbox/record"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

var (
	modelSeeds = flag.Uint64("seeds", 8, "how many times to play each kind of client from each feature level")
	modelFirst = flag.Uint64("seed", 0, "the first seed")
	modelShown = flag.Bool("show", false, "log each request")
)

var firstAnnounce = client.Announce{Member: 1, Torrent: 1, Port: seederPort, Key: 1}

// playTrader gives t its turns as Workload.trade does.
func (m *miniature) playTrader(t trader, pace time.Duration, turns int) {
	var peers int64
	t.random, t.last, turns = m.random, firstAnnounce, 1+turns>>m.random.IntN(4) // most doubts are about the first runs
	m.switchMs = m.nowMs + m.random.Int64N(int64(turns)*pace.Milliseconds())
	for turn := 0; turn < turns || len(t.unacknowledged) > 0; turn++ {
		m.pause(pace)
		if len(t.acknowledged) > 0 && m.random.IntN(replayOdds) == 0 {
			m.resend(t.acknowledged[m.random.IntN(len(t.acknowledged))])
			continue
		}
		if len(t.unacknowledged) == 0 {
			t.outgrow(m.heldTo())
			t.begin(func() int64 { peers++; return peers })
			t.claim.From = m.now()
		}
		a := t.unacknowledged[0]
		if m.random.IntN(hangUpOdds) == 0 {
			m.dispatch(a, false)
		}
		twin := m.random.IntN(2 * twinOdds)
		if twin == 0 {
			m.try(a)
		}
		id, ok := m.try(a)
		node := m.node
		if twin == 1 {
			m.try(a)
		}
		if ok && t.acknowledge(record.Attempt{Span: record.Span{To: m.now()}, Node: node}, id) {
			m.addClaims(t.doubt.due(t.claim, &t.last))
		}
	}
	m.addClaims(t.doubt.end(t.claim.To))
}

// A kind is a client of the workload, which plays from some feature level on.
type kind struct {
	name string
	from model.Level
	play func(m *miniature)
}

func trades(t trader, pace time.Duration, turns int) func(*miniature) {
	return func(m *miniature) {
		t := t
		t.echoes = m.heldTo() < NewestLevel && !t.deaf
		t.outgrows = m.random.IntN(2) == 0
		m.playTrader(t, pace, turns)
	}
}

func restarts(echoes, forgets bool) func(*miniature) {
	return func(m *miniature) {
		r := restarter{line: m, random: m.random, echoes: echoes, outgrows: !echoes && m.random.IntN(2) == 0, last: firstAnnounce}
		m.switchMs = m.nowMs + 20_000 + m.random.Int64N(20_000)
		goesOn := func() bool { return len(r.past) < 200 }
		if forgets {
			r.forgetAtEachPause(goesOn)
		}
		for goesOn() {
			r.run()
		}
	}
}

const slow, quick = 500 * time.Millisecond, 60 * time.Millisecond

var kinds = []kind{
	{"in order", 1, trades(trader{style: inOrder}, slow, 300)},
	{"shuffled", 1, trades(trader{style: shuffled}, slow, 300)},
	{"fresh keys", 1, trades(trader{style: freshKeys}, slow, 300)},
	{"endless", 1, trades(trader{style: endless}, slow, 300)},
	{"many runs", 2, trades(trader{style: manyRuns}, quick, 2000)},
	{"several keys", 2, trades(trader{style: severalKeys}, quick, 2000)},
	{"churns in order", 2, trades(trader{style: inOrder, churns: true}, quick, 2000)},
	{"churns with keys", 2, trades(trader{style: freshKeys, churns: true}, quick, 2000)},
	{"deaf, fresh keys", 4, trades(trader{style: freshKeys, deaf: true}, quick, 2000)},
	{"deaf, many runs", 4, trades(trader{style: manyRuns, deaf: true}, quick, 2000)},
	{"deaf, several keys", 4, trades(trader{style: severalKeys, deaf: true}, quick, 2000)},
	{"deaf, one key", 4, trades(trader{style: oneKey, deaf: true}, quick, 2000)},
	{"echoing restarter", 3, restarts(true, false)},
	{"deaf restarter", 3, restarts(false, false)},
	{"aria2", 4, restarts(true, true)},
}

// A run of the black box has no seed, and plays over a hundred clients. So a client that is miscounted once in
// ten thousand times fails one run in a hundred. With many seeds this finds that, and -seed N -seeds 1 -show explains it.
func TestEachKindOfClientIsCountedAsTheBlackBoxRequires(t *testing.T) {
	for _, k := range kinds {
		for level := k.from; level <= NewestLevel; level++ {
			t.Run(fmt.Sprintf("%s/from level %d", k.name, level), func(t *testing.T) {
				t.Parallel()
				failed := map[string][]uint64{}
				for seed := *modelFirst; seed < *modelFirst+*modelSeeds; seed++ {
					m := newMiniature(t, seed, level)
					k.play(m)
					if broken := m.judge(); broken != "" {
						failed[broken] = append(failed[broken], seed)
					}
				}
				for broken, seeds := range failed {
					t.Errorf("%d of %d are %s, first the seeds %v", len(seeds), *modelSeeds, broken, seeds[:min(5, len(seeds))])
				}
			})
		}
	}
}

// Level 4 has paid a part of this client's last run, and still takes the stopped before it for the latest announce.
func TestARunThatLevel4HasPaidInPartCountsOnce(t *testing.T) {
	m := newMiniature(t, 103122, model.Level4)
	trades(trader{style: oneKey, deaf: true}, quick, 300)(m)
	if broken := m.judge(); broken != "" {
		t.Errorf("its total is %s", broken)
	}
}
