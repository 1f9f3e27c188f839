package possession

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// unprovedMemoryMs is chosen, as the time for which the scorer remembers a member's copies.
const unprovedMemoryMs = 30 * model.DayMs

// Book holds one swarm's records. Its zero value is empty. No result depends on the order of the map.
type Book struct{ records map[model.MemberID]record }

// Code implements codec.Value.
func (b *Book) Code(c *codec.Coder) {
	codec.Map(c, &b.records, func(c *codec.Coder, m *model.MemberID) { m.Code(c) }, func(c *codec.Coder, r *record) { r.Code(c) })
}

// Len returns how many records it has.
func (b *Book) Len() int { return len(b.records) }

// Has reports whether a member has one.
func (b *Book) Has(member model.MemberID) bool {
	_, found := b.records[member]
	return found
}

func (b *Book) put(member model.MemberID, r *record) {
	if b.records == nil {
		b.records = map[model.MemberID]record{}
	}
	b.records[member] = *r
}

// Piece is a good piece that a member has sent a witness.
type Piece struct {
	Member model.MemberID
	Host   model.HostID
	// PartBytes is as in evidence.Observation.
	PartBytes int64
	// Asked is set for the first piece of a request for this record's sake.
	Asked, InStorm bool
}

// Prove enters a piece, which may come before the bytes that it vouches for.
func (b *Book) Prove(piece Piece, nowMs int64) {
	r, bytes := b.records[piece.Member], int64(all)
	if piece.PartBytes != 0 {
		bytes = model.ProvedBytes(piece.PartBytes)
	}
	raised := r.proof.with(bytes, piece.Asked)
	if raised.inStorm = raised.inStorm || piece.InStorm; raised == r.proof {
		return
	}
	raised.host = piece.Host
	r.proof, r.atMs, r.changed, r.dormant = raised, max(r.atMs, nowMs), true, false
	if r.proof.inStorm || r.vouched() >= r.failedBytes {
		r.forgetFailures()
	}
	b.put(piece.Member, &r)
}

// Fail enters a request that a sound machine made in vain. That of a member with nothing to prove tells nothing.
func (b *Book) Fail(member model.MemberID, host model.HostID, pending Pending, nowMs int64) {
	r := b.records[member]
	if whole := r.plus(pending[member].download, model.Shape{}).expected(model.Shape{}); whole.unproved() > 0 {
		r.failedByOthers = r.failedByOthers || r.failures > 0 && r.failedBy != host
		r.failures, r.failedBy, r.failedAtMs, r.failedBytes = r.failures+1, host, nowMs, whole.bytes
		r.atMs = max(r.atMs, nowMs)
		b.put(member, &r)
	}
}

// Exclude notes a time in which a member could not be asked, so that no seal takes it for a chance.
func (b *Book) Exclude(member model.MemberID, during model.Period, policy *model.Policy) {
	r, found := b.records[member]
	if r.obstacles.add(during, policy.IntervalMs); !found {
		r.atMs = during.ToMs
	}
	b.put(member, &r)
}

// RoseSince reports whether a member has reported free bytes at or after a time.
func (b *Book) RoseSince(member model.MemberID, pending Pending, atMs int64) bool {
	return max(b.records[member].sinceMs, pending[member].toMs) >= max(1, atMs)
}

// Pending has each member's free bytes in claims that are not sealed yet.
type Pending map[model.MemberID]pendingDownload

type pendingDownload struct {
	download
	toMs int64
}

// PendingIn sums some claims.
func PendingIn(claims iter.Seq[*evidence.Claim]) (pending Pending) {
	for claim := range claims {
		if more := freePart(claim); more.any() {
			if pending == nil {
				pending = Pending{}
			}
			sum := pending[claim.Member]
			pending[claim.Member] = pendingDownload{sum.plus(more), max(sum.toMs, claim.ToMs)}
		}
	}
	return pending
}

// Debt is a download that a witness should ask about.
type Debt struct {
	Member model.MemberID
	// Bytes are unproved, and Failures counts the requests for them that were made in vain.
	Bytes, Failures int64
	// Unasked is set if that is its outcome so far.
	Unasked bool
	// Copies is how many times Bytes the swarm's free downloads are in all.
	Copies int64
}

// Code implements codec.Value.
func (d *Debt) Code(c *codec.Coder) {
	d.Member.Code(c)
	codec.Int(c, &d.Bytes)
	codec.Int(c, &d.Failures)
	codec.Bool(c, &d.Unasked)
	codec.Int(c, &d.Copies)
}

// Priority is the place in a draw of so many bytes, given 64 random bits. Those that take the highest take each with a
// chance that grows as its bytes do, and none with a chance of zero.
func Priority(bytes int64, random uint64) int64 {
	const lots = 1 << 16
	return model.Scale(bytes, lots, int64(1+random%lots))
}

// Owing returns, in order of member, the downloads of which a piece could prove more. leftOf returns what a member
// lacks, if a witness can be sent to it. The others are unaskable, if a chance to ask could still count in their favour.
func (b *Book) Owing(pending Pending, shape model.Shape, leftOf func(model.MemberID) (left int64, ok bool)) (debts []Debt, unaskable []model.MemberID) {
	var swarmBytes int64
	consider := func(member model.MemberID, r record) {
		more, rises := pending[member]
		if r = r.plus(more.download, shape).expected(shape); rises {
			r.dormant, r.changed = false, true
		}
		if swarmBytes = model.Add(swarmBytes, r.bytes); !r.mayBeAsked() || r.unproved() == 0 {
			return
		}
		if left, ok := leftOf(member); ok && r.provable(left, shape) > r.vouched() {
			debts = append(debts, Debt{Member: member, Bytes: r.unproved(), Failures: r.failures, Unasked: r.told == evidence.ProofUnasked && !rises})
		} else if r.mayOffer() {
			unaskable = append(unaskable, member)
		}
	}
	for member, r := range b.records {
		consider(member, r)
	}
	for member := range pending {
		if !b.Has(member) {
			consider(member, record{})
		}
	}
	for i := range debts {
		debts[i].Copies = swarmBytes / debts[i].Bytes
	}
	slices.SortFunc(debts, func(a, b Debt) int { return cmp.Compare(a.Member, b.Member) })
	slices.Sort(unaskable)
	return debts, unaskable
}

// AsksAnyone reports whether Owing may name somebody although nothing is pending.
func (b *Book) AsksAnyone() bool {
	for _, r := range b.records {
		if r.mayBeAsked() {
			return true
		}
	}
	return false
}

// Expire forgets the proved downloads that have not changed since a time, and lets the others rest.
func (b *Book) Expire(cutoffMs int64) {
	maps.DeleteFunc(b.records, func(_ model.MemberID, r record) bool {
		return r.atMs < cutoffMs-unprovedMemoryMs || r.atMs < cutoffMs && r.unproved() == 0 && (!r.changed || r.bytes == 0)
	})
	for member, r := range b.records {
		if r.atMs < cutoffMs && !r.dormant {
			r.dormant = true
			b.records[member] = r
		}
	}
	if len(b.records) == 0 {
		b.records = nil
	}
}

// Earlier is a download that the scorer followed by itself, before the switch to level 7.
type Earlier struct {
	Member         model.MemberID
	Bytes, Vouched int64
	Host           model.HostID
	InStorm        bool
	// Missed is set if it was a miss, which it stays. Nothing says whether the others were asked, so their wait begins again, and they count as offered.
	Missed bool
}

// Adopt enters one. No claim may have been sealed in this book yet.
func (b *Book) Adopt(e *Earlier, nowMs int64) {
	r := b.records[e.Member]
	r.download, r.atMs, r.changed = download{e.Bytes, e.Bytes}, max(r.atMs, nowMs), true
	r.proof.best, r.proof.host, r.proof.inStorm = max(r.proof.best, e.Vouched), cmp.Or(r.proof.host, e.Host), r.proof.inStorm || e.InStorm
	if !e.Missed {
		r.sinceMs, r.offered = nowMs, e.Bytes
	}
	b.put(e.Member, &r)
}
