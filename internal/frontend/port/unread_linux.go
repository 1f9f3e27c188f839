package port

import (
	"time"

	"github.com/lanternhold/lanternhold/internal/frontend/socket"
)

// shortestUnread is the least wait that counts, since the kernel's clock goes in ticks and may skip some.
const shortestUnread = 100 * time.Millisecond

// unreadFor returns how long a connection's latest data has lain in the kernel, however this process was
// paused or starved meanwhile.
func unreadFor(fd int) time.Duration { return noticeable(socket.SilenceOf(fd).SinceReceived) }

// requestUnreadFor is unreadFor for a request over TLS. A client that hangs up sends an alert, which hides
// when its request came. That was after this side last sent anything, and after it last found nothing
// to read, which was at emptyAt.
func requestUnreadFor(fd int, emptyAt time.Time) time.Duration {
	if time.Since(emptyAt) < shortestUnread {
		return 0
	}
	silence := socket.SilenceOf(fd)
	wait := silence.SinceReceived
	if silence.HungUp {
		wait = max(wait, min(silence.SinceSent, time.Since(emptyAt)))
	}
	return noticeable(wait)
}

func noticeable(wait time.Duration) time.Duration {
	if wait < shortestUnread {
		return 0
	}
	return wait
}

func (c *stream) unreadFor() (wait time.Duration) {
	c.control(func(fd int) {
		if c.emptyAt != nil {
			wait = requestUnreadFor(fd, *c.emptyAt)
		} else {
			wait = unreadFor(fd)
		}
	})
	return wait
}
