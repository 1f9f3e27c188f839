package cluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/cluster/transfer"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/longtest"
	"github.com/lanternhold/lanternhold/internal/virtual"
)

// ballast does not compress, and makes a snapshot span several chunks of a transfer.
var ballast = func() []byte {
	data := make([]byte, 600<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // never fails
	return data
}()

type ballasted struct{ fsm.StateMachine }

func (m ballasted) Snapshot(dst []byte) []byte {
	return m.StateMachine.Snapshot(append(dst, ballast...))
}

func (m ballasted) Restore(snapshot []byte) error {
	rest, whole := bytes.CutPrefix(snapshot, ballast)
	if !whole {
		return errors.New("the ballast has changed")
	}
	return m.StateMachine.Restore(rest)
}

// atEachLevel runs a test under load, at each feature level that can serve.
func atEachLevel(t *testing.T, prepare func(*rig), test func(*testing.T, *load)) {
	for _, level := range []model.Level{model.LevelMin, model.LevelMax} {
		t.Run(fmt.Sprint("level", level), func(t *testing.T) {
			virtual.Run(t, func(t *testing.T) {
				r := newRig(t)
				r.factory = func(group fsm.Group, archive fsm.Archive) fsm.StateMachine {
					return ballasted{newTally(group, archive)}
				}
				for i := range r.configs {
					r.configs[i].FoundingLevel = level
					r.configs[i].UpgradeHold = func(bool) replica.UpgradeHold { return replica.OwnHold }
				}
				prepare(r)
				l := r.found().startLoad()
				l.advance(120)
				r.snapshotAll()
				test(t, l)
				r.awaitWhole()
				l.advance(5)
				l.check(0, 1, 2)
				for i := range r.configs {
					if r.node(i).Level() != level || r.node(i).dir.HasSetAside() {
						t.Errorf("node %d is at level %d, or has taken a transfer's failure for damage", i+1, r.node(i).Level())
					}
					r.await("the staged files go", func() bool { return len(r.snapshotFiles(i, "*.received*")) == 0 })
				}
			})
		})
	}
}

func (r *rig) snapshotFiles(i int, pattern string) []string {
	paths, _ := filepath.Glob(filepath.Join(r.configs[i].DataDir, "store", "snapshots", pattern))
	return paths
}

// snapshotAll has every replica save what it has applied.
func (r *rig) snapshotAll() {
	for i := range r.configs {
		for _, group := range testLayout.Groups()[1:] {
			taken, e := r.counter(i, "snapshots_taken"), r.node(i).engine.Load()
			e.inbox.enqueue(func() { e.host.SnapshotSoon(group) })
			r.await("a snapshot", func() bool { return r.counter(i, "snapshots_taken") > taken })
		}
	}
}

// A mishap befalls the bytes of one connection from some point on. It returns what passes in their place.
type mishap func(c *unluckyConn, rest []byte) []byte

// unluckyConn has a mishap after so many bytes in one direction.
type unluckyConn struct {
	net.Conn
	mishap    mishap
	backwards bool
	after     int
	struck    func()

	silent atomic.Bool // nothing passes any more, not even the end
	unread []byte
}

func (c *unluckyConn) pass(data []byte, backwards bool) []byte {
	switch {
	case c.silent.Load():
		return nil
	case backwards != c.backwards || c.after < 0:
		return data
	}
	at := c.after
	if c.after -= len(data); c.after >= 0 {
		return data
	}
	c.struck()
	return slices.Concat(data[:at], c.mishap(c, slices.Clone(data[at:])))
}

func (c *unluckyConn) Write(p []byte) (int, error) {
	_, err := c.Conn.Write(c.pass(p, false))
	return len(p), err
}

func (c *unluckyConn) Read(p []byte) (int, error) {
	for len(c.unread) == 0 {
		n, err := c.Conn.Read(p)
		if err != nil {
			return 0, err
		}
		c.unread = slices.Clone(c.pass(p[:n], true))
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

func (c *unluckyConn) Close() error {
	if c.silent.Load() {
		time.AfterFunc(45*time.Second, func() { _ = c.Conn.Close() }) // after the other end's patience
		return c.SetDeadline(time.Now())
	}
	return c.Conn.Close()
}

// saboteur gives each new stream a mishap while it has any left.
type saboteur struct {
	mu     sync.Mutex
	random *rand.Rand
	mishap mishap
	left   int
	struck atomic.Int32
}

// watch takes a connection for a stream if its node is already linked to both others.
func (s *saboteur) watch(r *rig) {
	for i := range r.configs {
		r.configs[i].dial = func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := r.base.dial(ctx, address)
			if node := r.node(i); err == nil && node != nil && node.engine.Load().mesh.Connected() == 2 {
				return s.wrap(conn), nil
			}
			return conn, err
		}
	}
}

// wrap aims in turn at the snapshot, at the history or the end behind it, at the request, and at the receiver's few answers.
func (s *saboteur) wrap(conn net.Conn) net.Conn {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.left == 0 {
		return conn
	}
	s.left--
	c := &unluckyConn{Conn: conn, mishap: s.mishap, struck: func() { s.struck.Add(1) }}
	switch s.left % 4 {
	case 0:
		c.after = s.random.IntN(len(ballast))
	case 1:
		c.after = len(ballast) + handshakeBytes + s.random.IntN(4000)
	case 2:
		c.after = handshakeBytes + s.random.IntN(600)
	case 3:
		c.after, c.backwards = handshakeBytes+s.random.IntN(300), true
	}
	return c
}

// handshakeBytes is a little less than each side sends before a transfer.
const handshakeBytes = 2100

// plague rebuilds the third node from nothing until so many streams have had the mishap.
func (s *saboteur) plague(l *load, streams int32) {
	for s.struck.Load() < streams {
		l.kill(2)
		s.mu.Lock()
		s.left = 8
		s.mu.Unlock()
		l.wipeAndStart(2)
		l.awaitWithin(10*time.Minute, "the node rebuilt", func() bool { return l.counter(2, "snapshots_installed") >= uint64(len(testLayout.Groups())) })
		l.awaitWhole()
	}
}

// sufferAtEachWayOfSending slows the load if the mishap makes transfers wait, or minutes of that would take minutes of load.
func sufferAtEachWayOfSending(t *testing.T, pause time.Duration, fatal bool, mishap mishap) {
	s := &saboteur{random: rand.New(rand.NewPCG(1, 2)), mishap: mishap}
	atEachLevel(t, s.watch, func(t *testing.T, l *load) {
		l.pause.Store(int64(pause))
		s.plague(l, 12)
		l.pause.Store(0)
		if failed := l.counter(0, "snapshot_sends_failed") + l.counter(1, "snapshot_sends_failed"); fatal && failed == 0 {
			t.Error("no transfer failed")
		}
	})
}

func TestANodeIsRebuiltThoughATransferIsCut(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	sufferAtEachWayOfSending(t, 0, true, func(c *unluckyConn, _ []byte) []byte { _ = c.Conn.Close(); return nil })
}

func TestANodeIsRebuiltThoughATransferHasABitFlipped(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	sufferAtEachWayOfSending(t, 0, true, func(_ *unluckyConn, rest []byte) []byte { rest[0] ^= 4; return rest })
}

func TestANodeIsRebuiltThoughATransferRepeatsBytes(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	sufferAtEachWayOfSending(t, 0, true, func(_ *unluckyConn, rest []byte) []byte { return slices.Concat(rest, rest) })
}

func TestANodeIsRebuiltThoughATransferLosesAByte(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	sufferAtEachWayOfSending(t, time.Second, true, func(_ *unluckyConn, rest []byte) []byte { return rest[1:] })
}

func TestANodeIsRebuiltThoughATransferFallsSilent(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	sufferAtEachWayOfSending(t, time.Second, true, func(c *unluckyConn, _ []byte) []byte { c.silent.Store(true); return nil })
}

func TestANodeIsRebuiltThoughATransferStalls(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	sufferAtEachWayOfSending(t, time.Second, false, func(_ *unluckyConn, rest []byte) []byte { time.Sleep(20 * time.Second); return rest })
}

func TestATransferSurvivesTheDeathOfEitherEnd(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	s := &saboteur{random: rand.New(rand.NewPCG(3, 4))}
	s.mishap = func(_ *unluckyConn, rest []byte) []byte { time.Sleep(time.Second); return rest }
	atEachLevel(t, s.watch, func(_ *testing.T, l *load) {
		l.pause.Store(int64(100 * time.Millisecond))
		for round := range 6 {
			l.kill(2)
			struck := s.struck.Load()
			s.mu.Lock()
			s.left = 1 << 20
			s.mu.Unlock()
			l.wipeAndStart(2)
			l.await("transfers under way", func() bool { return s.struck.Load() > struck+int32(round/2) })
			time.Sleep(100 * time.Millisecond) // for the receiver to take what came before the pause
			l.kill(round % 3)
			l.start(round % 3)
			l.awaitWhole()
		}
	})
}

// The note is none, so Raft never hears of these. The files and the history behind them arrive all the same.
func TestRepeatedAndOutdatedTransfersChangeNothing(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	atEachLevel(t, func(*rig) {}, func(t *testing.T, l *load) {
		var arrived atomic.Int32
		for round := range 6 {
			if round == 4 {
				l.pause.Store(int64(time.Second)) // so that the receiver's own writes do not always end the transfer
			}
			var sending sync.WaitGroup
			for _, group := range testLayout.Groups()[1:] {
				for from := range 2 {
					sending.Go(func() {
						request := transfer.Request{Group: group, Index: l.latestSnapshot(from, group)}
						err := newSnapshots(l.node(from).engine.Load()).sendStored(3, request)
						if err != nil && strings.Contains(err.Error(), "snapshot from node") {
							arrived.Add(1)
						}
					})
				}
			}
			sending.Wait()
			l.await("the staged files go", func() bool { return len(l.snapshotFiles(2, "*.received*")) == 0 })
			l.advance(3)
			l.kill(2)
			l.start(2)
			l.awaitWhole()
		}
		if l.pause.Store(0); arrived.Load() == 0 {
			t.Error("none was stored")
		}
	})
}

func (r *rig) latestSnapshot(i int, group fsm.Group) (latest uint64) {
	for _, path := range r.snapshotFiles(i, group.String()+".*.snap") {
		var index uint64
		_, _ = fmt.Sscanf(filepath.Base(path), group.String()+".%d", &index)
		latest = max(latest, index)
	}
	return latest
}

// The damage lies far into each file, so it is found only once the transfer has begun.
func TestADamagedSnapshotIsNotPassedOnAndItsSenderMakesAnother(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	atEachLevel(t, func(*rig) {}, func(t *testing.T, l *load) {
		l.stop()
		l.kill(2)
		group := testLayout.Groups()[2]
		for i := range 2 {
			for _, path := range l.snapshotFiles(i, group.String()+".*.snap") {
				file, err := os.OpenFile(path, os.O_WRONLY, 0)
				must(t, err)
				_, err = file.WriteAt([]byte("spoilt"), int64(len(ballast)*3/4))
				must(t, errors.Join(err, file.Close()))
			}
		}
		l.wipeAndStart(2)
		l.await("a link", func() bool { return l.node(0).engine.Load().mesh.Connected() == 2 })
		err := newSnapshots(l.node(0).engine.Load()).sendStored(3, transfer.Request{Group: group, Index: l.latestSnapshot(0, group)})
		if !errors.Is(err, disk.ErrDamaged) {
			t.Errorf("sending it gave %v", err)
		}
		l.awaitWhole() // with no new entry to bring a snapshot about
		l.resume()
	})
}

func TestADiskThatFillsDuringATransferIsOnlyFull(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	files := newFillable(".snap", syscall.ENOSPC)
	atEachLevel(t, func(r *rig) { r.configs[2].files = files }, func(_ *testing.T, l *load) {
		l.pause.Store(int64(100 * time.Millisecond))
		l.kill(2)
		l.wipeAndStart(2)
		files.full.Store(true)
		l.await("the node step back", func() bool { return l.statusOn(0).Nodes[2].DiskFull })
		l.await("its directory in memory", func() bool { return l.node(2).Barrier(fsm.Directory) == nil && l.node(2).InService() })
		files.full.Store(false)
	})
}
