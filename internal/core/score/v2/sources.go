package v2

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/belief"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/bymember"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/downloads"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/lots"
)

// wholePPM is one whole in millionths.
const wholePPM = 1_000_000

// source is the share of a period's backing that rests on one member's word, where that
// costs it nothing or it may hold no data.
type source struct {
	bymember.Key
	ppm int64
	// free is set if the download was not charged.
	free bool
}

func (s *source) Code(c *codec.Coder) {
	s.Member.Code(c)
	codec.Int(c, &s.ppm)
	codec.Bool(c, &s.free)
}

// sourcesOf returns the sources among the downloads that may have been sent during a span.
func (s *scorer) sourcesOf(downloaders []downloads.Downloader, span model.Period) (sources []source) {
	var total int64
	for i := range downloaders {
		d := &downloaders[i]
		if d.Backing == 0 || d.FromMs >= span.ToMs || d.ToMs <= span.FromMs {
			continue
		}
		// A downloader chooses its own times, so they may shrink its share only so far. Chosen.
		const overlapMin = 0.1
		overlap := exact.Clamp(float64(d.OverlapMs(span))/float64(max(1, d.LengthMs())), overlapMin, 1)
		if d.LengthMs() <= 0 {
			overlap = 1
		}
		backing := max(1, exact.Amount(overlap*float64(d.Backing)))
		total = model.Add(total, backing)
		if prior, _ := s.prior(d.Member); d.Free > 0 {
			sources = append(sources, source{d.Key, model.Scale(backing, d.Free, d.Backing), true})
		} else if s.in.Audited && !prior.EverVerified {
			sources = append(sources, source{d.Key, backing, false})
		}
	}
	for i := range sources {
		sources[i].ppm = max(1, model.Scale(wholePPM, sources[i].ppm, total))
	}
	return sources
}

// mergeSources returns the sources of two periods' backing together.
func mergeSources(periods ...*period) (merged []source) {
	var members []model.MemberID
	var total int64
	for _, p := range periods {
		total = model.Add(total, max(1, p.received))
		for _, src := range p.sources {
			members = append(members, src.Member)
		}
	}
	merged = bymember.Insert(merged, members)
	for _, p := range periods {
		for _, src := range p.sources {
			into := bymember.Find(merged, src.Member)
			into.ppm, into.free = into.ppm+model.Scale(src.ppm, max(1, p.received), total), into.free || src.free
		}
	}
	return merged
}

// sourceShares divides a period's backing by what is known of its downloaders.
type sourceShares struct {
	// suspected only excuses a gap for now, and refuted does not even that.
	suspected, refuted float64
	// charged is the part of doubted that was charged. It is no evidence for any claim, but
	// backs those that are believed on other grounds.
	charged float64
	// awaitsAudits is set while some of doubted only waits for possession audits.
	awaitsAudits bool
	// capped lists the free downloaders that back uploads although they have not proved possession.
	capped []source
	// standsFor is how many times its own share each of them represents.
	standsFor float64

	// The rest is level 3's.

	// unmet is the part of suspected whose members have yet to send a good piece.
	unmet float64
	// backing is the lots that back uploads.
	backing lots.List
	// all is the lots, whatever they back.
	all lots.List
	// These are set while a member's record or its first good piece could add to what is paid.
	awaitsRecords, awaitsPieces bool
	// awaitsUnasked is set while a claim is held that unaskedAge may release.
	awaitsUnasked bool
}

// possessionWaitAge is derived: the planner samples within four intervals, and then the report has to arrive.
const possessionWaitAge = 6

// A member is a known faker from this probability, and has a good record below that. Fitted.
const fakerFrom, trustedBelow = 0.5, 0.005

func fakerChance(prior *evidence.Prior) float64 {
	return new(belief.FromPrior(prior, evidence.Likelihoods{})).Usual()[belief.Faker]
}

// weighSources decides, below level 3, what a period's downloads back, since an account without data can
// book them too. A charged one counts unless its member is a known faker. A free one counts
// if its member has ever sent good data. Otherwise that member is taken to be like those of
// its kind whom this swarm's possession audits sampled.
func (s *scorer) weighSources(p *period, age int64) (shares sourceShares) {
	var unknown []source
	var passed, failed int
	for _, src := range p.sources {
		prior, known := s.prior(src.Member)
		audit, share := bymember.Find(s.witnesses.Possessions, src.Member), float64(src.ppm)/wholePPM
		faker := fakerChance(prior)
		switch {
		case !src.free && faker > fakerFrom && !prior.EverVerified:
			shares.suspected, shares.charged = shares.suspected+share, shares.charged+share
		case !src.free || prior.Possession == evidence.PossessionProved:
		case prior.EverVerified || !known || faker < trustedBelow && audit == nil:
			shares.capped = append(shares.capped, src)
		case audit != nil && audit.Passed:
			shares.capped, passed = append(shares.capped, src), passed+1
		case faker < trustedBelow:
			shares.suspected += share // a blocklist fails audits too
		case audit != nil || prior.Possession == evidence.PossessionRefuted:
			shares.refuted, failed = shares.refuted+share, failed+1
		default:
			unknown = append(unknown, src)
		}
	}
	shares.awaitsAudits = len(unknown) > 0 && passed == 0 && s.in.Audited && age < possessionWaitAge
	for _, src := range unknown {
		if failed > passed || shares.awaitsAudits {
			shares.suspected += float64(src.ppm) / wholePPM
		} else {
			shares.capped = append(shares.capped, src)
		}
	}
	shares.refuted = min(1, shares.refuted)
	shares.suspected = min(1-shares.refuted, shares.suspected)
	shares.charged = min(shares.charged, shares.suspected)
	shares.sample()
	return shares
}

// sample keeps a few of the capped sources, each of which then stands for several. They are
// chosen by a hash, so the same accomplices are named in swarm after swarm, however many.
func (f *sourceShares) sample() {
	const sourcesMax = 8 // chosen: it bounds a finding
	if len(f.capped) > sourcesMax {
		slices.SortFunc(f.capped, func(a, b source) int {
			return cmp.Compare(model.Mix(uint64(a.Member)), model.Mix(uint64(b.Member)))
		})
	}
	var all, kept int64
	for i, src := range f.capped {
		all += src.ppm
		if i < sourcesMax {
			kept += src.ppm
		}
	}
	f.capped = f.capped[:min(len(f.capped), sourcesMax)]
	f.standsFor = float64(all) / float64(max(1, kept))
}

// parts returns how much of a payment rests on each capped source.
func (f *sourceShares) parts(paid, size int64) (parts []evidence.Part) {
	if size <= 0 {
		size = 10 << 30 // chosen: a large torrent stands in for one of unknown size
	}
	backing := max(1e-9, 1+f.charged-f.suspected-f.refuted)
	for _, src := range f.capped {
		bytes := float64(paid) * min(1, float64(src.ppm)/wholePPM/backing)
		copyPPM := max(1, exact.Amount(bytes*wholePPM/float64(size)))
		parts = append(parts, evidence.Part{Member: src.Member, Bytes: min(paid, exact.Amount(bytes*f.standsFor)), CopyPPM: copyPPM})
	}
	return parts
}
