package link

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// roundTrip returns TCP's smoothed round trip on a connection, or zero if it cannot
// be told. Only acknowledged packets move it, so a partition leaves it as it was, and
// so does a peer whose process has stopped.
func roundTrip(conn net.Conn) (smoothed time.Duration) {
	withSocket, ok := conn.(syscall.Conn)
	if !ok {
		return 0
	}
	if raw, err := withSocket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // it fails only on a closed connection
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				smoothed = time.Duration(info.Rtt) * time.Microsecond
			}
		})
	}
	return smoothed
}
