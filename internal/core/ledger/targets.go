package ledger

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/judge/v2/conviction"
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
	// Referred is set if staff have its case because it cannot be dialled, so that more trials add little.
	Referred bool
	// Unproved is set from level 3 if it is not known to send good pieces.
	Unproved bool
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
	codec.Flags(c, &t.Usable, &t.Due, &t.Referred, &t.Unproved)
	codec.Int(c, &t.TriedAtMs)
	codec.Uint(c, &t.Bets)
	codec.Uint(c, &t.Stopped)
}

// Targets is AuditTargets' reply, in order of member.
type Targets = codec.List[Target, *Target]

// AuditTargets lists members to audit. Among those with bytes held it draws by those
// bytes, anew for each seed, so that lasting suspects take turns and never fill the list.
// The convicted are left out, unless they are asked for.
var AuditTargets = fsm.LongQuery(40, (*Shard).auditTargets).Since(model.Level2)

// picked holds what a target is made from, so that the rest can be done off the shard's loop.
type picked struct {
	member     model.MemberID
	account    []byte // encoded
	passkeyUse passkeyUseRow
}

func (s *Shard) auditTargets(r *TargetsRequest) func() Targets {
	intervalMs, level3 := s.policy().IntervalMs, s.policy().Follows(model.ProofOfPossession)
	usable := func(c *passkeyUseRow) bool { return c.usableAtMs > max(0, r.NowMs-recentIntervals*intervalMs) }
	due := func(c *passkeyUseRow) bool {
		return c.uploadedAtMs > max(c.triedAtMs, r.NowMs-recentIntervals*intervalMs) && r.NowMs-c.triedAtMs >= routineIntervals*intervalMs
	}
	random := rand.New(rand.NewPCG(r.Seed, 0))
	var chosen []picked
	for _, member := range slices.Concat(r.Also, s.takeTurns(usable, r.Limit, random), s.takeTurns(due, r.Limit, random), s.drawByHeld(r.Limit, random)) {
		p := picked{member: member}
		if row := s.accounts.find(member); row != nil {
			p.account = slices.Clone(s.accounts.current(row))
		}
		if i, known := s.passkeyUse.find(member); known {
			p.passkeyUse = s.passkeyUse.rows[i]
		}
		chosen = append(chosen, p)
	}
	return func() (targets Targets) {
		var account Account
		var c codec.Coder
		slices.SortFunc(chosen, func(a, b picked) int { return cmp.Compare(a.member, b.member) })
		for _, p := range slices.CompactFunc(chosen, func(a, b picked) bool { return a.member == b.member }) {
			target := Target{Member: p.member, Usable: usable(&p.passkeyUse), Due: due(&p.passkeyUse), TriedAtMs: p.passkeyUse.triedAtMs}
			if p.account != nil {
				account.decode(&c, nil, p.account)
				target.Standing, target.Held, target.Judged = account.Standing, account.JudgedHeld(), account.Judged
				target.Bets, target.Stopped = account.Conviction().Status(), account.Conviction().StoppedPasskey()
				target.Referred = account.Conviction().CalledAtBar() && account.Conviction().OnlyCalled()
				prior := account.Prior(p.member)
				target.Unproved = level3 && (!prior.EverVerified || prior.FailedPiece)
			}
			targets = append(targets, target)
		}
		return targets
	}
}

// takeTurns returns up to limit members that qualify and are not convicted, from any row on.
func (s *Shard) takeTurns(qualifies func(*passkeyUseRow) bool, limit int, random *rand.Rand) (members MemberIDs) {
	rows := s.passkeyUse.rows
	for i, first := 0, random.IntN(max(1, len(rows))); i < len(rows) && len(members) < limit; i++ {
		c := &rows[(first+i)%len(rows)]
		if !qualifies(c) {
			continue
		}
		if row := s.accounts.find(c.member); row == nil || row.standing != judge.Convicted {
			members = append(members, c.member)
		}
	}
	return members
}

// drawByHeld draws up to limit members by their held bytes, without replacement. It takes the
// largest of those bytes over a uniform draw, which is priority sampling (Duffield, Lund and Thorup).
func (s *Shard) drawByHeld(limit int, random *rand.Rand) (members MemberIDs) {
	type entry struct {
		member   model.MemberID
		priority float64
	}
	var entries []entry
	for i := range s.accounts.rows {
		row := &s.accounts.rows[i]
		bytes := row.judgedHeld
		if row.standing == judge.Suspect {
			bytes = max(bytes, suspectBytesMin)
		}
		if row.standing != judge.Convicted && bytes > uploadedBytesMin {
			entries = append(entries, entry{row.member, float64(bytes) / (1 - random.Float64())})
		}
	}
	if len(entries) > limit {
		slices.SortFunc(entries, func(a, b entry) int { return cmp.Compare(b.priority, a.priority) })
	}
	for _, e := range entries[:max(0, min(limit, len(entries)))] {
		members = append(members, e.member)
	}
	return members
}
