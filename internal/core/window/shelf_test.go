package window

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// strangers is a swarm in which no sighting is a member.
type strangers struct{}

func (strangers) Match(report *model.WitnessReport) []model.MemberID {
	return make([]model.MemberID, len(report.Peers))
}

func (strangers) Geometry() (size, pieceLength int64) { return 0, 0 }

// clearShelf leaves the book as if it had no shelf.
func (b *Book) clearShelf() {
	var all []*stay
	for s, e := range b.shelf.with(b.stays) {
		if s == nil {
			s = e.decode()
		}
		all = append(all, s)
	}
	b.stays, b.shelf = all, shelf{}
}

const shelfStepMs = 3_600_000

// anyChange returns one of the things that can happen to stays. Its names, addresses
// and times are few, so that repeats and overlaps are common.
func anyChange(random *rand.Rand, clock *Clock, policy *model.Policy) func(*Book) any {
	anyAddr := func() netip.AddrPort {
		ip := netip.AddrFrom4([4]byte{10, 0, 0, byte(random.IntN(30))})
		return netip.AddrPortFrom([]netip.Addr{ip, ip, netip.AddrFrom16(ip.As16()), {}}[random.IntN(4)], uint16(random.IntN(3)))
	}
	event := &model.WitnessEvent{Machine: model.MachineID(random.IntN(2)), Witness: fmt.Sprint("w", random.IntN(12))}
	switch random.IntN(10) {
	case 0:
		a := model.Assignment{
			ID: 1 + random.Uint64N(4), Kind: model.AuditClosed, Member: model.MemberID(1 + random.IntN(3)), Shown: random.IntN(3) > 0,
			Machine: event.Machine, Witness: event.Witness, Addr: anyAddr(), Period: model.Period{ToMs: clock.NowMs + 4*shelfStepMs},
		}
		return func(b *Book) any { return b.Assign(&a, &Scene{}, clock, policy) }
	case 1:
		heard := Heard{Member: model.MemberID(1 + random.IntN(3)), Current: true}
		return func(b *Book) any { b.Hear(heard, clock.NowMs); return b.stayCount() }
	case 2:
		event.Join = &model.WitnessJoin{PeerID: model.PeerID{byte(random.IntN(3))}, Addr: anyAddr(), Assignment: random.Uint64N(5)}
		return func(b *Book) any {
			return fmt.Sprint(b.Join(event, b.AssumeAssigned(1), clock, policy), b.Witnesses(0, clock.NowMs))
		}
	case 3, 4:
		clock.NowMs += random.Int64N(2) * shelfStepMs
		return func(b *Book) any { return b.Advance(clock, policy, func(model.MachineID) {}) }
	case 5:
		return func(b *Book) any { return b.Expire(clock.Ago(policy.HorizonMs()), policy) }
	}
	toMs := clock.NowMs - (random.Int64N(3)*random.Int64N(8)-random.Int64N(2))*shelfStepMs
	event.Report = &model.WitnessReport{
		Seq: random.Uint64N(4), Period: model.Period{FromMs: toMs - random.Int64N(3)*shelfStepMs, ToMs: toMs}, Final: random.IntN(3) > 0,
		Peers: []model.Sighting{{Addr: anyAddr(), Received: 1}},
	}
	return func(b *Book) any { return fmt.Sprint(b.Report(event, strangers{}, admitAll, clock, policy)) }
}

func admitAll() error { return nil }

// atLevel2 codes a book as a shard of feature level 2 does.
type atLevel2 struct{ *Book }

func (b atLevel2) Code(c *codec.Coder) {
	c.SetLevel(2)
	b.Book.Code(c)
}

func TestTheShelfChangesNothing(t *testing.T) {
	policy := model.DefaultPolicy(shelfStepMs, shelfStepMs)
	var takenBack, expired int
	for seed := range uint64(20) {
		random, clock := rand.New(rand.NewPCG(seed, 8)), &Clock{NowMs: 20_000 * model.DayMs}
		book, plain := new(Book), new(Book)
		for step := range 2000 {
			change, shelved, all := anyChange(random, clock, &policy), book.shelf.count(), book.stayCount()
			plain.clearShelf()
			got, want := fmt.Sprint(change(book)), fmt.Sprint(change(plain))
			if book.shelf.count() < shelved && book.stayCount() == all {
				takenBack++
			} else if book.shelf.count() < shelved {
				expired++
			}
			plain.clearShelf()
			window := model.Period{FromMs: clock.NowMs - 9*shelfStepMs, ToMs: clock.NowMs - 8*shelfStepMs}
			encoded := codec.Encode(atLevel2{book})
			if got != want || book.reportsMissing(window, &policy) != plain.reportsMissing(window, &policy) || !bytes.Equal(encoded, codec.Encode(atLevel2{plain})) {
				t.Fatalf("seed %d differs at step %d, with results %s and %s", seed, step, got, want)
			}
			if book.encounters, plain.encounters = nil, nil; step%500 == 499 {
				*book = Book{}
				if err := codec.Decode(codec.Encode(atLevel2{plain}), atLevel2{book}); err != nil || len(book.shelf.entries) == 0 {
					t.Fatalf("seed %d: error %v, and %d stays on the shelf", seed, err, book.shelf.count())
				}
			}
		}
	}
	if takenBack < 100 || expired < 100 {
		t.Errorf("stays were taken back %d times, and expired %d times", takenBack, expired)
	}
}

// BenchmarkFullShelf times what walks the stays of a torrent that is at StaysMax.
func BenchmarkFullShelf(b *testing.B) {
	policy, clock := model.DefaultPolicy(shelfStepMs, shelfStepMs), &Clock{NowMs: 20_000 * model.DayMs}
	book := new(Book)
	event := &model.WitnessEvent{Report: &model.WitnessReport{Seq: 1, Period: model.Period{FromMs: clock.NowMs - 1, ToMs: clock.NowMs}, Final: true}}
	for i := range StaysMax {
		event.Witness = fmt.Sprint("w", i%800)
		s := book.openStay(0, event.Witness, event.Report.FromMs, clock.NowMs)
		s.spans, s.final = []model.Period{event.Report.Period}, true
	}
	advance := func() { book.Advance(clock, &policy, func(model.MachineID) {}) }
	advance()
	var encoded []byte
	for name, walk := range map[string]func(){
		"tick":     advance,
		"report":   func() { _ = book.HasRoomFor(event); _, _ = book.Report(event, strangers{}, admitAll, clock, &policy) },
		"stranger": func() { book.witnessAddrs() },
		"expire":   func() { book.shelf.heardAtMs = 0; book.Expire(1, &policy) },
		"encode":   func() { encoded = codec.Append(encoded[:0], book) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				walk()
			}
		})
	}
}
