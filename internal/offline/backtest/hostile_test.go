package backtest

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/longtest"
	"github.com/lanternhold/lanternhold/internal/trace"
)

const (
	hostileMembers  = 8
	hostileTorrents = 2
	hostileStartMs  = 20_000 * model.DayMs
)

// hostile draws lines that are well formed and make no sense.
type hostile struct {
	*rand.Rand
	nowMs int64
}

func (h *hostile) amount() int64 {
	switch h.IntN(8) {
	case 0, 1:
		return 0
	case 2:
		return math.MaxInt64 - h.Int64N(2)
	case 3:
		return h.Int64() >> h.IntN(63)
	}
	return h.Int64N(1 << 30)
}

func (h *hostile) hash() model.InfoHash { return model.InfoHash{byte(h.IntN(hostileTorrents))} }

func endpointOf(n int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(n)}), 6881)
}

func (h *hostile) line() *trace.Line {
	h.nowMs += h.Int64N(2000) * h.Int64N(8)
	member, witness := 1+h.IntN(hostileMembers), h.IntN(3)
	event := model.WitnessEvent{Host: model.HostID(1 + witness), Witness: "w", InfoHash: h.hash()}
	switch h.IntN(12) {
	case 0:
		event.Join = &model.WitnessJoin{PeerID: model.PeerID{byte(h.IntN(256))}, Addr: endpointOf(100 + witness), Assignment: h.Uint64N(40)}
		return trace.WitnessLine(h.nowMs, event)
	case 1, 2:
		event.Report = h.report()
		return trace.WitnessLine(h.nowMs, event)
	case 3:
		kind := []model.AuditKind{model.AuditClosed, model.AuditServing, model.AuditPossession}[h.IntN(3)]
		return &trace.Line{Type: trace.TypeAssignment, AtMs: h.nowMs, Assignment: &model.Assignment{
			ID: 1 + h.Uint64N(40), Kind: kind, InfoHash: event.InfoHash, Member: model.MemberID(member), Host: event.Host,
			Witness: event.Witness, Period: model.Period{FromMs: h.nowMs, ToMs: h.nowMs + h.Int64N(120_000)},
			Shown: kind != model.AuditClosed || h.IntN(2) == 0, ShownPercent: uint8(1 + h.IntN(100)),
			TakeBytes: h.amount(), TakeStepBytes: h.amount(), TakeLevels: uint8(h.IntN(256)),
		}}
	}
	return &trace.Line{Type: trace.TypeAnnounce, AtMs: h.nowMs, Announce: model.Announce{
		Member: model.MemberID(member), InfoHash: event.InfoHash, PeerID: model.PeerID{byte(h.IntN(3))}, Key: h.Uint64N(4),
		Addr: endpointOf(member), Event: model.Event(h.IntN(5)), Seq: h.Uint64N(2) * h.Uint64N(50),
		Uploaded: h.amount(), Downloaded: h.amount(), Left: h.amount(), Corrupt: h.amount(),
	}}
}

func (h *hostile) report() *model.WitnessReport {
	fromMs := h.nowMs - h.Int64N(200_000)
	report := &model.WitnessReport{Seq: h.Uint64N(9), Period: model.Period{FromMs: fromMs, ToMs: fromMs + h.Int64N(300_000)}, Final: h.IntN(3) == 0}
	for range h.IntN(2 * hostileMembers) {
		report.Peers = append(report.Peers, model.PeerObservation{
			Addr: endpointOf(h.IntN(hostileMembers + 2)), Received: h.amount(), Sent: h.amount(), Failed: h.amount() * h.Int64N(2),
			Checked: h.IntN(2) == 0, Pieces: []uint32{h.Uint32() >> h.IntN(32)}, WantedMs: h.amount() - 1, UnchokedMs: h.amount() - 1,
		})
	}
	return report
}

func declared(t *testing.T, options Options, size func() int64) *Engine {
	t.Helper()
	e, err := New(options)
	for member := range model.MemberID(hostileMembers) {
		err = errors.Join(err, e.Feed(&trace.Line{Type: trace.TypeMember, Member: trace.Member{ID: member + 1}}))
	}
	for i := range byte(hostileTorrents) {
		torrent := trace.Torrent{InfoHash: model.InfoHash{i}, Size: max(1, size()), PieceLength: max(1, size()), Freeleech: i == 0}
		err = errors.Join(err, e.Feed(&trace.Line{Type: trace.TypeTorrent, Torrent: torrent}))
	}
	if err != nil {
		t.Fatal(err)
	}
	return e
}

// Each stage has hostile tests of its own. This one feeds each the others' output.
func TestNonsenseLeavesTheTotalsSound(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := hostile{rand.New(rand.NewPCG(seed, 1)), hostileStartMs}
			judged, latest := map[model.MemberID]int64{}, map[model.MemberID]ledger.Totals{}
			options := minute
			options.OnStep = func(step *ledger.StoredStep) {
				v, was, is := &step.Outcome.Verdict, latest[step.Member], step.After
				if v.Credited < 0 || v.Credited > v.Claimed || is.Credited < was.Credited || is.Forfeited < was.Forfeited ||
					is.Credited > is.Claimed-is.Forfeited {
					t.Errorf("member %d went from %+v to %+v by %+v", step.Member, was, is, v)
				}
				if sum := v.Score() + v.Confidence(); math.IsNaN(sum) || math.IsInf(sum, 0) || step.Outcome.HasVerdict && judge.Explain(v) == "" {
					t.Errorf("member %d has a verdict that cannot be shown: %+v", step.Member, v)
				}
				judged[step.Member], latest[step.Member] = model.Add(judged[step.Member], v.Claimed), is
			}
			e := declared(t, options, h.amount)
			for range 50 + h.IntN(600) {
				if err := e.Feed(h.line()); err != nil {
					t.Fatal(err)
				}
			}
			results, err := e.Finish()
			if err != nil {
				t.Fatal(err)
			}
			for _, r := range results {
				if judged[r.Member] != r.Claimed {
					t.Errorf("member %d claimed %d, and its verdicts add up to %d", r.Member, r.Claimed, judged[r.Member])
				}
			}
		})
	}
}

// snapshots returns every shard's state, and with restore makes each start again from it.
func snapshots(t *testing.T, e *Engine, restore bool) (all []byte) {
	for _, shard := range slices.Concat(e.host.groups[:]...) {
		shard.catchUp()
		snapshot := shard.Snapshot(nil)
		all = append(all, snapshot...)
		if restore {
			if err := shard.Restore(snapshot); err != nil {
				t.Fatal(err)
			}
		}
	}
	return all
}

func TestRestartsChangeNothingAmidNonsense(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			play := func(restarts bool) []byte {
				h := hostile{rand.New(rand.NewPCG(seed, 2)), hostileStartMs}
				e := declared(t, Options{WindowMs: 1800_000, IntervalMs: 1800_000}, h.amount)
				for range 600 {
					if h.IntN(10) == 0 { // days pass in all, so that records expire
						h.nowMs += h.Int64N(model.DayMs) >> h.IntN(10)
					}
					if err := e.Feed(h.line()); err != nil {
						t.Fatal(err)
					}
					if h.IntN(5) == 0 && restarts {
						snapshots(t, e, true)
					}
				}
				return snapshots(t, e, false)
			}
			if !bytes.Equal(play(false), play(true)) {
				t.Error("the shards that restarted ended in another state")
			}
		})
	}
}

func TestAFloodCannotSwellAWindow(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const announces, inputBytesMax = 2_000_000, 16 << 20
	var largest int
	options := Options{WindowMs: 1800_000, IntervalMs: 1800_000}
	options.OnWindow = func(in *evidence.Inputs, _ *evidence.Result) { largest = max(largest, len(codec.Encode(in))) }
	var judged int64
	options.OnStep = func(step *ledger.StoredStep) { judged += step.Outcome.Verdict.Claimed }
	e := declared(t, options, func() int64 { return 1 << 40 })
	line := trace.Line{Type: trace.TypeAnnounce, AtMs: hostileStartMs, Announce: model.Announce{Member: 1, Addr: endpointOf(1)}}
	for i := range int64(announces) {
		a := &line.Announce
		a.Seq, a.Uploaded, a.Left = uint64(i+1), i<<30, 1<<39+i%2
		a.Event = []model.Event{model.EventStarted, model.EventStopped}[i%2]
		line.AtMs += 2
		if err := e.Feed(&line); err != nil {
			t.Fatal(err)
		}
	}
	results, err := e.Finish()
	if want := int64(announces-1) << 30; err != nil || results[0].Claimed != want || judged != want {
		t.Errorf("claimed %+v and judged %d of %d, error %v", results[0], judged, want, err)
	}
	if largest > inputBytesMax {
		t.Errorf("one member made a window of %d MiB", largest>>20)
	}
}
