package ledger

import (
	"encoding/binary"
	"math"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/fsm/fsmtest"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

const (
	windowMs = 60_000
	mebibyte = 1 << 20
)

var (
	layout = fsm.Layout{TorrentShards: 1, MemberShards: 1}
	group  = layout.MemberGroups()[0]
	source = layout.TorrentGroups()[0]
)

type fixture struct {
	*testing.T
	*fsmtest.Twins
	policy model.Policy
	seq    uint64
	trials map[model.MemberID]uint64
	byTCP  bool // witnesses dial
}

func start(t *testing.T) *fixture { return startWith(t, model.DefaultPolicy(windowMs, windowMs)) }

func startWith(t *testing.T, policy model.Policy) *fixture {
	return &fixture{
		T: t, policy: policy, trials: map[model.MemberID]uint64{},
		Twins: fsmtest.New(func(a fsm.Archive) fsm.StateMachine { return New(group, layout, policy, a) }),
	}
}

// atEachLevel runs a test under each version of the judge.
func atEachLevel(t *testing.T, test func(*testing.T, *fixture)) {
	t.Run("level 1", func(t *testing.T) { test(t, startWith(t, model.FirstLevelPolicy(windowMs, windowMs))) })
	t.Run("level 2", func(t *testing.T) { test(t, start(t)) })
}

func call[Req, Resp any](f *fixture, op *fsm.Op[*Shard, Req, Resp], request Req) Resp {
	f.Helper()
	response, err := op.Call(f.Twins, group, &request)
	if err != nil {
		f.Fatal(err)
	}
	return response
}

func (f *fixture) deliver(batch outbox.Batch) {
	f.Helper()
	f.seq++
	f.NowMs += windowMs
	batch.Source, batch.Seq = source, f.seq
	if err := Prepare(f.Twins, group, &batch, false); err != nil {
		f.Fatal(err)
	}
	call(f, Deliver, batch)
}

// claim delivers a claim on a new torrent, and its finding.
func (f *fixture) claim(member model.MemberID, claimed, backed int64) {
	f.Helper()
	f.deliverFinding(f.finding(member, claimed, backed))
}

// finding is of the scorer that goes with the shard's level.
func (f *fixture) finding(member model.MemberID, claimed, backed int64) evidence.Finding {
	finding := evidence.Finding{Member: member, WindowStartMs: f.NowMs, Claimed: claimed, Weighted: 2 * claimed, Backed: backed}
	binary.BigEndian.PutUint64(finding.InfoHash[:], model.Mix(f.seq+1))
	if f.policy.Has(model.Level2) {
		finding.Version = evidence.Version2
	}
	return finding
}

func (f *fixture) deliverFinding(finding evidence.Finding) {
	f.Helper()
	f.deliver(outbox.Batch{
		Usage:    []outbox.Usage{{Member: finding.Member, InfoHash: finding.InfoHash, Uploaded: finding.Claimed, UpPercent: 200}},
		Findings: []evidence.Finding{finding},
	})
}

// failedSample is a closed audit of level 1, by machine 1 or 2.
func failedSample(trial int) []evidence.Sample {
	return []evidence.Sample{{
		Test: evidence.TestClosed, Adverse: true, Host: model.HostID(1 + trial%2), Shown: true, ShownPercent: 25,
		TakeLevel: 1, TakeLevels: 1, TakeStepBytes: mebibyte, Excess: 7 * mebibyte,
	}}
}

// convict has a member fail closed audits by the fewest machines that can convict, until it is convicted or would be but for a pause.
func (f *fixture) convict(member model.MemberID) {
	f.Helper()
	if f.policy.Has(model.Level2) {
		f.deliver(outbox.Batch{Usage: []outbox.Usage{{Member: member, Endpoint: outbox.Endpoint{Address: 1, Port: 1}}}})
	}
	if f.policy.Follows(model.OwnersEvidence) {
		f.say(member, 1, true)
	}
	for trial := range 200 {
		if account := call(f, GetMember, member); account.Standing == judge.Convicted || f.policy.ConvictionsPaused && account.Referral().StopsCredit() {
			return
		}
		finding := f.finding(member, 8*mebibyte, 0)
		if f.policy.Has(model.Level2) {
			f.trials[member]++
			finding.InfoHash, finding.Trials = model.InfoHash{1}, []evidence.Trial{{
				Kind: model.AuditTrial, Member: member, Host: model.HostID(1 + trial%3), TakeBytes: 1024, Claimed: 3072,
				Period:      model.Period{FromMs: f.NowMs, ToMs: f.NowMs},
				TrialResult: evidence.TrialResult{Number: f.trials[member], Passkey: 1, Dialled: true, Concealed: true},
			}}
		} else {
			finding.Samples = failedSample(trial)
		}
		f.deliverFinding(finding)
	}
	f.Fatal("200 failed audits did not convict")
}

func (f *fixture) revise(edit func(*model.Policy)) {
	edit(&f.policy)
	f.policy.Revision++
	call(f, SetPolicy, f.policy)
}

// keeper stands in for torrent shards that serve.
type keeper []window.ID

func (k *keeper) Keep(ids []window.ID) bool {
	*k = append(*k, ids...)
	return true
}

func (*keeper) Serve() bool { return true }

func (f *fixture) tend() (kept []window.ID) {
	f.Helper()
	for more := true; more; {
		var err error
		if more, err = Tend(f.Twins, group, (*keeper)(&kept)); err != nil {
			f.Fatal(err)
		}
	}
	return kept
}

// checkHistory replays everything, and adds each member's entries up to its totals.
func (f *fixture) checkHistory() {
	f.Helper()
	var replayer Replayer
	sums := map[model.MemberID]judge.Entry{}
	for request := (HistoryRequest{Onward: true, Limit: 7}); ; {
		page := call(f, History, request)
		if differences := replayer.Check(&page); len(differences) > 0 {
			f.Fatal(differences)
		}
		for _, step := range page.Steps {
			request.Member, request.After = step.Member, step.Position
			sum := sums[step.Member]
			for _, e := range []judge.Entry{step.Outcome.Credit, step.Outcome.Later} {
				sum.Credited, sum.Forfeited, sum.Awarded = sum.Credited+e.Credited, sum.Forfeited+e.Forfeited, sum.Awarded+e.Awarded
			}
			sums[step.Member] = sum
		}
		if len(page.Steps) == 0 {
			break
		}
	}
	for _, a := range call(f, ListMembers, ListRequest{}).Items {
		if want := (judge.Entry{Credited: a.Credited, Forfeited: a.Forfeited, Awarded: a.Awarded}); sums[a.Member] != want {
			f.Errorf("member %d: entries add up to %+v, totals are %+v", a.Member, sums[a.Member], want)
		}
	}
	if want := call(f, ReadStats, StatsRequest{}).Verdicts; replayer.Verdicts != int64(want) || want == 0 {
		f.Errorf("replayed %d of %d verdicts", replayer.Verdicts, want)
	}
}

func TestOnlyTheNextBatchOfASourceCounts(t *testing.T) {
	f := start(t)
	for _, c := range []struct{ seq, cursor, claimed uint64 }{{2, 0, 0}, {1, 1, 10}, {1, 1, 10}, {3, 1, 10}, {2, 2, 20}} {
		cursor := call(f, Deliver, outbox.Batch{Source: source, Seq: c.seq, Usage: []outbox.Usage{{Member: 1, Uploaded: 10}}})
		if claimed := call(f, GetMember, 1).Claimed; cursor.Seq != c.cursor || uint64(claimed) != c.claimed {
			t.Errorf("%+v: got cursor %d, claimed %d", c, cursor.Seq, claimed)
		}
	}
}

func TestChargesDoNotDependOnBatchingAndSaturate(t *testing.T) {
	f := start(t)
	f.deliver(outbox.Batch{Usage: []outbox.Usage{{Member: 1, Downloaded: 70 * 7, DownPercent: 33}}})
	for range 70 {
		f.deliver(outbox.Batch{Usage: []outbox.Usage{{Member: 2, Downloaded: 7, DownPercent: 33}}})
	}
	if whole, parts := call(f, GetMember, 1).Charged, call(f, GetMember, 2).Charged; whole != 161 || parts != 161 {
		t.Errorf("33%% of 490 bytes is %d at once and %d in parts", whole, parts)
	}
	huge := outbox.Usage{Member: 3, Uploaded: math.MaxInt64, Downloaded: math.MaxInt64, DownPercent: 1000}
	f.deliver(outbox.Batch{Usage: []outbox.Usage{huge, huge}})
	if a := call(f, GetMember, 3); min(a.Claimed, a.Downloaded, a.Charged) != math.MaxInt64 {
		t.Errorf("got %+v", a)
	}
}

func TestConvictionBanAndPardon(t *testing.T) { atEachLevel(t, checkConvictionBanAndPardon) }

func checkConvictionBanAndPardon(t *testing.T, f *fixture) {
	for range 2*checkpointSteps + 3 {
		f.claim(1, mebibyte, mebibyte)
	}
	if _, err := Decide.Call(f.Twins, group, &Decision{ID: 1, Member: 1, Kind: StepBan, Actor: "ada"}); err == nil {
		t.Error("a member in good standing was banned")
	}
	f.convict(2)
	convicted := call(f, Decide, Decision{ID: 2, Member: 2, Kind: StepBan, Actor: "ada"})
	if !convicted.Banned || convicted.Forfeited == 0 {
		t.Fatalf("got %+v", convicted)
	}
	if kept := f.tend(); len(kept) != int(convicted.Last.Verdicts()) || len(f.tend()) > 0 {
		t.Errorf("%d windows are kept behind %d verdicts", len(kept), convicted.Last.Verdicts())
	}
	pardoned := call(f, Decide, Decision{ID: 3, Member: 2, Kind: StepPardon, Actor: "ada"})
	if pardoned.Banned || pardoned.Standing != judge.Good || pardoned.Forfeited != convicted.Forfeited || pardoned.Awarded != 2*pardoned.Claimed {
		t.Errorf("got %+v", pardoned)
	}
	if again := call(f, Decide, Decision{ID: 4, Member: 2, Kind: StepPardon, Actor: "ada"}); again.Awarded != pardoned.Awarded {
		t.Errorf("a second pardon paid %d more", again.Awarded-pardoned.Awarded)
	}
	f.checkHistory()
}

func TestTheAuditsBehindAPendingConvictionAreKept(t *testing.T) {
	f := startWith(t, model.DefaultPolicy(windowMs, windowMs))
	f.revise(func(p *model.Policy) { p.ConvictionsPaused = true })
	f.convict(2)
	if kept, account := f.tend(), call(f, GetMember, 2); account.Standing == judge.Convicted || len(kept) != int(account.Last.Verdicts()) {
		t.Errorf("%d windows are kept behind %+v", len(kept), account)
	}
}

func TestRevocationDoesWhatItsPreviewSaid(t *testing.T) {
	atEachLevel(t, checkRevocationDoesWhatItsPreviewSaid)
}

func checkRevocationDoesWhatItsPreviewSaid(t *testing.T, f *fixture) {
	f.claim(1, mebibyte, mebibyte)
	f.convict(2)
	before := call(f, Decide, Decision{ID: 1, Member: 2, Kind: StepBan, Actor: "ada"})
	preview := call(f, PreviewVoid, VoidRequest{Host: 2}).Items
	f.revise(func(p *model.Policy) { p.RevokedHosts = []model.HostID{2} })
	f.tend()
	after := call(f, GetMember, 2)
	if want := (VoidEffect{2, judge.Convicted, after.Standing, after.Awarded - before.Awarded}); len(preview) != 1 || preview[0] != want {
		t.Errorf("previewed %+v, and got %+v", preview, want)
	}
	if after.Standing == judge.Convicted || after.Banned {
		t.Errorf("a conviction stands on too few machines: %+v", after)
	}
	f.checkHistory()
}

func TestHeldBytesExpireOnlyByPolicy(t *testing.T) { atEachLevel(t, checkHeldBytesExpireOnlyByPolicy) }

func checkHeldBytesExpireOnlyByPolicy(t *testing.T, f *fixture) {
	f.claim(1, 100*mebibyte, 0)
	f.NowMs += 10 * model.DayMs
	f.tend()
	held := call(f, GetMember, 1)
	f.revise(func(p *model.Policy) { p.HeldExpiryMs = model.DayMs })
	f.tend()
	if after := call(f, GetMember, 1); held.JudgedHeld() == 0 || held.Forfeited != 0 || after.Forfeited != held.JudgedHeld() {
		t.Errorf("before %+v, after %+v", held, after)
	}
	f.checkHistory()
}

func TestHeldBytesDoNotExpireDuringAnOutage(t *testing.T) {
	const expiryMs = 60_000
	f := startWith(t, model.DefaultPolicy(windowMs, windowMs))
	f.revise(func(p *model.Policy) { p.HeldExpiryMs = expiryMs })
	f.claim(1, 100*mebibyte, 0)
	serve := func(ms int64) int64 {
		for endMs := f.NowMs + ms; f.NowMs < endMs; f.NowMs += 1000 {
			f.tend()
		}
		return call(f, GetMember, 1).Forfeited
	}
	serve(expiryMs / 2)
	f.NowMs += model.DayMs
	if early, late := serve(expiryMs/3), serve(expiryMs/3); early != 0 || late != 100*mebibyte {
		t.Errorf("%d bytes are forfeited too early, and %d in the end", early, late)
	}
	f.checkHistory()
}

func TestReplayFindsAnAlteredOrMissingStep(t *testing.T) {
	atEachLevel(t, checkReplayFindsAnAlteredOrMissingStep)
}

func checkReplayFindsAnAlteredOrMissingStep(t *testing.T, f *fixture) {
	for range checkpointSteps + 5 {
		f.claim(1, 100*mebibyte, 100*mebibyte)
	}
	for name, alter := range map[string]func(*HistoryPage){
		"finding":    func(p *HistoryPage) { p.Steps[3].Finding.Backed = 0 },
		"verdict":    func(p *HistoryPage) { p.Steps[3].Outcome.Verdict.Kind = judge.Guilty },
		"checkpoint": func(p *HistoryPage) { p.Steps[checkpointSteps].Before.Awarded++ },
		"gap":        func(p *HistoryPage) { p.Steps = append(p.Steps[:3], p.Steps[4:]...) },
	} {
		page := call(f, History, HistoryRequest{Member: 1})
		alter(&page)
		if differences := new(Replayer).Check(&page); len(differences) != 1 {
			t.Errorf("%s: got %v", name, differences)
		}
	}
	page, midway := call(f, History, HistoryRequest{Member: 1, After: AfterVerdict(9)}), Replayer{Midway: true}
	if differences := midway.Check(&page); page.Steps[0].Position.Verdicts() != 10 || len(differences) > 0 || midway.Verdicts != 5 {
		t.Errorf("from verdict 10: %d replayed, differences %v", midway.Verdicts, differences)
	}
}

func TestReadsIgnoreAnArchiveThatIsAhead(t *testing.T) {
	f := start(t)
	f.claim(1, mebibyte, mebibyte)
	earlier := f.Leader.Snapshot(nil)
	f.claim(1, mebibyte, mebibyte)
	f.claim(2, mebibyte, mebibyte)
	f.deliver(outbox.Batch{Usage: []outbox.Usage{{Member: 1, Snatches: 1, SeededMs: 1}}})
	if f.Leader.Restore(earlier) != nil || f.Follower.Restore(earlier) != nil {
		t.Fatal("the snapshot does not restore")
	}
	steps, snatches := call(f, History, HistoryRequest{Onward: true}).Steps, call(f, Snatches, SnatchesRequest{Member: 1})
	if activity := call(f, ReadFeed, FeedCursor{}).Activity; len(steps) != 1 || len(snatches)+len(activity) > 0 {
		t.Errorf("%d steps, %d snatches, %d activities", len(steps), len(snatches), len(activity))
	}
	if snatchers, stretches := call(f, Snatchers, SnatchersRequest{}), call(f, Stretches, StretchesRequest{Member: 1}); len(snatchers)+len(stretches) > 0 {
		t.Errorf("snatchers %v, stretches %v", snatchers, stretches)
	}
}

func FuzzApply(f *testing.F) {
	f.Add(Deliver.Encode(&outbox.Batch{Source: source, Seq: 2, Usage: []outbox.Usage{{Member: 1, Uploaded: 9}}, Findings: []evidence.Finding{
		{Member: 1, Claimed: 9, Weighted: 9, Backed: 3, Samples: []evidence.Sample{{Test: evidence.TestClosed, Host: 1, ShownPercent: 40}}},
	}}))
	f.Add(Decide.Encode(&Decision{Member: 1, Kind: StepPardon, Actor: "a"}))
	f.Add(History.Encode(&HistoryRequest{After: math.MaxUint64, Onward: true}))
	f.Add(ReadFeed.Encode(&FeedCursor{math.MaxUint64, math.MaxUint64}))
	f.Add(housekeep.Encode(&round{1, []pinMark{{1, 5}}}))
	f.Fuzz(func(t *testing.T, request []byte) {
		f := start(t)
		f.claim(1, mebibyte, 0)
		if _, err := f.Query(group, request); err != nil {
			t.Error(err)
		}
		if _, err := f.Propose(group, request); err != nil {
			t.Error(err)
		}
		call(f, chores, codec.Empty{})
		call(f, GetMember, 1)
	})
}
