package wire

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// sharePorts leaves the choice of a port until the remote is known. Otherwise each
// connection keeps a port to itself until a minute after it has closed, and a few
// hundred dials a second use them all up.
func sharePorts(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) // the dial works without it
	})
}
