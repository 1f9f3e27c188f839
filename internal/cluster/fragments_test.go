package cluster

import (
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/virtual"
)

// narrow carries a fixed number of bytes a second each way.
type narrow struct {
	net.Conn
	perByte           time.Duration
	readAt, writtenAt time.Time
}

func (c *narrow) pace(at *time.Time, bytes int) {
	if now := time.Now().Add(-20 * time.Millisecond); at.Before(now) {
		*at = now
	}
	*at = at.Add(time.Duration(bytes) * c.perByte)
	time.Sleep(time.Until(*at))
}

func (c *narrow) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.pace(&c.readAt, n)
	return n, err
}

func (c *narrow) Write(p []byte) (int, error) {
	c.pace(&c.writtenAt, len(p))
	return c.Conn.Write(p)
}

// steadyDisk takes the same time for every sync. The machine's own disk may stall for others' writes, and a node
// that this hits rightly hands its shards over.
func steadyDisk() vfs.FS {
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			time.Sleep(5 * time.Millisecond)
		}
		return nil
	}))
}

// assembling is a tally that takes split commands. Its snapshots lack the fragments, so
// it serves only where no node restarts.
type assembling struct {
	fsm.StateMachine
	fragments fsm.Assembler
}

func (*assembling) AppliedLevel() model.Level { return model.Level2 }

const measureCode = 0

// Apply answers a command with measureCode by its length.
func (m *assembling) Apply(at fsm.Stamp, command []byte, wantReply bool) []byte {
	command, reply := m.fragments.Add(m, at, command)
	switch {
	case reply != nil:
		return reply
	case command[0] == measureCode:
		return fmt.Appendf([]byte{fsm.ReplyOK}, "%d", len(command))
	}
	return m.StateMachine.Apply(at, command, wantReply)
}

func TestALargeCommandDoesNotStopOtherShards(t *testing.T) {
	const perByte = 80 * time.Nanosecond // 100 Mbit/s on each link
	r := newRig(t)
	r.factory = func(group fsm.Group, archive fsm.Archive) fsm.StateMachine {
		return &assembling{StateMachine: newTally(group, archive)}
	}
	for i, p := range r.ports {
		slow := &port{Listener: p.Listener, accepted: make(chan net.Conn)}
		go func() {
			for {
				select {
				case raw := <-p.accepted:
					select {
					case slow.accepted <- &narrow{Conn: raw, perByte: perByte}:
					case <-time.After(10 * time.Millisecond):
						_ = raw.Close()
					}
				case <-t.Context().Done():
					return
				}
			}
		}()
		r.ports[i], r.configs[i].SnapshotAfterBytes, r.configs[i].files = slow, 0, steadyDisk()
	}
	r.found()
	electionsSoFar := func() uint64 {
		return r.counter(0, "elections_won") + r.counter(1, "elections_won") + r.counter(2, "elections_won")
	}
	var before uint64
	r.await("the leaders settled", func() bool {
		before = electionsSoFar()
		time.Sleep(3 * time.Second)
		return electionsSoFar() == before
	})
	var mu sync.Mutex
	var slowest time.Duration
	var refused int
	var writers sync.WaitGroup
	end := time.Now().Add(10 * time.Second)
	for i := range 6 {
		writers.Go(func() {
			for ; time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
				began := time.Now()
				_, err := add.Call(r.node(i%3), testLayout.TorrentGroups()[i%2], &numbered{uint64(i), 1})
				mu.Lock()
				slowest = max(slowest, time.Since(began))
				if err != nil {
					refused++
				}
				mu.Unlock()
			}
		})
	}
	asker := 0
	for r.node(asker).Leads(fsm.Directory) {
		asker++
	}
	r.node(asker).SplitLargeCommands(func(fsm.Group) bool { return true })
	began := time.Now()
	reply, err := r.node(asker).Propose(fsm.Directory, make([]byte, 15<<20))
	if err == nil && string(reply[1:]) != fmt.Sprint(15<<20) {
		err = fmt.Errorf("the reply %q", reply)
	}
	took := time.Since(began)
	writers.Wait()
	t.Logf("the command took %v, and the slowest of the others %v", took, slowest)
	if elections := electionsSoFar() - before; err != nil || refused > 0 || slowest > time.Second || elections > 0 {
		t.Errorf("the command gave %v after %v; other shards refused %d, and took up to %v; %d elections", err, took, refused, slowest, elections)
	}
}

func TestCommandsThatAreProposedTogetherKeepTheirOrderAndShareRoundTrips(t *testing.T) {
	virtual.Run(t, func(t *testing.T) {
		const count = 8
		r, shard := newRig(t).found(), testLayout.TorrentGroups()[0]
		r.awaitWhole()
		time.Sleep(30 * time.Second) // for the leaders to settle
		for node := range 3 {
			writer, began := uint64(node), time.Now()
			_, err := add.Call(r.node(node), shard, &numbered{writer, 1})
			must(t, err)
			alone := time.Since(began)
			var commands [][]byte
			for i := range uint64(count) {
				commands = append(commands, add.Encode(&numbered{writer, 2 + i}))
			}
			began = time.Now()
			replies, err := r.node(node).ProposeEach(shard, commands)
			if took := time.Since(began); err != nil || len(replies) != count || took > alone*count/2 {
				t.Fatalf("node %d got %d replies in %v, and one in %v: %v", node+1, len(replies), took, alone, err)
			}
			for _, reply := range replies {
				_, err := add.Decode(reply)
				must(t, err)
			}
		}
	})
}
