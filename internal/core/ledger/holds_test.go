package ledger

import (
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// byTorrent sums member 1's transfers, and checks them against its running totals.
func (f *fixture) byTorrent() map[model.InfoHash]Transfer {
	f.Helper()
	sums := map[model.InfoHash]Transfer{}
	var all Transfer
	for page := (TransferPage{More: true}); page.More; {
		page = call(f, ReadTransfers, page.Next)
		for _, t := range page.Transfers {
			sum := sums[t.InfoHash]
			for _, into := range []*Transfer{&sum, &all} {
				into.Credited, into.Awarded, into.JudgedHeld = into.Credited+t.Credited, into.Awarded+t.Awarded, into.JudgedHeld+t.JudgedHeld
			}
			if sums[t.InfoHash] = sum; t.MemberTotals.Credited != all.Credited || t.MemberTotals.Awarded != all.Awarded || sum.JudgedHeld < 0 && t.InfoHash != (model.InfoHash{}) {
				f.Fatalf("%+v brings the sums to %+v, and its torrent's to %+v", t, all, sum)
			}
		}
	}
	if account := call(f, GetMember, 1); all.Credited != account.Credited || all.Awarded != account.Awarded || all.JudgedHeld != account.JudgedHeld() {
		f.Fatalf("the transfers come to %+v of %+v", all, account.Balance)
	}
	return sums
}

func startWithTransfers(t *testing.T) *fixture {
	f := startWith(t, model.DefaultPolicy(windowMs, windowMs))
	f.revise(func(p *model.Policy) { p.TransferFeed = true })
	return f
}

// holdOn leaves a claim of member 1 held.
func (f *fixture) holdOn(torrent byte, bytes, multiplier int64) {
	finding := f.finding(1, bytes, 0)
	finding.InfoHash, finding.Weighted = model.InfoHash{torrent}, multiplier*bytes
	f.deliverFinding(finding)
}

func (f *fixture) releaseOn(torrent byte, bytes, multiplier int64) {
	f.deliverFinding(evidence.Finding{
		Version: evidence.Version2, Member: 1, InfoHash: model.InfoHash{torrent}, WindowStartMs: f.NowMs,
		Released: bytes, ReleasedWeighted: multiplier * bytes, Releases: []evidence.Release{{Bytes: bytes, Weighted: multiplier * bytes}},
	})
}

func (f *fixture) expireAll() {
	f.revise(func(p *model.Policy) { p.HeldExpiryMs = 2000 })
	for range 4 {
		f.NowMs += 1000
		f.tend()
	}
	f.revise(func(p *model.Policy) { p.HeldExpiryMs = 0 })
}

func (f *fixture) pardon() {
	call(f, Decide, Decision{ID: uint64(f.NowMs), Member: 1, Kind: StepPardon, Actor: "staff", Reason: "appeal"})
}

func TestLaterTransfersNameTheirTorrents(t *testing.T) {
	f := startWithTransfers(t)
	want := func(when string, torrent byte, credited, awarded, held int64) {
		t.Helper()
		if got := f.byTorrent()[model.InfoHash{torrent}]; got.Credited != credited || got.Awarded != awarded || got.JudgedHeld != held {
			t.Errorf("after %s, torrent %d has %+v", when, torrent, got)
		}
	}
	f.holdOn(1, 1000, 1)
	f.holdOn(2, 3000, 2)
	f.releaseOn(2, 500, 2)
	want("a release", 1, 0, 0, 1000)
	want("a release", 2, 500, 1000, 2500)
	f.expireAll()
	want("expiry", 1, 0, 0, 0)
	want("expiry", 2, 500, 1000, 0)
	f.holdOn(3, 700, 3)
	f.pardon()
	want("a pardon", 1, 0, 1000, 0)
	want("a pardon", 2, 500, 6000, 0)
	want("a pardon", 3, 700, 2100, 0)
	want("a pardon", 0, 0, 0, 0)
}

func TestTransfersAddUpPastTheLimitOnHolds(t *testing.T) {
	for seed := range uint64(6) {
		f, random := startWithTransfers(t), rand.New(rand.NewPCG(seed, 1))
		torrents := []int{5, 250}[seed%2]
		for n := range 500 {
			torrent := byte(1 + random.IntN(torrents))
			switch choice := random.IntN(200); {
			case n == 400 && seed > 3:
				f.convict(1)
			case choice == 0:
				f.expireAll()
			case choice < 40:
				f.releaseOn(torrent, 1+random.Int64N(mebibyte), int64(torrent%3))
			default:
				f.holdOn(torrent, 1+random.Int64N(mebibyte), int64(torrent%3))
			}
		}
		f.pardon()
		if unnamed := f.byTorrent()[model.InfoHash{}]; unnamed != (Transfer{}) {
			t.Errorf("seed %d: with %d torrents, no torrent has %+v", seed, torrents, unnamed)
		}
	}
}

// pardonedLater holds two claims of one torrent and fills the list with others. It returns what a pardon
// then credits to the second one's window, by which the feed finds a site id.
func pardonedLater(t *testing.T, bytes, othersBytes int64, idChanges bool) (credited int64) {
	f := startWithTransfers(t)
	f.holdOn(1, 2*bytes, 1)
	f.NowMs += windowMs
	laterMs, later := f.NowMs, f.finding(1, bytes, 0)
	later.InfoHash, later.Weighted = model.InfoHash{1}, bytes
	f.seq++
	request := PermittedBatch{Batch: outbox.Batch{
		Source: source, Seq: f.seq, Usage: []outbox.Usage{{Member: 1, InfoHash: later.InfoHash, Uploaded: bytes}}, Findings: []evidence.Finding{later},
	}}
	if idChanges {
		request.NoteSiteIDs(func(model.InfoHash) int64 { return laterMs - 1 })
	}
	call(f, DeliverPermitted, request)
	for n := range holdsMax + 20 {
		f.NowMs += windowMs
		f.holdOn(byte(2+n%10), othersBytes, 1)
	}
	f.pardon()
	for page := (TransferPage{More: true}); page.More; {
		page = call(f, ReadTransfers, page.Next)
		for _, t := range page.Transfers {
			if t.WindowStartMs == laterMs {
				credited += t.Credited
			}
		}
	}
	return credited
}

func TestSmallHoldsAreMergedBeforeLargeOnes(t *testing.T) {
	if credited := pardonedLater(t, 100*mebibyte, mebibyte, false); credited != 100*mebibyte {
		t.Errorf("the later window is credited %d bytes", credited)
	}
}

func TestHoldsAreNotMergedAcrossAChangeOfSiteID(t *testing.T) {
	if credited := pardonedLater(t, mebibyte, 100*mebibyte, true); credited != mebibyte {
		t.Errorf("the later window is credited %d bytes", credited)
	}
}

// excuseOn leaves a claim of member 1 to the allowance.
func (f *fixture) excuseOn(torrent byte, bytes, multiplier int64) {
	finding := f.finding(1, bytes, 0)
	finding.InfoHash, finding.Weighted, finding.Excused = model.InfoHash{torrent}, multiplier*bytes, bytes
	f.deliverFinding(finding)
}

// wantOwnMultipliers checks that torrents 1 to 3 are awarded that many times their credit, give or take so many bytes.
func (f *fixture) wantOwnMultipliers(within int64) {
	f.Helper()
	sums := f.byTorrent()
	for torrent := byte(1); torrent <= 3; torrent++ {
		if sum := sums[model.InfoHash{torrent}]; max(sum.Awarded-int64(torrent)*sum.Credited, int64(torrent)*sum.Credited-sum.Awarded) > within {
			f.Errorf("torrent %d is credited %d bytes, and awarded %d", torrent, sum.Credited, sum.Awarded)
		}
	}
}

// The backed claim earns an allowance, which pays some held bytes.
func TestAdvancesAwardEachTorrentItsOwnMultiplier(t *testing.T) {
	const bytes = 100 * mebibyte
	f := startWithTransfers(t)
	f.excuseOn(1, bytes, 1)
	f.excuseOn(3, bytes, 3)
	f.deliverFinding(f.finding(1, 5*bytes, 5*bytes))
	f.wantOwnMultipliers(2)
	f.releaseOn(3, bytes, 3)
	f.wantOwnMultipliers(2)
	f.releaseOn(1, bytes, 1)
	f.wantOwnMultipliers(0)
	if sums := f.byTorrent(); sums[model.InfoHash{1}].Credited != bytes || sums[model.InfoHash{3}].Credited != bytes {
		t.Errorf("the torrents have %+v", sums)
	}
}

func TestEachTorrentEndsWithItsOwnMultiplierWhateverWasAdvanced(t *testing.T) {
	for seed := range uint64(40) {
		f, random := startWithTransfers(t), rand.New(rand.NewPCG(seed, 2))
		var unbacked [4]int64
		for range 40 {
			torrent, bytes := 1+random.Int64N(3), 1+random.Int64N(100*mebibyte)
			switch random.IntN(4) {
			case 0:
				f.deliverFinding(f.finding(1, 3*bytes, 3*bytes))
			case 1:
				bytes = min(bytes, unbacked[torrent])
				f.releaseOn(byte(torrent), bytes, torrent)
				unbacked[torrent] -= bytes
			default:
				f.excuseOn(byte(torrent), bytes, torrent)
				unbacked[torrent] += bytes
			}
		}
		for torrent := int64(1); torrent <= 3 && seed%2 == 0; torrent++ {
			f.releaseOn(byte(torrent), unbacked[torrent], torrent)
		}
		f.pardon()
		f.wantOwnMultipliers(0)
	}
}
