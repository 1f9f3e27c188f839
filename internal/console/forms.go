package console

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// outcomes has the account of each decision, for a list of members.
var outcomes = map[string]string{
	"audit":   "An audit is ordered for %s. It starts when a witness is free.",
	"dismiss": "Dismissed: %s. Any ban is lifted, held bytes stay held, and new evidence opens the case again.",
	"ban":     "The ban is confirmed for %s. Announces are refused from now on.",
	"judge":   "Banned on your own judgment, and recorded as that: %s. Announces are refused from now on.",
	"pardon":  "Pardoned: %s. Standing and evidence are reset, and withheld credit is made up.",
}

// decide acts on exactly the members that the form lists, and not on whoever is
// in their case by now.
func (v *visit) decide() error {
	action, reason := v.r.PostFormValue("action"), strings.TrimSpace(v.r.PostFormValue("reason"))
	members := v.r.PostForm["member"]
	if len(members) == 0 {
		return fsm.Refuse(fsm.Invalid, "Choose at least one member.")
	}
	var decided, skipped []string
	for _, text := range members {
		id, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return fsm.Refuse(fsm.Invalid, "member: must be a member's id")
		}
		err = v.act(action, api.Decision{MemberRef: api.MemberRef{ID: model.MemberID(id)}, Reason: reason})
		refusal, refused := errors.AsType[*fsm.Refusal](err)
		switch {
		case err == nil:
			decided = append(decided, v.memberLabel(model.MemberID(id)))
		case refused && refusal.Kind == fsm.Conflict:
			skipped = append(skipped, strings.TrimSuffix(refusal.Message, ", with on_judgment"))
		default:
			return err
		}
	}
	if len(decided) == 0 {
		return fsm.Refuse(fsm.Conflict, "Nothing changed: %s.", strings.Join(skipped, "; "))
	}
	notice := fmt.Sprintf(outcomes[action], strings.Join(decided, ", "))
	if len(skipped) > 0 {
		notice = fmt.Sprintf("Left as they were: %s. %s", strings.Join(skipped, "; "), notice)
	}
	return v.finish(notice, nil)
}

func (v *visit) act(action string, decision api.Decision) (err error) {
	switch action {
	case "audit":
		_, err = run(v, api.OrderAudit, &api.AuditOrder{MemberRef: decision.MemberRef})
	case "dismiss":
		_, err = run(v, api.Dismiss, &decision)
	case "pardon":
		_, err = run(v, api.Pardon, &decision)
	case "ban", "judge":
		err = v.ban(&api.BanDecision{Decision: decision, OnJudgment: action == "judge"})
	default:
		err = fsm.Refuse(fsm.Invalid, "Choose an action.")
	}
	return err
}

// ban passes over a member whose ban is decided already, so that it is logged once.
func (v *visit) ban(decision *api.BanDecision) error {
	member, err := run(v, api.GetMember, &decision.MemberRef)
	if err != nil {
		return err
	}
	if member.Banned && !member.HasEarlierConviction() {
		return fsm.Refuse(fsm.Conflict, "member %d is banned already", member.Member)
	}
	_, err = run(v, api.Ban, decision)
	return err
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
	revocation := api.HostRevocation{Reason: strings.TrimSpace(v.r.PostFormValue("reason"))}
	if err := v.bind(&revocation.HostRef); err != nil {
		return err
	}
	revoked, err := run(v, api.RevokeHost, &revocation)
	if revoked.AlreadyRevoked {
		return v.finish("The machine was revoked already, so nothing changed.", err)
	}
	notice := []string{"The machine is revoked, and its evidence is void."}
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

func (v *visit) enforce() error {
	_, err := run(v, api.ChangePolicy, &api.PolicyChange{Enforcement: new(model.Enforcement(v.r.PostFormValue("enforcement")))})
	return v.finish(rulesChanged, err)
}
