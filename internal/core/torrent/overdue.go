package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/account"
	"github.com/lanternhold/lanternhold/internal/core/torrent/identity"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// Before feature level 5, counting a client that brings nothing back assumes that its announces arrive within a grace,
// which at short intervals is less than an election. Lateness can mislead it only through an announce that has
// overtaken the late one. If there is none, the history is that of a client that sent the same announce later.

// AnnounceOverdue applies an announce that a node has held for longer than the grace. Its reply is an announce's.
// Before level 5 it refuses one whose place among its client's others is in doubt.
var AnnounceOverdue = fsm.Command(190, (*Shard).announceOverdue).Since(model.Level3)

// OverdueAnnounce is an announce that is at most AgeMs old when it is stamped.
type OverdueAnnounce struct {
	AgeMs    int64
	Announce model.Announce
}

// Code implements codec.Value.
func (o *OverdueAnnounce) Code(c *codec.Coder) {
	codec.Int(c, &o.AgeMs)
	o.Announce.Code(c)
}

func (s *Shard) announceOverdue(_ fsm.Stamp, o *OverdueAnnounce) (reply model.AnnounceReply, _ error) {
	if err := s.frame.CheckOwner(o.Announce.InfoHash); err != nil {
		return reply, err
	}
	mayBeOvertaken := s.mayBeOvertaken
	if !s.frame.Policy.Follows(model.CountByProof) {
		mayBeOvertaken = level3{s}.mayBeOvertaken
	}
	if !s.frame.Policy.Follows(model.ShownResets) && mayBeOvertaken(&o.Announce, o.AgeMs) {
		return reply, fsm.ErrUnavailable
	}
	err := DecodeAnnounceReply(s.applyAnnounce(codec.Encode(&o.Announce), o.AgeMs, true), &reply)
	return reply, err
}

// mayBeOvertaken reports whether a would count less for its wait, or whether its client has been
// heard since and a does not follow that. Either way the client had better send it again. It changes nothing.
func (s *Shard) mayBeOvertaken(a *model.Announce, ageMs int64) bool {
	if a.Seq != 0 {
		return false
	}
	if ageMs >= s.frame.Policy.DueAfterMs() {
		return true // A record that was heard so long ago may have left its swarm.
	}
	sw := s.swarms.Find(a.InfoHash)
	self := s.registry.Search(sw, a).Self
	if self == swarms.NoPeer {
		return sw != nil && sw.HeardSince(a.Member, s.frame.Clock.NowMs-ageMs)
	}
	try := func(heldMs int64) (t account.Tally) {
		var k account.Account
		s.swarms.LoadAccount(sw.At(self), &k)
		_ = s.count(&identity.Sender{Swarm: sw, Self: self}, &k, a, heldMs, &t) // only seq is refused
		return t
	}
	held, prompt := try(ageMs), try(0)
	losesBytes := prompt.Uploaded > held.Uploaded || prompt.Downloaded > held.Downloaded
	return losesBytes || sw.At(self).HeardAtMs >= s.frame.Clock.NowMs-ageMs && held.Age < proof.Repeated
}
