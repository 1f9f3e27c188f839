package v2

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestAClientThatReportsOnStoppingKeepsItsBackingAtTheSwitchFromLevel1(t *testing.T) {
	const size = 1 << 30
	first := model.Period{FromMs: firstMs, ToMs: firstMs + windowMs}
	h := acrossTheSwitch(t, size, false, evidence.Claim{Member: 2, Period: first, Downloaded: size, LeftBefore: size, DownPercent: 100})
	if h.backed[1] != size {
		t.Errorf("a download of 1,024 MiB backs %d", h.backed[1]>>20)
	}
}

// lateSeeder is a swarm in which leechers finish in some of version 1's windows. Member 2 serves some of them
// and says so at once. Member 1 serves others, and claims a multiple of that after the switch.
type lateSeeder struct {
	// hiddenPercent of the leechers only let left fall.
	hiddenPercent int
	multiple      int64
}

// play returns what the leechers have reported, member 1's part of that, and what is backed.
func (l lateSeeder) play(t *testing.T, seed uint64, unrecorded bool) (reported, served int64, backed map[model.MemberID]int64) {
	const size = 1 << 30
	random, h := rand.New(rand.NewPCG(seed, 40)), newHistory(seed, false)
	h.size, h.claims, h.reports, h.unrecorded = size, nil, nil, unrecorded
	oldWindows := 1 + random.Int64N(12)
	for n := range model.MemberID(1 + random.IntN(30)) {
		toMs := firstMs + 1 + random.Int64N(oldWindows*windowMs)
		download := evidence.Claim{Member: 3 + n, Period: model.Period{FromMs: toMs - 1 - random.Int64N(windowMs), ToMs: toMs}, LeftBefore: size, DownPercent: 100}
		if random.IntN(100) >= l.hiddenPercent {
			download.Downloaded = size
		}
		h.claims, reported = append(h.claims, download), reported+download.Downloaded
		if random.IntN(2) == 0 {
			h.claims = append(h.claims, evidence.Claim{Member: 2, Period: download.Period, Uploaded: size, UpPercent: 100})
		} else {
			served += download.Downloaded
		}
	}
	slices.SortStableFunc(h.claims, func(a, b evidence.Claim) int { return cmp.Compare(a.ToMs, b.ToMs) })
	span := model.Period{FromMs: firstMs - windowMs, ToMs: firstMs + (oldWindows+random.Int64N(6))*windowMs + 1000}
	h.claims = append(h.claims, evidence.Claim{Member: 1, Period: span, Uploaded: l.multiple * max(size, served), UpPercent: 100, Stopped: true})
	h.play(t, oldWindows)
	return reported, served, h.backed
}

func TestAnHonestLateSeederIsPaidAcrossTheSwitchFromLevel1(t *testing.T) {
	for seed := range uint64(100) {
		if _, served, backed := (lateSeeder{multiple: 1}).play(t, seed, false); backed[1] < served*97/100 {
			t.Errorf("seed %d: %d MiB of %d are backed", seed, backed[1]>>20, served>>20)
		}
	}
}

func TestTheEarlierDownloadsBackNothingBeyondWhatWasReported(t *testing.T) {
	for _, l := range []lateSeeder{{0, 3}, {25, 1}, {25, 3}, {100, 3}} {
		for seed := range uint64(50) {
			reported, _, backed := l.play(t, seed, false)
			_, _, without := l.play(t, seed, true)
			if all := backed[1] + backed[2]; all > max(without[1]+without[2], reported)*103/100 {
				t.Errorf("%+v, seed %d: reports of %d MiB back %d", l, seed, reported>>20, all>>20)
			}
		}
	}
}

func TestTheSwitchFromLevel1KnowsWhoseDownloadsAreLeft(t *testing.T) {
	const size = 1 << 30
	in := func(window int64) model.Period {
		return model.Period{FromMs: firstMs + window*windowMs, ToMs: firstMs + window*windowMs + 1000}
	}
	download := func(member model.MemberID, window int64, percent model.Percent) evidence.Claim {
		return evidence.Claim{Member: member, Period: in(window), Downloaded: size, LeftBefore: size, DownPercent: percent}
	}
	for name, c := range map[string]struct {
		claims                       []evidence.Claim
		claimed, wantLeast, wantMost int64
	}{
		"its own, forgotten":  {[]evidence.Claim{download(1, 0, 100)}, size, 0, 0},
		"its own, remembered": {[]evidence.Claim{download(1, 3, 100)}, size, 0, 0},
		"its own, free":       {[]evidence.Claim{download(1, 3, 0)}, size, 0, 0},
		"its own, and then another's": {
			[]evidence.Claim{download(1, 0, 100), {Member: 3, Period: in(0), Uploaded: size, UpPercent: 100}, download(2, 1, 100)}, size, size, size,
		},
		"two free copies": {[]evidence.Claim{download(2, 2, 0), download(2, 3, 0)}, 3 * size, size, size * 5 / 4},
	} {
		h := newHistory(1, false)
		h.size, h.reports = size, nil
		h.claims = append(slices.Clone(c.claims), evidence.Claim{Member: 1, Period: during(0, 8), Uploaded: c.claimed, UpPercent: 100, Stopped: true})
		if h.play(t, 4); h.backed[1] < c.wantLeast || h.backed[1] > c.wantMost {
			t.Errorf("%s: %d MiB are backed", name, h.backed[1]>>20)
		}
	}
}

// acrossTheSwitch adds member 1's claim, which spans version 1's two windows and ends just after them.
func acrossTheSwitch(t *testing.T, size int64, unrecorded bool, claims ...evidence.Claim) *history {
	t.Helper()
	h := newHistory(1, false)
	h.size, h.reports, h.unrecorded = size, nil, unrecorded
	h.claims = append(h.claims[:0], claims...)
	h.claims = append(h.claims, evidence.Claim{Member: 1, Period: during(0, 2), Uploaded: size, UpPercent: 100, Stopped: true})
	h.play(t, 2)
	return h
}

// Version 1's state does not say which claims a download has backed. Member 4 only lets left fall.
func TestADownloadBacksClaimsOnBothSidesOfTheSwitchFromLevel1(t *testing.T) {
	const size = 1 << 30
	first := model.Period{FromMs: firstMs, ToMs: firstMs + windowMs}
	for _, unrecorded := range []bool{false, true} {
		h := acrossTheSwitch(t, size, unrecorded,
			evidence.Claim{Member: 2, Period: first, Downloaded: size / 2, LeftBefore: size, LeftAfter: size / 2, DownPercent: 100},
			evidence.Claim{Member: 3, Period: first, Uploaded: size / 2, UpPercent: 100},
			evidence.Claim{Member: 4, Period: first, LeftBefore: size, DownPercent: 100})
		if backed := h.backed[1] + h.backed[3]; backed > size/2*103/100 {
			t.Errorf("a download of 512 MiB backs %d", backed>>20)
		}
	}
}

// Version 1 paid member 2 for bare falls in left too, which cannot be taken back. The late claim gets only what that leaves.
// In one swarm of 200, that version paid more than its own state records, by an estimate that it later lowered.
func TestTheSwitchFromLevel1KeepsOnlyUnusedReportedDownloads(t *testing.T) {
	for _, l := range []lateSeeder{{0, 3}, {25, 1}, {25, 3}, {100, 3}} {
		var overpaid []uint64
		for seed := range uint64(200) {
			reported, _, backed := l.play(t, seed, false)
			if backed[1] > max(0, reported-backed[2])+max(reported, backed[2])*3/100 {
				overpaid = append(overpaid, seed)
			}
		}
		if len(overpaid) > 1 {
			t.Errorf("%+v: the late claim gets more on seeds %v", l, overpaid)
		}
	}
}
