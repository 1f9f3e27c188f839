package wire

import (
	"errors"
	"net"
	"net/netip"
	"syscall"
	"time"
)

// DialerFrom returns a dialler whose connections come from one address.
func DialerFrom(addr netip.Addr, timeout time.Duration) *net.Dialer {
	return &net.Dialer{Timeout: timeout, LocalAddr: &net.TCPAddr{IP: addr.AsSlice()}, Control: sharePorts}
}

// smallBufferBytes is the receive buffer that Linux grants when asked for less.
const smallBufferBytes = 2304

// withSmallBuffer adds the smallest receive buffer to a socket's settings. It must be set
// before the connection is made, since a window that was once offered cannot be taken back.
func withSmallBuffer(control func(string, string, syscall.RawConn) error) func(string, string, syscall.RawConn) error {
	return func(network, address string, socket syscall.RawConn) (err error) {
		if control != nil {
			err = control(network, address, socket)
		}
		return errors.Join(err, shrinkReceiveBuffer(socket))
	}
}

func shrinkReceiveBuffer(socket syscall.RawConn) (refused error) {
	err := socket.Control(func(fd uintptr) {
		refused = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, smallBufferBytes/2)
	})
	return errors.Join(err, refused)
}
