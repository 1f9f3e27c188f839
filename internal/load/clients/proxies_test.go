//go:build debian && linux

package clients

import (
	"fmt"
	"net/netip"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Nothing listens at the endpoints that these members announce, and they call from other addresses. Their held bytes have them audited.
// Transmission unchokes too seldom for so short an interval, and calls only the first port that it is told at an address.
func TestClientsBehindAProxyAreSeenToServe(t *testing.T) {
	s := newSite(t, 10*time.Second, 4)
	torrents, shared := s.publish(6, 4*mebibyte), netip.AddrPortFrom(newHost(t), 1)
	for _, p := range []program{libtorrent, aria2, rtorrent} {
		for name, proxy := range map[string]netip.AddrPort{"a shared proxy": shared, "its own proxy": netip.AddrPortFrom(newHost(t), 1)} {
			m := s.enrol(p).seed(torrents...)
			m.name, m.proxy = m.name+" behind "+name, proxy
			m.outside = func(announce *url.URL, _ int64) int64 {
				if announce.Query().Get("event") == "started" {
					return 0
				}
				return 4 * mebibyte
			}
			m.start()
		}
	}
	s.await(func() (missing []string) {
		trials := s.trials(model.AuditServing)
		for _, m := range s.members {
			if !slices.ContainsFunc(trials[m.id], func(trial evidence.Trial) bool { return trial.Verified > 0 }) {
				missing = append(missing, fmt.Sprintf("a piece from %s, after %d audits", m.name, len(trials[m.id])))
			}
		}
		return missing
	})
	for _, m := range s.members {
		t.Logf("%s: %d audits", m.name, len(s.trials(model.AuditServing)[m.id]))
	}
}
