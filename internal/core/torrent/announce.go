package torrent

import (
	"cmp"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/account"
	"github.com/lanternhold/lanternhold/internal/core/torrent/frame"
	"github.com/lanternhold/lanternhold/internal/core/torrent/identity"
	"github.com/lanternhold/lanternhold/internal/core/torrent/peerlist"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// passage is one announce on its way through the stages. A shard has one, so that an announce allocates and copies nothing.
type passage struct {
	model.Announce
	who   identity.Sender
	tally account.Tally
	bill  account.Bill
	ack   peerlist.Ack
	// short says that usual holds the account, and not opened.
	short bool
	// neverShort is set only in the twin that tests compare a shard with.
	neverShort bool
	page       codec.Page
	usual      account.Usual
	opened     account.Account
}

// applyAnnounce applies an encoded announce. heldMs is for one that is overdue.
func (s *Shard) applyAnnounce(body []byte, heldMs int64, wantReply bool) []byte {
	x := &s.passage
	a, ack := &x.Announce, &x.ack
	err := a.Decode(body, &x.page)
	if err != nil {
		err = fsm.Refuse(fsm.Invalid, "%v", err)
	} else {
		err = cmp.Or(checkAnnounce(a), s.frame.CheckOwner(a.InfoHash), s.registry.CheckOrder(a))
	}
	switch {
	case err != nil:
	case s.frame.Policy.Follows(model.UnpairedHybridsCountOnce):
		err = s.announce(x, heldMs, wantReply)
	case s.frame.Policy.Follows(model.PresenceApart):
		err = s.announceAtLevel5(x, heldMs, wantReply)
	case s.frame.Policy.Follows(model.CountByProof):
		err = s.announceAtLevel4(x, heldMs)
	default:
		*ack, err = level3{s}.apply(a)
	}
	switch {
	case !wantReply:
		return nil
	case err != nil:
		return fsm.AppendError(nil, err)
	}
	ack.Audited = !a.CountOnly && ack.Swarm.Storm != nil && s.watch.Audited()
	return s.lister.Reply(a, ack)
}

// announce is for the newest feature level. Earlier ones have theirs in files of their name.
func (s *Shard) announce(x *passage, heldMs int64, wantReply bool) error {
	recorded, err := s.takeThroughStages(x, s.teller.UnmarkEcho(&x.Announce), heldMs)
	if recorded && wantReply {
		s.acknowledge(x)
		s.teller.MakeTrackerID(&x.Announce, &x.ack.Receipt, x.who.OtherSwarmAtMs)
	}
	return err
}

// takeThroughStages identifies, counts, prices and records x. The usual announce has a short path through the first three stages.
func (s *Shard) takeThroughStages(x *passage, otherSwarmAtMs, heldMs int64) (recorded bool, err error) {
	a, who := &x.Announce, &x.who
	sw := s.swarms.Announced(a)
	listDebt := s.lister.ChargeList(sw, a)
	if x.short = otherSwarmAtMs == 0 && s.takeUsual(x, sw); !x.short {
		if counted, err := s.takeLongWay(x, sw, otherSwarmAtMs, heldMs); !counted {
			return false, err
		}
		s.noteWait(frame.Subject{Member: a.Member, Hash: a.InfoHash}, &x.opened, s.frame.Clock.NowMs)
	}
	charge := s.lister.ListChargeOf(who.Swarm, who.Self, listDebt, &x.tally)
	s.record(x, listDebt)
	s.lister.SettleList(&x.ack, charge)
	x.ack.HidesSeeders = !s.lister.PayForSeeders(a, who.Swarm, who.Self)
	return true, nil
}

// takeUsual identifies, counts and prices the usual announce, and reports whether x is one. It changes only x. See account.Usual.
func (s *Shard) takeUsual(x *passage, sw *swarms.Swarm) bool {
	a := &x.Announce
	self := s.registry.FindListed(sw, a)
	if self == swarms.NoPeer || a.Admission != model.AdmitEveryone && s.registry.PutsOff(sw, a) || x.neverShort {
		return false
	}
	x.who.Swarm, x.who.Self, x.who.First, x.who.OtherSwarmAtMs = sw, self, false, 0
	p := sw.At(self)
	return s.teller.TakeUsual(&x.usual, s.swarms.Counters.Get(p), p.HeardAtMs, p.CurrentAtMs(), a, &x.tally, &x.bill)
}

// takeLongWay identifies, counts and prices any announce, and reports whether it is to be recorded. sw may be nil.
func (s *Shard) takeLongWay(x *passage, sw *swarms.Swarm, otherSwarmAtMs, heldMs int64) (counted bool, err error) {
	a, who, k, t := &x.Announce, &x.who, &x.opened, &x.tally
	if *who, err = s.registry.Identify(sw, a, k); err != nil {
		return false, err
	}
	if who.Self == swarms.NoPeer {
		s.noteEndpoint(who.Swarm, nil, a) // a refused owner is active all the same
		x.ack = peerlist.Ack{}
		return false, nil
	}
	if !k.TakesTurns(a) {
		who.OtherSwarmAtMs = otherSwarmAtMs
	}
	if err = s.count(who, k, a, heldMs, t); err != nil {
		return false, err
	}
	if who.OtherSwarmAtMs != 0 {
		t.LeaveToOtherSwarm(k)
	}
	if s.registry.PutsOff(who.Swarm, a) && !who.First && t.Claims() {
		return false, fsm.ErrNoMemory
	}
	s.price(who, k, a, t, &x.bill)
	k.NoteWhereabouts(a, t, s.frame.Clock.NowMs, &s.frame.Policy)
	t.Conclude(k)
	return true, nil
}

// saveAccount stores the account of x in p, which must come from Edit.
func (s *Shard) saveAccount(x *passage, p *swarms.Peer) {
	if x.short {
		s.swarms.Counters.Put(p, x.usual.Encode())
		return
	}
	x.opened.Repeating = x.tally.Repeating
	s.swarms.SaveAccount(p, &x.opened)
}

// acknowledge adds to the ack of a recorded announce what only its reply needs, and followers are spared.
func (s *Shard) acknowledge(x *passage) {
	t, ack := &x.tally, &x.ack
	if x.short {
		x.usual.IssueReceipt(t)
	}
	ack.Receipt, ack.Ticket, ack.TrackerID, ack.Timed = t.Receipt, model.Receipt{}, model.TrackerID{}, t.Timed
	if t.Challenged {
		ack.Ticket = proof.Challenge(t.Receipt)
	} else if t.Ask {
		ack.Ticket = t.Receipt
	}
	ack.Counted = model.Counted{Uploaded: t.Uploaded, Cause: t.Cause(&x.who.Client, &x.Announce)}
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
	claim.RunFromSec = p.Activity.StartedAtSec
	s.addClaim(sw, p, claim)
}

func (s *Shard) addClaim(sw *swarms.Swarm, p *swarms.Peer, claim *evidence.Claim) {
	buffer, merged := sw.OpenBuffer(), false
	if s.claimants.floods(&s.frame, claim.Member) {
		p.Claim, merged = buffer.MergeClaim(claim, p.Claim, &s.frame.Policy)
	}
	if previous := p.Claim; !merged {
		if p.Claim = buffer.AddClaim(claim, previous, &s.frame.Policy); p.Claim != previous && s.frame.Policy.Follows(model.ClaimQuotas) {
			s.claimants.count(&s.frame, claim.Member)
		}
	}
	s.swarms.NoteClaim(sw, claim.ToMs)
}
