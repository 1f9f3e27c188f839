package link

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// readTCP returns zeros if the connection is closed or is not TCP.
func readTCP(conn net.Conn) (state tcpState) {
	withSocket, ok := conn.(syscall.Conn)
	if !ok {
		return state
	}
	if raw, err := withSocket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				state = tcpState{
					ackedBytes: info.Bytes_acked, unsentBytes: int(info.Notsent_bytes),
					segments: uint64(info.Data_segs_out), resent: uint64(info.Total_retrans),
				}
			}
		})
	}
	return state
}
