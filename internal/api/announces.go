package api

import (
	"fmt"
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/announcelog"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Announce is one request of a member's client, and what came of it.
type Announce struct {
	AtMs     int64          `json:"at"`
	InfoHash model.InfoHash `json:"info_hash" help:"All zeros if the request had no usable one."`
	Event    string         `json:"event"`
	Outcome  string         `json:"outcome" help:"acknowledged, redirected, refused or try_again."`
	Uploaded int64          `json:"uploaded" help:"The client's own running total."`
	Counted  int64          `json:"counted" help:"The bytes of upload that this announce added to claimed. A refused one can count too."`
	Cause    string         `json:"cause" help:"A fixed name for the reason, as in the metrics."`
	Reason   string         `json:"reason"`
	Address  netip.Addr     `json:"address,omitzero" help:"Where it came from, if it was not acknowledged. It needs the scope peers."`
}

// AnnounceList is a member's latest announces.
type AnnounceList struct {
	Member    model.MemberID `json:"member"`
	Announces []Announce     `json:"announces" help:"Newest first: up to 50 that failed, 50 that moved bytes and 50 idle ones, and 1,000 that were traced."`
	Traced    bool           `json:"traced"`
	Partial   bool           `json:"partial,omitempty" help:"Whether a node did not answer, so that the announces which it served are missing."`
}

// MemberAnnounces gathers a member's latest announces from all nodes.
var MemberAnnounces = operation("members.announces", "GET /v1/members/{id}/announces", ScopeRead,
	"A member's latest announces, refused ones too, with what each counted and why. A node forgets its part when it restarts.",
	func(c call, r *MemberRef) (AnnounceList, error) {
		member, err := c.Directory.Member(r.ID)
		if err == nil {
			err = c.needRule(model.AnnounceHistory)
		}
		if err != nil || member.Erased {
			return AnnounceList{Member: r.ID}, err
		}
		addresses := c.who.Can(ScopePeers) && new(c.Directory.Policy()).Follows(model.TracedRequests)
		answers, complete := c.AskNodes(codec.Encode(&announcelog.Question{Member: r.ID, Addresses: addresses}))
		list := AnnounceList{Member: r.ID, Traced: member.Traced, Partial: !complete}
		var all announcelog.Entries
		for _, answer := range answers {
			var entries announcelog.Entries
			if err := codec.Decode(answer, &entries); err != nil {
				return list, err
			}
			all = append(all, entries...)
		}
		for _, entry := range announcelog.Latest(all) {
			list.Announces = append(list.Announces, announceOf(&entry))
		}
		return list, nil
	})

func announceOf(e *announcelog.Entry) Announce {
	a := Announce{
		AtMs: e.AtMicros / 1000, InfoHash: e.InfoHash, Event: e.Event.String(), Outcome: "refused",
		Uploaded: e.Uploaded, Counted: e.Counted, Cause: e.Cause.String(), Reason: e.Cause.Reason(), Address: e.From,
	}
	switch {
	case e.Detail == "":
	case e.NamesClient():
		a.Reason += fmt.Sprintf(" Its peer id begins with %s.", e.Detail)
	case e.Cause == model.CauseAddressBanned || e.Cause == model.CausePortBanned:
		a.Reason += fmt.Sprintf(" That is %s.", e.Detail)
	default:
		a.Reason += fmt.Sprintf(" The client was told %q.", e.Detail)
	}
	switch {
	case e.Redirected:
		a.Outcome = "redirected"
	case e.Cause.Applied():
		a.Outcome = "acknowledged"
	case e.Cause.Passing():
		a.Outcome = "try_again"
	}
	return a
}

// TraceChange begins or ends the trace of a member.
type TraceChange struct {
	MemberRef
	Traced bool `json:"traced" required:""`
}

// TraceMember sets how many of a member's announces are kept.
var TraceMember = operation("members.trace", "PATCH /v1/members/{id}/announces", ScopeManage,
	"Begin or end a trace, during which the member's latest 1,000 announces are kept.",
	func(c call, r *TraceChange) (Done, error) {
		if err := c.needRule(model.AnnounceHistory); err != nil {
			return done(err)
		}
		c.act.Routine = false
		return done(do(c, directory.SetTrace, &directory.Trace{Member: r.ID, Traced: r.Traced}))
	}, orScope(ScopeModerate))
