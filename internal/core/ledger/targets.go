package ledger

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/judge/v2/conviction"
	"github.com/lanternhold/lanternhold/internal/core/machine"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// uploadedBytesMin is more than an honest member claims for a trial, so that one trial
	// does not call for the next.
	uploadedBytesMin = 2 * model.TrialBytesMax
	// routineIntervals is how often a member that claims upload is tried: by default, twice a day.
	routineIntervals = 24
	// recentIntervals is how long a claim or a usable trial calls for more trials.
	recentIntervals = 48
	// suspectBytesMin is the least that is taken to be at stake for a suspect, so that one
	// with few held bytes gets its turn too.
	suspectBytesMin = 1 << 30
)

// TargetsRequest asks whom to audit.
type TargetsRequest struct {
	NowMs int64
	// Limit bounds each of three kinds of target: those with a usable trial, those with bytes
	// held, and those that are due a routine trial. Seed draws among more than that.
	Limit int
	Seed  uint64
	// Also lists members to describe in any case.
	Also MemberIDs
}

// Code implements codec.Value.
func (r *TargetsRequest) Code(c *codec.Coder) {
	codec.Int(c, &r.NowMs)
	codec.Int(c, &r.Limit)
	codec.Uint(c, &r.Seed)
	r.Also.Code(c)
}

// Target is a member that may be worth auditing.
type Target struct {
	Member   model.MemberID
	Standing judge.Standing
	// Held is what its verdicts did not credit, of the Judged bytes.
	Held, Judged int64
	// Usable is set if it has lately had a usable trial, and Due if it has claimed upload
	// since its last trial and that is long ago.
	Usable, Due bool
	// TriedAtMs is when its last trial was assigned, or zero.
	TriedAtMs int64
	Bets      conviction.Status
	// Stopped is the passkey that must be replaced, while Bets is conviction.AtBar.
	Stopped model.PasskeyTag
}

// Code implements codec.Value.
func (t *Target) Code(c *codec.Coder) {
	t.Member.Code(c)
	codec.Uint(c, &t.Standing)
	codec.Int(c, &t.Held)
	codec.Int(c, &t.Judged)
	codec.Flags(c, &t.Usable, &t.Due)
	codec.Int(c, &t.TriedAtMs)
	codec.Uint(c, &t.Bets)
	codec.Uint(c, &t.Stopped)
}

// Targets is AuditTargets' reply, in order of member.
type Targets = codec.List[Target, *Target]

// AuditTargets lists members to audit. Among those with bytes held it draws by those
// bytes, anew for each seed, so that lasting suspects take turns and never fill the list.
// The convicted are left out, unless they are asked for.
var AuditTargets = machine.LongQuery(40, (*Shard).auditTargets).Since(model.Level2)

// weighted is a member in a draw.
type weighted struct {
	member model.MemberID
	weight float64
	row    row
	// custody is zero for a member that has none.
	custody custodyRow
}

func (s *Shard) auditTargets(r *TargetsRequest) func() Targets {
	intervalMs := s.policy().IntervalMs
	usable := func(c *custodyRow) bool { return c.usableAtMs > max(0, r.NowMs-recentIntervals*intervalMs) }
	due := func(c *custodyRow) bool {
		return c.uploadedAtMs > max(c.triedAtMs, r.NowMs-recentIntervals*intervalMs) && r.NowMs-c.triedAtMs >= routineIntervals*intervalMs
	}
	var promising, held, routine, chosen []weighted
	for i := range s.accounts.rows {
		switch row := &s.accounts.rows[i]; {
		case row.standing == judge.Suspect:
			held = append(held, s.weigh(row.member, max(row.doubted, suspectBytesMin)))
		case row.standing == judge.Good && row.doubted > uploadedBytesMin:
			held = append(held, s.weigh(row.member, row.doubted))
		}
	}
	for i := range s.custody.rows {
		if c := &s.custody.rows[i]; usable(c) {
			promising = append(promising, s.weigh(c.member, 1))
		} else if due(c) {
			routine = append(routine, s.weigh(c.member, 1))
		}
	}
	for _, member := range r.Also {
		chosen = append(chosen, s.weigh(member, 1))
	}
	return func() (targets Targets) {
		random := rand.New(rand.NewPCG(r.Seed, 0))
		for _, kind := range [][]weighted{promising, held, routine} {
			kind = slices.DeleteFunc(kind, func(w weighted) bool { return w.row.standing == judge.Convicted })
			chosen = append(chosen, sample(kind, r.Limit, random)...)
		}
		slices.SortFunc(chosen, func(a, b weighted) int { return cmp.Compare(a.member, b.member) })
		for _, w := range slices.CompactFunc(chosen, func(a, b weighted) bool { return a.member == b.member }) {
			target := Target{Member: w.member, Usable: usable(&w.custody), Due: due(&w.custody), TriedAtMs: w.custody.triedAtMs}
			if w.row.encoded != nil {
				account := w.row.account()
				target.Standing, target.Held, target.Judged = account.Standing, account.Doubted(), account.Judged
				target.Bets, target.Stopped = account.Conviction().Status(), account.Conviction().StoppedPasskey()
			}
			targets = append(targets, target)
		}
		return targets
	}
}

// weigh copies what a target is made from, so that the rest can be done off the shard's loop.
func (s *Shard) weigh(member model.MemberID, weight int64) weighted {
	w := weighted{member: member, weight: float64(weight)}
	if i, known := s.accounts.byID[member]; known {
		w.row = s.accounts.rows[i]
	}
	if i, known := s.custody.byID[member]; known {
		w.custody = s.custody.rows[i]
	}
	return w
}

// sample draws up to limit of the items by weight, without replacement: it gives each an
// exponential time at the rate of its weight, and takes the first (Efraimidis and Spirakis).
func sample(items []weighted, limit int, random *rand.Rand) []weighted {
	if len(items) <= limit {
		return items
	}
	for i := range items {
		items[i].weight = -exact.Log(1-random.Float64()) / items[i].weight
	}
	slices.SortFunc(items, func(a, b weighted) int { return cmp.Compare(a.weight, b.weight) })
	return items[:max(0, limit)]
}
