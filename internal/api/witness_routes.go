package api

import (
	"errors"
	"net/http"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/trace"
	"github.com/lanternhold/lanternhold/internal/yield"
)

const witnessEventsBytesMax = 32 << 20

type accepted struct {
	Events int `json:"events"`
}

var witnessEvents = operation("witness.events", "POST /v1/witness/events", ScopeWitness,
	"Record witness_join, witness_report and trial_report lines. Durable and idempotent. A bad line changes nothing.",
	func(c call, r *Lines) (reply accepted, err error) {
		byShard, events := byGroup[model.WitnessEvent]{}, eventCheck{Service: c.Service, nowMs: c.NowMs()}
		err = r.read(new(yield.Job), func(line *trace.Line) error {
			switch line.Type {
			case trace.TypeWitnessJoin, trace.TypeWitnessReport:
			case trace.TypeTrialReport:
				if err := c.needLevel2(); err != nil {
					return line.Errorf("type", "%v", err)
				}
			default:
				return line.Errorf("type", "must be witness_join, witness_report or trial_report, not %s", line.Type)
			}
			event := line.Witness
			event.Host = c.who.host
			// A deleted torrent passes: its last reports still decide verdicts.
			if _, err := c.torrent(event.InfoHash); err != nil {
				return line.Errorf("info_hash", "%v", err)
			}
			err := events.check(&event)
			if _, refused := errors.AsType[*fsm.Refusal](err); refused {
				return line.Errorf("", "%v", err)
			} else if err != nil {
				return err
			}
			reply.Events++
			byShard.add(c.Layout.TorrentGroup(event.InfoHash), event)
			return nil
		})
		if err != nil {
			return reply, err
		}
		return reply, scatter(c.Service, torrent.Witness, byShard)
	}, bodyUpTo(witnessEventsBytesMax))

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

var witnessTorrent = operation("witness.torrent", "GET /v1/witness/torrents/{info_hash}", ScopeWitness, "A torrent's bencoded info dictionary.",
	func(c call, r *TorrentRef) (http.Handler, error) {
		return binary(c.readFile(r.InfoHash))
	}, replies(typeBinary))
