package v2

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// An honest member sometimes leaves before a witness comes, so a few of its free downloads stay unproved. One that
// invents them has many. The record tells the two apart for the scorer, and has no part in standing.
// All of these are fitted: see journal/own-pieces.md.
const (
	// Misses are forgiven up to one part in forgivenOneIn of the proved bytes.
	forgivenOneIn = 8
	// From habitMisses on, they are a habit if they pass one part in habitOneIn.
	habitMisses, habitOneIn = 2, 4
	// From shownMisses on, staff are shown that habit.
	shownMisses = 3
	// Downloads that nobody asked about back uploads up to unaskedBytesMin, and unaskedPerProved times the proved bytes.
	// Chosen: the default allowance for a month, and what a budget leaves unasked if it covers one byte in five.
	unaskedBytesMin, unaskedPerProved = 10 << 30, 4
)

const (
	// freeHalfLifeMs is chosen, as the time for which a swarm remembers a member's copies.
	freeHalfLifeMs = 30 * model.DayMs
	// hostGroups bounds the record. Hosts whose ids differ by a multiple of it share a sum, and are voided together.
	hostGroups = 16
	// unpaidMax bounds it too.
	unpaidMax = 24
)

// freeProofs sums a member's free downloads, from feature level 6. Every sum halves once in freeHalfLifeMs.
type freeProofs struct {
	proved         []provedBytes
	missed, misses int64
	// unasked is level 7's, and has a section of its own.
	unasked int64
	// unpaid lists the uploaders that its latest misses would have paid, once for each, newest last.
	unpaid []model.MemberID
	// halvedAtMs is the start of the window from which the next halving is counted.
	halvedAtMs int64
}

// provedBytes is what the pieces that one group of hosts has checked vouch for.
type provedBytes struct {
	group model.HostID
	bytes int64
}

func (p *freeProofs) empty() bool { return p.halvedAtMs == 0 }

func (p *freeProofs) Code(c *codec.Coder) {
	codec.SliceOf(c, &p.proved, func(c *codec.Coder, v *provedBytes) {
		codec.Uint(c, &v.group)
		codec.Int(c, &v.bytes)
	})
	codec.Int(c, &p.missed)
	codec.Int(c, &p.misses)
	codec.Slice(c, &p.unpaid)
	codec.Int(c, &p.halvedAtMs)
}

func (p *freeProofs) observe(f *evidence.Finding, policy *model.Policy) {
	change := &f.FreeBytes
	if p.empty() {
		if *change == (evidence.FreeBytes{}) {
			return
		}
		p.halvedAtMs = max(1, f.WindowStartMs)
	}
	p.age(f.WindowStartMs)
	p.missed, p.misses = shifted(p.missed, change.Missed), shifted(p.misses, change.Misses)
	p.unasked = shifted(p.unasked, change.Unasked)
	for _, member := range change.Unpaid {
		if member != 0 {
			p.unpaid = append(slices.Clip(p.unpaid[max(0, len(p.unpaid)+1-unpaidMax):]), member)
		}
	}
	if change.Proved <= 0 || policy.Revokes(change.Host) {
		return
	}
	p.proved = slices.Clone(p.proved)
	if i := p.groupOf(change.Host); i >= 0 {
		p.proved[i].bytes = model.Add(p.proved[i].bytes, change.Proved)
	} else {
		p.proved = append(p.proved, provedBytes{change.Host % hostGroups, change.Proved})
	}
}

func (p *freeProofs) groupOf(host model.HostID) int {
	return slices.IndexFunc(p.proved, func(v provedBytes) bool { return v.group == host%hostGroups })
}

func (p *freeProofs) age(nowMs int64) {
	halvings := (nowMs - p.halvedAtMs) / freeHalfLifeMs
	if halvings <= 0 {
		return
	}
	var kept []provedBytes
	for _, v := range p.proved {
		if v.bytes >>= halvings; v.bytes > 0 {
			kept = append(kept, v)
		}
	}
	*p = freeProofs{kept, p.missed >> halvings, p.misses >> halvings, p.unasked >> halvings, p.unpaid, p.halvedAtMs + halvings*freeHalfLifeMs}
}

// void takes back a host's proofs, and reports whether there were any. Their bytes are no misses, since the member did its part.
func (p *freeProofs) void(host model.HostID) bool {
	i := p.groupOf(host)
	if i >= 0 {
		p.proved = slices.Concat(p.proved[:i], p.proved[i+1:])
	}
	return i >= 0
}

func (p *freeProofs) provedSum() (sum int64) {
	for _, v := range p.proved {
		sum = model.Add(sum, v.bytes)
	}
	return sum
}

func (p *freeProofs) weigh() evidence.Misses {
	switch proved := p.provedSum(); {
	case p.missed == 0:
		return evidence.MissesNone
	case p.missed <= proved/forgivenOneIn:
		return evidence.MissesForgiven
	case p.misses >= habitMisses && p.missed > proved/habitOneIn:
		return evidence.MissesHabitual
	}
	return evidence.MissesOwed
}

func (p *freeProofs) overdrawn() bool {
	return p.unasked > model.Add(unaskedBytesMin, model.Scale(p.provedSum(), unaskedPerProved, 1))
}

// OwesProofs reports whether more of the member's free downloads is unproved than is forgiven.
func (s *State) OwesProofs() bool { return s.freeProofs.weigh() >= evidence.MissesOwed }

// UnprovedDownloads returns the missed bytes of a member that serves witnesses, but habitually not from its free downloads.
// It also returns the uploaders that those would have paid more than once, the most frequent first.
func (s *State) UnprovedDownloads() (bytes int64, uploaders []model.MemberID) {
	p := &s.freeProofs
	if p.misses < shownMisses || p.missed < unprovedBytesMin || len(s.hosts.everVerified) == 0 || p.weigh() != evidence.MissesHabitual {
		return 0, nil
	}
	times := map[model.MemberID]int{}
	for _, member := range p.unpaid {
		if times[member]++; times[member] == 2 {
			uploaders = append(uploaders, member)
		}
	}
	slices.SortStableFunc(uploaders, func(a, b model.MemberID) int { return cmp.Compare(times[b], times[a]) })
	return p.missed, uploaders
}
