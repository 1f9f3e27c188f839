package v2

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	v1 "github.com/lanternhold/lanternhold/internal/core/frozen/score/v1"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/possession"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/belief"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

const (
	windowMs = 30 * 60 * 1000
	firstMs  = 1_000_000 * windowMs
)

// history is one swarm whose members and witnesses say anything at all. It uses integers
// only, so that it is the same on every CPU.
type history struct {
	random    *rand.Rand
	size      int64
	freeleech bool
	// level is the policy's, or zero for the newest. From window switchAt on, unless that is zero, it is the newest.
	switchAt int64
	level    model.Level
	// unrecorded says that version 1's windows cannot be read at the switch.
	unrecorded bool
	claims     []evidence.Claim
	reports    []evidence.Observation
	takes      int64
	beliefs    map[model.MemberID]*belief.Belief
	backed     map[model.MemberID]int64
	// book is the swarm's, for score. stays is set if its members are there to be asked.
	book  possession.Book
	stays bool
}

func newHistory(seed uint64, wild bool) *history {
	random := rand.New(rand.NewPCG(seed, 1))
	h := &history{
		random: random, size: 1 << (16 + random.IntN(20)), freeleech: random.IntN(3) == 0,
		beliefs: map[model.MemberID]*belief.Belief{}, backed: map[model.MemberID]int64{},
	}
	members, windows := 2+random.Int64N(20), 1+random.Int64N(20)
	amount := func() int64 {
		if wild && random.IntN(20) == 0 {
			return math.MaxInt64 - random.Int64N(2)
		}
		return []int64{0, h.size, random.Int64N(h.size), random.Int64N(h.size) >> random.IntN(12)}[random.IntN(4)]
	}
	period := func() model.Period {
		toMs := firstMs + 1 + random.Int64N(windows*windowMs)
		return model.Period{FromMs: toMs - random.Int64N(windowMs)<<random.IntN(4)>>random.IntN(2), ToMs: toMs}
	}
	for range random.IntN(80) {
		c := evidence.Claim{Member: model.MemberID(1 + random.Int64N(members)), Period: period(), Uploaded: amount(), UpPercent: 100, Stopped: random.IntN(5) == 0}
		if random.IntN(2) == 0 {
			c.Downloaded, c.LeftBefore, c.LeftAfter, c.Corrupt, c.Joined = amount(), amount(), amount(), amount()/8, random.IntN(5) == 0
		}
		if !h.freeleech {
			c.DownPercent = 100
		}
		h.claims = append(h.claims, c)
	}
	slices.SortStableFunc(h.claims, func(a, b evidence.Claim) int { return cmp.Compare(a.ToMs, b.ToMs) })
	for session := range random.Uint64N(5) {
		take := random.Int64N(h.size) * random.Int64N(2)
		h.takes += take
		for range random.IntN(12) {
			h.reports = append(h.reports, evidence.Observation{
				Session: 1 + session, Host: model.HostID(1 + session), Member: model.MemberID(random.Int64N(members + 1)), Period: period(),
				Received: amount(), Verified: amount(), WantedMs: random.Int64N(windowMs), UnchokedMs: random.Int64N(60_000), TakeBytes: take,
			})
		}
	}
	return h
}

// inputs returns the nth window.
func (h *history) inputs(n int64, scorerState []byte) *evidence.Inputs {
	in := &evidence.Inputs{
		Version: evidence.Version2, Policy: model.DefaultPolicy(windowMs, windowMs), Size: h.size, PieceLength: 1 << 14, ScorerState: scorerState,
		Window: model.Period{FromMs: firstMs + n*windowMs, ToMs: firstMs + (n+1)*windowMs},
	}
	if h.switchAt == 0 || n < h.switchAt {
		in.Policy.Level = cmp.Or(h.level, in.Policy.Level)
	}
	for _, c := range h.claims {
		if c.ToMs > in.Window.ToMs && c.ToMs <= in.Window.ToMs+in.Policy.DueAfterMs() {
			in.Later = append(in.Later, c)
		} else if c.ToMs > in.Window.FromMs && c.ToMs <= in.Window.ToMs {
			in.Claims = append(in.Claims, c)
		}
	}
	for _, e := range h.reports {
		if e.ToMs > in.Window.FromMs && e.ToMs <= in.Window.ToMs {
			in.Observations = append(in.Observations, e)
		}
	}
	return in
}

// play scores every window, the first few with version 1, and returns a digest of the results.
func (h *history) play(t *testing.T, oldWindows int64) []byte {
	t.Helper()
	digest := sha256.New()
	var result evidence.Result
	var recorded []*evidence.Inputs
	for n := int64(0); n < 22 || result.RevisitAtMs != 0; n++ {
		in, members, window := h.inputs(n, result.ScorerState), Members, Window
		switch {
		case n > 600:
			t.Fatal("the swarm still asks to be revisited")
		case n < oldWindows:
			in.Version, members, window, recorded = 1, v1.Members, v1.Window, append(recorded, in)
		case n >= 22 && result.RevisitAtMs > in.Window.ToMs:
			continue
		case !h.unrecorded && EarlierFromMs(in) != 0:
			in.Earlier = SumEarlier(EarlierFromMs(in), slices.Values(recorded))
		}
		for _, member := range members(in) {
			h.beliefs[member] = cmp.Or(h.beliefs[member], new(belief.Belief))
			prior := evidence.Prior{Version: evidence.Version2, Member: member, EverVerified: member%2 == 0}
			h.beliefs[member].Fill(&prior)
			in.Priors = append(in.Priors, prior)
		}
		var err error
		if result, err = window(in); err != nil {
			t.Fatal(err)
		}
		digest.Write(codec.Encode(&result))
		h.learn(t, in, result.Findings)
	}
	return digest.Sum(nil)
}

func (h *history) learn(t *testing.T, in *evidence.Inputs, findings []evidence.Finding) {
	t.Helper()
	unjudged := map[model.MemberID]int64{}
	for _, c := range in.Claims {
		unjudged[c.Member] = model.Add(unjudged[c.Member], c.Uploaded)
	}
	for i := range findings {
		f := &findings[i]
		if f.Claimed != unjudged[f.Member] || f.Backed < 0 || f.Backed > f.Claimed || f.Released < 0 || h.beliefs[f.Member] == nil {
			t.Fatalf("claims of %d gave %+v", unjudged[f.Member], f)
		}
		delete(unjudged, f.Member)
		h.beliefs[f.Member].Learn(f)
		h.backed[f.Member] = model.Add(h.backed[f.Member], model.Add(f.Backed, f.Released))
	}
	for member, bytes := range unjudged {
		if bytes > 0 {
			t.Fatalf("member %d has no finding on %d bytes", member, bytes)
		}
	}
}

// check compares what was backed with the most that the rules allow, worked out from the claims alone.
func (h *history) check(t *testing.T, seed uint64, minting bool) (backed int64) {
	t.Helper()
	uploaded, downloaded := map[model.MemberID]int64{}, map[model.MemberID]int64{}
	for _, c := range h.claims {
		uploaded[c.Member], downloaded[c.Member] = model.Add(uploaded[c.Member], c.Uploaded), model.Add(downloaded[c.Member], c.Downloaded)
	}
	copies, allowed := 2*h.size, h.takes
	if h.freeleech {
		copies = h.size * 117 / 100
	}
	for member, bytes := range uploaded {
		if h.backed[member] > bytes {
			t.Fatalf("seed %d: member %d claimed %d, and %d is backed", seed, member, bytes, h.backed[member])
		}
		backed, allowed = model.Add(backed, h.backed[member]), allowed+min(downloaded[member], copies)*102/100+2
	}
	if minting && backed > allowed {
		t.Fatalf("seed %d: %d is backed, and downloads and takes allow %d", seed, backed, allowed)
	}
	return backed
}

func TestNothingIsBackedBeyondDownloadsAndTakes(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for level := model.Level2; level <= model.LevelMax; level++ {
		var backed int64
		for seed := range uint64(400) {
			h := newHistory(seed, seed%4 == 0)
			h.level = level
			h.play(t, 0)
			backed += min(1, h.check(t, seed, true))
		}
		if backed < 300 {
			t.Errorf("at level %d, only %d histories backed anything", level, backed)
		}
	}
}

func TestAStateOfVersion1IsConverted(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for level := model.Level2; level <= model.LevelMax; level++ {
		var unswitched, switched float64
		for seed := range uint64(100) {
			h, twin := newHistory(seed, false), newHistory(seed, false)
			h.level, twin.level = level, level
			h.play(t, 1+int64(seed%12))
			twin.play(t, 0)
			switched += float64(h.check(t, seed, false)) / float64(h.size)
			unswitched += float64(twin.check(t, seed, true)) / float64(h.size)
		}
		if switched < 0.95*unswitched {
			t.Errorf("%.0f copies are backed across the switch to level %d, and %.0f without it", switched, level, unswitched)
		}
	}
}

// A change to this digest changes what recorded windows replay to. After a release it takes a new version.
func TestGolden(t *testing.T) {
	for level, want := range map[model.Level]string{model.Level2: "7b32b2416e92ae48e185c98f", model.Level3: "cc0005f2ee5f89d8fe801831"} {
		digest := sha256.New()
		for seed := range uint64(60) {
			h := newHistory(seed, seed%4 == 0)
			h.level = level
			digest.Write(h.play(t, int64(seed%3)))
		}
		in := crowd(300, 120, 11)
		in.Policy.Level = level
		digest.Write(codec.Encode(new(mustScore(t, in))))
		if got := hex.EncodeToString(digest.Sum(nil)[:12]); got != want {
			t.Errorf("the digest of level %d is %s, want %s", level, got, want)
		}
	}
}

// crowd returns a window in which every peer downloads a copy, and the first cheats claim
// factor times their upload. One witness meets each hundred.
func crowd(peers, cheats int, factor int64) *evidence.Inputs {
	h := &history{size: 1 << 30}
	in := h.inputs(0, nil)
	speed := func(i int) int64 { return 1 << (i * 7 % 8) }
	var total int64
	for i := range peers {
		total += speed(i)
	}
	for i := range peers {
		member, sent := model.MemberID(i+1), model.Scale(int64(peers)*h.size, speed(i), total)
		in.Claims = append(in.Claims, evidence.Claim{
			Member: member, Period: model.Period{FromMs: firstMs + int64(i%997), ToMs: in.Window.ToMs - int64(peers-i)},
			Uploaded: sent, Downloaded: h.size, LeftBefore: h.size, UpPercent: 100, DownPercent: 100,
		})
		if i < cheats {
			in.Claims[i].Uploaded *= factor
		}
		in.Priors = append(in.Priors, evidence.Prior{Member: member})
		in.Observations = append(in.Observations, evidence.Observation{
			Session: uint64(i / 100), Host: 1, Member: member, Period: in.Window, TakeBytes: h.size,
			Received: sent / 1000, Verified: sent / 1000, WantedMs: windowMs, UnchokedMs: 10_000,
		})
	}
	return in
}

func mustScore(t testing.TB, in *evidence.Inputs) evidence.Result {
	t.Helper()
	result, err := Window(in)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func TestARingDoesNotMoveTheBaseline(t *testing.T) {
	honest, colluding := mustScore(t, crowd(50, 0, 1)), mustScore(t, crowd(50, 20, 11))
	if moved := float64(colluding.BaselineBytesPerSec) / float64(honest.BaselineBytesPerSec); !(moved > 0.95 && moved < 1.05) {
		t.Errorf("the baseline moved %.2f times", moved)
	}
}

func TestADamagedStateIsAnError(t *testing.T) {
	in := crowd(10, 4, 11)
	scorerState := mustScore(t, in).ScorerState
	for cut := 1; cut < len(scorerState); cut++ {
		in.ScorerState = scorerState[:cut]
		if _, err := Window(in); !errors.Is(err, codec.ErrMalformed) {
			t.Fatalf("a state cut to %d bytes gave %v", cut, err)
		}
	}
	in.ScorerState = append([]byte{byte(model.LevelMax) + 1}, scorerState[1:]...)
	if _, err := Window(in); !errors.Is(err, codec.ErrTooNew) {
		t.Errorf("a state of a later version gave %v", err)
	}
}

func TestAPardonedClaimIsNotReleasedAgain(t *testing.T) {
	for forgivenMs, want := range map[int64]int64{0: 1 << 30, firstMs: 0} {
		h := &history{size: 1 << 30}
		h.claims = []evidence.Claim{
			{Member: 1, Period: model.Period{FromMs: firstMs, ToMs: firstMs + 1000}, Uploaded: h.size, UpPercent: 100},
			{Member: 2, Period: model.Period{FromMs: firstMs, ToMs: firstMs + 4*windowMs}, Downloaded: h.size, DownPercent: 100},
		}
		var released int64
		var result evidence.Result
		for n := range int64(8) {
			in := h.inputs(n, result.ScorerState)
			if n > 0 {
				in.Priors = []evidence.Prior{{Member: 1, ForgivenMs: forgivenMs}}
			}
			result = mustScore(t, in)
			for _, f := range result.Findings {
				released += f.Released
			}
		}
		if released != want {
			t.Errorf("with a pardon through %d, %d is released", forgivenMs, released)
		}
	}
}

func BenchmarkStorm(b *testing.B) {
	in := crowd(60_000, 24_000, 11)
	for b.Loop() {
		mustScore(b, in)
	}
}
