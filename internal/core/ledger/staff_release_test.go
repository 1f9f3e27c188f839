package ledger

import (
	"math"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/holdreason"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// everything selects all that member 1's standing has held by now.
func (f *fixture) everything() Selection {
	return Selection{Standing: call(f, GetMember, 1).Standing, Reasons: math.MaxUint32, HeldByMs: f.NowMs}
}

func checked(l Selection, items Releasables, swarm evidence.Unproved) CheckedPage {
	page := CheckedPage{Selection: l}
	for _, item := range items {
		page.Items = append(page.Items, CheckedItem{item, swarm})
	}
	return page
}

// preview keeps one in which every swarm says the same, and sends every part twice.
func (f *fixture) preview(id ReleaseID, l Selection, swarm evidence.Unproved) (out LeftOut) {
	f.Helper()
	var pages [][]byte
	for from := ReleaseCursor(0); from != ReleaseEnd; {
		page := call(f, ListReleasable, ReleasableRequest{l, from})
		quoted := call(f, QuoteRelease, checked(l, page.Items, swarm))
		out.Add(page.LeftOut)
		for _, item := range page.Items {
			out.FreeDownloads += item.Bytes
		}
		for _, item := range quoted {
			out.FreeDownloads -= item.Bytes
		}
		from, pages = page.Next, append(pages, codec.Encode(&quoted))
	}
	for i := range 2 * len(pages) {
		call(f, KeepPreview, PreviewPart{ID: id, HeldByMs: l.HeldByMs, From: i / 2, Count: len(pages), Pages: pages[i/2:][:1]})
	}
	return out
}

// pay sends every order twice.
func (f *fixture) pay(id ReleaseID, l Selection, swarm evidence.Unproved) ReleaseProgress {
	f.Helper()
	step := call(f, ReadRelease, id)
	for !step.Done() {
		order := ReleaseOrder{ID: id, Page: step.Next, CheckedPage: checked(l, step.Shown, swarm), Actor: "staff:ada", Reason: "r"}
		call(f, PayRelease, order)
		step = call(f, ReadRelease, id)
		if call(f, PayRelease, order); call(f, ReadRelease, id).ReleaseProgress != step.ReleaseProgress {
			f.Fatal("a repeated order has had an effect")
		}
	}
	return step.ReleaseProgress
}

func (f *fixture) releaseAll(id ReleaseID, l Selection) (ReleaseProgress, LeftOut) {
	f.Helper()
	out := f.preview(id, l, evidence.Unproved{})
	return f.pay(id, l, evidence.Unproved{}), out
}

func (f *fixture) holdFor(hash model.InfoHash, bytes int64, reason evidence.Hold) {
	finding := f.finding(1, bytes, 0)
	finding.InfoHash, finding.Hold = hash, reason
	f.deliverFinding(finding)
}

// Two members have the same findings, and staff release one's bytes on half of the torrents now and then.
func TestAReleasePaysEachByteOnceAtItsOwnMultiplierAndKeepsTheEvidence(t *testing.T) {
	for seed := range uint64(6) {
		torrents := []int{4, 250}[seed%2]
		b := claims{fixture: startWithTransfers(t), random: rand.New(rand.NewPCG(seed, 5))}
		twin := claims{fixture: startWithTransfers(t), random: rand.New(rand.NewPCG(seed, 5))}
		var paid int64
		for n := range 200 {
			b.step(torrents)
			if twin.step(torrents); n%25 != 10 {
				continue
			}
			l := b.everything()
			for torrent := 1; torrent <= torrents; torrent += 2 {
				l.Torrents = append(l.Torrents, model.InfoHash{byte(torrent)})
			}
			progress, _ := b.releaseAll(ReleaseID(n), l)
			paid += progress.Bytes
			for hash, sum := range b.byTorrent() {
				if sum.Awarded != int64(hash[0]%4)*sum.Credited || hash[0]%2 == 1 && sum.Credited != b.claimed[hash[0]] {
					t.Fatalf("seed %d, step %d: torrent %d has %+v of %d claimed", seed, n, hash[0], sum, b.claimed[hash[0]])
				}
			}
			own, other := call(b.fixture, GetMember, 1), call(twin.fixture, GetMember, 1)
			if own.Standing != other.Standing || own.Unbacked() != other.Unbacked() || !reflect.DeepEqual(own.Evidence(&b.policy), other.Evidence(&b.policy)) {
				t.Fatalf("seed %d, step %d: the evidence is %+v, and without releases %+v", seed, n, own.Evidence(&b.policy), other.Evidence(&b.policy))
			}
		}
		b.pardon()
		for pair, totals := range b.listPairs(1) {
			if torrent := pair.InfoHash[0]; paid == 0 || totals.Awarded != int64(torrent%4)*b.claimed[torrent] || totals.JudgedHeld != 0 {
				t.Fatalf("seed %d: %d were released, and torrent %d has %+v", seed, paid, torrent, totals)
			}
		}
		b.wantReplay()
		history := b.wholeHistory()
		history.Steps = history.Steps[1:]
		if differences := (&Replayer{Midway: true}).Check(&history); len(differences) > 0 {
			t.Errorf("seed %d, without the holds: %v", seed, differences[0])
		}
	}
}

func TestWhatBacksOrExcusesReleasedBytesPaysNoOthers(t *testing.T) {
	const bytes = 100 * mebibyte
	for name, late := range map[string]evidence.Finding{
		"a download": {Released: bytes, ReleasedWeighted: 2 * bytes},
		"an excuse":  {Excused: bytes},
		"sure bytes": {Excused: bytes, ExcusedParts: evidence.ExcusedParts{Sure: bytes}},
	} {
		f := startWithTransfers(t)
		f.claim(1, 50*bytes, 50*bytes)
		f.holdFor(model.InfoHash{1}, bytes, evidence.HoldWaiting)
		f.holdFor(model.InfoHash{2}, bytes, evidence.HoldUnproved)
		if progress, out := f.releaseAll(1, f.everything()); progress.Released != (Released{1, bytes, 2 * bytes}) || out.FreeDownloads != bytes {
			t.Fatalf("the release comes to %+v, and leaves %+v", progress, out)
		}
		late.Version, late.Member, late.InfoHash, late.WindowStartMs = evidence.Version2, 1, model.InfoHash{1}, f.NowMs
		f.deliverFinding(late)
		if f.claim(1, bytes, bytes); new(call(f, GetMember, 1)).JudgedHeld() != bytes {
			t.Errorf("%s has paid other bytes: %+v", name, f.byTorrent())
		}
		// The allowance is still there for a claim with an excuse of its own.
		if f.excuseOn(3, bytes, 1); f.byTorrent()[model.InfoHash{3}].Credited != bytes {
			t.Errorf("after %s the allowance pays nothing: %+v", name, f.byTorrent())
		}
		f.wantReplay()
	}
}

func TestAReleaseLeavesOutWhatWasNotChosen(t *testing.T) {
	f := start(t)
	f.claim(1, 1000*mebibyte, 1000*mebibyte)
	for torrent, reason := range []evidence.Hold{evidence.HoldGap, evidence.HoldUnproved, evidence.HoldFree, evidence.HoldUncharged, evidence.HoldOwnTransfer} {
		f.holdFor(model.InfoHash{byte(1 + torrent)}, mebibyte<<torrent, reason)
	}
	f.holdFor(model.InfoHash{2}, 32*mebibyte, evidence.HoldUnreceived) // beside a hold that rests on free downloads
	l := f.everything()
	l.Reasons = holdreason.Set(0).With(holdreason.SwarmMismatch).With(holdreason.MoreThanDownloaded).With(holdreason.ProofAwaited)
	f.holdFor(model.InfoHash{1}, 64*mebibyte, evidence.HoldGap) // after staff looked
	for i, other := range []Selection{{Standing: judge.Suspect}, {Members: []model.MemberID{2}}, {Torrents: []model.InfoHash{{9}}}} {
		other.Reasons, other.HeldByMs = l.Reasons, l.HeldByMs
		if progress, _ := f.releaseAll(ReleaseID(10+i), other); progress.Members != 0 {
			t.Errorf("%+v pays %+v", other, progress)
		}
	}
	if progress, out := f.releaseAll(1, l); progress.Bytes != mebibyte || out != (LeftOut{FreeDownloads: 46 * mebibyte, OtherReasons: 16 * mebibyte}) {
		t.Errorf("the release comes to %+v, and leaves %+v", progress, out)
	}
	call(f, Decide, Decision{ID: 1, Member: 1, Kind: StepBanWithoutCase, Actor: "staff", Reason: "flood"})
	if progress, out := f.releaseAll(2, f.everything()); progress.Bytes != 0 || out.StoppedCredit == 0 {
		t.Errorf("for a banned member it comes to %+v, and leaves %+v", progress, out)
	}
}

func TestOlderHoldsAreReleasedOnlyIfNoneOfTheMembersRestsOnFreeDownloads(t *testing.T) {
	for reason, want := range map[evidence.Hold]int64{evidence.HoldGap: 2 * mebibyte, evidence.HoldUnproved: 0} {
		policy := model.DefaultPolicy(windowMs, windowMs)
		policy.Level = model.Level5
		f := startWith(t, policy)
		f.holdFor(model.InfoHash{1}, mebibyte, evidence.HoldGap)
		f.holdFor(model.InfoHash{2}, mebibyte, reason)
		f.revise(func(p *model.Policy) { p.Level = model.Level6 })
		if rows := f.statement(f.NowMs).Rows; len(rows) != 2 || rows[0].Reason != holdreason.NotBacked {
			t.Errorf("the statement has %+v", rows)
		}
		if progress, _ := f.releaseAll(1, f.everything()); progress.Bytes != want {
			t.Errorf("beside a hold for reason %d the release pays %+v", reason, progress)
		}
		f.wantReplay()
	}
}

func TestAMemberWithManyHoldsIsPaidInParts(t *testing.T) {
	const torrents = 3*releaseHoldsMax + 1
	f := start(t)
	batch := outbox.Batch{Usage: []outbox.Usage{{Member: 1, Uploaded: torrents * mebibyte}}}
	for range torrents {
		f.seq++
		batch.Findings = append(batch.Findings, f.finding(1, mebibyte, 0))
	}
	f.seq = 0
	f.deliver(batch)
	before := call(f, GetMember, 1)
	progress, _ := f.releaseAll(1, f.everything())
	after := call(f, GetMember, 1)
	if steps := after.Last.Steps() - before.Last.Steps(); progress.Released != (Released{1, torrents * mebibyte, 2 * torrents * mebibyte}) || steps < 3 || steps > 5 {
		t.Errorf("the release comes to %+v in %d steps", progress, steps)
	}
	f.wantReplay()
}

func TestAReleaseStopsAtWhatWasShownAndAtItsAge(t *testing.T) {
	f := start(t)
	for member := range model.MemberID(3) {
		f.claim(1+member, mebibyte, 0)
	}
	l, all := f.everything(), []model.Period{{ToMs: math.MaxInt64}}
	call(f, Decide, Decision{ID: 1, Member: 1, Kind: StepBanWithoutCase, Actor: "staff", Reason: "flood"})
	f.preview(1, l, evidence.Unproved{Bytes: mebibyte / 4, Known: all})
	f.preview(2, l, evidence.Unproved{})
	// Member 1 and the last quarters qualify only after the preview, and member 3 no longer does.
	call(f, Decide, Decision{ID: 2, Member: 1, Kind: StepDismissal, Actor: "staff", Reason: "r"})
	call(f, Decide, Decision{ID: 3, Member: 3, Kind: StepBanWithoutCase, Actor: "staff", Reason: "flood"})
	if progress := f.pay(1, l, evidence.Unproved{Known: all}); progress.Released != (Released{1, mebibyte * 3 / 4, mebibyte * 3 / 2}) {
		t.Errorf("the release comes to %+v", progress)
	}
	if account := call(f, GetMember, 1); account.Banned || account.JudgedHeld() != mebibyte {
		t.Errorf("the member that was not shown has %+v", account)
	}
	order := ReleaseOrder{ID: 2, CheckedPage: checked(l, call(f, ReadRelease, 2).Shown, evidence.Unproved{}), Actor: "staff:ada"}
	f.NowMs += ReleaseValidMs + 1
	if _, err := PayRelease.Call(f.Twins, group, &order); err == nil {
		t.Error("a day later it still pays")
	}
	if _, err := ReadRelease.Call(f.Twins, group, &order.ID); err == nil {
		t.Error("a day later the preview is still kept")
	}
}

func TestAReleasePaysNoDearerBytesInPlaceOfThoseThatWereShown(t *testing.T) {
	f := start(t)
	f.claim(1, 1000*mebibyte, 1000*mebibyte)
	f.holdFor(model.InfoHash{1}, mebibyte, evidence.HoldGap)
	l := f.everything()
	page := checked(l, call(f, ListReleasable, ReleasableRequest{Selection: l}).Items, evidence.Unproved{})
	page.Items[0].Worth /= 2
	if got := call(f, QuoteRelease, page); len(got) != 1 || got[0].Bytes != mebibyte/2 || got[0].Worth != page.Items[0].Worth {
		t.Errorf("%+v is quoted as %+v", page.Items, got)
	}
}

func TestAReleaseLeavesOnlyTheBytesThatCanRestOnUnprovedDownloads(t *testing.T) {
	all := []model.Period{{ToMs: math.MaxInt64}}
	for name, c := range map[string]struct {
		swarm evidence.Unproved
		paid  int64
	}{
		"the swarm has forgotten":  {evidence.Unproved{}, 0},
		"all have been proved":     {evidence.Unproved{Known: all}, 12 * mebibyte},
		"some are unproved":        {evidence.Unproved{Bytes: 3 * mebibyte, Known: all}, 9 * mebibyte},
		"the member's own is, too": {evidence.Unproved{Bytes: math.MaxInt64, Known: all}, 0},
	} {
		f := startWithTransfers(t)
		f.claim(1, 1000*mebibyte, 1000*mebibyte)
		f.holdFor(model.InfoHash{1}, 8*mebibyte, evidence.HoldUnproved)
		f.holdFor(model.InfoHash{1}, 4*mebibyte, evidence.HoldGap)
		f.holdFor(model.InfoHash{2}, mebibyte, evidence.HoldUncharged)
		f.holdFor(model.InfoHash{2}, mebibyte, evidence.HoldWaiting)
		// A second release finds nothing more.
		for id, want := range []int64{c.paid, 0} {
			l := f.everything()
			out := f.preview(ReleaseID(id), l, c.swarm)
			if got := f.pay(ReleaseID(id), l, c.swarm); got.Bytes != want || got.Awarded != 2*want || out.FreeDownloads != 14*mebibyte-c.paid {
				t.Errorf("%s: release %d comes to %+v, and leaves %+v", name, id, got, out)
			}
		}
		f.wantReplay()
	}
}

func TestPreviewsMakeRoomForLaterOnesUnlessTheirReleaseHasBegun(t *testing.T) {
	var kept releaseTable
	third := [][]byte{make([]byte, PreviewBytesMax/3)}
	for id, begun := range []int{1, 0, 0} {
		kept = append(kept, keptPreview{id: ReleaseID(id), pages: third, ReleaseProgress: ReleaseProgress{Next: begun, Pages: begun + 1}})
	}
	if kept.makeRoom(3, PreviewBytesMax*3/4) || len(kept) != 3 {
		t.Errorf("a preview that cannot fit leaves %d", len(kept))
	}
	if !kept.makeRoom(3, 100) || len(kept) != 2 || kept.find(1) != nil {
		t.Errorf("one that can leaves %d", len(kept))
	}
	kept[1].Pages++
	if _, err := kept.whole(2); err == nil {
		t.Error("a preview that lacks a page can be released")
	}
}

func TestARankingHasEveryMemberOnceInOrder(t *testing.T) {
	const members = heldRowsMax + 500
	f, random := start(t), rand.New(rand.NewPCG(1, 6))
	var batch outbox.Batch
	var sum int64
	for member := model.MemberID(1); member <= members; member++ {
		usage := outbox.Usage{Member: member}
		if member%40 == 0 {
			usage.Uploaded, usage.SeededMs = 1+random.Int64N(50), 1+random.Int64N(50)
			batch.Findings, sum = append(batch.Findings, f.finding(member, usage.Uploaded, 0)), sum+usage.Uploaded
		}
		batch.Usage = append(batch.Usage, usage)
	}
	f.deliver(batch)
	for _, bySeeding := range []bool{false, true} {
		var all []Rank
		for request := (RankingRequest{BySeeding: bySeeding, Standings: StandingBit(judge.Good)}); ; request.After = all[len(all)-1] {
			page, err := ReadRanking(f.Twins, group, request)
			if err != nil || page.Count != members/40 || !bySeeding && page.Sum != sum {
				t.Fatalf("the ranking counts %d with %d in all: %v", page.Count, page.Sum, err)
			}
			if all = append(all, page.Items[:min(len(page.Items), RankedMax)]...); len(page.Items) <= RankedMax {
				break
			}
		}
		for i := range all[1:] {
			if len(all) != members/40 || all[i].Compare(all[i+1]) >= 0 {
				t.Fatalf("of %d ranks, %+v comes before %+v", len(all), all[i], all[i+1])
			}
		}
	}
}
