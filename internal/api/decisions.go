package api

import (
	"cmp"
	"fmt"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Decision is staff's word on a member.
type Decision struct {
	MemberRef
	Reason string `json:"reason" required:"" help:"Why. It goes into the member's history and the audit log."`
	Seen   string `json:"seen,omitempty" help:"The seen of the evidence that you read. The decision is refused if the standing or the ban has changed since, or if it would close a newer concern. A pardon then pays no more than pardon_pays was, and another can pay the rest."`
}

// SawBan reports whether the evidence that was read showed a ban with nothing left to decide. If that is unknown it goes by now.
func (d *Decision) SawBan(now *Totals) bool {
	var seen ledger.Seen
	if decodeCursor(d.Seen, &seen) != nil {
		seen.Banned, seen.Referral = now.Banned, now.Referral
	}
	return now.Banned && seen.Banned && seen.Referral != ruling.ReferralEarlierConviction
}

// BanDecision is a Decision to ban.
type BanDecision struct {
	Decision
	OnJudgment  bool `json:"on_judgment,omitempty" help:"Ban a member that has a case and is not convicted, on your own judgment. The history records it as that."`
	WithoutCase bool `json:"without_case,omitempty" help:"Ban a member even if it has no case, as for a flood of announces. A dismissal lifts the ban."`
}

// DecidedMember is a member after a decision. Its totals need the scope read.
type DecidedMember struct {
	ID model.MemberID `json:"member"`
	*Totals
}

// The decisions.
var (
	Pardon = operation("members.pardon", "POST /v1/members/{id}/pardon", ScopeModerate,
		"Reset a member's standing and evidence, lift any ban, and make up for the credit withheld.",
		func(c call, r *Decision) (DecidedMember, error) { return c.staffDecide(r, ledger.StepPardon) })
	Dismiss = operation("members.dismiss", "POST /v1/members/{id}/dismiss", ScopeModerate,
		"Close a member's case until new evidence arrives, and lift any ban. Held bytes stay held.",
		func(c call, r *Decision) (DecidedMember, error) { return c.staffDecide(r, ledger.StepDismissal) })
	Ban = operation("members.ban", "POST /v1/members/{id}/ban", ScopeModerate,
		"Ban a convicted member or, on your own judgment, any other. Its announces are then refused.",
		func(c call, r *BanDecision) (DecidedMember, error) {
			if r.WithoutCase {
				if err := c.needRule(model.BansWithoutCase); err != nil {
					return DecidedMember{}, err
				}
				return c.staffDecide(&r.Decision, ledger.StepBanWithoutCase)
			}
			if !r.OnJudgment {
				return c.staffDecide(&r.Decision, ledger.StepBan)
			}
			return c.staffDecide(&r.Decision, ledger.StepBanOnJudgment)
		})
)

func (c call) staffDecide(r *Decision, kind ledger.StepKind) (DecidedMember, error) {
	var seen *ledger.Seen
	if r.Seen != "" {
		seen = new(ledger.Seen)
		malformed := decodeCursor(r.Seen, seen) != nil
		tooNew := seen.Concerns != 0 && !c.keepsConcerns() || seen.Judged != 0 && c.needRule(model.NamedReleases) != nil
		if malformed || tooNew {
			return DecidedMember{}, invalid("seen", "is not from a member's evidence")
		}
	}
	account, err := c.decide(r.ID, kind, r.Reason, seen)
	decided := DecidedMember{ID: r.ID}
	if c.who.Can(ScopeRead) {
		decided.Totals = new(totalsOf(&account))
	}
	return decided, err
}

// decide makes a decision, if the account is still as it was seen.
func (c call) decide(id model.MemberID, kind ledger.StepKind, reason string, seen *ledger.Seen) (ledger.Account, error) {
	account, err := askLedger(c.Service, id, ledger.GetMember, &id)
	if err != nil {
		return account, err
	}
	concerns, err := c.concerns(id)
	if err != nil {
		return account, err
	}
	if (kind == ledger.StepBanOnJudgment || kind == ledger.StepBanWithoutCase) && account.Standing == judge.Convicted {
		kind = ledger.StepBan
	}
	d := ledger.Decision{ID: c.act.ID, Member: id, Kind: kind, Actor: c.act.Actor, Reason: reason}
	// An earlier attempt may have made the decision, which the ledger knows.
	err = cmp.Or(directory.CheckText("reason", reason, 1, directory.ReasonBytesMax), seen.Check(kind, &account, concerns, new(c.Directory.Policy())), d.Check(&account, concerns))
	if err != nil && !c.repeated() {
		return account, err
	}
	if err := c.noteCaseOf(&ledger.Party{Account: account, Concerns: concerns}); err != nil {
		return account, err
	}
	// An earlier attempt, or an earlier decision, may have stopped before its member's peers had left the lists.
	defer c.unlistSince(c.unlistedBefore())
	if copied, _ := c.Directory.Member(id); account.Banned && !copied.Banned {
		if err := c.copyStanding(directory.Act{}, &account); err != nil {
			return account, err
		}
	}
	err = c.delegate(c.Layout.MemberGroup(id), func(ticket fsm.Ticket) (err error) {
		if ticket == 0 {
			account, err = askLedger(c.Service, id, ledger.Decide, &d) // the ledger knows it by its id
		} else {
			account, err = askLedger(c.Service, id, ledger.DecideOnce, &ledger.FencedDecision{Ticket: ticket, Decision: d, Seen: seen})
		}
		return err
	})
	if err != nil {
		return account, err
	}
	// This is written even if the copy already agrees, to fence off older ones that are on their way.
	return account, c.copyStanding(directory.Act{}, &account)
}

// copyStanding copies a ban, a referral and a stop of credit from the ledger, which owns them, to the
// directory, where announces are refused.
func (s *Service) copyStanding(act directory.Act, account *ledger.Account) error {
	c := call{Service: s, act: act}
	return do(c, directory.CopyStanding, &directory.Standing{
		Member: account.Member, Banned: account.Banned, Referral: account.Referral(), Epoch: s.Cluster.Epoch(), Steps: account.Last.Steps(),
		CreditStopped: account.StopsCredit() && s.copiesStops(),
	})
}

func (s *Service) copiesStops() bool { return new(s.Directory.Policy()).Follows(model.SiteWording) }

// referralNotices is what the audit log tells staff of each referral that needs them.
var referralNotices = map[judge.Referral]string{
	ruling.ReferralEarlierConviction: "Convicted under the earlier rules, and now a suspect. Pardon, dismiss, or ban on your own judgment.",
	ruling.ReferralNewPasskey:        "Closed audits reached the bar, which stops credit unless the tracker only observes. The passkey may be stolen: give the member a new one, or confirm its address.",
	ruling.ReferralNotDialled:        "Closed audits that witnesses did not dial by uTP reached the bar. A neighbour at its address can cause that. Dismiss, or ban on your own judgment.",
	ruling.ReferralSplitClaims:       "Closed audits reached the bar with claims that came in several announces. Anyone who sees its upload to the byte can cause that. Dismiss, or ban on your own judgment.",
	ruling.ReferralHastyClaims:       "This suspect kept claiming upload in closed audits, in announces that were not due. A script that reannounces beside peers from another tracker can cause that. Dismiss, or ban on your own judgment.",
}

// refreshStanding corrects a copy that a listing showed to differ. It reads the account
// again, since a decision may have been made since then.
func (s *Service) refreshStanding(copied directory.Standing, id model.MemberID) error {
	account, err := askLedger(s, id, ledger.GetMember, &id)
	if err != nil {
		return err
	}
	var act directory.Act
	if notice := referralNotices[account.Referral()]; notice != "" && account.Referral() != copied.Referral {
		act = s.unasked("members.refer", fmt.Sprintf("/v1/members/%d", id), notice).act
	}
	return s.copyStanding(act, &account)
}
