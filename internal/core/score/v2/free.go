package v2

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/bymember"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/downloads"
)

// wholePPM is one whole in millionths.
const wholePPM = 1_000_000

// freeSource is the share of a period's backing that one member's free downloads make up.
type freeSource struct {
	bymember.Key
	ppm int64
}

func (f *freeSource) Code(c *codec.Coder) {
	f.Member.Code(c)
	codec.Int(c, &f.ppm)
}

func isFree(claim *evidence.Claim) bool { return claim.Downloaded > 0 && claim.DownPercent < 100 }

// freeSourcesOf returns the free part of the downloads that may have been sent during a span.
func freeSourcesOf(downloaders []downloads.Downloader, span model.Period) (sources []freeSource) {
	var total int64
	for i := range downloaders {
		if d := &downloaders[i]; d.FromMs < span.ToMs && d.ToMs > span.FromMs {
			if total = model.Add(total, d.Backing); d.Free > 0 {
				sources = append(sources, freeSource{d.Key, d.Free})
			}
		}
	}
	for i := range sources {
		sources[i].ppm = max(1, model.Scale(wholePPM, sources[i].ppm, total))
	}
	return sources
}

// mergeFree returns the sources of two periods' backing together.
func mergeFree(periods ...*period) (merged []freeSource) {
	var members []model.MemberID
	var total int64
	for _, p := range periods {
		total = model.Add(total, max(1, p.received))
		for _, source := range p.free {
			members = append(members, source.Member)
		}
	}
	merged = bymember.Insert(merged, members)
	for _, p := range periods {
		for _, source := range p.free {
			bymember.Find(merged, source.Member).ppm += model.Scale(source.ppm, max(1, p.received), total)
		}
	}
	return merged
}

// freeShares divides a period's backing by what is known of its downloaders' possession.
type freeShares struct {
	// waiting backs nothing until possession audits have had their time, and refuted never does.
	waiting, refuted float64
	// capped lists those that back uploads although they have not proved possession.
	capped []freeSource
	// standsFor is how many times its own share each of them represents.
	standsFor float64
}

// possessionWaitAge is derived: the planner samples within four intervals, and then the report has to arrive.
const possessionWaitAge = 6

// weighFree decides what a period's free downloads back. They cost nothing, so an account
// without data could book them. One that has never sent a witness a good piece is taken to
// be like those of its kind whom this swarm's possession audits sampled.
func (s *scorer) weighFree(p *period, age int64) (shares freeShares) {
	var unknown []freeSource
	var passed, failed int
	for _, source := range p.free {
		prior, known := s.prior(source.Member)
		audit := bymember.Find(s.witnesses.Possessions, source.Member)
		switch {
		case prior.Possession == evidence.PossessionProved:
		case audit != nil && audit.Passed:
			shares.capped = append(shares.capped, source)
			if !prior.EverVerified {
				passed++
			}
		case prior.Possession == evidence.PossessionRefuted && !prior.EverVerified || audit != nil && !prior.EverVerified:
			shares.refuted += float64(source.ppm) / wholePPM
			failed++
		case prior.EverVerified || !known:
			shares.capped = append(shares.capped, source)
		default:
			unknown = append(unknown, source)
		}
	}
	for _, source := range unknown {
		switch {
		case failed > passed:
			shares.refuted += float64(source.ppm) / wholePPM
		case passed == 0 && s.in.Audited && age < possessionWaitAge:
			shares.waiting += float64(source.ppm) / wholePPM
		default:
			shares.capped = append(shares.capped, source)
		}
	}
	shares.refuted = min(1, shares.refuted)
	shares.waiting = min(1-shares.refuted, shares.waiting)
	shares.sample()
	return shares
}

// sample keeps a few of the capped sources, each of which then stands for several. They are
// chosen by a hash, so the same accomplices are named in swarm after swarm, however many.
func (f *freeShares) sample() {
	const sourcesMax = 8 // chosen: it bounds a finding
	if len(f.capped) > sourcesMax {
		slices.SortFunc(f.capped, func(a, b freeSource) int {
			return cmp.Compare(model.Mix(uint64(a.Member)), model.Mix(uint64(b.Member)))
		})
	}
	var all, kept int64
	for i, source := range f.capped {
		if all += source.ppm; i < sourcesMax {
			kept += source.ppm
		}
	}
	f.capped = f.capped[:min(len(f.capped), sourcesMax)]
	f.standsFor = float64(all) / float64(max(1, kept))
}

// parts returns how much of a payment rests on each capped source.
func (f *freeShares) parts(paid, size int64) (parts []evidence.Part) {
	backing := max(1e-9, 1-f.waiting-f.refuted)
	for _, source := range f.capped {
		bytes := float64(paid) * min(1, float64(source.ppm)/wholePPM/backing)
		copyPPM := max(1, exact.Amount(bytes*wholePPM/float64(size)))
		parts = append(parts, evidence.Part{Member: source.Member, Bytes: min(paid, exact.Amount(bytes*f.standsFor)), CopyPPM: copyPPM})
	}
	return parts
}
