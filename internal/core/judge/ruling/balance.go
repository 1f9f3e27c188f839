package ruling

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Balance is a member's credit and standing. No method writes to a slice in place.
type Balance struct {
	// Claimed = Credited + Held() + Forfeited, in bytes as announced.
	Claimed   int64
	Credited  int64
	Forfeited int64
	// Judged is the part of Claimed that has had its verdict.
	Judged int64
	// Awarded is what the site pays: Credited with multipliers, and compensation.
	Awarded int64

	Standing       Standing
	ConvictedAtMs  int64 // zero unless convicted
	GuiltyVerdicts int64

	// judgedHeldWeighted is JudgedHeld() with its multipliers, and lost and lostWeighted the
	// forfeited bytes that nothing has made up for.
	judgedHeldWeighted int64
	lost, lostWeighted int64
	// ages says when JudgedHeld() was held, oldest first.
	ages []age
}

// CodeTotals codes the exported fields.
func (b *Balance) CodeTotals(c *codec.Coder) {
	codec.Int(c, &b.Claimed)
	codec.Near(c, &b.Judged, b.Claimed)
	codec.Near(c, &b.Credited, b.Judged)
	codec.Near(c, &b.Awarded, b.Credited)
	codec.Int(c, &b.Forfeited)
	codec.Uint(c, &b.Standing)
	codec.Int(c, &b.ConvictedAtMs)
	codec.Int(c, &b.GuiltyVerdicts)
}

// CodeWithheld codes the rest.
func (b *Balance) CodeWithheld(c *codec.Coder) {
	codec.Int(c, &b.judgedHeldWeighted)
	codec.Int(c, &b.lost)
	codec.Near(c, &b.lostWeighted, b.lost)
	codec.Slice(c, &b.ages)
}

// CodeWindows codes what only version 2 knows of the held bytes, after CodeWithheld.
func (b *Balance) CodeWindows(c *codec.Coder) {
	for i := range b.ages {
		codec.Near(c, &b.ages[i].windowMs, b.ages[i].ToMs)
	}
}

// Pending returns the part of Held that only waits for its verdict.
func (b *Balance) Pending() int64 { return b.Claimed - b.Judged }

// Withheld returns the bytes that Restore can pay for.
func (b *Balance) Withheld() int64 { return b.JudgedHeld() + b.lost }

// Claim adds announced upload, which starts as held.
func (b *Balance) Claim(uploaded int64) { b.Claimed = model.Add(b.Claimed, uploaded) }

// Held returns the claimed bytes that are neither credited nor forfeited.
func (b *Balance) Held() int64 { return b.Claimed - b.Credited - b.Forfeited }

// JudgedHeld returns the part of Held that a verdict did not credit. The rest only
// waits for its window.
func (b *Balance) JudgedHeld() int64 { return b.Judged - b.Credited - b.Forfeited }

// age is bytes that were held during a period.
type age struct {
	model.Period
	bytes int64
	// windowMs is the start of the latest window that they are from, or zero if version 1 held them.
	windowMs int64
}

func (a *age) Code(c *codec.Coder) {
	a.Period.Code(c)
	codec.Int(c, &a.bytes)
}

// agesMax bounds Balance.ages. Bytes expire late by at most a quarter of the policy's period.
const agesMax = 6

// Hold notes when judged bytes were left uncredited, and what they are worth with their multipliers.
func (b *Balance) Hold(bytes, weighted int64, policy *model.Policy, nowMs int64) {
	b.HoldFrom(0, bytes, weighted, policy, nowMs)
}

// HoldFrom is Hold for the bytes of the window that starts at windowMs.
func (b *Balance) HoldFrom(windowMs, bytes, weighted int64, policy *model.Policy, nowMs int64) {
	b.judgedHeldWeighted = model.Add(b.judgedHeldWeighted, weighted)
	if bytes == 0 {
		return
	}
	widthMs := policy.HeldExpiryMs / 4
	if widthMs == 0 {
		widthMs = 7 * model.DayMs
	}
	ages := slices.Clone(b.ages)
	if last := len(ages) - 1; last >= 0 && nowMs-ages[last].FromMs <= widthMs {
		ages[last].ToMs, ages[last].bytes = max(nowMs, ages[last].ToMs), ages[last].bytes+bytes
		ages[last].windowMs = max(ages[last].windowMs, windowMs)
	} else {
		ages = append(ages, age{model.Period{FromMs: nowMs, ToMs: nowMs}, bytes, windowMs})
	}
	if len(ages) > agesMax {
		ages[1].FromMs, ages[1].bytes = ages[0].FromMs, ages[0].bytes+ages[1].bytes
		ages[1].windowMs = max(ages[0].windowMs, ages[1].windowMs)
		ages = ages[1:]
	}
	b.ages = ages
}

// LatestWindowHeldBy returns a time at or after the start of every window whose bytes were all held by atMs.
func (b *Balance) LatestWindowHeldBy(atMs int64) (latestMs int64) {
	for _, a := range b.ages {
		if a.ToMs <= atMs {
			latestMs = max(latestMs, cmp.Or(a.windowMs, a.ToMs))
		}
	}
	return latestMs
}

// LatestHeldBy returns when the last of the bytes that Expire would take for held by atMs were judged.
func (b *Balance) LatestHeldBy(atMs int64) (latestMs int64) {
	for _, a := range b.ages {
		if a.ToMs <= atMs {
			latestMs = max(latestMs, a.ToMs)
		}
	}
	return latestMs
}

// HeldSinceMs returns when the oldest held bytes were judged, and false if there are none.
func (b *Balance) HeldSinceMs() (int64, bool) {
	if len(b.ages) == 0 {
		return 0, false
	}
	return b.ages[0].FromMs, true
}

// takeHeld takes the oldest bytes out of JudgedHeld(), and returns them with their
// multipliers: at weighted if that is known, and otherwise at the average.
// The caller adds them to Credited or Forfeited.
func (b *Balance) takeHeld(bytes, weighted int64) int64 {
	if bytes == 0 {
		return 0
	}
	if weighted < 0 || bytes == b.JudgedHeld() {
		weighted = model.Scale(b.judgedHeldWeighted, bytes, b.JudgedHeld())
	}
	weighted = min(weighted, b.judgedHeldWeighted)
	b.judgedHeldWeighted -= weighted
	for len(b.ages) > 0 && b.ages[0].bytes <= bytes {
		bytes, b.ages = bytes-b.ages[0].bytes, b.ages[1:]
	}
	b.ages = append([]age(nil), b.ages...)
	if len(b.ages) > 0 {
		b.ages[0].bytes -= bytes
	}
	return weighted
}

// Release credits doubted bytes. weighted is their worth, or -1 for the average.
func (b *Balance) Release(entry *Entry, bytes, weighted int64) {
	bytes = max(0, min(bytes, b.JudgedHeld()))
	b.Pay(entry, bytes, b.takeHeld(bytes, weighted))
}

// ReleaseAt is Release at exactly the worth of the backing. Forfeit can only take bytes at the
// average multiplier, so this first moves the difference between the doubted and the lost ones.
func (b *Balance) ReleaseAt(entry *Entry, bytes, weighted int64) {
	if paid := min(bytes, b.JudgedHeld()); paid > 0 && b.lost > 0 {
		withheld := model.Add(b.judgedHeldWeighted, b.lostWeighted)
		weighted = min(model.Scale(weighted, paid, bytes), withheld)
		if paid == b.JudgedHeld() || weighted > b.judgedHeldWeighted {
			b.judgedHeldWeighted, b.lostWeighted = weighted, withheld-weighted
		}
	}
	b.Release(entry, bytes, weighted)
}

// HeldPart is some held bytes of the window that starts at WindowMs.
type HeldPart struct{ WindowMs, Bytes int64 }

// ReleaseParts is ReleaseAt, and leaves all other held bytes as old as they are, so that they
// expire on time. parts says which windows the bytes are from. Any others are taken to be the newest.
func (b *Balance) ReleaseParts(entry *Entry, bytes, weighted int64, parts []HeldPart) {
	ages, rest := slices.Clone(b.ages), max(0, min(bytes, b.JudgedHeld()))
	if weighted < 0 {
		b.Release(entry, bytes, weighted)
	} else {
		b.ReleaseAt(entry, bytes, weighted)
	}
	take := func(a *age, most int64) int64 {
		taken := max(0, min(most, rest, a.bytes))
		a.bytes, rest = a.bytes-taken, rest-taken
		return taken
	}
	for _, part := range slices.Backward(parts) {
		for i := range ages {
			if ages[i].windowMs >= part.WindowMs {
				part.Bytes -= take(&ages[i], part.Bytes)
			}
		}
	}
	for i := range slices.Backward(ages) {
		take(&ages[i], rest)
	}
	b.ages = append([]age(nil), slices.DeleteFunc(ages, func(a age) bool { return a.bytes == 0 })...)
}

// HeldWorth returns JudgedHeld() with its multipliers.
func (b *Balance) HeldWorth() int64 { return b.judgedHeldWeighted }

// PayHeldWorth awards some of HeldWorth for bytes that were credited at too low a multiplier.
func (b *Balance) PayHeldWorth(entry *Entry, weighted int64) {
	weighted = min(weighted, b.judgedHeldWeighted)
	b.judgedHeldWeighted -= weighted
	b.Pay(entry, 0, weighted)
}

// Pay credits bytes that are not yet held, and awards weighted for them.
func (b *Balance) Pay(entry *Entry, bytes, weighted int64) {
	weighted = model.Add(b.Awarded, weighted) - b.Awarded
	b.Credited, b.Awarded = b.Credited+bytes, b.Awarded+weighted
	entry.Credited, entry.Awarded = entry.Credited+bytes, entry.Awarded+weighted
}

// Forfeit takes doubted bytes away for good.
func (b *Balance) Forfeit(entry *Entry, bytes int64) {
	b.lostWeighted = model.Add(b.lostWeighted, b.takeHeld(bytes, -1))
	b.Forfeited, b.lost, entry.Forfeited = b.Forfeited+bytes, b.lost+bytes, entry.Forfeited+bytes
}

// Restore pays for bytes that were withheld: first the doubted ones, and then,
// since forfeiture is final, compensation for lost ones.
func (b *Balance) Restore(entry *Entry, bytes int64) {
	lost := max(0, min(bytes-b.JudgedHeld(), b.lost))
	b.Release(entry, bytes, -1)
	weighted := model.Scale(b.lostWeighted, lost, b.lost)
	b.Pay(entry, 0, weighted)
	b.lost, b.lostWeighted = b.lost-lost, b.lostWeighted-weighted
}

// RestoreAt is Restore for bytes whose worth with their multipliers is known.
func (b *Balance) RestoreAt(entry *Entry, bytes, weighted int64) {
	before, lost := b.Awarded, max(0, min(bytes-b.JudgedHeld(), b.lost))
	b.Release(entry, bytes, weighted)
	b.Compensate(entry, lost, weighted-(b.Awarded-before))
}

// Compensate awards the worth of forfeited bytes, which stay forfeited.
func (b *Balance) Compensate(entry *Entry, bytes, weighted int64) {
	bytes = min(bytes, b.lost)
	if bytes <= 0 {
		return
	}
	// As in ReleaseAt, the forfeit took them at the average multiplier.
	withheld := model.Add(b.judgedHeldWeighted, b.lostWeighted)
	weighted = max(0, min(weighted, withheld))
	if bytes == b.Withheld() {
		weighted = withheld
	}
	if bytes == b.lost || weighted > b.lostWeighted {
		b.judgedHeldWeighted, b.lostWeighted = withheld-weighted, weighted
	}
	b.Pay(entry, 0, weighted)
	b.lost, b.lostWeighted = b.lost-bytes, b.lostWeighted-weighted
}

// Lost returns the forfeited bytes that nothing has made up for.
func (b *Balance) Lost() int64 { return b.lost }

// AverageWorth returns what some bytes are worth at the average multiplier of those withheld.
func (b *Balance) AverageWorth(bytes int64) int64 {
	return model.Scale(model.Add(b.judgedHeldWeighted, b.lostWeighted), bytes, b.Withheld())
}

// ExpiresAtMs returns when Expire next has something to forfeit, or zero for never.
func (b *Balance) ExpiresAtMs(policy *model.Policy) int64 {
	if policy.HeldExpiryMs <= 0 || len(b.ages) == 0 {
		return 0
	}
	return model.Add(b.ages[0].ToMs, policy.HeldExpiryMs)
}

// Expire forfeits the doubted bytes that are older than the policy allows.
func (b *Balance) Expire(policy *model.Policy, nowMs int64) Entry {
	entry := Entry{Cause: CauseExpiry}
	for at := b.ExpiresAtMs(policy); at != 0 && at <= nowMs; at = b.ExpiresAtMs(policy) {
		b.Forfeit(&entry, b.ages[0].bytes)
	}
	return entry
}
