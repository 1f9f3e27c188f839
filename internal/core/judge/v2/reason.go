package v2

import (
	"fmt"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func holdReason(hold evidence.Hold) string {
	switch hold {
	case evidence.HoldUnreceived:
		return "this claim alone is more than the other members of this swarm reported downloading"
	case evidence.HoldBlamed:
		return "this swarm's members claimed more than was downloaded, and the checks point to this claim"
	case evidence.HoldGap:
		return "this swarm's members claimed more than was downloaded, and it is not yet clear whose claims are too high"
	case evidence.HoldWaiting:
		return "the downloads that would account for it have not all been reported yet"
	case evidence.HoldRecord:
		return "this account's claims did not add up in other swarms, and this swarm cannot confirm this one"
	case evidence.HoldFree:
		return "it rests on free downloads by an account that has already backed four copies of this one's upload"
	case evidence.HoldUncharged:
		return "the downloads that would account for it were not charged to anyone, or were one account's third copy"
	case evidence.HoldUnproved:
		return "it rests on free downloads by accounts that have not shown that they hold the data"
	case evidence.HoldImpossible:
		return "this account's claims add up to a speed that no line has"
	case evidence.HoldStorm:
		return "this release drew a crowd, whose claims are judged together once its downloads and the checks on it have ended"
	case evidence.HoldUnverified:
		return "no download accounts for it, and this account has not yet been seen to send a whole good piece"
	case evidence.HoldTiming:
		return "the swarm's totals cannot confirm this claim, so it waits a while for this account to be seen sending a good piece"
	case evidence.HoldOverload:
		return "the tracker was overloaded, and may have refused the announces that would back it"
	case evidence.HoldUnassigned:
		return "some of this swarm's upload went to a peer whose downloads the tracker does not count"
	case evidence.HoldOwnTransfer:
		return "it went to another client of this account, and an account's own downloads do not back its uploads"
	case evidence.HoldNone:
	}
	return "nothing backs it yet"
}

// steadyMultiple describes the only evidence that convicts.
const steadyMultiple = "in checks that asked this account for a secret amount, it kept claiming a steady multiple of that amount"

// Explain gives the reason for a verdict of this version, in a sentence that names no witness.
func Explain(v *ruling.Verdict) string {
	claimed, held := model.FormatBytes(v.Claimed), v.Claimed-v.Credited
	switch {
	case v.Kind == ruling.Guilty:
		return fmt.Sprintf("The %s claimed is forfeited, because %s.", claimed, proof(v.LogValue.Float()))
	case v.Claimed == 0:
		return "Nothing is counted, because this account's claims have reached the largest total that can be recorded."
	case v.Convicted:
		return fmt.Sprintf("The %s claimed is held, because this account stands convicted; no finding is made about this period.", claimed)
	case v.AtBar:
		return fmt.Sprintf("The %s claimed is held, because checks found inflated claims under this account's passkey; "+
			"its backed bytes are paid if the account is cleared.", claimed)
	case v.Hold == evidence.HoldNone:
		return fmt.Sprintf("All %s is credited: %s.", claimed, creditReason(v))
	case held == 0:
		return fmt.Sprintf("All %s is credited while the tracker only observes, although %s.", claimed, holdReason(v.Hold))
	}
	outlook := "it is released if later evidence backs it, and this is not an accusation"
	if v.OnlyStaff {
		outlook = "only the site's staff can release it"
	} else if v.Suspect {
		outlook = "the account is being checked, and the bytes are released if later evidence backs them"
	}
	return fmt.Sprintf("Of the %s claimed, %s is held, because %s; %s.", claimed, model.FormatBytes(held), holdReason(v.Hold), outlook)
}

// creditReason is the same for a verified claim as for a plausible one, or it would show where a witness was.
func creditReason(v *ruling.Verdict) string {
	basis := "the swarm's downloads account for it"
	if v.Advanced {
		basis = "what the swarm's downloads do not account for is within this account's allowance"
	}
	if v.ReportsMissing {
		return basis + ", though some checks of this period are missing"
	}
	return basis + ", and nothing speaks against it"
}

func proof(logValue float64) string {
	return fmt.Sprintf("%s; evidence this strong arises against an honest account less than once in %s", steadyMultiple, ruling.PowerOfTen(logValue))
}

// Reason explains the member's standing in a sentence that names no witness.
func (r *Record) Reason(policy *model.Policy) string {
	if r.Standing == ruling.Convicted {
		return fmt.Sprintf("Convicted, because %s.", proof(r.guilt.LogEValue()))
	}
	unbacked := fmt.Sprintf("%s of the %s that this account claimed is not backed by any download",
		model.FormatBytes(r.backing.unbacked), model.FormatBytes(r.backing.judged))
	switch ground := r.ground(); {
	case r.Standing == ruling.Good && r.JudgedHeld() > 0:
		return fmt.Sprintf("%s is held until downloads back it; the evidence is too little to suspect this account.", model.FormatBytes(r.JudgedHeld()))
	case r.Standing == ruling.Good:
		return "Nothing speaks against this account's claims."
	case ground == groundReferral:
		return r.referralReason(policy)
	case ground == groundAudits:
		return fmt.Sprintf("%s, and %s; that is not yet proof.", unbacked, steadyMultiple)
	case ground == groundSpeed:
		return "This account's claims add up to a speed that no line has; that is not proof, since a faulty client looks the same."
	case ground == groundStreak:
		return fmt.Sprintf("Nearly all that this account claimed in its last %d windows is not backed by any download; "+
			"that is not proof, since peers from another tracker look the same.", r.streak.windows)
	}
	return unbacked + ", and the swarms' gaps follow this account more than its neighbours; that is not proof, since peers from another tracker look the same."
}

func (r *Record) referralReason(policy *model.Policy) string {
	stopped := "Credit is stopped"
	if !r.creditStopped(policy) {
		stopped = "Credit goes on only while the tracker observes"
	}
	switch r.Referral() {
	case ruling.ReferralConvictionPending:
		return fmt.Sprintf("%s, and the next verdict that may convict will do so, because %s.", stopped, proof(r.guilt.LogEValue()))
	case ruling.ReferralNewPasskey:
		return fmt.Sprintf("%s, because %s. Someone else may be using its passkey, so the account needs a new one. "+
			"It is convicted only if the same happens under that, or the passkey is shown to have been used by its owner alone.", stopped, steadyMultiple)
	case ruling.ReferralRetesting:
		return "Checks found inflated claims under this account's old passkey, which someone else may have used. Credit goes on under the new one, which is being checked."
	case ruling.ReferralNotDialled:
		return fmt.Sprintf("Staff are asked to judge this account, because %s. That is not proof, since someone else at its address "+
			"may have learned the amounts. Its backed bytes are still paid.", steadyMultiple)
	case ruling.ReferralSplitClaims:
		return fmt.Sprintf("Staff are asked to judge this account, because %s, spread over several announces. That is not proof, since someone "+
			"who saw the first of them may have downloaded the rest. Its backed bytes are still paid.", steadyMultiple)
	case ruling.ReferralHastyClaims:
		return "Staff are asked to judge this account, because its claims are not backed, and in checks it kept claiming upload in announces that were not due. " +
			"That is not proof, since a client that is made to announce often, and has peers from another tracker, looks the same. Its backed bytes are still paid."
	case ruling.ReferralEarlierConviction:
		return "This account was convicted under earlier rules, which could convict honest members. It is a suspect until staff decide."
	case ruling.ReferralBanned, ruling.ReferralNone:
	}
	return "Staff banned this account on their own judgment; it has not been convicted."
}
