package frontend

import (
	"errors"
	"fmt"
	"regexp"

	"github.com/lanternhold/lanternhold/internal/announcelog"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

var denials = []struct {
	err   error
	cause model.Cause
}{
	{directory.ErrUnregistered, model.CauseUnregistered},
	{directory.ErrHybrid, model.CauseSecondHash},
	{directory.ErrUnknownPasskey, model.CauseUnknownPasskey},
	{directory.ErrNotApproved, model.CauseNotApproved},
	{directory.ErrDisabled, model.CauseDisabled},
	{directory.ErrMayNotLeech, model.CauseMayNotLeech},
	{directory.ErrClient, model.CauseClientNotAllowed},
	{directory.ErrDeniedClient, model.CauseClientDenied},
	{directory.ErrAgent, model.CauseAgentContradicts},
	{directory.ErrBannedAddress, model.CauseAddressBanned},
	{directory.ErrBannedPort, model.CausePortBanned},
	{directory.ErrMovingIn, model.CauseMovingIn},
	{errNoSlot, model.CauseNoSlot},
}

// causeOf returns why the announce has ended as it has.
func (r *request) causeOf(why outcome) model.Cause {
	for i := 0; r.shown != nil && i < len(denials); i++ {
		if errors.Is(r.shown, denials[i].err) {
			return denials[i].cause
		}
	}
	switch why {
	case outcomeMalformed:
		return model.CauseMalformed
	case outcomeRefused:
		return model.CauseRecordLimit // all that a shard refuses
	case outcomeUnavailable:
		return model.CauseUnavailable
	case outcomeShed:
		return model.CauseShed
	case outcomeTooOld:
		return model.CauseTooOld
	case outcomeLimited:
		return model.CauseLimited
	case outcomeNoMemory:
		return model.CauseNoMemory
	default:
		return r.counting.Cause
	}
}

// noteEnd counts an announce's cause in the metrics, and adds it to its member's latest announces.
func (r *request) noteEnd(why outcome) {
	s, a := r.server, &r.announce
	member, entry := a.Member, announcelog.Entry{
		AtMicros: r.exchange.Arrived.UnixMicro(), InfoHash: a.InfoHash, Event: a.Event, Uploaded: a.Uploaded, Counted: r.counting.Uploaded,
		Cause: r.causeOf(why), Redirected: why == outcomeRedirected, Traced: r.conditions.Traced,
	}
	if !entry.Cause.Applied() {
		s.metrics.refusals[entry.Cause].Inc()
		member, entry.Traced = s.directory.Owner(r.target.Passkey)
		entry.From = r.exchange.From
	}
	if r.shown != nil && member != 0 {
		entry.Detail = r.detailOf(entry.Cause)
	}
	if member != 0 && entry.Cause != 0 { // a shard below feature level 4 gives none
		s.latest.Add(member, &entry)
	}
	if why == outcomeShed || why == outcomeUnavailable || why == outcomeTooOld || why == outcomeNoMemory {
		r.noteRefusal(why)
	}
}

// clientName is the start of most peer ids. Nothing else of a request is kept.
var clientName = regexp.MustCompile(`^-[A-Za-z0-9]{6}-`)

// detailOf returns what a refusal's cause does not say. It names no address, since readers without the scope peers see it.
func (r *request) detailOf(cause model.Cause) string {
	switch cause {
	case model.CauseMalformed, model.CauseRecordLimit:
		return r.shown.Error()
	case model.CauseClientNotAllowed, model.CauseClientDenied, model.CauseAgentContradicts:
		return string(clientName.Find(r.announce.PeerID[:]))
	case model.CauseAddressBanned, model.CausePortBanned:
		if ban, found := r.server.directory.BanOf(r.announce.Addr); found && ban.Target.Range.IsValid() {
			return fmt.Sprintf("ban %d", ban.ID)
		} else if found {
			return fmt.Sprintf("ban %d, of port %v", ban.ID, ban.Target)
		}
	default:
	}
	return ""
}
