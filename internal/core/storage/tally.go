package storage

import (
	"math/bits"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// These are chosen, and checked in simulation. See journal/storage-audits.md.
const (
	// DayIntervals is the mean time between a member's draws.
	DayIntervals = 48
	// halvingsMax bounds how often that is halved, once for each of its last 32 draws that came after it had left the torrent.
	halvingsMax = 3
	// openMax bounds a member's open draws. Past it the next stake grows.
	openMax = 8
	// A pass earns one part in bonusOneIn more than its stake, which makes up for an honest member's bad luck.
	bonusOneIn = 15
	// advanceTimes bounds the advance, in multiples of the recent passes' stakes.
	advanceTimes = 4
	// unprovenFailures in a row make a member unproven.
	unprovenFailures = 4
	// passesKept is how many torrents' passes can be used again. Some clients call each witness machine only once in a torrent.
	passesKept = 4
)

// Status is what storage audits say of a member. It is no standing.
type Status string

// The statuses.
const (
	Untested Status = "untested"
	Proven   Status = "proven"
	Unproven Status = "unproven"
)

// Tally is all that is kept of one member between its draws. Its zero value is a member that has not seeded.
//
// decidedMs <= drawnMs <= totalMs, and VerifiedMs <= totalMs. None of the four ever falls.
type Tally struct {
	VerifiedMs int64
	stake
	// decidedMs is the stakes of its ended draws.
	decidedMs int64
	// earnedMs is what its passes have earned.
	earnedMs int64
	// recentMs sums the stakes of ended draws, each halved by every later one. recentPassedMs is the passed part of that.
	recentMs, recentPassedMs int64
	// wary is set from its first draw under model.WaryAdvances. missed then counts the open draws that have met silence.
	wary   bool
	missed uint8
	// Draws counts its draws, and Events its recorded events.
	Draws, Events uint64
	// failures counts those since its last pass, up to unprovenFailures.
	failures uint8
	// left has a bit for each of its latest draws that found it gone from the torrent.
	left   uint32
	passes [passesKept]pass // latest first
	// takenBytes is what its last pass took and it has not announced yet.
	takenBytes int64
	Ports      Ports
}

// Stake is the part of a Tally that seeding time reads and changes. A copy can take that time, for Tally.Raise to add later.
type Stake struct {
	// totalMs is its seeding time since audits began, and drawnMs the stakes of all its draws.
	totalMs, drawnMs int64
	// The next draw comes no sooner than soonestMs, and with the first seeding time after dueAtMs.
	soonestMs, dueAtMs int64
	// sample is the torrent drawn so far for the next stake. It is secret.
	sample model.InfoHash
	open   uint8
}

// stake lets Tally embed a Stake without exporting it.
type stake = Stake

// Stake returns a copy of the tally's.
func (t *Tally) Stake() Stake { return t.stake }

// TotalMs returns the member's seeding time since audits began.
func (s *Stake) TotalMs() int64 { return s.totalMs }

// pass stands for further draws of its torrent until a time.
type pass struct {
	torrent [8]byte
	untilMs int64
}

// Code implements codec.Value.
func (t *Tally) Code(c *codec.Coder) {
	codec.Int(c, &t.totalMs)
	for _, ms := range [...]*int64{&t.VerifiedMs, &t.drawnMs, &t.decidedMs, &t.earnedMs} {
		codec.Near(c, ms, t.totalMs)
	}
	codec.Int(c, &t.recentMs)
	codec.Near(c, &t.recentPassedMs, t.recentMs)
	t.sample.Code(c)
	codec.Int(c, &t.soonestMs)
	codec.Near(c, &t.dueAtMs, t.soonestMs)
	codec.Uint(c, &t.Draws)
	codec.Uint(c, &t.Events)
	codec.Uint(c, &t.open)
	t.codeFailures(c)
	codec.Uint(c, &t.left)
	for i := range codeUsed(c, t.passes[:]) {
		codec.Fixed(c, t.passes[i].torrent[:])
		codec.Near(c, &t.passes[i].untilMs, t.soonestMs)
	}
	codec.Int(c, &t.takenBytes)
	t.Ports.Code(c)
}

// codeFailures codes the failures, and in a bit above them whether the tally is wary.
func (t *Tally) codeFailures(c *codec.Coder) {
	const waryBit = 1 << 6
	both := t.failures
	if t.wary {
		both |= waryBit
	}
	if codec.Uint(c, &both); c.Decoding() {
		t.failures, t.wary, t.missed = both&^waryBit, both&waryBit != 0, 0
	}
	if t.wary {
		codec.Uint(c, &t.missed)
	}
}

// codeUsed codes how many items come before the first zero one, and clears the rest.
func codeUsed[T comparable](c *codec.Coder, items []T) int {
	var zero T
	used := uint8(len(items))
	if i := slices.Index(items, zero); i >= 0 {
		used = uint8(i)
	}
	if codec.Uint(c, &used); int(used) > len(items) {
		c.Fail("a storage tally lists %d items", used)
		return 0
	}
	if c.Decoding() {
		clear(items[used:])
	}
	return int(used)
}

// Empty reports whether the member has not seeded since audits began.
func (t *Tally) Empty() bool { return t.totalMs == 0 }

// Status returns the member's.
func (t *Tally) Status() Status {
	switch {
	case t.failures == unprovenFailures:
		return Unproven
	case t.earnedMs > 0:
		return Proven
	}
	return Untested
}

// ShowedNothing reports whether the member has had so many draws, and no pass, that it must be out of the witnesses' reach.
// Open draws count, since one that it has missed stays open for days. Those that are untried do not.
func (t *Tally) ShowedNothing(policy *model.Policy, untried uint8) bool {
	draws := t.Draws
	if policy.Follows(model.OwnFaults) {
		draws = uint64(t.failures + t.open - untried) // and none that has lapsed
	}
	return draws >= unprovenFailures && t.earnedMs == 0
}

// Seed adds seeding time on a torrent. That becomes the sample with the chance of its share in
// the next stake so far, which is reservoir sampling. random must be secret.
func (s *Stake) Seed(hash model.InfoHash, ms int64, random uint64) {
	s.totalMs = model.Add(s.totalMs, ms)
	if place, _ := bits.Mul64(random, uint64(s.totalMs-s.drawnMs)); place < uint64(ms) {
		s.sample = hash
	}
}

// Raise adds the seeding time that a copy of the tally's Stake has taken. Nothing else may have changed the tally since.
func (t *Tally) Raise(seeded *Stake) {
	if t.sample = seeded.sample; seeded.totalMs != t.totalMs {
		t.reach(seeded.totalMs)
	}
}

// reach sets the total. Between two events the verified time follows from the total alone, so a replay needs no more.
func (t *Tally) reach(totalMs int64) {
	t.totalMs = totalMs
	if t.failures == unprovenFailures {
		return
	}
	advanceMs := min(model.Scale(totalMs-t.decidedMs, withBonus(t.recentPassedMs), t.recentMs), model.Scale(t.recentPassedMs, advanceTimes, 1))
	if t.wary && t.missedLately() {
		advanceMs = 0
	}
	t.VerifiedMs = max(t.VerifiedMs, min(totalMs, model.Add(t.earnedMs, advanceMs)))
}

// missedLately reports whether a draw that has met silence is open, or more of the recent ones did not pass than the bonus makes up for.
// A pass ends a draw at once and a failure takes days, and verified time cannot be taken back. So an advance at the rate of passes
// would verify every run of luck.
func (t *Tally) missedLately() bool { return t.missed > 0 || withBonus(t.recentPassedMs) < t.recentMs }

func withBonus(ms int64) int64 { return model.Add(ms, ms/bonusOneIn) }

// Due reports whether it is time for a draw, which never depends on the sample. One comes early once the
// stake equals all earlier ones together, so that the advance keeps up with a new member.
// While the witnesses are behind, members take turns with one open draw each.
func (s *Stake) Due(atMs int64, behind bool) bool {
	stakeMs, hasRoom := s.totalMs-s.drawnMs, s.open == 0 || s.open < openMax && !behind
	allowed := stakeMs > 0 && hasRoom && atMs >= s.soonestMs
	return allowed && (atMs >= s.dueAtMs || stakeMs >= s.drawnMs)
}

// Draw makes the sample a draw for all the time since the last one. wary says whether the policy follows model.WaryAdvances.
func (t *Tally) Draw(atMs, intervalMs int64, random uint64, wary bool) Event {
	t.Draws, t.open, t.wary = t.Draws+1, t.open+1, wary
	draw := Draw{N: t.Draws, InfoHash: t.sample, StakeMs: t.totalMs - t.drawnMs}
	periodMs := DayIntervals * intervalMs >> min(bits.OnesCount32(t.left), halvingsMax)
	t.drawnMs, t.soonestMs, t.dueAtMs = t.totalMs, atMs+intervalMs, atMs+jitter(periodMs, random)
	return t.event(atMs, &draw, Try{}, Open)
}

// HasPassed reports whether a torrent's last pass still stands.
func (t *Tally) HasPassed(hash model.InfoHash, atMs int64) bool {
	return slices.ContainsFunc(t.passes[:], func(p pass) bool { return p.torrent == [8]byte(hash[:]) && atMs < p.untilMs })
}

// NoteTaken follows a pass. It allows for the clients that count each block's framing.
func (t *Tally) NoteTaken(bytes int64) { t.takenBytes = model.Add(bytes, bytes/512) }

// AwaitsUpload reports whether OwnUpload may change anything.
func (t *Tally) AwaitsUpload() bool { return t.takenBytes != 0 }

// OwnUpload takes announced upload, and returns the part that the last pass does not explain. Upload
// calls for other audits, which an idle member must not get merely because it has passed this one.
func (t *Tally) OwnUpload(hash model.InfoHash, bytes int64) int64 {
	if t.takenBytes == 0 || t.passes[0].torrent != [8]byte(hash[:]) {
		return bytes
	}
	explained := min(bytes, t.takenBytes)
	t.takenBytes -= explained
	return bytes - explained
}

// Take counts a try of one of the member's open draws.
func (t *Tally) Take(d *Draw, try Try, atMs, intervalMs int64) Event {
	missedBefore := d.Silences > 0
	outcome := d.take(try.Result)
	switch {
	case t.wary && outcome == Open && !missedBefore:
		t.missed++
	case outcome != Open && missedBefore && t.missed > 0: // it may have been missed before the tally was wary
		t.missed--
	}
	if try.Result == GoodPiece {
		standing := slices.DeleteFunc(t.passes[:], func(p pass) bool { return p.untilMs <= atMs })
		copy(t.passes[1:], standing)
		t.passes[0] = pass{[8]byte(d.InfoHash[:]), atMs + DayIntervals*intervalMs}
	}
	if outcome != Open {
		t.decide(d.StakeMs, outcome, try.Result == NotSeeding)
	}
	return t.event(atMs, d, try, outcome)
}

func (t *Tally) decide(stakeMs int64, outcome Outcome, left bool) {
	t.open, t.decidedMs, t.left = t.open-1, t.decidedMs+stakeMs, t.left<<1
	t.recentMs, t.recentPassedMs = t.recentMs/2+stakeMs, t.recentPassedMs/2
	if left {
		t.left++
	}
	switch outcome {
	case Passed:
		// Bonuses that were not needed are saved only up to the recent stakes, or a long record would cover weeks without data.
		t.earnedMs = min(model.Add(t.earnedMs, withBonus(stakeMs)), model.Add(t.decidedMs, t.recentMs))
		t.recentPassedMs, t.failures = t.recentPassedMs+stakeMs, 0
	case Failed:
		t.failures = min(t.failures+1, unprovenFailures)
	case Lapsed, Open:
	}
	t.reach(t.totalMs)
}

func (t *Tally) event(atMs int64, d *Draw, try Try, outcome Outcome) Event {
	t.Events++
	return Event{AtMs: atMs, Draw: *d, Try: try, TotalMs: t.totalMs, Wary: t.wary, Outcome: outcome, VerifiedMs: t.VerifiedMs}
}
