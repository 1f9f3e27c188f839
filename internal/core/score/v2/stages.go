package v2

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	v1 "github.com/lanternhold/lanternhold/internal/core/frozen/score/v1"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/payment"
)

// stages is the steps that feature level 4 replaced. A window chooses them once, by its policy,
// and the rest of this package is frozen so that recorded windows replay.
type stages struct {
	// convert decides which of version 1's unclaimed backing outlasts the switch.
	convert func(s *state, old *v1.State, earlier *evidence.EarlierDownloads)
	// notePresence follows a window's events. fresh is set until the swarm has had a download.
	notePresence func(s *scorer, b *windowEvents, fresh bool)
	// notePieces follows the window's record of a storm.
	notePieces func(s *scorer)
	// showedData reports whether a member has sent the piece for which a storm's surplus waits.
	showedData func(s *scorer, a *assessment, e *entry) bool
	// weigh sets a period's results.
	weigh func(s *scorer, a *assessment)
	// shares divides a period's budget.
	shares func(s *scorer, a *assessment) []payment.Share
	// afterRivals is told what an account has just drawn, and returns how much of all its draws is paid now.
	afterRivals func(s *scorer, a *assessment, e *entry, drawn int64) int64
	// unaskedMakeTheGap reports whether the gap is the claims of members that have shown no sign of the data.
	unaskedMakeTheGap func(a *assessment) bool
	// patientBar is payment.Input.Patient.
	patientBar bool
	// piecesLapse is set if a good piece no longer vouches for free downloads once two hosts have since been refused one.
	piecesLapse bool
	// overdue returns the bytes that explain a period's gap for now, beyond its excuses.
	overdue func(s *scorer, p *period) float64
	// displaced returns the bytes of an account that may be unpaid only because of the order in which late announces came.
	displaced func(s *scorer, a *assessment, e *entry) int64
}

func stagesOf(policy *model.Policy) stages {
	if !policy.Follows(model.RivalsHeard) {
		return level3Stages()
	}
	return stages{
		convert: (*state).keepUnusedDownloads, notePresence: (*scorer).notePresence, notePieces: (*scorer).notePieces,
		showedData: (*scorer).showedData, afterRivals: (*scorer).afterRivals, patientBar: true, piecesLapse: true,
		overdue: (*scorer).overdue, displaced: (*scorer).displaced, weigh: (*scorer).weighWithLeavers,
		unaskedMakeTheGap: unaskedMakeTheGap, shares: (*scorer).sharesAfterReservations,
	}
}

// codeSections codes a swarm's fields from feature level 4 on.
func (s *state) codeSections(c *codec.Coder) {
	codec.Sections(c,
		codec.Section{Number: 12, Empty: len(s.paidGaps) == 0, Code: func(c *codec.Coder) { codec.Slice(c, &s.paidGaps) }},
		codec.Section{Number: 25, Empty: s.downloading == downloading{}, Code: s.downloading.Code},
		codec.Section{Number: 26, Empty: s.early.empty(), Code: s.early.Code},
		codec.Section{Number: 60, Empty: len(s.freeCopies) == 0, Code: s.freeCopies.Code},
	)
}

// codeSections codes a period's fields from feature level 4 on.
func (p *period) codeSections(c *codec.Coder) {
	codec.Sections(c,
		codec.Section{Number: 25, Empty: p.rivalry == rivalry{}, Code: p.rivalry.Code},
		codec.Section{Number: 26, Empty: p.pieces == nil, Code: func(c *codec.Coder) { codec.Optional(c, &p.pieces) }},
		codec.Section{Number: 50, Empty: p.endedMs == 0, Code: func(c *codec.Coder) { codec.Near(c, &p.endedMs, p.ToMs) }},
		codec.Section{Number: 70, Empty: !p.hasOwnTransfers(), Code: p.codeOwnTransfers},
		codec.Section{Number: 71, Empty: !p.hasExcusedParts(), Code: p.codeExcusedParts},
	)
}
