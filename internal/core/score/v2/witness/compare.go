package witness

import (
	"cmp"
	"slices"
	"sort"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/radix"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/balance"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/belief"
)

// Swarm is what Compare needs beside the inputs.
type Swarm struct {
	Size int64
	// Downloads is what the members received.
	Downloads *balance.Timeline
	// Uploaders lists, in rising order, who claims upload in the open period.
	Uploaders []model.MemberID
	// Leechers counts those who compete for upload slots.
	Leechers int
}

// Comparison is what one session adds to a member's Sum for its host.
type Comparison struct {
	Member model.MemberID
	Sum
}

const (
	// slotsMin is the fewest leechers that a stock client serves at once. Measured.
	slotsMin = 4
	// sendersMin is how many a witness must meet for their shares to be compared. Fitted.
	sendersMin = 3
)

// Compare sets what each session received against the members' claims.
func Compare(in *evidence.Inputs, swarm *Swarm) (comparisons []Comparison) {
	if len(in.Observations) == 0 {
		return nil
	}
	claims := uploadsOf(in)
	// A tour takes the same from everyone, whatever they can send.
	observations := slices.DeleteFunc(slices.Clone(in.Observations), func(e evidence.Observation) bool { return e.Tour || in.Policy.Revokes(e.Host) })
	slices.SortStableFunc(observations, func(a, b evidence.Observation) int {
		return cmp.Or(cmp.Compare(a.Session, b.Session), cmp.Compare(a.Member, b.Member))
	})
	for rest := observations; len(rest) > 0; {
		n := sort.Search(len(rest), func(i int) bool { return rest[i].Session > rest[0].Session })
		comparisons, rest = swarm.compareSession(comparisons, rest[:n], claims), rest[n:]
	}
	return comparisons
}

// uploads holds the claims in order of member, those after the window included.
type uploads []balance.Transfer

func uploadsOf(in *evidence.Inputs) uploads {
	u := make(uploads, 0, len(in.Claims)+len(in.Later))
	for _, claims := range [][]evidence.Claim{in.Claims, in.Later} {
		for i := range claims {
			if c := &claims[i]; c.Uploaded > 0 {
				u = append(u, balance.Transfer{Member: c.Member, Period: c.Period, Bytes: float64(c.Uploaded)})
			}
		}
	}
	radix.Sort(u, func(t *balance.Transfer) uint64 { return uint64(t.Member) })
	return u
}

// during returns what a member claims to have sent in a period, and for how long.
func (u uploads) during(member model.MemberID, period model.Period) (bytes float64, activeMs int64) {
	for i := sort.Search(len(u), func(i int) bool { return u[i].Member >= member }); i < len(u) && u[i].Member == member; i++ {
		t := &u[i]
		bytes, activeMs = bytes+t.Within(period), activeMs+t.OverlapMs(period)
	}
	return bytes, min(activeMs, period.LengthMs())
}

// compareSession predicts each sender's share of what one witness received. observations
// is in order of member.
func (s *Swarm) compareSession(dst []Comparison, observations []evidence.Observation, claims uploads) []Comparison {
	// Until the share is known, Expected is what each claims for the time that the witness wanted its pieces.
	first, span := len(dst), observations[0].Period
	var got, claimed float64
	for i := range observations {
		e := &observations[i]
		span = model.Period{FromMs: min(span.FromMs, e.FromMs), ToMs: max(span.ToMs, e.ToMs)}
		sum, informative := s.observe(e, claims)
		if !informative {
			continue
		}
		if len(dst) == first || dst[len(dst)-1].Member != e.Member {
			dst = append(dst, Comparison{e.Member, Sum{Host: e.Host}})
		}
		dst[len(dst)-1].add(&sum)
		got, claimed = got+float64(sum.Got), claimed+float64(sum.Expected)
	}
	senders := dst[first:]
	if len(senders) < sendersMin {
		for i := range senders {
			senders[i].Got, senders[i].Expected = 0, 0
		}
		return dst
	}
	// Both of these understate an honest sender's share: the first when the others inflate,
	// and the second when the witness met only part of the swarm.
	share := max(got/max(1, claimed), got/max(1, got, s.Downloads.Likely(span)))
	for i := range senders {
		senders[i].Expected = exact.Amount(share * float64(senders[i].Expected))
	}
	if 2*len(senders) < len(s.Uploaders) {
		return dst
	}
	return s.appendAbsent(dst, observations, func(member model.MemberID) float64 {
		bytes, _ := claims.during(member, span)
		return float64(share * bytes)
	})
}

func (s *Swarm) observe(e *evidence.Observation, claims uploads) (sum Sum, informative bool) {
	bytes, activeMs := claims.during(e.Member, e.Period)
	if bytes == 0 || e.WantedMs == 0 && e.Received == 0 {
		return sum, false
	}
	bytesPerMs, wantedMs := bytes/float64(max(1, activeMs)), max(1, activeMs)
	if e.WantedMs >= 0 {
		wantedMs = min(wantedMs, e.WantedMs)
	}
	sum = Sum{
		Got: max(0, min(e.Received, s.Size)), Expected: exact.Amount(bytesPerMs * float64(wantedMs)),
		Crowded: s.Leechers >= slotsMin, Served: e.Verified > 0 && !e.Audit,
	}
	if e.UnchokedMs > 0 {
		sum.UnchokedMs, sum.UnchokedGot, sum.UnchokedClaimed = e.UnchokedMs, sum.Got, exact.Amount(bytesPerMs*float64(e.UnchokedMs))
	}
	return sum, true
}

// appendAbsent counts the uploaders that a witness never reached, where it reached most.
func (s *Swarm) appendAbsent(dst []Comparison, observations []evidence.Observation, predicted func(model.MemberID) float64) []Comparison {
	// Firewalls and blocklists do this too, so it weighs less than a refusal. Fitted.
	const absentWeight = 0.25
	met := map[model.MemberID]bool{}
	for i := range observations {
		e := &observations[i]
		met[e.Member] = true
		if e.Member == 0 && e.Received > 0 {
			return dst // any of them may be that stranger
		}
	}
	for _, member := range s.Uploaders {
		if expected := exact.Amount(absentWeight * predicted(member)); expected > 0 && !met[member] {
			dst = append(dst, Comparison{member, Sum{Host: observations[0].Host, Expected: expected}})
		}
	}
	return dst
}

// Refusal is the evidence of one refused audit: it doubles the odds of a faker. Measured:
// busy clients refuse up to a third of them.
var Refusal = evidence.Likelihoods{belief.Faker - 1: 7 * exact.One / 10}

// Refused reports whether a member claimed upload during a serving audit, and gave the witness nothing.
func Refused(t *evidence.Trial) bool {
	asked := t.WantedMs != 0 || !t.Reached
	return t.Kind == model.AuditServing && asked && t.Received == 0 && t.Claimed > 2*balance.InFlightBytes
}
