package v1_test

import (
	"cmp"
	"crypto/sha256"
	"hash"
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/judge/v2/conviction"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score"
)

const (
	windowMs = 30 * 60 * 1000
	startMs  = 1_000_000 * windowMs
	mB       = 1 << 20
	gB       = 1 << 30
)

// reporter is what testing and rapid have in common.
type reporter interface {
	Helper()
	Fatalf(format string, args ...any)
}

// tracker runs both stages of scoring over hand-written events, and checks the
// ledger's invariants after every step.
type tracker struct {
	t        reporter
	policy   model.Policy
	swarms   []*swarm
	records  map[model.MemberID]*judge.Record
	verdicts map[model.MemberID][]judge.Verdict
	tallies  judge.Tallies
	// doneMs is the end of the last window that was scored.
	doneMs int64
	// digest covers every result, outcome and record.
	digest hash.Hash
}

func newTracker(t reporter) *tracker {
	policy := model.FirstLevelPolicy(windowMs, windowMs)
	policy.Members, policy.CompactHistory = 1000, false // the golden digest covers the inputs, in their first format
	return &tracker{
		t: t, policy: policy, doneMs: startMs, digest: sha256.New(),
		records: map[model.MemberID]*judge.Record{}, verdicts: map[model.MemberID][]judge.Verdict{},
	}
}

// swarm holds the events that no window has taken yet.
type swarm struct {
	hash         model.InfoHash
	size         int64
	claims       []evidence.Claim
	observations []evidence.Observation
	trials       []evidence.Trial
	silent       []evidence.Silent
	// missing marks every window as lacking a report.
	missing     bool
	scorerState []byte
	revisitAtMs int64
}

func (k *tracker) swarm(size int64) *swarm {
	s := &swarm{size: size}
	s.hash[0], s.hash[1] = byte(len(k.swarms)), byte(len(k.swarms)>>8)
	k.swarms = append(k.swarms, s)
	return s
}

// during returns a period given in hundredths of a window from the last one scored.
func (k *tracker) during(from, to int64) model.Period {
	return model.Period{FromMs: k.doneMs + from*windowMs/100, ToMs: k.doneMs + to*windowMs/100}
}

// add returns the claim for the caller to adjust.
func (s *swarm) add(claim evidence.Claim) *evidence.Claim {
	claim.UpPercent, claim.DownPercent = 100, 100
	s.claims = append(s.claims, claim)
	return &s.claims[len(s.claims)-1]
}

func (s *swarm) upload(member model.MemberID, period model.Period, bytes int64) *evidence.Claim {
	return s.add(evidence.Claim{Member: member, Period: period, Uploaded: bytes})
}

// download takes a whole copy.
func (s *swarm) download(member model.MemberID, period model.Period) *evidence.Claim {
	return s.add(evidence.Claim{Member: member, Period: period, Downloaded: s.size, LeftBefore: s.size})
}

func (s *swarm) witness(host model.HostID, member model.MemberID, period model.Period, bytes int64) {
	s.observations = append(s.observations, evidence.Observation{
		Session: uint64(host), Host: host, Member: member, Period: period,
		Received: bytes, Verified: bytes, WantedMs: period.LengthMs(), UnchokedMs: -1,
	})
}

func (k *tracker) record(member model.MemberID) *judge.Record {
	if k.records[member] == nil {
		k.records[member] = new(judge.Record)
	}
	return k.records[member]
}

// run scores the next windows.
func (k *tracker) run(windows int) {
	k.t.Helper()
	for range windows {
		window := model.Period{FromMs: k.doneMs, ToMs: k.doneMs + windowMs}
		k.doneMs = window.ToMs
		var findings []evidence.Finding
		for _, s := range k.swarms {
			if in := s.seal(window, &k.policy); in != nil {
				findings = append(findings, k.score(s, in)...)
			}
		}
		for i := range findings {
			k.judge(&findings[i])
		}
	}
}

// drain lets every revisit pass.
func (k *tracker) drain() {
	k.t.Helper()
	k.run(1000)
	for _, s := range k.swarms {
		if s.revisitAtMs != 0 {
			k.t.Fatalf("swarm %s still asks to be revisited", s.hash)
		}
	}
}

func take[T any](items *[]T, taken func(T) bool) []T {
	own := slices.DeleteFunc(slices.Clone(*items), func(item T) bool { return !taken(item) })
	*items = slices.DeleteFunc(*items, taken)
	return own
}

// seal returns nil when the window has nothing to score.
func (s *swarm) seal(window model.Period, policy *model.Policy) *evidence.Inputs {
	if len(s.claims)+len(s.observations)+len(s.trials) == 0 && (s.revisitAtMs == 0 || s.revisitAtMs > window.ToMs) {
		return nil
	}
	in := &evidence.Inputs{
		Version: 1, Policy: *policy, InfoHash: s.hash, Size: s.size, PieceLength: mB, Window: window,
		SealedAtMs: window.ToMs + policy.DueAfterMs(), ReportsMissing: s.missing, Silent: s.silent, ScorerState: s.scorerState,
	}
	slices.SortStableFunc(s.claims, func(a, b evidence.Claim) int { return cmp.Compare(a.ToMs, b.ToMs) })
	in.Claims = take(&s.claims, func(c evidence.Claim) bool { return c.ToMs <= window.ToMs })
	in.Later = slices.DeleteFunc(slices.Clone(s.claims), func(c evidence.Claim) bool { return c.ToMs > in.SealedAtMs })
	in.Observations = take(&s.observations, func(e evidence.Observation) bool { return e.FromMs < window.ToMs })
	in.Trials, s.trials, s.silent = s.trials, nil, nil
	return in
}

func (k *tracker) score(s *swarm, in *evidence.Inputs) []evidence.Finding {
	k.t.Helper()
	for _, member := range score.Members(in) {
		in.Priors = append(in.Priors, k.record(member).Prior(member))
	}
	result, err := score.Window(stored(k, in))
	if err != nil {
		k.t.Fatalf("%v", err)
	}
	s.scorerState, s.revisitAtMs = result.ScorerState, result.RevisitAtMs
	unjudged := map[model.MemberID]int64{}
	for _, claim := range in.Claims {
		k.record(claim.Member).Claim(claim.Uploaded)
		unjudged[claim.Member] = model.Add(unjudged[claim.Member], claim.Uploaded)
	}
	for _, f := range result.Findings {
		unjudged[f.Member] -= f.Claimed
	}
	if slices.ContainsFunc(slices.Collect(maps.Values(unjudged)), func(bytes int64) bool { return bytes != 0 }) {
		k.t.Fatalf("claims and findings differ by %v", unjudged)
	}
	return stored(k, &result).Findings
}

// stored passes a value through its encoding, as the cluster does.
func stored[T any, P codec.Pointer[T]](k *tracker, value P) P {
	k.t.Helper()
	encoded, decoded := codec.Encode(value), P(new(T))
	if err := codec.Decode(encoded, decoded); err != nil {
		k.t.Fatalf("%T: %v", value, err)
	}
	k.digest.Write(encoded)
	return decoded
}

func (k *tracker) judge(f *evidence.Finding) {
	k.t.Helper()
	var outcome judge.Outcome
	k.record(f.Member).Tally(&k.tallies, f)
	k.step(f.Member, func(r *judge.Record) []judge.Entry {
		outcome = r.Apply(f, conviction.PasskeyUse{}, &k.policy, k.doneMs)
		return []judge.Entry{outcome.Credit, outcome.Later}
	})
	v := &outcome.Verdict
	if outcome.HasVerdict != (f.Claimed > 0) || *stored(k, v) != *v || v.Credited != outcome.Credit.Credited || v.Credited > v.Claimed {
		k.t.Fatalf("%+v gave %+v", f, outcome)
	}
	if outcome.HasVerdict {
		k.verdicts[f.Member] = append(k.verdicts[f.Member], *v)
	}
	if f.ReportsMissing && v.Kind != judge.InsufficientEvidence || judge.Explain(v) == "" || v.Confidence() < 0 || v.Confidence() > 1 {
		k.t.Fatalf("%+v gave %+v", f, v)
	}
}

// step changes a record, and checks that the entries are exactly the change.
func (k *tracker) step(member model.MemberID, change func(*judge.Record) []judge.Entry) {
	k.t.Helper()
	before := k.record(member)
	snapshot, after := codec.Encode(before), *before
	want := *before
	for _, entry := range change(&after) {
		if min(entry.Credited, entry.Forfeited, entry.Awarded) < 0 {
			k.t.Fatalf("entry %+v takes something back", entry)
		}
		want.Credited, want.Forfeited, want.Awarded = want.Credited+entry.Credited, want.Forfeited+entry.Forfeited, want.Awarded+entry.Awarded
	}
	if after.Credited != want.Credited || after.Forfeited != want.Forfeited || after.Awarded != want.Awarded ||
		after.JudgedHeld() < 0 || after.JudgedHeld() > after.Held() {
		k.t.Fatalf("record went from %+v to %+v", before, after)
	}
	if !slices.Equal(snapshot, codec.Encode(before)) {
		k.t.Fatalf("a step wrote through to a copy of the record")
	}
	k.records[member] = stored(k, &after)
}

// wantCredit checks a member's credit as a percentage of its claims.
func (k *tracker) wantCredit(member model.MemberID, least, most float64) {
	k.t.Helper()
	r := k.record(member)
	if percent := 100 * (float64(r.Credited) / float64(r.Claimed)); !(percent >= least && percent <= most) {
		k.t.Fatalf("member %d has %.2f%% credited, want %v to %v", member, percent, least, most)
	}
}

func (k *tracker) wantStanding(member model.MemberID, want judge.Standing) {
	k.t.Helper()
	if r := k.record(member); r.Standing != want {
		k.t.Fatalf("member %d is %s, want %s: %s %+v", member, r.Standing, want, r.Reason(&k.policy), r.Evidence(&k.policy))
	}
}

func (k *tracker) lastVerdict(member model.MemberID) *judge.Verdict {
	return &k.verdicts[member][len(k.verdicts[member])-1]
}
