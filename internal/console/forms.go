package console

import (
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"strings"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/machine"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// notices is what a page says after a form. The URL carries only the key, so a
// link cannot make the console say anything else.
var notices = map[string]string{
	"audit":   "The audit is ordered. It starts when a witness is free.",
	"dismiss": "Dismissed. Any ban is lifted, held bytes stay held, and new evidence opens the case again.",
	"ban":     "The ban is confirmed. Announces are refused from now on.",
	"judge":   "Banned on your own judgment, and recorded as that. Announces are refused from now on.",
	"pardon":  "Pardoned. Standing and evidence are reset, and withheld credit is made up.",
	"watch":   "Witnesses are ordered for this torrent.",
	"revoke":  "The machine is revoked. Its evidence is being voided.",
	"rules":   "The rules are changed.",
}

var consolePath = regexp.MustCompile(`^/console/[a-z0-9/]*$`)

// finish sends the browser on to the page that the form names, with a notice.
func (v *visit) finish(notice string, err error) error {
	if err != nil {
		return err
	}
	next := v.r.PostFormValue("next")
	if !consolePath.MatchString(next) {
		next = home
	}
	http.Redirect(v.w, v.r, next+"?done="+notice, http.StatusSeeOther)
	return nil
}

// decide acts on exactly the members that the form lists, and not on whoever is
// in their case by now.
func (v *visit) decide() error {
	action, reason := v.r.PostFormValue("action"), strings.TrimSpace(v.r.PostFormValue("reason"))
	members := v.r.PostForm["member"]
	if len(members) == 0 {
		return machine.Refuse(machine.Invalid, "Choose at least one member.")
	}
	var skipped []string
	for _, text := range members {
		id, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return machine.Refuse(machine.Invalid, "member: must be a member's id")
		}
		err = v.act(action, api.Decision{MemberRef: api.MemberRef{ID: model.MemberID(id)}, Reason: reason})
		if refusal, ok := errors.AsType[*machine.Refusal](err); ok && refusal.Kind == machine.Conflict {
			skipped = append(skipped, refusal.Message)
		} else if err != nil {
			return err
		}
	}
	if len(skipped) > 0 {
		summary := fmt.Sprintf("Done for %d of %d", len(members)-len(skipped), len(members))
		return machine.Refuse(machine.Conflict, "%s: %s.", summary, strings.Join(skipped, "; "))
	}
	return v.finish(action, nil)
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
		_, err = run(v, api.Ban, &api.BanDecision{Decision: decision, OnJudgment: action == "judge"})
	default:
		err = machine.Refuse(machine.Invalid, "Choose an action.")
	}
	return err
}

func (v *visit) watch() error {
	var order api.WatchOrder
	err := v.bind(&order.TorrentRef)
	if err == nil {
		_, err = run(v, api.OrderWatch, &order)
	}
	return v.finish("watch", err)
}

func (v *visit) revoke() error {
	revocation := api.MachineRevocation{Reason: strings.TrimSpace(v.r.PostFormValue("reason"))}
	err := v.bind(&revocation.MachineRef)
	if err == nil {
		_, err = run(v, api.RevokeMachine, &revocation)
	}
	return v.finish("revoke", err)
}

func (v *visit) pause() error {
	_, err := run(v, api.PauseConvictions, &api.Pause{Paused: v.r.PostFormValue("paused") != "false"})
	return v.finish("rules", err)
}

func (v *visit) enforce() error {
	_, err := run(v, api.ChangePolicy, &api.PolicyChange{Enforcement: new(model.Enforcement(v.r.PostFormValue("enforcement")))})
	return v.finish("rules", err)
}
