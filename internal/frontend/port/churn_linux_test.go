package port

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// Descriptors are reused quickly here, so a loop that kept a stale one would send a reply to the wrong client.
func TestEachClientGetsItsOwnRepliesWhileConnectionsComeAndGo(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(6))
	descriptors := func() int { open, _ := os.ReadDir("/proc/self/fd"); return len(open) }
	for _, limit := range []int{10, 1000} { // with evictions, and without
		s := listen(t, Config{ConnectionsMax: limit}, func(x *Exchange) {
			if x.Target[len(x.Target)-1]%2 == 0 {
				answerAtOnce(x)
			} else {
				go answerAtOnce(x)
			}
		})
		before := descriptors()
		var clients sync.WaitGroup
		var answered atomic.Int64
		for seed := range uint64(24) {
			clients.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				for i := range 60 {
					replies, err := churn(s, random, fmt.Sprintf("/%d/%d/", seed, i))
					if answered.Add(int64(replies)); err != nil && (limit > 24 || err.wrong) {
						t.Errorf("with room for %d: %s", limit, err.what)
						return
					}
				}
			})
		}
		clients.Wait()
		// Connections are accepted in order, so none whose client has hung up is still in the kernel after this one.
		last := dial(t, s, lastRequest)
		last.expect(t, http.StatusOK, "/last")
		_ = last.Close()
		awaitStatus(t, s, func(s Status) bool { return s.Connections == 0 })
		if more := descriptors() - before; more > 0 || answered.Load() < 500 {
			t.Errorf("with room for %d, %d replies came and %d descriptors are left", limit, answered.Load(), more)
		}
	}
}

type churnFailure struct {
	what  string
	wrong bool // and not only missing
}

// churn makes one connection, on which requests come whole, split or in pairs, and which may end before its reply.
func churn(s *Server, random *rand.Rand, prefix string) (replies int, _ *churnFailure) {
	dialled, err := net.Dial("tcp", s.Addr().String())
	if err != nil {
		return 0, &churnFailure{what: err.Error()}
	}
	conn, in := dialled.(*net.TCPConn), bufio.NewReader(dialled)
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(30 * time.Second))
	for sent, ends := 0, false; !ends; {
		for range 1 + random.IntN(5)/4 {
			request := fmt.Sprintf("GET %s%d HTTP/1.1\r\nHost: a\r\n\r\n", prefix, sent)
			cut := max(0, random.IntN(4*len(request))-3*len(request))
			_, _ = io.WriteString(conn, request[:cut]) // the read fails too
			_, _ = io.WriteString(conn, request[cut:])
			sent++
		}
		switch random.IntN(12) {
		case 0:
			_ = conn.SetLinger(0)
			return replies, nil
		case 1:
			return replies, nil
		case 2:
			_, ends = conn.CloseWrite(), true
		}
		for ; replies < sent; replies++ {
			response, err := http.ReadResponse(in, nil)
			if err != nil {
				return replies, &churnFailure{what: fmt.Sprintf("%s%d: %v", prefix, replies, err)}
			}
			body, _ := io.ReadAll(response.Body)
			if _ = response.Body.Close(); string(body) != fmt.Sprint(prefix, replies) {
				return replies, &churnFailure{fmt.Sprintf("%s%d got %q", prefix, replies, body), true}
			}
		}
	}
	return replies, nil
}
