package v2

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// FreeCopyPPMMax is the most, in millionths of a copy, that one downloader's free downloads back for one member.
const FreeCopyPPMMax = freeCopyPPMMax

// CopyPPM returns how much of a copy one of a finding's Free parts asks for.
func CopyPPM(f *evidence.Finding, part *evidence.Part) int64 {
	if f.Version < evidence.Version2 {
		return wholeCopyPPM
	}
	return within(part.CopyPPM, FreeCopyPPMMax)
}

// EarlierCopyPPM returns what the record itself remembers of a downloader, from before feature level 4.
func (s *State) EarlierCopyPPM(downloader model.MemberID) int64 {
	if i := slices.IndexFunc(s.freeCopies.sources, func(s freeSource) bool { return s.member == downloader }); i >= 0 {
		return s.freeCopies.sources[i].copyPPM
	}
	return 0
}

// limitByPair withdraws the backing that passes a downloader's cap. usedPPM says, for each of the
// finding's Free parts, what its downloader has backed before. It may be empty if no cap is reached.
func limitByPair(f *evidence.Finding, g *grant, usedPPM []int64) {
	var over int64
	for i := range min(len(f.Free), len(usedPPM)) {
		copyPPM := CopyPPM(f, &f.Free[i])
		granted := within(copyPPM, FreeCopyPPMMax-usedPPM[i])
		over = model.Add(over, model.Scale(max(0, f.Free[i].Bytes), copyPPM-granted, copyPPM))
	}
	g.withdraw(over)
}

// withdraw takes the bytes that are past the cap out of the backing.
func (g *grant) withdraw(over int64) {
	fromBacked := min(over, g.backed)
	fromReleased := min(over-fromBacked, g.released)
	g.backed, g.released, g.overCap = g.backed-fromBacked, g.released-fromReleased, fromBacked+fromReleased
}
