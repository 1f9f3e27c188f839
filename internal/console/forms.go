package console

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// outcomes has the account of each decision, for a list of members.
var outcomes = map[string]string{
	"audit":        "An audit is ordered for %s. It starts when a witness is free.",
	"dismiss":      "Dismissed: %s. Any ban is lifted, held bytes stay held, and new evidence opens the case again.",
	"ban":          "The ban is confirmed for %s. Announces are refused from now on.",
	"judge":        "Banned on your own judgment, and recorded as that: %s. Announces are refused from now on.",
	"without-case": "Banned without a case, and recorded as that: %s. Announces are refused from now on, until you dismiss the member.",
	"pardon":       "Pardoned: %s. Standing and evidence are reset, and the site is paid for what was withheld.",
}

// decide acts on exactly the members that the form lists, and not on whoever is
// in their case by now.
func (v *visit) decide() error {
	action, reason := v.r.PostFormValue("action"), strings.TrimSpace(v.r.PostFormValue("reason"))
	members := v.r.PostForm["member"]
	if len(members) == 0 {
		return fsm.Refuse(fsm.Invalid, "Choose at least one member.")
	}
	decided, skipped := map[string][]string{}, []string{}
	var failure string
	for _, text := range members {
		id, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return fsm.Refuse(fsm.Invalid, "member: must be a member's id")
		}
		decision := api.Decision{MemberRef: api.MemberRef{ID: model.MemberID(id)}, Reason: reason, Seen: v.r.PostFormValue("seen-" + text)}
		done, detail, err := v.act(action, decision)
		refusal, refused := errors.AsType[*fsm.Refusal](err)
		switch {
		case err == nil:
			decided[done] = append(decided[done], v.memberLabel(decision.ID)+detail)
		case refused && refusal.Kind == fsm.Conflict:
			skipped = append(skipped, strings.TrimSuffix(refusal.Message, ", with on_judgment"))
		case len(decided) == 0:
			return err
		default:
			_, cause := v.service.Explain(err)
			failure = fmt.Sprintf("The decision failed at %s, so check that member and those after it: %s.", v.memberLabel(decision.ID), cause)
		}
		if failure != "" {
			break
		}
	}
	if len(decided) == 0 {
		return fsm.Refuse(fsm.Conflict, "Nothing changed: %s.", strings.Join(skipped, "; "))
	}
	var notice []string
	if failure != "" {
		notice = append(notice, failure)
	}
	if len(skipped) > 0 {
		notice = append(notice, fmt.Sprintf("Left as they were: %s.", strings.Join(skipped, "; ")))
	}
	for _, done := range slices.Sorted(maps.Keys(decided)) {
		notice = append(notice, fmt.Sprintf(outcomes[done], strings.Join(decided[done], ", ")))
	}
	return v.finish(strings.Join(notice, " "), nil)
}

// act returns the key of what it did among the outcomes, and anything that is to follow the member's name there.
func (v *visit) act(action string, decision api.Decision) (done, detail string, _ error) {
	if outcomes[action] == "" {
		return "", "", fsm.Refuse(fsm.Invalid, "Choose an action.")
	}
	member, err := run(v, api.GetMember, &decision.MemberRef)
	if err != nil {
		return "", "", err
	}
	switch {
	case action == "audit" && (member.Banned || member.Erased || member.Disabled):
		err = fsm.Refuse(fsm.Conflict, "member %d is banned, disabled or erased, so it has no peer to audit", member.Member)
	case action == "audit":
		_, err = run(v, api.OrderAudit, &api.AuditOrder{MemberRef: decision.MemberRef})
	case action == "dismiss":
		_, err = run(v, api.Dismiss, &decision)
	case action == "pardon":
		detail, err = v.grantPardon(&decision)
	case decision.SawBan(&member.Totals): // so that a ban is logged once
		err = fsm.Refuse(fsm.Conflict, "member %d is banned already", member.Member)
	default:
		_, err = run(v, api.Ban, &api.BanDecision{Decision: decision, OnJudgment: action == "judge", WithoutCase: action == "without-case"})
		if member.Standing == judge.Convicted {
			action = "ban"
		}
	}
	return action, detail, err
}

// grantPardon says what it paid, and what it left because that was withheld after the page was shown.
func (v *visit) grantPardon(decision *api.Decision) (detail string, _ error) {
	if _, err := run(v, api.Pardon, decision); err != nil {
		return "", err
	}
	// The pardon is made, so it is reported even if its amount cannot be read.
	evidence, _ := run(v, api.GetEvidence, &decision.MemberRef)
	for _, entry := range slices.Backward(evidence.Decisions) {
		if entry.Cause != ledger.StepPardon.String() {
			continue
		}
		if evidence.PardonPays == 0 {
			return fmt.Sprintf(" (%s)", model.FormatBytes(entry.Awarded)), nil
		}
		return fmt.Sprintf(" (%s; another %s was withheld after you looked, which a second pardon pays)",
			model.FormatBytes(entry.Awarded), model.FormatBytes(evidence.PardonPays)), nil
	}
	return "", nil
}

// address gives the site's word on one of a member's addresses, or takes it back. No notice names the address, since it travels in a URL.
func (v *visit) address() error {
	ref := api.AddressRef{IP: v.r.PostFormValue("ip")}
	if err := v.bind(&ref.MemberRef); err != nil {
		return err
	}
	switch v.r.PostFormValue("action") {
	case "confirm":
		_, err := run(v, api.ConfirmAddress, &ref)
		return v.finish("The address is confirmed as this member's own.", err)
	case "withdraw":
		_, err := run(v, api.WithdrawAddress, &ref)
		return v.finish("The address is not confirmed any more. A conviction that has been made stands until a pardon.", err)
	case "withdraw-all":
		_, err := run(v, api.WithdrawAddresses, &ref.MemberRef)
		return v.finish("None of this member's addresses is confirmed any more. A conviction that has been made stands until a pardon.", err)
	}
	return fsm.Refuse(fsm.Invalid, "Choose an action.")
}

func (v *visit) watch() error {
	var order api.WatchOrder
	err := v.bind(&order.TorrentRef)
	if err == nil {
		_, err = run(v, api.OrderWatch, &order)
	}
	return v.finish("Witnesses are ordered for this torrent.", err)
}

func (v *visit) revoke() error {
	revocation := api.HostRevocation{Reason: strings.TrimSpace(v.r.PostFormValue("reason")), Seen: v.r.PostFormValue("seen")}
	if err := v.bind(&revocation.HostRef); err != nil {
		return err
	}
	revoked, err := run(v, api.RevokeHost, &revocation)
	if revoked.AlreadyRevoked {
		return v.finish("The machine was revoked already, so nothing changed.", err)
	}
	notice := []string{"The machine is revoked, and its evidence is being voided. The audit log lists whom that lifts, unbans or pays."}
	for _, effect := range revoked.Members {
		notice = append(notice, v.memberLabel(effect.Member)+": "+effect.Summary())
	}
	return v.finish(strings.Join(notice, " "), err)
}

const rulesChanged = "The rules are changed."

func (v *visit) pause() error {
	_, err := run(v, api.PauseConvictions, &api.Pause{Paused: v.r.PostFormValue("paused") != "false"})
	return v.finish(rulesChanged, err)
}
