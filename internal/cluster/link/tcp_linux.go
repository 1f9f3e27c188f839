package link

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// withSocket does nothing if the connection is closed or has no socket.
func withSocket(conn net.Conn, use func(fd int)) {
	if socket, ok := conn.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { use(int(fd)) })
		}
	}
}

// readTCP returns zeros if the connection is closed or is not TCP.
func readTCP(conn net.Conn) (state tcpState) {
	withSocket(conn, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			state = tcpState{
				ackedBytes: info.Bytes_acked, unsentBytes: int(info.Notsent_bytes),
				segments: uint64(info.Data_segs_out), resent: uint64(info.Total_retrans),
			}
		}
	})
	return state
}

func congestionControl(conn net.Conn) (name string) {
	withSocket(conn, func(fd int) { name, _ = unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION) })
	return name
}

func setCongestionControl(conn net.Conn, name string) (taken bool) {
	withSocket(conn, func(fd int) { taken = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name) == nil })
	return taken
}

// directAccess returns a connection's reader, and its socket.offer.
func directAccess(conn net.Conn) (io.Reader, func([]byte) int) {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return conn, nil
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return conn, nil
	}
	in, out := newRawCall(raw, unix.SYS_READ), newRawCall(raw, unix.SYS_WRITE)
	return in, out.offer
}

// rawCall reads or writes a socket that never blocks, without telling Go's scheduler. An ordinary
// system call wakes its monitor thread, which then naps for milliseconds; see journal/monitor-thread.md.
type rawCall struct {
	raw   syscall.RawConn
	trap  uintptr
	try   func(fd uintptr) (done bool) // bound once
	data  []byte
	moved int
	errno syscall.Errno
}

func newRawCall(raw syscall.RawConn, trap uintptr) *rawCall {
	c := &rawCall{raw: raw, trap: trap}
	c.try = func(fd uintptr) bool {
		for c.errno = unix.EINTR; c.errno == unix.EINTR; {
			var n uintptr
			n, _, c.errno = unix.RawSyscall(c.trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(c.data))), uintptr(len(c.data)))
			c.moved = max(int(n), 0)
		}
		return c.errno != unix.EAGAIN || c.trap == unix.SYS_WRITE
	}
	return c
}

func (c *rawCall) Read(p []byte) (int, error) {
	c.data = p
	err := c.raw.Read(c.try)
	switch c.data = nil; {
	case err != nil:
		return 0, err
	case c.errno != 0:
		return 0, os.NewSyscallError("read", c.errno)
	case c.moved == 0 && len(p) > 0:
		return 0, io.EOF
	}
	return c.moved, nil
}

// offer reports no error, since the write of the rest will meet it again.
func (c *rawCall) offer(p []byte) int {
	c.data = p
	err := c.raw.Write(c.try)
	if c.data = nil; err != nil || c.errno != 0 {
		return 0
	}
	return c.moved
}
