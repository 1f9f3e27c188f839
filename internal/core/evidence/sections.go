package evidence

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// codeSections codes a window's inputs from feature level 4 on.
func (in *Inputs) codeSections(c *codec.Coder) {
	if !in.Policy.Follows(model.RivalsHeard) {
		return
	}
	runs := slices.ContainsFunc(in.Claims, func(claim Claim) bool { return claim.mayCoverRun() })
	codec.Sections(c,
		codec.Section{Number: 1, Empty: len(in.IdleInGaps) == 0, Code: func(c *codec.Coder) { codec.Slice(c, &in.IdleInGaps) }},
		codec.Section{Number: 12, Empty: len(in.Unreported) == 0, Code: func(c *codec.Coder) { codec.Slice(c, &in.Unreported) }},
		codec.Section{Number: 25, Empty: in.Presence.empty(), Code: in.Presence.Code},
		codec.Section{Number: 26, Empty: !runs, Code: in.codeRuns},
		codec.Section{Number: 27, Empty: !in.hasPartialProofs(), Code: in.codeProofs},
		codec.Section{Number: 28, Empty: len(in.PastAudits) == 0, Code: func(c *codec.Coder) { codec.Slice(c, &in.PastAudits) }},
		codec.Section{Number: 29, Empty: len(in.Doubted) == 0, Code: func(c *codec.Coder) { codec.Slice(c, &in.Doubted) }},
		codec.Section{Number: 30, Empty: len(in.Overloads) == 0, Code: func(c *codec.Coder) { codec.Slice(c, &in.Overloads) }},
		codec.Section{Number: 41, Empty: in.UnservedMs == 0, Code: func(c *codec.Coder) { codec.Int(c, &in.UnservedMs) }},
		codec.Section{Number: 57, Empty: len(in.LoneRefusals) == 0, Code: func(c *codec.Coder) {
			codec.Slice(c, &in.LoneRefusals)
			in.RefusedMember.Code(c)
		}},
		codec.Section{Number: 70, Empty: in.Padding == 0, Code: func(c *codec.Coder) { codec.Int(c, &in.Padding) }},
		codec.Section{Number: 110, Empty: !in.namesUpload(), Code: in.packRevisions},
		codec.Section{Number: 120, Empty: len(in.FreeProofs) == 0, Code: in.codeFreeProofs},
	)
}
