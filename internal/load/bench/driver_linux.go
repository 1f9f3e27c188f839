package bench

import (
	"fmt"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternhold/lanternhold/internal/frontend/socket"
)

// Linux routes all of 127/8 to itself.
const wideLoopback = true

// epollDriver opens a plain connection for each announce, with no goroutine and one
// wake-up: it reads the reply only once the server has closed.
type epollDriver struct {
	nodes   []unix.Sockaddr
	family  []int
	epoll   int
	calls   map[int32]call // by descriptor
	failed  []shot
	swept   time.Time
	events  [256]unix.EpollEvent
	scratch [replyBytesMax]byte
}

type call struct {
	shot   shot
	unsent string // the request, while the handshake is still under way
}

func newOneShotDriver(nodes []netip.AddrPort, _ []chan struct{}) (driver, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("epoll: %w", err)
	}
	d := &epollDriver{epoll: epoll, calls: map[int32]call{}}
	for _, node := range nodes {
		if node.Addr().Is4() {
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
	c, event := call{shot: s}, unix.EpollEvent{Events: unix.EPOLLRDHUP, Fd: int32(fd)}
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
		fd, c := int(event.Fd), d.calls[event.Fd]
		if c.unsent != "" {
			event.Events = unix.EPOLLRDHUP
			if _, errno := socket.Send(fd, []byte(c.unsent)); errno == 0 && unix.EpollCtl(d.epoll, unix.EPOLL_CTL_MOD, fd, &event) == nil {
				d.calls[event.Fd] = call{shot: c.shot}
				continue
			}
		}
		size, _ := socket.Read(fd, d.scratch[:])
		s := d.end(event.Fd)
		result := s.classify(d.scratch[:size])
		report(s, result)
	}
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
	socket.Close(d.epoll)
}
