package uplink

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/pki"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/frontend/port"
	"github.com/lanternhold/lanternhold/internal/frontend/query"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

const (
	dialTimeout = 1500 * time.Millisecond
	// The pause between dials doubles from the first to the last.
	redialFirst, redialMax = 20 * time.Millisecond, time.Second
	// resendWithin is how long a request may have waited and still go to another node, which then has time to answer it.
	// A node that is cut off gives up after 4 s, and one call to the cluster takes as long.
	resendWithin = 5 * time.Second
)

// PoolConfig says how a front-end node reaches the cluster.
type PoolConfig struct {
	// Nodes are peer ports. No node tells of another, so a front-end node knows only these.
	Nodes  []string
	Token  string
	Logger *slog.Logger
	// CertificateExpiry, if set, says when the certificate of the announce port ends.
	CertificateExpiry func() time.Time
}

// Pool is a front-end node's links.
type Pool struct {
	// Resent counts the requests that went to another node since theirs had failed.
	Resent atomic.Int64

	config  PoolConfig
	tls     *tls.Config
	hashKey [sha256.Size]byte
	refuse  port.Handler
	nodes   []*node
	stop    context.CancelFunc
	running sync.WaitGroup
}

type node struct {
	address string
	seed    uint64
	link    atomic.Pointer[port.RemoteLink] // the latest, or nil
}

func (n *node) state() (port.NodeState, time.Duration) {
	if link := n.link.Load(); link != nil {
		return link.State()
	}
	return port.NodeState{}, 0
}

// NewPool keeps a link to each node until Close. refuse answers the requests that no node does.
func NewPool(config PoolConfig, refuse port.Handler) (*Pool, error) {
	secure, pin, err := pinnedBy(config.Token)
	if err != nil {
		return nil, err
	}
	secure.NextProtos = []string{proxiesProtocol}
	p := &Pool{config: config, tls: secure, hashKey: sha256.Sum256([]byte(pin)), refuse: refuse}
	for i, address := range config.Nodes {
		if host, _, err := net.SplitHostPort(address); err != nil || host == "" || strings.Contains(address, "/") {
			return nil, fmt.Errorf("nodes: %q is not a host and its peer port, such as 10.0.0.1:7003", address)
		}
		if slices.Contains(config.Nodes[:i], address) {
			return nil, fmt.Errorf("nodes: %s is given twice", address)
		}
		p.nodes = append(p.nodes, &node{address: address, seed: p.hash([]byte(address))})
	}
	ctx, stop := context.WithCancel(context.Background())
	p.stop = stop
	for _, n := range p.nodes {
		p.running.Go(func() { p.keepLinked(ctx, n) })
	}
	return p, nil
}

// pinnedBy returns a configuration that trusts only the cluster which has issued a token.
func pinnedBy(token string) (_ *tls.Config, pin string, _ error) {
	_, pin, _ = strings.Cut(token, directory.FrontEndPinSeparator)
	secure, err := pki.PinnedTLS(pin)
	if err != nil {
		return nil, "", errors.New("token: it is not one that `lanternhold front-end add` printed")
	}
	return secure, pin, nil
}

// Close ends the links.
func (p *Pool) Close() {
	p.stop()
	p.running.Wait()
}

// hash is the same on all of a cluster's front-end nodes.
func (p *Pool) hash(text []byte) uint64 {
	var buffer [2 * sha256.Size]byte
	sum := sha256.Sum256(append(append(buffer[:0], p.hashKey[:]...), text...))
	return binary.BigEndian.Uint64(sum[:])
}

// Serve is the ports' handler.
func (p *Pool) Serve(x *port.Exchange) {
	if !p.send(x, port.Unready) {
		p.refuse(x)
	}
}

// resend is to the cluster what a client's own retry is, except that the request keeps its age.
func (p *Pool) resend(x *port.Exchange, least port.Health) (taken bool) {
	if taken = time.Since(x.WaitingSince()) < resendWithin && p.send(x, least); taken {
		p.Resent.Add(1)
	}
	return taken
}

func (p *Pool) resendOrRefuse(x *port.Exchange) {
	if !p.resend(x, port.Unready) {
		p.refuse(x)
	}
}

// send chooses among the healthiest nodes by rendezvous hashing of the passkey. So a member's requests
// stay in order, and meet one node's rate limit however many front-end nodes there are.
func (p *Pool) send(x *port.Exchange, least port.Health) (taken bool) {
	type choice struct {
		link   *port.RemoteLink
		health port.Health
		rank   uint64
	}
	target, _ := query.ParseTarget(x.Target) // the node says what is wrong with it
	member := p.hash(target.Passkey[:])
	choices := make([]choice, 0, 16)
	for _, n := range p.nodes {
		if state, _ := n.state(); state.Health >= least {
			choices = append(choices, choice{n.link.Load(), state.Health, rand.NewPCG(n.seed, member).Uint64()})
		}
	}
	slices.SortFunc(choices, func(a, b choice) int { return cmp.Or(cmp.Compare(b.health, a.health), cmp.Compare(a.rank, b.rank)) })
	return slices.ContainsFunc(choices, func(c choice) bool { return c.link.Send(x) })
}

// Nearest returns how many nodes can get announces acknowledged, and the state of the nearest with the round trip to it.
func (p *Pool) Nearest() (ready int, nearest port.NodeState, shortest time.Duration) {
	for _, n := range p.nodes {
		if state, trip := n.state(); state.Health >= port.Ready {
			if ready++; ready == 1 || trip < shortest {
				nearest, shortest = state, trip
			}
		}
	}
	return ready, nearest, shortest
}

func (p *Pool) keepLinked(ctx context.Context, n *node) {
	var complaint string
	for pause := redialFirst; ctx.Err() == nil; pause = min(2*pause, redialMax) {
		began := time.Now()
		linked, err := p.link(ctx, n)
		if ctx.Err() == nil && (linked || causeOf(err) != complaint) {
			complaint = causeOf(err)
			p.config.Logger.Warn("no link to a node", "address", n.address, "error", complaint)
		}
		if time.Since(began) > redialMax {
			pause = redialFirst
		}
		sleep.For(ctx, pause/2+rand.N(pause/2))
	}
}

// causeOf leaves out the local port, which differs with each attempt.
func causeOf(err error) string {
	if failed, ok := errors.AsType[*net.OpError](err); ok {
		err = failed.Err
	}
	return err.Error()
}

// link dials a node, and returns when the link has failed. Its error is never nil.
func (p *Pool) link(ctx context.Context, n *node) (linked bool, err error) {
	raw, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", n.address)
	if err != nil {
		return false, err
	}
	ctx, end := context.WithCancel(ctx)
	defer end()
	conn := abrupt{tls.Client(raw, p.linkTLS(ctx, end))}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if err := showToken(conn, p.config.Token); err != nil {
		return false, err
	}
	p.config.Logger.Info("linked to a node", "address", n.address)
	link := port.NewRemoteLink(conn, p.resendOrRefuse)
	link.Reroute = func(x *port.Exchange) bool { return p.resend(x, port.Ready) }
	n.link.Store(link)
	return true, link.Run()
}

func showToken(conn abrupt, token string) error {
	if err := conn.SetDeadline(time.Now().Add(greetingTimeout)); err != nil {
		return err
	}
	if _, err := conn.NetConn().Write([]byte{preamble}); err != nil {
		return err
	}
	if err := greet(conn, token); err != nil {
		return err
	}
	refusal, err := readGreeting(conn)
	if err == nil && refusal != "" {
		err = errors.New(refusal)
	}
	return cmp.Or(err, checkRelease(conn), conn.SetDeadline(time.Time{}))
}
