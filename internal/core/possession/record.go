package possession

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// waitAge is derived: the planner asks twice within so many intervals.
	waitAge = 4
	// failuresMax is chosen. An honest leecher may choke a witness several times.
	failuresMax = 8
	// partsMax bounds the partial proofs that add up. Chosen: a pack of 16 files that are fetched one at a time needs 8.
	partsMax = 8
	// A rise of less than one part in materialOneIn of what is unproved does not put off the outcome, or a trickle would for ever.
	materialOneIn = 32
	// copiesMax bounds a record's bytes. Only one copy backs uploads, so further ones are not worth a piece.
	copiesMax = 2
	// all stands for any number of bytes.
	all = math.MaxInt64
)

// download is the free bytes that a member has reported, and how far its left fell with them.
type download struct{ bytes, fell int64 }

// freePart returns a claim's.
func freePart(claim *evidence.Claim) download {
	if claim.DownPercent.Millionths() >= model.Million || claim.Downloaded <= 0 && claim.DownPercent != 0 {
		return download{}
	}
	return download{max(0, claim.Downloaded-claim.DownPercent.Of(claim.Downloaded)), max(0, claim.LeftBefore-claim.LeftAfter)}
}

func (d download) any() bool { return d != download{} }

func (d download) plus(more download) download {
	return download{model.Add(d.bytes, more.bytes), model.Add(d.fell, more.fell)}
}

// proof is what a member's good pieces vouch for.
type proof struct {
	// best is the most that one does. sum adds up the partial ones that were asked for, and parts counts those.
	best, sum, parts int64
	// host checked the last one.
	host model.HostID
	// inStorm is set if one came in a storm, whose fastest members leave before a second could.
	inStorm bool
}

// with adds a piece that vouches for so many bytes.
func (p proof) with(bytes int64, asked bool) proof {
	if p.best = max(p.best, bytes); asked && p.best != all && p.parts < partsMax {
		p.sum, p.parts = model.Add(p.sum, bytes), p.parts+1
	}
	return p
}

// record is one member's free download of the torrent. Its zero value has none.
type record struct {
	download
	proof proof
	// offered is the most that a piece would have vouched for at a time when the member could be asked. It is at most twice
	// the bytes of that time, since those were its weight in the planner's draw.
	offered int64
	// obstacles are the times since the last sealed window in which it could not be asked.
	obstacles obstacles
	// beyondReach is set if no witness could have been sent to it when that was last looked at, or if only a revoked one was.
	beyondReach bool
	// failures counts the requests that sound machines made in vain. failedBy made the latest, at failedAtMs and for failedBytes.
	failures, failedAtMs, failedBytes int64
	failedBy                          model.HostID
	// failedByOthers is set if that machine did not make them all.
	failedByOthers bool
	// sinceMs is when its wait for a piece began, and atMs when it last changed.
	sinceMs, atMs int64
	// told is the outcome that the scorer has, unless changed is set.
	told    evidence.ProofOutcome
	changed bool
	// dormant is set once nothing has happened for a horizon. A piece still proves it, but none is asked for.
	dormant bool
}

func (r *record) Code(c *codec.Coder) {
	whole, failed, obstructed := r.proof.best == all, r.failures > 0, r.obstacles.any()
	codec.Flags(c, &whole, &failed, &obstructed, &r.proof.inStorm, &r.beyondReach, &r.failedByOthers, &r.changed, &r.dormant)
	codec.Int(c, &r.bytes)
	codec.Near(c, &r.fell, r.bytes)
	if !whole {
		codec.Int(c, &r.proof.best)
	} else if c.Decoding() {
		r.proof.best = all
	}
	codec.Int(c, &r.offered)
	codec.Int(c, &r.proof.sum)
	codec.Int(c, &r.proof.parts)
	codec.Uint(c, &r.proof.host)
	codec.Int(c, &r.atMs)
	codec.Near(c, &r.sinceMs, r.atMs)
	codec.Uint(c, &r.told)
	if obstructed {
		r.obstacles.Code(c)
	}
	if failed {
		codec.Int(c, &r.failures)
		codec.Near(c, &r.failedAtMs, r.atMs)
		codec.Near(c, &r.failedBytes, r.bytes)
		codec.Uint(c, &r.failedBy)
	}
}

// vouched returns the bytes that its pieces vouch for. They add up only as far as its left has fallen, as it does
// when a member removes one file of a pack and fetches the next.
func (r *record) vouched() int64 {
	return max(r.proof.best, min(r.proof.sum, model.ProvedBytes(r.fell)))
}

func (r *record) unvouched() int64 { return max(0, r.bytes-r.vouched()) }

func (r *record) unproved() int64 {
	if r.proof.inStorm {
		return 0
	}
	return r.unvouched()
}

// plus returns the record with more bytes.
func (r record) plus(more download, shape model.Shape) record {
	if r.download = r.download.plus(more); shape.Size > model.UnknownShape.Size {
		r.bytes = min(r.bytes, model.Scale(shape.Size, copiesMax, 1))
	}
	return r
}

// expected returns the record as it will be once its counter has caught up with its left. Some clients send that counter
// only as they leave, when it is too late to ask.
func (r record) expected(shape model.Shape) record {
	return r.plus(download{bytes: max(0, r.fell-r.bytes)}, shape)
}

// provable returns what would be vouched for if the member sent a piece while it lacks so many bytes.
func (r record) provable(left int64, shape model.Shape) int64 {
	switch held := shape.Size - left; {
	case held < min(shape.Size, shape.PieceLength):
	case held >= shape.Size/model.ProvedGrowth:
		return all
	default:
		r.proof = r.proof.with(model.ProvedBytes(held), true)
	}
	return r.vouched()
}

// mayBeAsked reports whether it has or expects unproved bytes, and has chances left.
func (r *record) mayBeAsked() bool {
	return !r.proof.inStorm && max(r.bytes, r.fell) > r.vouched() && r.failures < failuresMax && !r.dormant
}

// mayOffer reports whether a further chance to ask would change its outcome.
func (r *record) mayOffer() bool {
	return r.mayBeAsked() && r.failures == 0 && r.offered < max(r.bytes, r.fell) && (r.changed || r.told == evidence.ProofAwaited)
}

func (r *record) forgetFailures() {
	r.failures, r.failedAtMs, r.failedBytes, r.failedBy, r.failedByOthers = 0, 0, 0, 0, false
}

// void takes back the word of revoked machines. The member may have done its part, so the bytes are no miss. The machine
// may have been its own, so they back nothing until it has given another chance.
func (r *record) void(policy *model.Policy, nowMs int64) {
	if r.proof.host != 0 && policy.Revokes(r.proof.host) {
		r.offered, r.beyondReach = 0, true
		r.obstacles = obstacles{{ToMs: max(nowMs, r.obstacles[0].ToMs, r.obstacles[1].ToMs)}}
		r.proof, r.sinceMs, r.atMs, r.changed = proof{}, nowMs, max(r.atMs, nowMs), true
	}
	if r.failures > 0 && !r.failedByOthers && policy.Revokes(r.failedBy) {
		r.forgetFailures()
	}
}

// verdict returns the outcome of an unproved download whose time is up.
func (r *record) verdict() evidence.ProofOutcome {
	switch {
	case r.failures > 0:
		return evidence.ProofRefused
	case r.offered >= r.bytes:
		return evidence.ProofUnasked
	case r.beyondReach:
		return evidence.ProofBeyondReach
	}
	return evidence.ProofEvaded
}
