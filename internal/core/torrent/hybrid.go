package torrent

import (
	"cmp"
	"math"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/account"
	"github.com/lanternhold/lanternhold/internal/core/torrent/frame"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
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
	passkeys  swarms.Passkeys
	snatched  bool
}

// Code implements codec.Value.
func (m *movedAccount) Code(c *codec.Coder) {
	m.client.Code(c)
	codec.Int(c, &m.turnAtMs)
	codec.Bytes(c, &m.account)
	codec.Int(c, &m.heardAtMs)
	codec.Uint(c, &m.staleMs)
	m.passkeys.Code(c)
	codec.Bool(c, &m.snatched)
}

func (s *Shard) handOver(_ fsm.Stamp, request *movedAccount) (moved movedAccount, _ error) {
	a := request.client
	if err := cmp.Or(checkAnnounce(&a), s.frame.CheckOwner(a.InfoHash)); err != nil {
		return moved, err
	}
	a.CountOnly, a.Authorization.TurnAtMs = true, math.MaxInt64 // so it makes no record, and finds a frozen one
	var k account.Account
	who, err := s.registry.Identify(s.swarms.Changing(a.InfoHash), &a, &k)
	if err != nil || who.Self == swarms.NoPeer {
		return moved, err
	}
	p := who.Swarm.Edit(who.Self)
	if !k.Turn.Others {
		if k.CountedElsewhere(p.HeardAtMs, &a) || request.turnAtMs < k.Turn.AtMs {
			return moved, nil
		}
		k.Turn = account.Turn{AtMs: request.turnAtMs, Others: true}
		s.swarms.SaveAccount(p, &k)
	}
	return movedAccount{
		turnAtMs: k.Turn.AtMs, account: s.swarms.Counters.Get(p),
		heardAtMs: p.HeardAtMs, staleMs: p.StaleMs, passkeys: p.Passkeys, snatched: p.Flags&swarms.FlagSnatched != 0,
	}, nil
}

func (s *Shard) takeOver(_ fsm.Stamp, moved *movedAccount) (none codec.Empty, err error) {
	a := &moved.client
	var k, own account.Account
	if k.Decode(moved.account) != nil || !k.Counter.Begun() && !k.Heritage.Present {
		return none, fsm.Refuse(fsm.Invalid, "account: is malformed")
	}
	if err = cmp.Or(checkAnnounce(a), s.frame.CheckOwner(a.InfoHash), s.registry.CheckOrder(a)); err != nil {
		return none, err
	}
	sw := s.swarms.FindOrAdd(a.InfoHash)
	found := s.registry.Search(sw, a)
	if found.Self == swarms.NoPeer && found.Cold {
		found.Self, err = s.registry.Recall(sw, a, &found.Retired)
	} else if found.Self == swarms.NoPeer {
		found.Self, err = s.registry.Place(sw, a, true)
	}
	if err != nil {
		return none, err
	}
	p := sw.Edit(found.Self)
	if s.swarms.LoadAccount(p, &own); own.Turn.AtMs >= moved.turnAtMs {
		return none, nil
	}
	k.Turn = account.Turn{AtMs: moved.turnAtMs}
	if s.frame.Policy.Follows(model.WaitsEnd) {
		s.noteWait(frame.Subject{Member: a.Member, Hash: a.InfoHash}, &k, s.frame.Clock.NowMs)
	}
	s.swarms.SaveAccount(p, &k)
	p.HeardAtMs, p.StaleMs, p.Passkeys = min(moved.heardAtMs, s.frame.Clock.NowMs), moved.staleMs, moved.passkeys
	if moved.snatched {
		p.Flags |= swarms.FlagSnatched
	}
	return none, nil
}
