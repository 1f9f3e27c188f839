package console

import (
	"fmt"
	"math/big"
	"regexp"
	"strings"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/reprice"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// toolPages are those for the policy, imports, undoing, correcting, webhooks and the operator's token.
var toolPages = map[string]func(*visit) error{
	"GET /console/changes/{change}":         func(v *visit) error { return showAnswer(v, "change", api.ListChanges) },
	"POST /console/changes/{change}":        (*visit).undo,
	"GET /console/members/{id}/correction":  func(v *visit) error { return showAnswer(v, "correction", api.GetMember) },
	"POST /console/members/{id}/correction": (*visit).correct,
	"GET /console/reprice":                  (*visit).previewRepricing,
	"POST /console/reprice":                 (*visit).reprice,
	"GET /console/webhooks":                 (*visit).webhooks,
	"POST /console/webhooks":                (*visit).changeWebhook,

	"GET /console/policy":    (*visit).policy,
	"POST /console/policy":   (*visit).setPolicy,
	"GET /console/verdicts":  (*visit).exportVerdicts,
	"GET " + importPath:      func(v *visit) error { return v.show("import", nil) },
	"POST " + importPath:     (*visit).previewImport,
	"GET /console/rotation":  (*visit).rotation,
	"POST /console/rotation": (*visit).rotate,
}

func (v *visit) field(name string) string { return strings.TrimSpace(v.r.FormValue(name)) }

func (v *visit) undo() error {
	request := api.UndoRequest{Reason: v.field("reason")}
	if err := v.bind(&request.ChangeRef); err != nil {
		return err
	}
	before, err := run(v, api.ListChanges, &api.ChangeListing{ChangeRef: request.ChangeRef})
	if err != nil {
		return err
	}
	var kept []string
	for _, edit := range before.ChangedSince {
		of := "the site"
		if edit.Member != 0 {
			of = fmt.Sprint("#", edit.Member)
		} else if edit.IsTorrent() {
			of = v.torrentLabel(edit.InfoHash)
		}
		kept = append(kept, fmt.Sprintf(" It left %s of %s.", words(edit.Field), of))
	}
	undone, err := run(v, api.Undo, &request)
	return v.finish(undoNotice(&undone, kept), err)
}

// undoNotice keeps rows and values apart, since a row can be set back in one value and left in another.
func undoNotice(undone *api.Undone, kept []string) string {
	if undone.Restored == 0 && len(kept) > 0 {
		return "Nothing was set back. These values have been undone or changed since."
	}
	notice := fmt.Sprintf("The undo set values back in %d of %d rows.", undone.Restored, undone.Restored+undone.LeftAlone)
	if len(kept) > 0 || undone.LeftAlone > 0 {
		notice += " Values that had changed since stay as they are."
	}
	return notice + strings.Join(kept, "")
}

var amountPattern = regexp.MustCompile(`(?i)^([-+]?\d{1,19}(?:\.\d{1,12})?) *(?:([kmgt])(i?))?b$`)

// amount reads a field such as "-1.5 GiB". It needs the unit, since "5" could mean bytes or gigabytes.
func (v *visit) amount(name string) (int64, error) {
	if v.field(name) == "" || v.field(name) == "0" {
		return 0, nil
	}
	if parts := amountPattern.FindStringSubmatch(strings.Replace(v.field(name), "−", "-", 1)); parts != nil {
		bytes, _ := new(big.Rat).SetString(parts[1]) // the pattern has only decimals
		step := big.NewRat(1000, 1)
		if parts[3] != "" {
			step = big.NewRat(1024, 1)
		}
		for range strings.Index(" kmgt", strings.ToLower(parts[2])) {
			bytes.Mul(bytes, step)
		}
		if whole := new(big.Int).Quo(bytes.Num(), bytes.Denom()); whole.IsInt64() {
			return whole.Int64(), nil
		}
		return 0, fsm.Refuse(fsm.Invalid, "%s: is too large", name)
	}
	return 0, fsm.Refuse(fsm.Invalid, "%s: must be an amount with its unit, such as 500 MB or -1.5 GiB", name)
}

func (v *visit) correct() (err error) {
	request := api.CorrectionRequest{Reason: v.field("reason")}
	if err := v.bind(&request.MemberRef); err != nil {
		return err
	}
	if request.Upload, err = v.amount("upload"); err != nil {
		return err
	}
	if request.Download, err = v.amount("download"); err != nil {
		return err
	}
	_, err = run(v, api.Correct, &request)
	var made ledger.Corrected
	made.Add(&ledger.Correction{Upload: request.Upload, Download: request.Download})
	return v.finish(fmt.Sprintf("The correction is made: %s.", corrections(made))+v.overdraft(&request), err)
}

// paid and charged are what the site has been told of a member in all.
func paid(t api.Totals) int64    { return model.Add(t.Awarded, t.UploadAdded) - t.UploadRemoved }
func charged(t api.Totals) int64 { return model.Add(t.Charged, t.DownloadAdded) - t.DownloadRemoved }

// overdraft warns of a correction that has taken more than the tracker knows the member to have. The site may know of more.
func (v *visit) overdraft(made *api.CorrectionRequest) string {
	m, err := run(v, api.GetMember, &made.MemberRef)
	if err == nil && (made.Upload < 0 && paid(m.Totals) < -m.OpeningUploaded || made.Download < 0 && charged(m.Totals) < -m.OpeningDownloaded) {
		return " That takes more than the member has by the tracker's figures. If it was a slip, reverse it with another."
	}
	return ""
}

// corrections spells out those of the sums that are not zero.
func corrections(sums ledger.Corrected) string {
	var parts []string
	for i, bytes := range []int64{sums.UploadAdded, sums.UploadRemoved, sums.DownloadAdded, sums.DownloadRemoved} {
		if bytes != 0 {
			parts = append(parts, []string{"upload +", "upload −", "download +", "download −"}[i]+model.FormatBytes(bytes))
		}
	}
	return strings.Join(parts, ", ")
}

// period reads two datetime-local fields, whose seconds a browser leaves out if they are zero.
// The audit log shows whole seconds, so the period takes in all of its last.
func (v *visit) period() *reprice.RepricingRequest {
	utc := func(text string) string {
		if len(text) == len("2006-01-02T15:04") {
			text += ":00"
		}
		return text
	}
	return &reprice.RepricingRequest{From: utc(v.field("from")) + "Z", To: utc(v.field("to")) + ".999Z", Reason: v.field("reason")}
}

func (v *visit) previewRepricing() error {
	page := struct {
		From, To, Problem string
		Preview           *reprice.Repriced
	}{From: v.field("from"), To: v.field("to")}
	if request := v.period(); page.From != "" {
		request.DryRun = true
		if preview, err := run(v, api.Reprice, request); err != nil {
			_, page.Problem = v.service.Explain(err)
		} else {
			page.Preview = &preview
		}
	}
	return v.show("reprice", page)
}

func (v *visit) reprice() error {
	done, err := run(v, api.Reprice, v.period())
	return v.finish(fmt.Sprintf("The period is repriced. Members corrected: %d. %s", done.Members, strings.Join(done.Notes, " ")), err)
}

func (v *visit) webhooks() error {
	list, err := run(v, api.ListWebhooks, &api.None{})
	if err != nil {
		return err
	}
	var added api.WebhookSecret
	v.takeSecret(&added)
	return v.show("webhooks", struct {
		api.WebhookList
		Added api.WebhookSecret
	}{list, added})
}

func (v *visit) changeWebhook() error {
	switch hook := (api.NameRef{Name: v.field("name")}); v.field("action") {
	case "add":
		return v.finishWithSecret(run(v, api.PutWebhook, &api.NewWebhook{NameRef: hook, URL: v.field("url"), Format: v.field("format")}))
	case "test":
		_, err := run(v, api.TryWebhook, &hook)
		return v.finish("A test is queued. Reload this page to see whether it failed.", err)
	case "remove":
		_, err := run(v, api.DeleteWebhook, &hook)
		return v.finish("The webhook is removed.", err)
	}
	return fsm.Refuse(fsm.Invalid, "Choose an action.")
}
