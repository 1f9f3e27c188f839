package frontend

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternhold/lanternhold/internal/frontend/admit"
	"github.com/lanternhold/lanternhold/internal/frontend/port"
	"github.com/lanternhold/lanternhold/internal/frontend/uplink"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

// Remote is the announce ports of a front-end node. It passes every request on to some node's Server.
type Remote struct {
	ports
	nodes                *uplink.Pool
	fresh                freshness // only to notice pauses
	requests, unanswered prometheus.Counter
	stop                 context.CancelFunc
	background           sync.WaitGroup
}

// StartRemote opens the ports. Of config it reads only those, the Logger and the Metrics, which must both be set.
func StartRemote(config Config, cluster uplink.PoolConfig) (_ *Remote, err error) {
	r := &Remote{
		requests: prometheus.NewCounter(prometheus.CounterOpts{Name: "lanternhold_front_end_requests_total", Help: "Requests that came to this front-end node."}),
		unanswered: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "lanternhold_front_end_unanswered_total", Help: "Requests that were told to try again, since no node answered.",
		}),
	}
	r.fresh.origin = time.Now()
	if r.nodes, err = uplink.NewPool(cluster, r.tryAgain); err != nil {
		return nil, err
	}
	if err := r.openPorts(&config, nil, r.serve, config.Logger); err != nil {
		r.nodes.Close()
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	r.stop = stop
	r.background.Go(func() { r.throttlePorts(ctx, r.pressure, config.Logger) })
	r.background.Go(func() {
		for running := true; running; running = sleep.For(ctx, beatEvery) {
			r.fresh.pulse(time.Now())
		}
	})
	if err := r.register(config.Metrics); err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

func (r *Remote) serve(x *port.Exchange) {
	r.requests.Inc()
	sentAt, _ := r.fresh.lifetime(x.Arrived.Add(-x.Delay))
	x.Delay = x.Arrived.Sub(sentAt)
	r.nodes.Serve(x)
}

func (r *Remote) tryAgain(x *port.Exchange) {
	r.unanswered.Inc()
	x.Finish(putOff(x, reasonUnavailable, randomRetrySec()))
}

func (r *Remote) pressure() (_ admit.Pressure, idleCheckEvery time.Duration) {
	ready, state, trip := r.nodes.Nearest()
	if ready == 0 {
		return admit.Pressure{Yield: 1}, graceFloor / port.IdleChecksPerGrace
	}
	return admit.Pressure{NodeTrip: trip, Yield: state.Yield}, state.IdleCheckEvery
}

// Ready reports whether the ports take requests, and some node can get them acknowledged.
func (r *Remote) Ready() bool { return r.readyNodes() > 0 && r.Serving() }

func (r *Remote) readyNodes() int {
	ready, _, _ := r.nodes.Nearest()
	return ready
}

func (r *Remote) register(registry prometheus.Registerer) error {
	return errors.Join(
		r.registerPorts(registry), registry.Register(r.requests), registry.Register(r.unanswered),
		registry.Register(prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "lanternhold_front_end_resent_total", Help: "Requests that went to another node, since theirs had failed or was cut off.",
		}, func() float64 { return float64(r.nodes.Resent.Load()) })),
		registerGauge(registry, "lanternhold_front_end_nodes_ready", "Linked nodes that can get announces acknowledged.", r.readyNodes),
	)
}

// Close stops accepting, and waits until every request is answered.
func (r *Remote) Close() {
	r.closePorts()
	r.stop()
	r.background.Wait()
	r.nodes.Close()
}

// Handler answers the requests that front-end nodes pass on. It must not be called after Close.
func (s *Server) Handler() port.Handler { return s.serve }

// Leased reports whether this node's copy of the directory was current within the last LeaseTime.
func (s *Server) Leased() bool { return s.fresh.leased(time.Now()) }

// State is what front-end nodes are told of this one.
func (s *Server) State(inService bool) port.NodeState {
	state := port.NodeState{Health: port.Ready, Yield: s.gate.Yield(), IdleCheckEvery: s.idleCheckEvery()}
	if !s.cluster.Ready() {
		state.Health = port.Unready
	} else if inService {
		state.Health = port.InService
	}
	return state
}
