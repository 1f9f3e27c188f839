package backtest

import (
	"errors"
	"fmt"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/trace"
)

// declarationsMax bounds how many declarations wait to be imported together.
const declarationsMax = 10_000

// Feed applies one line. It keeps nothing of it but what the line points to.
func (e *Engine) Feed(line *trace.Line) error {
	switch line.Type {
	case trace.TypeMember, trace.TypeTorrent:
		return e.declare(*line)
	case trace.TypeAnnounce:
		return e.Announce(line, nil)
	case trace.TypeWitnessJoin, trace.TypeWitnessReport:
		return e.witness(line)
	case trace.TypeTrialReport:
		return e.trialReport(line)
	case trace.TypeAssignment:
		return e.assign(line)
	case trace.TypeCanaryPorts:
		return e.offerCanaries(line)
	case trace.TypeSighting:
		return e.sight(line)
	case trace.TypeAddress:
		return e.confirmAddress(line)
	case trace.TypeNeighbours:
		if e.tickedMs != 0 {
			return line.Errorf("type", "a neighbours line must come before the first line with a time")
		}
		for _, shard := range e.shards {
			shard.AssumePlainLists(false)
		}
		return nil
	case trace.TypeOutage:
		if err := errors.Join(e.checkTime(line), e.Advance(line.Outage.FromMs)); err != nil {
			return err
		}
		return e.round(line.AtMs, false)
	case trace.TypeLeftOut:
		return nil
	case trace.TypeBalance, trace.TypePeer:
	}
	return line.Errorf("type", "%s lines are for moving in, not for a trace", line.Type)
}

// ExpectAssignments tells the engine that witnesses' sessions are assigned, as an assignment line does.
func (e *Engine) ExpectAssignments() { e.witnesses.assigned = true }

func (e *Engine) assign(line *trace.Line) error {
	a := line.Assignment
	if err := e.arrive(line, a.InfoHash); err != nil {
		return err
	}
	e.ExpectAssignments()
	if _, err := torrent.Assign.Call(&e.host, e.layout.TorrentGroup(a.InfoHash), &torrent.Assignments{*a}); err != nil || a.Kind != model.AuditTrial {
		return blame(line, err)
	}
	// The member's shard must know which results it had before this trial was numbered.
	_, err := ledger.NumberTrials.Call(&e.host, e.layout.MemberGroup(a.Member), &ledger.NumberRequest{ID: a.ID, Members: ledger.MemberIDs{a.Member}})
	if refusal, ok := errors.AsType[*fsm.Refusal](err); ok && refusal.Kind == fsm.Conflict {
		return nil // the line is a repeat
	}
	return blame(line, err)
}

// noteWitnesses stands in for a round of the planner, if witnesses are assigned.
func (e *Engine) noteWitnesses() error {
	if !e.witnesses.assigned || !new(e.directory.Policy()).Follows(model.DialledTrials) {
		return nil
	}
	for _, group := range e.layout.TorrentGroups() {
		if _, err := torrent.NoteWitnesses.Call(&e.host, group, &torrent.AuditableTorrents{}); err != nil {
			return err
		}
	}
	return nil
}

func (e *Engine) declare(line trace.Line) error {
	// Announces name their member, so a trace whose passkeys were blanked or
	// reused is as good as any. The directory wants them distinct.
	copy(line.Member.Passkey[:], fmt.Sprintf("%032d", line.Member.ID))
	if t := &line.Torrent; line.Type == trace.TypeTorrent && t.V2Hash != (model.InfoHash{}) {
		e.hybrids = append(e.hybrids, directory.Hybrid{V1: t.InfoHash, V2: t.V2Hash})
	}
	line.AddTo(&e.declared)
	if len(e.declared.Members)+len(e.declared.Torrents) >= declarationsMax {
		return e.sync()
	}
	return nil
}

// Announce is Feed for an announce line. If reply is not nil it gets the
// tracker's answer, valid until the next call, or the error is the failure
// reason as a *fsm.Refusal.
func (e *Engine) Announce(line *trace.Line, reply *model.AnnounceReply) (err error) {
	if err := e.checkTime(line); err != nil {
		return err
	}
	if err := e.Advance(line.AtMs); err != nil {
		return err
	}
	announce := line.Announce
	if announce.Terms, err = e.directory.Terms(announce.Member, announce.InfoHash); err != nil {
		return e.unknown(line, reply != nil)
	}
	e.directory.TakeTurn(&announce)
	announce.Authorization.Private = e.hasCanaries && announce.Authorization.TurnAtMs == 0
	announce.Returned = model.Returned{Unread: !e.options.Live, NoRedirect: e.options.Live} // a trace holds nothing that a reply has caused
	if former := e.directory.HandOver(&announce, line.AtMs); former != nil {
		if err := torrent.MoveAccount(&e.host, e.layout, former, new(announce)); err != nil {
			return blame(line, err)
		}
	}
	e.command = torrent.AppendAnnounce(e.command[:0], &announce)
	shard := e.host.find(e.layout.TorrentGroup(announce.InfoHash))
	if reply == nil {
		shard.enqueue(line.AtMs, e.command)
		return nil
	}
	shard.catchUp()
	return torrent.DecodeAnnounceReply(shard.apply(line.AtMs, e.command, true), reply)
}

// unknown answers an announce whose member or torrent the directory lacks. One for a
// hybrid's second hash repeats the first's counters, so a cluster refuses it and counts nothing.
func (e *Engine) unknown(line *trace.Line, wantReply bool) error {
	a := &line.Announce
	_, noMember := e.directory.Member(a.Member)
	switch unserved := e.directory.Serves(a.InfoHash); {
	case unserved != nil && !errors.Is(unserved, directory.ErrHybrid):
		return undeclaredTorrent(line, a.InfoHash)
	case noMember != nil:
		return line.Errorf("member", "%d is not declared before its first use", a.Member)
	case wantReply:
		return fsm.Refuse(fsm.Forbidden, "%v", unserved)
	}
	return nil
}

func (e *Engine) witness(line *trace.Line) error {
	if err := e.arrive(line, line.Witness.InfoHash); err != nil {
		return err
	}
	events := e.witnesses.attribute(line.AtMs, line.Witness)
	if len(events) == 0 {
		return nil
	}
	group := e.layout.TorrentGroup(line.Witness.InfoHash)
	var err error
	if e.witnesses.assigned {
		err = e.witnessAsCluster(group, events)
	} else if declared, _, unknown := e.directory.Torrent(line.Witness.InfoHash); unknown != nil {
		return blame(line, unknown)
	} else {
		_, err = torrent.WitnessFromTrace.Call(&e.host, group, &torrent.TracedEvents{Events: events, TakeBytes: declared.Size})
	}
	if refusal, ok := errors.AsType[*fsm.Refusal](err); ok && refusal.Kind == fsm.Conflict {
		return nil // past its host's quota, as it would have been on a cluster
	}
	return blame(line, err)
}

// witnessAsCluster records events as if their witness had posted them, and waited for the answer.
func (e *Engine) witnessAsCluster(group fsm.Group, events torrent.WitnessEvents) error {
	if new(e.directory.Policy()).Follows(model.GapsByLoggedTime) {
		return torrent.WitnessWhileAwaited(&e.host, group, events, func() bool { return true })
	}
	_, err := torrent.Witness.Call(&e.host, group, &events)
	return err
}

func (e *Engine) trialReport(line *trace.Line) error {
	if err := e.arrive(line, line.Witness.InfoHash); err != nil {
		return err
	}
	if line.Witness.Host == 0 {
		return line.Errorf("machine", "is missing")
	}
	_, err := torrent.Witness.Call(&e.host, e.layout.TorrentGroup(line.Witness.InfoHash), &torrent.WitnessEvents{line.Witness})
	return blame(line, err)
}

// arrive moves time on to a line about a torrent.
func (e *Engine) arrive(line *trace.Line, hash model.InfoHash) error {
	if err := e.checkTime(line); err != nil {
		return err
	}
	if err := e.Advance(line.AtMs); err != nil {
		return err
	}
	if e.directory.Serves(hash) != nil {
		return undeclaredTorrent(line, hash)
	}
	return nil
}

func (e *Engine) checkTime(line *trace.Line) error {
	const secondsIn2017, secondsIn2039 = 1_500_000_000, 2_200_000_000
	switch {
	case line.AtMs == 0 && !line.AtZero:
		return line.Errorf("at", "is missing")
	case e.host.nowMs == 0 && line.AtMs > secondsIn2017 && line.AtMs < secondsIn2039:
		return line.Errorf("at", "%d looks like Unix seconds, and must be milliseconds", line.AtMs)
	case line.AtMs < e.host.nowMs:
		return line.Errorf("at", "goes back in time from %d; sort the trace by arrival", e.host.nowMs)
	}
	return nil
}

func undeclaredTorrent(line *trace.Line, hash model.InfoHash) error {
	return line.Errorf("info_hash", "%v is not declared before its first use", hash)
}

// blame adds the line's number to a shard's refusal.
func blame(line *trace.Line, err error) error {
	if err != nil {
		return line.Errorf("", "%v", err)
	}
	return nil
}
