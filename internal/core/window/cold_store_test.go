package window

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// strangers is a swarm in which no peer observation is a member.
type strangers struct{}

func (strangers) Match(report *model.WitnessReport) []model.MemberID {
	return make([]model.MemberID, len(report.Peers))
}

func (strangers) Geometry() (size, pieceLength int64) { return 0, 0 }

func (strangers) InStorm() bool { return false }

func (strangers) InfoHash() model.InfoHash { return model.InfoHash{} }

// clearColdStore leaves the buffer as if it had no cold store.
func (b *Buffer) clearColdStore() {
	var all []*session
	for s, e := range b.coldStore.with(b.sessions) {
		if s == nil {
			s = e.decode()
		}
		all = append(all, s)
	}
	b.sessions, b.coldStore = all, coldStore{}
}

const coldStoreStepMs = 3_600_000

// anyChange returns one of the things that can happen to sessions. Its names, addresses
// and times are few, so that repeats and overlaps are common.
func anyChange(random *rand.Rand, clock *Clock, policy *model.Policy) func(*Buffer) any {
	anyAddr := func() netip.AddrPort {
		ip := netip.AddrFrom4([4]byte{10, 0, 0, byte(random.IntN(30))})
		return netip.AddrPortFrom([]netip.Addr{ip, ip, netip.AddrFrom16(ip.As16()), {}}[random.IntN(4)], uint16(random.IntN(3)))
	}
	event := &model.WitnessEvent{Host: model.HostID(random.IntN(2)), Witness: fmt.Sprint("w", random.IntN(12))}
	switch random.IntN(10) {
	case 0:
		a := model.Assignment{
			ID: 1 + random.Uint64N(4), Kind: model.AuditClosed, Member: model.MemberID(1 + random.IntN(3)), Shown: random.IntN(3) > 0,
			Host: event.Host, Witness: event.Witness, Addr: anyAddr(), Period: model.Period{ToMs: clock.NowMs + 4*coldStoreStepMs},
		}
		return func(b *Buffer) any { return b.Assign(&a, &Scene{}, clock, policy) }
	case 1:
		heard := Heard{Member: model.MemberID(1 + random.IntN(3)), Current: true}
		return func(b *Buffer) any { b.Hear(heard, clock.NowMs); return b.sessionCount() }
	case 2:
		event.Join = &model.WitnessJoin{PeerID: model.PeerID{byte(random.IntN(3))}, Addr: anyAddr(), Assignment: random.Uint64N(5)}
		return func(b *Buffer) any {
			return fmt.Sprint(b.Join(event, b.AssumeAssigned(1), clock, policy), b.Witnesses(0, clock.NowMs))
		}
	case 3, 4:
		clock.NowMs += random.Int64N(2) * coldStoreStepMs
		return func(b *Buffer) any { return b.Advance(clock, policy, func(model.HostID) {}) }
	case 5:
		return func(b *Buffer) any { return b.Expire(clock.Ago(policy.HorizonMs()), policy) }
	}
	toMs := clock.NowMs - (random.Int64N(3)*random.Int64N(8)-random.Int64N(2))*coldStoreStepMs
	event.Report = &model.WitnessReport{
		Seq: random.Uint64N(4), Period: model.Period{FromMs: toMs - random.Int64N(3)*coldStoreStepMs, ToMs: toMs}, Final: random.IntN(3) > 0,
		Peers: []model.PeerObservation{{Addr: anyAddr(), Received: 1}},
	}
	return func(b *Buffer) any { return fmt.Sprint(b.Report(event, strangers{}, admitAll, clock, policy)) }
}

func admitAll() error { return nil }

// atLevel2 codes a buffer as a shard of feature level 2 does.
type atLevel2 struct{ *Buffer }

func (b atLevel2) Code(c *codec.Coder) {
	c.SetLevel(2)
	b.Buffer.Code(c)
}

func TestTheColdStoreChangesNothing(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	policy := model.DefaultPolicy(coldStoreStepMs, coldStoreStepMs)
	var takenBack, expired int
	for seed := range uint64(20) {
		random, clock := rand.New(rand.NewPCG(seed, 8)), &Clock{NowMs: 20_000 * model.DayMs}
		buffer, plain := new(Buffer), new(Buffer)
		for step := range 2000 {
			change, coldSession, all := anyChange(random, clock, &policy), buffer.coldStore.count(), buffer.sessionCount()
			plain.clearColdStore()
			got, want := fmt.Sprint(change(buffer)), fmt.Sprint(change(plain))
			if buffer.coldStore.count() < coldSession && buffer.sessionCount() == all {
				takenBack++
			} else if buffer.coldStore.count() < coldSession {
				expired++
			}
			plain.clearColdStore()
			window := model.Period{FromMs: clock.NowMs - 9*coldStoreStepMs, ToMs: clock.NowMs - 8*coldStoreStepMs}
			encoded := codec.Encode(atLevel2{buffer})
			if got != want || buffer.reportsMissing(window, &policy) != plain.reportsMissing(window, &policy) || !bytes.Equal(encoded, codec.Encode(atLevel2{plain})) {
				t.Fatalf("seed %d differs at step %d, with results %s and %s", seed, step, got, want)
			}
			buffer.observations, plain.observations = nil, nil
			if step%500 == 499 {
				*buffer = Buffer{}
				if err := codec.Decode(codec.Encode(atLevel2{plain}), atLevel2{buffer}); err != nil || len(buffer.coldStore.entries) == 0 {
					t.Fatalf("seed %d: error %v, and %d sessions in the cold store", seed, err, buffer.coldStore.count())
				}
			}
		}
	}
	if takenBack < 100 || expired < 100 {
		t.Errorf("sessions were taken back %d times, and expired %d times", takenBack, expired)
	}
}

// BenchmarkFullColdStore times what walks the sessions of a torrent that is at SessionsMax.
func BenchmarkFullColdStore(b *testing.B) {
	policy, clock := model.DefaultPolicy(coldStoreStepMs, coldStoreStepMs), &Clock{NowMs: 20_000 * model.DayMs}
	buffer := new(Buffer)
	event := &model.WitnessEvent{Report: &model.WitnessReport{Seq: 1, Period: model.Period{FromMs: clock.NowMs - 1, ToMs: clock.NowMs}, Final: true}}
	for i := range SessionsMax {
		event.Witness = fmt.Sprint("w", i%800)
		s := buffer.openSession(0, event.Witness, event.Report.FromMs, clock.NowMs)
		s.spans, s.final = []model.Period{event.Report.Period}, true
	}
	advance := func() { buffer.Advance(clock, &policy, func(model.HostID) {}) }
	advance()
	var encoded []byte
	for name, walk := range map[string]func(){
		"tick": advance,
		"report": func() {
			_ = buffer.WithinLimit(event)
			_, _ = buffer.Report(event, strangers{}, admitAll, clock, &policy)
		},
		"stranger": func() { buffer.witnessAddrs() },
		"expire":   func() { buffer.coldStore.lastAtMs = 0; buffer.Expire(1, &policy) },
		"encode":   func() { encoded = codec.Append(encoded[:0], buffer) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				walk()
			}
		})
	}
}
