package ledger

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// judgeWithoutAShard is what a Sequencer does once it has waited long enough.
func (f *fixture) judgeWithoutAShard() {
	f.Helper()
	if err := Judge(f.Twins, group, call(f, NextTurn, codec.Empty{}).Patience.Partial, nil); err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) judgeAll() {
	for call(f, NextTurn, codec.Empty{}).Waiting {
		f.judgeTurn()
	}
}

// The allowance covers one of two excused claims of one window, and the wait for the second one's shard runs out.
func TestTheClaimsOfAShardThatWasDownKeepTheirPlaceInTheAllowance(t *testing.T) {
	const bytes = 100 * mebibyte
	awarded := func(multipliers ...int64) int64 {
		f := start(t)
		f.claim(1, 10*bytes, 10*bytes)
		findings := make([]evidence.Finding, len(multipliers))
		for i, multiplier := range multipliers {
			findings[i] = f.finding(1, bytes, 0)
			findings[i].InfoHash, findings[i].Weighted, findings[i].Excused = model.InfoHash{byte(multiplier)}, multiplier*bytes, bytes
		}
		findings[1].WindowStartMs = findings[0].WindowStartMs
		f.enqueue(findings[0], f.finding(3, bytes, bytes))
		f.judgeWithoutAShard()
		f.enqueue(findings[1])
		f.judgeAll()
		return call(f, GetMember, 1).Awarded
	}
	if difference := awarded(2, 1) - awarded(1, 2); difference != 0 {
		t.Errorf("which shard was down changes the award by %d bytes", difference)
	}
}

// The timely shard delivers four more windows before the late one's backlog comes.
func TestABacklogIsAddedToTheOtherShardsClaimsForTheLimitOnSpeed(t *testing.T) {
	awarded := func(judgeMeanwhile func(*fixture)) int64 {
		f := start(t)
		startMs := f.finding(1, 1, 1).WindowStartMs
		claims := func(shard byte, window, bytes int64, count byte) (findings []evidence.Finding) {
			for i := range count {
				finding := f.finding(1, bytes, bytes)
				finding.InfoHash, finding.WindowStartMs, finding.LogRate = model.InfoHash{i, shard}, startMs+window*windowMs, exact.Fix(30)
				findings = append(findings, finding)
			}
			return findings
		}
		f.enqueue(claims(1, 0, 100<<30, 150)...)
		for window := range int64(4) {
			judgeMeanwhile(f)
			f.enqueue(claims(1, 1+window, mebibyte, 1)...)
		}
		f.enqueue(claims(2, 0, 100<<30, 150)...)
		f.judgeAll()
		return call(f, GetMember, 1).Awarded
	}
	timely := awarded(func(*fixture) {})
	if late := awarded((*fixture).judgeWithoutAShard); late != timely || timely == 0 || timely > 150*100<<30 {
		t.Errorf("%d GiB are paid with a late shard, and %d without", late>>30, timely>>30)
	}
}
