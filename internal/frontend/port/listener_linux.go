package port

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternhold/lanternhold/internal/frontend/socket"
)

// serve takes the listening socket away from Go's poller, which would wake a
// thread for every connection, and runs the loops on it.
func (s *Server) serve(listener net.Listener) error {
	fd, err := detach(listener)
	if err != nil {
		return err
	}
	accepting, stopAccepting := context.WithCancel(context.Background())
	answering, stopLoops := context.WithCancel(context.Background())
	s.intake.start(fd)
	s.stopLoops = stopLoops
	s.stopAccepting = func() {
		stopAccepting()
		s.intake.stop()
		_ = unix.Shutdown(fd, unix.SHUT_RD)
		s.acceptors.Wait()
		_ = unix.Close(fd)
	}
	if cores := runtime.GOMAXPROCS(0); s.config.TLS == nil {
		err = s.startLoops(accepting, answering, fd, min(cores, plainLoopsMax), newPlainLoop)
	} else {
		err = s.startLoops(accepting, answering, fd, min(cores, runtime.NumCPU()), s.handshakeLoops())
	}
	if err != nil {
		s.Close()
	}
	return err
}

// detach closes a listener and returns a duplicate of its socket.
func detach(listener net.Listener) (fd int, err error) {
	defer func() { _ = listener.Close() }()
	withSocket, ok := listener.(syscall.Conn)
	if !ok {
		return 0, errors.ErrUnsupported
	}
	raw, err := withSocket.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := raw.Control(func(original uintptr) {
		// Accepted sockets inherit the first option. With the second, the kernel
		// holds a connection back until its request is there to be read. With the
		// third, the reply acknowledges the request, which saves a packet.
		err = errors.Join(
			unix.SetsockoptInt(int(original), unix.IPPROTO_TCP, unix.TCP_NODELAY, 1),
			unix.SetsockoptInt(int(original), unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, 1),
			unix.SetsockoptInt(int(original), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0))
		if err == nil {
			fd, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0)
		}
	})
	return fd, errors.Join(controlErr, err)
}

// take accepts a connection only once it has a place for it, so none is closed for being the newest.
func (s *Server) take(listener int) (fd int, remote netip.Addr, errno unix.Errno) {
	if !s.connections.reserve() {
		return 0, remote, unix.EMFILE
	}
	if fd, remote, errno = socket.Accept(listener); errno != 0 {
		s.connections.remove()
		return 0, remote, errno
	}
	s.connections.admit()
	s.intake.noteAccepted(fd)
	return fd, remote, 0
}

// readOnce takes what the client has sent so far. It reads on only after a full buffer
// that does not end a request, as from a large scrape.
func (x *Exchange) readOnce(read func([]byte) int) {
	x.in = x.in[:read(x.in[:min(cap(x.in), HeadBytesMax)])]
	if filled := len(x.in); filled == cap(x.in) && filled < HeadBytesMax && x.in[filled-1] != '\n' {
		x.in = slices.Grow(x.in, HeadBytesMax-filled)
		x.in = x.in[:filled+read(x.in[filled:HeadBytesMax])]
	}
	x.Arrived = time.Now()
}

// isLone reports whether x holds a whole, good request and nothing more.
func (s *Server) isLone(fd int, x *Exchange) bool {
	complete, bad := s.parse(x)
	if !complete {
		socket.AcknowledgeNow(fd)
	}
	return complete && bad == nil && x.isAlone()
}

// closeWrite ends what this side sends, beneath any TLS.
func (c *stream) closeWrite() { c.control(socket.CloseWrite) }

func (c *stream) control(use func(fd int)) {
	file, _ := c.socket.(*os.File)
	control(file, use)
}

// control calls use with a socket's descriptor, unless it is closed.
func control(file *os.File, use func(fd int)) {
	if raw, err := file.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { use(int(fd)) })
	}
}

// adopt hands a socket to Go's poller.
func (s *Server) adopt(fd int, x *Exchange) *stream {
	file := socketFile(fd)
	return &stream{server: s, wire: file, socket: file, exchange: x}
}

// handBack undoes adopt, so that the keeper sends the next reply and has the connection from then on.
// Go's poller lets go of a descriptor only by closing it, so the keeper gets a duplicate.
// If none is free, the next request tries again.
func (c *stream) handBack() (done bool) {
	if c.keeper == nil {
		return false
	}
	c.control(func(fd int) {
		if duplicate, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0); err == nil {
			c.exchange.socket, c.exchange.replies, done = duplicate, c.keeper, true
		}
	})
	if done {
		_ = c.socket.Close() // an eviction may have come first
	}
	return done
}

func socketFile(fd int) *os.File { return os.NewFile(uintptr(fd), "announce connection") }

func descriptorLimit() int {
	limit := unix.Rlimit{Cur: 1024}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // the usual limit stands in
	return int(min(limit.Cur, 1<<20))
}
