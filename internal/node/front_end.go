package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/lanternhold/lanternhold/internal/api/apiport"
	"github.com/lanternhold/lanternhold/internal/frontend"
	"github.com/lanternhold/lanternhold/internal/frontend/uplink"
	"github.com/lanternhold/lanternhold/internal/node/acme"
	"github.com/lanternhold/lanternhold/internal/node/budget"
	"github.com/lanternhold/lanternhold/internal/node/config"
)

const (
	monitorTimeout        = 10 * time.Second
	monitorHeaderBytesMax = 16 << 10
)

// FrontEnd is the settings of a front-end node, which holds no shards.
type FrontEnd struct {
	Nodes    []string
	Token    string
	Announce config.Announce
	// Monitor is where /healthz, /readyz and /metrics are served.
	Monitor string
	// ACMEDir, if set, is where it keeps the cluster's certificate, which it then serves. It writes no other files.
	ACMEDir string
}

// followCertificate points the announce port at a copy of the cluster's certificate, which it keeps current until ctx ends.
func (f *FrontEnd) followCertificate(ctx context.Context, logger *slog.Logger) error {
	follower := &acme.Follower{Dir: f.ACMEDir, Nodes: f.Nodes, Logger: logger, Fetch: func(ctx context.Context, node string) ([]byte, error) {
		return uplink.FetchCertificate(ctx, node, f.Token)
	}}
	if err := follower.Prepare(ctx); err != nil {
		return fmt.Errorf("acme-dir: %w", err)
	}
	f.Announce.TLSCertFile, f.Announce.TLSKeyFile = follower.File(), follower.File()
	go follower.Run(ctx)
	return nil
}

// RunFrontEnd serves until ctx ends.
func RunFrontEnd(ctx context.Context, settings *FrontEnd) error {
	p := newProcess(slog.LevelInfo)
	p.budgetBytes = int64(budget.Find(os.DirFS("/"), 0))
	if settings.ACMEDir != "" {
		if err := settings.followCertificate(ctx, p.logger); err != nil {
			return err
		}
	}
	cluster := uplink.PoolConfig{Nodes: settings.Nodes, Token: settings.Token, Logger: p.logger}
	p.watchCertificate = func(_ string, expiry func() time.Time) { cluster.CertificateExpiry = expiry }
	ports, err := p.announcePorts(&settings.Announce)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", settings.Monitor)
	if err != nil {
		return fmt.Errorf("monitor: %w", err)
	}
	announces, err := frontend.StartRemote(ports, cluster)
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	defer announces.Close()

	routes := http.NewServeMux()
	routes.Handle("GET /metrics", promhttp.HandlerFor(p.metrics, promhttp.HandlerOpts{}))
	routes.HandleFunc("GET /healthz", func(http.ResponseWriter, *http.Request) {})
	routes.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if expiry := cluster.CertificateExpiry; expiry != nil && !bypassesCertificate(&settings.Announce) && time.Now().After(expiry()) {
			http.Error(w, "the certificate of this front-end node has expired; renew its files", http.StatusServiceUnavailable)
		} else if !announces.Ready() {
			http.Error(w, "this front-end node cannot get announces acknowledged; its log says why", http.StatusServiceUnavailable)
		}
	})
	monitor := &http.Server{Handler: routes, ReadTimeout: monitorTimeout, WriteTimeout: monitorTimeout, MaxHeaderBytes: monitorHeaderBytesMax}
	apiport.Limit(monitor, apiport.ConnectionsWithin(p.budgetBytes))
	defer context.AfterFunc(ctx, func() { _ = monitor.Close() })()
	p.logger.Info("serving", "announce", settings.Announce.Listen, "monitor", settings.Monitor)
	if err := monitor.Serve(apiport.Listener{Listener: listener}); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("monitor: %w", err)
	}
	p.logger.Info("stopping")
	return nil
}
