package api

import (
	"cmp"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// correctionBytesMax is 1 PiB. The sums only grow, so a slip must not be able to fill one.
const correctionBytesMax = 1 << 50

// CorrectionRequest changes what the site pays and charges one member.
type CorrectionRequest struct {
	MemberRef
	Upload   int64  `json:"upload" help:"Bytes to add to the member's upload on the site. A negative number takes them away."`
	Download int64  `json:"download" help:"The same for download."`
	Reason   string `json:"reason" required:"" help:"Why. It goes into the member's history and the audit log."`
}

// Correct makes a correction.
var Correct = operation("members.correct", "POST /v1/members/{id}/corrections", ScopeModerate,
	"Add to a member's upload or download on the site, or take from it. This goes into totals of its own.",
	func(c call, r *CorrectionRequest) (DecidedMember, error) {
		decided := DecidedMember{ID: r.ID}
		member, unknown := c.Directory.Member(r.ID)
		if member.Erased {
			return decided, fsm.Refuse(fsm.Conflict, "member %d is erased, so it has no totals on the site to correct", r.ID)
		}
		if err := cmp.Or(unknown, r.check(), c.needRule(model.OperatorsTools)); err != nil {
			return decided, err
		}
		correction := ledger.MemberCorrection{Member: r.ID, Correction: ledger.Correction{Upload: r.Upload, Download: r.Download}, Actor: c.act.Actor, Reason: r.Reason}
		err := c.delegate(c.Layout().MemberGroup(r.ID), func(ticket fsm.Ticket) error {
			account, err := askLedger(c.Service, r.ID, ledger.CorrectOnce, &ledger.FencedCorrection{Ticket: ticket, Request: correction})
			if c.who.Can(ScopeRead) {
				decided.Totals = new(totalsOf(&account))
			}
			return err
		})
		return decided, err
	})

func (r *CorrectionRequest) check() error {
	switch {
	case r.Upload == 0 && r.Download == 0:
		return invalid("upload", "it or download must be given, and not be zero")
	case r.Upload > correctionBytesMax || r.Upload < -correctionBytesMax:
		return invalid("upload", "must be at most 1 PiB either way")
	case r.Download > correctionBytesMax || r.Download < -correctionBytesMax:
		return invalid("download", "must be at most 1 PiB either way")
	}
	return directory.CheckText("reason", r.Reason, 1, directory.ReasonBytesMax)
}
