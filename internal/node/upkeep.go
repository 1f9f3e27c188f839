package node

import (
	"crypto/tls"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/frontend/certs"
	"github.com/lanternhold/lanternhold/internal/report"
	"github.com/lanternhold/lanternhold/internal/upkeep"
)

// upkeepState is what a node needs for its answer about upkeep.
type upkeepState struct {
	// memory is nil until the ports are open.
	memory atomic.Pointer[upkeep.Memory]
	// portMetrics has the announce port's alone, so that they can be read without asking any shard.
	portMetrics  *prometheus.Registry
	backedUpAtMs atomic.Int64
}

// startUpkeep follows the opening of the announce port.
func (n *node) startUpkeep() {
	startedAtMs, memory := n.cluster.NowMs(), n.service.Upkeep
	memory.Ask, memory.Describe = n.asker(topicUpkeep), func(own *upkeep.Node) {
		own.StartedAtMs, own.Announces, own.Certificates = startedAtMs, n.countAnnounces(), n.certificates()
		own.Backups = upkeep.Backups{
			FileAtMs: n.upkeep.backedUpAtMs.Load(), FollowedToMs: n.cluster.FollowedToMs(), Places: n.service.Followers.StoredMs(n.cluster.NowMs()),
		}
	}
	n.upkeep.memory.Store(memory)
	n.metrics.MustRegister(n.upkeep.portMetrics, prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "lanternhold_torrents_without_files", Help: "Served torrents that no witness can audit. Only the directory's leader counts them, and the others say 0.",
	}, func() float64 {
		if !n.cluster.Leads(fsm.Directory) {
			return 0
		}
		return float64(n.directory.TorrentsWithoutFiles())
	}))
}

// countAnnounces reads the port's own counters, so an announce pays nothing for the report.
func (n *node) countAnnounces() map[string]int64 {
	counts := map[string]int64{}
	families, _ := n.upkeep.portMetrics.Gather() // it returns all that it could read
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			labels, count := map[string]string{}, int64(metric.GetCounter().GetValue())
			for _, label := range metric.GetLabel() {
				labels[label.GetName()] = label.GetValue()
			}
			if name := family.GetName(); name == "lanternhold_announces_refused_total" {
				counts[labels["cause"]] = count
			} else if name == "lanternhold_tracker_requests_total" && labels["action"] == "announce" && labels["outcome"] == "ok" {
				counts[report.Acknowledged] = count
			}
		}
	}
	return counts
}

func (n *node) certificates() (all []upkeep.Certificate) {
	id, _ := n.cluster.Identity()
	for port, served := range n.served.Range {
		loaded := served.(*tls.Config)
		serving, _ := loaded.GetConfigForClient(new(tls.ClientHelloInfo)) // that of package certs never fails
		leaf := serving.Certificates[0].Leaf
		c := upkeep.Certificate{Node: id, Port: port.(string), Names: leaf.DNSNames, IssuedAtMs: leaf.NotBefore.UnixMilli(), ExpiresAtMs: certs.Expiry(loaded).UnixMilli()}
		for _, ip := range leaf.IPAddresses {
			c.Names = append(c.Names[:len(c.Names):len(c.Names)], ip.String())
		}
		n.describeRenewal(&c, leaf)
		all = append(all, c)
	}
	return all
}
