package ledger

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// wantReplay recomputes the shard's whole history.
func (f *fixture) wantReplay() {
	f.Helper()
	var replayer Replayer
	for request := (HistoryRequest{Onward: true}); ; {
		page := call(f, History, request)
		if len(page.Steps) == 0 {
			return
		}
		if differences := replayer.Check(&page); len(differences) > 0 {
			f.Fatal(differences[0])
		}
		last := page.Steps[len(page.Steps)-1]
		request.Member, request.After = last.Member, last.Position
	}
}

// The allowance has paid the first torrent's excused bytes, and the other two have other multipliers.
func TestAwardedRunsAheadOfCreditedAfterAnAdvance(t *testing.T) {
	const bytes = 100 * mebibyte
	f := startWithTransfers(t)
	f.deliverFinding(f.finding(1, 5*bytes, 5*bytes))
	f.excuseOn(1, bytes/2, 1)
	f.holdOn(2, bytes, 2)
	f.holdOn(3, bytes, 3)
	f.releaseOn(2, bytes, 2)
	f.wantOwnMultipliers(0)
	f.wantReplay()
}

func TestTheAllowancePaysOnlyExcusedHolds(t *testing.T) {
	const bytes = 100 * mebibyte
	f := startWithTransfers(t)
	f.holdOn(3, bytes, 3)
	f.excuseOn(1, bytes, 1)
	f.deliverFinding(f.finding(1, 50*bytes, 50*bytes))
	if sums := f.byTorrent(); sums[model.InfoHash{1}].Awarded != bytes || sums[model.InfoHash{3}].Awarded != 0 {
		t.Errorf("the torrents have %+v", sums)
	}
}

// claims is the slow twin of the holds: what was claimed on each torrent, whose multiplier is its number modulo 4.
type claims struct {
	*fixture
	random            *rand.Rand
	claimed, unbacked [256]int64
}

func (b *claims) step(torrents int) {
	torrent, bytes := 1+b.random.IntN(torrents), 1+b.random.Int64N(100*mebibyte)
	multiplier := int64(torrent % 4)
	finding := b.finding(1, bytes, 0)
	finding.InfoHash, finding.Weighted = model.InfoHash{byte(torrent)}, multiplier*bytes
	switch b.random.IntN(6) {
	case 0:
		finding.Backed = bytes
	case 1:
		finding.Backed = b.random.Int64N(bytes)
		finding.Excused = b.random.Int64N(bytes - finding.Backed)
	case 2:
		finding.Excused = bytes
	case 3, 4:
		released := b.random.Int64N(1 + b.unbacked[torrent])
		finding.Released, finding.ReleasedWeighted, finding.Excused = released, multiplier*released, -b.random.Int64N(1+released)
		finding.Releases = []evidence.Release{{Bytes: released, Weighted: multiplier * released}}
	}
	b.claimed[torrent] += bytes
	b.unbacked[torrent] += bytes - finding.Backed - finding.Released
	b.deliverFinding(finding)
}

func TestEveryByteIsPaidOnceAtItsOwnMultiplier(t *testing.T) {
	for seed := range uint64(8) {
		b, torrents := claims{fixture: startWithTransfers(t), random: rand.New(rand.NewPCG(seed, 3))}, []int{4, 250}[seed%2]
		expires := seed >= 4
		for n := range 300 {
			if b.step(torrents); expires && n%100 == 50 {
				b.expireAll()
			}
			if n%20 != 0 || expires {
				continue
			}
			for hash, sum := range b.byTorrent() {
				if sum.Awarded != int64(hash[0]%4)*sum.Credited {
					t.Fatalf("seed %d, step %d: torrent %d is credited %d bytes, and awarded %d", seed, n, hash[0], sum.Credited, sum.Awarded)
				}
			}
		}
		account := call(b.fixture, GetMember, 1)
		b.pardon()
		if shown, paid := SeenOf(&account).PardonPays, call(b.fixture, GetMember, 1).Awarded-account.Awarded; shown != paid {
			t.Errorf("seed %d: a pardon was to pay %d, and paid %d", seed, shown, paid)
		}
		for pair, totals := range b.listPairs(1) {
			if torrent := pair.InfoHash[0]; totals.Awarded != int64(torrent%4)*b.claimed[torrent] || totals.JudgedHeld != 0 {
				t.Fatalf("seed %d: torrent %d has %+v", seed, torrent, totals)
			}
		}
		b.wantReplay()
	}
}

// Level 3 has forgotten some holds, or kept none without the feed, and has advanced others at an average.
func TestHoldsFromBeforeTheSwitchArePaidInFull(t *testing.T) {
	for seed := range uint64(8) {
		policy := model.DefaultPolicy(windowMs, windowMs)
		policy.Level, policy.TransferFeed = model.Level3, seed < 6
		b, torrents := claims{fixture: startWith(t, policy), random: rand.New(rand.NewPCG(seed, 4))}, []int{4, 250}[seed%2]
		for n := range 400 {
			if n == 200 && seed%4 >= 2 {
				b.expireAll()
			}
			if b.step(torrents); n == 300 {
				b.revise(func(p *model.Policy) { p.Level = model.Level4 })
			}
		}
		b.pardon()
		var want int64
		for torrent, claimed := range b.claimed {
			want += int64(torrent%4) * claimed
		}
		if got := call(b.fixture, GetMember, 1).Awarded; got != want {
			t.Errorf("seed %d: the member is awarded %d of %d", seed, got, want)
		}
		b.wantReplay()
	}
}

func TestAConvictionAndAPardonNameAThousandTorrents(t *testing.T) {
	f := startWithTransfers(t)
	var batch outbox.Batch
	for n := range int64(1000) {
		finding := f.finding(1, 1000+n, 0)
		finding.InfoHash, finding.Weighted = model.InfoHash{0, 1 + byte(n%250), byte(n / 250)}, n%4*finding.Claimed
		batch.Usage, batch.Findings = append(batch.Usage, outbox.Usage{Member: 1, InfoHash: finding.InfoHash, Uploaded: finding.Claimed}), append(batch.Findings, finding)
	}
	f.deliver(batch)
	f.convict(1)
	f.pardon()
	listed := f.listPairs(1)
	for _, finding := range batch.Findings {
		if got := listed[Pair{1, finding.InfoHash}]; got.Awarded != finding.Weighted || got.Credited != 0 || got.JudgedHeld != 0 {
			t.Fatalf("a claim worth %d has %+v", finding.Weighted, got)
		}
	}
}

func TestAbsurdClaimsKeepThePricesInRange(t *testing.T) {
	f := startWithTransfers(t)
	for torrent := range byte(3) {
		finding := f.finding(1, math.MaxInt64/4, 0)
		finding.InfoHash, finding.Weighted = model.InfoHash{1 + torrent}, math.MaxInt64
		f.deliverFinding(finding)
	}
	f.expireAll()
	f.pardon()
	f.byTorrent()
	if awarded := call(f, GetMember, 1).Awarded; awarded != math.MaxInt64 {
		t.Errorf("it is awarded %d", awarded)
	}
	f.wantReplay()
}

// The backed bytes of a convicted member are forfeited with the rest, and only those are made up for by a revocation.
func TestARevocationMakesUpForTheBackedBytesByName(t *testing.T) {
	f := startWithTransfers(t)
	f.holdOn(3, 100*mebibyte, 3)
	f.convict(1)
	backed := f.finding(1, 10*mebibyte, 10*mebibyte)
	backed.InfoHash = model.InfoHash{2}
	f.deliverFinding(backed)
	shown := call(f, PreviewVoid, VoidRequest{Host: 1}).Items[0].Awarded
	f.revise(func(p *model.Policy) { p.RevokedHosts = []model.HostID{1} })
	f.tend()
	if sums := f.byTorrent(); sums[model.InfoHash{2}].Awarded != 20*mebibyte || sums[model.InfoHash{3}].Awarded != 0 || shown != 20*mebibyte {
		t.Errorf("the preview showed %d, and the torrents have %+v", shown, sums)
	}
	f.wantReplay()
}

// BenchmarkAStepAmongManyHolds alternates a held claim and its release, for a member with bytes held on every torrent.
func BenchmarkAStepAmongManyHolds(b *testing.B) {
	for _, torrents := range []int{10, 100, 200_000} {
		b.Run(strconv.Itoa(torrents), func(b *testing.B) {
			s, n := New(group, layout, model.DefaultPolicy(windowMs, windowMs), new(fsm.MemoryArchive)), 0
			step := func(claimed, released int64) {
				f := evidence.Finding{Version: evidence.Version2, Member: 1, Claimed: claimed, Weighted: claimed, Released: released, ReleasedWeighted: released}
				binary.BigEndian.PutUint64(f.InfoHash[:], uint64(1+n/2%torrents))
				n++
				batch := outbox.Batch{Source: source, Seq: uint64(n), Usage: []outbox.Usage{{Member: 1, Uploaded: claimed}}, Findings: []evidence.Finding{f}}
				s.Apply(fsm.Stamp{AtMs: int64(n)}, Deliver.Encode(&batch), false)
			}
			for range 2 * torrents {
				step(1000, 0)
			}
			for b.Loop() {
				step(int64(1-n%2)*1000, int64(n%2)*1000)
			}
		})
	}
}
