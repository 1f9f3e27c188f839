package frontend

import (
	"errors"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/frontend/query"
)

// outcome is how a request ended. The last five are answered with 503.
type outcome uint8

const (
	outcomeOK outcome = iota
	outcomeRedirected
	outcomeMalformed
	outcomeRefused
	outcomeUnavailable
	outcomeShed
	outcomeTooOld
	outcomeLimited
	outcomeNoMemory
)

var (
	outcomeNames = [...]string{"ok", "redirected", "malformed", "refused", "unavailable", "shed", "too_old", "limited", "no_memory"}
	actionNames  = [...]string{query.ActionNone: "other", query.ActionAnnounce: "announce", query.ActionScrape: "scrape"}
)

type metrics struct {
	byLabel  *prometheus.CounterVec
	requests [len(actionNames)][len(outcomeNames)]prometheus.Counter
	latency  prometheus.Histogram
	byCause  *prometheus.CounterVec
	refusals [model.Causes]prometheus.Counter

	proxyFaults prometheus.Counter
}

func newMetrics() *metrics {
	m := &metrics{
		byLabel: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "lanternhold_tracker_requests_total", Help: "Requests on the announce port, by how they ended.",
		}, []string{"action", "outcome"}),
		byCause: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "lanternhold_announces_refused_total", Help: "Announces that were refused or told to try again, by cause.",
		}, []string{"cause"}),
		latency: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "lanternhold_announce_seconds", Help: "Time from reading an announce to its acknowledgement.",
			Buckets: []float64{.001, .0025, .005, .01, .025, .05, .1, .25, 1, 2.5},
		}),
		proxyFaults: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "lanternhold_announces_misaddressed_total", Help: "Announces whose address is probably a proxy's.",
		}),
	}
	for action, actionName := range actionNames {
		for why, outcomeName := range outcomeNames {
			m.requests[action][why] = m.byLabel.WithLabelValues(actionName, outcomeName)
		}
	}
	for cause := range model.Causes {
		if !cause.Applied() && cause.String() != "" {
			m.refusals[cause] = m.byCause.WithLabelValues(cause.String())
		}
	}
	return m
}

func registerGauge(registry prometheus.Registerer, name, help string, read func() int) error {
	return registry.Register(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(read()) }))
}

func (p *ports) registerPorts(registry prometheus.Registerer) error {
	ended := func(outcome string, count func() int64) error {
		return registry.Register(prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "lanternhold_tls_handshakes_total", Help: "Connections to the HTTPS announce port, by how their handshake ended.",
			ConstLabels: prometheus.Labels{"outcome": outcome},
		}, func() float64 { return float64(count()) }))
	}
	return errors.Join(
		ended("completed", func() int64 { return p.portStatus().Completed }),
		ended("failed", func() int64 { return p.portStatus().Failed }),
		ended("refused", func() int64 { return p.portStatus().Refused }),
		registerGauge(registry, "lanternhold_tls_handshakes_queued", "Connections that wait for a handshake.", func() int { return int(p.portStatus().Queued) }),
		registry.Register(prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "lanternhold_syns_dropped_total", Help: "Attempts to connect to the announce port that were ignored, since the network link was full.",
		}, func() float64 { return float64(p.portStatus().DroppedSYNs) })),
		registerGauge(registry, "lanternhold_tracker_connections", "Open connections on the announce port.", func() int { return int(p.portStatus().Connections) }),
	)
}

func (s *Server) register(registry prometheus.Registerer) error {
	return errors.Join(
		s.registerPorts(registry),
		registry.Register(s.metrics.byLabel),
		registry.Register(s.metrics.byCause),
		registry.Register(s.metrics.latency),
		registry.Register(s.metrics.proxyFaults),
		registerGauge(registry, "lanternhold_announces_in_flight", "Announces that wait for their shard.", s.gate.InFlight),
	)
}
