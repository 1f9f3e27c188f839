package wire

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"
	"time"

	"github.com/anacrolix/utp"
)

var errNoUTP = errors.New("no answer by uTP")

// connectSmallUTP opens a uTP connection with a window of one packet, on a UDP socket of its own. It gives up
// once wait has passed without an answer, or the remote's machine has said that the port is closed.
func connectSmallUTP(ctx context.Context, from netip.Addr, remote netip.AddrPort, wait time.Duration) (net.Conn, error) {
	udp, err := net.DialUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(from, 0)), net.UDPAddrFromAddrPort(remote))
	if err != nil {
		return nil, err
	}
	ctx, giveUp := context.WithTimeout(ctx, wait)
	defer giveUp()
	paced := &lockstep{PacketConn: oneRemote{udp, giveUp}}
	socket, err := utp.NewSocketFromPacketConn(paced)
	if err != nil {
		return nil, errors.Join(err, udp.Close())
	}
	stream, err := socket.DialContext(ctx, "", remote.String())
	if err != nil {
		return nil, errors.Join(errNoUTP, socket.CloseNow())
	}
	return &smallUTPConn{stream, socket, paced}, nil
}

// smallUTPConn is the only connection of its socket.
type smallUTPConn struct {
	net.Conn
	socket *utp.Socket
	paced  *lockstep
}

func (c *smallUTPConn) Close() error { return c.socket.CloseNow() }

// oneRemote is a connected UDP socket as the uTP library needs it. To the library an error from the network is
// a lost packet, since it would otherwise stop reading and write to the standard logger.
type oneRemote struct {
	*net.UDPConn
	// refused is called when the remote's machine says that nothing listens there.
	refused func()
}

// ReadFrom drops the remote's own attempts to connect.
func (r oneRemote) ReadFrom(packet []byte) (int, net.Addr, error) {
	for {
		n, err := r.Read(packet)
		if errors.Is(err, net.ErrClosed) || r.passed(err) && n > 0 && packet[0]>>4 != utpSyn {
			return n, r.RemoteAddr(), err
		}
	}
}

func (r oneRemote) WriteTo(packet []byte, _ net.Addr) (int, error) {
	_, err := r.Write(packet)
	r.passed(err)
	return len(packet), nil
}

func (r oneRemote) passed(err error) bool {
	if errors.Is(err, syscall.ECONNREFUSED) {
		r.refused()
	}
	return err == nil
}
