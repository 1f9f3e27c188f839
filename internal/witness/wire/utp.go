package wire

import (
	"net"
	"net/netip"
	"time"

	"github.com/anacrolix/utp"
)

// listenUTP accepts uTP connections (BEP 29) on a UDP port. A client that cannot be
// dialled tries uTP first, and Transmission 3 does not get through on TCP after
// that has failed.
//
// A datagram's sender can be forged, so only addresses that expected approves are
// heard or answered.
func listenUTP(addr netip.AddrPort, expected func(netip.Addr) bool, throttle *Throttle, wrap func(net.PacketConn) net.PacketConn) (net.Listener, error) {
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(addr))
	if err != nil {
		return nil, err
	}
	listener, err := utp.NewSocketFromPacketConn(wrap(gate{socket, expected, throttle}))
	return utpListener{listener, throttle}, err
}

type gate struct {
	*net.UDPConn
	expected func(netip.Addr) bool
	throttle *Throttle
}

func (g gate) ReadFrom(packet []byte) (int, net.Addr, error) {
	for {
		n, from, err := g.ReadFromUDPAddrPort(packet)
		if addr := from.Addr().Unmap(); err != nil || g.expected(addr) && g.throttle.admit(addr.WithZone(""), packet[:n], time.Now()) {
			return n, net.UDPAddrFromAddrPort(from), err
		}
	}
}

// utpListener behaves as Serve expects. The library's Accept fails only once its
// socket is gone, and its Close would keep the port while connections linger.
type utpListener struct {
	*utp.Socket
	throttle *Throttle
}

func (l utpListener) Accept() (net.Conn, error) {
	socket, err := l.Socket.Accept()
	if err != nil {
		return nil, net.ErrClosed
	}
	return throttledConn{socket, remoteAddr(socket), l.throttle}, nil
}

func (l utpListener) Close() error { return l.CloseNow() }
