package port

import (
	"net/netip"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/lanternhold/lanternhold/internal/frontend/fetch"
)

// keptEvents are reported once, for what arrives. Otherwise the kernel would look at each socket again in the next turn.
const keptEvents = unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET

// keptConnection is in its loop's epoll set between two requests. It stays there during one, unless more comes.
type keptConnection struct {
	waiter
	keptState

	mu     sync.Mutex // keeps an eviction from reaching a descriptor that has been reused
	closed bool
}

// keptState is what only the loop writes.
type keptState struct {
	fd      int
	remote  netip.Addr
	preface preface
	via     Proxy

	answering bool
	// watched says that it was in the set when it was last empty.
	watched bool
}

// Close evicts the connection. Its loop then finds it ended.
func (k *keptConnection) Close() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.closed {
		return nil
	}
	return unix.Shutdown(k.fd, unix.SHUT_RDWR)
}

// keptConnections are one loop's, by descriptor. The kernel gives out the lowest that is free, so they are dense.
type keptConnections []*keptConnection

// of returns nil if the loop does not keep the connection.
func (c keptConnections) of(fd int) *keptConnection {
	if fd < len(c) {
		return c[fd]
	}
	return nil
}

func (c *keptConnections) set(fd int, k *keptConnection) {
	if missing := fd + 1 - len(*c); missing > 0 {
		*c = append(*c, make(keptConnections, missing)...)
	}
	(*c)[fd] = k
}

func (c keptConnections) fetch(fd int) {
	if k := c.of(fd); k != nil {
		fetch.Value(&k.keptState)
	}
}
