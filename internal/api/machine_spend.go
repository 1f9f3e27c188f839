package api

import (
	"cmp"
	"errors"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/audit"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

const spendDaysDefault = 7

// SpendRequest chooses the rows of a Spend.
type SpendRequest struct {
	Days int64        `query:"days" help:"How many UTC days, today included, up to 62. The default is 7."`
	Host model.HostID `query:"machine" name:"machine" placeholder:"ID" help:"Only this machine's rows."`
}

// Budget compares what witnesses took lately with what they may. Each sum fades
// over 48 announce intervals, which is a day by default.
type Budget struct {
	MemberBytes  int64   `json:"member_bytes" help:"What members downloaded."`
	WitnessBytes int64   `json:"witness_bytes" help:"What witnesses took."`
	BudgetBytes  int64   `json:"budget_bytes" help:"What witnesses may take."`
	SharePercent float64 `json:"share_percent" help:"witness_bytes as a percentage of the sum of the two."`

	StorageBytes       int64 `json:"storage_bytes" help:"What storage audits took. It is no part of witness_bytes."`
	StorageBudgetBytes int64 `json:"storage_budget_bytes" help:"What they may take, by the policy's witness_budget_ppm."`
}

// SpendRow is one day's tasks of one kind, as the witness processes counted them.
type SpendRow struct {
	StartMs int64 `json:"start"`
	model.KindWork
}

// Spend is the fleet's traffic.
type Spend struct {
	Delay
	Budget
	Days []SpendRow `json:"days"`
}

// GetSpend reads the fleet's traffic.
var GetSpend = operation("machines.spend", "GET /v1/witness-spend", ScopeReview, "What witnesses took, by day and kind of task, and against their budget.",
	func(c call, r *SpendRequest) (spend Spend, err error) {
		days := cmp.Or(r.Days, spendDaysDefault)
		if days < 1 || days > directory.WorkDaysMax {
			return spend, invalid("days", "must be from 1 to %d", directory.WorkDaysMax)
		}
		hosts := c.Directory.Hosts()
		if r.Host != 0 {
			m, err := c.Directory.Host(r.Host)
			if err != nil {
				return spend, err
			}
			hosts = []directory.WitnessHost{m}
		}
		todayMs := c.NowMs() - c.NowMs()%model.DayMs
		for startMs := todayMs - (days-1)*model.DayMs; startMs <= todayMs; startMs += model.DayMs {
			for _, work := range workOn(hosts, startMs) {
				spend.Days = append(spend.Days, SpendRow{startMs, work})
			}
		}
		if spend.Budget, err = c.Budget(); err == nil {
			err = c.addStorageSpend(&spend.Budget)
		}
		if errors.Is(err, fsm.ErrUnavailable) {
			spend.Delayed, err = true, nil
		}
		return spend, err
	})

func workOn(hosts []directory.WitnessHost, startMs int64) (sum model.Work) {
	for i := range hosts {
		days := hosts[i].Host.Days
		if day := slices.IndexFunc(days, func(d directory.WorkDay) bool { return d.StartMs == startMs }); day >= 0 {
			sum = sum.Plus(days[day].Work...)
		}
	}
	return sum
}

// Budget reads the sums that the audit planner goes by. With an error, they lack the shards that did not answer.
func (s *Service) Budget() (budget Budget, _ error) {
	shards, err := callEach(s, s.Layout.TorrentGroups(), torrent.ReadSpend, &torrent.SpendRequest{})
	for i := range shards {
		budget.MemberBytes = model.Add(budget.MemberBytes, shards[i].Spend.MemberBytes)
		budget.WitnessBytes = model.Add(budget.WitnessBytes, shards[i].Spend.WitnessBytes)
	}
	budget.BudgetBytes = audit.BudgetBytes(budget.MemberBytes)
	if all := model.Add(budget.MemberBytes, budget.WitnessBytes); all > 0 {
		budget.SharePercent = 100 * (float64(budget.WitnessBytes) / float64(all))
	}
	return budget, err
}
