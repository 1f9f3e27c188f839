package v1

import (
	"fmt"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

var holdReasons = map[evidence.Hold]string{
	evidence.HoldUnreceived: "the other members of this swarm reported downloading far less than this claim alone",
	evidence.HoldBlamed:     "this swarm's members claimed more than was downloaded, and this account's record points to its claim",
	evidence.HoldGap:        "this swarm's members claimed more than was downloaded, and it is not yet clear whose claims are too high",
	evidence.HoldWaiting:    "the downloads that would account for it have not all been reported yet",
	evidence.HoldRecord:     "this account's claims did not add up in other swarms, and this swarm cannot confirm this one",
	evidence.HoldFree:       "it rests on free downloads by an account that has already backed this one in several swarms",
}

// Explain gives the reason for a verdict of this version, in a sentence that names no witness.
func Explain(v *ruling.Verdict) string {
	claimed, held := model.FormatBytes(v.Claimed), v.Claimed-v.Credited
	switch {
	case v.Kind == ruling.Guilty:
		return fmt.Sprintf("The %s claimed is forfeited, because %s.", claimed, guilt(basis{closed: v.ByClosedAudits, swarms: int(v.Swarms), hosts: int(v.Hosts)}, v.LogValue.Float()))
	case v.Claimed == 0:
		return "Nothing is counted, because this account's claims have reached the largest total that can be recorded."
	case v.Convicted:
		return fmt.Sprintf("The %s claimed is held, because this account stands convicted; no finding is made about this period.", claimed)
	case v.Kind == ruling.Verified:
		return fmt.Sprintf("All %s is credited: the swarm's downloads account for it, and an independent check received good data from this client.", claimed)
	case v.Kind == ruling.Plausible:
		return fmt.Sprintf("All %s is credited: the swarm's downloads account for it, and nothing speaks against it.", claimed)
	case v.Hold == evidence.HoldNone:
		return fmt.Sprintf("All %s is credited; some checks of this period are missing, so nothing is concluded from it.", claimed)
	case held == 0:
		return fmt.Sprintf("All %s is credited while the tracker only observes, although %s.", claimed, holdReasons[v.Hold])
	}
	outlook := "it is released if later evidence backs it, and this is not an accusation"
	if v.Suspect {
		outlook = "the account is being checked, and the bytes are released if later evidence backs them"
	}
	return fmt.Sprintf("Of the %s claimed, %s is held, because %s; %s.", claimed, model.FormatBytes(held), holdReasons[v.Hold], outlook)
}

func guilt(s basis, logValue float64) string {
	what := fmt.Sprintf("in %d swarms this account claimed upload that nobody received, and it sent nothing to checks from %d machines while it claimed to be uploading", s.swarms, s.hosts)
	if s.closed {
		what = fmt.Sprintf("in random checks from %d machines on %d torrents, where the checker was the only downloader, this account claimed more than it sent", s.hosts, s.swarms)
	}
	return fmt.Sprintf("%s; evidence this strong arises against an honest account less than once in %s", what, ruling.PowerOfTen(logValue))
}

// Reason explains the member's standing in a sentence.
func (r *Record) Reason(policy *model.Policy) string {
	unbacked := fmt.Sprintf("%s of the %s that this account claimed is not backed by any download", model.FormatBytes(r.credit.unbacked), model.FormatBytes(r.Judged))
	switch {
	case r.Standing == ruling.Convicted:
		return fmt.Sprintf("Convicted, because %s.", guilt(r.bets.basis(), r.bets.logValue()))
	case r.bets.convict(policy):
		return fmt.Sprintf("The evidence is enough to convict at the next verdict that may do so: %s.", guilt(r.bets.basis(), r.bets.logValue()))
	case r.Standing == ruling.Suspect && len(r.bets.refuted) > 1:
		return fmt.Sprintf("%s, and in %d swarms it claimed more than all the others downloaded; that is not proof, since peers from another tracker look the same.", unbacked, len(r.bets.refuted))
	case r.Standing == ruling.Suspect:
		return unbacked + ", and the gaps in the swarms' books follow this account more than its neighbours; that is not proof."
	case r.JudgedHeld() > 0:
		return fmt.Sprintf("%s is held until downloads back it; the evidence is too little to suspect this account.", model.FormatBytes(r.JudgedHeld()))
	}
	return "Nothing speaks against this account's claims."
}

// Evidence returns the case against the member.
func (r *Record) Evidence(policy *model.Policy) ruling.Evidence {
	logOf := func(w *eProcess) float64 { return ruling.Hundredths(exact.Log(w.value())) }
	s := r.bets.basis()
	return ruling.Evidence{
		ClosedLogE: logOf(&r.bets.closed), BalanceLogE: logOf(&r.bets.balance), WitnessLogE: logOf(&r.bets.witness),
		// Each of the two tests has half of α.
		Threshold:   ruling.Hundredths(threshold(policy) + exact.Log(2)),
		BackedRatio: ruling.Hundredths(r.memberBelief.Belief().BackedRatio()), Swarms: s.swarms, Hosts: s.hosts,
	}
}

// Partners lists, in rising order, members whom the same gaps have followed from swarm to swarm.
func (r *Record) Partners() []model.MemberID { return r.gaps.Partners() }
