package backup

import (
	"bytes"
	"errors"
	"iter"
	"net"
	"net/netip"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster"
	"github.com/lanternhold/lanternhold/internal/cluster/pki"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// neverSaved is a shard whose snapshot goes on until it is told to fail.
type neverSaved struct {
	fsm.StateMachine
	fsm.Splitter
	fails *atomic.Bool
}

func (m neverSaved) LazySnapshot() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for zeros := make([]byte, 1<<10); !m.fails.Load() && yield(zeros); { //nolint:revive // the shard runs between two pieces
		}
		panic("the snapshot is cut short")
	}
}

// untilServed repeats a call while the node says to try again.
func untilServed(t *testing.T, call func() error) {
	t.Helper()
	err := call()
	for end := time.Now().Add(2 * time.Minute); errors.Is(err, fsm.ErrUnavailable) && time.Now().Before(end); err = call() {
		runtime.Gosched()
	}
	must(t, err)
}

// stopWithUnsavedChild leaves a disk on which each member has uploaded so many bytes, some of them to a child that has no snapshot.
func stopWithUnsavedChild(t *testing.T, uploaded int64) cluster.Config {
	authority, err := pki.NewAuthority()
	must(t, err)
	config := cluster.Config{DataDir: filepath.Join(t.TempDir(), "data"), RemovedDir: t.TempDir(), Layout: layout}
	config.Identity, err = authority.Issue(1)
	must(t, err)
	config.Listener, err = net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	config.Peers = []roster.Node{{ID: 1, Addr: config.Listener.Addr().String()}}
	must(t, cluster.Found(config))
	var fails atomic.Bool
	node, err := cluster.Start(config, func(group fsm.Group, history fsm.Archive) fsm.StateMachine {
		m := newMachine(group, history)
		if splitter, splits := m.(fsm.Splitter); splits && layout.SplitOf(group) > 0 {
			return neverSaved{m, splitter, &fails}
		}
		return m
	})
	must(t, err)
	defer func() {
		fails.Store(true)
		must(t, node.Close())
	}()
	announceAll := func(uploaded int64) {
		for member := range byte(members) {
			a := &model.Announce{
				Member: model.MemberID(member + 1), InfoHash: model.InfoHash{member + 1}, PeerID: model.PeerID{member + 1},
				Addr: netip.MustParseAddrPort("192.0.2.1:6881"), Uploaded: uploaded, Terms: model.Terms{UpPercent: 100},
			}
			untilServed(t, func() error {
				reply, err := node.Propose(node.Layout().TorrentGroup(a.InfoHash), torrent.AppendAnnounce(nil, a))
				if err != nil {
					return err
				}
				return torrent.DecodeAnnounceReply(reply, new(model.AnnounceReply))
			})
		}
	}
	announceAll(0)
	untilServed(t, func() error {
		wanted := roster.ShardsWanted{Ticket: fsm.Ticket(0).Next(node.NowMs()), Request: roster.ShardCount(2 * layout.TorrentShards)}
		_, err := roster.WantShards.Call(node, fsm.Roster, &wanted)
		return err
	})
	untilServed(t, func() error {
		if err := node.Barrier(fsm.Roster); err != nil || node.Layout().Splits == layout.TorrentShards {
			return err
		}
		return fsm.ErrUnavailable
	})
	announceAll(uploaded)
	return config
}

func TestSalvageKeepsWhatAnUnsavedChildAcknowledged(t *testing.T) {
	const uploaded = 1000
	config := stopWithUnsavedChild(t, uploaded)
	var salvaged bytes.Buffer
	must(t, Salvage(t.Context(), config, model.DefaultPolicy(60_000, 60_000), []string{config.DataDir}, false, &salvaged))
	file, err := open(t, salvaged.Bytes())
	must(t, err)
	restored := machines{restoredMachines(t, file), time.Now().UnixMilli()}
	for _, shard := range file.Layout.TorrentGroups() {
		must(t, (&pipeline.Courier{Caller: restored, Shard: shard}).Drain())
	}
	inChildren := 0
	for member := model.MemberID(1); member <= members; member++ {
		if layout.SplitOf(file.Layout.TorrentGroup(model.InfoHash{byte(member)})) > 0 {
			inChildren++
		}
		if account, err := ledger.GetMember.Call(restored, layout.MemberGroup(member), &member); err != nil || account.Claimed != uploaded {
			t.Errorf("member %d has %d bytes: %v", member, account.Claimed, err)
		}
	}
	if inChildren == 0 {
		t.Error("no torrent has moved")
	}
}
