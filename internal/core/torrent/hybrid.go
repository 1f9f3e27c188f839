package torrent

import (
	"cmp"
	"math"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A client of a hybrid whose hashes take turns has one account, which moves between their swarms with all that
// it knows of replays. directory/hybrid_turns.go says when. Neither command counts anything, and both may be
// repeated or come late, so at most one swarm counts for the client whatever fails between them.

var (
	// handOver freezes a client's account, and returns it.
	handOver = fsm.Command(75, (*Shard).handOver).Since(model.Level4)
	// takeOver installs such an account, unless it has done so before.
	takeOver = fsm.Command(76, (*Shard).takeOver).Since(model.Level4)
)

// MoveAccount brings the account of a's client to a's swarm from the one that former names, if that has it.
func MoveAccount(caller fsm.Caller, layout fsm.Layout, former, a *model.Announce) error {
	moved, err := handOver.Call(caller, layout.TorrentGroup(former.InfoHash), &movedAccount{client: *former, turnAtMs: a.Authorization.TurnAtMs})
	if err == nil && len(moved.account) > 0 {
		moved.client = *a
		_, err = takeOver.Call(caller, layout.TorrentGroup(a.InfoHash), &moved)
	}
	return err
}

// movedAccount is an account on its way, and the turn at which it was frozen.
type movedAccount struct {
	client    model.Announce
	turnAtMs  int64
	account   []byte
	heardAtMs int64
	staleMs   uint32
	passkeys  passkeys
	snatched  bool
}

// Code implements codec.Value.
func (m *movedAccount) Code(c *codec.Coder) {
	m.client.Code(c)
	codec.Int(c, &m.turnAtMs)
	codec.Bytes(c, &m.account)
	codec.Int(c, &m.heardAtMs)
	codec.Uint(c, &m.staleMs)
	m.passkeys.code(c)
	codec.Bool(c, &m.snatched)
}

// turn is the latest turn that a record has heard of. It only moves forward, so an announce
// that a lagging node has admitted changes nothing.
type turn struct {
	atMs int64
	// others says that it is the other hash's. The account is then frozen, for that swarm to copy.
	others bool
}

func (t *turn) code(c *codec.Coder) {
	codec.Int(c, &t.atMs)
	codec.Bool(c, &t.others)
}

// shutsOut reports whether a comes from before the account was frozen, or is a refused one of the hash that has lost its turn.
func (t *turn) shutsOut(a *model.Announce) bool {
	return t.others && a.Authorization.TurnAtMs <= t.atMs
}

// countedElsewhere reports whether the other swarm has counted p's client, and has not given its account back.
// A record that has heard of no turn may have missed that.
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

func (s *Shard) handOver(_ fsm.Stamp, request *movedAccount) (moved movedAccount, _ error) {
	a := request.client
	if err := cmp.Or(checkAnnounce(&a), s.checkOwner(a.InfoHash)); err != nil {
		return moved, err
	}
	a.CountOnly, a.Authorization.TurnAtMs = true, math.MaxInt64 // so it makes no record, and finds a frozen one
	var k account
	who, err := s.identify(&a, &k)
	if err != nil || who.self == noPeer {
		return moved, err
	}
	p := who.swarm.edit(who.self)
	if !k.turn.others {
		if k.countedElsewhere(p, &a) || request.turnAtMs < k.turn.atMs {
			return moved, nil
		}
		k.turn = turn{request.turnAtMs, true}
		s.store(p, &k)
	}
	return movedAccount{
		turnAtMs: k.turn.atMs, account: s.counters.get(p),
		heardAtMs: p.heardAtMs, staleMs: p.staleMs, passkeys: p.passkeys, snatched: p.flags&flagSnatched != 0,
	}, nil
}

func (s *Shard) takeOver(_ fsm.Stamp, moved *movedAccount) (none codec.Empty, err error) {
	a := &moved.client
	var k, own account
	if k.decode(moved.account) != nil || !k.counter.Begun() && !k.heritage.present {
		return none, fsm.Refuse(fsm.Invalid, "account: is malformed")
	}
	if err = cmp.Or(checkAnnounce(a), s.checkOwner(a.InfoHash), s.checkOrder(a)); err != nil {
		return none, err
	}
	sw := s.swarmOf(a.InfoHash)
	found := s.search(sw, a)
	if found.self == noPeer && found.cold {
		found.self, err = s.recall(sw, a, &found.retired)
	} else if found.self == noPeer {
		found.self, err = s.place(sw, a, true)
	}
	if err != nil {
		return none, err
	}
	p := sw.edit(found.self)
	if s.load(p, &own); own.turn.atMs >= moved.turnAtMs {
		return none, nil
	}
	k.turn = turn{atMs: moved.turnAtMs}
	if s.policy.Follows(model.WaitsEnd) {
		s.noteWait(subject{a.Member, a.InfoHash}, &k, s.clock.NowMs)
	}
	s.store(p, &k)
	p.heardAtMs, p.staleMs, p.passkeys = min(moved.heardAtMs, s.clock.NowMs), moved.staleMs, moved.passkeys
	if moved.snatched {
		p.flags |= flagSnatched
	}
	return none, nil
}
