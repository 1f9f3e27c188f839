package v1

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/exact"
)

// eProcess is an e-process: the fortune of a gambler who starts with 1 and bets
// that the member cheats, at odds that are at best fair if it is honest. By
// Ville's inequality it then ever reaches 1/α with probability at most α.
//
// A gambler who staked everything would be ruined by a long clean record, and
// could not notice later cheating. So before each bet it moves a little more from
// a reserve, of which 1/√(n+1) is left after n bets. That is the same as starting
// a new test at every bet and sharing α among them.
type eProcess struct {
	bets int64
	// logStaked is the log of all that is not in reserve. It is rounded down.
	logStaked exact.Fixed
}

func (w *eProcess) Code(c *codec.Coder) {
	codec.Int(c, &w.bets)
	codec.Int(c, &w.logStaked)
}

func reserve(bets int64) float64 { return 1 / math.Sqrt(float64(bets)+1) }

func (w *eProcess) staked() float64 {
	if w.bets == 0 {
		return 0
	}
	return exact.Exp(w.logStaked.Float())
}

// value returns the e-value.
func (w *eProcess) value() float64 { return w.staked() + reserve(w.bets) }

// bet multiplies the stake by a factor whose mean is at most 1 for an honest
// member. It returns the factor's log, rounded up.
func (w *eProcess) bet(factor float64) exact.Fixed {
	const halfStep = 0.5 / float64(exact.One)
	stake := w.staked() + (reserve(w.bets) - reserve(w.bets+1))
	w.bets, w.logStaked = w.bets+1, exact.Fix(exact.Log(stake*factor)-halfStep)
	return exact.Fix(exact.Log(factor) + halfStep)
}

// spent reports whether earlier winnings no longer matter beside the next stake.
func (w *eProcess) spent() bool { return w.staked() < reserve(w.bets)-reserve(w.bets+1) }

// boldness is the share of the stake that each bet risks.
const boldness = 0.9

// payoff returns the factor for a bet that pays odds when it wins.
func payoff(odds float64) float64 { return 1 - boldness + float64(boldness*odds) }

// eventPayoff bets on an event that befalls an honest member with at most this chance.
func eventPayoff(happened bool, chance float64) float64 {
	if happened {
		return payoff(1 / chance)
	}
	return payoff(0)
}
