package api_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/cluster/overview"
)

// othersServe is a cluster whose other nodes are in service, with these certificates expired.
type othersServe struct {
	api.Cluster
	expired []string
}

func (c othersServe) Status() (overview.Status, error) {
	status, err := c.Cluster.Status()
	for i := range status.Nodes {
		status.Nodes[i].InService, status.Nodes[i].ExpiredCertificates = true, c.expired
	}
	return status, err
}

func TestAnExpiredCertificateFailsReadinessUnlessThatWouldStopMoreAnnounces(t *testing.T) {
	for name, node := range map[string]struct {
		life          time.Duration
		bypassed      bool
		othersExpired []string
		want          int
	}{
		"current":                          {time.Hour, false, nil, http.StatusOK},
		"expired here":                     {-time.Hour, false, nil, http.StatusServiceUnavailable},
		"expired everywhere":               {-time.Hour, false, []string{"announce"}, http.StatusServiceUnavailable},
		"a plain port, expired here":       {-time.Hour, true, []string{"api"}, http.StatusServiceUnavailable},
		"a plain port, expired everywhere": {-time.Hour, true, []string{"announce"}, http.StatusOK},
	} {
		s := start(t)
		expiry := time.UnixMilli(s.Service.NowMs()).Add(node.life)
		s.Service.Cluster = othersServe{s.Service.Cluster, node.othersExpired}
		s.Service.Certificate = &api.AnnounceCertificate{Expiry: func() time.Time { return expiry }, Bypassed: node.bypassed}
		if status, body := s.send("", "GET /readyz", ""); status != node.want {
			t.Errorf("%s: %d %s", name, status, body)
		}
	}
}
