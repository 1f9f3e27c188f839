package torrent

import (
	"cmp"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/frame"
	"github.com/lanternhold/lanternhold/internal/core/torrent/peerlist"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// applyAnnounce applies an encoded announce. heldMs is for one that is overdue.
func (s *Shard) applyAnnounce(body []byte, heldMs int64, wantReply bool) []byte {
	a := &s.announcing // a receipt that is decoded would move it to the heap
	*a = model.Announce{}
	c := codec.Decoder(body)
	a.Code(&c)
	err := c.Finish()
	if err != nil {
		err = fsm.Refuse(fsm.Invalid, "%v", err)
	} else {
		err = cmp.Or(checkAnnounce(a), s.frame.CheckOwner(a.InfoHash), s.registry.CheckOrder(a))
	}
	var ack peerlist.Ack
	switch {
	case err != nil:
	case s.frame.Policy.Follows(model.CountByProof):
		ack, err = s.announce(a, heldMs)
	default:
		ack, err = level3{s}.apply(a)
	}
	switch {
	case !wantReply:
		return nil
	case err != nil:
		return fsm.AppendError(nil, err)
	case a.CountOnly:
		return codec.Append([]byte{fsm.ReplyOK}, &model.AnnounceReply{Ticket: ack.Ticket, Counted: ack.Counted})
	}
	ack.Audited = ack.Swarm.Storm != nil && s.watch.Audited()
	return s.lister.Reply(a, &ack)
}

// announce takes a through its four stages, each of which has a file of its name.
func (s *Shard) announce(a *model.Announce, heldMs int64) (peerlist.Ack, error) {
	k := &s.opened // which would otherwise be allocated
	otherSwarmAtMs := s.teller.UnmarkEcho(a)
	sw := s.swarms.Changing(a.InfoHash)
	listDebt := s.lister.ChargeList(sw, a)
	who, err := s.registry.Identify(sw, a, k)
	who.ListDebt = listDebt
	if err != nil {
		return peerlist.Ack{}, err
	}
	if who.Self == swarms.NoPeer {
		s.noteEndpoint(who.Swarm, nil, a) // a refused owner is active all the same
		return peerlist.Ack{}, nil
	}
	if !k.TakesTurns(a) {
		who.OtherSwarmAtMs = otherSwarmAtMs
	}
	tally, err := s.count(&who, k, a, heldMs)
	if err != nil {
		return peerlist.Ack{}, err
	}
	if who.OtherSwarmAtMs != 0 {
		tally.LeaveToOtherSwarm(k)
	}
	if s.registry.PutsOff(who.Swarm, a) && !who.First && tally.Claims() {
		return peerlist.Ack{}, fsm.ErrNoMemory
	}
	bill := s.price(&who, k, a, &tally)
	s.watch.TellCanaries(who.Swarm, who.Self, &who.Client, a, &tally, &bill)
	k.NoteWhereabouts(a, &tally, s.frame.Clock.NowMs, &s.frame.Policy)
	if s.frame.Policy.Follows(model.WaitsEnd) {
		s.noteWait(frame.Subject{Member: a.Member, Hash: a.InfoHash}, k, s.frame.Clock.NowMs)
	}
	charge := s.lister.ListChargeOf(who.Swarm, who.Self, listDebt, &tally)
	ack := s.record(&who, k, a, &tally, &bill)
	if a.Terms.Padding != 0 && who.Swarm.Buffer != nil {
		who.Swarm.Buffer.NotePadding(a.Terms.Padding, &s.frame.Policy)
	}
	ack.Receipt = s.teller.TrackerID(a, &ack.Receipt, who.OtherSwarmAtMs)
	if s.frame.Policy.Follows(model.SettledLists) {
		s.lister.SettleList(&ack, charge)
	}
	ack.HidesSeeders = s.frame.Policy.Follows(model.ListBudgets) && !s.lister.PayForSeeders(a, ack.Swarm, ack.Self)
	return ack, nil
}

func checkAnnounce(a *model.Announce) error {
	switch {
	case a.Member == 0:
		return fsm.Refuse(fsm.Invalid, "member must be positive")
	case a.Uploaded|a.Downloaded|a.Left|a.Corrupt|a.Terms.Size|a.Terms.PieceLength < 0:
		return fsm.Refuse(fsm.Invalid, "uploaded, downloaded, left, corrupt and sizes must not be negative")
	}
	return nil
}

func newClaim(a *model.Announce, fromMs, toMs int64) evidence.Claim {
	return evidence.Claim{
		Member: a.Member, Period: model.Period{FromMs: fromMs, ToMs: toMs}, LeftAfter: a.Left,
		UpPercent: a.Terms.UpPercent, DownPercent: a.Terms.DownPercent, Stopped: a.Event == model.EventStopped,
	}
}

func (s *Shard) buffer(sw *swarms.Swarm, p *swarms.Peer, claim *evidence.Claim) {
	s.noteRun(claim, p)
	p.Claim = sw.OpenBuffer().AddClaim(claim, p.Claim, &s.frame.Policy)
	s.swarms.NoteClaim(sw, claim.ToMs)
}
