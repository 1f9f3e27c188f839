package client

import (
	"net/http"
	"strconv"
	"time"
)

// TimeHeader carries the cluster's time in a reply, in Unix milliseconds.
const TimeHeader = "Lanternhold-Time"

// clockSlackMs is how far two nodes' ideas of the cluster's time may differ. It is chosen.
const clockSlackMs = 1000

// Now returns the cluster's time to within a second or two, whatever this machine's clock says.
// Until a reply has told that, it returns this machine's.
func (c *Client) Now() time.Time {
	return time.Now().Add(time.Duration(c.behindMs.Load()) * time.Millisecond)
}

// followClock moves Now as little as will explain a reply, which was stamped at some time since its request was sent.
func (c *Client) followClock(reply http.Header, sent time.Time) {
	if stampMs, err := strconv.ParseInt(reply.Get(TimeHeader), 10, 64); err == nil {
		leastMs, mostMs := stampMs-time.Now().UnixMilli()-clockSlackMs, stampMs-sent.UnixMilli()+clockSlackMs
		c.behindMs.Store(max(leastMs, min(mostMs, c.behindMs.Load())))
	}
}
