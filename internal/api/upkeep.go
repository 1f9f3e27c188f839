package api

import (
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/report"
	"github.com/lanternhold/lanternhold/internal/upkeep"
	"github.com/lanternhold/lanternhold/internal/yield"
)

// reportWait is well under what a proxy or a client waits for a reply.
const reportWait = 8 * time.Second

// ReportAnswer is the report, once it is made.
type ReportAnswer struct {
	Report *report.Report `json:"report" help:"Null while it is being made. Ask the same node again."`
}

// The operations on what the nodes keep in memory.
var (
	GetUpkeep = operation("cluster.upkeep", "GET /v1/cluster/upkeep", ScopeReview, "Certificates, backups, torrents without files and a bridge's warnings.",
		func(c call, _ *None) (upkeep.Overview, error) {
			return c.Upkeep.AskAll().Overview(c.Directory.TorrentsWithoutFiles(), c.NowMs()), nil
		}, offline)
	NoteBridge = operation("bridge.note", "POST /v1/bridge-note", ScopeManage,
		"Give this node a bridge's warnings for the status, and the site's totals for the report. It keeps them in memory.",
		func(c call, note *upkeep.BridgeNote) (Done, error) {
			const warningsMax, warningBytesMax = 8, 500
			if len(note.Warnings) > warningsMax || slices.ContainsFunc(note.Warnings, func(w string) bool { return len(w) > warningBytesMax }) {
				return Done{}, invalid("warnings", "must be at most %d, of %d bytes each", warningsMax, warningBytesMax)
			}
			if note.LastsMs < 0 || note.LastsMs > model.DayMs {
				return Done{}, invalid("lasts_ms", "must be from 0 to %d", model.DayMs)
			}
			note.AtMs = c.NowMs()
			c.Upkeep.NoteBridge(note)
			return done(nil)
		}, readOnly)
	GetReport = operation("report", "GET /v1/report", ScopeReview,
		"The share of announces understood, the totals beside the site's, what each stage of enforcement would hold, and who would lose most.",
		func(c call, _ *None) (answer ReportAnswer, err error) {
			answer.Report, err = c.reports.Await(reportWait)
			return answer, err
		})
)

func (s *Service) makeReport() (*report.Report, error) {
	turn := yield.Turn{Work: yield.Bulk}
	tally := report.Tally{Policy: s.Directory.Policy(), ByMember: true, Pause: turn.Pause}
	judge := func(page *ledger.HistoryPage) error {
		turn.Begin()
		defer turn.End()
		return tally.Add(page)
	}
	for page, err := range s.historyAfter(0, ledger.AfterAll) {
		if err == nil {
			err = judge(page)
		}
		if err != nil {
			return nil, err
		}
	}
	r, nodes := tally.Report(), s.Upkeep.AskAll()
	r.Announces, r.Comparison, r.TorrentsWithoutFiles = nodes.Announces(), nodes.LatestNote().Comparison, s.Directory.TorrentsWithoutFiles()
	r.Name(s.Directory.MemberName)
	return r, nil
}
