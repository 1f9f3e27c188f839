package frontend

import (
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"testing"
)

func TestARacerIsAskedBackWithinAMinute(t *testing.T) {
	f := start(t)
	body := f.expect(strings.Replace(announce, hashA, hashB, 1), 200, "unregistered torrent")
	if !regexp.MustCompile(`8:intervali([2-5]\d|60)ee$`).MatchString(body) {
		t.Errorf("got %q", body)
	}
}

func TestAPlusIsASpaceWhereOnlyThatNamesATorrent(t *testing.T) {
	const spaced = "cc cccccccccccccccc+"
	f := start(t)
	f.register(spaced)
	formEncoded := url.QueryEscape(spaced)
	f.expect(strings.Replace(announce, hashA, formEncoded, 1), 200, "10:incompletei1e")
	f.expect(announce, 200, "10:incompletei1e")
	f.expect("/scrape/"+passkey+"?info_hash="+formEncoded+"&info_hash="+hashA, 200, "20:"+spaced+"d8:", "20:"+hashA+"d8:")
	f.expect(strings.Replace(announce, hashA, "cc%2Bcccccccccccccccc%2B", 1), 200, "unregistered torrent")
}

func TestAnAnnounceThroughAnUnlistedProxyIsCountedAndReported(t *testing.T) {
	f := start(t)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+f.server.Addr().String()+announce, nil)
	if err != nil {
		t.Fatal(err)
	}
	request.Header.Set("X-Forwarded-For", "192.0.2.1")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	families, _ := f.registry.Gather()
	var reported float64
	for _, family := range families {
		if family.GetName() == "lanternhold_announces_misaddressed_total" {
			reported = family.GetMetric()[0].GetCounter().GetValue()
		}
	}
	if reported != 1 || f.submitted.Load() != 1 {
		t.Errorf("%v reported, %d submitted", reported, f.submitted.Load())
	}
}
