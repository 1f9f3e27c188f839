package v2

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// goodPiece is a whole proof from an audit.
func goodPiece(member model.MemberID, host model.HostID, during model.Period) evidence.Observation {
	const bytes = 16 << 10
	return evidence.Observation{
		Session: uint64(member) + uint64(during.FromMs), Host: host, Member: member, Period: during,
		Received: bytes, Verified: bytes, TakeBytes: bytes, WantedMs: -1, UnchokedMs: -1, Final: true, Audit: true,
	}
}

// followKnown scores a swarm with witnesses whose members have all sent pieces of other torrents, in the windows
// that have claims or that the scorer asks for, and in those of also. It returns the sums of each member's findings.
func (h *history) followKnown(t *testing.T, edit func(n int64, in *evidence.Inputs), also ...int64) map[model.MemberID]evidence.Finding {
	t.Helper()
	sums, scored := map[model.MemberID]evidence.Finding{}, map[int64]bool{}
	for _, n := range also {
		scored[n] = true
	}
	var result evidence.Result
	for n := range int64(100) {
		in := h.inputs(n, result.ScorerState)
		if due := result.RevisitAtMs != 0 && result.RevisitAtMs < in.Window.ToMs; !due && !scored[n] && len(in.Claims) == 0 {
			continue
		}
		in.Audited, in.SealedAtMs = true, in.Window.ToMs+in.Policy.DueAfterMs()
		for member := range model.MemberID(64) {
			in.Priors = append(in.Priors, evidence.Prior{Member: 1 + member, EverVerified: true, Possession: evidence.PossessionProved})
		}
		edit(n, in)
		result = h.score(t, in)
		for _, f := range result.Findings {
			sum, free := sums[f.Member], &f.FreeBytes
			sum.Backed, sum.Excused = sum.Backed+f.Backed+f.Released, sum.Excused+f.Excused
			sum.FreeBytes.Proved += free.Proved
			sum.FreeBytes.Missed += free.Missed
			sum.FreeBytes.Misses += free.Misses
			sum.FreeBytes.Unasked += free.Unasked
			sum.FreeBytes.Unpaid[0] = max(sum.FreeBytes.Unpaid[0], free.Unpaid[0])
			sums[f.Member] = sum
		}
	}
	return sums
}

// oneFreeCopy has member 1 send member 2 a free copy, which is reported in window 2.
func oneFreeCopy(size int64) *history {
	return &history{size: size, claims: []evidence.Claim{
		{Member: 2, Period: during(0, 0), LeftBefore: size, LeftAfter: size, Joined: true},
		{Member: 1, Period: during(0, 2), Uploaded: size, UpPercent: 100},
		{Member: 2, Period: during(0, 2), Downloaded: size, LeftBefore: size},
	}}
}

func TestAFreeDownloadBacksNothingWithoutAPieceOfItsOwnTorrent(t *testing.T) {
	const size = 1 << 30
	piece := func(at int64, partBytes int64) func(int64, *evidence.Inputs) {
		return func(n int64, in *evidence.Inputs) {
			if e := goodPiece(2, 5, in.Window); n == at {
				e.PartBytes = partBytes
				in.Observations = append(in.Observations, e)
			}
		}
	}
	misses := func(record evidence.Misses) func(int64, *evidence.Inputs) {
		return func(_ int64, in *evidence.Inputs) { in.Priors[1].Misses = record }
	}
	proved, missed := evidence.FreeBytes{Proved: size}, evidence.FreeBytes{Missed: size, Misses: 1, Unpaid: [3]model.MemberID{1}}
	for name, c := range map[string]struct {
		edit   func(n int64, in *evidence.Inputs)
		backed bool
		told   evidence.FreeBytes
	}{
		"no piece":                  {misses(evidence.MissesNone), false, missed},
		"a piece in time":           {piece(3, 0), true, proved},
		"a piece before the report": {piece(1, 0), true, proved},
		"a late piece":              {piece(40, 0), true, evidence.FreeBytes{Proved: size, Unpaid: missed.Unpaid}},
		"a piece of its half":       {piece(1, size/2), true, proved},
		"a piece of its first part": {piece(1, size/8), false, evidence.FreeBytes{Proved: size / 4, Missed: size - size/4, Misses: 1, Unpaid: missed.Unpaid}},
		"misses that are forgiven":  {misses(evidence.MissesForgiven), true, missed},
		"misses that are not":       {misses(evidence.MissesOwed), false, missed},
		"the same part in a storm": {func(n int64, in *evidence.Inputs) {
			if piece(1, size/8)(n, in); n == 1 {
				in.Storm = &evidence.Storm{StartMs: firstMs, Toured: true}
			}
		}, true, evidence.FreeBytes{Proved: size / 4}},
		"a piece whose host is revoked": {func(n int64, in *evidence.Inputs) {
			if piece(1, 0)(n, in); n >= 2 {
				in.Policy.RevokedHosts = []model.HostID{5}
			}
		}, false, missed},
		"witnesses that were away": {func(_ int64, in *evidence.Inputs) { in.WitnessesAwayMs = min(in.Window.ToMs, firstMs+4*windowMs) }, true, evidence.FreeBytes{}},
		"the same for a habit of misses": {func(_ int64, in *evidence.Inputs) {
			in.WitnessesAwayMs, in.Priors[1].Misses = min(in.Window.ToMs, firstMs+4*windowMs), evidence.MissesHabitual
		}, false, missed},
		"witnesses that were retired": {func(n int64, in *evidence.Inputs) { in.Unauditable = n >= 40 }, true, missed},
	} {
		for _, level := range []model.Level{model.Level6, model.Level7} {
			h := oneFreeCopy(size)
			// From level 7 no fault of the fleet's makes a miss. The record says so, and not the time.
			if h.level = level; level == model.Level7 && (name == "witnesses that were away" || name == "a piece whose host is revoked") {
				h.stays, c.backed, c.told = true, true, evidence.FreeBytes{Unasked: size}
			}
			sums := h.followKnown(t, c.edit, 1, 3, 40)
			if backed := sums[1].Backed; backed != 0 != c.backed || c.backed && backed != size || sums[2].FreeBytes != c.told {
				t.Errorf("%s, level %d: %d bytes are backed, and the downloader's record is told %+v", name, level, backed, sums[2].FreeBytes)
			}
		}
	}
}

// The downloader's record forgives its misses until it hears of this one.
func TestAMissIsForgivenOnlyOnceTheRecordHasCountedIt(t *testing.T) {
	const size = 1 << 30
	h := &history{size: size, claims: []evidence.Claim{
		{Member: 1, Period: during(0, 0), Uploaded: size, UpPercent: 100},
		{Member: 2, Period: during(0, 0), Downloaded: size, LeftBefore: size},
	}}
	sums := h.followKnown(t, func(n int64, in *evidence.Inputs) {
		if in.Priors[1].Misses = evidence.MissesForgiven; n > missedAge {
			in.Priors[1].Misses = evidence.MissesOwed
		}
	})
	if sums[1].Backed != 0 {
		t.Errorf("%d bytes are backed", sums[1].Backed)
	}
}

// Member 1 serves sixty others, whose slack would cover a whole copy. Member 2 invents one, down and up.
func TestAnInventedCopyDoesNotPassInABusySwarmsSlack(t *testing.T) {
	const size, leechers = 1 << 30, 60
	h := &history{size: size, claims: []evidence.Claim{
		{Member: 1, Period: during(0, 0), Uploaded: leechers * size, UpPercent: 100},
		{Member: 2, Period: during(0, 0), Uploaded: size, UpPercent: 100, Downloaded: size, LeftBefore: size},
	}}
	for member := range model.MemberID(leechers) {
		h.claims = append(h.claims, evidence.Claim{Member: 3 + member, Period: during(0, 0), Downloaded: size, LeftBefore: size, DownPercent: 100})
	}
	sums := h.followKnown(t, func(int64, *evidence.Inputs) {})
	if sums[1].Backed != leechers*size || sums[2].Backed != 0 || sums[2].Excused != 0 {
		t.Errorf("the seeder has %+v, and the cheat %+v", sums[1], sums[2])
	}
}

// Member 1 seeds a storm. Member 2 fetches a free copy, and sends one to member 3, which is charged. No witness meets member 2.
func TestAMemberThatLeavesAStormAsItFinishesHasTheBenefitOfTheDoubt(t *testing.T) {
	const size = 1 << 30
	for name, c := range map[string]struct {
		seedsMs        int64
		record         evidence.Misses
		seeder, leaver int64
	}{
		"once":                  {0, evidence.MissesNone, size, size},
		"then only its seeders": {0, evidence.MissesOwed, size, 0},
		"not if it stays":       {windowMs + 1, evidence.MissesNone, size, 0},
	} {
		down := model.Period{FromMs: firstMs, ToMs: firstMs + windowMs/4}
		h := &history{size: size, claims: []evidence.Claim{
			{Member: 1, Period: down, Uploaded: size, UpPercent: 100},
			{Member: 3, Period: down, Downloaded: size, LeftBefore: size, DownPercent: 100},
			{Member: 2, Period: down, Uploaded: size, UpPercent: 100, Downloaded: size, LeftBefore: size},
			{Member: 2, Period: model.Period{FromMs: down.ToMs, ToMs: down.ToMs + c.seedsMs}, Stopped: true},
		}}
		sums := h.followKnown(t, func(n int64, in *evidence.Inputs) {
			if in.Priors[1].Misses = c.record; n == 0 {
				in.Storm = &evidence.Storm{StartMs: firstMs, Members: []model.MemberID{1, 2, 3}}
			}
		})
		if sums[1].Backed != c.seeder || sums[2].Backed != c.leaver || sums[2].FreeBytes.Missed != size {
			t.Errorf("%s: the seeder has %+v, and the leaver %+v", name, sums[1], sums[2])
		}
	}
}

// Member 1 seeds a storm, and sends twenty copies on one early piece. Member 2 invents one, down and up, which is the whole gap.
func TestAnInventedCopyHoldsNoOtherSurplusInAStorm(t *testing.T) {
	const size, leechers = 1 << 30, 20
	h := &history{size: size, claims: []evidence.Claim{
		{Member: 1, Period: during(0, 0), Uploaded: leechers * size, UpPercent: 100},
		{Member: 2, Period: during(0, 0), Uploaded: size, UpPercent: 100, Downloaded: size, LeftBefore: size},
	}}
	record := &evidence.Storm{StartMs: firstMs, Toured: true, Members: []model.MemberID{1, 2}}
	for member := range model.MemberID(leechers) {
		h.claims = append(h.claims, evidence.Claim{Member: 3 + member, Period: during(0, 0), Downloaded: size, LeftBefore: size, DownPercent: 100})
		record.Members = append(record.Members, 3+member)
	}
	sums := h.followKnown(t, func(n int64, in *evidence.Inputs) {
		if early := goodPiece(1, 5, in.Window); n == 0 {
			early.PartBytes = 1
			in.Storm, in.Observations = record, append(in.Observations, early)
		}
	})
	if sums[1].Backed != leechers*size || sums[2].Backed != 0 {
		t.Errorf("the seeder has %+v, and the cheat %+v", sums[1], sums[2])
	}
}

func TestADownloadOfLessThanAPieceIsNoMiss(t *testing.T) {
	const size, got = 1 << 30, 1 << 10
	h := &history{size: size, claims: []evidence.Claim{
		{Member: 1, Period: during(0, 0), Uploaded: got, UpPercent: 100},
		{Member: 2, Period: during(0, 0), Downloaded: got, LeftBefore: size, LeftAfter: size - got, Stopped: true},
	}}
	if told := h.followKnown(t, func(int64, *evidence.Inputs) {})[2].FreeBytes; told != (evidence.FreeBytes{}) {
		t.Errorf("the downloader's record is told %+v", told)
	}
}

// Its member was asked before the switch, and is not asked again.
func TestADownloadThatIsHalfDoneAtTheSwitchToLevel6NeedsNoNewPiece(t *testing.T) {
	const size = 1 << 30
	h := &history{size: size, level: model.Level5, switchAt: 3, claims: []evidence.Claim{
		{Member: 1, Period: during(0, 0), Uploaded: size / 2, UpPercent: 100},
		{Member: 2, Period: during(0, 0), Downloaded: size / 2, LeftBefore: size, LeftAfter: size / 2},
		{Member: 1, Period: during(2, 3), Uploaded: size / 2, UpPercent: 100},
		{Member: 2, Period: during(2, 3), Downloaded: size / 2, LeftBefore: size / 2},
	}}
	sums := h.followKnown(t, func(int64, *evidence.Inputs) {})
	if sums[1].Backed != size || sums[2].FreeBytes != (evidence.FreeBytes{}) {
		t.Errorf("%d bytes are backed, and the downloader's record is told %+v", sums[1].Backed, sums[2].FreeBytes)
	}
}
