package bench

import (
	"cmp"
	"crypto/tls"
	"net"
	"net/netip"
	"sync"
)

// poolSizeUsual is under half of Linux's local ports. Beyond that half each connect searches them
// all, and a generator never catches up.
const poolSizeUsual = 13_500

// pool holds the dialDrivers' connections to one node. All workers and all runs share it.
type pool struct {
	node netip.AddrPort
	// inFlight has a token for each announce from the default address. One that waits for its turn is late on its own clock.
	inFlight chan struct{}
	// idle has room for as many. With fewer, those that were closed after a stall would use up the local ports.
	idle chan net.Conn
}

// newPool takes a size of zero for the usual one.
func newPool(node netip.AddrPort, size int) *pool {
	size = cmp.Or(min(size, poolSizeUsual), poolSizeUsual)
	return &pool{node: node, inFlight: make(chan struct{}, size), idle: make(chan net.Conn, size)}
}

// open adds idle connections until there are so many, or the node takes no more.
func (p *pool) open(count int, config *tls.Config) {
	const dialers = 32
	var dialing sync.WaitGroup
	for range dialers {
		dialing.Go(func() {
			for len(p.idle) < min(count, cap(p.idle)) {
				conn, err := p.connect(false, netip.Addr{}, config)
				if err != nil {
					return
				}
				p.keep(conn)
			}
		})
	}
	dialing.Wait()
}

// connect returns an idle connection if kept is set and there is one, and otherwise a new one.
func (p *pool) connect(kept bool, from netip.Addr, config *tls.Config) (net.Conn, error) {
	if kept {
		select {
		case conn := <-p.idle:
			return conn, nil
		default:
		}
	}
	dialer := net.Dialer{Timeout: replyTimeout, KeepAlive: -1}
	if from.IsValid() {
		dialer.LocalAddr = &net.TCPAddr{IP: from.AsSlice()}
	}
	conn, err := dialer.Dial("tcp", p.node.String())
	if err == nil && config != nil {
		conn = tls.Client(conn, config)
	}
	return conn, err
}

func (p *pool) keep(conn net.Conn) {
	select {
	case p.idle <- conn:
	default:
		_ = conn.Close()
	}
}

func (p *pool) closeIdle() {
	for {
		select {
		case conn := <-p.idle:
			_ = conn.Close()
		default:
			return
		}
	}
}
