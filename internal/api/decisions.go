package api

import (
	"cmp"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Decision is staff's word on a member.
type Decision struct {
	MemberRef
	Reason string `json:"reason" required:"" help:"Why. It goes into the member's history and the audit log."`
}

// The decisions.
var (
	Pardon = operation("members.pardon", "POST /v1/members/{id}/pardon", ScopeModerate,
		"Reset a member's standing and evidence, lift any ban, and make up for the credit withheld.", decision(ledger.StepPardon))
	Dismiss = operation("members.dismiss", "POST /v1/members/{id}/dismiss", ScopeModerate,
		"Close a suspect's case until new evidence arrives. Held bytes stay held.", decision(ledger.StepDismissal))
	Ban = operation("members.ban", "POST /v1/members/{id}/ban", ScopeModerate,
		"Confirm the ban of a convicted member, whose announces are then refused.", decision(ledger.StepBan))
)

func decision(kind ledger.StepKind) func(call, *Decision) (Totals, error) {
	return func(c call, r *Decision) (Totals, error) { return c.decide(r.ID, kind, r.Reason) }
}

// decide logs the decision before making it, so that none is ever made unlogged.
func (c call) decide(id model.MemberID, kind ledger.StepKind, reason string) (Totals, error) {
	account, err := askLedger(c.Service, id, ledger.GetMember, &id)
	if err != nil {
		return Totals{}, err
	}
	d := ledger.Decision{ID: c.act.ID, Member: id, Kind: kind, Actor: c.act.Actor, Reason: reason}
	if err := cmp.Or(directory.CheckText("reason", reason, 1, directory.ReasonBytesMax), d.Check(&account)); err != nil {
		return Totals{}, err
	}
	if err := c.note(); err != nil {
		return Totals{}, err
	}
	if account, err = askLedger(c.Service, id, ledger.Decide, &d); err != nil {
		return Totals{}, err
	}
	return totalsOf(&account), c.mirrorBan(&account)
}

// mirrorBan copies a ban from the ledger, which owns it, to the directory, where
// announces are refused.
func (s *Service) mirrorBan(account *ledger.Account) error {
	member, err := s.Directory.Member(account.Member)
	if err != nil || member.Banned == account.Banned {
		return err
	}
	return directory.ChangeMember.Do(s.Cluster, directory.Act{}, &directory.MemberChange{ID: account.Member, Banned: &account.Banned})
}
