package node

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/singleflight"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// ledgerWaitMax keeps a shard that is down from failing the whole scrape.
const ledgerWaitMax = 2 * time.Second

// Counting reads every case, and holds announces up. So a count of manyCases is reported again for recountEvery. Both are chosen.
const manyCases, recountEvery = 1000, time.Minute

var (
	casesDescription = prometheus.NewDesc("lanternhold_cases",
		"Cases that are open, those of them that are referred to staff, and those closed by bans. The directory's leader reports them, and from 1,000 on counts them once a minute.", []string{"state"}, nil)
	uploadDescription = prometheus.NewDesc("lanternhold_upload_bytes_total",
		"Members' upload that is claimed, credited or forfeited.", []string{"shard", "state"}, nil)
	heldDescription = prometheus.NewDesc("lanternhold_held_bytes",
		"Upload that is pending its verdict, or doubted after it.", []string{"shard", "state"}, nil)
	awardedDescription  = prometheus.NewDesc("lanternhold_awarded_bytes_total", "Credit with multipliers, and compensation.", []string{"shard"}, nil)
	chargedDescription  = prometheus.NewDesc("lanternhold_charged_bytes_total", "Download with multipliers.", []string{"shard"}, nil)
	webhooksDescription = prometheus.NewDesc("lanternhold_webhooks_failing", "Webhooks whose last delivery failed, or that have deferred events.", nil, nil)
	expiryDescription   = prometheus.NewDesc("lanternhold_token_expiry_timestamp_seconds", "When the next site token expires, or 0.", nil, nil)
)

// staffCollector reports cases, credit, webhooks and tokens. Only a member shard's leader reports on it.
type staffCollector struct {
	*node
	reading singleflight.Group
	// Only the one reading uses these.
	caseCounts []prometheus.Metric
	recountAt  time.Time
}

// Describe implements prometheus.Collector.
func (*staffCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, d := range []*prometheus.Desc{
		casesDescription, uploadDescription, heldDescription, awardedDescription, chargedDescription, webhooksDescription, expiryDescription,
	} {
		descriptions <- d
	}
}

// Collect implements prometheus.Collector.
func (c *staffCollector) Collect(metrics chan<- prometheus.Metric) {
	hooks, _ := c.directory.Webhooks()
	failing := slices.DeleteFunc(hooks, func(hook directory.Webhook) bool {
		return hook.Failure == "" && len(c.directory.DeferredEvents(hook.Name)) == 0
	})
	metrics <- prometheus.MustNewConstMetric(webhooksDescription, prometheus.GaugeValue, float64(len(failing)))
	var nextMs int64
	for _, token := range c.directory.Credentials(directory.HolderSite) {
		if token.ExpiresAtMs > c.cluster.NowMs() && (nextMs == 0 || token.ExpiresAtMs < nextMs) {
			nextMs = token.ExpiresAtMs
		}
	}
	metrics <- prometheus.MustNewConstMetric(expiryDescription, prometheus.GaugeValue, float64(nextMs)/1000)
	select {
	case result := <-c.reading.DoChan("", func() (any, error) { return append(c.credit(), c.cases()...), nil }):
		read, _ := result.Val.([]prometheus.Metric)
		for _, metric := range read {
			metrics <- metric
		}
	case <-time.After(ledgerWaitMax):
	}
}

func (c *staffCollector) credit() (metrics []prometheus.Metric) {
	for _, shard := range c.layout.MemberGroups() {
		if !c.cluster.Leads(shard) || !new(c.directory.Policy()).Follows(model.OperatorsTools) {
			continue
		}
		sums, err := ledger.ReadSums(c.cluster, shard)
		if err != nil {
			continue
		}
		add := func(description *prometheus.Desc, kind prometheus.ValueType, bytes int64, state ...string) {
			metrics = append(metrics, prometheus.MustNewConstMetric(description, kind, float64(bytes), append([]string{shard.String()}, state...)...))
		}
		add(uploadDescription, prometheus.CounterValue, sums.Claimed, "claimed")
		add(uploadDescription, prometheus.CounterValue, sums.Credited, "credited")
		add(uploadDescription, prometheus.CounterValue, sums.Forfeited, "forfeited")
		add(heldDescription, prometheus.GaugeValue, sums.Pending, "pending")
		add(heldDescription, prometheus.GaugeValue, sums.Doubted, "doubted")
		add(awardedDescription, prometheus.CounterValue, sums.Awarded)
		add(chargedDescription, prometheus.CounterValue, sums.Charged)
	}
	return metrics
}

func (c *staffCollector) cases() (metrics []prometheus.Metric) {
	if !c.cluster.Leads(fsm.Directory) {
		return nil
	}
	if time.Now().Before(c.recountAt) {
		return c.caseCounts
	}
	if list, err := c.service.Cases(); err == nil && !list.Delayed {
		for state, count := range map[string]int{"open": list.Open, "referred": list.Referred, "closed": list.Closed} {
			metrics = append(metrics, prometheus.MustNewConstMetric(casesDescription, prometheus.GaugeValue, float64(count), state))
		}
		if list.Open+list.Closed >= manyCases {
			c.caseCounts, c.recountAt = metrics, time.Now().Add(recountEvery)
		}
	}
	return metrics
}
