package terminator

import (
	"io"
	"net"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/lanternhold/lanternhold/internal/frontend/socket"
)

// followEvery is how often the child looks which cores the node may use.
const followEvery = time.Second

func direct(conn net.Conn) io.ReadWriter { return socket.Direct(conn) }

// followNode keeps the child on the node's cores when an operator moves the node to others.
func followNode() {
	_ = os.WriteFile("/proc/self/comm", []byte("lanternhold-tls"), 0) // or ps would call it "exe"
	var followed, cores unix.CPUSet
	_ = unix.SchedGetaffinity(0, &followed)
	for range time.Tick(followEvery) {
		if err := unix.SchedGetaffinity(os.Getppid(), &cores); err != nil || cores == followed {
			continue
		}
		followed = cores
		threads, _ := procfs.AllThreads(os.Getpid())
		for _, thread := range threads {
			_ = unix.SchedSetaffinity(thread.PID, &cores) // it may have ended
		}
	}
}
