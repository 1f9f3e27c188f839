package api_test

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/longtest"
	"github.com/lanternhold/lanternhold/internal/offline/backtest"
	"github.com/lanternhold/lanternhold/internal/replay"
)

// The steps share one simulated community, and each leaves it changed for the next.
func TestStaffWork(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	community, _ := apitest.StartWithCheats(t)
	for _, step := range []struct {
		name string
		run  func(site)
	}{
		{"cases are ranked and add up", checkCases}, {"an export hides witnesses", checkExport}, {"a ban and an appeal", checkAppeal},
		{"a spike pauses convictions and bans", checkSpike}, {"revocation", checkRevocation}, {"replay", checkReplay},
		{"replay notices findings that no window gave", checkForgedFindings},
	} {
		t.Run(step.name, func(t *testing.T) { step.run(site{community, t}) })
	}
}

func (s site) convicted() (members []api.MemberRef) {
	for _, member := range call(s, api.ListMembers, api.Listing{}).Members {
		if ref := (api.MemberRef{ID: member.ID}); call(s, api.GetMember, ref).Standing == judge.Convicted {
			members = append(members, ref)
		}
	}
	return members
}

func (s site) refused(member api.MemberRef) bool {
	// A member that reached the bar may have been given a new passkey.
	current, err := s.Engine.Directory().Member(member.ID)
	if err == nil {
		_, err = s.Engine.Directory().MemberOf(current.Passkey)
	}
	return errors.Is(err, directory.ErrDisabled)
}

func (s site) round() {
	s.Helper()
	if err := s.Service.Round(); err != nil {
		s.Fatal(err)
	}
}

func checkCases(s site) {
	list, stats := call(s, api.ListCases, api.CaseListing{}), call(s, api.GetStats, api.None{})
	members := 0
	for i, c := range list.Cases {
		members += len(c.Members)
		if c.Reason == "" || (i > 0 && c.Withheld > list.Cases[i-1].Withheld) {
			s.Errorf("case %d is %+v", i, c)
		}
	}
	ring := slices.IndexFunc(list.Cases, func(c api.Case) bool { return len(c.Members) > 2 })
	if int64(members) != stats.Suspects+stats.Convicted || ring < 0 {
		s.Fatalf("cases %+v, stats %+v", list, stats)
	}
	file := call(s, api.GetCase, api.MemberRef{ID: list.Cases[ring].Members[1]})
	if file.ID != list.Cases[ring].ID || len(file.Standings) != len(file.Members) || len(file.Swarms[0].Members) < 2 {
		s.Errorf("got %+v", file)
	}
	swarm := call(s, api.GetSwarm, api.SwarmRequest{TorrentRef: api.TorrentRef{InfoHash: file.Swarms[0].InfoHash}})
	var gap int64
	for _, w := range swarm.Windows {
		gap += w.Uploaded - w.Downloaded
	}
	// Cheats of other cases may be in the same swarm, and further from backed.
	least := call(s, api.GetMember, api.MemberRef{ID: swarm.Members[0].Member})
	for _, member := range file.Swarms[0].Members {
		if !slices.ContainsFunc(swarm.Members, func(m api.SwarmMember) bool { return m.Member == member && m.Backed < m.Uploaded }) {
			s.Errorf("the swarm's books do not show member %d's held bytes", member)
		}
	}
	if gap <= 0 || least.Standing == judge.Good {
		s.Errorf("the ring's swarm has a gap of %d, and its least backed member is %+v", gap, swarm.Members[0])
	}
}

func checkExport(s site) {
	member := s.convicted()[0]
	evidence, export := call(s, api.GetEvidence, member), call(s, api.ExportMember, api.MemberListing{MemberRef: member})
	if len(evidence.Claims) == 0 || !slices.ContainsFunc(evidence.Tests, func(t api.Test) bool { return t.Adverse && t.Host != 0 }) {
		s.Errorf("a conviction shows no deciding claim or audit: %+v", evidence)
	}
	if export.Claimed != evidence.Claimed || !slices.ContainsFunc(export.Entries, func(e api.ExportedEntry) bool { return e.Cause == "conviction" }) {
		s.Errorf("the export lacks the totals or the conviction: %+v", export)
	}
	var small, large int
	for _, member := range s.convicted() {
		_, text := s.send(apitest.Token, fmt.Sprintf("GET /v1/members/%d/export", member.ID), "")
		for _, telltale := range []string{`"verified"`, `"witness"`, `"machine"`, `"score"`, `"n"`, `verdict"`, `verdicts"`, `"release"`, `"convicted_at"`} {
			if strings.Contains(text, telltale) {
				s.Errorf("the export has %s", telltale)
			}
		}
		_, rows, _ := strings.Cut(text, `"claims"`)
		if rows, _, _ = strings.Cut(rows, `"entries"`); strings.Contains(rows, `"credited":`) || strings.Contains(rows, "forfeited") {
			s.Errorf("the export tells one window's credit: %.200s", rows)
		}
		export := call(s, api.ExportMember, api.MemberListing{MemberRef: member})
		if e := export.Entries; len(e) > 1 || len(e) == 1 && e[0] != (api.ExportedEntry{AtMs: e[0].AtMs, Cause: "conviction"}) {
			s.Errorf("the entries tell more than the day of one conviction: %+v", e)
		}
		claims, largeBefore := export.Claims, large
		for _, v := range call(s, api.Verdicts, api.MemberListing{MemberRef: member}).Verdicts {
			shown := slices.ContainsFunc(claims, func(c api.ExportedClaim) bool { return c.InfoHash == v.InfoHash && c.WindowStartMs == v.WindowStartMs })
			if v.Claimed < 2<<20 {
				small++
			} else {
				large++
			}
			if shown != (v.Claimed >= 2<<20) {
				s.Errorf("a claim of %d bytes is exported: %v", v.Claimed, shown)
			}
		}
		if len(claims) != large-largeBefore {
			s.Errorf("the export has %d rows for %d large claims", len(claims), large-largeBefore)
		}
	}
	if small == 0 || large == 0 {
		s.Errorf("the convicted have %d claims of an audit's size and %d larger ones", small, large)
	}
}

func checkAppeal(s site) {
	member := s.convicted()[0]
	s.round()
	if s.refused(member) {
		s.Fatal("a member was banned without approval")
	}
	verdicts := call(s, api.Verdicts, api.MemberListing{MemberRef: member}).Verdicts
	banned := call(s, api.Ban, api.BanDecision{Decision: api.Decision{MemberRef: member, Reason: "confirmed"}})
	if !banned.Banned || !s.refused(member) {
		s.Errorf("got %+v", banned)
	}
	pardoned := call(s, api.Pardon, api.Decision{MemberRef: member, Reason: "appeal upheld"})
	if pardoned.Standing != judge.Good || s.refused(member) || pardoned.Awarded <= banned.Awarded || pardoned.Forfeited != banned.Forfeited {
		s.Errorf("got %+v", pardoned)
	}
	after := call(s, api.Verdicts, api.MemberListing{MemberRef: member}).Verdicts
	if !slices.EqualFunc(verdicts, after, func(a, b api.Verdict) bool {
		return a.Verdict == b.Verdict && a.Credited == b.Credited && a.Reason == b.Reason
	}) {
		s.Error("a pardon changed final verdicts")
	}
	var awarded int64
	entries := call(s, api.Entries, api.EntryListing{MemberRef: member}).Entries
	for _, entry := range entries {
		awarded += entry.Awarded
	}
	if last := entries[len(entries)-1]; awarded != pardoned.Awarded || last.Actor != "operator" || last.Reason != "appeal upheld" {
		s.Errorf("the entries add up to %d of %d, and end with %+v", awarded, pardoned.Awarded, last)
	}
}

func checkSpike(s site) {
	member := s.convicted()[0]
	call(s, api.ChangePolicy, api.PolicyChange{SpikeConvictions: new(int64(2)), AutomaticBans: new(true)})
	s.round()
	if !call(s, api.GetRules, api.None{}).ConvictionsPaused || s.refused(member) {
		s.Fatal("the spike did not stop convictions and automatic bans")
	}
	s.want("GET /v1/audit-log?last=1", "", 200, `"actor":"cluster","action":"rules.pause"`)
	for _, group := range backtest.Layout.MemberGroups() {
		stats, err := ledger.ReadStats.Call(s.Engine.Caller(), group, &ledger.StatsRequest{})
		if err != nil || stats.PolicyRevision != s.Engine.Directory().Policy().Revision {
			s.Errorf("%s was not told of the pause at once: %v", group, err)
		}
	}
	call(s, api.PauseConvictions, api.Pause{Paused: false})
	s.round()
	if call(s, api.GetRules, api.None{}).ConvictionsPaused || !s.refused(member) {
		s.Error("after resuming, the old spike tripped the switch again or the ban did not follow")
	}
}

// Rounds are 10 s apart here, so only the poll between them can trip the switch in time.
func TestASpikeIsSeenBetweenRounds(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	community, _ := apitest.StartWithCheats(t)
	call(site{community, t}, api.ChangePolicy, api.PolicyChange{SpikeConvictions: new(int64(2))})
	synctest.Test(t, func(t *testing.T) {
		go community.Service.Run(t.Context())
		time.Sleep(time.Second / 4)
		synctest.Wait()
		if !community.Engine.Directory().Policy().ConvictionsPaused {
			t.Error("convictions are not paused")
		}
	})
}

// lateSpike is a cluster whose convictions all fall just as the convicted are listed.
type lateSpike struct {
	api.Cluster
	fallen atomic.Bool
}

func (c *lateSpike) Query(group fsm.Group, query []byte) ([]byte, error) {
	noneRecent := ledger.ReadStats.Encode(&ledger.StatsRequest{SinceMs: math.MaxInt64})
	switch listing := ledger.ListMembers.Encode(&ledger.ListRequest{}); {
	case query[0] == listing[0]:
		c.fallen.Store(true)
	case query[0] == noneRecent[0] && !c.fallen.Load():
		query = noneRecent
	}
	return c.Cluster.Query(group, query)
}

func TestASpikeDuringARoundBansNobody(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	community, _ := apitest.StartWithCheats(t)
	s := site{community, t}
	call(s, api.ChangePolicy, api.PolicyChange{SpikeConvictions: new(int64(2)), AutomaticBans: new(true)})
	s.Service.Cluster = &lateSpike{Cluster: s.Service.Cluster}
	s.round()
	standings := s.Engine.Directory().Standings()
	maps.DeleteFunc(standings, func(_ model.MemberID, standing directory.Standing) bool { return !standing.Banned })
	if banned, paused := len(standings), s.Engine.Directory().Policy().ConvictionsPaused; banned > 0 || !paused {
		t.Errorf("%d members are banned, and paused is %t", banned, paused)
	}
}

func checkRevocation(s site) {
	before, undone := s.convicted(), 0
	var paid, forfeited int64
	for _, member := range before {
		forfeited += call(s, api.GetMember, member).Forfeited
	}
	for _, m := range call(s, api.ListHosts, api.None{}).Hosts {
		ref := api.HostRef{ID: m.ID}
		undone += call(s, api.PreviewRevocation, ref).ConvictionsUndone
		paid += call(s, api.RevokeHost, api.HostRevocation{HostRef: ref, Reason: "stolen"}).Awarded
		s.VoidRevoked(s)
	}
	s.round()
	if left := s.convicted(); undone != len(before) || len(left) > 0 || slices.ContainsFunc(before, s.refused) {
		s.Errorf("of %d convictions the previews undid %d, and with no witness left these stand: %v", len(before), undone, left)
	}
	// These members invented nine tenths of their claims or more.
	if paid > forfeited/10 {
		s.Errorf("lifting the convictions paid %d of %d forfeited bytes", paid, forfeited)
	}
}

func checkReplay(s site) {
	run := replay.Run{Client: s.Client}
	err := run.All(s.Context())
	if got, stats := run.Report(), call(s, api.GetStats, api.None{}); err != nil || got.Differences+got.Expired > 0 ||
		got.Windows != stats.FinalizedWindows || got.Verdicts != int64(stats.Verdicts) {
		s.Errorf("replayed %+v of %d windows and %d verdicts: %v", got, stats.FinalizedWindows, stats.Verdicts, err)
	}
	for id := range model.MemberID(20) {
		member := api.MemberRef{ID: id + 1}
		if got := call(s, api.ReplayMember, member); got.Differences+got.Expired > 0 || got.Verdicts != int64(call(s, api.GetMember, member).Verdicts) {
			s.Errorf("member %d: %+v", member.ID, got)
		}
	}
}

// Each of these steps follows from its own inputs, so only its window can show it up.
func checkForgedFindings(s site) {
	member := call(s, api.ListCases, api.CaseListing{}).Cases[0].Members[0]
	group := backtest.Layout.MemberGroup(member)
	history, err := ledger.History.Call(s.Engine.Caller(), group, &ledger.HistoryRequest{Member: member})
	if err != nil {
		s.Fatal(err)
	}
	repeated := history.Steps[slices.IndexFunc(history.Steps, func(p ledger.StoredStep) bool { return p.Outcome.HasVerdict })].Finding
	altered, unrecorded := repeated, repeated
	altered.Claimed++
	unrecorded.WindowStartMs--
	batch := outbox.Batch{Source: fsm.Directory, Seq: 1, Findings: []evidence.Finding{repeated, altered, unrecorded}}
	if _, err := ledger.Deliver.Call(s.Engine.Caller(), group, &batch); err != nil {
		s.Fatal(err)
	}
	run := replay.Run{Client: s.Client}
	err = run.All(s.Context())
	got := run.Report()
	if details := fmt.Sprint(got.Details); err != nil || got.Differences != 3 || got.Expired != 0 || !strings.Contains(details, "has not expired") ||
		!strings.Contains(details, "already judged") || !strings.Contains(details, "not one that its window gives") {
		s.Errorf("got %+v, %v", got, err)
	}
	if got := call(s, api.ReplayMember, api.MemberRef{ID: member}); got.Expired != 0 || !strings.Contains(fmt.Sprint(got.Details), "has not expired") {
		s.Errorf("the member's own replay gave %+v", got)
	}
}

func TestAnExportSaysWhatBecameOfEachClaim(t *testing.T) {
	s := start(t)
	want := func(outcomes ...string) {
		t.Helper()
		claims := call(s, api.ExportMember, api.MemberListing{MemberRef: api.MemberRef{ID: 1}}).Claims
		if !slices.EqualFunc(claims, outcomes, func(c api.ExportedClaim, outcome string) bool { return c.Outcome == outcome }) {
			t.Errorf("got %+v, want %v", claims, outcomes)
		}
	}
	for window := range int64(2) {
		s.Deliver(t, outbox.Usage{Member: 1}, evidence.Finding{InfoHash: hash, WindowStartMs: window, Claimed: 1 << 30, Weighted: 1 << 30})
	}
	want("withheld", "withheld")
	s.Deliver(t, outbox.Usage{Member: 1}, evidence.Finding{InfoHash: hash, WindowStartMs: 2, Released: 1 << 30})
	want("credited", "withheld")
	s.want("POST /v1/members/1/pardon", `{"reason":"r"}`, 200, "")
	want("credited", "pardoned")
}
