package v2

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// freeCopyPPMMax is chosen: one downloader's free downloads back four copies of one member's upload.
	freeCopyPPMMax = 4 * wholeCopyPPM
	wholeCopyPPM   = 1_000_000
	// freeSourcesMax bounds the record. Those who backed the least are forgotten first.
	freeSourcesMax = 32
)

// freeCopies holds how many copies each downloader's free downloads have backed, for the
// downloaders that have not shown that they hold data. From feature level 4 it no longer changes.
type freeCopies struct {
	sources []freeSource
	// crowd is kept, from level 3, once sources is full.
	crowd *freeCrowd
}

type freeSource struct {
	member  model.MemberID
	copyPPM int64
}

// freeCrowd applies the cap to all downloaders together, since those who take turns are each forgotten in time.
type freeCrowd struct {
	members distinct
	copyPPM int64
}

func (fc *freeCopies) Code(c *codec.Coder) {
	crowded := fc.crowd != nil
	codec.SliceOf(c, &fc.sources, func(c *codec.Coder, v *freeSource) {
		v.member.Code(c)
		copyPPM := v.copyPPM
		if crowded && v == &fc.sources[0] {
			copyPPM = ^copyPPM // no amount is negative, so the sign says that the crowd follows
		}
		if codec.Int(c, &copyPPM); c.Decoding() {
			v.copyPPM, crowded = max(copyPPM, ^copyPPM), crowded || copyPPM < 0
		}
	})
	if !crowded {
		return
	}
	if c.Decoding() {
		fc.crowd = new(freeCrowd)
	}
	fc.crowd.members.Code(c)
	codec.Int(c, &fc.crowd.copyPPM)
}

// limit adds a finding, and withdraws the backing that passes a downloader's cap.
func (fc *freeCopies) limit(f *evidence.Finding, g *grant, policy *model.Policy, nowMs int64) {
	if len(f.Free) == 0 {
		return
	}
	fc.sources = slices.Clone(fc.sources)
	if fc.crowd != nil {
		fc.crowd = new(*fc.crowd)
	}
	var over int64
	for _, part := range f.Free {
		copyPPM := within(part.CopyPPM, freeCopyPPMMax)
		if f.Version < evidence.Version2 {
			copyPPM = wholeCopyPPM
		}
		if fc.crowd == nil && len(fc.sources) == freeSourcesMax && policy.Follows(model.NamedBacking) {
			fc.startCrowd(nowMs)
		}
		source := fc.source(part.Member)
		granted := within(copyPPM, freeCopyPPMMax-source.copyPPM)
		if fc.crowd != nil {
			granted = fc.crowd.grant(part.Member, granted)
		}
		source.copyPPM += granted
		over = model.Add(over, model.Scale(max(0, part.Bytes), copyPPM-granted, copyPPM))
	}
	g.withdraw(over)
}

func (fc *freeCopies) startCrowd(nowMs int64) {
	fc.crowd = &freeCrowd{members: distinct{salt: uint64(nowMs)}}
	for _, source := range fc.sources {
		fc.crowd.members.add(source.member)
		fc.crowd.copyPPM += source.copyPPM
	}
}

// grant returns how much of a downloader's part the crowd has room for, and adds that.
func (fc *freeCrowd) grant(member model.MemberID, copyPPM int64) int64 {
	fc.members.add(member)
	copyPPM = within(copyPPM, exact.Amount(freeCopyPPMMax*fc.members.count())-fc.copyPPM)
	fc.copyPPM += copyPPM
	return copyPPM
}

// source finds or adds a downloader, in place.
func (fc *freeCopies) source(member model.MemberID) *freeSource {
	i := slices.IndexFunc(fc.sources, func(s freeSource) bool { return s.member == member })
	if i >= 0 {
		return &fc.sources[i]
	}
	if len(fc.sources) < freeSourcesMax {
		fc.sources = append(fc.sources, freeSource{member: member})
		return &fc.sources[len(fc.sources)-1]
	}
	least := slices.MinFunc(fc.sources, func(a, b freeSource) int { return cmp.Compare(a.copyPPM, b.copyPPM) })
	i = slices.Index(fc.sources, least)
	fc.sources[i] = freeSource{member: member}
	return &fc.sources[i]
}
