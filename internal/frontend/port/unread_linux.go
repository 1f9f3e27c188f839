package port

import (
	"os"
	"time"

	"github.com/lanternhold/lanternhold/internal/frontend/socket"
)

// shortestUnread is the least wait that counts, since the kernel's clock goes in ticks and may skip some.
const shortestUnread = 100 * time.Millisecond

// unreadFor returns how long a connection's latest data has lain in the kernel, however this process was
// paused or starved meanwhile. A TLS client that hangs up sends an alert, which hides when its request
// came. That was after this side last sent anything.
func unreadFor(fd int, encrypted bool) time.Duration {
	silence := socket.SilenceOf(fd)
	wait := silence.SinceReceived
	if encrypted && silence.HungUp {
		wait = max(wait, silence.SinceSent)
	}
	if wait < shortestUnread {
		return 0
	}
	return wait
}

func (c *stream) unreadFor() (wait time.Duration) {
	file, _ := c.socket.(*os.File)
	if raw, err := file.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { wait = unreadFor(int(fd), c.server.config.TLS != nil) }) // it fails once the connection is closed
	}
	return wait
}
