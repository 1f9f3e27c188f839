package console

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"unicode"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/held"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/holdreason"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// supportPages are those for held upload, the site's wording, floods, and the work on a case.
var supportPages = map[string]func(*visit) error{
	"GET /console/held":                   func(v *visit) error { return v.ranking(api.ListHeld) },
	"GET /console/held/seeding":           func(v *visit) error { return v.ranking(api.ListUnprovenSeeding) },
	"GET /console/held/release":           (*visit).previewRelease,
	"POST /console/held/release":          (*visit).release,
	"GET /console/members/{id}/statement": (*visit).statementLink,
	"GET /console/wording":                func(v *visit) error { return showAnswer(v, "wording", api.GetWording) },
	"POST /console/wording":               (*visit).changeWording,

	"GET /console/traffic":          func(v *visit) error { return showAnswer(v, "traffic", api.GetTraffic) },
	"GET /console/members/{id}/ban": func(v *visit) error { return showAnswer(v, "ban", api.GetEvidence) },

	"POST /console/members/{id}/notes":               (*visit).addNote,
	"POST /console/members/{id}/notes/{note}/remove": (*visit).removeNote,
	"POST /console/cases/{id}/owner":                 (*visit).assignCase,
}

// HasSupportTools reports whether the cluster has what those pages need.
func (v *visit) HasSupportTools() bool { return v.Rules.Follows(model.StaffReleases) }

func (v *visit) ranking(op *api.Operation[api.RankingListing, api.Ranking]) error {
	ranking, err := ask(v, op)
	if err != nil {
		return err
	}
	return v.show("held", struct {
		api.Ranking
		BySeeding bool
		Standing  string
	}{ranking, op == api.ListUnprovenSeeding, v.field("standing")})
}

// releaseForm is a choice as it was typed.
type releaseForm struct {
	Standing, Torrents, Members string
	Codes                       []codeBox
}

type codeBox struct {
	Code   holdreason.Code
	Chosen bool
}

// releaseForm has the usual codes until it has been sent.
func (v *visit) releaseForm() releaseForm {
	form := releaseForm{Standing: v.field("standing"), Torrents: v.field("torrents"), Members: v.field("members")}
	for code := range holdreason.Count {
		if code != holdreason.CreditStopped && code != holdreason.DownloadsNotCounted { // which are never released
			form.Codes = append(form.Codes, codeBox{code, v.field(code.String()) != "" || form.Standing == "" && held.UsualCodes.Has(code)})
		}
	}
	return form
}

func (f *releaseForm) choice() (choice held.Choice, _ error) {
	items := func(text string) []string {
		return strings.FieldsFunc(text, func(r rune) bool { return r == ',' || r == '#' || unicode.IsSpace(r) })
	}
	choice.Standing = f.Standing
	for _, text := range items(f.Torrents) {
		var hash model.InfoHash
		if hash.UnmarshalText([]byte(text)) != nil {
			return choice, fsm.Refuse(fsm.Invalid, "torrents: %.50q is not an info hash of 40 hex digits", text)
		}
		choice.Torrents = append(choice.Torrents, hash)
	}
	for _, text := range items(f.Members) {
		id, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return choice, fsm.Refuse(fsm.Invalid, "members: %.50q is not a member's id", text)
		}
		choice.Members = append(choice.Members, model.MemberID(id))
	}
	for _, box := range f.Codes {
		if box.Chosen {
			choice.Codes = append(choice.Codes, box.Code.String())
		}
	}
	if len(choice.Codes) == 0 {
		return choice, fsm.Refuse(fsm.Invalid, "Choose at least one reason.")
	}
	return choice, nil
}

func (v *visit) previewRelease() error {
	page := struct {
		releaseForm
		Problem string
		Preview *held.Preview
	}{releaseForm: v.releaseForm()}
	if page.Standing == "" || v.field("change") != "" {
		return v.show("release", page)
	}
	choice, err := page.choice()
	if err == nil {
		page.Preview = new(held.Preview)
		*page.Preview, err = run(v, api.PreviewRelease, &choice)
	}
	if err != nil {
		page.Preview = nil
		_, page.Problem = v.service.Explain(err)
	}
	return v.show("release", page)
}

func (v *visit) release() error {
	choice, err := new(v.releaseForm()).choice()
	if err != nil {
		return err
	}
	receipt, err := run(v, api.ReleaseHeld, &held.Order{Choice: choice, Seen: v.field("seen"), Reason: v.field("reason")})
	notice := fmt.Sprintf("Released: %s, for which the site pays %s. Members paid: %s.",
		model.FormatBytes(receipt.Bytes), model.FormatBytes(receipt.Net()), count(receipt.Members))
	if receipt.Members == 0 {
		notice = "Nothing was released. What the preview showed has been paid since, or can no longer be."
	}
	return v.finish(notice, err)
}

// statementLink shows staff the page that the member would get.
func (v *visit) statementLink() error {
	link, err := ask(v, api.HeldLink)
	if err == nil {
		http.Redirect(v.w, v.r, link.Path, http.StatusSeeOther)
	}
	return err
}

func (v *visit) changeWording() error {
	_, err := run(v, api.ChangeWording, &directory.WordingChange{
		Banned: new(v.field("banned")), Disabled: new(v.field("disabled")), AddressBanned: new(v.field("address_banned")), CreditStopped: new(v.field("credit_stopped")),
	})
	return v.finish("The wording is set. Clients get it with their next announce.", err)
}

// TypedOr returns what a field of the failed form held, even if that was nothing, or else a value.
func (v *visit) TypedOr(field, value string) string {
	if v.Failed == nil {
		return value
	}
	return v.Typed(field)
}

// Traffic returns nil if the visitor may not see it, or the nodes cannot say. The Cluster page is of use without it.
func (v *visit) Traffic() *api.Traffic {
	traffic, err := run(v, api.GetTraffic, &api.TrafficRequest{})
	if err != nil {
		return nil
	}
	return &traffic
}

// IsTrue reads a flag that is set, since a template takes any pointer for true.
func (*visit) IsTrue(flag *bool) bool { return *flag }
