//go:build debian

package console_test

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/console"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// behindHAProxy serves a site over HTTPS, through a proxy that replaces Host and adds no header.
func behindHAProxy(t *testing.T, site *apitest.Site) (url string) {
	donor, dir := httptest.NewTLSServer(nil), t.TempDir()
	donor.Close()
	key, badKey := x509.MarshalPKCS8PrivateKey(donor.TLS.Certificates[0].PrivateKey)
	pair := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: donor.Certificate().Raw}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	config := fmt.Appendf(nil, "listen console\n mode http\n timeout connect 1m\n timeout client 1m\n timeout server 1m\n"+
		" bind fd@3 ssl crt pair.pem\n http-request set-header Host node\n server node %s\n", strings.TrimPrefix(site.URL, "http://"))
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	socket, err := listener.File()
	proxy := exec.CommandContext(t.Context(), "/usr/sbin/haproxy", "-db", "-n", "100", "-f", "haproxy.cfg")
	proxy.Dir, proxy.ExtraFiles, proxy.Stderr = dir, []*os.File{socket}, t.Output()
	err = errors.Join(err, badKey, os.WriteFile(filepath.Join(dir, "pair.pem"), pair, 0o600), os.WriteFile(filepath.Join(dir, "haproxy.cfg"), config, 0o600),
		proxy.Start(), socket.Close(), listener.Close())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = proxy.Wait() }) // it is killed
	return "https://" + listener.Addr().String()
}

func TestABlunderIsMendedInChromiumBehindAnHTTPSProxy(t *testing.T) {
	site, hash := apitest.Start(t), model.InfoHash{7}
	lines := fmt.Appendf(nil, `{"type":"member","id":1,"passkey":"%032d","name":"<b>ada"}`+"\n"+`{"type":"torrent","info_hash":"%s","size":9,"piece_length":9}`, 1, hash)
	apitest.Call(t, site, api.Import, api.Lines{Body: lines})
	apitest.Call(t, site, api.ChangeSettings, api.SettingsChange{Percentages: api.Percentages{UpPercent: new(uint16(1000))}})
	site.Deliver(t, outbox.Usage{Member: 1}, site.PricedNow(t, 1, hash, 1e6))
	const reason = `input[name="reason"]`

	c, url := startChromium(t, chromedp.IgnoreCertErrors), behindHAProxy(t, site)
	do(c, chromedp.EmulateViewport(1280, 700))
	c.visit("proxy-sign-in", "Your staff token", chromedp.Navigate(url+"/console/log/all"))
	c.visit("old-values", "up percent: 100 → 1000", enter("#token", addStaff(t, site, "admin")+"\r"))
	c.visit("change", "An undo sets these values back", click("tbody tr:nth-child(2) a.change"))
	c.visit("undone", "The undo set values back in 1 of 1 rows", enter(reason, "A slip."), click("#undo"))
	c.visit("period", "First set the mistaken multipliers back", click(`a[href="/console/reprice"]`))
	do(c, chromedp.Evaluate[string](`document.querySelector("[name=from]").value = "2027-01-15T07:59"; document.querySelector("[name=to]").value = "2027-01-15T08:00:30"`))
	c.visit("reprice", "upload −9.0 MB", click("#preview"))
	c.visit("repriced", "Members corrected: 1", enter(reason, "The slip."), click("#reprice"))

	c.visit("repriced-member", "upload −9.0 MB", enter(`input[name="q"]`, "1\r"))
	c.visit("correction", "Corrections so far", click("#correction"))
	c.visit("no-unit", "with its unit", enter(`input[name="download"]`, "-1.5"), enter(reason, "Goodwill."), click("#correct"))
	do(c, chromedp.Evaluate[string](`document.querySelector("[name=download]").value += " KiB"`))
	c.visit("corrected", "Goodwill.", click("#correct"))
	if got := apitest.Call(t, site, api.GetMember, api.MemberRef{ID: 1}).Corrected; got != (ledger.Corrected{UploadRemoved: 9e6, DownloadRemoved: 1536}) {
		t.Errorf("the member has %+v", got)
	}

	c.visit("no-webhooks", "There is no webhook", click(`nav a[href="/console/webhooks"]`))
	c.visit("webhooks", "whsec_", enter(`input[name="name"]`, "chat"), enter(`input[name="url"]`, "http://127.0.0.1:1/a\r"))
	c.visit("webhook-tested", "A test is queued", click(`button[value="test"]`))
	c.visit("webhook-removed", "There is no webhook", click(`button[value="remove"]`))
	c.visit("proxy-signed-out", "Your staff token", click("#sign-out"))
}

func TestTheCookieIsSecureWheneverTheBrowserUsesHTTPS(t *testing.T) {
	pages := console.New(apitest.Start(t).Service)
	for origin, secure := range map[string]bool{"https://example.com": true, "http://example.com": false} {
		request, reply := httptest.NewRequest(http.MethodPost, "/console/sign-in", strings.NewReader("token="+apitest.Token)), httptest.NewRecorder()
		request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		request.Header.Set("Origin", origin)
		pages.ServeHTTP(reply, request)
		if cookie := reply.Header().Get("Set-Cookie"); cookie == "" || strings.Contains(cookie, "Secure") != secure {
			t.Errorf("%s got the cookie %q", origin, cookie)
		}
	}
}
