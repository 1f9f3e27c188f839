package evaluate

import (
	"cmp"
	"io"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/offline/simulate"
)

// stormTarget is one storm's, in percent. Zero is no target.
type stormTarget struct {
	name                  string
	honest, fake, flagged float64
	// timed is set if its downloads are compared with those under plain lists.
	timed bool
}

var stormTargets = []stormTarget{
	{"storm", 99, 2, 90, true},
	{"storm-harsh", 98, 5, 0, true},
	{"storm-unwatched", 95, 15, 0, false},
	{"storm-small", 98, 40, 0, false},
	{"storm-throttled", 98, 40, 0, false},
	{"storm-informed", 0, 0, 0, false},
}

// StormJobs lists what WriteStormTargets needs: each storm for two days with audits. Unless
// members is zero, it replaces their size.
func StormJobs(members int, seeds Seeds) (jobs []Job, _ error) {
	for _, target := range stormTargets {
		scenario, err := simulate.Find(target.name)
		if err != nil {
			return nil, err
		}
		scenario.Members, scenario.DurationMs = cmp.Or(members, scenario.Members), 2*model.DayMs
		jobs = append(jobs, seeds.Jobs(Job{Scenario: scenario, Audits: true})...)
		if target.timed {
			jobs = append(jobs, seeds.Jobs(Job{Scenario: scenario, Audits: true, plainLists: true})...)
		}
	}
	return jobs, nil
}

// WriteStormTargets prints each storm's targets beside its figures, given the runs of StormJobs.
func WriteStormTargets(w io.Writer, runs []*Run) error {
	s := newSheet(runs)
	judged := s.where(func(r *Run) bool { return !r.plainLists })
	s.noneConvicted("honest convicted", judged)
	honest := honestOf(judged)
	s.atMost("honest suspect", 0.5, share{float64(honest.suspect), float64(honest.members)})
	s.atLeast("bytes credited to the worst-paid first seeder", 95, worstFirstSeeder(judged))
	s.atMost("bytes that witnesses take", 1, witnessShare(judged))
	for _, target := range stormTargets {
		s.stormRows(target)
	}
	return s.write(w, "Targets in storms")
}

func (s *sheet) stormRows(target stormTarget) {
	runs := s.where(func(r *Run) bool { return r.Scenario.Name == target.name && !r.plainLists })
	rate := func(what string, check func(string, float64, share), percent float64, measured share) {
		if percent == 0 {
			s.row(target.name+": "+what, "none", measured, "")
		} else {
			check(target.name+": "+what, percent, measured)
		}
	}
	rate("honest bytes credited", s.atLeast, target.honest, honestOf(runs).real)
	rate("fake bytes credited", s.atMost, target.fake, liarsOf(runs).fake)
	rate("fake bytes whose owners are flagged", s.atLeast, target.flagged, flaggedBytes(runs))
	if target.timed {
		plain := s.where(func(r *Run) bool { return r.Scenario.Name == target.name && r.plainLists })
		base := medianDownloadMs(plain)
		rate("median download longer than with plain lists", s.atMost, 15, share{medianDownloadMs(runs) - base, base})
	}
}

func flaggedBytes(runs []*Run) (flagged share) {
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

func worstFirstSeeder(runs []*Run) (worst share) {
	for _, run := range runs {
		for i := range run.Members {
			m := &run.Members[i]
			paid := share{float64(m.By[Product].Credited), float64(m.Claimed)}
			if m.Case == "first-seeder" && (worst.whole == 0 || paid.percent() < worst.percent()) {
				worst = paid
			}
		}
	}
	return worst
}

func medianDownloadMs(runs []*Run) float64 {
	var all []float64
	for _, run := range runs {
		for _, ms := range run.downloadMs {
			all = append(all, float64(ms))
		}
	}
	slices.Sort(all)
	return quantile(all, 0.5)
}
