package frontend

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/internal/frontend/admit"
	"github.com/lanternhold/lanternhold/internal/frontend/port"
	"github.com/lanternhold/lanternhold/internal/frontend/terminator"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

// ports is the announce ports of a Server or a Remote.
type ports struct {
	port    *port.Server           // or nil
	tlsPort *terminator.Terminator // or nil
}

func (p *ports) openPorts(config *Config, prepare func([]*port.Exchange), handler port.Handler, logger *slog.Logger) (err error) {
	if config.Listen != "" {
		plain := port.Config{
			Listen: config.Listen, TrustedProxies: config.TrustedProxies, ProxyHeader: config.ProxyHeader, BudgetBytes: config.BudgetBytes, Prepare: prepare,
		}
		if p.port, err = port.Listen(plain, handler); err != nil {
			return err
		}
	}
	if config.TLS != nil {
		if p.tlsPort, err = terminator.Start(*config.TLS, handler, logger); err != nil {
			p.closePorts()
		}
	}
	return err
}

func (p *ports) closePorts() {
	var closing sync.WaitGroup
	if p.port != nil {
		closing.Go(p.port.Close)
	}
	if p.tlsPort != nil {
		closing.Go(p.tlsPort.Close)
	}
	closing.Wait()
}

// portStatus describes both ports together.
func (p *ports) portStatus() (status port.Status) {
	if p.tlsPort != nil {
		status = p.tlsPort.Status()
	}
	if p.port != nil {
		plain := p.port.Status()
		status.Connections, status.DroppedSYNs = status.Connections+plain.Connections, status.DroppedSYNs+plain.DroppedSYNs
		status.Throttled, status.Backlogged = status.Throttled || plain.Throttled, status.Backlogged || plain.Backlogged
	}
	return status
}

// Serving reports whether every announce port takes requests. The plain one lives as long as the node.
func (p *ports) Serving() bool { return p.tlsPort == nil || p.tlsPort.Serving() }

// throttlePorts keeps new connections from filling the network link, and logs when it begins and ends.
func (p *ports) throttlePorts(ctx context.Context, read func() (_ admit.Pressure, idleCheckEvery time.Duration), logger *slog.Logger) {
	for throttled := false; sleep.For(ctx, admit.Every); {
		pressure, idleCheckEvery := read()
		if p.port != nil {
			p.port.Throttle(pressure)
		}
		if p.tlsPort != nil {
			p.tlsPort.CheckIdleEvery(idleCheckEvery)
			p.tlsPort.Throttle(pressure)
		}
		if p.portStatus().Throttled == throttled {
			continue
		}
		throttled = !throttled
		if throttled {
			logger.Warn("the network link is full, so the announce port takes fewer connections")
		} else {
			logger.Info("the announce port takes all connections again")
		}
	}
}
