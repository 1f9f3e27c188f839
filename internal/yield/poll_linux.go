package yield

import (
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// poll waits in Go's network poller for a descriptor that is ready at once. It is a Timer's shortest
// sleep without the kernel's timer, which costs several microseconds on a virtual machine.
type poll struct {
	raw   syscall.RawConn
	rung  bool
	step  func(fd uintptr) (done bool) // ring, bound once
	count uint64
}

// wait lets the processor run what it has queued, and then look for ready connections.
// It reports false if the process is out of descriptors.
func (p *poll) wait() bool {
	if p.raw == nil {
		fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
		if err != nil {
			return false
		}
		p.raw, _ = os.NewFile(uintptr(fd), "poll").SyscallConn() // it fails only for a nil file
		p.step, p.count = p.ring, 1
	}
	p.rung = false
	return p.raw.Read(p.step) == nil
}

// ring never has to read, since each write is a new edge for the poller.
func (p *poll) ring(fd uintptr) (done bool) {
	if p.rung {
		return true
	}
	p.rung = true
	_, _, errno := unix.RawSyscall(unix.SYS_WRITE, fd, uintptr(unsafe.Pointer(&p.count)), unsafe.Sizeof(p.count))
	return errno != 0
}
