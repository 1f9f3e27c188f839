package torrent

import (
	"cmp"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The two swarms of a hybrid whose hashes take turns each follow a client's counters, and only one pays.
// directory/hybrid_turns.go says when.

// HandOver counts an announce of the hybrid's other hash, after which its client counts nothing in this
// swarm until a later turn of this one. It does nothing for an unknown client.
var HandOver = fsm.Command(75, (*Shard).handOver).Since(model.Level4)

// Handover is a CountOnly announce for this swarm, and when the other's turn began.
type Handover struct {
	Last     model.Announce
	TurnAtMs int64
}

// Code implements codec.Value.
func (h *Handover) Code(c *codec.Coder) {
	codec.Int(c, &h.TurnAtMs)
	h.Last.Code(c)
}

// turn is the latest turn that a record has heard of. It only moves forward, so an announce
// that a lagging node has admitted changes nothing.
type turn struct {
	atMs int64
	// others says that it is the other hash's.
	others bool
}

func (t *turn) code(c *codec.Coder) {
	codec.Int(c, &t.atMs)
	codec.Bool(c, &t.others)
}

// countedElsewhere reports whether the other swarm has counted p's client up to a. A record that has heard of no turn may have missed that.
func (k *account) countedElsewhere(p *peer, a *model.Announce) bool {
	return k.turn.others || k.turn == turn{} && p.heardAtMs < a.Authorization.TookOverAtMs
}

// rebaseForHybrid makes a the base of p's counter if it is counted elsewhere, and reports whether it did.
func (k *account) rebaseForHybrid(p *peer, a *model.Announce) bool {
	countedThere := k.countedElsewhere(p, a)
	if a.Authorization.TurnAtMs > k.turn.atMs {
		k.turn = turn{atMs: a.Authorization.TurnAtMs}
	}
	if countedThere {
		k.counter, k.heritage, k.terms = proof.Record{}, heritage{}, keptTerms{}
	}
	return countedThere
}

func (s *Shard) handOver(_ fsm.Stamp, h *Handover) (none codec.Empty, _ error) {
	a := &h.Last
	if !a.CountOnly {
		return none, fsm.Refuse(fsm.Invalid, "only a refused announce hands over")
	}
	if err := cmp.Or(checkAnnounce(a), s.checkOrder(a)); err != nil {
		return none, err
	}
	var k account
	who, err := s.identify(a, &k)
	if err != nil || who.self == noPeer || k.turn.others && k.turn.atMs >= h.TurnAtMs {
		return none, err
	}
	// The other swarm takes its announce as a base, which a replay or a straggler would set too low.
	// The client's next one will do, or this one once it is no longer in doubt.
	p := &who.swarm.peers[who.self]
	paying, elsewhere := !k.countedElsewhere(p, a), who.swarm.endpointsOf(p) != endpoints{} && !who.swarm.listensAt(p, a.Addr)
	if paying && elsewhere && s.clock.NowMs-p.heardAtMs <= s.policy.LongestIntervalMs() {
		return none, fsm.ErrUnavailable
	}
	tally, err := s.count(&who, &k, a, 0)
	if err != nil {
		return none, err
	}
	crossed := tally.Age == proof.Ambiguous && s.clock.NowMs-tally.before.ChangedAtMs <= s.policy.GraceMs()
	if paying && (crossed || tally.Age == proof.Stale) {
		err = fsm.ErrUnavailable
	} else if h.TurnAtMs >= k.turn.atMs {
		k.turn = turn{h.TurnAtMs, true}
	}
	bill := s.price(&who, &k, a, &tally)
	s.record(&who, &k, a, &tally, &bill)
	return none, err
}
