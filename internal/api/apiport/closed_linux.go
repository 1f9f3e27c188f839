package apiport

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// endOf asks the kernel, which knows of a FIN or a reset behind unread bytes too.
func endOf(conn net.Conn) (end ending) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return end
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return end
	}
	err = raw.Control(func(fd uintptr) {
		polled := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}
		events, _ := unix.Poll(polled, 0)
		info, unknown := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		if end.closed = events > 0; end.closed && unknown == nil && polled[0].Revents == unix.POLLRDHUP {
			// A FIN counts as an acknowledgement, and not as data.
			end.requestAge = time.Duration(info.Last_data_recv) * time.Millisecond
			end.halfClosed = end.requestAge-time.Duration(info.Last_ack_recv)*time.Millisecond <= halfCloseGap
		}
	})
	end.closed = end.closed || err != nil
	return end
}

func descriptorLimit() int {
	limit := unix.Rlimit{Cur: 1024}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // the usual limit stands in
	return int(min(limit.Cur, 1<<20))
}
