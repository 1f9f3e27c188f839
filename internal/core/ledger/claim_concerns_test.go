package ledger

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/storage"
)

func (f *fixture) wantConcerns(want ...ConcernKind) {
	f.Helper()
	var got []ConcernKind
	for _, concern := range call(f, ReadConcerns, 1) {
		got = append(got, concern.Kind)
	}
	if !slices.Equal(got, want) {
		f.Fatalf("the concerns are %v, want %v", got, want)
	}
}

func (f *fixture) sendGoodPiece() {
	finding := f.finding(1, 0, 0)
	finding.Hosts = []evidence.HostObservation{{Host: 1, Verified: mebibyte}}
	f.deliverFinding(finding)
}

// Two machines have asked it for a piece in vain, and all its claims rest on free downloads by accounts like itself.
func TestARingWithoutDataIsShownToStaffUntilItSendsAPiece(t *testing.T) {
	f := start(t)
	for _, host := range []model.HostID{1, 2} {
		for range 25 {
			finding := f.finding(1, 8*mebibyte, 0)
			finding.Explained, finding.Hold, finding.Takers = finding.Claimed, evidence.HoldUnproved, []evidence.Part{{Member: 2, Bytes: mebibyte}}
			f.deliverFinding(finding)
		}
		f.wantConcerns()
		finding := f.finding(1, 0, 0)
		finding.Trials = []evidence.Trial{{Kind: model.AuditPossession, Member: 1, Host: host, Shown: true}}
		f.deliverFinding(finding)
	}
	f.wantConcerns(ConcernUnprovedCircle)
	f.wantCase(judge.Good, ruling.ReferralNone)
	concern, account := call(f, ReadConcerns, 1)[0], call(f, GetMember, 1)
	if concern.Amount != 400*mebibyte || !slices.Equal(concern.Others, []model.MemberID{2}) || account.Awarded != 0 {
		t.Errorf("it has %+v, and is awarded %d", concern, account.Awarded)
	}
	f.sendGoodPiece()
	f.wantConcerns()
	f.checkHistory()
}

// A fifth of its claims is backed, so it has data. Its twin is an honest member with a blocklist and outside peers.
func TestASuspectThatAnswersNoWitnessIsShownToStaffUntilItIsCleared(t *testing.T) {
	const claims = 30
	for name, end := range map[string]func(*fixture){
		"by a piece": (*fixture).sendGoodPiece,
		"by downloads": func(f *fixture) {
			finding := f.finding(1, 0, 0)
			finding.Released = claims * 8 * mebibyte
			f.deliverFinding(finding)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t)
			f.claim(1, 2*claims*mebibyte, 2*claims*mebibyte)
			for range claims {
				f.claim(1, 8*mebibyte, 0)
			}
			for _, host := range []model.HostID{1, 1, 2} {
				f.wantConcerns()
				finding := f.finding(1, 0, 0)
				finding.Trials = []evidence.Trial{{Kind: model.AuditPossession, Member: 1, Host: host, Shown: true}}
				f.deliverFinding(finding)
			}
			f.wantConcerns(ConcernUncheckedClaims)
			f.wantCase(judge.Suspect, ruling.ReferralNone)
			end(f)
			f.wantConcerns()
			f.checkHistory()
		})
	}
}

// tryAlike delivers trials that were dialled by uTP, from so many hosts in turn.
func (f *fixture) tryAlike(hosts uint64, edit func(*evidence.Trial)) {
	for range 60 {
		number := call(f, NumberTrials, NumberRequest{ID: f.seq, Members: MemberIDs{1}, Key: [16]byte{byte(f.seq)}})[0]
		finding := f.finding(1, 0, 0)
		finding.Trials = []evidence.Trial{{
			Kind: model.AuditTrial, Member: 1, Host: model.HostID(1 + number%hosts), TakeBytes: 4096, Claimed: 4096,
			Period:      model.Period{FromMs: f.NowMs, ToMs: f.NowMs},
			TrialResult: evidence.TrialResult{Number: number, Passkey: 1, Dialled: true, Concealed: true},
		}}
		finding.InfoHash = model.InfoHash{1}
		edit(&finding.Trials[0])
		f.deliverFinding(finding)
	}
}

func TestClaimsThatEvadeTheBetsGoToStaffAndConvictNobody(t *testing.T) {
	split, late := func(t *evidence.Trial) { t.Later = 8192 }, func(t *evidence.Trial) { t.Trailing = 8192 }
	hasty := func(t *evidence.Trial) { t.Hasty, t.Claimed, t.Later = true, 32, 64*mebibyte }
	unasked := func(t *evidence.Trial) { t.End, t.Claimed = evidence.TrialDiscarded, mebibyte }
	for name, c := range map[string]struct {
		edit             func(*evidence.Trial)
		hosts            uint64
		suspect, hasData bool
		referral         ruling.Referral
		concerns         []ConcernKind
	}{
		"split":                      {edit: split, hosts: 6, hasData: true, referral: ruling.ReferralSplitClaims},
		"split, says a pair":         {edit: split, hosts: 2, hasData: true},
		"late":                       {edit: late, hosts: 6, hasData: true, suspect: true, concerns: []ConcernKind{ConcernLateClaims}},
		"late, and all else backed":  {edit: late, hosts: 6, hasData: true},
		"hasty":                      {edit: hasty, hosts: 3, hasData: true, suspect: true, referral: ruling.ReferralHastyClaims},
		"hasty, and all else backed": {edit: hasty, hosts: 3, hasData: true},
		"a faker":                    {edit: unasked, hosts: 3, suspect: true, concerns: []ConcernKind{ConcernNoData}},
		"a faker, says a pair":       {edit: unasked, hosts: 2, suspect: true},
		"outside peers":              {edit: unasked, hosts: 6, hasData: true, suspect: true},
		"beside leechers":            {edit: func(t *evidence.Trial) { unasked(t); t.Disturbed = true }, hosts: 6, suspect: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t)
			f.announceFrom(homeEndpoint)
			if c.hasData {
				f.sendGoodPiece()
			}
			for i := 0; i < 30 && c.suspect; i++ {
				f.claim(1, 8*mebibyte, 0)
			}
			f.tryAlike(c.hosts, c.edit)
			f.claim(1, mebibyte, mebibyte)
			standing := judge.Good
			if c.suspect || c.referral != ruling.ReferralNone {
				standing = judge.Suspect
			}
			f.wantCase(standing, c.referral)
			f.wantConcerns(c.concerns...)
			if standing == judge.Suspect {
				call(f, Decide, Decision{ID: 1, Member: 1, Kind: StepDismissal, Actor: "ada"})
				f.wantCase(judge.Good, ruling.ReferralNone)
				f.wantConcerns()
			}
			f.checkHistory()
		})
	}
}

func TestAMemberThatStorageAuditsNeverReachCountsAsAskedInVain(t *testing.T) {
	f := start(t)
	unanswered := func() bool { return call(f, Priors, MemberIDs{1})[0].Unanswered }
	for i := range uint64(24) {
		if i <= 4 && unanswered() {
			t.Fatalf("it does after %d intervals", i)
		}
		f.NowMs += windowMs / 2
		plan := DrawPlan{Key: [2]uint64{1, 1 + i}, Witnessed: true}
		silences := DrawReports{Host: 1}
		for _, d := range call(f, ReadDueDraws, DueDrawsRequest{NowMs: f.NowMs, Limit: 8}).Draws {
			plan.Tries = append(plan.Tries, PlannedTry{ID: d.ID, DueAtMs: d.DueAtMs, DrawTry: DrawTry{Assignment: 1 + i, Host: 1}})
			silences.Reports = append(silences.Reports, storage.Report{Member: 1, Draw: d.ID, Assignment: 1 + i, Result: storage.NoAnswer})
		}
		call(f, PlanDraws, plan)
		call(f, ReportDraws, silences)
		f.NowMs -= windowMs / 2
		f.deliver(outbox.Batch{Usage: []outbox.Usage{{Member: 1, InfoHash: model.InfoHash{1}, SeededMs: windowMs}}})
	}
	if !unanswered() {
		t.Fatal("it still has the benefit of the doubt")
	}
	if f.sendGoodPiece(); unanswered() {
		t.Error("a good piece does not end that")
	}
}
