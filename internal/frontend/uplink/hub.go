package uplink

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/frontend/port"
)

const (
	// greetingsMax bounds the connections that have not shown a token yet.
	greetingsMax = 256
	// linksPerNameMax leaves room for links that are dead, but not yet known to be.
	linksPerNameMax = 8
)

var (
	errUnknownToken = errors.New("the token is wrong or was revoked")
	errCannotCheck  = errors.New("this node cannot check a token now")
)

// HubConfig describes a node to front-end nodes.
type HubConfig struct {
	// Certificate is the node's own, from the cluster's authority.
	Certificate tls.Certificate
	// PublicCertificate, if set, returns the chain and key that front-end nodes may serve to members.
	PublicCertificate func() []byte
	// Credential looks a token up in the node's copy of the directory, and Barrier makes that current.
	Credential func(directory.SecretHash) (directory.Credential, bool)
	Barrier    func() error
	// Leased reports whether a barrier that began within the last Lease has succeeded. Links end when none has.
	Leased  func() bool
	Lease   time.Duration
	Handler port.Handler
	State   func() port.NodeState
	Logger  *slog.Logger
}

// Link is an open connection from a front-end node.
type Link struct {
	Name, Host string
	// Expired says that its announce port has an expired certificate.
	Expired bool
	token   directory.SecretHash
}

// Hub is a node's end of the links of all front-end nodes.
type Hub struct {
	config  HubConfig
	tls     *tls.Config
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	mu        sync.Mutex
	greetings int
	links     map[net.Conn]Link
}

// NewHub serves the front-end nodes that come to a listener, until Close.
func NewHub(listener *Listener, config HubConfig) *Hub {
	h := &Hub{config: config, links: map[net.Conn]Link{}, tls: &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{config.Certificate}, SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
		NextProtos: []string{expiredProtocol, proxiesProtocol, certificateProtocol},
	}}
	h.ctx, h.stop = context.WithCancel(context.Background())
	listener.hub.Store(h)
	return h
}

// Links lists the open links whose tokens are still good.
func (h *Hub) Links() []Link {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Values(h.links)), func(link Link) bool {
		_, err := h.nameOf(link.token)
		return err != nil
	})
}

// Close ends every link. The front-end nodes send what was unanswered to other nodes.
func (h *Hub) Close() {
	h.mu.Lock()
	h.stop()
	h.mu.Unlock()
	h.running.Wait()
}

func (h *Hub) accept(raw net.Conn) (taken bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.ctx.Err() != nil || h.greetings >= greetingsMax {
		return false
	}
	h.greetings++
	h.running.Go(func() { h.serve(abrupt{tls.Server(raw, h.tls)}) })
	return true
}

func (h *Hub) serve(conn abrupt) {
	defer conn.Close()
	defer context.AfterFunc(h.ctx, func() { _ = conn.Close() })()
	leasedUntil := time.Now().Add(h.config.Lease) // by the greeting's own barrier
	link, err := h.identify(conn)
	if conn.ConnectionState().NegotiatedProtocol == certificateProtocol {
		h.config.Logger.Debug("a front-end node has asked for the certificate", "name", link.Name, "error", h.sendCertificate(conn, err))
		_ = h.endGreeting(conn, link, net.ErrClosed) // it makes no link
		return
	}
	if err = h.endGreeting(conn, link, err); err != nil {
		h.config.Logger.Debug("refused a front-end node", "from", conn.RemoteAddr(), "error", errors.Join(err, greet(conn, err.Error())))
		return
	}
	if err = greet(conn, ""); err == nil {
		err = port.ServeRemote(conn, link.Name+"@"+link.Host, h.config.Handler, func() (port.NodeState, error) {
			_, err := h.nameOf(link.token)
			if err == nil && !h.config.Leased() && time.Now().After(leasedUntil) {
				err = errCannotCheck
			}
			return h.config.State(), err
		})
	}
	h.config.Logger.Info("the link of a front-end node ended", "name", link.Name, "error", err)
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.links, conn)
}

func (h *Hub) identify(conn abrupt) (link Link, err error) {
	if err := conn.SetDeadline(time.Now().Add(greetingTimeout)); err != nil {
		return link, err
	}
	if _, err := conn.NetConn().Read(make([]byte, 1)); err != nil { // the preamble
		return link, err
	}
	token, err := readGreeting(conn)
	if err = cmp.Or(err, checkRelease(conn)); err != nil {
		return link, err
	}
	if h.config.Barrier() != nil {
		return link, errCannotCheck
	}
	link.token, link.Expired = directory.HashSecret(token), conn.ConnectionState().NegotiatedProtocol == expiredProtocol
	link.Host, _, _ = net.SplitHostPort(conn.RemoteAddr().String()) // it is a TCP address
	link.Name, err = h.nameOf(link.token)
	return link, err
}

// endGreeting adds the link, unless there is a refusal.
func (h *Hub) endGreeting(conn net.Conn, link Link, refusal error) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.greetings--
	if refusal != nil {
		return refusal
	}
	same := 0
	for _, other := range h.links {
		if other.Name == link.Name {
			same++
		}
	}
	if same >= linksPerNameMax {
		return fmt.Errorf("the token has %d links already; give each front-end node its own", same)
	}
	h.links[conn] = link
	return nil
}

func (h *Hub) nameOf(token directory.SecretHash) (string, error) {
	if credential, known := h.config.Credential(token); known && credential.Holder == directory.HolderFrontEnd {
		return credential.Name, nil
	}
	return "", errUnknownToken
}
