// Package apiport bounds the API port's connections in such a way that nobody without
// a token can close the port to others.
//
// A new connection is always accepted. At the limit it displaces one that is not serving an
// authenticated request: the least recently used of the address that has the most such.
// So a flood from one address displaces only itself, and an address that many clients
// share, such as a proxy's, is held to no smaller limit while there is room.
//
// One token's requests are safe from that only while they are fewer than the connections that are not,
// so no token can close the port either.
package apiport

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/netip"
	"sync"
)

// ConnectionsMax returns the API port's limit. The announce port may take three quarters of the
// descriptors, and a node that cannot open a file ends, so this takes half of the rest at most.
func ConnectionsMax() int { return min(4096, descriptorLimit()/8) }

// budgetPerConnection is six times the most that a stranger can make a connection of a Listener hold.
const budgetPerConnection = 768 << 10

// ConnectionsWithin is ConnectionsMax for a process with a memory budget, which is zero for none.
func ConnectionsWithin(budgetBytes int64) int {
	if budgetBytes == 0 {
		return ConnectionsMax()
	}
	return int(min(int64(ConnectionsMax()), max(256, budgetBytes/budgetPerConnection)))
}

// ipv6SiteBits is the prefix that one holder of IPv6 addresses has at least.
const ipv6SiteBits = 64

type limiter struct {
	limit int

	mu   sync.Mutex
	open map[net.Conn]*connection
	// evictable holds each address's connections, the least recently used first. No list is empty.
	evictable map[netip.Addr]*list.List
	// kept counts the other connections by the holder of their token, and keptInAll is its sum.
	kept      map[string]int
	keptInAll int
}

type connection struct {
	limiter *limiter
	conn    net.Conn // as the server knows it
	from    netip.Addr
	element *list.Element // nil while it serves an authenticated request
	holder  string        // of that request's token
}

type contextKey struct{}

// Limit makes a server keep at most limit connections. It takes over the server's
// ConnContext and ConnState.
func Limit(server *http.Server, limit int) {
	l := &limiter{limit: limit, open: map[net.Conn]*connection{}, evictable: map[netip.Addr]*list.List{}, kept: map[string]int{}}
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return context.WithValue(ctx, contextKey{}, l.add(conn))
	}
	server.ConnState = l.follow
}

// Authenticated keeps a request's connection open until the request is answered, if its token's holder has room for it.
func Authenticated(r *http.Request, holder string) {
	if c, limited := r.Context().Value(contextKey{}).(*connection); limited {
		c.limiter.mu.Lock()
		defer c.limiter.mu.Unlock()
		c.limiter.keep(c, holder)
	}
}

func (l *limiter) keep(c *connection, holder string) {
	if c.element == nil || l.kept[holder] >= l.limit-l.keptInAll {
		return
	}
	l.unlist(c)
	c.holder = holder
	l.kept[holder]++
	l.keptInAll++
}

// ClientHasLeft reports whether the client has closed its side of a request's connection.
// The request's context says so too, but only some time after the body has been read.
func ClientHasLeft(r *http.Request) bool {
	c, limited := r.Context().Value(contextKey{}).(*connection)
	return r.Context().Err() != nil || limited && closedByPeer(c.socket())
}

// socket lies beneath any TLS, so that closing it never waits.
func (c *connection) socket() net.Conn {
	conn := c.conn
	if counted, ok := conn.(*headCounter); ok {
		conn = counted.Conn
	}
	if secure, ok := conn.(*tls.Conn); ok {
		return secure.NetConn()
	}
	return conn
}

func (l *limiter) add(conn net.Conn) *connection {
	c := &connection{limiter: l, conn: conn}
	if addr, ok := conn.RemoteAddr().(*net.TCPAddr); ok {
		c.from = addr.AddrPort().Addr().Unmap()
	}
	if c.from.Is6() {
		c.from = netip.PrefixFrom(c.from, ipv6SiteBits).Masked().Addr()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.open) >= l.limit && !l.evict() {
		_ = c.socket().Close() // every connection is at work, and the client will try another node
		return c
	}
	l.open[conn] = c
	l.touch(c)
	return c
}

func (l *limiter) evict() bool {
	var longest *list.List
	for _, connections := range l.evictable {
		if longest == nil || connections.Len() > longest.Len() {
			longest = connections
		}
	}
	if longest == nil {
		return false
	}
	victim, _ := longest.Front().Value.(*connection)
	l.remove(victim)
	_ = victim.socket().Close()
	return true
}

func (l *limiter) follow(conn net.Conn, state http.ConnState) {
	if counted, ok := conn.(*headCounter); ok {
		counted.follow(state)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	switch c := l.open[conn]; {
	case c == nil:
	case state == http.StateClosed || state == http.StateHijacked:
		l.remove(c)
	default:
		l.touch(c)
	}
}

func (l *limiter) remove(c *connection) {
	l.unlist(c)
	delete(l.open, c.conn)
}

// touch makes a connection the last of its address to be evicted.
func (l *limiter) touch(c *connection) {
	l.unlist(c)
	if l.evictable[c.from] == nil {
		l.evictable[c.from] = list.New()
	}
	c.element = l.evictable[c.from].PushBack(c)
}

// unlist takes a connection from among the evictable or the kept.
func (l *limiter) unlist(c *connection) {
	if c.holder != "" {
		l.keptInAll--
		if l.kept[c.holder]--; l.kept[c.holder] == 0 {
			delete(l.kept, c.holder)
		}
		c.holder = ""
	}
	if c.element == nil {
		return
	}
	connections := l.evictable[c.from]
	connections.Remove(c.element)
	c.element = nil
	if connections.Len() == 0 {
		delete(l.evictable, c.from)
	}
}
