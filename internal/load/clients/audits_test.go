//go:build debian && linux

package clients

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/load/swarm"
)

// auditInterval makes a witness's session outlast a ten-second round of unchoking.
const auditInterval = 20 * time.Second

func served(trials []evidence.Trial) (count int) {
	for _, trial := range trials {
		if trial.Verified > 0 {
			count++
		}
	}
	return count
}

func (s *site) awaitServed(kind model.AuditKind, least int) (trials map[model.MemberID][]evidence.Trial) {
	s.t.Helper()
	s.await(func() (missing []string) {
		trials = s.trials(kind)
		for _, m := range s.members {
			if count := served(trials[m.id]); count < least {
				missing = append(missing, fmt.Sprintf("member %d (%s), which served %d of %d audits", m.id, m.name, count, len(trials[m.id])))
			}
		}
		return missing
	})
	return trials
}

// Each client seeds to more leechers than its uplink can fill. The log is the
// calibration in docs/evaluation.md.
func TestServingAuditsReachBusyClients(t *testing.T) {
	const torrentsEach, leechers = 4, 8
	s := newSite(t, auditInterval, 2)
	plan := &swarm.Plan{Duration: timeout}
	for i := range leechers {
		plan.Members = append(plan.Members, &swarm.Member{ID: model.MemberID(1000 + i), Reachable: true, UplinkBytesPerSec: 20_000})
	}
	for _, p := range programs {
		torrents := s.publish(torrentsEach, 16*mebibyte)
		for _, leecher := range plan.Members {
			for _, content := range torrents {
				leecher.Visits = append(leecher.Visits, swarm.Visit{Content: content, JoinAt: 5 * time.Second})
			}
		}
		m := s.enrol(p).seed(torrents...)
		m.uplinkKiB = 1024
		m.start().audit()
	}
	s.play(plan)
	trials := s.awaitServed(model.AuditServing, 6)
	for _, m := range s.members {
		var reached, nothing int
		var waitsMs, ratios []float64
		for _, trial := range trials[m.id] {
			if trial.Failed > 0 || trial.Received > trial.Claimed+256<<10 {
				t.Errorf("%s: %+v", m.name, trial)
			}
			if trial.Reached {
				reached++
			}
			if trial.Received == 0 {
				nothing++
			} else if trial.UnchokedMs > 0 && trial.Claimed > 0 {
				waitsMs = append(waitsMs, float64(trial.WantedMs-trial.UnchokedMs))
				ratios = append(ratios, float64(trial.Received)/float64(trial.UnchokedMs)/(float64(trial.Claimed)/float64(trial.LengthMs())))
			}
		}
		t.Logf("%s: %d audits, %d reached, %d got nothing; choked for %s ms; rate while unchoked over claimed rate %s",
			m.name, len(trials[m.id]), reached, nothing, spread("%.0f", waitsMs), spread("%.2f", ratios))
	}
}

// spread formats the least, the median and the most.
func spread(format string, values []float64) string {
	slices.Sort(values)
	if len(values) == 0 {
		return "-"
	}
	return fmt.Sprintf(format+" / "+format+" / "+format, values[0], values[len(values)/2], values[len(values)-1])
}
