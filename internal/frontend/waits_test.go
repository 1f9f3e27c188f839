package frontend

import (
	"cmp"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/frontend/port"
	"github.com/lanternhold/lanternhold/internal/frontend/query"
)

// electingCluster lets the first attempts at an announce expire.
type electingCluster struct {
	*fakeCluster
	expiring atomic.Int64
	// early is how much sooner than its own time an attempt expires, with the rest of its batch.
	early time.Duration
	err   error
}

func (c *electingCluster) SubmitBy(group fsm.Group, command []byte, expiresAt time.Time, done func([]byte, error)) {
	if c.expiring.Add(-1) >= 0 {
		time.AfterFunc(time.Until(expiresAt)+time.Millisecond-c.early, func() { done(nil, c.err) })
		return
	}
	c.fakeCluster.SubmitBy(group, command, expiresAt, done)
}

func TestAnAnnounceIsHeldThroughAnElectionThatOutlastsTheGrace(t *testing.T) {
	t.Parallel()
	policy := model.DefaultPolicy(6000, 6000)
	level2 := policy
	level2.Level = model.Level2
	for name, c := range map[string]struct {
		policy   model.Policy
		expiring int64
		early    time.Duration
		err      error
		status   int
	}{
		"an election":                {policy, 1, 0, fsm.ErrUnavailable, http.StatusOK},
		"a batch that expires early": {policy, 1, time.Second, fsm.ErrExpired, http.StatusOK},
		"no leader at all":           {policy, 1000, 0, fsm.ErrExpired, http.StatusServiceUnavailable},
		"at feature level 2":         {level2, 1, 0, fsm.ErrExpired, http.StatusServiceUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startWith(t, c.policy)
			cluster := &electingCluster{fakeCluster: f.fakeCluster, early: c.early, err: c.err}
			cluster.expiring.Store(c.expiring)
			f.on(cluster).expect(announce, c.status, "8:intervali")
		})
	}
}

// stuckCluster never answers the calls that it is told to keep.
type stuckCluster struct {
	*fakeCluster
	barriers, queries, uses atomic.Bool
	ended                   chan struct{}
}

func (c *stuckCluster) Barrier(group fsm.Group) error {
	if c.barriers.Load() {
		<-c.ended
	}
	return c.fakeCluster.Barrier(group)
}

func (c *stuckCluster) Query(group fsm.Group, query []byte) ([]byte, error) {
	if c.queries.Load() {
		<-c.ended
	}
	return c.fakeCluster.Query(group, query)
}

func (c *stuckCluster) Submit(group fsm.Group, command []byte, done func([]byte, error)) {
	if !c.uses.Load() || command[0] != torrent.NotePasskeyUse.Encode(new(torrent.PasskeyUse))[0] {
		c.fakeCluster.Submit(group, command, done)
	}
}

// A request that has used up its time on the way begins no further wait.
func TestTheWaitsOfOneRequestShareADeadline(t *testing.T) {
	scrape := "/" + passkey + "/scrape?info_hash=" + hashA
	for name, c := range map[string]struct {
		slots  int32
		target string
		waited time.Duration
		stuck  func(*stuckCluster) *atomic.Bool
	}{
		"confirming that there is no slot": {0, announce, waitMax, func(c *stuckCluster) *atomic.Bool { return &c.barriers }},
		"counting downloads":               {1, announce, waitMax, func(c *stuckCluster) *atomic.Bool { return &c.queries }},
		"scraping":                         {1, scrape, waitMax, func(c *stuckCluster) *atomic.Bool { return &c.queries }},
		"noting a passkey's use":           {1, scrape, answerMax, func(c *stuckCluster) *atomic.Bool { return &c.uses }},
	} {
		play := func(t *testing.T, handshake time.Duration) {
			f, _ := startWithSlots(t, c.slots)
			cluster := &stuckCluster{fakeCluster: f.fakeCluster, ended: make(chan struct{})}
			node := f.on(cluster)
			defer close(cluster.ended)
			if err := cluster.Barrier(fsm.Directory); err != nil {
				t.Fatal(err)
			}
			c.stuck(cluster).Store(true)
			door, err := port.Listen(port.Config{Listen: "127.0.0.1:0"}, func(x *port.Exchange) {
				r := node.server.parse(x)
				x.Arrived, x.Delay = x.Arrived.Add(handshake-c.waited), handshake
				r.expiresAt = time.Now().Add(time.Minute)
				if r.target.Action == query.ActionScrape {
					r.hashes, r.malformed = query.Scrape(r.target.Query)
				}
				if r.malformed != nil || r.authorize() != nil {
					t.Error("the request is bad")
				}
				r.proceed()
			})
			if err != nil {
				t.Fatal(err)
			}
			response, err := (&http.Client{Timeout: min(slotWaitMax-time.Second, cmp.Or(handshake, time.Minute))}).Get("http://" + door.Addr().String() + c.target)
			if err != nil {
				t.Fatal(err)
			}
			defer door.Close()
			defer response.Body.Close()
			if response.StatusCode != http.StatusServiceUnavailable {
				t.Errorf("got %s", response.Status)
			}
		}
		t.Run(name, func(t *testing.T) { play(t, 0) })
		t.Run(name+" after a handshake", func(t *testing.T) { play(t, 3*time.Second) })
	}
}

// behindDoor returns the status that the node gives a request which has so far taken these times.
func behindDoor(t *testing.T, node *fixture, target string, handshake, waited time.Duration, served func()) int {
	t.Helper()
	door, err := port.Listen(port.Config{Listen: "127.0.0.1:0"}, func(x *port.Exchange) {
		x.Arrived, x.Delay = x.Arrived.Add(-waited), handshake
		node.server.serve(x)
		served()
	})
	if err != nil {
		t.Fatal(err)
	}
	response, err := (&http.Client{Timeout: time.Minute}).Get("http://" + door.Addr().String() + target)
	if err != nil {
		t.Fatal(err)
	}
	defer door.Close()
	defer response.Body.Close()
	return response.StatusCode
}

func TestAClientWithASlowHandshakeIsStillServed(t *testing.T) {
	if got := behindDoor(t, start(t), "/"+passkey+"/scrape?info_hash="+hashA, answerMax, 0, func() {}); got != http.StatusOK {
		t.Errorf("got %d", got)
	}
}

// steppedCluster lets a barrier end only when it is told to.
type steppedCluster struct {
	*fakeCluster
	began, step chan struct{}
}

func (c *steppedCluster) Barrier(group fsm.Group) error {
	select {
	case c.began <- struct{}{}:
	default:
	}
	<-c.step
	return c.fakeCluster.Barrier(group)
}

func TestARequestThatIsOutOfTimeWaitsForNoFurtherBarrier(t *testing.T) {
	f := start(t)
	cluster := &steppedCluster{fakeCluster: f.fakeCluster, began: make(chan struct{}, 1), step: make(chan struct{})}
	node := f.on(cluster)
	defer close(cluster.step)
	<-cluster.began
	unknown := "/" + strings.Repeat("f", len(passkey)) + "/scrape?info_hash=" + hashA
	if got := behindDoor(t, node, unknown, 0, waitMax, func() { cluster.step <- struct{}{} }); got != http.StatusServiceUnavailable {
		t.Errorf("got %d", got)
	}
}

// splittingCluster lets the first attempt at an announce expire, and splits its shard before the second.
type splittingCluster struct {
	*fakeCluster
	layout   atomic.Pointer[fsm.Layout]
	commands chan []byte
}

func (c *splittingCluster) SubmitBy(_ fsm.Group, command []byte, _ time.Time, done func([]byte, error)) {
	switch c.commands <- slices.Clone(command); len(c.commands) {
	case 1:
		done(nil, fsm.ErrExpired)
	case 2:
		c.layout.Store(new(c.layout.Load().Largest()))
		done(fsm.AppendError(nil, fsm.ErrMoved), nil)
	default:
		done(nil, fsm.ErrNoMemory)
	}
}

func TestAnOverdueAnnounceStatesItsAgeToTheChildOfASplit(t *testing.T) {
	f := startWith(t, model.DefaultPolicy(6000, 6000))
	cluster := &splittingCluster{fakeCluster: f.fakeCluster, commands: make(chan []byte, 100)}
	cluster.layout.Store(new(f.server.layout()))
	f.onLayout(cluster, func() fsm.Layout { return *cluster.layout.Load() }).expect(announce, http.StatusServiceUnavailable, "try again")
	if len(cluster.commands) < 3 {
		t.Fatalf("it took %d attempts, so it has not followed the split", len(cluster.commands))
	}
	if usual, overdue, moved := <-cluster.commands, <-cluster.commands, <-cluster.commands; usual[0] == overdue[0] || !slices.Equal(moved, overdue) {
		t.Errorf("after %x and %x, the child got %x", usual, overdue, moved)
	}
}
