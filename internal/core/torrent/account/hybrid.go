package account

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Turn is the latest turn that a record has heard of. It only moves forward, so an announce
// that a lagging node has admitted changes nothing.
type Turn struct {
	AtMs int64
	// Others says that it is the other hash's. The account is then frozen, for that swarm to copy.
	Others bool
}

func (t *Turn) code(c *codec.Coder) {
	codec.Int(c, &t.AtMs)
	codec.Bool(c, &t.Others)
}

// ShutsOut reports whether a comes from before the account was frozen, or is a refused one of the hash that has lost its turn.
func (t *Turn) ShutsOut(a *model.Announce) bool {
	return t.Others && a.Authorization.TurnAtMs <= t.AtMs
}

// CountedElsewhere reports whether the other swarm has counted a client that was last heard at a time, and has not given its account back.
// A record that has heard of no turn may have missed that.
func (k *Account) CountedElsewhere(heardAtMs int64, a *model.Announce) bool {
	return k.Turn.Others || k.Turn == Turn{} && heardAtMs < a.Authorization.TookOverAtMs
}

// rebaseForHybrid makes a the base of k's counter if it is counted elsewhere, and reports whether it did.
func (k *Account) rebaseForHybrid(heardAtMs int64, a *model.Announce) bool {
	countedThere := k.CountedElsewhere(heardAtMs, a)
	if a.Authorization.TurnAtMs > k.Turn.AtMs {
		k.Turn = Turn{AtMs: a.Authorization.TurnAtMs}
	}
	if countedThere {
		k.Counter, k.Heritage, k.Terms = proof.Record{}, Heritage{}, KeptTerms{}
	}
	return countedThere
}
