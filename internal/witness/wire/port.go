package wire

import (
	"context"
	"errors"
	"net"
	"net/netip"
)

// Port listens by TCP and uTP on one endpoint.
type Port struct {
	tcp, utp net.Listener
	// window is set on a port from ListenSmall.
	window *smallWindow
}

// Listen opens a port, whose uTP side hears only the addresses that expected approves. Port zero picks one that is free for TCP.
func Listen(addr netip.AddrPort, expected func(netip.Addr) bool, throttle *Throttle) (*Port, error) {
	return new(Port).open(&net.ListenConfig{}, addr, func(addr netip.AddrPort) (net.Listener, error) {
		return listenUTP(addr, expected, throttle, func(socket net.PacketConn) net.PacketConn { return socket })
	})
}

// ListenSmall is Listen with the smallest receive buffers, for one SingleRequest.
func ListenSmall(addr netip.AddrPort, expected func(netip.Addr) bool, throttle *Throttle) (*Port, error) {
	p := &Port{window: new(smallWindow)}
	return p.open(&net.ListenConfig{Control: withSmallBuffer(nil)}, addr, func(addr netip.AddrPort) (net.Listener, error) {
		return listenUTP(addr, expected, throttle, func(socket net.PacketConn) net.PacketConn {
			p.window.PacketConn = socket
			return p.window
		})
	})
}

func (p *Port) open(config *net.ListenConfig, addr netip.AddrPort, listenUTP func(netip.AddrPort) (net.Listener, error)) (_ *Port, err error) {
	if p.tcp, err = config.Listen(context.Background(), "tcp", addr.String()); err != nil {
		return nil, err
	}
	if p.utp, err = listenUTP(p.Addr()); err != nil {
		return nil, errors.Join(err, p.tcp.Close())
	}
	return p, nil
}

// Addr returns where the port listens.
func (p *Port) Addr() netip.AddrPort { return p.tcp.Addr().(*net.TCPAddr).AddrPort() }

// Serve runs Serve on both listeners, in the background until the port is closed.
func (p *Port) Serve(ctx context.Context, swarms func(netip.Addr) []Identity, handle func(*Conn)) {
	go Serve(ctx, p.tcp, swarms, handle)
	go Serve(ctx, p.utp, swarms, func(conn *Conn) {
		conn.window = p.window
		handle(conn)
	})
}

// Close frees the port, and ends its uTP connections.
func (p *Port) Close() {
	_, _ = p.tcp.Close(), p.utp.Close() // nothing is written to a listener
}
