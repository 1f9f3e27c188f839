package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"

	"github.com/lanternhold/lanternhold/internal/api/fanout"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/memo"
	"github.com/lanternhold/lanternhold/internal/trace"
	"github.com/lanternhold/lanternhold/internal/yield"
)

const (
	witnessEventsBytesMax = 32 << 20
	// reportPeersMax is ten times what a witness sends. It is checked here alone, since logs may hold longer reports.
	reportPeersMax = 10_000
	// commandEventsMax bounds one command, since each of its reports may have a whole swarm to look through. Joins' reports come on top.
	commandEventsMax = 64
)

type eventLines struct {
	Body []byte `body:"application/x-ndjson"`
}

type accepted struct {
	Events int `json:"events"`
}

var witnessEvents = operation("witness.events", "POST /v1/witness/events", ScopeWitness,
	"Record witness_join, witness_report and trial_report lines. Durable and idempotent. A bad line changes nothing.",
	func(c call, r *eventLines) (reply accepted, err error) {
		byShard, events := fanout.ByGroup[model.WitnessEvent]{}, eventCheck{Service: c.Service, nowMs: c.NowMs()}
		policy := c.Directory.Policy()
		err = (&Lines{Body: r.Body}).read(yield.Answering, func(line *trace.Line) error {
			switch line.Type {
			case trace.TypeWitnessJoin, trace.TypeWitnessReport:
			case trace.TypeTrialReport:
				if err := c.needRule(model.ClosedAudits); err != nil {
					return line.Errorf("type", "%v", err)
				}
			default:
				return line.Errorf("type", "must be witness_join, witness_report or trial_report, not %s", line.Type)
			}
			event := line.Witness
			event.Host = c.who.host
			if !policy.Follows(model.OwnersEvidence) && event.Trial != nil {
				event.Trial.Concealed = false // the earlier levels do not store it
			}
			// A deleted torrent passes: its last reports still decide verdicts.
			if _, err := c.torrent(event.InfoHash); err != nil {
				return line.Errorf("info_hash", "%v", err)
			}
			if event.Report != nil && len(event.Report.Peers) > reportPeersMax {
				return line.Errorf("peers", "may have at most %d entries", reportPeersMax)
			}
			err := events.check(&event)
			if _, refused := errors.AsType[*fsm.Refusal](err); refused {
				return line.Errorf("", "%v", err)
			} else if err != nil {
				return err
			}
			reply.Events++
			byShard.Add(c.Layout.TorrentGroup(event.InfoHash), event)
			return nil
		})
		if err != nil {
			return reply, err
		}
		return reply, c.recordEvents(byShard)
	}, bodyUpTo(witnessEventsBytesMax))

// recordEvents goes on past an event that is refused for a quota, and then returns that refusal.
func (c call) recordEvents(byShard fanout.ByGroup[model.WitnessEvent]) error {
	refusals, err := fanout.Each(slices.Sorted(maps.Keys(byShard)), func(shard fsm.Group) (refusal error, _ error) {
		for _, events := range commandsOf(byShard[shard]) {
			err := c.recordInShard(shard, events)
			if _, refused := errors.AsType[*fsm.Refusal](err); err != nil && !refused {
				return nil, err
			}
			refusal = cmp.Or(refusal, err)
		}
		return refusal, nil
	})
	return cmp.Or(err, cmp.Or(refusals...))
}

// commandsOf divides one shard's events. A join stays with the report that follows it, by which the shard knows a resent one.
func commandsOf(events torrent.WitnessEvents) (commands []torrent.WitnessEvents) {
	type stay struct {
		hash    model.InfoHash
		witness string
	}
	joinedIn := map[stay]int{} // the command of each stay whose latest event is a join
	for _, event := range events {
		key := stay{event.InfoHash, event.Witness}
		i, followsJoin := joinedIn[key]
		if !followsJoin || event.Report == nil {
			if len(commands) == 0 || len(commands[len(commands)-1]) >= commandEventsMax {
				commands = append(commands, nil)
			}
			i = len(commands) - 1
		}
		commands[i] = append(commands[i], event)
		if delete(joinedIn, key); event.Join != nil && event.Join.Assignment == 0 {
			joinedIn[key] = i
		}
	}
	return commands
}

func (c call) recordInShard(shard fsm.Group, events torrent.WitnessEvents) error {
	if policy := c.Directory.Policy(); !policy.Follows(model.ProofRecords) {
		for _, event := range events {
			if event.Report != nil {
				event.Report.Hindered, event.Report.CutOff = event.Report.Hindered && policy.Follows(model.OwnFaults), false
			}
		}
	}
	unassignedJoin := slices.ContainsFunc(events, func(e model.WitnessEvent) bool { return e.Join != nil && e.Join.Assignment == 0 })
	if policy := c.Directory.Policy(); unassignedJoin && policy.Follows(model.GapsByLoggedTime) {
		if policy.Follows(model.DoubtfulJoins) {
			return torrent.WitnessOnce(c.Cluster, shard, rand.Uint64()|1, events, c.awaited)
		}
		return torrent.WitnessWhileAwaited(c.Cluster, shard, events, c.awaited)
	}
	var caller fsm.Caller = c.Cluster
	if c.Routine != nil && len(events) < commandEventsMax { // more may wait behind a full command
		caller = c.Routine
	}
	_, err := torrent.Witness.Call(caller, shard, &events)
	return err
}

// eventCheck refuses malformed events before any shard has applied part of a request.
type eventCheck struct {
	*Service
	nowMs int64
	// logged is set once nowMs is a shard's time, and not this node's.
	logged bool
}

// check asks the log for the time before it refuses anything. A refusal is final, and
// this node's clock may be what is wrong.
func (e *eventCheck) check(event *model.WitnessEvent) error {
	problem := torrent.CheckWitnessEvent(event, e.nowMs)
	if problem == nil || e.logged {
		return problem
	}
	work, err := torrent.Tick.Call(e.Cluster, e.Layout.TorrentGroup(event.InfoHash), &torrent.TickRequest{})
	if err != nil {
		return err
	}
	e.nowMs, e.logged = work.NowMs, true
	return e.check(event)
}

const (
	// A node keeps fileBytesKeptMax of the torrent files that witnesses asked for, and reads fileReadsMax at once.
	// Each witness asks for a storm's file within seconds, and reading it crosses the links that carry Raft.
	fileBytesKeptMax, fileReadsMax = 128 << 20, 2
	// fileBytesServedMax bounds the replies under way. A request past it is told to try again.
	fileBytesServedMax = 512 << 20
)

// witnessFiles is how a node hands out torrent files.
type witnessFiles struct {
	kept   *memo.Cache[[]byte]
	served *shares
}

func newWitnessFiles() witnessFiles {
	return witnessFiles{memo.New[[]byte](fileBytesKeptMax, fileReadsMax), newShares(fileBytesServedMax)}
}

var witnessTorrent = operation("witness.torrent", "GET /v1/witness/torrents/{info_hash}", ScopeWitness, "A torrent's bencoded info dictionary.",
	func(c call, r *TorrentRef) (http.Handler, error) {
		t, _, err := c.Directory.Torrent(r.InfoHash)
		if err != nil {
			return nil, err
		}
		info, err := c.files.kept.Get(context.Background(), fmt.Sprint(r.InfoHash, t.File), func() ([]byte, int, error) {
			info, err := c.readFile(r.InfoHash)
			return info, cap(info), err
		})
		if err != nil {
			return nil, err
		}
		release := c.files.served.tryTake(c.who.Name, int64(len(info)))
		if release == nil {
			return nil, fmt.Errorf("%w: too many torrent files are being sent", fsm.ErrUnavailable)
		}
		return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			defer release()
			writeBody(w, http.StatusOK, typeBinary, info)
		}), nil
	}, replies(typeBinary))
