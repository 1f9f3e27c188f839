package v2_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Each swarm has one leecher that reports its copy, and one that never announces.
func TestASoleUploaderIsPaidEveryReportedDownloadThoughItIsSuspected(t *testing.T) {
	const swarms = 20
	s := newSite(t)
	for i := range int64(swarms) {
		sw := s.swarm(gB, false)
		sw.upload(seeder, i*hour, 2*gB)
		sw.download(model.MemberID(100+i), i*hour, gB)
	}
	s.play()
	if credited := s.results[seeder].Credited; credited < swarms*gB || credited > swarms*gB*102/100 {
		t.Errorf("%d MiB are credited for %d reported GiB", credited/mB, swarms)
	}
}
