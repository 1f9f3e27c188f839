// Package v1 is version 1 of the scorer. It is frozen: it scores windows until a
// cluster reaches feature level 2, and replays the windows that it recorded, so any
// change to its output is a fault.
//
// It keeps each swarm's scorer state in accounting periods, sets claims against reported
// downloads and witnesses' receipts, and has package blame share out any gap.
package v1

import (
	"fmt"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/frozen/score/v1/blame"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// window is the work on one Inputs.
type window struct {
	in          *evidence.Inputs
	scorerState *scorerState
	size        int64

	// downloads holds the window's and the later ones.
	downloads, later []transfer
	// laterExtra is the part of later that has begun and that backs no credit.
	laterExtra float64
	// received sums the window's own downloads.
	received float64
	timeline timeline
	// leechers names two of them, if there are that many.
	leechers []model.MemberID

	findings []evidence.Finding // in order of member
	baseline float64
	// anyRefuted spares most windows a look at a prior for each download.
	anyRefuted bool

	// The places in findings, in the priors, in the open accounts until that accounting period is
	// settled, and in the downloaders until some retire.
	findingPositions, priorPositions, accountPositions, downloaderPositions positions
}

// Window scores one sealed window. It fails only for a ScorerState that no scorer wrote.
func Window(in *evidence.Inputs) (evidence.Result, error) {
	b, err := decodeScorerState(in.ScorerState)
	if err != nil {
		return evidence.Result{}, fmt.Errorf("books of torrent %s: %w", in.InfoHash, err)
	}
	w := window{in: in, scorerState: b, size: min(in.Size, unknownSize)}
	if w.size <= 0 {
		w.size = unknownSize
	}
	w.findings = admit(nil, b.members(in), func(f *evidence.Finding) *model.MemberID { return &f.Member })
	w.findingPositions, w.priorPositions = positionsOf(w.findings, findingMember), positionsOf(in.Priors, priorMember)
	w.anyRefuted = slices.ContainsFunc(in.Priors, func(p evidence.Prior) bool { return p.Possession == evidence.PossessionRefuted })
	due := b.due(in.Window)

	w.openAccounts()
	w.recordDownloads()
	w.recordWitnesses()
	w.recordUploads()
	w.compareWitnesses()
	w.sampleTrials()
	for _, i := range due {
		w.revisit(&b.Closed[i])
	}
	w.apportionOpen()
	w.retireDownloaders()
	w.trimClosed()
	return w.result(), nil
}

// Members returns, in rising order, the members whose priors Window reads.
// It needs only Window, Claims, Observations, Trials and ScorerState.
func Members(in *evidence.Inputs) []model.MemberID {
	b, err := decodeScorerState(in.ScorerState)
	if err != nil {
		return nil // Window reports it
	}
	return b.members(in)
}

func (b *scorerState) members(in *evidence.Inputs) []model.MemberID {
	members := make([]model.MemberID, 0, len(in.Claims)+len(b.Open.Accounts))
	for i := range in.Claims {
		members = append(members, in.Claims[i].Member)
	}
	for i := range in.Observations {
		if member := in.Observations[i].Member; member != 0 {
			members = append(members, member)
		}
	}
	for i := range in.Trials {
		if member := in.Trials[i].Member; member != 0 {
			members = append(members, member)
		}
	}
	list := func(ch *accountingPeriod) {
		for i := range ch.Accounts {
			members = append(members, ch.Accounts[i].Member)
		}
	}
	list(&b.Open)
	for _, i := range b.due(in.Window) {
		list(&b.Closed[i])
	}
	return sortMembers(members)
}

// due lists the closed accounting periods that this window revisits.
func (b *scorerState) due(period model.Period) []int {
	var due []int
	for i := range b.Closed {
		if b.Closed[i].RevisitAtMs <= period.ToMs {
			due = append(due, i)
		}
	}
	return due
}

// finding returns the finding of one of Members.
func (w *window) finding(member model.MemberID) *evidence.Finding {
	return itemAt(w.findings, locate(w.findingPositions, w.findings, member, findingMember))
}

func findingMember(f *evidence.Finding) model.MemberID { return f.Member }

func priorMember(p *evidence.Prior) model.MemberID { return p.Member }

// knownPrior returns nil when the member's record could not be fetched.
func (w *window) knownPrior(member model.MemberID) *evidence.Prior {
	return itemAt(w.in.Priors, locate(w.priorPositions, w.in.Priors, member, priorMember))
}

func (w *window) prior(member model.MemberID) evidence.Prior {
	if known := w.knownPrior(member); known != nil {
		return *known
	}
	return evidence.Prior{Member: member}
}

func (w *window) result() evidence.Result {
	result := evidence.Result{ScorerState: codec.Encode(w.scorerState), BaselineBytesPerSec: exact.Amount(w.baseline)}
	result.Findings = slices.DeleteFunc(w.findings, func(f evidence.Finding) bool { return !saysAnything(&f) })
	for i := range result.Findings {
		f := &result.Findings[i]
		f.InfoHash, f.WindowStartMs, f.ReportsMissing = w.in.InfoHash, w.in.Window.FromMs, w.in.ReportsMissing
	}
	if len(result.Findings) == 0 {
		result.Findings = nil
	}
	for i := range w.scorerState.Closed {
		if at := w.scorerState.Closed[i].RevisitAtMs; i == 0 || at < result.RevisitAtMs {
			result.RevisitAtMs = at
		}
	}
	return result
}

func saysAnything(f *evidence.Finding) bool {
	return f.Claimed > 0 || f.Released > 0 || f.Excused != 0 || f.Seen || len(f.Samples) > 0 || len(f.Partners) > 0 ||
		f.BeliefUpdate != blame.BeliefUpdate{}
}
