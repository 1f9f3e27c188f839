//go:build debian

package console_test

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// desk is the operator's browser, and the site that it shows.
type desk struct {
	chromium
	site *apitest.Site
}

func startDesk(t *testing.T) desk {
	_, site := startSignedIn(t, 2)
	d := desk{startChromium(t), site}
	do(d.chromium, chromedp.EmulateViewport(1280, 1600))
	d.open("", "Your staff token")
	d.visit("desk", "Cases", enter("#token", apitest.Token+"\r"))
	return d
}

func (d desk) open(page, text string) {
	d.Helper()
	d.visit("desk", text, chromedp.Navigate(d.site.URL+"/console/"+page))
}

func (d desk) send(route, body string) {
	d.Helper()
	method, path, _ := strings.Cut(route, " ")
	if _, err := d.site.Client.Do(d.Context(), method, path, "application/json", []byte(body)); err != nil {
		d.Fatal(err)
	}
}

// blunder has member 1 claim 1,000 bytes on torrent 9 at a mistaken price. It returns the page that reprices them.
func (d desk) blunder(backed int64) string {
	t, hash := d.T, model.InfoHash{9}
	d.send("POST /v1/import", fmt.Sprintf(`{"type":"torrent","info_hash":"%s","size":1048576,"piece_length":16384}`, hash))
	var shown []string
	var claims []evidence.Finding
	for _, percent := range []string{"1000", "100"} {
		if err := d.site.Engine.Advance(d.site.Engine.NowMs() + 1300); err != nil {
			t.Fatal(err)
		}
		d.send("PATCH /v1/members/1", `{"up_percent":`+percent+`}`)
		shown = append(shown, time.UnixMilli(d.site.Engine.NowMs()).UTC().Format("2006-01-02T15:04:05"))
		claims = append(claims, d.site.PricedNow(t, 1, hash, 1000))
	}
	claims[0].Backed = backed
	d.site.Deliver(t, outbox.Usage{Member: 1}, claims[0])
	return "reprice?from=" + shown[0] + "&to=" + shown[1]
}

func TestTheAuditLogsOwnTimesSelectABlunderInChromium(t *testing.T) {
	d, hash := startDesk(t), model.InfoHash{9}
	d.open(d.blunder(1000), "Members to correct: 1")
	d.open("torrents/"+hash.String(), "in the 0 windows above")
}

func TestAMembersPageShowsItsCorrectionsAndBarsInChromium(t *testing.T) {
	d := startDesk(t)
	d.send("PATCH /v1/members/1", `{"can_leech":false}`)
	d.open("members/1/correction", "Corrections so far")
	do(d.chromium, enter(`input[name="upload"]`, "−50 GB"))
	do(d.chromium, enter(`input[name="reason"]`, "A slip"))
	d.visit("overdrawn", "takes more than the member has", click("#correct"))
	for _, text := range []string{"−50.0 GB after corrections", "may not download", "Nothing to go by", "Hidden downloads"} {
		d.open("members/1", text)
	}
}

func TestAnUndoSaysWhatItLeavesAloneInChromium(t *testing.T) {
	d := startDesk(t)
	d.send("PATCH /v1/members/1", `{"up_percent":200,"down_percent":50}`)
	log := apitest.Call(t, d.site, api.AuditLog, api.LogListing{Last: 1})
	page := fmt.Sprint("changes/", log.Entries[0].Change)
	d.send("PATCH /v1/members/1", `{"up_percent":300}`)
	d.open(page, "several parts")
	do(d.chromium, enter(`input[name="reason"]`, "A slip"))
	d.visit("left-alone", "set values back in 1 of 1 rows. Values that had changed since stay as they are. It left up percent of #1.", click("#undo"))
	d.open(page, "Undone already")
	if marked := do(d.chromium, chromedp.Text(chromedp.CSS("main section"))); !strings.Contains(marked, "down percent") {
		t.Errorf("the value that was undone is not marked: %s", marked)
	}
}

func TestPagesTakeWhatStaffHaveAtHandInChromium(t *testing.T) {
	d := startDesk(t)
	d.open("find?q=192.0.2.1:6881", "Peers that match")

	var packed bytes.Buffer
	packer, file := gzip.NewWriter(&packed), filepath.Join(t.TempDir(), "site.jsonl.gz")
	_, err := fmt.Fprintf(packer, `{"type":"member","id":3,"passkey":"%032d"}`, 3)
	if err := errors.Join(err, packer.Close(), os.WriteFile(file, packed.Bytes(), 0o600)); err != nil {
		t.Fatal(err)
	}
	d.open("import", "Nothing changes")
	do(d.chromium, chromedp.SetUploadFiles(chromedp.CSS(`input[name="lines"]`), []string{file}))
	d.visit("packed", "and 1 added", click("#try"))

	d.send("PATCH /v1/members/2", `{"name":"`+strings.Repeat("W", 90)+`"}`)
	d.site.ClaimUnbacked(t, 2, 10)
	do(d.chromium, chromedp.EmulateViewport(390, 800))
	d.open("", "WWW")

	d.site.CutOff.Store(true)
	d.open("members/1", "cannot answer just now")
	if shown := do(d.chromium, chromedp.Text(chromedp.CSS("main"))); strings.Contains(shown, "have been made") {
		t.Errorf("a failed read says %s", shown)
	}
}

func TestAHoldsReasonIsShownAsItsVerdictsInChromium(t *testing.T) {
	d := startDesk(t)
	d.site.Deliver(t, outbox.Usage{Member: 1}, evidence.Finding{
		InfoHash: model.InfoHash{9}, WindowStartMs: d.site.Engine.NowMs(), Claimed: 60e6, Weighted: 60e6, Excused: 60e6, Explained: 60e6, Hold: evidence.HoldWaiting,
	})
	d.open("members/1", "Its latest verdict that held bytes read: ")
	d.open("members/1", "When it was given, this verdict read: ")
}

func TestABlunderWhoseUploadIsAllHeldCanBeRepricedInChromium(t *testing.T) {
	d := startDesk(t)
	d.open(d.blunder(0), "repriced automatically")
	do(d.chromium, enter(`input[name="reason"]`, "A slip"))
	d.visit("repriced", "The period is repriced.", click("#reprice"))
}
