package storm

import (
	"maps"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/robust"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/belief"
)

// A witness host may lie, or have a slow line of its own. Two rules bound what one can do. If it
// wrongs many members, its audits stand out from the other hosts' and are dropped. If it wrongs
// few, their bytes are held, but nothing that it alone says enters their records.

// auditCounts is one host's audits of one kind, and those of them that speak against their member.
type auditCounts struct{ all, against float64 }

// DropOutlyingAudits removes from the claims a host's probes, or its closed audits, if they speak against
// their members far more or far less often than the median host's. No host chooses whom it audits.
func DropOutlyingAudits(claims []Claim) {
	dropOutlying(claims, probeAudits, func(m *Member) (model.HostID, bool) { return m.ProbeHost, m.outrunsProbe() })
	dropOutlying(claims, closedAudits, func(m *Member) (model.HostID, bool) { return m.TrialHost, m.Steady == 1 })
}

// outrunsProbe reports whether the member claims more than its probed line carries.
func (m *Member) outrunsProbe() bool { return m.ProbeHost != 0 && !m.Fast && m.Rate > m.Reading }

func dropOutlying(claims []Claim, kind auditKinds, audit func(*Member) (_ model.HostID, against bool)) {
	hosts := map[model.HostID]auditCounts{}
	for i := range claims {
		if claims[i].Member == nil {
			continue
		}
		host, against := audit(claims[i].Member)
		counts := hosts[host]
		counts.all++
		if against {
			counts.against++
		}
		hosts[host] = counts
	}
	delete(hosts, 0)
	for _, outlier := range outlyingHosts(hosts) {
		for i := range claims {
			if c := &claims[i]; c.Member != nil && c.without(outlier, kind) != c.Audits {
				c.Member = new(*c.Member)
				c.Audits = c.without(outlier, kind)
			}
		}
	}
}

// outlyingHosts is a z-test on the arcsine of each share's root, whose deviation is 1/(2√n) for any share.
func outlyingHosts(hosts map[model.HostID]auditCounts) (outliers []model.HostID) {
	// Chosen. Three hosts are the fewest with a median that one cannot set, and an honest host's
	// score passes 4 about once in a thousand storms, given that the median is estimated too.
	const hostsMin, auditsMin, scoreMax = 3, 10, 4
	var ids []model.HostID
	var roots []float64
	for _, id := range slices.Sorted(maps.Keys(hosts)) {
		if counts := hosts[id]; counts.all >= auditsMin {
			// This difference of roots is within 10% of the arcsine, and is exact on every CPU.
			share := counts.against / counts.all
			ids, roots = append(ids, id), append(roots, float64(0.75*(math.Sqrt(share)-math.Sqrt(1-share))))
		}
	}
	if len(ids) < hostsMin {
		return nil
	}
	median := robust.Sort(slices.Clone(roots)).Median()
	for i, id := range ids {
		if float64(2*math.Sqrt(hosts[id].all))*math.Abs(roots[i]-median) > scoreMax {
			outliers = append(outliers, id)
		}
	}
	return outliers
}

// unaccused discounts the posterior of a member that has served a witness, and that no audit speaks against.
// It rests on the regression, in whose tail the fastest honest lines lie. From level 3 such a
// member becomes suspect only if it claims more than its neighbours can have fetched.
func (r *row) unaccused(posterior Weights) Weights {
	// Derived: the judge suspects at a chance of honesty of 1/4, which then takes 1/10.
	const discount, leastOdds = 3, 0.5
	posterior[0] = float64(posterior[0] * discount)
	if r.level3 && r.Least == 0 {
		posterior[0] = max(posterior[0], float64(leastOdds*posterior.lying()))
	}
	total := posterior[0] + posterior.lying()
	return each(func(f int) float64 { return posterior[f] / total })
}

// corroborated returns the posterior that is kindest to a row, of those that leave out one host or none.
func (r *row) corroborated(priors *[groups]Weights, oddsShift float64) belief.Weights {
	best := *r.posterior
	if r.group == ruled {
		return best.Levels()
	}
	if r.Served && (r.auditGroup() == 0 || r.level3 && r.ProbeHost == 0 && r.Steady == 0) {
		return new(r.unaccused(best)).Levels()
	}
	for _, host := range r.hosts() {
		if host == 0 {
			continue
		}
		member := *r.Member
		member.Audits = r.without(host, probeAudits|closedAudits)
		claim, likelihood := Claim{Member: &member}, &r.likelihood
		if member.ProbeHost != r.ProbeHost || r.ProbeHost == 0 { // no regression has used a spare reading
			likelihood = &r.unprobed
		}
		// Who is audited depends on the claim's size, so only an excess changes the group.
		prior := &priors[r.auditGroup()]
		if member.Steady > 0 {
			prior = &priors[exposed]
		}
		other := each(func(f int) float64 {
			return float64(prior[f]*likelihood[f]) * float64(claim.byRules(f)*r.Record[levelOf[f]])
		})
		other[0] /= oddsShift
		if r.level3 && r.Served && member.Steady == 0 && !member.outrunsProbe() {
			other = r.unaccused(other) // or this host could lift that protection by auditing
		}
		if total := other[0] + other.lying(); other[0] > float64(best[0]*total) {
			best = each(func(f int) float64 { return other[f] / total })
		}
	}
	return best.Levels()
}
