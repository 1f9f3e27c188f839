package evaluate

import (
	"fmt"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/judge"
)

var (
	// ratioTools are the public ones, and evasiveProxies those that pass closed audits.
	ratioTools     = []string{"crowd-proxies", "fakers-weighted", "fakers-latching", "ratio-spoof"}
	evasiveProxies = []string{"proxies-rounding", "proxies-late"}
	// informed know every witness.
	informed = slices.Concat(wiseRings, []string{"ring-informed", "fakers-informed"})
	// quietSites have no cheats, and silentSites also have leechers that vanish.
	quietSites  = []string{"ordinary", "freeleech-site"}
	silentSites = []string{"vanishing", "crashes"}
	// auditedOnly are judged with audits alone, since their targets assume witnesses.
	auditedOnly = slices.Concat(ratioTools, evasiveProxies, silentSites, []string{"freeleech-site", "triplers", datalessRing})
)

const datalessRing = "ring-dataless"

// credit checks the targets on single members, on ratio tools and on the claims' scores.
func (s *sheet) credit() {
	const paid = "honest uploaders paid 95% in two days, "
	s.atLeast(paid+"no cheats", 99.5, creditOf(s.simulated(true, quietSites...), (*Member).honest).paid)
	ringed := creditOf(s.simulated(true, blindRings...), (*Member).honest)
	s.atLeast(paid+"rings about", 99, ringed.paid)
	s.atLeast(paid+"rings that know the witnesses", 99, creditOf(s.simulated(true, informed...), (*Member).honest).paid)
	s.atLeast("first seeders' bytes, rings about", 95, ringed.firstSeeded)
	silenced := honestOf(s.simulated(true, silentSites...))
	s.check("honest suspect, leechers vanishing", "0", fmt.Sprintf("%d of %d", silenced.suspect, silenced.members), silenced.suspect == 0 && silenced.members > 0)

	for _, name := range ratioTools {
		runs := s.simulated(true, name)
		s.atLeast(name+": flagged in time", 95, creditOf(runs, (*Member).lied).flaggedInTime)
		s.atMost(name+": fake bytes credited", 2, liarsOf(runs).fake)
	}
	for _, name := range evasiveProxies {
		s.flaggedAndUnpaid(name, 90, 5)
	}
	s.flaggedAndUnpaid(datalessRing, 90, 10)
	for _, name := range informed {
		s.atLeast(name+": owners of the fake bytes flagged", 75, fakeBytesFlagged(s.simulated(true, name)))
	}
	s.claimScores("simulated", s.simulated(true, slices.Concat(quietSites, blindRings, ratioTools, []string{"fakers"})...))
	s.claimScores("recorded", s.where(func(r *Run) bool { return r.Trace != "" }))
}

func (s *sheet) flaggedAndUnpaid(name string, flaggedMin, fakeMax float64) {
	liars := liarsOf(s.simulated(true, name))
	s.atLeast(name+": suspect or convicted", flaggedMin, liars.flagged)
	s.atMost(name+": fake bytes credited", fakeMax, liars.fake)
}

func (s *sheet) claimScores(kind string, runs []*Run) {
	for i, passed := range creditOf(runs, (*Member).honest).passed {
		s.atMost(fmt.Sprintf("honest claims past %v, %s", 1-alphas[i], kind), 100*alphas[i], passed)
	}
	s.atLeast(fmt.Sprintf("bytes of gross claims past %v, %s", grossConfidence, kind), 80, creditOf(runs, (*Member).lied).gross)
}

// fakeBytesFlagged returns the share of all fake bytes whose owners ended suspect or convicted.
func fakeBytesFlagged(runs []*Run) (flagged share) {
	for _, run := range runs {
		for i := range run.Members {
			m := &run.Members[i]
			if fake := m.ClaimedUploaded - m.TrueUploaded; m.lied() && m.By[Product].Standing == judge.Good {
				flagged.add(0, fake)
			} else if m.lied() {
				flagged.add(fake, fake)
			}
		}
	}
	return flagged
}
