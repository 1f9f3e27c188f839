package frontend

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// hookedCluster lets a test come between a node and the shards.
type hookedCluster struct {
	*fakeCluster
	silent                     fsm.Group // answers no query, if it is a torrent shard
	beforeSubmit, afterReserve func()
}

func (c *hookedCluster) Query(group fsm.Group, query []byte) ([]byte, error) {
	if group == c.silent && group.Kind() == fsm.KindTorrent {
		return nil, fsm.ErrUnavailable
	}
	return c.fakeCluster.Query(group, query)
}

func (c *hookedCluster) Propose(group fsm.Group, command []byte) ([]byte, error) {
	if c.afterReserve != nil && command[0] == torrent.ReserveSlot.Encode(new(torrent.Reservation))[0] {
		defer c.afterReserve()
	}
	return c.fakeCluster.Propose(group, command)
}

func (c *hookedCluster) SubmitBy(group fsm.Group, command []byte, expiresAt time.Time, done func([]byte, error)) {
	if c.beforeSubmit != nil {
		c.beforeSubmit()
	}
	c.fakeCluster.SubmitBy(group, command, expiresAt, done)
}

// through starts a further node.
func (f *fixture) through(cluster *hookedCluster) *fixture {
	cluster.fakeCluster = f.fakeCluster
	return f.on(cluster)
}

func (f *fixture) on(cluster Cluster) *fixture { return f.onLayout(cluster, f.server.layout) }

func (f *fixture) onLayout(cluster Cluster, layout fsm.ShardMap) *fixture {
	node := *f
	var err error
	if node.server, err = Start(Config{Listen: "127.0.0.1:0", Layout: layout, Logger: slog.New(slog.DiscardHandler)}, f.local, cluster); err != nil {
		f.Fatal(err)
	}
	f.Cleanup(func() { _ = node.server.Close() })
	return &node
}

// startWithSlots returns the announce of a second torrent, which is in another shard than A.
func startWithSlots(t *testing.T, slots int32) (f *fixture, second string) {
	f = start(t)
	groupOf := func(hash string) fsm.Group { return f.server.layout.TorrentGroup(model.InfoHash([]byte(hash))) }
	hash := hashA
	for n := 0; groupOf(hash) == groupOf(hashA); n++ {
		hash = strings.Repeat(fmt.Sprintf("%02d", n), 10)
	}
	f.register(hash)
	decree(f, directory.ChangeMember, directory.MemberChange{ID: 1, LimitsChange: directory.LimitsChange{DownloadSlots: &slots}})
	return f, with(hashA, hash)
}

func TestTwoNodesDoNotBothGiveTheLastSlot(t *testing.T) {
	f, second := startWithSlots(t, 1)
	counted, resumed := make(chan struct{}), make(chan struct{})
	resume := sync.OnceFunc(func() { close(resumed) })
	// The first start has found the slot free, and is held up until the second has counted too.
	slow := f.through(&hookedCluster{beforeSubmit: func() {
		close(counted)
		<-resumed
	}})
	quick := f.through(&hookedCluster{afterReserve: resume, beforeSubmit: resume})
	var first sync.WaitGroup
	first.Go(func() { slow.expect(announce, 200, "5:peers") })
	<-counted
	quick.expect(second, 200, "download slots are in use")
	resume()
	first.Wait()
}

func TestASilentShardMayHoldADownload(t *testing.T) {
	f, second := startWithSlots(t, 1)
	f.expect(announce, 200, "5:peers")
	f.through(&hookedCluster{silent: f.server.layout.TorrentGroup(model.InfoHash([]byte(hashA)))}).expect(second, 503, "try again")
}

func TestOnlyACurrentCopyRefusesADownload(t *testing.T) {
	for _, slots := range []int32{0, 1} {
		f, second := startWithSlots(t, slots)
		f.expect(announce, 200)
		f.down.Store(true)
		change := directory.MemberChange{ID: 1, LimitsChange: directory.LimitsChange{DownloadSlots: new(int32(2))}}
		if err := directory.ChangeMember.Do(f.fakeCluster, directory.Act{}, &change); err != nil {
			t.Fatal(err)
		}
		f.expect(second, 503, "try again")
		f.down.Store(false)
		f.expect(second, 200, "5:peers")
	}
}

func TestASilentShardWithoutTheMembersDownloadsBlocksNone(t *testing.T) {
	f, second := startWithSlots(t, 1)
	layout := f.server.layout()
	if err := f.Barrier(fsm.Directory); err != nil {
		t.Fatal(err)
	}
	for _, shard := range layout.TorrentGroups() {
		if _, err := torrent.Tick.Call(f.fakeCluster, shard, &torrent.TickRequest{}); err != nil {
			t.Fatal(err)
		}
	}
	for _, shard := range layout.TorrentGroups() {
		taker := pipeline.CensusTaker{Caller: f.fakeCluster, Directory: f.local, Layout: layout, Shard: shard}
		if err := errors.Join(taker.Run(1), taker.Run(60_000)); err != nil {
			t.Fatal(err)
		}
	}
	_, secondHash, _ := strings.Cut(second, "info_hash=")
	needed := []fsm.Group{torrent.Home(layout, 1), layout.TorrentGroup(model.InfoHash([]byte(hashA))), layout.TorrentGroup(model.InfoHash([]byte(secondHash)))}
	node := f.through(&hookedCluster{silent: slices.DeleteFunc(layout.TorrentGroups(), func(g fsm.Group) bool { return slices.Contains(needed, g) })[0]})
	node.expect(announce, 200, "5:peers")
	node.expect(second, 200, "download slots are in use")
}
