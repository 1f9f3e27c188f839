package wire

import (
	"net"
	"net/netip"

	"github.com/anacrolix/utp"
)

// ListenUTP accepts uTP connections (BEP 29) on a UDP port. A client that cannot be
// dialled tries uTP first, and Transmission 3 does not get through on TCP after
// that has failed.
//
// A datagram's sender can be forged, so only addresses that expected approves are
// heard or answered.
func ListenUTP(addr netip.AddrPort, expected func(netip.Addr) bool) (net.Listener, error) {
	return listenUTP(addr, expected, func(socket net.PacketConn) net.PacketConn { return socket })
}

func listenUTP(addr netip.AddrPort, expected func(netip.Addr) bool, wrap func(net.PacketConn) net.PacketConn) (net.Listener, error) {
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(addr))
	if err != nil {
		return nil, err
	}
	listener, err := utp.NewSocketFromPacketConn(wrap(gate{socket, expected}))
	return utpListener{listener}, err
}

type gate struct {
	*net.UDPConn
	expected func(netip.Addr) bool
}

func (g gate) ReadFrom(packet []byte) (int, net.Addr, error) {
	for {
		n, from, err := g.ReadFromUDPAddrPort(packet)
		if err != nil || g.expected(from.Addr().Unmap()) {
			return n, net.UDPAddrFromAddrPort(from), err
		}
	}
}

// utpListener behaves as Serve expects. The library's Accept fails only once its
// socket is gone, and its Close would keep the port while connections linger.
type utpListener struct{ *utp.Socket }

func (l utpListener) Accept() (net.Conn, error) {
	socket, err := l.Socket.Accept()
	if err != nil {
		return nil, net.ErrClosed
	}
	return socket, nil
}

func (l utpListener) Close() error { return l.CloseNow() }
