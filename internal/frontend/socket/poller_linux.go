package socket

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Poller is an epoll set for one goroutine. Its sockets wake no thread, except during Park.
//
// Go's poller wakes a thread for every event of a descriptor that it has. So it has only the doorbell,
// a second set, in which the first is enabled while its owner is parked.
type Poller struct {
	set, doorbell int
	file          *os.File // the doorbell
	raw           syscall.RawConn
	armed         bool
	step          func(uintptr) (done bool) // arm, bound once
}

// NewPoller returns an empty set.
func NewPoller() (*Poller, error) {
	set, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("epoll: %w", err)
	}
	doorbell, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		Close(set)
		return nil, fmt.Errorf("epoll: %w", err)
	}
	err = errors.Join(unix.SetNonblock(doorbell, true), control(doorbell, unix.EPOLL_CTL_ADD, set, 0))
	p := &Poller{set: set, doorbell: doorbell, file: os.NewFile(uintptr(doorbell), "doorbell")}
	p.step = p.arm
	if err == nil {
		err = p.file.SetReadDeadline(time.Time{}) // which fails if Go's poller has not taken it
	}
	if err == nil {
		p.raw, err = p.file.SyscallConn()
	}
	if err != nil {
		p.Close()
		return nil, fmt.Errorf("epoll: %w", err)
	}
	return p, nil
}

func control(set, change, fd int, events uint32) error {
	return unix.EpollCtl(set, change, fd, &unix.EpollEvent{Events: events, Fd: int32(fd)})
}

// Control is epoll_ctl.
func (p *Poller) Control(change, fd int, events uint32) error {
	return control(p.set, change, fd, events)
}

// Ready returns events without waiting, in the memory of its argument, and whether those are all.
func (p *Poller) Ready(events []unix.EpollEvent) (ready []unix.EpollEvent, all bool) {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.set), uintptr(unsafe.Pointer(unsafe.SliceData(events))), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return nil, false
	}
	return events[:n], int(n) < len(events)
}

// Park waits in Go's poller for an event, for Wake or until the deadline. It first asks mayPark,
// and misses no Wake that comes after that began.
func (p *Poller) Park(deadline time.Time, mayPark func() bool) {
	_ = p.file.SetReadDeadline(deadline) // it is open
	if !mayPark() {
		return
	}
	p.armed = false
	_ = p.raw.Read(p.step) // the caller looks for what has happened
	_ = control(p.doorbell, unix.EPOLL_CTL_MOD, p.set, 0)
}

func (p *Poller) arm(uintptr) (done bool) {
	done, p.armed = p.armed, true
	return done || control(p.doorbell, unix.EPOLL_CTL_MOD, p.set, unix.EPOLLIN) != nil
}

// Wake ends a Park. Any goroutine may call it, also after Close.
func (p *Poller) Wake() { _ = p.file.SetReadDeadline(time.Unix(1, 0)) }

// Close releases the descriptors.
func (p *Poller) Close() {
	_ = p.file.Close()
	Close(p.set)
}
