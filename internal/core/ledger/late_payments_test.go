package ledger

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

func (f *fixture) creditedOn(torrent byte) int64 {
	return f.byTorrent()[model.InfoHash{torrent}].Credited
}

func TestAClaimPastTheLimitOnSpeedIsNotPaidLate(t *testing.T) {
	for name, later := range map[string]func(*fixture, *deniedClaim){
		"late backing": func(f *fixture, c *deniedClaim) { f.backLate(c, c.bytes) },
		"a revocation": func(f *fixture, _ *deniedClaim) { f.revoke(1) },
	} {
		f, waiting := startWithTransfers(t), &deniedClaim{torrent: 2, bytes: 8 * mebibyte}
		f.deliverClaim(waiting)
		f.NowMs += windowMs
		fast := f.finding(1, 1<<50, 0)
		fast.InfoHash, fast.Weighted, fast.LogRate = model.InfoHash{1}, fast.Claimed, exact.Fix(40)
		fast.Hosts = []evidence.HostObservation{{Host: 1, Denied: mebibyte}}
		f.deliverFinding(fast)
		later(f, &deniedClaim{torrent: 1, bytes: fast.Claimed, windowMs: fast.WindowStartMs})
		if f.backLate(waiting, waiting.bytes); f.creditedOn(1) != 0 || f.creditedOn(2) != waiting.bytes {
			t.Errorf("after %s the impossible claim has %d bytes, and the other %d", name, f.creditedOn(1), f.creditedOn(2))
		}
		f.wantReplay()
	}
}

// Nothing has earned the member an allowance, so only sure bytes can pay its excused ones.
func TestBytesThatHaveLeftTheHoldsEarnNoSureBytes(t *testing.T) {
	for releases, want := range map[bool]int64{false: 4 * mebibyte, true: 8 * mebibyte} {
		f := startWithTransfers(t)
		f.excuseOn(1, 8*mebibyte, 1)
		if releases {
			f.releaseTorrent(1, 1)
		}
		f.excuseOn(2, 4*mebibyte, 2)
		f.deliverFinding(evidence.Finding{
			Version: evidence.Version2, Member: 1, InfoHash: model.InfoHash{1}, WindowStartMs: f.NowMs, ExcusedParts: evidence.ExcusedParts{Sure: 4 * mebibyte},
		})
		if f.creditedOn(1) != want || f.creditedOn(2) != 0 {
			t.Errorf("with a release: %t, the sure claim has %d bytes, and the other %d", releases, f.creditedOn(1), f.creditedOn(2))
		}
		f.wantReplay()
	}
}

func TestARevocationLongAfterAReleasePaysNoOtherBytes(t *testing.T) {
	f := startWithTransfers(t)
	f.deliverClaim(&deniedClaim{torrent: 1, bytes: 4 * mebibyte, denied: 4 * mebibyte, host: 1})
	f.releaseTorrent(1, 1)
	f.NowMs += (lotAgeMax + lotSweepAges) * windowMs
	f.deliverClaim(&deniedClaim{torrent: 1, bytes: 8 * mebibyte})
	if f.revoke(1); f.creditedOn(1) != 4*mebibyte {
		t.Errorf("%d bytes are credited", f.creditedOn(1))
	}
	f.wantReplay()
}

// mergedClaims has three claims of torrent 1 held as one. Machine 1 has denied one of them.
func mergedClaims(t *testing.T, denied int) (*fixture, []*deniedClaim) {
	f := startWithTransfers(t)
	for n := range holdsMax {
		f.holdFor(model.InfoHash{9, byte(n)}, 1000, evidence.HoldWaiting)
	}
	claims := []*deniedClaim{{torrent: 1, bytes: mebibyte}, {torrent: 1, bytes: mebibyte}, {torrent: 1, bytes: mebibyte}}
	claims[denied].denied, claims[denied].host = mebibyte, 1
	for _, c := range claims {
		f.deliverClaim(c)
	}
	return f, claims
}

func TestLateBackingOfMergedHoldsLowersOnlyItsOwnDenial(t *testing.T) {
	for denied, backs := range [][]int{{0, 1, 2}, {1, 2}, {0, 1, 2}} {
		for _, backed := range backs {
			f, claims := mergedClaims(t, denied)
			f.backLate(claims[backed], mebibyte)
			want := int64(2 * mebibyte)
			if backed == denied {
				want = mebibyte
			}
			if f.revoke(1); f.creditedOn(1) != want {
				t.Errorf("with claim %d denied and claim %d backed, %d bytes are credited", denied, backed, f.creditedOn(1))
			}
			f.wantReplay()
		}
	}
}

// The scorer names merged claims by their first window, so that backing may as well be for the denied claim.
func TestKnownBugBackingOfAnEarlierMergedHoldLowersADenial(t *testing.T) {
	f, claims := mergedClaims(t, 1)
	f.backLate(claims[0], mebibyte)
	f.revoke(1)
	knownbug.Expect(t, f.creditedOn(1), knownbug.Bound[int64]{Right: 2 * mebibyte, Worst: mebibyte}, "%d bytes are credited", f.creditedOn(1))
}

func TestFreeCopiesAreNotTakenToBeFullOnceTheyCanBeRead(t *testing.T) {
	f := start(t)
	f.sendFree(100, 1, mebibyte)
	f.sendFree(200, 1, 0)
	shards := []fsm.StateMachine{f.Leader, f.Follower}
	for _, m := range shards {
		m.(*Shard).archive = gappedArchive{m.(*Shard).archive}
	}
	if err := Prepare(f.Twins, group, new(f.freeBatch(100, 1, mebibyte)), true); err != nil {
		t.Fatal(err)
	}
	for _, m := range shards {
		m.(*Shard).archive = m.(*Shard).archive.(gappedArchive).Archive
	}
	f.NowMs += windowMs
	f.deliver(f.freeBatch(100, 1, mebibyte))
	f.wantBackedCopies(2)
}

// It names no torrent, so nothing shows that a download has since backed its bytes.
func TestKnownBugADenialFromBeforeLevel7CanPayOtherBytes(t *testing.T) {
	f, denied := startWith(t, model.SixthLevelPolicy(windowMs, windowMs)), &deniedClaim{torrent: 1, bytes: 4 * mebibyte, denied: 2 * mebibyte, host: 1}
	f.deliverClaim(denied)
	f.deliverClaim(&deniedClaim{torrent: 4, bytes: 8 * mebibyte})
	f.backLate(denied, denied.bytes)
	f.revise(func(p *model.Policy) { p.Level = model.Level7 })
	f.revoke(1)
	extra := call(f, GetMember, 1).Credited - denied.bytes
	knownbug.Expect(t, extra, knownbug.Bound[int64]{Right: 0, Worst: denied.denied}, "%d invented bytes are paid", extra)
}
