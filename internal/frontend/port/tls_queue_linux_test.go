package port

import (
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestTheQueueServesTheNewestFirstOnlyWhenItIsBehind(t *testing.T) {
	var served, refused []int
	q := &handshakeQueue{lengthMax: 5, overflows: true, refuse: func(c accepted) { refused = append(refused, c.fd) }}
	start := time.Now()
	for fd := range 6 {
		q.push(accepted{fd: fd, at: start})
	}
	for _, waited := range []time.Duration{0, newestFirstAfter - 1, newestFirstAfter} {
		c, _ := q.pop(start.Add(waited))
		served = append(served, c.fd)
	}
	if !slices.Equal(served, []int{1, 2, 5}) || !slices.Equal(refused, []int{0}) {
		t.Fatalf("served %v and refused %v", served, refused)
	}
}

func TestAConnectionKeepsItsPlaceUntilItsClientHasGone(t *testing.T) {
	var refused []uint64
	q, start := &handshakeQueue{lengthMax: 2, refuse: func(c accepted) { refused = append(refused, c.serial) }}, time.Now()
	var clients []int
	for serial := range uint64(3) {
		ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _, _ = unix.Close(ends[0]), unix.Close(ends[1]) })
		q.push(accepted{fd: ends[0], at: start, serial: serial})
		clients = append(clients, ends[1])
	}
	if err := unix.Shutdown(clients[1], unix.SHUT_WR); err != nil {
		t.Fatal(err)
	}
	if q.sweep(start.Add(IdleTimeout / 2)); !slices.Equal(refused, []uint64{1}) {
		t.Fatalf("after one client had hung up, refused %v", refused)
	}
	q.sweep(start.Add(IdleTimeout))
	if _, found := q.pop(start); found || !slices.Equal(refused, []uint64{1, 0, 2}) {
		t.Errorf("after the longest wait, refused %v", refused)
	}
}
