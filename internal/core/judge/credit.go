package judge

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// allowancePercent of a member's backed bytes is the most that is advanced to it.
const allowancePercent = 10

// freeSwarmsMax is in how many swarms one member's free downloads back another's upload.
const freeSwarmsMax = 4

// credit is the state behind a Record's totals.
type credit struct {
	// unbacked is the part of Judged that no download backs, whatever the enforcement.
	unbacked int64
	// dismissed is how much of that staff have looked at.
	dismissed int64
	// excused is the part of unbacked that is believed, and advanced what was credited for that.
	excused  int64
	advanced int64
	// doubtedWeighted is Doubted() with its multipliers, and lost and lostWeighted the
	// forfeited bytes that nothing has made up for.
	doubtedWeighted    int64
	lost, lostWeighted int64
	// ages says when Doubted() was held, oldest first.
	ages []age
	// sources counts the swarms in which each member's free downloads backed this one.
	sources counts
}

func (cr *credit) Code(c *codec.Coder) {
	codec.Int(c, &cr.unbacked)
	codec.Int(c, &cr.dismissed)
	codec.Int(c, &cr.excused)
	codec.Int(c, &cr.advanced)
	codec.Int(c, &cr.doubtedWeighted)
	codec.Int(c, &cr.lost)
	codec.Near(c, &cr.lostWeighted, cr.lost)
	codec.Slice(c, &cr.ages)
	cr.sources.Code(c)
}

// age is bytes that were held during a period.
type age struct {
	model.Period
	bytes int64
}

func (a *age) Code(c *codec.Coder) {
	a.Period.Code(c)
	codec.Int(c, &a.bytes)
}

// agesMax bounds credit.ages. Bytes expire late by at most a quarter of the policy's period.
const agesMax = 6

func (cr *credit) hold(bytes, weighted int64, policy *model.Policy, nowMs int64) {
	cr.doubtedWeighted = model.Add(cr.doubtedWeighted, weighted)
	if bytes == 0 {
		return
	}
	widthMs := policy.HeldExpiryMs / 4
	if widthMs == 0 {
		widthMs = 7 * model.DayMs
	}
	ages := slices.Clone(cr.ages)
	if last := len(ages) - 1; last >= 0 && nowMs-ages[last].FromMs <= widthMs {
		ages[last].ToMs, ages[last].bytes = max(nowMs, ages[last].ToMs), ages[last].bytes+bytes
	} else {
		ages = append(ages, age{model.Period{FromMs: nowMs, ToMs: nowMs}, bytes})
	}
	if len(ages) > agesMax {
		ages[1].FromMs, ages[1].bytes = ages[0].FromMs, ages[0].bytes+ages[1].bytes
		ages = ages[1:]
	}
	cr.ages = ages
}

// settle takes the oldest bytes out of Doubted(), and returns them with their
// multipliers: at weighted if that is known, and otherwise at the average.
// The caller adds them to Credited or Forfeited.
func (r *Record) settle(bytes, weighted int64) int64 {
	cr := &r.credit
	if bytes == 0 {
		return 0
	}
	if weighted < 0 || bytes == r.Doubted() {
		weighted = model.Scale(cr.doubtedWeighted, bytes, r.Doubted())
	}
	weighted = min(weighted, cr.doubtedWeighted)
	cr.doubtedWeighted -= weighted
	for len(cr.ages) > 0 && cr.ages[0].bytes <= bytes {
		bytes, cr.ages = bytes-cr.ages[0].bytes, cr.ages[1:]
	}
	if cr.ages = append([]age(nil), cr.ages...); len(cr.ages) > 0 {
		cr.ages[0].bytes -= bytes
	}
	return weighted
}

// release credits doubted bytes. weighted is as for settle.
func (r *Record) release(entry *Entry, bytes, weighted int64) {
	bytes = max(0, min(bytes, r.Doubted()))
	r.pay(entry, bytes, r.settle(bytes, weighted))
}

func (r *Record) pay(entry *Entry, bytes, weighted int64) {
	weighted = model.Add(r.Awarded, weighted) - r.Awarded
	r.Credited, r.Awarded = r.Credited+bytes, r.Awarded+weighted
	entry.Credited, entry.Awarded = entry.Credited+bytes, entry.Awarded+weighted
}

func (r *Record) forfeit(entry *Entry, bytes int64) {
	r.credit.lostWeighted = model.Add(r.credit.lostWeighted, r.settle(bytes, -1))
	r.Forfeited, r.credit.lost, entry.Forfeited = r.Forfeited+bytes, r.credit.lost+bytes, entry.Forfeited+bytes
}

// restore pays for bytes that were withheld: first the doubted ones, and then,
// since forfeiture is final, compensation for lost ones.
func (r *Record) restore(entry *Entry, bytes int64) {
	cr := &r.credit
	lost := max(0, min(bytes-r.Doubted(), cr.lost))
	r.release(entry, bytes, -1)
	weighted := model.Scale(cr.lostWeighted, lost, cr.lost)
	r.pay(entry, 0, weighted)
	cr.lost, cr.lostWeighted = cr.lost-lost, cr.lostWeighted-weighted
}

// backing is a finding's bytes once the member's own record has been applied.
type backing struct {
	// claimed is less than the finding's only when the totals have saturated.
	claimed, now, released int64
	capped                 bool
}

// back applies the cap on free downloads, and updates what is unbacked and excused.
func (r *Record) back(f *evidence.Finding) backing {
	cr := &r.credit
	b := backing{claimed: max(0, min(f.Claimed, r.Claimed-r.Judged))}
	b.now, b.released = max(0, min(f.Backed, b.claimed)), max(0, min(f.Released, cr.unbacked))
	var capped int64
	for _, part := range f.Free {
		if cr.sources.add(part.Member, keyOf(f.InfoHash, 0)) > freeSwarmsMax {
			capped = model.Add(capped, max(0, part.Bytes))
		}
	}
	fromNow := min(capped, b.now)
	fromReleased := min(capped-fromNow, b.released)
	b.now, b.released, b.capped = b.now-fromNow, b.released-fromReleased, fromNow > 0

	cr.unbacked += b.claimed - b.now - b.released
	cr.dismissed = min(cr.dismissed, cr.unbacked)
	cr.excused = model.Add(cr.excused+min(0, max(f.Excused, -cr.excused)), max(0, f.Excused))
	cr.excused = min(model.Add(cr.excused, fromNow+fromReleased), cr.unbacked)
	// Bytes that were advanced are not paid again when their backing arrives.
	repaid := min(b.released, max(0, cr.advanced-cr.excused))
	cr.advanced, b.released = cr.advanced-repaid, b.released-repaid
	return b
}

// advance returns how many excused bytes may be credited now, up to most, and books them.
//
// Crashes and outages leave honest uploads with no download to back them, but so
// does an accomplice who pretends to crash. So such bytes are paid only up to a
// share of the member's backed ones, which bounds what that trick can gain.
func (r *Record) advance(most int64) int64 {
	cr := &r.credit
	allowance := model.Scale(r.Judged-cr.unbacked, allowancePercent, 100)
	bytes := max(0, min(most, min(cr.excused, allowance)-cr.advanced))
	cr.advanced += bytes
	return bytes
}

// ExpiresAtMs returns when Expire next has something to forfeit, or zero for never.
func (r *Record) ExpiresAtMs(policy *model.Policy) int64 {
	if policy.HeldExpiryMs <= 0 || len(r.credit.ages) == 0 {
		return 0
	}
	return model.Add(r.credit.ages[0].ToMs, policy.HeldExpiryMs)
}

// Expire forfeits the doubted bytes that are older than the policy allows.
func (r *Record) Expire(policy *model.Policy, nowMs int64) Entry {
	entry := Entry{Cause: CauseExpiry}
	for at := r.ExpiresAtMs(policy); at != 0 && at <= nowMs; at = r.ExpiresAtMs(policy) {
		r.forfeit(&entry, r.credit.ages[0].bytes)
	}
	return entry
}
