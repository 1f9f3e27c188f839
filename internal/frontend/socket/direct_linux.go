package socket

import (
	"io"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// Direct reads and writes a stream socket with this package's calls. It waits in Go's poller, so the
// connection's deadlines and Close still apply. Any other connection is returned as it is.
func Direct(conn net.Conn) io.ReadWriter {
	if withSocket, ok := conn.(syscall.Conn); ok {
		if raw, err := withSocket.SyscallConn(); err == nil {
			return direct{raw}
		}
	}
	return conn
}

type direct struct{ raw syscall.RawConn }

func (d direct) Read(p []byte) (n int, err error) {
	var errno unix.Errno
	err = d.raw.Read(func(fd uintptr) (done bool) {
		n, errno = Read(int(fd), p)
		return errno != unix.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, errno
	case n == 0 && len(p) > 0:
		return 0, io.EOF
	}
	return n, nil
}

func (d direct) Write(p []byte) (sent int, err error) {
	var errno unix.Errno
	err = d.raw.Write(func(fd uintptr) (done bool) {
		for errno = 0; errno == 0 && sent < len(p); {
			var n int
			n, errno = Send(int(fd), p[sent:])
			sent += n
		}
		return errno != unix.EAGAIN
	})
	if err == nil && errno != 0 {
		err = errno
	}
	return sent, err
}
