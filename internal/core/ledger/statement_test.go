package ledger

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/holdreason"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

func (f *fixture) statement(nowMs int64) Statement {
	return call(f, ReadStatement, StatementRequest{Member: 1, NowMs: nowMs})
}

// deliverAt is deliverFinding at a given time.
func (f *fixture) deliverAt(atMs int64, findings ...evidence.Finding) {
	batch := outbox.Batch{Findings: findings}
	for _, finding := range findings {
		batch.Usage = append(batch.Usage, outbox.Usage{Member: 1, InfoHash: finding.InfoHash, Uploaded: finding.Claimed})
	}
	f.NowMs = atMs - windowMs
	f.deliver(batch)
}

// randomFindings returns one window's, of claims and late backing on some torrents, and follows what each has unbacked.
func randomFindings(random *rand.Rand, startMs int64, unbacked []int64) (findings []evidence.Finding) {
	for _, torrent := range random.Perm(len(unbacked))[:min(len(unbacked), 12)] {
		f := evidence.Finding{Version: evidence.Version2, Member: 1, InfoHash: model.InfoHash{byte(1 + torrent)}, WindowStartMs: startMs}
		f.Claimed = []int64{0, random.Int64N(TinyClaimBytes), random.Int64N(40 * mebibyte)}[random.IntN(3)]
		f.Weighted, f.Hold = f.Claimed, evidence.Hold(1+random.IntN(int(evidence.HoldOwnTransfer)))
		if random.IntN(4) == 0 {
			f.Released = random.Int64N(1 + unbacked[torrent])
			f.ReleasedWeighted = f.Released
		}
		unbacked[torrent] += f.Claimed - f.Released
		findings = append(findings, f)
	}
	return findings
}

// In one history every verdict comes when it is due. In the other, those of a few torrents from some window on wait for a
// witness. The lists are long enough to merge holds, and the statements are compared until that witness's deadline has passed.
func TestAVerdictThatWaitsForAnAuditDoesNotShowInAStatement(t *testing.T) {
	var merged, differed int
	for seed := range uint64(12) {
		random, prompt, audited := rand.New(rand.NewPCG(seed, 7)), start(t), start(t)
		unbacked, first := make([]int64, []int{3, 40}[seed%2]), int64(5+random.IntN(30))
		dueMs := func(window int64) int64 { return (window+1)*windowMs + prompt.policy.DueAfterMs() }
		deadlineMs := dueMs(first) + prompt.policy.DeadlineAfterMs()
		for window := int64(0); dueMs(window) <= deadlineMs; window++ {
			findings := randomFindings(random, window*windowMs, unbacked)
			prompt.deliverAt(dueMs(window), findings...)
			audited.deliverAt(dueMs(window), slices.DeleteFunc(findings, func(f evidence.Finding) bool { return window >= first && f.InfoHash[0]%2 == 1 })...)
			for nowMs := dueMs(window); nowMs < min(dueMs(window+1), deadlineMs+windowMs/2); nowMs += windowMs / 12 {
				if a, b := prompt.statement(nowMs), audited.statement(nowMs); !reflect.DeepEqual(a, b) || window > 4 && a.Count == 0 {
					t.Fatalf("seed %d, window %d of %d: the statements are\n%+v and\n%+v", seed, window, first, a, b)
				}
			}
		}
		if !reflect.DeepEqual(prompt.statement(deadlineMs+9*windowMs), audited.statement(deadlineMs+9*windowMs)) {
			differed++
		}
		if len(call(prompt, ReadHolder, HolderRequest{Member: 1}).Holds) >= holdsMax {
			merged++
		}
	}
	if merged == 0 || differed < 12 {
		t.Errorf("%d lists were long enough to merge, and %d histories differed", merged, differed)
	}
}

func TestAStatementShowsRoundedBytesByTorrentAndReason(t *testing.T) {
	f := start(t)
	f.holdFor(model.InfoHash{3}, 5*mebibyte+99, evidence.HoldUnverified)
	f.holdFor(model.InfoHash{2}, 2*mebibyte, evidence.HoldTiming)
	f.holdFor(model.InfoHash{2}, 3*mebibyte+1, evidence.HoldUnproved)
	f.holdFor(model.InfoHash{2}, 9*mebibyte, evidence.HoldUnassigned)
	f.holdFor(model.InfoHash{1}, TinyClaimBytes-1, evidence.HoldUnreceived)
	want := []HeldBytes{
		{model.InfoHash{2}, holdreason.MoreThanDownloaded, 9 * mebibyte},
		{model.InfoHash{2}, holdreason.ProofAwaited, 5 * mebibyte}, {model.InfoHash{3}, holdreason.ProofAwaited, 5 * mebibyte},
	}
	f.NowMs += 9 * windowMs
	if got := f.statement(f.NowMs); !slices.Equal(got.Rows, want) || got.Bytes != 19*mebibyte || got.AsOfMs%windowMs != 0 {
		t.Errorf("the statement is %+v", got)
	}
	if got := call(f, ReadStatement, StatementRequest{1, f.NowMs, 2}); !slices.Equal(got.Rows, want[2:]) || got.Count != 3 {
		t.Errorf("its last page is %+v", got)
	}
	f.pardon()
	if now, later := f.statement(f.NowMs), f.statement(f.NowMs+4*windowMs); !slices.Equal(now.Rows, want) || later.Count != 0 {
		t.Errorf("after a pardon it is %+v, and then %+v", now, later)
	}
}
