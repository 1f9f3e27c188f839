//go:build debian

package console_test

import (
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/directory"
)

func TestAMachineIsCappedPausedAndDrainedInChromium(t *testing.T) {
	_, site := startSignedIn(t, 1)
	apitest.Call(t, site, api.AddHost, api.NewHost{Name: "rack"})
	const mbit, gb = `#machine-1 [name="mbit"]`, `#machine-1 [name="gb"]`

	c := startChromium(t)
	do(c, chromedp.EmulateViewport(1280, 960))
	c.visit("fleet-sign-in", "Your staff token", chromedp.Navigate(site.URL))
	c.visit("fleet-cases", "", enter("#token", addStaff(t, site, "admin")+"\r"))
	c.visit("fleet", "Pause, drain and caps", click(`nav a[href="/console/witnesses"]`))
	c.visit("fleet-bad-cap", "must be a number", enter(mbit, "2.5"), enter(gb, "5e"), click("#machine-1 .set-caps"))
	c.wantTyped(gb, "5e")
	do(c, chromedp.Evaluate[string](`document.querySelector("#machine-1 [name=gb]").value += "2"`))
	c.visit("fleet-capped", "caps are set", click("#machine-1 .set-caps"))
	c.wantTyped(gb, "500")
	for _, mode := range []directory.HostMode{directory.HostPause, directory.HostDrain, directory.HostRun} {
		c.visit("fleet-"+string(mode), "The machine ", click(`#machine-1 [value="`+string(mode)+`"]`))
		want := api.HostControl{Mode: mode, BytesPerSec: 312_500, MonthBytesMax: 500e9}
		if got := apitest.Call(t, site, api.ListHosts, api.None{}).Hosts[0].Control; got != want {
			t.Errorf("the machine has %+v, want %+v", got, want)
		}
	}
	do(c, chromedp.EmulateViewport(400, 800))
	c.visit("phone-fleet", "Pause, drain and caps", chromedp.Navigate(site.URL+"/console/witnesses"))
}
