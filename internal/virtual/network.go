package virtual

import (
	"bytes"
	"context"
	"net"
	"sync"
	"syscall"
	"time"
)

const (
	chunkBytesMax = 32 << 10
	// chunksInFlightMax blocks a writer, as a socket's full buffer does.
	chunksInFlightMax = 1024
)

// Network connects listeners and dialers in memory. The zero value has no delay.
type Network struct {
	// Delay is the time that bytes take in each direction. Without one, time never passes beside a closed loop of requests.
	Delay time.Duration

	mu        sync.Mutex
	listeners map[string]*listener
}

// Listen returns a listener on a new address.
func (n *Network) Listen() net.Listener {
	n.mu.Lock()
	defer n.mu.Unlock()
	l := &listener{
		addr:     &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1 + len(n.listeners)},
		accepted: make(chan net.Conn), closed: make(chan struct{}),
	}
	if n.listeners == nil {
		n.listeners = map[string]*listener{}
	}
	n.listeners[l.addr.String()] = l
	return l
}

// Dial connects to the address of one of n's listeners.
func (n *Network) Dial(ctx context.Context, address string) (net.Conn, error) {
	n.mu.Lock()
	l := n.listeners[address]
	n.mu.Unlock()
	if l == nil {
		return nil, syscall.ECONNREFUSED
	}
	near, nearWire := net.Pipe()
	far, farWire := net.Pipe()
	select {
	case l.accepted <- far:
		go n.carry(farWire, nearWire)
		go n.carry(nearWire, farWire)
		return near, nil
	case <-l.closed:
		return nil, syscall.ECONNREFUSED
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// carry delivers one direction's bytes, and then its end.
func (n *Network) carry(to, from net.Conn) {
	type chunk struct {
		data []byte
		due  time.Time
	}
	inFlight := make(chan chunk, chunksInFlightMax)
	go func() {
		defer close(inFlight)
		for buffer := make([]byte, chunkBytesMax); ; {
			count, err := from.Read(buffer)
			if err != nil {
				return
			}
			inFlight <- chunk{bytes.Clone(buffer[:count]), time.Now().Add(n.Delay)}
		}
	}()
	for c := range inFlight {
		time.Sleep(time.Until(c.due))
		_, _ = to.Write(c.data) // a closed end loses what it is sent, and the other direction tells the sender
	}
	_ = to.Close()
}

type listener struct {
	addr     net.Addr
	accepted chan net.Conn
	closed   chan struct{}
}

func (l *listener) Addr() net.Addr { return l.addr }

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.accepted:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	close(l.closed)
	return nil
}
