package torrent

import (
	"cmp"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// applyAnnounce applies an encoded announce. heldMs is for one that is overdue.
func (s *Shard) applyAnnounce(body []byte, heldMs int64, wantReply bool) []byte {
	a := &s.scratch.announce // a receipt that is decoded would move it to the heap
	*a = model.Announce{}
	c := codec.Decoder(body)
	a.Code(&c)
	err := c.Finish()
	if err != nil {
		err = fsm.Refuse(fsm.Invalid, "%v", err)
	} else {
		err = cmp.Or(checkAnnounce(a), s.checkOwner(a.InfoHash), s.checkOrder(a))
	}
	var ack acknowledgement
	switch {
	case err != nil:
	case s.policy.Follows(model.CountByProof):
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
		return codec.Append([]byte{fsm.ReplyOK}, &model.AnnounceReply{Ticket: ack.ticket, Counted: ack.counted})
	}
	return s.reply(a, &ack)
}

// announce takes a through its four stages, each of which has a file of its name.
func (s *Shard) announce(a *model.Announce, heldMs int64) (acknowledgement, error) {
	k := &s.scratch.account // which would otherwise be allocated
	otherSwarmAtMs := s.unmarkEcho(a)
	who, err := s.identify(a, k)
	if err != nil {
		return acknowledgement{}, err
	}
	if who.self == noPeer {
		s.noteEndpoint(who.swarm, nil, a) // a refused owner is active all the same
		return acknowledgement{}, nil
	}
	if !k.takesTurns(a) {
		who.otherSwarmAtMs = otherSwarmAtMs
	}
	tally, err := s.count(&who, k, a, heldMs)
	if err != nil {
		return acknowledgement{}, err
	}
	if who.otherSwarmAtMs != 0 {
		tally.leaveToOtherSwarm(k)
	}
	if s.putsOff(who.swarm, a) && !who.first && tally.claims() {
		return acknowledgement{}, fsm.ErrNoMemory
	}
	bill := s.price(&who, k, a, &tally)
	s.tellCanaries(&who, a, &tally, &bill)
	k.noteWhereabouts(a, &tally, s.clock.NowMs, &s.policy)
	if s.policy.Follows(model.WaitsEnd) {
		s.noteWait(subject{a.Member, a.InfoHash}, k, s.clock.NowMs)
	}
	charge := s.listChargeOf(&who, &tally)
	ack := s.record(&who, k, a, &tally, &bill)
	if a.Terms.Padding != 0 && who.swarm.buffer != nil {
		who.swarm.buffer.NotePadding(a.Terms.Padding, &s.policy)
	}
	ack.receipt = s.trackerID(a, &ack.receipt, who.otherSwarmAtMs)
	if s.policy.Follows(model.SettledLists) {
		s.settleList(&ack, charge)
	}
	ack.hidesSeeders = s.policy.Follows(model.ListBudgets) && !s.payForSeeders(a, ack.swarm, ack.self)
	return ack, nil
}

// acknowledgement is what an announce that has been applied leaves for its reply.
type acknowledgement struct {
	swarm           *swarm
	self            int32
	listDebt        uint16
	hidesSeeders    bool
	timed           bool
	trial           window.TrialReply
	receipt, ticket model.Receipt
	counted         model.Counted
	trackerID       model.TrackerID // up to feature level 3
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

// setSiteID keeps later claims from being merged with those under an earlier id, whose credit is that id's.
func (sw *swarm) setSiteID(id uint64) {
	for i := 0; sw.siteID != 0 && sw.siteID != id && i < len(sw.peers); i++ {
		if sw.peers[i].claim != 0 {
			sw.edit(int32(i)).claim = 0
		}
	}
	sw.siteID = id
}

func newClaim(a *model.Announce, fromMs, toMs int64) evidence.Claim {
	return evidence.Claim{
		Member: a.Member, Period: model.Period{FromMs: fromMs, ToMs: toMs}, LeftAfter: a.Left,
		UpPercent: a.Terms.UpPercent, DownPercent: a.Terms.DownPercent, Stopped: a.Event == model.EventStopped,
	}
}

func (s *Shard) buffer(sw *swarm, p *peer, claim *evidence.Claim) {
	s.noteRun(claim, p)
	p.claim = s.openBuffer(sw).AddClaim(claim, p.claim, &s.policy)
	if sw.stage == stageNone || claim.ToMs < sw.pendingAtMs {
		s.reschedule(sw)
	}
}
