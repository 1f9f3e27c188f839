package cluster

import (
	"fmt"
	"github.com/prometheus/client_golang/prometheus"
	"slices"

	"github.com/lanternhold/lanternhold/internal/cluster/health"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/yield"
)

const metricPrefix = "lanternhold_cluster_"

func describe(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc(metricPrefix+name, help, labels, nil)
}

// metrics is a prometheus.Collector. What is not on a hot path is read when scraped.
type metrics struct {
	node *Node

	turnSeconds, syncSeconds, snapshotSeconds prometheus.Histogram
	logBytes                                  prometheus.Gauge
	badFrames                                 prometheus.Counter
}

func newMetrics(n *Node) *metrics {
	histogram := func(name, help string, least float64) prometheus.Histogram {
		return prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + name, Help: help, Buckets: prometheus.ExponentialBuckets(least, 2.5, 12),
		})
	}
	counter := func(name, help string) prometheus.Counter {
		return prometheus.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
	}
	return &metrics{
		node:            n,
		turnSeconds:     histogram("turn_seconds", "Time of one turn of the replication loop.", 20e-6),
		syncSeconds:     histogram("log_sync_seconds", "Time to write and sync one frame of the Raft log.", 200e-6),
		snapshotSeconds: histogram("snapshot_save_seconds", "Time to flush the archive and write one snapshot.", 5e-3),
		logBytes:        prometheus.NewGauge(prometheus.GaugeOpts{Name: metricPrefix + "log_bytes", Help: "Disk taken by the Raft log."}),
		badFrames:       counter("bad_frames_total", "Messages from other nodes that were refused."),
	}
}

var backlogSeconds = prometheus.NewDesc("lanternhold_background_backlog_seconds",
	"For how long the oldest entry or read that a replica on this node has yet to finish has been queued.", nil, nil)

// Describe sends nothing, which makes the collector an unchecked one.
func (m *metrics) Describe(chan<- *prometheus.Desc) {}

func (m *metrics) Collect(out chan<- prometheus.Metric) {
	e := m.node.engine.Load()
	status, err := m.node.Status()
	if err != nil {
		return
	}
	for _, live := range []prometheus.Collector{m.turnSeconds, m.syncSeconds, m.snapshotSeconds, m.logBytes, m.badFrames} {
		live.Collect(out)
	}
	yield.CollectMetrics(out)
	out <- prometheus.MustNewConstMetric(backlogSeconds, prometheus.GaugeValue, e.backlog().Seconds())
	count := func(desc *prometheus.Desc, value uint64, labels ...string) {
		out <- prometheus.MustNewConstMetric(desc, prometheus.CounterValue, float64(value), labels...)
	}
	count(describe("sent_bytes_total", "Bytes of messages sent to other nodes."), e.mesh.SentBytes.Load())
	count(describe("received_bytes_total", "Bytes of messages received from other nodes."), e.mesh.ReceivedBytes.Load())
	count(describe("dropped_messages_total", "Messages for a node that was down or whose queue was full."), e.mesh.Dropped.Load())
	count(describe("damaged_stores_total", "Damaged parts of the data directory that this process has set aside."), m.node.dir.SetAsides.Load())
	events, _ := ask(e, (*replica.Host).Counters)
	for name, value := range events {
		count(describe("events_total", "Things that the replication layer did.", "event"), value, name)
	}
	gauge := func(name, help string, value uint64) {
		out <- prometheus.MustNewConstMetric(describe(name, help), prometheus.GaugeValue, float64(value))
	}
	summarize(&status, gauge)
	sick := describe("sick_node", "1 if a majority finds that node slow, with that symptom.", "node", "symptom")
	for _, node := range status.Nodes {
		for _, symptom := range []health.Symptom{health.Delay, health.Loss, health.Starvation, health.Stalls} {
			found := one(node.Sickness != nil && node.Sickness.Symptom == symptom)
			out <- prometheus.MustNewConstMetric(sick, prometheus.GaugeValue, float64(found), fmt.Sprint(node.ID), string(symptom))
		}
	}
	gauge("feature_level", "The feature level of this node's data directory.", uint64(e.mesh.Level()))
	gauge("disk_full", "1 while this node stores nothing, since its disk is full.", one(e.diskFull.Load()))
	gauge("linked_nodes", "Other nodes that this one is connected to.", uint64(e.mesh.Connected()))
	e.measureUpkeep(gauge)
	gauge("archive_bytes", "Disk taken by recorded inputs and history.", e.store.Archive.DiskBytes())
	if usage, err := m.node.DiskUsage(); err == nil {
		gauge("disk_free_bytes", "Room left on the data directory's file system.", usage.AvailBytes)
		gauge("disk_size_bytes", "Size of the data directory's file system.", usage.TotalBytes)
	}
}

func summarize(status *replica.Status, gauge func(name, help string, value uint64)) {
	var led, leaderless, recovering, stopped, differing, refused, lag uint64
	for _, group := range status.Groups {
		led += one(group.Leader == status.Self)
		leaderless += one(group.Leader == 0)
		differing += one(slices.ContainsFunc(group.Replicas, func(r replica.MemberStatus) bool { return r.Differs }))
		for _, r := range group.Replicas {
			if r.Node == status.Self {
				recovering += one(r.Trust == replica.Recovering)
				stopped += one(r.Trust == replica.Stopped)
				lag = max(lag, r.Lag)
			}
		}
	}
	for _, node := range status.Nodes {
		refused += one(node.Refused != nil)
	}
	gauge("stopped_replicas", "Replicas on this node that have stopped on a panic or on a command of a later build.", stopped)
	gauge("differing_shards", "Shards whose replicas gave different checksums when they were last compared.", differing)
	gauge("refused_nodes", "Nodes for which a duplicate or an outdated process keeps connecting.", refused)
	gauge("ready", "1 if this node can get announces acknowledged.", one(status.Ready))
	gauge("fully_replicated", "1 if every shard has all its voters, current and out of doubt.", one(status.FullyReplicated))
	tolerance := status.Tolerance()
	gauge("can_lose_nodes", "How many more nodes may fail at once, whichever they are.", uint64(tolerance.CanLoseNodes))
	gauge("can_lose_a_zone", "1 if every shard would keep its majority without any one zone.", one(tolerance.CanLoseAZone))
	gauge("zones", "Zones that the nodes are in.", uint64(len(tolerance.Zones)))
	gauge("led_shards", "Shards that this node leads.", led)
	gauge("leaderless_shards", "Shards for which this node knows no leader.", leaderless)
	gauge("replicas_in_doubt", "Replicas on this node that wait for proof that they are current.", recovering)
	gauge("lag_entries", "The most entries by which a replica on this node trails its leader.", lag)
}

func one(condition bool) uint64 {
	if condition {
		return 1
	}
	return 0
}
