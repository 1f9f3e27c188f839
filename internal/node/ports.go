package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apiport"
	"github.com/lanternhold/lanternhold/internal/backup"
	"github.com/lanternhold/lanternhold/internal/cluster"
	"github.com/lanternhold/lanternhold/internal/console"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/frontend"
	"github.com/lanternhold/lanternhold/internal/frontend/certs"
	"github.com/lanternhold/lanternhold/internal/frontend/port"
	"github.com/lanternhold/lanternhold/internal/frontend/terminator"
	"github.com/lanternhold/lanternhold/internal/frontend/uplink"
	"github.com/lanternhold/lanternhold/internal/node/config"
)

const apiShutdownWait = time.Second

func (n *node) newService(token string) *api.Service {
	profiles := http.NewServeMux()
	profiles.HandleFunc("/debug/pprof/", pprof.Index)
	profiles.HandleFunc("/debug/pprof/profile", pprof.Profile)
	profiles.HandleFunc("/debug/pprof/trace", pprof.Trace)
	backedUp := prometheus.NewGauge(prometheus.GaugeOpts{
		Name: "lanternhold_backup_finished_timestamp_seconds", Help: "When this process last knew of a whole backup, or 0.",
	})
	noteBackup := func() {
		backedUp.SetToCurrentTime()
		n.upkeep.backedUpAtMs.Store(n.cluster.NowMs())
	}
	consumers := prometheus.NewGaugeVec(prometheus.GaugeOpts{
		Name: "lanternhold_consumer_position_timestamp_seconds", Help: "How far the last reader that asked this process had read, or 0.",
	}, []string{"stream"})
	consumers.WithLabelValues(api.StreamFeed).Set(0)
	n.metrics.MustRegister(backedUp, consumers, n.backupLag())
	outboxes := api.NewOutboxWatch(n.cluster, n.layout, n.directory.Policy)
	outboxes.Store = func() uint64 {
		_, store := n.cluster.Identity()
		return store
	}
	outboxes.NowMs = n.cluster.NowMs
	return api.New(api.Config{
		Cluster: n.cluster, Routine: n.cluster.Routine(), Background: n.cluster.Background(nil),
		Directory: n.directory, Layout: n.layout, OperatorToken: token, ConfigFile: n.settings.Path,
		Metrics: promhttp.HandlerFor(n.metrics, promhttp.HandlerOpts{}), Backup: backup.Handler(n.cluster, n.logger, noteBackup),
		Profiles: profiles, NoteBackup: noteBackup, Followers: api.NewFollowers(n.cluster), Logger: n.logger,
		Outboxes:     outboxes,
		NowMs:        n.cluster.NowMs,
		AskNodes:     n.asker(topicAnnounces),
		AskSenders:   n.asker(topicSenders),
		AskTraffic:   n.asker(topicTraffic),
		AskFrontEnds: n.asker(topicFrontEnds),
		AskToCatchUp: n.asker(topicCatchUp),
		BudgetBytes:  n.budgetBytes,
		Pin:          n.identity.Pin(),
		Admission:    n.cluster.Admission,
		PortSettings: n.portSettings,
		NoteConsumer: func(stream string, atMs int64) { consumers.WithLabelValues(stream).Set(float64(atMs) / 1000) },
	})
}

func (n *node) portSettings() directory.PortSettings {
	id, store := n.cluster.Identity()
	return directory.PortSettings{Node: id, Store: store, Names: n.settings.PortSettings(), Dropped: n.settings.DroppedSettings}
}

// settledCluster is unavailable to an announce port that has lost its settings, which would list peers at a proxy's address or serve plain text.
type settledCluster struct {
	*cluster.Node
	check func() error
}

func (c settledCluster) Ready() bool { return c.Node.Ready() && c.check() == nil }

func (c settledCluster) Barrier(group fsm.Group) error {
	if err := c.Node.Barrier(group); err != nil {
		return err
	}
	return c.check()
}

// announcePorts returns the part of a front end's configuration that needs no cluster.
func (p *process) announcePorts(settings *config.Announce) (frontend.Config, error) {
	secure, err := p.loadTLS("announce", settings.Port)
	if err != nil {
		return frontend.Config{}, fmt.Errorf("announce: %w", err)
	}
	ports := frontend.Config{
		Listen: settings.Listen, TrustedProxies: settings.Proxies(), ProxyHeader: settings.ProxyHeader,
		BudgetBytes: p.budgetBytes, Logger: p.logger, Metrics: p.metrics,
	}
	if secure != nil {
		ports.Listen, ports.TLS = settings.PlainListen, &terminator.Config{
			Listen: settings.Listen, CertFile: settings.TLSCertFile, KeyFile: settings.TLSKeyFile,
			TrustedProxies: settings.Proxies(), ProxyHeader: settings.ProxyHeader, BudgetBytes: p.budgetBytes, LogLevel: p.logLevel,
		}
	}
	return ports, nil
}

// serveFrontEnds has announces answer what front-end nodes pass on.
func (n *node) serveFrontEnds(announces *frontend.Server) *uplink.Hub {
	return uplink.NewHub(n.peerPort, uplink.HubConfig{
		PublicCertificate: n.certificateForFrontEnds(),
		Certificate:       n.identity.TLS().Certificates[0], Credential: n.directory.Credential, Handler: announces.Handler(), Logger: n.logger,
		Barrier: func() error { return n.cluster.Barrier(fsm.Directory) },
		Leased:  announces.Leased, Lease: frontend.LeaseTime,
		State: func() port.NodeState { return announces.State(n.cluster.InService()) },
	})
}

// openPorts opens the announce port and the API port, and lets front-end nodes in.
func (n *node) openPorts() (closePorts func(), err error) {
	n.watchCertificate = n.followCertificate
	ports, err := n.announcePorts(&n.settings.Announce)
	if err != nil {
		return nil, err
	}
	ports.Layout, ports.Latest, ports.Admission, ports.NowMs = n.layout, n.announces, n.cluster.Admission, n.cluster.NowMs
	ports.Traffic = &n.traffic
	ports.TellNodes = func(note []byte) { n.asker(topicSilentProxy)(note) }
	if n.keeper != nil {
		ports.Challenge = n.keeper.Challenge
	}
	n.upkeep.portMetrics = prometheus.NewRegistry()
	ports.Metrics = n.upkeep.portMetrics
	announces, err := frontend.Start(ports, n.directory, settledCluster{n.cluster, n.service.CheckPortSettings})
	if err != nil {
		return nil, fmt.Errorf("announce.listen: %w", err)
	}
	n.service.Serving = announces.Serving
	n.announcePort.Store(announces)
	n.startUpkeep()
	server, err := n.serveAPI()
	if err != nil {
		return nil, errors.Join(err, announces.Close())
	}
	frontEnds := n.serveFrontEnds(announces)
	return func() {
		frontEnds.Close()
		ctx, cancel := context.WithTimeout(context.Background(), apiShutdownWait)
		defer cancel()
		if err := errors.Join(announces.Close(), server.Shutdown(ctx)); err != nil {
			n.logger.Warn("requests were cut off", "error", errors.Join(err, server.Close()))
		}
	}, nil
}

func (n *node) serveAPI() (*http.Server, error) {
	secure, err := n.loadTLS("api", n.settings.API)
	if err != nil {
		return nil, fmt.Errorf("api: %w", err)
	}
	if secure != nil {
		if secure, err = n.withOwnCertificate(secure); err != nil {
			return nil, err
		}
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
		if err := server.Serve(apiport.Listener{Listener: listener}); !errors.Is(err, http.ErrServerClosed) {
			n.logger.Error("the API port closed", "error", err)
		}
	}()
	return server, nil
}

// withOwnCertificate shows the node's own certificate to a client that asks for it by name,
// as the commands on this machine do.
func (n *node) withOwnCertificate(public *tls.Config) (*tls.Config, error) {
	identity, err := n.settings.Identity()
	if err != nil {
		return nil, err
	}
	own := identity.TLS()
	own.ClientAuth = tls.NoClientCert
	return &tls.Config{MinVersion: public.MinVersion, GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if hello.ServerName == own.ServerName {
			return own, nil
		}
		return public.GetConfigForClient(hello)
	}}, nil
}

// loadTLS returns nil for a plain port.
func (p *process) loadTLS(name string, port config.Port) (secure *tls.Config, err error) {
	if port.TLSCertFile != "" {
		if secure, err = certs.Load(port.TLSCertFile, port.TLSKeyFile, p.logger); err != nil {
			return nil, err
		}
		if p.served.Store(name, secure); p.watchCertificate != nil {
			p.watchCertificate(name, func() time.Time { return certs.Expiry(secure) })
		}
	}
	gauge := func(metric, help string, read func() float64) error {
		opts := prometheus.GaugeOpts{Name: metric, Help: help + ", or 0 on a plain port.", ConstLabels: prometheus.Labels{"port": name}}
		if secure == nil {
			return p.metrics.Register(prometheus.NewGauge(opts))
		}
		return p.metrics.Register(prometheus.NewGaugeFunc(opts, read))
	}
	return secure, errors.Join(
		gauge("lanternhold_certificate_expiry_timestamp_seconds", "When the certificate in use expires", func() float64 { return float64(certs.Expiry(secure).Unix()) }),
		gauge("lanternhold_certificate_lifetime_seconds", "For how long the certificate in use was issued", func() float64 { return certs.Lifetime(secure).Seconds() }),
	)
}

// followCertificate tells the status of a port's expiry. /readyz, which anyone may ask, gets the status's last reading, since each checks signatures.
func (n *node) followCertificate(name string, expiry func() time.Time) {
	var last atomic.Pointer[time.Time]
	last.Store(new(expiry()))
	n.cluster.WatchCertificate(name, func() time.Time {
		last.Store(new(expiry()))
		return *last.Load()
	})
	if name == "announce" {
		n.service.Certificate = &api.AnnounceCertificate{Expiry: func() time.Time { return *last.Load() }, Bypassed: bypassesCertificate(&n.settings.Announce)}
	}
}

// bypassesCertificate reports whether announces can arrive although the certificate has expired: at a plain
// port, or through an HTTP proxy, which shows clients its own and may not check this one.
func bypassesCertificate(settings *config.Announce) bool {
	return settings.PlainListen != "" || len(settings.TrustedProxies) > 0 && settings.ProxyHeader != port.ProxyProtocol
}
