package witness

import (
	"context"
	"errors"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/canary"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/sleep"
	"github.com/lanternhold/lanternhold/internal/witness/canaries"
	"github.com/lanternhold/lanternhold/internal/witness/wire"
)

const (
	// In each address family, canaries get so many ports for each witness, up to canaryPortsMax and a quarter of the free range.
	canaryPortsPerWitness, canaryPortsMax = 4, 64
	// pollsPerSighting is how seldom sightings are sent.
	pollsPerSighting = 2
)

func (m *Host) newCanaries() *canaries.Pool {
	return canaries.New(canaries.Machine{
		Ask: func(ctx context.Context, method, path string, request, reply any) error {
			return m.api.next().JSON(ctx, method, path, request, reply)
		},
		NowMs: m.clock.nowMs, Interval: m.interval, Throttle: &m.throttle,
	})
}

// followCanaries takes the cluster's word on whether it wants canaries, and keeps them out of the audits' way.
func (m *Host) followCanaries(reply *taskReply) {
	audited := map[canaries.Audit]bool{}
	for i := range reply.Tasks {
		if sent := &reply.Tasks[i]; sent.Kind != model.AuditWatch {
			for _, endpoint := range sent.Dial {
				audited[canaries.Audit{InfoHash: sent.InfoHash, Host: wire.HostOf(endpoint.Addr())}] = true
			}
		}
	}
	m.canaries.MakeWay(audited)
	m.canariesWanted.Store(reply.Canaries)
}

// keepCanaries runs them whenever the cluster wants them, until ctx ends.
func (m *Host) keepCanaries(ctx context.Context) {
	for sleep.For(ctx, shortestPoll) {
		if m.canariesWanted.Load() {
			m.runCanaries(ctx, *m.addresses.Load())
		}
	}
}

// runCanaries also returns when the machine's addresses change.
func (m *Host) runCanaries(ctx context.Context, at addresses) {
	ctx, hangUp := context.WithCancel(ctx)
	defer m.withdrawCanaries()
	defer hangUp()
	for _, address := range at {
		free := int(address.last) - int(address.first) + 1 - m.config.Witnesses
		count := min(canaryPortsPerWitness*m.config.Witnesses, canaryPortsMax, free/4)
		if err := m.canaries.Open(ctx, address.listen, count); err != nil {
			m.log.Warn("cannot open all ports for canaries", "problem", err)
		}
	}
	var offeredAt time.Time
	for m.canariesWanted.Load() && *m.addresses.Load() == at {
		var err error
		if time.Since(offeredAt).Milliseconds() >= canary.OfferEveryMs(m.intervalMs.Load()) {
			if err = m.canaries.Offer(ctx); err == nil {
				offeredAt = time.Now()
			}
		}
		if err = errors.Join(err, m.canaries.Report(ctx)); err != nil {
			m.log.Debug("cannot tell the cluster of canaries; trying on", "problem", err) // the poll warns of an outage
		}
		if !sleep.For(ctx, pollsPerSighting*m.pollEvery()) {
			return
		}
	}
}

func (m *Host) withdrawCanaries() {
	ctx, cancel := context.WithTimeout(context.Background(), flushTimeout)
	defer cancel()
	m.canaries.Close()
	// If these fail, the machine's silence withdraws it, and some downloads stay uncharged.
	_, _ = m.canaries.Offer(ctx), m.canaries.Report(ctx)
}
