// Package v2 is version 2 of the scorer: a pure function from one sealed window to one
// finding for each member. Its stages are packages with their own inputs and outputs:
//
//  1. downloads decides which reported downloads back uploads, and which only excuse a gap.
//  2. witness decides what witnesses' reports back, and compares them with the claims.
//  3. balance compares the claims with the downloads, and uplink with a plausible speed.
//  4. posterior combines those three checks with each member's belief.
//  5. payment shares the backing out, the likeliest bytes first.
//
// This package keeps the totals between them. An upload and its download are reported at
// different times, so claims are gathered in an accounting period, which closes once few
// transfers straddle its end. A closed period that holds bytes is scored again at growing
// intervals, because downloads come late and the members' records grow.
//
// Invariants, whatever the inputs:
//
//   - A member's findings claim exactly its uploads, and never back more than that.
//   - Apart from convicted members, whom the judge pays nothing, all findings together back
//     at most balance.Slack times the downloads of stage 1, plus the assigned takes of stage 2.
//   - From level 3, a byte of backing is given to one period only, with its downloader and its terms.
//   - The result has the same bits on every CPU: see package exact.
package v2

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/bymember"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/downloads"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/witness"
)

// scorer is the work on one window.
type scorer struct {
	*state
	in     *evidence.Inputs
	stages stages
	size   int64
	// stepMs is the longer of the window and the interval, in which ages are counted.
	stepMs int64

	// members is the result of Members, and findings and priors are in its order. A prior is
	// nil if the member's record could not be fetched.
	members  []model.MemberID
	places   bymember.Places
	findings []evidence.Finding
	priors   []*evidence.Prior
	// uploaders finds the open accounts, from when the window's uploads are entered until that period closes.
	uploaders bymember.Finder[account, *account]
	// spendable is funds, with the downloads that later windows will enter.
	spendable float64
	// reported is the window's downloads, and those after it.
	reported downloads.Output
	// deferred is the open period's deferredGap.
	deferred float64
	// lacked caches a sum for lackedByOthers.
	lacked   *int64
	baseline evidence.Baseline
	sample   witness.Sample

	pause   func()
	lookups int
	// These are what doubtsUnaskedUploaders and isProvedCrowd say once this window is read.
	doubtsUnasked, provedCrowd bool
}

// Scorer scores one window after another, and keeps only memory between them. Its zero value is ready.
type Scorer struct {
	// Pause, if set, is called every so often during a large window.
	Pause func()
	// LendsFindings saves a copy of each result's findings, which then last only until the next window.
	LendsFindings bool

	findings []evidence.Finding
	priors   []*evidence.Prior
	state    state
	pool     codec.Pool
	coder    codec.Coder
}

// Members is that of a new Scorer.
func Members(in *evidence.Inputs) []model.MemberID { return new(Scorer).Members(in) }

// Window is that of a new Scorer.
func Window(in *evidence.Inputs) (evidence.Result, error) { return new(Scorer).Window(in) }

// Window scores one sealed window. It fails only for a ScorerState that no scorer wrote.
func (k *Scorer) Window(in *evidence.Inputs) (evidence.Result, error) {
	st, err := k.decodeState(in)
	defer func() { k.state = state{} }() // a storm's is large
	if err != nil {
		return evidence.Result{}, fmt.Errorf("scorer state of torrent %s: %w", in.InfoHash, err)
	}
	s := k.begin(in, st)
	due := st.due(in.Window)

	s.notePardons()
	windowEvents := s.enterEvents()
	s.reported = windowEvents.Output
	s.followFreeCopies(windowEvents)
	s.stages.notePieces(s)
	s.followStorm()
	s.pause()
	for _, i := range due {
		s.revisit(&s.closed[i])
	}
	s.scoreOpen(windowEvents)
	matches := s.matchUnreported()
	s.forget()
	s.pause()
	result := s.result(k.LendsFindings)
	result.Matches = matches
	return result, nil
}

// Members returns, in rising order, the members whose priors Window reads. It needs only
// Window, Claims, Later, Observations, Trials, Asked and ScorerState.
func (k *Scorer) Members(in *evidence.Inputs) []model.MemberID {
	st, err := k.decodeState(in)
	if err != nil {
		return nil // Window reports it
	}
	return st.members(in)
}

func (s *state) members(in *evidence.Inputs) []model.MemberID {
	members := s.open.members(make([]model.MemberID, 0, len(in.Claims)+len(in.Later)+len(in.Observations)+len(s.open.accounts)+2*len(s.downloads.Active)))
	for i := range in.Claims {
		if c := &in.Claims[i]; c.Uploaded > 0 || c.Downloaded > 0 {
			members = append(members, c.Member)
		}
	}
	for i := range in.Later {
		if c := &in.Later[i]; c.Downloaded > 0 {
			members = append(members, c.Member)
		}
	}
	for i := range in.Observations {
		members = append(members, in.Observations[i].Member)
	}
	for i := range in.Trials {
		members = append(members, in.Trials[i].Member)
	}
	for i := range s.downloads.Active {
		if d := &s.downloads.Active[i]; d.Backing > 0 {
			members = append(members, d.Member)
		}
	}
	for _, i := range s.due(in.Window) {
		members = s.closed[i].members(members)
		for _, src := range s.closed[i].sources {
			members = append(members, src.Member)
		}
		members = s.closed[i].lots.Members(members)
	}
	members = s.freeCopies.appendDue(members, in.Window.ToMs)
	members = s.open.lots.Members(s.stock.fresh.Members(append(members, in.Asked...)))
	for i := range s.history {
		for _, lot := range s.history[i].Spares {
			if lot.Free > 0 {
				members = append(members, lot.Member)
			}
		}
	}
	return bymember.Sorted(slices.DeleteFunc(members, func(member model.MemberID) bool { return member == 0 }))
}

// due lists the closed periods that a window scores again.
func (s *state) due(window model.Period) (due []int) {
	for i := range s.closed {
		if s.closed[i].revisitAtMs <= window.ToMs {
			due = append(due, i)
		}
	}
	return due
}

func (k *Scorer) begin(in *evidence.Inputs, st *state) *scorer {
	s := &scorer{state: st, in: in, size: downloads.Size(in), stepMs: max(1, in.Policy.WindowMs, in.Policy.IntervalMs), members: st.members(in)}
	s.stages, s.level4 = stagesOf(&in.Policy), in.Policy.Follows(model.RivalsHeard)
	s.recorded = in.Policy.Follows(model.ProofRecords)
	s.places = bymember.NewPlaces(s.members)
	s.findings, s.priors = zeroed(k.findings, len(s.members)), zeroed(k.priors, len(s.members))
	if s.pause = k.Pause; s.pause == nil {
		s.pause = func() {}
	}
	if len(s.members) <= keptMembersMax {
		k.findings, k.priors = s.findings, s.priors
	} else {
		k.findings, k.priors = nil, nil
	}
	for i := range in.Priors {
		if at, listed := s.place(in.Priors[i].Member); listed {
			s.priors[at] = &in.Priors[i]
		}
	}
	return s
}

// zeroed returns so many zero items, in used memory if that is enough.
func zeroed[T any](used []T, n int) []T {
	if n > cap(used) {
		return make([]T, n)
	}
	clear(used[:n])
	return used[:n]
}

// keptMembersMax bounds the memory that a Scorer keeps, to about 2 MiB. A larger window's findings are not copied.
const keptMembersMax = 4096

// place finds one of Members. Every long loop comes here, so it is also where the scorer pauses.
func (s *scorer) place(member model.MemberID) (i int, listed bool) {
	const pauseEvery = 64
	if s.lookups++; s.lookups%pauseEvery == 0 {
		s.pause()
	}
	i = s.places.Index(member)
	return i, i >= 0
}

// finding returns that of one of Members.
func (s *scorer) finding(member model.MemberID) *evidence.Finding {
	if i, listed := s.place(member); listed {
		return &s.findings[i]
	}
	return new(evidence.Finding) // only a damaged state names another
}

// prior returns a neutral one, and false, if the member's record could not be fetched.
func (s *scorer) prior(member model.MemberID) (_ *evidence.Prior, known bool) {
	if i, listed := s.place(member); listed && s.priors[i] != nil {
		return s.priors[i], true
	}
	return &evidence.Prior{Member: member}, false
}

// hostOf finds or adds a host's observation in a finding.
func hostOf(f *evidence.Finding, host model.HostID) *evidence.HostObservation {
	i, found := slices.BinarySearchFunc(f.Hosts, host, func(h evidence.HostObservation, host model.HostID) int { return cmp.Compare(h.Host, host) })
	if !found {
		f.Hosts = slices.Insert(f.Hosts, i, evidence.HostObservation{Host: host})
	}
	return &f.Hosts[i]
}

func (s *scorer) result(lendsFindings bool) evidence.Result {
	room := make([]byte, 0, len(s.in.ScorerState)*9/8)
	result := evidence.Result{ScorerState: codec.Append(room, s.state)}
	if s.baseline != (evidence.Baseline{}) {
		result.BaselineBytesPerSec = exact.Amount(exact.Exp(s.baseline.LogRate.Float()))
	}
	kept := s.findings[:0]
	for i := range s.findings {
		if f := &s.findings[i]; saysAnything(f) {
			f.Version, f.Member, f.InfoHash, f.WindowStartMs = evidence.Version2, s.members[i], s.in.InfoHash, s.in.Window.FromMs
			if kept = kept[:len(kept)+1]; len(kept) <= i {
				kept[len(kept)-1] = *f
			}
		}
	}
	if len(kept) > 0 && (lendsFindings || len(s.members) > keptMembersMax) {
		result.Findings = kept
	} else {
		result.Findings = append(result.Findings, kept...)
	}
	for i := range s.closed {
		if atMs := s.closed[i].revisitAtMs; i == 0 || atMs < result.RevisitAtMs {
			result.RevisitAtMs = atMs
		}
	}
	if s.open.storm != nil || s.open.rivalry.waits { // a later window ends the wait, even if nobody claims anything
		nextMs := s.in.Window.ToMs + s.stepMs
		result.RevisitAtMs = min(nextMs, cmp.Or(result.RevisitAtMs, nextMs))
	}
	result.RevisitAtMs = s.freeCopies.nextDueMs(result.RevisitAtMs)
	return result
}

func saysAnything(f *evidence.Finding) bool {
	return f.Claimed > 0 || f.Released > 0 || f.Excused != 0 || f.Explained != 0 || f.ExcusedParts != evidence.ExcusedParts{} || f.BeliefUpdate != evidence.BeliefUpdate{} ||
		f.FreeBytes != evidence.FreeBytes{} || len(f.Partners)+len(f.Hosts)+len(f.Trials) > 0
}

// signed rounds bytes of either sign toward zero, the same way on every CPU.
func signed(bytes float64) int64 { return exact.Amount(bytes) - exact.Amount(-bytes) }
