package bench

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternhold/lanternhold/internal/frontend/socket"
)

// Linux routes all of 127/8 to itself.
const wideLoopback = true

// epollDriver carries plain announces with no goroutine. A connection that is not kept
// costs one wake-up: its reply is read only once the server has closed.
type epollDriver struct {
	nodes   []unix.Sockaddr
	family  []int
	epoll   int
	calls   map[int32]call // by descriptor
	idle    [][]int32      // the kept connections, by node
	ended   []endedShot
	failed  []shot
	swept   time.Time
	events  [256]unix.EpollEvent
	scratch [replyBytesMax]byte
}

type call struct {
	shot   shot
	unsent string // the request, while the handshake is still under way
	begun  string // the part of the reply that has come, on a kept connection
}

// awaited returns the events that bring the reply.
func (c *call) awaited() uint32 {
	if c.shot.keepAlive {
		return unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET
	}
	return unix.EPOLLRDHUP
}

func newPlainDriver(pools []*pool) (driver, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("epoll: %w", err)
	}
	d := &epollDriver{epoll: epoll, calls: map[int32]call{}, idle: make([][]int32, len(pools))}
	for _, p := range pools {
		if node := p.node; node.Addr().Is4() {
			d.nodes = append(d.nodes, &unix.SockaddrInet4{Addr: node.Addr().As4(), Port: int(node.Port())})
			d.family = append(d.family, unix.AF_INET)
		} else {
			d.nodes = append(d.nodes, &unix.SockaddrInet6{Addr: node.Addr().As16(), Port: int(node.Port())})
			d.family = append(d.family, unix.AF_INET6)
		}
	}
	return d, nil
}

func (d *epollDriver) send(s shot, from netip.Addr, request []byte) {
	if idle := d.idle[s.node]; s.keepAlive && len(idle) > 0 {
		fd := idle[len(idle)-1]
		d.idle[s.node], d.calls[fd] = idle[:len(idle)-1], call{shot: s}
		if _, errno := socket.Send(int(fd), request); errno != 0 {
			d.failed = append(d.failed, d.end(fd))
		}
		return
	}
	fd, err := unix.Socket(d.family[s.node], unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err == nil {
		if err = d.start(fd, s, from, request); err == nil {
			return
		}
		socket.Close(fd)
	}
	d.failed = append(d.failed, s)
}

func (d *epollDriver) start(fd int, s shot, from netip.Addr, request []byte) error {
	if from.IsValid() {
		// Leaving the port to connect lets every source address use the whole range.
		if err := unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1); err != nil {
			return err
		}
		if err := unix.Bind(fd, &unix.SockaddrInet4{Addr: from.As4()}); err != nil {
			return err
		}
	}
	_ = unix.Connect(fd, d.nodes[s.node]) // in progress, or else the send fails
	c := call{shot: s}
	event := unix.EpollEvent{Events: c.awaited(), Fd: int32(fd)}
	if _, errno := socket.Send(fd, request); errno == unix.EAGAIN {
		c.unsent, event.Events = string(request), unix.EPOLLOUT
	} else if errno != 0 {
		return errno
	}
	if err := unix.EpollCtl(d.epoll, unix.EPOLL_CTL_ADD, fd, &event); err != nil {
		return err
	}
	d.calls[event.Fd] = c
	return nil
}

func (d *epollDriver) collect(report func(shot, answer)) {
	n, _ := unix.EpollWait(d.epoll, d.events[:], int(tick.Milliseconds())) // a signal only ends the wait early
	for _, event := range d.events[:max(n, 0)] {
		if s, result, ended := d.proceed(event); ended {
			d.ended = append(d.ended, endedShot{s, result})
		}
	}
	// A report may send, and so reuse a descriptor that has an event still waiting above.
	for _, e := range d.ended {
		report(e.shot, e.answer)
	}
	d.ended = d.ended[:0]
	failed := d.failed
	d.failed = nil
	if now := time.Now(); now.Sub(d.swept) > time.Second {
		d.swept = now
		for fd, c := range d.calls {
			if now.Sub(c.shot.scheduled) > replyTimeout {
				failed = append(failed, d.end(fd))
			}
		}
	}
	for _, s := range failed {
		report(s, lost)
	}
}

// proceed does what an event allows.
func (d *epollDriver) proceed(event unix.EpollEvent) (s shot, result answer, ended bool) {
	fd := int(event.Fd)
	c, calling := d.calls[event.Fd]
	if !calling {
		d.dropIfClosed(event.Fd)
		return s, lost, false
	}
	if c.unsent != "" {
		event.Events = c.awaited()
		if _, errno := socket.Send(fd, []byte(c.unsent)); errno == 0 && unix.EpollCtl(d.epoll, unix.EPOLL_CTL_MOD, fd, &event) == nil {
			d.calls[event.Fd] = call{shot: c.shot}
			return s, lost, false
		}
	}
	begun := copy(d.scratch[:], c.begun)
	size, errno := socket.Read(fd, d.scratch[begun:])
	s = c.shot
	result = s.classify(d.scratch[:begun+size])
	switch open := s.keepAlive && event.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) == 0 && (size > 0 || errno == unix.EAGAIN); {
	case !open:
		d.end(event.Fd)
	case result == lost:
		d.calls[event.Fd] = call{shot: s, begun: string(d.scratch[:begun+size])}
		return s, lost, false
	default:
		delete(d.calls, event.Fd)
		d.idle[s.node] = append(d.idle[s.node], event.Fd)
	}
	return s, result, true
}

// dropIfClosed forgets an idle connection that its server has closed.
func (d *epollDriver) dropIfClosed(fd int32) {
	if _, errno := socket.Read(int(fd), d.scratch[:]); errno == unix.EAGAIN {
		return
	}
	for node, idle := range d.idle {
		if i := slices.Index(idle, fd); i >= 0 {
			d.idle[node] = slices.Delete(idle, i, i+1)
		}
	}
	d.end(fd)
}

func (d *epollDriver) end(fd int32) shot {
	s := d.calls[fd].shot
	delete(d.calls, fd)
	// A child process that is being started may hold the socket open, and with it
	// its place in the epoll set, so closing alone is not enough.
	_ = unix.EpollCtl(d.epoll, unix.EPOLL_CTL_DEL, int(fd), nil)
	socket.Close(int(fd))
	return s
}

func (d *epollDriver) close() {
	for fd := range d.calls {
		d.end(fd)
	}
	for _, fd := range slices.Concat(d.idle...) {
		d.end(fd)
	}
	socket.Close(d.epoll)
}
