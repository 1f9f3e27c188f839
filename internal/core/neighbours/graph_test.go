package neighbours

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const size, intervalMs = 1 << 30, 1800_000

func crowd(members int) *Graph {
	g := New([]Announce{{Member: 1, Seeds: true}, {Member: 2, Left: size}}, size, intervalMs, 0, 1)
	for member := 3; member <= members; member++ {
		g.Hear(&Announce{Member: model.MemberID(member), Left: size}, 0, uint64(member))
	}
	return g
}

func TestDrawsAloneLeaveEveryNeighbourListed(t *testing.T) {
	for i, n := range crowd(20_000).seats {
		if n.degree < draws || n.degree >= listedMax {
			t.Fatalf("member %d has %d neighbours", i+1, n.degree)
		}
	}
}

func TestTheRecordIsBoundedHoweverOftenAMemberAnnounces(t *testing.T) {
	g := crowd(200)
	pairs, samples := g.pairs.len, g.progress.len
	for member := model.MemberID(3); member <= 200; member++ {
		g.Hear(&Announce{Member: member, Seeds: true}, 0, 0)
	}
	for nowMs := int64(0); nowMs < busyIntervalsMax*intervalMs; nowMs += 1000 {
		g.Hear(&Announce{Member: 2, Uploaded: math.MaxInt64, Left: size, Stopped: nowMs%2000 == 0}, nowMs, uint64(nowMs))
	}
	pairs, samples = g.pairs.len-pairs, g.progress.len-samples-198
	if pairs < 2*promptRescues || pairs > 32 || samples > 100 {
		t.Errorf("one member added %d pairs and %d samples", pairs, samples)
	}
}

func TestAStormWithoutAPeakStillDeliversItsRecord(t *testing.T) {
	g, left := crowd(10), int64(size)
	for nowMs := int64(0); ; nowMs += intervalMs / bucketsPerInterval {
		left -= 1000
		g.Hear(&Announce{Member: 2, Left: left}, nowMs, 0)
		if record, _ := g.Deliver(model.Period{ToMs: nowMs}, nowMs); !record.Pending() {
			if again, _ := g.Deliver(model.Period{ToMs: nowMs + 1}, nowMs); nowMs != (busyIntervalsMax+1)*intervalMs || again != nil {
				t.Errorf("it came after %d ms, or twice", nowMs)
			}
			return
		}
	}
}

func TestADecodedGraphGoesOnAlike(t *testing.T) {
	random, steady, decoded := rand.New(rand.NewPCG(1, 2)), crowd(20), crowd(20)
	for step := range int64(3000) {
		a := Announce{Member: model.MemberID(1 + random.IntN(150)), Uploaded: random.Int64N(size), Left: size - random.Int64N(2), Stopped: random.IntN(9) == 0}
		a.Seeds = random.IntN(3) == 0
		if a.Seeds {
			a.Left = 0
		}
		if step%50 == 0 {
			encoded := codec.Encode(decoded)
			decoded = new(Graph)
			if codec.Decode(encoded, decoded) != nil {
				t.Fatal("it does not decode")
			}
		}
		for _, g := range []*Graph{steady, decoded} {
			g.Hear(&a, step*10_000, uint64(step))
		}
		if !slices.Equal(steady.AppendListed(nil, a.Member, false), decoded.AppendListed(nil, a.Member, false)) {
			t.Fatalf("the lists differ at step %d", step)
		}
	}
	if !bytes.Equal(codec.Encode(steady), codec.Encode(decoded)) {
		t.Error("the states differ")
	}
}

func TestASeatSaysWhatItsNodeWould(t *testing.T) {
	random, g := rand.New(rand.NewPCG(3, 2)), crowd(300)
	for step := range int64(20_000) {
		left := func() int64 { return g.size - random.Int64N(1<<random.IntN(29)) }
		a := Announce{Member: model.MemberID(1 + random.IntN(400)), Left: left(), Seeds: random.IntN(9) == 0, Stopped: random.IntN(9) == 0}
		if g.Hear(&a, step*10_000, uint64(step)); step == 10_000 {
			g.Resize(size / 3)
		}
		i, atMs := random.Uint32N(uint32(g.Len())), uint32(step*10_000)
		n := g.nodes.at(i)
		for _, fits := range []wanting{{1, math.MaxInt64}, {math.MinInt64, math.MaxInt64}, {math.MinInt64, left()}, {math.MinInt64, n.left - 1}} {
			if want := g.present(n, atMs) && n.left >= fits.least && n.left <= fits.most; g.suits(i, atMs, fits, g.gradeOf(fits.least), g.gradeOf(fits.most)) != want {
				t.Fatalf("step %d: whether %+v is among %v should be %t", step, n, fits, want)
			}
		}
	}
}

type atLastLevel struct{ *Graph }

func (g atLastLevel) Code(c *codec.Coder) {
	c.SetLevel(uint8(model.LevelMax))
	g.Graph.Code(c)
}

func TestALazySnapshotIgnoresEachChangeOfANode(t *testing.T) {
	const member, members = 7, 2*pageNodes + 5
	changes := map[string]func(g *Graph){
		"an announce": func(g *Graph) { g.Hear(&Announce{Member: member, Uploaded: 1, Left: 1}, 9_000_000, 1) },
		"a newcomer":  func(g *Graph) { g.Hear(&Announce{Member: 9999, Downloaded: true}, 9_000_000, 1) },
		"a new size":  func(g *Graph) { g.Resize(size / 3) },
		"an audit":    func(g *Graph) { g.NoteAudit(member, model.AuditTrial) },
		"a repeat":    func(g *Graph) { g.RepeatProbes([]model.MemberID{member}) },
		"a doubt":     func(g *Graph) { g.DoubtProbe(member, 1, 1) },
		"a big claim": func(g *Graph) { g.DoubtLargeClaim(member) },
		"a tour":      func(g *Graph) { g.NoteTour(member) },
		"a piece":     func(g *Graph) { g.NotePiece(member, 5) },
	}
	for name, change := range changes {
		g := crowd(members)
		g.Hear(&Announce{Member: member, Uploaded: 9 * size, Left: size}, 1000, 1)
		g.NoteAudit(member, model.AuditProbe)
		want, snapshot := codec.Encode(atLastLevel{g}), codec.LazySnapshot(atLastLevel{g})
		change(g)
		var got []byte
		for piece := range snapshot {
			got = append(got, piece...)
		}
		if changed := !bytes.Equal(codec.Encode(atLastLevel{g}), want); !changed || !bytes.Equal(got, want) {
			t.Errorf("%s: changed the graph %t, and the snapshot %t", name, changed, !bytes.Equal(got, want))
		}
	}
}
