package belief

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func nats(n exact.Fixed) evidence.Likelihoods {
	n *= exact.One
	return evidence.Likelihoods{n, n, n, n, n}
}

func (b *Belief) after(t *testing.T, times int, f evidence.Finding) *Belief {
	t.Helper()
	f.Version = evidence.Version2
	for range times {
		b.Learn(&f)
	}
	stored := new(Belief)
	if err := codec.Decode(codec.Encode(b), stored); err != nil || *stored != *b {
		t.Fatalf("%+v came back as %+v, %v", b, stored, err)
	}
	return stored
}

func final(n exact.Fixed) evidence.Finding {
	return evidence.Finding{BeliefUpdate: evidence.BeliefUpdate{Revised: nats(n), Final: nats(n)}}
}

func TestALongRecordBuysLittleCover(t *testing.T) {
	if b := new(Belief).after(t, 1000, final(-2)).after(t, 4, final(3)); b.Honest() > 0.1 {
		t.Errorf("it is still honest with probability %v", b.Honest())
	}
}

func TestAWithdrawnMessageLeavesNothing(t *testing.T) {
	b := new(Belief).after(t, 1, evidence.Finding{BeliefUpdate: evidence.BeliefUpdate{Revised: nats(90)}})
	b = b.after(t, 1, evidence.Finding{BeliefUpdate: evidence.BeliefUpdate{Revised: nats(-90)}})
	if *b != (Belief{}) {
		t.Errorf("got %+v", b)
	}
}

func TestWitnessesAloneCannotCondemnAndCanBeVoided(t *testing.T) {
	refused := evidence.Finding{BeliefUpdate: evidence.BeliefUpdate{Witness: evidence.Likelihoods{Faker - 1: 3 * exact.One}}, Hosts: []evidence.HostObservation{{Host: 5}}}
	b := new(Belief).after(t, 100, refused)
	if b.Honest() < 0.7 || b.Honest() > 0.8 || b.Void(4) || !b.Void(5) || *b != (Belief{}) {
		t.Errorf("got %+v, honest with probability %v", b, b.Honest())
	}
}

func TestOnlyASteadyMultipleCounts(t *testing.T) {
	trials := func(claims ...int64) (f evidence.Finding) {
		for i, claimed := range claims {
			f.Trials = append(f.Trials, evidence.Trial{Kind: model.AuditTrial, Host: model.HostID(5 + i%2), TakeBytes: 1000, Claimed: claimed})
		}
		return f
	}
	trusted := func() *Belief { return new(Belief).after(t, 9, final(-2)) }
	proxy := trusted().after(t, 1, trials(7000, 6000, 8000, 7000, 6500))
	if proxy.Honest() > 0.1 || proxy.BackedRatio() > 0.3 || proxy.after(t, 100, trials(1000)).Honest() > 0.1 {
		t.Errorf("a proxy is honest with probability %v", proxy.Honest())
	}
	if b := trusted().after(t, 20, trials(2000, 90_000, 7000, 1_000_000, 1000, 30_000)); b.Honest() < 0.99 || b.InflatesSteadily() || !proxy.InflatesSteadily() {
		t.Errorf("outside traffic leaves a probability of %v", b.Honest())
	}
	if b := new(Belief).after(t, 20, trials(7000)); b.Honest() != new(Belief).Honest() || b.InflatesSteadily() {
		t.Errorf("one host's word leaves a probability of %v", b.Honest())
	}
	if !proxy.Void(5) || *proxy != *trusted() {
		t.Errorf("a revocation leaves %+v", proxy)
	}
}
