package v1

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The most often that an honest member gives an adverse sample, whatever its past.
// Busy stock clients refuse up to a third of audits, and 63% of witnesses in a crowd.
const (
	balanceChance = 0.1
	servingChance = 0.5
	crowdedChance = 0.75
)

// idleFactor is what the witness bet keeps after a closed audit in which nothing was
// claimed. That bet exists for the faker who claims whether or not anyone downloads.
// Real peers from another tracker come and go.
const idleFactor = 0.3

const (
	// communityRisk is the chance that any honest member is ever convicted.
	communityRisk = 0.01
	// membersMin keeps the bar high in a community of a handful.
	membersMin = 20
	swarmsMin  = 3
	// hostsMax bounds bets.gains. Past it, further machines' adverse samples are ignored.
	hostsMax = 128
	// A member has a real record for good once this many accounting periods have proved its
	// claims or one witness has had data from it, and for now while more than one
	// of its bytes in backedOneIn is backed.
	proofsMin, backedOneIn = 2, 20
)

// bets is the evidence that can convict. There are two tests: closed audits, and
// balance and witness together, of which the smaller counts.
type bets struct {
	closed, balance, witness eProcess
	// gains holds each machine's winnings, in order of machine, so that they can be voided.
	gains []gain
	// closedSwarms had an excess in a closed audit, and refuted an adverse balance.
	closedSwarms, refuted ruling.Keys
	// met holds the counterparties and meetings that have counted already.
	met    ruling.Keys
	proofs int64
	backed bool
	// idleExcess is the usual excess when no witness is shown, and ratioPPM the last
	// shown excess over its take, in millionths. ratioHeld is set if that one came true.
	idleExcess int64
	ratioPPM   int64
	ratioHeld  bool
}

func (b *bets) Code(c *codec.Coder) {
	b.closed.Code(c)
	b.balance.Code(c)
	b.witness.Code(c)
	codec.Slice(c, &b.gains)
	b.closedSwarms.Code(c)
	b.refuted.Code(c)
	b.met.Code(c)
	codec.Int(c, &b.proofs)
	codec.Int(c, &b.idleExcess)
	codec.Int(c, &b.ratioPPM)
	codec.Flags(c, &b.ratioHeld, &b.backed)
}

// gain is the logs of the winnings that rest on one machine: the most that its
// bets have made since any point. Whenever a e-process was last restarted, it would
// have been lower by at most that without the machine.
type gain struct {
	host            model.HostID
	closed, witness exact.Fixed
}

func (g *gain) Code(c *codec.Coder) {
	codec.Uint(c, &g.host)
	codec.Int(c, &g.closed)
	codec.Int(c, &g.witness)
}

func (b *bets) find(host model.HostID) (int, bool) {
	return slices.BinarySearchFunc(b.gains, host, func(g gain, host model.HostID) int { return cmp.Compare(g.host, host) })
}

func (b *bets) credit(won gain) {
	i, found := b.find(won.host)
	b.gains = slices.Clone(b.gains)
	if !found {
		b.gains = slices.Insert(b.gains, i, gain{host: won.host})
	}
	b.gains[i].closed, b.gains[i].witness = max(0, b.gains[i].closed.Plus(won.closed)), b.gains[i].witness.Plus(won.witness)
}

// observe bets on one sample. Whether and how much it bets depends only on
// earlier samples, as an e-process requires.
func (b *bets) observe(s *evidence.Sample, hash model.InfoHash) {
	if _, found := b.find(s.Host); s.Adverse && s.Host != 0 && (s.Shown || s.Test != evidence.TestClosed) && !found && len(b.gains) >= hostsMax {
		return
	}
	swarm := ruling.KeyOf(hash, 0)
	switch s.Test {
	case evidence.TestBalance:
		b.observeBalance(s, swarm)
	case evidence.TestServing, evidence.TestCrowded:
		b.observeWitness(s, hash)
	case evidence.TestClosed:
		b.observeClosed(s, swarm)
		if s.Idle && b.witness.bets > 0 {
			b.witness.bet(idleFactor)
		}
	case evidence.TestPossession:
	}
	if b.proofs >= proofsMin {
		b.balance, b.witness, b.refuted, b.met = eProcess{}, eProcess{}, nil, nil
	}
	b.forgetSpent()
}

func (b *bets) observeBalance(s *evidence.Sample, swarm ruling.Key) {
	if !s.Adverse {
		b.proofs = min(b.proofs+1, proofsMin)
	}
	if slices.Contains(b.refuted, swarm) || s.Counterparty != 0 && !b.met.Add(ruling.Key(model.Mix(uint64(s.Counterparty)))) {
		return
	}
	if s.Adverse {
		b.refuted.Add(swarm)
	}
	b.balance.bet(eventPayoff(s.Adverse, balanceChance))
}

// observeWitness bets only on a member whose claims have gone unreceived and that
// has no real record. An enemy can keep witnesses out and download unannounced,
// which looks the same, but it cannot undo the past.
func (b *bets) observeWitness(s *evidence.Sample, hash model.InfoHash) {
	if !s.Adverse {
		b.proofs = proofsMin
		return
	}
	// A chance meeting may last for many accounting periods, and counts once.
	if len(b.refuted) == 0 || b.backed || !s.Shown && !b.met.Add(ruling.KeyOf(hash, uint64(s.Host))) {
		return
	}
	chance := servingChance
	if s.Test == evidence.TestCrowded {
		chance = crowdedChance
	}
	b.credit(gain{host: s.Host, witness: b.witness.bet(eventPayoff(true, chance))})
}

// forgetSpent drops what belongs to winnings that have since been lost.
func (b *bets) forgetSpent() {
	closed, witness := b.closed.spent(), b.witness.spent()
	if closed {
		b.closedSwarms = nil
	}
	var kept []gain
	for _, g := range b.gains {
		if closed {
			g.closed = 0
		}
		if witness {
			g.witness = 0
		}
		if g.closed > 0 || g.witness > 0 {
			kept = append(kept, g)
		}
	}
	b.gains = kept
}

// void takes back a machine's winnings, so what is left is no more than if it had never reported.
func (b *bets) void(host model.HostID) bool {
	i, found := b.find(host)
	if found {
		b.closed.logStaked = b.closed.logStaked.Plus(-b.gains[i].closed)
		b.witness.logStaked = b.witness.logStaked.Plus(-b.gains[i].witness)
		b.gains = slices.Delete(slices.Clone(b.gains), i, i+1)
		b.forgetSpent()
	}
	return found
}

// logValue returns the log of the member's e-value: the mean of the two tests'.
func (b *bets) logValue() float64 {
	if b.closed.bets+b.witness.bets+b.balance.bets == 0 {
		return 0
	}
	return exact.Log((b.closed.value() + min(b.balance.value(), b.witness.value())) / 2)
}

// threshold returns the log of 1/α.
func threshold(policy *model.Policy) float64 {
	return exact.Log(float64(max(policy.Members, membersMin)) / communityRisk)
}

// basis is what the larger of the two tests rests on.
type basis struct {
	closed        bool
	swarms, hosts int
	// seconded is the log of the e-value without the winnings of the machine that has the most.
	seconded float64
}

func (b *bets) basis() basis {
	s, value := basis{swarms: len(b.refuted)}, b.witness.value()
	if closed := b.closed.value(); b.closed.bets > 0 && closed >= min(b.balance.value(), value) {
		s, value = basis{closed: true, swarms: len(b.closedSwarms)}, closed
	}
	var most exact.Fixed
	for _, g := range b.gains {
		won := g.witness
		if s.closed {
			won = g.closed
		}
		if won > 0 {
			s.hosts, most = s.hosts+1, max(won, most)
		}
	}
	s.seconded = exact.Log(value) - most.Float()
	return s
}

// convict reports whether the evidence proves guilt. Any one machine may be
// lying, so the others must get half of the way without it.
func (b *bets) convict(policy *model.Policy) bool {
	if len(b.gains) < 2 {
		return false
	}
	s, bar := b.basis(), threshold(policy)
	return (s.closed || !b.backed) && b.logValue() >= bar && s.swarms >= swarmsMin && s.hosts > 1 && s.seconded >= bar/2
}
