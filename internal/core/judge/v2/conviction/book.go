package conviction

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// book is one series of bets, with all that they rest on.
type book struct {
	forecast
	stake
	// otherAtMs is the PasskeyUse.OtherAtMs that the bets were made under.
	otherAtMs int64
	// Trials with numbers up to uncertainTo each lose a slot. After a pardon it is
	// untilNextResult, since only a result brings the count of numbers.
	uncertainTo uint64
}

const untilNextResult = math.MaxUint64

func (b *book) codeBook(c *codec.Coder) {
	codec.Slice(c, &b.multiples)
	codec.Slice(c, &b.armed)
	b.codeBets(c)
	codec.Int(c, &b.otherAtMs)
	codec.Uint(c, &b.uncertainTo)
}

// eventful is false for most members, who have never had a usable trial.
func (b *book) eventful() bool {
	return len(b.multiples)+len(b.bets) > 0 || b.dropped+b.opened > 0 || b.uncertainTo > 0
}

// turn is a trial as it leaves the queue.
type turn struct {
	queued
	// lost is how many numbers before it were given up, and numbered how many have been given out.
	lost, numbered uint64
	// pardoned is set if it opened before the last pardon.
	pardoned bool
}

// enter takes the next trial.
func (b *book) enter(t *turn, policy *model.Policy) {
	if t.lost > 0 || t.Stale || t.pardoned {
		b.loseSlotsTo(t.numbered)
		b.skip(t.lost)
	}
	// Nobody knows which swarms those were in, so each is a lost bet if any could be one.
	for lost := min(t.lost, betsMax); lost > 0 && len(b.armed) > 0; lost-- {
		b.add(bet{passkey: t.Passkey}, policy)
	}
	if forgot := b.judge(t, policy); forgot {
		b.loseSlotsTo(t.numbered)
	}
}

// noteNumbered follows the arrival of a result.
func (b *book) noteNumbered(numbered uint64) {
	if b.uncertainTo == untilNextResult {
		b.uncertainTo = numbered
	}
}

// loseSlotsTo gives up the vacant slots, and those of all trials up to a number.
func (b *book) loseSlotsTo(number uint64) {
	b.uncertainTo = max(b.uncertainTo, number)
	for i := range b.armed {
		b.setVacant(i, 0)
	}
}

// takeSlot returns the slot that a trial fills, or zero.
func (b *book) takeSlot(t *queued, armed int) (slot uint64) {
	switch {
	case t.Number <= b.uncertainTo:
		b.skip(1)
		return 0
	case armed < 0 || t.First:
		return 0
	}
	slot = b.armed[armed].vacant
	if slot == 0 {
		slot = b.open(t.Host)
	}
	if t.End == evidence.TrialDiscarded {
		b.setVacant(armed, slot)
		return 0
	}
	b.setVacant(armed, 0)
	return slot
}

// judge reports whether the forecast had to forget something.
func (b *book) judge(t *turn, policy *model.Policy) (forgot bool) {
	armed := b.findArmed(t.swarm)
	slot := b.takeSlot(&t.queued, armed)
	if t.pardoned {
		return false
	}
	b.notePasskey(t.Passkey)
	if t.End == evidence.TrialDiscarded {
		return false
	}
	if armed >= 0 {
		if t.passkeyUse.OtherAtMs != b.otherAtMs {
			b.otherAtMs = t.passkeyUse.OtherAtMs
			b.noteNewEndpoint()
		}
		multiple, _ := t.Multiple()
		expected := b.expect(&t.queued)
		matches := multiple >= expected/math.Sqrt2 && multiple < expected*math.Sqrt2
		won := matches && t.End == evidence.TrialFinished && !t.Spoiled
		b.add(bet{
			host: t.Host, passkey: t.Passkey, slot: slot, split: won && t.Later > 0,
			won: won, sole: won && t.Dialled && t.passkeyUse.Sole, voided: policy.Revokes(t.Host),
		}, policy)
	}
	return t.End == evidence.TrialFinished && b.learn(&t.queued)
}

// reset forgets the evidence. Bets and slots keep their numbers.
func (b *book) reset() {
	*b = book{stake: stake{slots: slots{opened: b.opened}, dropped: b.dropped + uint64(len(b.bets))}, uncertainTo: untilNextResult}
}
