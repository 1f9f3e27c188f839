// Package check judges a record against the promises in docs/promises.md.
// Every check also counts the cases that could have failed it, and one that
// had none fails, since it has shown nothing.
package check

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/blackbox/record"
)

// examplesMax is how many of a check's violations are described.
const examplesMax = 5

// Result is what one check found.
type Result struct {
	Name              string
	Cases, Violations int
	Examples          []string
}

// Passed reports whether the check had cases, and all were right.
func (r Result) Passed() bool { return r.Cases > 0 && r.Violations == 0 }

// expect counts a case. If it is not ok, describe says what happened.
func (r *Result) expect(ok bool, describe func() string) {
	r.Cases++
	if ok {
		return
	}
	r.Violations++
	if len(r.Examples) < examplesMax {
		r.Examples = append(r.Examples, describe())
	}
}

// run is a record with its faults, sorted by member.
type run struct {
	*record.Record
	faults     []record.Fault
	clockSlack time.Duration
	claims     map[int32][]record.Claim
	reads      map[int32][]record.Read
	pages      map[int32][]record.Page
	statements map[int32][]record.Statement
	// history has each member's verdicts by number, as they were first seen.
	history map[int32]map[int]peerObservation
}

type peerObservation struct {
	record.Verdict
	at record.Time
}

type check struct {
	name string
	run  func(*run, *Result)
}

var checks = []check{
	{"1 every claim is acknowledged in the end", (*run).allAcknowledged},
	{"1 totals equal what was acknowledged", (*run).exactTotals},
	{"1 no total is ahead of what was sent", (*run).neverAhead},
	{"1 a redirect leads to an answer", (*run).redirectsEnd},
	{"1 claimed follows within 5 s", (*run).fresh},
	{"1 snatches and scrapes are linearizable", (*run).linearizableSnatches},
	{"2 no verdict before its window is due", (*run).notBeforeDue},
	{"2 a window waits for reports or its deadline", (*run).waitsForReports},
	{"2 missing reports give insufficient evidence", (*run).insufficientWithoutReports},
	{"2 complete reports give other verdicts", (*run).sufficientWithReports},
	{"2 no honest member is guilty", (*run).honestNotGuilty},
	{"3 replay is identical and complete", (*run).identicalReplay},
	{"3 verdicts add up to the claims", (*run).verdictsAddUp},
	{"3 one verdict for a torrent and window", (*run).oneVerdictEach},
	{"4 totals never go backwards", (*run).totalsOnlyGrow},
	{"4 claimed is credited + held + forfeited", (*run).totalsBalance},
	{"4 verdicts never change or disappear", (*run).historyOnlyGrows},
	{"4 credit entries never change or disappear", (*run).entriesOnlyGrow},
	{"4 credit entries add up to the totals", (*run).entriesAddUp},
	{"4 the feed ends level with the ledger", (*run).feedEndsLevel},
	{"4 a ban or pardon is one entry", (*run).decidedOnce},
	{"4 a ban holds within 4 s, and stays", (*run).bansHold},
	{"4 a pardon holds at once, and stays", (*run).pardonsHold},
	{"5 a minority serves nothing", (*run).minorityServesNothing},
	{"5 a minority is unready within 2 s", (*run).minorityIsUnready},
	{"5 a running node answers within 10 s", (*run).answersInTime},
	{"5 a running node breaks no connection", (*run).keepsConnections},
	{"5 no final refusal or malformed answer", (*run).noSurprises},
	{"C an impossible speed makes a suspect", (*run).speedersSuspect},
}

// All runs every check that the run was set up for. clockSlack is how far the cluster's time may have been ahead of the clients'.
func All(r *record.Record, faults []record.Fault, clockSlack time.Duration) []Result {
	all := slices.Clone(checks)
	if r.HasAudits {
		all = append(all, auditChecks...)
	}
	if r.Switch.From != 0 {
		all = append(all, switchChecks...)
	}
	if r.HasEdits {
		all = append(all, editChecks...)
	}
	if r.HasSite {
		all = append(all, siteChecks...)
	}
	if len(sicknesses(faults)) > 0 {
		all = append(all, sicknessChecks...)
	}
	return newRun(r, faults, clockSlack).judge(all)
}

func newRun(r *record.Record, faults []record.Fault, clockSlack time.Duration) *run {
	return &run{Record: r, faults: faults, clockSlack: clockSlack,
		claims:     groupBy(r.Claims, func(c record.Claim) int32 { return c.Member }),
		reads:      groupBy(r.Reads, func(r record.Read) int32 { return r.Member }),
		pages:      groupBy(r.Pages, func(p record.Page) int32 { return p.Member }),
		statements: groupBy(r.Statements, func(s record.Statement) int32 { return s.Member }),
		history:    firstPeerObservations(r.Pages),
	}
}

func (x *run) judge(checks []check) []Result {
	results := make([]Result, len(checks))
	var checking sync.WaitGroup
	for i, check := range checks {
		results[i].Name = check.name
		checking.Go(func() { check.run(x, &results[i]) })
	}
	checking.Wait()
	return results
}

func firstPeerObservations(pages []record.Page) map[int32]map[int]peerObservation {
	history := map[int32]map[int]peerObservation{}
	for _, page := range pages {
		for _, verdict := range page.Verdicts {
			if history[page.Member] == nil {
				history[page.Member] = map[int]peerObservation{}
			}
			if first, ok := history[page.Member][verdict.N]; !ok || page.To < first.at {
				history[page.Member][verdict.N] = peerObservation{verdict, page.To}
			}
		}
	}
	return history
}

func groupBy[T any, K comparable](items []T, key func(T) K) map[K][]T {
	groups := map[K][]T{}
	for _, item := range items {
		groups[key(item)] = append(groups[key(item)], item)
	}
	return groups
}

// sweep visits each of later, after passing each of earlier whose time is before its own.
func sweep[E, L any](earlier []E, earlierTime func(E) record.Time, pass func(E), later []L, laterTime func(L) record.Time, visit func(L)) {
	earlier = sortedBy(earlier, earlierTime)
	for _, item := range sortedBy(later, laterTime) {
		for ; len(earlier) > 0 && earlierTime(earlier[0]) < laterTime(item); earlier = earlier[1:] {
			pass(earlier[0])
		}
		visit(item)
	}
}

func sortedBy[T any](items []T, at func(T) record.Time) []T {
	items = slices.Clone(items)
	slices.SortFunc(items, func(a, b T) int { return cmp.Compare(at(a), at(b)) })
	return items
}

func describeRead(r record.Read) string {
	return fmt.Sprintf("member %d through node %d from %v to %v (source %d): %+v", r.Member, r.Node, r.From, r.To, r.Source, r.Totals)
}
