package api

import (
	"bytes"
	"net/http"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/machine"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/trace"
)

const witnessEventsBytesMax = 32 << 20

type accepted struct {
	Events int `json:"events"`
}

var witnessEvents = operation("witness.events", "POST /v1/witness/events", ScopeWitness,
	"Record witness_join and witness_report lines. Durable and idempotent. A bad line changes nothing.",
	func(c call, r *Lines) (reply accepted, err error) {
		events := byGroup[model.WitnessEvent]{}
		err = r.read(func(line *trace.Line) error {
			if line.Type != trace.TypeWitnessJoin && line.Type != trace.TypeWitnessReport {
				return line.Errorf("type", "must be witness_join or witness_report, not %s", line.Type)
			}
			event := line.Witness
			event.Machine = c.who.machine
			// A deleted torrent passes: its last reports still decide verdicts.
			if _, err := c.torrent(event.InfoHash); err != nil {
				return line.Errorf("info_hash", "%v", err)
			}
			if err := torrent.CheckWitnessEvent(&event, c.NowMs()); err != nil {
				return line.Errorf("", "%v", err)
			}
			reply.Events++
			events.add(c.Layout.TorrentGroup(event.InfoHash), event)
			return nil
		})
		if err != nil {
			return reply, err
		}
		return reply, scatter(c.Service, torrent.Witness, events)
	}, bodyUpTo(witnessEventsBytesMax))

type errands struct {
	Assignments []model.Errand `json:"assignments"`
	IntervalMs  int64          `json:"interval_ms"`
	NowMs       int64          `json:"now_ms" help:"This node's clock, by which reports are to be stamped."`
}

var witnessAssignments = operation("witness.assignments", "POST /v1/witness/assignments", ScopeWitness,
	"Offer this machine's witnesses, and fetch their current assignments.",
	func(c call, offer *model.Offer) (errands, error) {
		policy := c.Directory.Policy()
		known, err := c.Directory.Machine(c.who.machine)
		if err != nil {
			return errands{}, err
		}
		changed := !bytes.Equal(codec.Encode(offer), codec.Encode(&known.Offer))
		if changed || c.NowMs()-known.LastSeenMs >= directory.HeartbeatMs(&policy) {
			if _, err := directory.Heartbeat.Call(c.Cluster, machine.Directory, &directory.Beat{Machine: known.ID, Offer: *offer}); err != nil {
				return errands{}, err
			}
		}
		parts, err := callEach(c.Service, c.Layout.TorrentGroups(), torrent.Errands, &torrent.ErrandsRequest{Machine: known.ID})
		return errands{slices.Concat(parts...), policy.IntervalMs, c.NowMs()}, err
	})

var witnessTorrent = operation("witness.torrent", "GET /v1/witness/torrents/{info_hash}", ScopeWitness, "A torrent's bencoded info dictionary.",
	func(c call, r *TorrentRef) (http.Handler, error) {
		file, err := directory.GetFile.Call(c.Cluster, machine.Directory, &r.InfoHash)
		return binary(file.Info, err)
	}, replies(typeBinary))
