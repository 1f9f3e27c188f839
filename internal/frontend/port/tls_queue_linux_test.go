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

func TestAPassingShortageOfHandshakesLosesNobody(t *testing.T) {
	// One is served in each turn. For 10 s a tenth more arrive, and then a tenth fewer.
	const turn, turns = 10 * time.Millisecond, 1000
	var s Server
	for grace, patience := range map[time.Duration]time.Duration{5 * time.Minute: shortestPatience, 2 * time.Second: 2 * time.Second} {
		s.CheckIdleEvery(grace / IdleChecksPerGrace)
		q, now := &handshakeQueue{lengthMax: turns, patience: s.patience}, time.Now()
		var longest time.Duration
		for i := range 2*turns + 1 {
			now = now.Add(turn)
			if i%10 != 0 || i < turns {
				q.push(accepted{at: now})
			}
			if i%10 == 0 && i < turns {
				q.push(accepted{at: now})
			}
			if c, found := q.pop(now); found {
				longest = max(longest, now.Sub(c.at))
			}
		}
		if _, left := q.pop(now); left || longest < patience/5 || longest >= patience*4/5 {
			t.Errorf("with a grace of %v the longest wait was %v, and some are left: %t", grace, longest, left)
		}
	}
}

// Oldest first, all would be too late.
func TestALastingShortageOfHandshakesServesMostInTime(t *testing.T) {
	const turn, turns = 10 * time.Millisecond, 3000
	q, now, prompt := &handshakeQueue{lengthMax: 2 * turns, patience: new(Server).patience}, time.Now(), 0
	for range turns {
		now = now.Add(turn)
		q.push(accepted{at: now})
		q.push(accepted{at: now})
		c, _ := q.pop(now)
		if waited := now.Sub(c.at); waited >= shortestPatience {
			t.Fatalf("a handshake was spent after %v", waited)
		} else if waited <= newestFirstAfter {
			prompt++
		}
	}
	if prompt < turns*8/10 {
		t.Errorf("%d of %d handshakes were prompt", prompt, turns)
	}
}
