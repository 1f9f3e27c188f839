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

const (
	// gatherTime is an acceptor's nap after it has found work. Waking a thread
	// costs more than serving a connection, so a busy port takes them in bunches,
	// which also reach the replicated log together.
	gatherTime = time.Millisecond
	// One acceptor and one writer keep this many cores busy.
	coresPerAcceptor = 4
	coresPerWriter   = 2
	// From this many cores there are at least two acceptors, since one alone is slow to work off a backlog.
	twoAcceptorsFrom = 4
)

// serve takes the listening socket away from Go's poller, which would wake a
// thread for every connection, and runs the acceptors and writers on it.
func (s *Server) serve(listener net.Listener) error {
	fd, err := detach(listener)
	if err != nil {
		s.stopAccepting = func() {}
		s.Close()
		return err
	}
	ctx, stop := context.WithCancel(context.Background())
	s.finished = make(chan *Exchange, s.config.openMax())
	s.intake.start(fd)
	s.stopAccepting = func() {
		stop()
		s.intake.stop()
		_ = unix.Shutdown(fd, unix.SHUT_RD) // wakes the acceptors
		s.acceptors.Wait()
		_ = unix.Close(fd)
	}
	cores := runtime.GOMAXPROCS(0)
	if s.config.TLS == nil {
		for range max(min(2, 1+cores/twoAcceptorsFrom), cores/coresPerAcceptor) {
			s.acceptors.Go(func() { s.accept(ctx, fd) })
		}
	} else {
		err = s.serveTLS(ctx, fd)
	}
	for range max(1, cores/coresPerWriter) {
		s.writers.Go(func() {
			for x := range s.finished {
				s.sendOneShot(x)
			}
		})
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

func (s *Server) accept(ctx context.Context, listener int) {
	found := false
	for ctx.Err() == nil {
		fd, remote, errno := s.take(listener)
		switch {
		case errno == 0:
			found = true
			s.receive(fd, s.newExchange(remote))
		case errno == unix.ECONNABORTED:
		case errno != unix.EAGAIN:
			time.Sleep(acceptRetryAfter)
		case found:
			found = false
			time.Sleep(gatherTime)
		default:
			awaitConnection(listener)
		}
	}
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

func awaitConnection(listener int) {
	_, _ = unix.Poll([]unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}, -1) // the next accept tells
}

// receive reads a new connection once. Unless that gave a one-shot request, it becomes a stream.
func (s *Server) receive(fd int, x *Exchange) {
	x.readOnce(func(p []byte) int {
		n, _ := socket.Read(fd, p) // a stream meets any error again
		return n
	})
	x.Delay = unreadFor(fd)
	if !s.isOneShot(fd, x) {
		go s.adopt(fd, x).serve()
		return
	}
	x.socket, x.finished = fd, s.finished
	s.handler(x)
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

// isOneShot reports whether x holds a whole, lone, good request that asks to close.
func (s *Server) isOneShot(fd int, x *Exchange) bool {
	complete, bad := s.parse(x)
	if !complete {
		acknowledgeNow(fd)
	}
	return complete && bad == nil && !x.keepAlive && x.headBytes == len(x.in)
}

// acknowledgeNow is for a client that may be waiting for an acknowledgement to send the rest.
func acknowledgeNow(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1) }

// finishNow is Finish for a caller that has the time to send a one-shot's reply.
func (s *Server) finishNow(x *Exchange, status int) {
	if x.finished != s.finished {
		x.Finish(status)
		return
	}
	x.status = status
	s.sendOneShot(x)
}

func (s *Server) sendOneShot(x *Exchange) {
	response := x.response()
	if x.sealer != nil {
		x.Body, x.sealer = x.sealer.seal(x.Body[:0], response), nil
		response = x.Body
	}
	n, errno := socket.SendLast(x.socket, response)
	unsent := n < len(response) && (errno == 0 || errno == unix.EAGAIN)
	if !unsent {
		socket.CloseWrite(x.socket)
	}
	if !unsent && !socket.HasUnread(x.socket) {
		s.release(x.socket, x)
		return
	}
	c := s.adopt(x.socket, x)
	go func() {
		defer c.close()
		if !unsent || c.write(response[n:]) {
			c.linger()
		}
	}()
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

func (s *Server) release(fd int, x *Exchange) {
	socket.Close(fd)
	exchanges.Put(x)
	s.connections.remove()
}

// adopt hands a socket to Go's poller.
func (s *Server) adopt(fd int, x *Exchange) *stream {
	file := socketFile(fd)
	return &stream{server: s, wire: file, socket: file, exchange: x}
}

func socketFile(fd int) *os.File { return os.NewFile(uintptr(fd), "announce connection") }

func descriptorLimit() int {
	limit := unix.Rlimit{Cur: 1024}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // the usual limit stands in
	return int(min(limit.Cur, 1<<20))
}
