package api

import (
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

// piped is the ResponseWriter of a request whose body comes through a pipe.
type piped struct {
	http.ResponseWriter
	conn net.Conn
}

func (p piped) SetReadDeadline(at time.Time) error { return p.conn.SetReadDeadline(at) }

func TestABodyThatStallsOrTricklesIsDroppedSoon(t *testing.T) {
	for name, c := range map[string]struct {
		chunkBytes, chunks int
		gap, droppedAfter  time.Duration
	}{
		"silent after a burst": {8 << 20, 1, time.Hour, bodyTimeout},
		"trickling":            {1, 1000, time.Second, bodyTimeout},
		"just fast enough":     {bodyBytesPerSecMin, 30, time.Second, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			client, server := net.Pipe()
			defer time.Sleep(2 * c.gap) // for the sender to end
			defer server.Close()
			go func() {
				defer client.Close()
				for range c.chunks {
					if _, err := client.Write(make([]byte, c.chunkBytes)); err != nil {
						return
					}
					time.Sleep(c.gap)
				}
			}()
			began := time.Now()
			_, err := io.Copy(io.Discard, &pacedBody{server, http.NewResponseController(piped{conn: server}), began})
			if dropped := errors.Is(err, os.ErrDeadlineExceeded); dropped != (c.droppedAfter > 0) || dropped && time.Since(began).Round(time.Second) != c.droppedAfter {
				t.Errorf("%s: %v after %v", name, err, time.Since(began))
			}
		})
	}
}
