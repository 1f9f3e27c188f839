package watchman

import (
	"errors"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// syncStandings makes the directory's bans and referrals, as read before the listing,
// agree with the members who are convicted, banned or referred.
func (w *Watchman) syncStandings(copies map[model.MemberID]directory.Standing, flagged []ledger.Summary) error {
	var failures []error
	for i := range flagged {
		account := &flagged[i]
		copied := copies[account.Member]
		delete(copies, account.Member)
		policy := w.Directory.Policy() // for each member, so that a pause stops a round's bans midway
		stopped := account.StopsCredit() && policy.Follows(model.SiteWording)
		var err error
		switch {
		case account.Standing == judge.Convicted && !account.Banned && bansAutomatically(&policy):
			err = w.Actions.Ban(account.Member)
		case copied.Banned != account.Banned || copied.Referral != account.Referral || copied.CreditStopped != stopped:
			err = w.Actions.RefreshStanding(account.Member, copied)
		case policy.Follows(model.NewPasskeys) && (account.Referral == ruling.ReferralNewPasskey || account.Referral == ruling.ReferralRetesting):
			err = w.notePasskey(account.Member)
		}
		if errors.Is(err, fsm.ErrUnavailable) {
			return err
		}
		failures = append(failures, err)
	}
	// These have no ban or referral any more, by staff's decision or by voided evidence.
	for id, copied := range copies {
		if err := w.Actions.RefreshStanding(id, copied); err != nil {
			return err
		}
	}
	return errors.Join(failures...)
}

func bansAutomatically(policy *model.Policy) bool {
	return policy.AutomaticBans && !policy.ConvictionsPaused && policy.Enforcement == model.EnforceConvict
}

// notePasskey tells a member's shard if the passkey under which its credit was stopped has been replaced, or is back.
func (w *Watchman) notePasskey(id model.MemberID) error {
	shard := w.Layout.MemberGroup(id)
	account, err := ledger.GetMember.Call(w.Caller, shard, &id)
	if err != nil {
		return err
	}
	member, err := w.Directory.Member(id)
	if _, needed := account.PasskeyStep(member.Passkey.Tag()); err == nil && !member.Erased && needed {
		_, err = ledger.NotePasskey.Call(w.Caller, shard, &ledger.CurrentPasskey{Member: id, Passkey: member.Passkey.Tag()})
	}
	return err
}
