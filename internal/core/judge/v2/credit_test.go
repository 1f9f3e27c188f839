package v2_test

import (
	"math"
	"testing"

	"pgregory.net/rapid"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestTheAllowanceIsATenthOfBackedBytes(t *testing.T) {
	m := newMember(t)
	m.claim(toSilentLeecher(giB))
	m.wantAwarded(0)
	m.claim(backed(20 * giB))
	m.wantAwarded(21 * giB)
	m.claim(toSilentLeecher(giB / 2))
	m.wantVerdict(judge.Plausible, "allowance")
	m.repeat(5, toSilentLeecher(giB))
	m.wantAwarded(22 * giB)
}

func TestTheAllowancePaysAtMostTenGibibytesInAnyThirtyDays(t *testing.T) {
	const windowsInPeriod = 30 * 48
	m := newMember(t)
	m.repeat(4, backed(1000*giB))
	paid := []int64{m.Awarded}
	for window := range 4 * windowsInPeriod {
		m.claim(toSilentLeecher(giB / 8))
		paid = append(paid, m.Awarded)
		if gain := m.Awarded - paid[max(0, window+1-windowsInPeriod)]; gain > 10*giB {
			t.Fatalf("30 days up to window %d paid %d bytes", window, gain)
		}
	}
	m.wantAwarded(4040 * giB)
}

func TestALateDownloadPaysOnceAndRestoresTheAllowance(t *testing.T) {
	m := newMember(t)
	m.claim(backed(1000 * giB))
	for range 5 {
		m.claim(toSilentLeecher(8 * giB))
		m.wantAwarded(m.Claimed)
		m.claim(evidence.Finding{Released: 8 * giB, Excused: -8 * giB, Explained: -8 * giB})
		m.wantAwarded(m.Claimed)
	}
	m.claim(unbacked(giB))
	m.wantAwarded(1040 * giB)
}

func TestOneDownloadersFreeCopiesBackFourOfOneMembers(t *testing.T) {
	for puppets, want := range map[int]int64{1: 4 * giB, 13: 13 * 4 * giB} {
		m := newMember(t)
		for swarm := range 40 {
			f := backed(int64(puppets) * giB)
			f.InfoHash[0] = byte(swarm)
			for puppet := range puppets {
				f.Free = append(f.Free, evidence.Part{Member: model.MemberID(100 + puppet), Bytes: giB, CopyPPM: 1e6})
			}
			m.claim(f)
		}
		m.wantVerdict(judge.InsufficientEvidence, "four copies")
		m.wantAwarded(want + want/10)
		m.wantStanding(judge.Suspect, "Nearly all")
		// No swarm's release can pay for what the cap withdrew.
		m.claim(evidence.Finding{Released: 1000 * giB})
		m.wantAwarded(want + want/10)
	}
}

func TestFreeCopiesAreCappedHoweverManyAccomplicesTakeTurns(t *testing.T) {
	for _, accomplices := range []int64{33, 80, 1000} {
		m := newMember(t)
		for n := range 12 * accomplices {
			f := backed(giB)
			f.Free = []evidence.Part{{Member: model.MemberID(100 + n%accomplices), Bytes: giB, CopyPPM: 1e6}}
			if m.claim(f); n+1 == 3*accomplices {
				m.wantAwarded(m.Claimed)
			}
		}
		// The allowance adds a tenth, and the count is an estimate.
		if copies := float64(m.Credited) / giB / float64(accomplices); copies > 5 {
			t.Errorf("each of %d accomplices backs %.1f copies", accomplices, copies)
		}
	}
}

func TestSharesOfManyFreeCopiesAreNotCapped(t *testing.T) {
	m := newMember(t)
	for swarm := range 300 {
		f := backed(giB)
		f.Free = []evidence.Part{{Member: 100, Bytes: giB / 100, CopyPPM: 1e4}, {Member: model.MemberID(200 + swarm), Bytes: giB / 2, CopyPPM: 5e5}}
		m.claim(f)
	}
	m.wantAwarded(m.Claimed)
}

func TestSpeedIsLimitedOverAllTorrents(t *testing.T) {
	seedbox, minter := newMember(t), newMember(t)
	for range 3 {
		seedbox.nowMs += windowMs
		for torrent := range byte(100) {
			// Bursts at 10 Gbit/s, which together fill that line.
			f := backed(22e9)
			f.InfoHash[0], f.LogRate = torrent, exact.Fix(exact.Log(1.25e9))
			seedbox.claimAlso(f)
		}
	}
	seedbox.wantAwarded(seedbox.Claimed)
	for torrent := range byte(100) {
		f := backed(1000 * giB)
		f.InfoHash[0] = torrent
		minter.claimAlso(f)
	}
	minter.wantAwarded(10_000 * giB)
	minter.wantVerdict(judge.InsufficientEvidence, "no line has")
	minter.wantStanding(judge.Suspect, "no line has")
}

func TestSpeedIsLimitedInTheBacklogOfAShardThatWasDown(t *testing.T) {
	minter := newMember(t)
	for range 10 {
		minter.nowMs += windowMs
		minter.claimAlso(backed(giB))
	}
	minter.nowMs -= 8 * windowMs
	for torrent := range byte(100) {
		f := backed(1000 * giB)
		f.InfoHash[0] = torrent
		minter.claimAlso(f)
	}
	minter.wantAwarded(10_010 * giB)
}

func TestPossessionNeedsVerifiedPiecesFromTwoHosts(t *testing.T) {
	m := newMember(t)
	want := func(after string, possession evidence.Possession) {
		t.Helper()
		if got := m.Prior(1).Possession; got != possession {
			t.Errorf("after %s possession is %d, want %d", after, got, possession)
		}
	}
	for host := range model.HostID(5) {
		m.claim(observed(evidence.HostObservation{Host: 1 + host}))
		m.claim(observed(evidence.HostObservation{Host: 1 + host, Failed: 1}))
	}
	want("junk", evidence.PossessionUnknown)
	m.repeat(5, observed(evidence.HostObservation{Host: 1, Verified: miB}))
	want("one host's word", evidence.PossessionUnknown)
	m.claim(observed(evidence.HostObservation{Host: 2, Verified: miB}))
	want("two hosts' word", evidence.PossessionProved)
	m.repeat(5, observed(evidence.HostObservation{Host: 3, Refuted: true}))
	want("one host's refutations", evidence.PossessionProved)
	m.claim(observed(evidence.HostObservation{Host: 4, Refuted: true}))
	want("two hosts' refutations", evidence.PossessionRefuted)
	m.revoke(4)
	want("revoking one of those", evidence.PossessionProved)
	m.repeat(8*48, backed(miB))
	want("eight days", evidence.PossessionUnknown)
}

func TestRevokingAHostEndsTheCoverThatItGave(t *testing.T) {
	m := newMember(t)
	m.claim(observed(evidence.HostObservation{Host: 9, Verified: 1, Failed: 1}))
	m.repeat(30, toSilentLeecher(giB))
	m.wantStanding(judge.Good, "")
	if m.revoke(8) || !m.revoke(9) {
		t.Fatal("the wrong revocation touched the member")
	}
	m.wantStanding(judge.Suspect, "Nearly all")
	if prior := m.Prior(1); prior.EverVerified || prior.FailedPiece {
		t.Errorf("the prior is %+v", prior)
	}
}

func TestRevokingALyingHostPaysItsVictims(t *testing.T) {
	for _, level := range []model.Level{model.Level6, model.LevelMax} {
		checkRevokingALyingHost(t, level)
	}
}

func checkRevokingALyingHost(t *testing.T, level model.Level) {
	m := newMember(t)
	m.policy.Level = level
	denied := unbacked(100 * miB)
	denied.Hosts = []evidence.HostObservation{{Host: 1, Denied: 100 * miB}}
	denied.BeliefUpdate.Witness[4] = exact.One
	m.claim(unbacked(7 * miB))
	m.repeat(18, denied)
	m.wantStanding(judge.Suspect, "")
	m.revoke(1)
	m.wantAwarded(1800 * miB)
	m.wantStanding(judge.Good, "")
	// This was scored before the revocation.
	if m.claim(denied); level.Follows(model.NamedDenials) {
		m.revoke(1) // as the ledger does then
	}
	m.wantAwarded(1900 * miB)
	if m.revoke(1) || m.Prior(1).MemberBelief.Witness != (evidence.Likelihoods{}) {
		t.Errorf("something of the host is left: %+v", m.Prior(1))
	}
}

func TestADenialIsRememberedAfterHundredsOfOthers(t *testing.T) {
	m := newMember(t)
	for host := range model.HostID(200) {
		denied := unbacked(miB)
		denied.Hosts = []evidence.HostObservation{{Host: 1 + host, Denied: miB}}
		m.claim(denied)
	}
	m.revoke(200)
	m.wantAwarded(miB)
}

func TestAHostThatDeniesWhatOthersConfirmIsFlagged(t *testing.T) {
	var tallies judge.Tallies
	m := newMember(t)
	for round := range 80 {
		seen := evidence.HostObservation{Host: model.HostID(1 + round%4), Verified: miB}
		f := backed(miB)
		if seen.Host == 4 {
			seen.Verified, seen.Denied, f.Backed = 0, miB, 0
		}
		f.Hosts = []evidence.HostObservation{seen}
		m.Tally(&tallies, &f)
		m.claim(f)
	}
	if flagged := tallies.Disagreeing(); len(flagged) != 1 || flagged[0] != 4 {
		t.Errorf("flagged %v of %+v", flagged, tallies)
	}
}

var anyAmount = rapid.OneOf(rapid.SampledFrom([]int64{0, 0, 1, miB, giB, 20 * giB, math.MaxInt64, math.MinInt64}), rapid.Int64Range(-giB, 4*giB), rapid.Int64())

// The member checks the invariants at every step. This adds the bound on what is paid.
func TestNoFindingsArePaidBeyondTheirBackingAndTheAllowance(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m, granted, bounded := newMember(t), 0.0, true
		var floor, sure float64
		amount := func() int64 { return anyAmount.Draw(t, "amount") }
		host := func() model.HostID { return model.HostID(rapid.IntRange(1, 3).Draw(t, "host")) }
		claim := func(t *rapid.T) {
			part := evidence.Part{Member: model.MemberID(rapid.IntRange(2, 40).Draw(t, "other")), Bytes: amount(), CopyPPM: amount()}
			f := evidence.Finding{
				Claimed: amount(), Backed: amount(), Released: amount(), Excused: amount(), Explained: amount(), ReportsMissing: amount() == 0,
				Free: []evidence.Part{part}, Takers: []evidence.Part{part}, LogRate: 1,
				Hosts: []evidence.HostObservation{{Host: host(), Verified: amount(), Denied: amount()}},
			}
			if rapid.Bool().Draw(t, "divided") {
				f.ExcusedParts = evidence.ExcusedParts{Sure: amount(), Unreceived: amount()}
			}
			if sure += float64(max(0, f.ExcusedParts.Sure)); f.Hosts[0].Verified > 0 {
				floor = 2 * giB
			}
			granted += float64(max(0, min(f.Backed, f.Claimed))) + float64(max(0, f.Released))
			m.claim(f)
		}
		t.Repeat(map[string]func(*rapid.T){
			"claim": claim, "another claim": claim, "a third claim": claim,
			"dismiss": func(*rapid.T) { m.Dismiss() },
			"convict": func(*rapid.T) {
				for range 25 {
					f := m.audited(3)
					granted += float64(f.Backed)
					m.claim(f)
				}
			},
			"expire": func(*rapid.T) {
				m.policy.HeldExpiryMs = windowMs
				m.step(func() []judge.Entry { return []judge.Entry{m.Expire(&m.policy, m.nowMs)} })
			},
			"overrule": func(t *rapid.T) {
				bounded = false
				rapid.SampledFrom([]func(){m.pardon, func() { m.revoke(host()) }, func() { m.policy.Enforcement = model.EnforceObserve }}).Draw(t, "how")()
			},
			"": func(t *rapid.T) {
				if bounded && float64(m.Credited) > granted+min(granted/10+floor, 10*giB)+min(sure, 10*giB)+granted/1e9 {
					t.Fatalf("%d bytes are credited for %.0f backed", m.Credited, granted)
				}
			},
		})
	})
}

func TestAnImpossibleSpeedIsSuspectWithoutBacking(t *testing.T) {
	m := newMember(t)
	for range 2 {
		m.claim(unbacked(1 << 50))
		m.wantStanding(judge.Suspect, "no line has")
		before := m.Awarded
		m.back(m.nowMs, 1<<50, 100)
		m.wantAwarded(before)
		m.pardon()
	}
}
