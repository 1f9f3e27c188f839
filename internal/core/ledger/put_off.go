package ledger

import (
	"maps"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// putOff is the findings that a partial turn has left for a whole one, since a torrent shard still owed some of their windows.
// Once a member has one here, its later ones follow, so that they stay in order.
type putOff struct {
	waiting  arrivals
	byMember map[model.MemberID]int // how many, in memory
	// storedThroughMs has, for each member with any in a row, the last of their windows.
	storedThroughMs map[model.MemberID]int64
}

func (p *putOff) Code(c *codec.Coder) {
	if codec.Slice(c, (*[]arrival)(&p.waiting)); c.Decoding() {
		for i := range p.waiting {
			if !p.waiting[i].isStandIn() {
				p.count(p.waiting[i].member, 1)
			}
		}
	}
}

func (p *putOff) count(member model.MemberID, change int) {
	if p.byMember == nil {
		p.byMember = map[model.MemberID]int{}
	}
	if p.byMember[member] += change; p.byMember[member] == 0 {
		delete(p.byMember, member)
	}
}

func (p *putOff) add(a arrival) {
	p.waiting.push(&a)
	p.count(a.member, 1)
}

// returnThrough moves those of the windows that began by startMs back among the others.
func (p *putOff) returnThrough(startMs int64, others *arrivals) {
	hadRows := false
	for p.waiting.hasThrough(startMs) {
		a := p.waiting.pop()
		if others.push(&a); a.isStandIn() {
			hadRows = true
		} else {
			p.count(a.member, -1)
		}
	}
	if hadRows {
		maps.DeleteFunc(p.storedThroughMs, func(_ model.MemberID, throughMs int64) bool { return throughMs <= startMs })
	}
}

// noteStored takes those that have moved to rows.
func (p *putOff) noteStored(stored []arrival) {
	for i := range stored {
		if p.count(stored[i].member, -1); p.storedThroughMs == nil {
			p.storedThroughMs = map[model.MemberID]int64{}
		}
		p.storedThroughMs[stored[i].member] = max(p.storedThroughMs[stored[i].member], stored[i].startMs)
	}
}

func (p *putOff) has(member model.MemberID) bool {
	_, stored := p.storedThroughMs[member]
	return stored || p.byMember[member] > 0
}

func (p *putOff) keepOnly(keeps func(model.MemberID) bool) {
	p.waiting.keepOnly(keeps)
	maps.DeleteFunc(p.byMember, func(member model.MemberID, _ int) bool { return !keeps(member) })
	maps.DeleteFunc(p.storedThroughMs, func(member model.MemberID, _ int64) bool { return !keeps(member) })
}

// mustWait reports whether a partial turn has to leave a finding.
func (s *Shard) mustWait(f *evidence.Finding) bool {
	s.accounts.load(f.Member, &s.account)
	return s.inbox.putOff.has(f.Member) || s.account.Contends(f, s.policy())
}
