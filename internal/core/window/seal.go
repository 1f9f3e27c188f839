package window

import (
	"cmp"
	"slices"
	"sync"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score"
)

// Draft is a window's inputs as far as they are quick to take. For a storm the rest
// takes a tenth of a second, so it is left to methods that may run on any goroutine,
// whatever happens to the Buffer meanwhile.
type Draft struct {
	// Inputs lacks its claims, observations and priors. Silent may be in any order.
	evidence.Inputs
	// SinceMs is when the earliest of the window's claims began, or else the window.
	SinceMs int64
	// AllPriors, if set, returns priors in order of member, perhaps more than the window needs.
	AllPriors func() []evidence.Prior
	// PackedPriors, if set, is the window's own in place of those. It need last only until Seal returns.
	PackedPriors *evidence.PackedPriors
	// StormPages has the lists that Storm lacks, unless that is pending.
	StormPages evidence.StormPages

	claims       claimList
	ownClaims    int // the first so many are the window's
	observations []evidence.Observation
	laterTrials  []evidence.Trial
	coder        codec.Coder
}

// Draft returns what the buffer knows of the inputs of its Sealable window.
func (b *Buffer) Draft(window model.Period, clock *Clock, policy *model.Policy) *Draft {
	d := new(Draft)
	b.Peek(d, window, clock, policy)
	d.claims = b.claims.view()
	return d
}

// Peek is Draft into the memory of an earlier Peek. The result lasts only until the buffer changes, and can be given to Seal.
func (b *Buffer) Peek(d *Draft, window model.Period, clock *Clock, policy *model.Policy) {
	own, sinceMs := 0, window.FromMs
	for claims, bounds := range b.claims.through(window.ToMs) {
		own, sinceMs = own+len(claims), min(sinceMs, bounds.fromMs)
	}
	trials, laterTrials := b.splitTrials(window)
	*d = Draft{SinceMs: sinceMs, claims: b.claims, ownClaims: own, observations: b.observations, laterTrials: laterTrials, coder: d.coder, Inputs: evidence.Inputs{
		Version: score.Version(policy), Policy: *policy, Window: window, SealedAtMs: clock.NowMs, Padding: b.padding,
		ReportsMissing: b.reportsMissing(window, policy), Missing: b.missingReports(window, policy), IdleInGaps: b.membersIdleInGaps(window, policy),
		Doubted: b.doubtedTimes(model.Period{FromMs: sinceMs, ToMs: window.ToMs}, policy), Trials: trials, Asked: b.asked(policy), Unauditable: b.unauditable && !policy.Follows(model.ProofRecords),
		Outages: slices.Clone(clock.OutagesAfter(sinceMs)), UnservedMs: unservedMs(window.ToMs, clock, policy), ScorerState: b.scorerState, PreviousMs: b.lastEndMs,
		Observations: d.Observations[:0], LaterObservations: d.LaterObservations[:0],
	}}
}

// unservedMs sums the outages before a time that lie within the horizon.
func unservedMs(beforeMs int64, clock *Clock, policy *model.Policy) (sum int64) {
	if !policy.Follows(model.HorizonByServedTime) {
		return 0
	}
	for _, outage := range clock.OutagesAfter(clock.Ago(policy.HorizonMs())) {
		sum += outage.OverlapMs(model.Period{FromMs: outage.FromMs, ToMs: beforeMs})
	}
	return sum
}

// SortedPriors returns an AllPriors that decodes and sorts a list of priors at its first call.
// A list that cannot be decoded leaves every member neutral.
func SortedPriors(encoded []byte) func() []evidence.Prior {
	return sync.OnceValue(func() []evidence.Prior {
		var priors codec.List[evidence.Prior, *evidence.Prior]
		if codec.Decode(encoded, &priors) != nil {
			return nil
		}
		slices.SortStableFunc(priors, func(a, b evidence.Prior) int { return cmp.Compare(a.Member, b.Member) })
		return priors
	})
}

// itemBytes is about what an encoded claim or encounter takes.
const itemBytes = 36

// Bytes estimates the size of the encoded inputs.
func (d *Draft) Bytes() int {
	return itemBytes*(d.claims.len()+len(d.observations)) + len(d.ScorerState) + d.StormPages.Bytes()
}

// Members returns, in rising order, the members whose priors the scorer can use.
func (d *Draft) Members(scorer *score.Scorer) []model.MemberID {
	d.deal()
	return scorer.Members(&d.Inputs)
}

// deal divides the claims and observations between the window and later ones.
func (d *Draft) deal() {
	claims := d.claims.joined()
	d.Claims, d.Later = claims[:d.ownClaims], claims[d.ownClaims:]
	d.Observations, d.LaterObservations = slices.Grow(d.Observations[:0], d.ownObservations()), d.LaterObservations[:0]
	for _, e := range d.observations {
		switch {
		case e.FromMs < d.Window.ToMs:
			d.Observations = append(d.Observations, e)
		case e.Member == 0:
			d.LaterObservations = append(d.LaterObservations, e)
		default:
			// A later report matters only for how much it took, so it is summed into
			// its first encounter. Its own window gets the details.
			sum := &d.LaterObservations[len(d.LaterObservations)-1]
			sum.Received, sum.Verified = model.Add(sum.Received, e.Received), model.Add(sum.Verified, e.Verified)
			sum.Sent = model.Add(sum.Sent, e.Sent)
		}
	}
}

func (d *Draft) ownObservations() (n int) {
	for i := range d.observations {
		if d.observations[i].FromMs < d.Window.ToMs {
			n++
		}
	}
	return n
}

// encode returns the inputs, in the draft's own memory. pause may be nil.
func (d *Draft) encode(pause func()) []byte {
	if d.Storm != nil && !d.Storm.Pending() {
		d.StormPages.Join(d.Storm)
	}
	if d.deal(); d.AllPriors != nil {
		d.Priors = PriorsOf(nil, score.Members(&d.Inputs), d.AllPriors())
	}
	slices.SortFunc(d.Silent, func(a, b evidence.Silent) int {
		return cmp.Or(cmp.Compare(a.Member, b.Member), cmp.Compare(a.LastAtMs, b.LastAtMs), cmp.Compare(a.Left, b.Left))
	})
	d.coder = codec.Encoder(slices.Grow(d.coder.Buffer()[:0], d.Bytes()))
	d.CodeWith(&d.coder, d.PackedPriors, pause)
	return d.coder.Buffer()
}

// atOnceBytesMax is the size of inputs that are encoded in about 0.1 ms.
const atOnceBytesMax = 16 << 10

// fix returns the sealed form of a draft of the buffer's. Nearly all are small, and then need no copy of the claims.
func (b *Buffer) fix(d *Draft) *Sealed {
	sealed := &Sealed{window: d.Window, Bytes: d.Bytes()}
	if d.AllPriors == nil && sealed.Bytes <= atOnceBytesMax {
		sealed.encoded = slices.Clone(d.encode(nil))
		return sealed
	}
	kept := *d
	kept.claims, kept.coder, kept.Observations, kept.LaterObservations = b.claims.view(), codec.Coder{}, nil, nil
	if d.PackedPriors != nil {
		kept.PackedPriors = d.PackedPriors.Clone()
	}
	sealed.later = &laterInputs{draft: &kept}
	return sealed
}

// PriorsOf appends the members' priors to picked. Both lists are in order of member.
func PriorsOf(picked []evidence.Prior, members []model.MemberID, priors []evidence.Prior) []evidence.Prior {
	picked = slices.Grow(picked, min(len(members), len(priors)))
	for _, member := range members {
		if len(priors) > 0 && priors[0].Member < member {
			i, _ := slices.BinarySearchFunc(priors, member, func(p evidence.Prior, m model.MemberID) int { return cmp.Compare(p.Member, m) })
			priors = priors[i:]
		}
		if len(priors) > 0 && priors[0].Member == member {
			picked, priors = append(picked, priors[0]), priors[1:]
		}
	}
	return picked
}

// Sealed is a window that awaits its result.
type Sealed struct {
	window model.Period
	// The inputs are encoded, or else later is set.
	encoded []byte
	later   *laterInputs
	// Bytes estimates their size.
	Bytes  int
	chunks int // accepted so far
}

// LongBytes is the size of inputs from which listing, encoding or scoring them is work for fsm.RunLong.
// It takes a swarm of about 10,000 active peers.
const LongBytes = 2 << 20

// Inputs returns the encoded inputs, on any goroutine. The archive may be nil.
func (s *Sealed) Inputs(archive fsm.Archive) []byte { return s.inputs(archive, nil) }

// laterInputs is encoded by whoever first needs it.
type laterInputs struct {
	once    sync.Once
	draft   *Draft
	encoded []byte
}

func (s *Sealed) inputs(archive fsm.Archive, pause func()) []byte {
	l := s.later
	if l == nil {
		return s.encoded
	}
	l.once.Do(func() {
		if s.Bytes >= LongBytes {
			fsm.RunLong(archive, func() { l.encoded = l.draft.encode(nil) })
		} else {
			l.encoded = l.draft.encode(pause)
		}
		l.draft = nil
	})
	if l.encoded == nil {
		panic("window: an earlier encoding of these inputs has panicked")
	}
	return l.encoded
}

// Code implements codec.Value.
func (s *Sealed) Code(c *codec.Coder) {
	s.window.Code(c)
	switch {
	case c.Decoding():
		codec.Bytes(c, &s.encoded)
		s.Bytes = len(s.encoded)
	case s.later != nil: // A storm's take most of a second to encode.
		codec.LazyBytes(c, func() []byte { return s.Inputs(nil) })
	default:
		codec.ImmutableBytes(c, &s.encoded)
	}
	codec.Int(c, &s.chunks)
}

// Seal fixes a Draft that the caller has completed, and that then serves only for a Peek. It
// reports whether a witness saw any of the window.
func (b *Buffer) Seal(d *Draft) (witnessed bool) {
	b.wake()
	b.sealed = b.fix(d)
	b.noteArrears(&d.Inputs)
	if d.Policy.Follows(model.NamedBacking) && !d.Policy.Follows(model.ProofRecords) {
		b.rememberFreeDownloaders(d.ownClaims)
	}
	b.noteDownloads(d.ownClaims)
	b.claimsTaken += ClaimID(d.ownClaims)
	b.claims.drop(d.ownClaims)
	b.trials, b.scorerState, b.evidenceAtMs, b.revisitAtMs, b.lastEndMs = nil, nil, 0, 0, d.Window.ToMs

	later := len(d.observations) - d.ownObservations()
	b.observations = withCapacity[evidence.Observation](later, len(d.observations))
	for i := range d.observations {
		if e := &d.observations[i]; e.FromMs >= d.Window.ToMs {
			if len(b.observations) == 0 || e.FromMs < b.evidenceAtMs {
				b.evidenceAtMs = e.FromMs + 1
			}
			b.observations = append(b.observations, *e)
		}
	}
	b.keepTrials(d.laterTrials)
	witnessed = later < len(d.observations)
	*d = Draft{coder: d.coder, Inputs: evidence.Inputs{Observations: d.Observations, LaterObservations: d.LaterObservations}} // it must keep nothing alive
	return witnessed
}

// crowdedItems is the length from which growing a list takes a noticeable time.
const crowdedItems = 4096

// withCapacity returns an empty list for the items that a seal leaves. A long one has room
// to grow back to its length before, which spares announces the wait for a copy.
func withCapacity[T any](left, before int) []T {
	if left >= crowdedItems {
		left = before + before/8
	}
	return slices.Grow([]T(nil), left)
}

// Sealed returns the window that awaits a result, or nil.
func (q *windowQueue) Sealed() *Sealed { return q.sealed }
