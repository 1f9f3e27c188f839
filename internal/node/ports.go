package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/backup"
	"github.com/lanternhold/lanternhold/internal/console"
	"github.com/lanternhold/lanternhold/internal/frontend"
	"github.com/lanternhold/lanternhold/internal/frontend/certs"
	"github.com/lanternhold/lanternhold/internal/node/config"
)

const apiShutdownWait = time.Second

func (n *node) newService(token string) *api.Service {
	profiles := http.NewServeMux()
	profiles.HandleFunc("/debug/pprof/", pprof.Index)
	profiles.HandleFunc("/debug/pprof/profile", pprof.Profile)
	profiles.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return api.New(api.Config{
		Cluster: n.cluster, Directory: n.directory, Layout: n.layout, OperatorToken: token, ConfigFile: n.settings.Path,
		Metrics: promhttp.HandlerFor(n.metrics, promhttp.HandlerOpts{}), Backup: backup.Handler(n.cluster, n.logger),
		Profiles: profiles, Logger: n.logger,
	})
}

// openPorts opens the announce port and the API port.
func (n *node) openPorts() (closePorts func(), err error) {
	secure, err := n.loadTLS(n.settings.Announce.Port)
	if err != nil {
		return nil, fmt.Errorf("announce: %w", err)
	}
	announces, err := frontend.Start(frontend.Config{
		Listen: n.settings.Announce.Listen, TLS: secure, TrustedProxies: n.settings.Announce.TrustedProxies,
		Layout: n.layout, Logger: n.logger, Metrics: n.metrics,
	}, n.directory, n.cluster)
	if err != nil {
		return nil, fmt.Errorf("announce.listen: %w", err)
	}
	server, err := n.serveAPI()
	if err != nil {
		return nil, errors.Join(err, announces.Close())
	}
	return func() {
		ctx, cancel := context.WithTimeout(context.Background(), apiShutdownWait)
		defer cancel()
		if err := errors.Join(announces.Close(), server.Shutdown(ctx)); err != nil {
			n.logger.Warn("requests were cut off", "error", errors.Join(err, server.Close()))
		}
	}, nil
}

func (n *node) serveAPI() (*http.Server, error) {
	secure, err := n.loadTLS(n.settings.API)
	if err != nil {
		return nil, fmt.Errorf("api: %w", err)
	}
	listener, err := net.Listen("tcp", n.settings.API.Listen)
	if err != nil {
		return nil, fmt.Errorf("api.listen: %w", err)
	}
	if secure != nil {
		listener = tls.NewListener(listener, secure)
	}
	server := n.service.Server(console.New(n.service))
	go func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			n.logger.Error("the API port closed", "error", err)
		}
	}()
	return server, nil
}

// loadTLS returns nil for a plain port.
func (n *node) loadTLS(port config.Port) (*tls.Config, error) {
	if port.TLSCertFile == "" {
		return nil, nil
	}
	return certs.Load(port.TLSCertFile, port.TLSKeyFile, n.logger)
}
