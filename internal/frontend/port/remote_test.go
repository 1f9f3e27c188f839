package port

import (
	"encoding/hex"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// remoteRig is both ends of a link. What goes to the node is delayed by lag, and nothing comes back while it is cut.
type remoteRig struct {
	link                    *RemoteLink
	handled, lost, finished chan *Exchange
	lag                     atomic.Int64
	cut, revoked            atomic.Bool
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

func newRemoteRig(t *testing.T) *remoteRig {
	r := &remoteRig{handled: make(chan *Exchange, 1), lost: make(chan *Exchange, 1), finished: make(chan *Exchange, 1)}
	atPort, fromPort := net.Pipe()
	atNode, fromNode := net.Pipe()
	r.link = NewRemoteLink(atPort, func(x *Exchange) { r.lost <- x })
	time.Sleep(time.Hour) // so that the two clocks differ
	var running sync.WaitGroup
	carry := func(from, to net.Conn, write writerFunc) {
		running.Go(func() {
			_, err := io.Copy(write, from)
			t.Log(errors.Join(err, to.Close()))
		})
	}
	carry(fromPort, fromNode, func(p []byte) (int, error) {
		time.Sleep(time.Duration(r.lag.Swap(0)))
		return fromNode.Write(p)
	})
	carry(fromNode, fromPort, func(p []byte) (int, error) {
		if r.cut.Load() {
			return len(p), nil
		}
		return fromPort.Write(p)
	})
	running.Go(func() { t.Log(r.link.Run()) })
	running.Go(func() {
		t.Log(ServeRemote(atNode, "", func(x *Exchange) { r.handled <- x }, func() (NodeState, error) {
			if r.revoked.Load() {
				return NodeState{}, errors.New("revoked")
			}
			return NodeState{Health: InService}, nil
		}))
	})
	t.Cleanup(func() {
		_ = atPort.Close()
		running.Wait()
	})
	time.Sleep(time.Second + heartbeatEvery/2)
	return r
}

func remoteRequest() *Exchange {
	return &Exchange{
		Target: []byte("/a"), UserAgent: []byte("u"), Host: 7, From: netip.MustParseAddr("192.0.2.1"), Mirrored: true, ProxyFault: "f",
		Arrived: time.Now().Add(-time.Second), Delay: 2 * time.Second,
	}
}

func (r *remoteRig) send(t *testing.T) *Exchange {
	x := remoteRequest()
	if x.finished = r.finished; !r.link.Send(x) {
		t.Fatal("the link is down")
	}
	return x
}

func TestARemoteRequestArrivesWholeAndAsOldAsItIs(t *testing.T) {
	for _, lag := range []time.Duration{0, 4 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			r := newRemoteRig(t)
			r.lag.Store(int64(lag))
			sent := r.send(t)
			got := <-r.handled
			fields := func(x *Exchange) [6]any {
				return [6]any{string(x.Target), string(x.UserAgent), x.Host, x.From, x.Mirrored, x.ProxyFault}
			}
			if fields(got) != fields(sent) || got.Delay != 3*time.Second+lag {
				t.Errorf("after %v, the node got %v with a delay of %v", lag, fields(got), got.Delay)
			}
			got.Body, got.Location = append(got.Body, "body"...), append(got.Location, "?ticket"...)
			got.Limited()
			got.Finish(http.StatusFound)
			x := <-r.finished
			if reply := [4]any{x.status, string(x.Body), string(x.Location), x.limited}; reply != [4]any{http.StatusFound, "body", "?ticket", true} {
				t.Errorf("the reply is %v", reply)
			}
		})
	}
}

func TestARemoteRequestWithoutAReplyIsGivenBackInTime(t *testing.T) {
	for _, c := range []struct {
		cut, revoked bool
		within       time.Duration
		handled      int
		after        Health
	}{
		{cut: true, within: 2 * time.Second, handled: 1},
		{revoked: true},
		{within: 7 * time.Second, handled: 1, after: InService}, // it has waited for 3 s already
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newRemoteRig(t)
			r.cut.Store(c.cut)
			r.revoked.Store(c.revoked)
			began, sent := time.Now(), r.send(t)
			if <-r.lost != sent || time.Since(began) > c.within || len(r.handled) != c.handled {
				t.Errorf("%+v: it came back after %v, and the node handled %d", c, time.Since(began), len(r.handled))
			}
			for range c.handled {
				(<-r.handled).Finish(http.StatusOK)
			}
			synctest.Wait()
			if state, _ := r.link.State(); state.Health != c.after || len(r.finished) > 0 {
				t.Errorf("%+v: the health is %d, and %d late replies were passed on", c, state.Health, len(r.finished))
			}
		})
	}
}

func TestANodeEndsALinkThatBreaksItsBounds(t *testing.T) {
	batch := func(x *Exchange, count int) func(io.Writer) error {
		return func(to io.Writer) error {
			w := batchWriter{to: to}
			w.begin()
			new(remoteRequestsHeader).Code(&w.Coder)
			for range count {
				x.codeRequest(&w.Coder, new(uint64), new(time.Duration))
				codec.Addr(&w.Coder, &x.Via.Addr)
			}
			return w.send()
		}
	}
	for want, write := range map[string]func(io.Writer) error{
		"a batch of": func(to io.Writer) error { _, err := io.WriteString(to, "\xff\xff\xff\xff"); return err },
		"no port":    batch(&Exchange{}, 1),
		"too many":   batch(remoteRequest(), 2*remoteRequestsMax+1),
	} {
		synctest.Test(t, func(t *testing.T) {
			atPort, atNode := net.Pipe()
			go func() { _ = write(atPort) }()
			if err := ServeRemote(atNode, "", func(*Exchange) {}, func() (NodeState, error) { return NodeState{}, nil }); !strings.Contains(err.Error(), want) {
				t.Errorf("the link ended with %q, want %q", err, want)
			}
		})
	}
}

func TestTheRemoteCodingChangesOnlyWithItsVersion(t *testing.T) {
	c := codec.Encoder([]byte{RemoteVersion})
	(&remoteRequestsHeader{1}).Code(&c)
	remoteRequest().codeRequest(&c, new(uint64), new(time.Duration(2)))
	(&remoteRepliesHeader{3, 4, NodeState{Ready, 0, 5}}).Code(&c)
	(&relayedReply{6, http.StatusOK, true, []byte("b"), []byte("l")}).Code(&c)
	if got := hex.EncodeToString(c.Buffer()); got != "0102000480d0acf30e04c000020107016601022f610175060802000a069003010162016c" {
		t.Errorf("the coding is %s; front-end nodes of the last release send the old one", got)
	}
}
