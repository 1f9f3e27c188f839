package node

import (
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

type shardGauge struct {
	description *prometheus.Desc
	value       func(*torrent.Gauges) float64
}

func newShardGauge(name, help string, value func(*torrent.Gauges) float64) shardGauge {
	return shardGauge{prometheus.NewDesc("lanternhold_"+name, help, []string{"shard"}, nil), value}
}

var shardGauges = []shardGauge{
	newShardGauge("peers", "Live peers.", func(s *torrent.Gauges) float64 { return float64(s.Peers) }),
	newShardGauge("open_windows", "Windows that are not yet final.", func(s *torrent.Gauges) float64 { return float64(s.OpenWindows) }),
	newShardGauge("finalization_lag_seconds", "How long the oldest window that could be final has waited.",
		func(s *torrent.Gauges) float64 { return float64(s.FinalizationLagMs) / 1000 }),
	newShardGauge("outbox_items", "Usage and findings that no member shard has confirmed.",
		func(s *torrent.Gauges) float64 { return float64(s.OutboxItems) }),
	newShardGauge("audits", "Audits under way.", func(s *torrent.Gauges) float64 { return float64(s.Audits) }),
}

var (
	pausedDescription   = prometheus.NewDesc("lanternhold_convictions_paused", "1 while convictions are paused.", nil, nil)
	passkeysDescription = prometheus.NewDesc("lanternhold_members_needing_passkey", "Members whose credit is stopped until staff replace their passkey.", nil, nil)
	hostsDescription    = prometheus.NewDesc("lanternhold_witness_machines_live", "Witness machines that can be given assignments.", nil, nil)
)

// shardCollector reports the torrent shards that this node leads, so that a sum
// over nodes counts each once. A shard that does not answer is left out.
type shardCollector struct{ *node }

// Describe implements prometheus.Collector.
func (shardCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- pausedDescription
	descriptions <- passkeysDescription
	descriptions <- hostsDescription
	for _, gauge := range shardGauges {
		descriptions <- gauge.description
	}
}

// Collect implements prometheus.Collector.
func (c shardCollector) Collect(metrics chan<- prometheus.Metric) {
	var paused, live float64
	policy := c.directory.Policy()
	if policy.ConvictionsPaused {
		paused = 1
	}
	for _, m := range c.directory.Hosts() {
		if m.Live(&policy, c.cluster.NowMs()) {
			live++
		}
	}
	metrics <- prometheus.MustNewConstMetric(hostsDescription, prometheus.GaugeValue, live)
	var needingPasskey float64
	for _, standing := range c.directory.Standings() {
		if standing.Referral == ruling.ReferralNewPasskey && !standing.Banned {
			needingPasskey++
		}
	}
	metrics <- prometheus.MustNewConstMetric(passkeysDescription, prometheus.GaugeValue, needingPasskey)
	metrics <- prometheus.MustNewConstMetric(pausedDescription, prometheus.GaugeValue, paused)

	var reading sync.WaitGroup
	defer reading.Wait()
	for _, shard := range c.layout.TorrentGroups() {
		if !c.cluster.Leads(shard) {
			continue
		}
		reading.Go(func() {
			if gauges, err := torrent.ReadGauges.Call(c.cluster, shard, &codec.Empty{}); err == nil {
				for _, gauge := range shardGauges {
					metrics <- prometheus.MustNewConstMetric(gauge.description, prometheus.GaugeValue, gauge.value(&gauges), shard.String())
				}
			}
		})
	}
}
