package ledger

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// From feature level 3 on, decisions and opening balances carry the ticket of their request.

// Seen is what staff were shown of an account when they decided.
type Seen struct {
	Standing judge.Standing
	Referral judge.Referral
	Banned   bool
	// PardonPays matters only to a pardon.
	PardonPays int64
	// Concerns is the fingerprint of the open ones, and so zero before feature level 4.
	Concerns uint64
	// Judged is the account's, from feature level 5. A pardon touches no claim that was judged since.
	Judged int64
}

// Code implements codec.Value.
func (s *Seen) Code(c *codec.Coder) {
	codec.Uint(c, &s.Standing)
	codec.Uint(c, &s.Referral)
	codec.Bool(c, &s.Banned)
	codec.Int(c, &s.PardonPays)
	if codec.Tail(c, s.Concerns != 0 || s.Judged != 0) {
		codec.Uint(c, &s.Concerns)
	}
	if codec.Tail(c, s.Judged != 0) {
		codec.Int(c, &s.Judged)
	}
}

// SeenOf returns what staff are shown of an account and its open concerns.
func SeenOf(account *Account, open ...Concern) Seen {
	return Seen{account.Standing, account.Referral(), account.Banned, new(*account).Pardon(0).Awarded, fingerprint(open), account.Judged} // the time changes no amount
}

// Check refuses a decision if the account is no longer as it was seen. A nil Seen refuses nothing.
func (s *Seen) Check(kind StepKind, account *Account, open Concerns, policy *model.Policy) error {
	if s == nil {
		return nil
	}
	const again = "; nothing was decided, so look at the member again"
	switch now := SeenOf(account, open...); {
	case now.Banned && !s.Banned:
		return fsm.Refuse(fsm.Conflict, "member %d has been banned since you looked"+again, account.Member)
	case now.Banned != s.Banned || now.Standing != s.Standing || now.Referral != s.Referral:
		return fsm.Refuse(fsm.Conflict, "member %d's standing or ban has changed since you looked"+again, account.Member)
	case kind.closesConcerns() && len(open) > 0 && now.Concerns != s.Concerns:
		return fsm.Refuse(fsm.Conflict, "member %d has a new concern since you looked"+again, account.Member)
	case kind == StepPardon && now.PardonPays != s.PardonPays && !policy.Follows(model.PardonsAsShown):
		return fsm.Refuse(fsm.Conflict, "a pardon of member %d now pays %s, and you were shown %s"+again,
			account.Member, model.FormatBytes(now.PardonPays), model.FormatBytes(s.PardonPays))
	}
	return nil
}

// FencedDecision is a Decision, its ticket, and what it rests on if that is known.
type FencedDecision struct {
	Ticket fsm.Ticket
	Decision
	Seen *Seen
}

// Code implements codec.Value.
func (d *FencedDecision) Code(c *codec.Coder) {
	d.Ticket.Code(c)
	d.Decision.Code(c)
	codec.Optional(c, &d.Seen)
}

// DecideOnce is Decide that takes effect once, and never after a later decision of another kind.
var DecideOnce = fsm.Command(180, func(s *Shard, at fsm.Stamp, d *FencedDecision) (Account, error) {
	err := s.decided.Once(at, fsm.Step{Ticket: d.Ticket, Subject: uint64(d.Member), Kind: uint8(d.Kind)}, func() error {
		account := s.accounts.get(d.Member)
		if err := d.Seen.Check(d.Kind, &account, s.concerns.open(d.Member), s.policy()); err != nil {
			return err
		}
		err := s.decide(at, &d.Decision, d.Seen, &account)
		if err == nil {
			s.decisions.Add(d.ID) // for an attempt that has stalled since before the switch
		}
		return err
	})
	return s.accounts.get(d.Member), err
}).Since(model.Level3)

// ReadEndings says which decisions were made or refused.
var ReadEndings = fsm.Query(180, func(s *Shard, tickets *fsm.Tickets) (fsm.Endings, error) {
	return s.decided.Endings(*tickets), nil
}).Since(model.Level3)

// FencedBalances is SetBalancesOnce's request.
type FencedBalances = fsm.Ticketed[Balances, *Balances]

// SetBalancesOnce is SetBalances that passes over the members whose balances this import or a later one has set.
var SetBalancesOnce = fsm.Command(181, func(s *Shard, at fsm.Stamp, r *FencedBalances) (codec.Empty, error) {
	if err := s.checkBalances(r.Request); err != nil {
		return codec.Empty{}, err
	}
	var members []uint64
	for _, balance := range r.Request {
		members = append(members, uint64(balance.Member))
	}
	return codec.Empty{}, s.balanced.Overwrite(at, r.Ticket, members, func(i int) { s.setBalance(at, r.Request[i]) })
}).Since(model.Level3)
