package api_test

import (
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
)

func TestAScraperThatCannotBeConfirmedSeesOnlyWhatTheAlertsNeed(t *testing.T) {
	namesIn := func(file string) map[string]bool {
		text, err := os.ReadFile("../../deploy/" + file)
		if err != nil {
			t.Fatal(err)
		}
		names := map[string]bool{}
		for _, name := range regexp.MustCompile(`(lanternhold|process)_\w+`).FindAllString(string(text), -1) {
			if !strings.Contains(name, "_bridge_") && !strings.Contains(name, "_front_end_") {
				names[strings.TrimSuffix(name, "_bucket")] = true
			}
		}
		return names
	}
	alerted, all, registry := namesIn("alerts.yml"), namesIn("grafana.json"), prometheus.NewRegistry()
	for name := range alerted {
		all[name] = true
	}
	all["go_goroutines"] = true
	for name := range all {
		registry.MustRegister(prometheus.NewGauge(prometheus.GaugeOpts{Name: name}))
	}
	s := start(t)
	s.Service.Metrics = promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
	scraper := call(s, api.PutToken, api.SiteToken{NameRef: api.NameRef{Name: "prometheus"}, Scopes: []string{"metrics"}}).Token
	expect := func(token, route string, shown map[string]bool) {
		t.Helper()
		status, body := s.send(token, route, "")
		for name := range all {
			if status != http.StatusOK || strings.Contains(body, "\n"+name+" ") != shown[name] {
				t.Errorf("%s gives status %d, and should show %s: %t", route, status, name, shown[name])
			}
		}
	}
	expect(scraper, "GET /metrics", all)
	s.CutOff.Store(true)
	expect(scraper, "GET /metrics", alerted)
	expect(apitest.Token, "GET /metrics", all)
	if _, body := s.send(scraper, "GET /metrics?name[]=go_goroutines", ""); strings.Contains(body, "go_goroutines") {
		t.Errorf("asking by name shows %s", body)
	}
}
