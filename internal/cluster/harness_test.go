package cluster

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/pki"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/virtual"
)

// timeout only keeps a broken cluster from hanging the tests.
const timeout = 60 * time.Second

// linkDelay is each direction's, in virtual time, where it also stands for the time of a sync.
const linkDelay = 2 * time.Millisecond

var testLayout = fsm.Layout{TorrentShards: 2, MemberShards: 1}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// tally counts each writer's numbered commands, and archives every one. It is
// unforgiving: a number that skips another is refused.
type tally struct {
	archive fsm.Archive
	counts  map[uint64]uint64
}

type numbered struct{ writer, number uint64 }

func (n *numbered) Code(c *codec.Coder) {
	codec.Uint(c, &n.writer)
	codec.Uint(c, &n.number)
}

func (n *numbered) key() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, n.writer), n.number)
}

// keptNumbers is how many of a writer's commands the archive retains, at least.
const keptNumbers = 100

var (
	add = fsm.Command(1, func(m *tally, _ fsm.Stamp, n *numbered) (codec.Empty, error) {
		if count := m.counts[n.writer]; n.number > count+1 {
			return codec.Empty{}, fsm.Refuse(fsm.Conflict, "writer %d had %d acknowledged, and %d are here", n.writer, n.number-1, count)
		} else if n.number == count+1 {
			m.counts[n.writer]++
			m.archive.Put(n.key(), fmt.Appendf(nil, "%200d", n.number))
			if n.number%keptNumbers == 0 {
				m.archive.DeleteRange((&numbered{n.writer, 0}).key(), (&numbered{n.writer, n.number - keptNumbers + 1}).key())
			}
		}
		return codec.Empty{}, nil
	})
	// audit returns a writer's count, once its archive is found to agree.
	audit = fsm.Query(1, func(m *tally, n *numbered) (numbered, error) {
		count := m.counts[n.writer]
		next := numbered{n.writer, max(count/keptNumbers, 1)*keptNumbers - keptNumbers + 1}
		err := m.archive.Scan((&numbered{n.writer, 0}).key(), (&numbered{n.writer, count + 1}).key(), func(key, _ []byte) bool {
			found := string(key) == string(next.key())
			if found {
				next.number++
			}
			return found
		})
		if err == nil && next.number != count+1 {
			err = fsm.Refuse(fsm.Conflict, "writer %d has %d, and its archive goes wrong at %d", n.writer, count, next.number)
		}
		return numbered{n.writer, count}, err
	})
	tallyTable = fsm.NewTable[*tally](add, audit)
)

func newTally(_ fsm.Group, archive fsm.Archive) fsm.StateMachine {
	return &tally{archive: archive, counts: map[uint64]uint64{}}
}

func (m *tally) Code(c *codec.Coder)        { codec.Map(c, &m.counts, codec.Uint[uint64], codec.Uint[uint64]) }
func (m *tally) Query(query []byte) []byte  { return tallyTable.Query(m, query) }
func (m *tally) Snapshot(dst []byte) []byte { return codec.Append(dst, m) }
func (m *tally) Restore(data []byte) error  { return codec.Decode(data, m) }
func (m *tally) Apply(at fsm.Stamp, command []byte, wantReply bool) []byte {
	return tallyTable.Apply(m, at, command, wantReply)
}

// port keeps a node's address while the node is down, so that nobody else takes it.
type port struct {
	net.Listener
	accepted chan net.Conn
}

type tenancy struct {
	*port
	ended chan struct{}
}

func (p *tenancy) Accept() (net.Conn, error) {
	select {
	case raw := <-p.accepted:
		return raw, nil
	case <-p.ended:
		return nil, net.ErrClosed
	}
}

func (p *tenancy) Close() error {
	close(p.ended)
	return nil
}

func (r *rig) newPort() *port {
	listener := r.listen()
	r.t.Cleanup(func() { _ = listener.Close() })
	p := &port{Listener: listener, accepted: make(chan net.Conn)}
	go func() {
		for raw, err := listener.Accept(); err == nil; raw, err = listener.Accept() {
			select {
			case p.accepted <- raw:
			case <-time.After(10 * time.Millisecond):
				_ = raw.Close()
			}
		}
	}()
	return p
}

// rig is a cluster in this process, on real files. Under virtual.Run its network is in memory, and otherwise it has real sockets.
type rig struct {
	t         testing.TB
	listen    func() net.Listener
	base      Config // what every node has
	authority *pki.Authority
	factory   fsm.Factory
	configs   []Config
	ports     []*port
	nodes     [5]atomic.Pointer[Node]
}

// newRig describes three nodes, and founds none.
func newRig(t testing.TB) *rig {
	authority, err := pki.NewAuthority()
	must(t, err)
	r := &rig{t: t, authority: authority, factory: newTally, base: Config{Layout: testLayout, SnapshotAfterBytes: 16 << 10}}
	r.listen = func() net.Listener {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		return listener
	}
	if virtual.Running() {
		network := &virtual.Network{Delay: linkDelay}
		r.listen, r.base.dial, r.base.virtualBoot = network.Listen, network.Dial, time.Now()
	}
	for range 3 {
		r.describeNode()
	}
	for i := range r.configs {
		r.configs[i].Peers = r.configs[2].Peers
	}
	return r
}

func (r *rig) describeNode() roster.Node {
	r.ports = append(r.ports, r.newPort())
	var peers []roster.Node
	for i, p := range r.ports {
		peers = append(peers, roster.Node{ID: roster.NodeID(i + 1), Addr: p.Addr().String()})
	}
	i := len(r.configs)
	identity, err := r.authority.Issue(uint64(i + 1))
	must(r.t, err)
	config := r.base
	config.Identity, config.Peers = identity, peers
	config.DataDir, config.RemovedDir = filepath.Join(r.t.TempDir(), "data"), filepath.Join(r.t.TempDir(), "removed")
	if t, isTest := r.t.(*testing.T); isTest {
		config.Logger = slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", i+1)
	}
	r.configs = append(r.configs, config)
	r.t.Cleanup(func() {
		if node := r.node(i); node != nil {
			_ = node.Close() // a test that expects a failure has looked at it
		}
	})
	return peers[i]
}

func (r *rig) found() *rig {
	for i := range 3 {
		must(r.t, Found(r.configs[i]))
		r.start(i)
	}
	r.awaitWhole()
	return r
}

func (r *rig) node(i int) *Node { return r.nodes[i].Load() }

func (r *rig) tryStart(i int) error {
	config := r.configs[i]
	config.Listener = &tenancy{r.ports[i], make(chan struct{})}
	node, err := Start(config, r.factory)
	if err == nil {
		r.nodes[i].Store(node)
	}
	return err
}

func (r *rig) start(i int) {
	r.t.Helper()
	must(r.t, r.tryStart(i))
}

// kill stops a node with no handover, as a crash would.
func (r *rig) kill(i int) {
	r.node(i).engine.Load().stop(errStopped)
	must(r.t, r.node(i).Close())
}

func (r *rig) await(what string, done func() bool) {
	r.t.Helper()
	r.awaitWithin(timeout, what, done)
}

// awaitCount is await for a count to reach its goal. It fails sooner if the count stands still.
func (r *rig) awaitCount(what string, goal uint64, count func() uint64) {
	r.t.Helper()
	deadline := time.Now().Add(timeout)
	for last := count(); last < goal; last = count() {
		r.awaitWithin(min(timeout/2, time.Until(deadline)), what, func() bool { return count() > last })
	}
}

func (r *rig) awaitWithin(limit time.Duration, what string, done func() bool) {
	r.t.Helper()
	for deadline := time.Now().Add(limit); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			status, _ := r.node(0).Status()
			r.t.Fatalf("never saw %s; node 1 sees %+v", what, status)
		}
	}
}

func (r *rig) awaitWhole() {
	r.t.Helper()
	r.await("a whole cluster", func() bool {
		for i := range r.configs {
			if status, err := r.node(i).Status(); err == nil && (!status.FullyReplicated || !r.node(i).Ready()) {
				return false
			}
		}
		return true
	})
}

func (r *rig) counter(i int, name string) uint64 {
	counters, err := ask(r.node(i).engine.Load(), (*replica.Host).Counters)
	must(r.t, err)
	if _, known := counters[name]; !known {
		r.t.Fatalf("there is no counter %q among %v", name, counters)
	}
	return counters[name]
}

// load is writers that each send their next command once the last is acknowledged.
type load struct {
	*rig
	acknowledged [24]atomic.Uint64
	stopping     atomic.Bool
	running      sync.WaitGroup
	pause        atomic.Int64 // nanoseconds after each acknowledgement
}

func groupOf(writer int) fsm.Group {
	groups := testLayout.Groups()[1:]
	return groups[writer%len(groups)]
}

func (r *rig) startLoad() *load {
	l := &load{rig: r}
	l.resume()
	r.t.Cleanup(l.stop)
	return l
}

func (l *load) resume() {
	r := l.rig
	l.stopping.Store(false)
	for writer := range l.acknowledged {
		l.running.Go(func() {
			for attempt := writer; !l.stopping.Load(); attempt++ {
				next := numbered{uint64(writer), l.acknowledged[writer].Load() + 1}
				switch _, err := add.Call(r.node(attempt%3), groupOf(writer), &next); {
				case err == nil:
					l.acknowledged[writer].Add(1)
					time.Sleep(time.Duration(l.pause.Load()))
				case errors.Is(err, fsm.ErrUnavailable):
					time.Sleep(time.Millisecond)
				default:
					r.t.Error(err)
					return
				}
			}
		})
	}
}

func (l *load) stop() {
	l.stopping.Store(true)
	l.running.Wait()
}

// advance waits until every writer has had that many more commands acknowledged.
func (l *load) advance(more uint64) {
	l.t.Helper()
	var goals [len(l.acknowledged)]uint64
	for writer := range goals {
		goals[writer] = l.acknowledged[writer].Load() + more
	}
	for writer, goal := range goals {
		l.awaitCount("progress", goal, l.acknowledged[writer].Load)
	}
}

// check ends the load, and audits every replica on the given nodes.
func (l *load) check(nodes ...int) {
	l.t.Helper()
	l.stop()
	for _, i := range nodes {
		for writer := range l.acknowledged {
			// One command may have committed without its answer getting back.
			if got, want := l.auditReplica(i, writer), l.acknowledged[writer].Load(); got < want || got > want+1 {
				l.t.Errorf("node %d has %d commands of writer %d, and %d were acknowledged", i+1, got, writer, want)
			}
		}
	}
}

func (r *rig) auditReplica(i, writer int) uint64 {
	r.t.Helper()
	var count numbered
	var err error
	r.await("a current replica", func() bool {
		if r.node(i).Barrier(groupOf(writer)) != nil {
			return false
		}
		e, reply := r.node(i).engine.Load(), make(chan []byte, 1)
		held, _ := ask(e, func(h *replica.Host) bool {
			return h.Inspect(groupOf(writer), func(m fsm.StateMachine, _ fsm.Stamp) {
				reply <- m.Query(audit.Encode(&numbered{writer: uint64(writer)}))
			})
		})
		if !held {
			return false
		}
		select {
		case encoded := <-reply:
			count, err = audit.Decode(encoded)
		case <-e.ctx.Done():
			return false
		}
		// A write that failed while the disk was full can be noticed after it has space again. That engine is then replaced.
		return !errors.Is(err, fsm.ErrUnavailable) || !disk.IsFull(e.store.Archive.Err())
	})
	must(r.t, err)
	return count.number
}
