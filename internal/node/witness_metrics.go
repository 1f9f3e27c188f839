package node

import (
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

func describeHost(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("lanternhold_witness_"+name, help, slices.Concat([]string{"machine", "name"}, labels), nil)
}

var (
	hostInfo     = describeHost("machine_info", "A witness machine's state, addresses and version.", "state", "addresses", "version")
	hostProblem  = describeHost("machine_problem", "1 for each problem that the list of machines shows.", "problem")
	hostLag      = describeHost("report_lag_seconds", "How long after its period the latest report arrived.")
	hostSessions = describeHost("open_sessions", "Sessions from which more reports are expected.")
	hostLost     = describeHost("lost_sessions_total", "Sessions that ended without a final report.")
	hostMonth    = describeHost("month_bytes", "Payload taken in this calendar month.")
	hostCap      = describeHost("month_cap_bytes", "The monthly cap, or zero.")
	hostTasks    = describeHost("tasks_total", "Tasks that have ended.", "kind")
	hostReached  = describeHost("tasks_reached_total", "Tasks in which a connection was made.", "kind")
	hostBytes    = describeHost("taken_bytes_total", "Payload taken.", "kind")

	fleetUnreaching = prometheus.NewDesc("lanternhold_witness_machines_reaching_nobody", "Witness machines whose recent tasks all reached nobody.", nil, nil)
	fleetUnwell     = prometheus.NewDesc("lanternhold_witness_machines_unwell", "Witness machines that are silent, are flagged or have a problem.", nil, nil)
	fleetSpent      = prometheus.NewDesc("lanternhold_witness_spent_bytes", "What witnesses took in about the last 48 intervals.", nil, nil)
	fleetBudget     = prometheus.NewDesc("lanternhold_witness_budget_bytes", "What witnesses may take in that time.", nil, nil)
)

// witnessCollector reports the witness hosts while this node leads the directory,
// so that each is counted once.
type witnessCollector struct{ *node }

// Describe implements prometheus.Collector.
func (witnessCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{
		hostInfo, hostProblem, hostLag, hostSessions, hostLost, hostMonth, hostCap, hostTasks, hostReached, hostBytes,
		fleetUnreaching, fleetUnwell, fleetSpent, fleetBudget,
	} {
		descriptions <- description
	}
}

// Collect implements prometheus.Collector. It leaves out the sums that a shard is missing from.
func (c witnessCollector) Collect(metrics chan<- prometheus.Metric) {
	if !c.cluster.Leads(fsm.Directory) || !c.cluster.Ready() {
		return
	}
	hosts, err := c.service.Hosts()
	var unreaching, unwell float64
	for _, m := range hosts {
		c.collectHost(metrics, &m, err == nil)
		if slices.ContainsFunc(m.Problems, func(p api.Problem) bool { return p.Kind == api.ProblemReachesNobody }) {
			unreaching++
		}
		if m.State == api.HostSilent || len(m.Problems) > 0 || m.State == api.HostLive && m.Flag != "" {
			unwell++
		}
	}
	metrics <- prometheus.MustNewConstMetric(fleetUnreaching, prometheus.GaugeValue, unreaching)
	metrics <- prometheus.MustNewConstMetric(fleetUnwell, prometheus.GaugeValue, unwell)
	if err != nil {
		return
	}
	if budget, err := c.service.Budget(); err == nil {
		metrics <- prometheus.MustNewConstMetric(fleetSpent, prometheus.GaugeValue, float64(budget.WitnessBytes))
		metrics <- prometheus.MustNewConstMetric(fleetBudget, prometheus.GaugeValue, float64(budget.BudgetBytes))
	}
}

func (c witnessCollector) collectHost(metrics chan<- prometheus.Metric, m *api.Host, allShards bool) {
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	send := func(description *prometheus.Desc, kind prometheus.ValueType, value float64, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(description, kind, value, slices.Concat([]string{fmt.Sprint(m.ID), m.Name}, labels)...)
	}
	send(hostInfo, gauge, 1, m.State, strings.Trim(fmt.Sprint(m.Addrs), "[]"), m.Version)
	for _, problem := range m.Problems {
		send(hostProblem, gauge, 1, problem.Kind)
	}
	send(hostMonth, gauge, float64(m.MonthBytes))
	send(hostCap, gauge, float64(m.MonthBytesMax))
	if allShards {
		send(hostLag, gauge, float64(m.LagMs)/1000)
		send(hostSessions, gauge, float64(m.OpenSessions))
		send(hostLost, counter, float64(m.SilentSessions))
	}
	known, _ := c.directory.Host(m.ID) // machines are never removed
	for _, work := range known.Host.Total {
		send(hostTasks, counter, float64(work.Tasks), string(work.Kind))
		send(hostReached, counter, float64(work.Reached), string(work.Kind))
		send(hostBytes, counter, float64(work.Bytes), string(work.Kind))
	}
}
