package api

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/api/fanout"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/storage"
)

// StorageTotals is what storage audits have found of a member.
type StorageTotals struct {
	VerifiedSeededMs int64          `json:"verified_seeded_ms" help:"The part of seeded_ms that storage audits support. Hit-and-run rules must not use it."`
	Storage          storage.Status `json:"storage" help:"untested before its first pass, proven, or unproven after four failed draws in a row."`
	Connectable      *bool          `json:"connectable,omitempty" help:"Whether any of those ports answered. Absent until one has been dialled."`
	Ports            []storage.Port `json:"ports,omitempty" help:"The last four of its peers' ports that witnesses dialled, and whether each answered."`
}

func storageTotalsOf(tally *storage.Tally) StorageTotals {
	totals := StorageTotals{VerifiedSeededMs: tally.VerifiedMs, Storage: tally.Status(), Ports: tally.Ports.Known()}
	if len(totals.Ports) > 0 {
		totals.Connectable = new(slices.ContainsFunc(totals.Ports, func(p storage.Port) bool { return p.Connectable }))
	}
	return totals
}

// StorageTry is one attempt at a draw.
type StorageTry struct {
	AtMs   int64          `json:"at"`
	Result storage.Result `json:"result" help:"good_piece, passed_lately, junk, no_answer, choked, unfinished, not_seeding, no_file or no_witness."`
}

// StorageDraw is one torrent that stood for some of a member's seeding time.
type StorageDraw struct {
	N        uint64          `json:"n"`
	AtMs     int64           `json:"at"`
	Outcome  storage.Outcome `json:"outcome" help:"open, passed, failed, or lapsed if it could not be tried."`
	InfoHash model.InfoHash  `json:"info_hash,omitzero" help:"Absent while the draw is open, or a member could fetch just this torrent."`
	Piece    *uint32         `json:"piece,omitempty" help:"Likewise."`
	SeededMs int64           `json:"seeded_ms" help:"The seeding time that it stands for, on all torrents."`
	Reason   string          `json:"reason" help:"A sentence that a site can show to the member."`
	Tries    []StorageTry    `json:"tries"`
}

// StorageAudits is a member's record of storage audits.
type StorageAudits struct {
	SeededMs int64 `json:"seeded_ms"`
	StorageTotals
	Draws []StorageDraw `json:"draws" help:"Up to 50, the newest first."`
}

var storageReasons = map[storage.Result]string{
	"":                   "A witness will ask for a piece.",
	storage.GoodPiece:    "The client sent good data.",
	storage.PassedLately: "The client had just passed on this torrent.",
	storage.Junk:         "The client sent a piece with the wrong hash. Force a recheck of this torrent.",
	storage.NoAnswer:     "The client neither answered the witness nor called it. Check its port, its firewall, its blocklist and its limit on connections.",
	storage.Choked:       "The client never gave the witness an upload slot. Allow it more slots, or more upload.",
	storage.Unfinished:   "The client was asked for a piece, and sent none that could be checked. Check that the files are there, and its upload limit.",
	storage.NotSeeding:   "The torrent was no longer seeded.",
	storage.NoFile:       "The tracker lacks this torrent's file, so it cannot check pieces.",
	storage.NoWitness:    "No witness machine has the client's address family.",
}

const storageDrawsMax = 50

// GetStorageAudits reads a member's storage audits.
var GetStorageAudits = operation("members.storage", "GET /v1/members/{id}/storage", ScopeRead,
	"A member's latest storage audits, and why each passed or failed. A site can show all of it to that member.",
	func(c call, r *MemberRef) (StorageAudits, error) {
		account, err := askLedger(c.Service, r.ID, ledger.GetMember, &r.ID)
		audits := StorageAudits{SeededMs: account.SeededMs, StorageTotals: storageTotalsOf(&account.Storage)}
		last := account.Storage.Events
		if err != nil || last == 0 {
			return audits, err
		}
		const eventsPerDrawMax = 7
		request := ledger.DrawHistoryRequest{Member: r.ID, After: last - min(last, storageDrawsMax*eventsPerDrawMax)}
		events, err := askLedger(c.Service, r.ID, ledger.DrawHistory, &request)
		audits.Draws = drawsOf(events)
		return audits, err
	})

// drawsOf returns the latest of the draws that begin among some events, the newest first.
func drawsOf(events ledger.DrawEvents) (draws []StorageDraw) {
	for _, e := range events {
		if e.Result == "" {
			draws = append(draws, StorageDraw{N: e.N, AtMs: e.AtMs, SeededMs: e.StakeMs})
		}
		i := slices.IndexFunc(draws, func(d StorageDraw) bool { return d.N == e.N })
		if i < 0 {
			continue
		}
		d := &draws[i]
		if e.Outcome == storage.Failed && e.Result == storage.NotSeeding {
			d.Reason += " " + storageReasons[e.Result]
		} else {
			d.Reason = storageReasons[e.Result]
		}
		if d.Outcome, d.InfoHash = e.Outcome, e.InfoHash; e.Result != "" {
			d.Tries = append(d.Tries, StorageTry{e.AtMs, e.Result})
		}
		if e.Result.IsReported() {
			d.Piece = &e.Piece
		}
	}
	for i := range draws {
		if draws[i].Outcome == storage.Open {
			draws[i].InfoHash, draws[i].Piece = model.InfoHash{}, nil
		}
	}
	slices.Reverse(draws)
	return draws[:min(len(draws), storageDrawsMax)]
}

func (s *Service) auditsStorage() bool { return new(s.Directory.Policy()).Follows(model.StorageAudits) }

const storageReportsMax = 1000

type storageReports struct {
	Reports []storage.Report `json:"reports" help:"At most 1,000."`
}

var witnessStorage = operation("witness.storage", "POST /v1/witness/storage", ScopeWitness,
	"Record how tasks of the kind storage ended. Durable and idempotent. A report on another machine's task, or on one long over, is ignored.",
	func(c call, r *storageReports) (Done, error) {
		if !c.auditsStorage() {
			return done(fsm.Refuse(fsm.Conflict, "storage audits need feature level 4, which the cluster has once every node is upgraded"))
		}
		if len(r.Reports) > storageReportsMax {
			return done(invalid("reports", "may have at most %d entries", storageReportsMax))
		}
		byShard := fanout.ByGroup[storage.Report]{}
		for i, report := range r.Reports {
			if !report.Result.IsReported() {
				return done(invalid(fmt.Sprintf("reports[%d].result", i), "must be good_piece, junk, no_answer, choked or unfinished"))
			}
			if len(report.Ports) > storage.PortsMax {
				return done(invalid(fmt.Sprintf("reports[%d].ports", i), "may have at most %d entries", storage.PortsMax))
			}
			if len(report.Partial) > storage.PartialBytesMax {
				return done(invalid(fmt.Sprintf("reports[%d].partial", i), "may have at most %d bytes", storage.PartialBytesMax))
			}
			byShard.Add(c.Layout.MemberGroup(report.Member), report)
		}
		_, err := fanout.Each(slices.Sorted(maps.Keys(byShard)), func(shard fsm.Group) (codec.Empty, error) {
			return ledger.ReportDraws.Call(c.Cluster, shard, &ledger.DrawReports{Host: c.who.host, Reports: byShard[shard]})
		})
		return done(err)
	})

// DrawsRequest asks for a page of the events of one member shard's storage audits.
type DrawsRequest struct {
	Shard  uint16         `path:"shard" help:"The member shard, from 0."`
	Member model.MemberID `query:"member" help:"The member of the last event already read."`
	After  uint64         `query:"after" help:"The number of that event."`
}

// RecordedDraws replies with ledger.DrawEvents.
var RecordedDraws = operation("recorded.storage", "GET /v1/recorded/storage/{shard}", ScopeReview,
	"The draws and tries of storage audits, for lanternhold replay.",
	func(c call, r *DrawsRequest) (http.Handler, error) {
		var page ledger.DrawEvents
		shard, err := shardAt(c.Layout.MemberGroups(), r.Shard)
		if err == nil && c.auditsStorage() {
			page, err = ledger.DrawHistory.Call(c.Cluster, shard, &ledger.DrawHistoryRequest{Member: r.Member, After: r.After, Onward: true})
		}
		return binary(codec.Encode(&page), err)
	}, replies(typeBinary), slow)

// ReplayDraws fetches all of one member shard's RecordedDraws, and recomputes the verified seeding time.
func ReplayDraws(ctx context.Context, c *client.Client, shard uint16) (draws int64, differences []error, _ error) {
	return ledger.ReplayDraws(ledger.DrawHistoryRequest{}, func(r *ledger.DrawHistoryRequest) (page ledger.DrawEvents, err error) {
		err = fetchPage(ctx, c, RecordedDraws, &DrawsRequest{shard, r.Member, r.After}, &page)
		return page, err
	})
}

// replayDraws recomputes a member's verified seeding time.
func (s *Service) replayDraws(member model.MemberID, report *Replay) (err error) {
	if !s.auditsStorage() {
		return nil
	}
	var differences []error
	report.Draws, differences, err = ledger.ReplayDraws(ledger.DrawHistoryRequest{Member: member}, func(r *ledger.DrawHistoryRequest) (ledger.DrawEvents, error) {
		return askLedger(s, member, ledger.DrawHistory, r)
	})
	report.Note(differences...)
	return err
}

// addStorageSpend completes a budget that has its MemberBytes.
func (s *Service) addStorageSpend(budget *Budget) error {
	if !s.auditsStorage() {
		return nil
	}
	shards, err := callEach(s, s.Layout.MemberGroups(), ledger.ReadDueDraws, &ledger.DueDrawsRequest{NowMs: s.NowMs()})
	for i := range shards {
		budget.StorageBytes = model.Add(budget.StorageBytes, shards[i].SpentBytes)
	}
	budget.StorageBudgetBytes = new(s.Directory.Policy()).StorageBudgetBytes(budget.MemberBytes)
	return err
}
