package backup

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/backup/continuous"
	"github.com/lanternhold/lanternhold/internal/backup/objects"
	"github.com/lanternhold/lanternhold/internal/cluster"
	"github.com/lanternhold/lanternhold/internal/cluster/archive"
	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

var newMachine = pipeline.StateMachines(layout, model.DefaultPolicy(60_000, 60_000))

// followed is the real machines with their logs and archives, and a follower that the test steps.
type followed struct {
	t      *testing.T
	random *rand.Rand
	mu     sync.Mutex // while a base is copied
	nowMs  int64
	// causal is that of the one node which makes every call.
	causal replica.CausalTime
	groups map[fsm.Group]*loggedGroup
	// order has the group of each entry, in the order in which they were made.
	order []fsm.Group
	// busy has work go on between the copies of any two groups.
	busy     bool
	counters [members + 1]int64

	store      *memoryStore
	identity   *age.HybridIdentity
	signingKey continuous.SigningKey
	follower   *continuous.Follower
}

type loggedGroup struct {
	machine fsm.StateMachine
	archive *archive.Group
	courier *pipeline.Courier
	log     []replica.Entry // by index, from 0
	// half is the first state of a shard that was split off.
	half []byte
	// counters has the members' after each entry.
	counters [][members + 1]int64
	skewMs   int64
	// dropped is the last entry that has left the tail.
	dropped    uint64
	leaderless bool
}

func (g *loggedGroup) last() fsm.Stamp { return g.log[len(g.log)-1].Stamp }

func newArchive(t *testing.T) *archive.Store {
	store, err := archive.Open(vfs.NewMem(), "archive", slog.New(slog.DiscardHandler), archive.Stepped)
	must(t, err)
	return store
}

func newFollowed(t *testing.T, seed uint64, retention time.Duration) *followed {
	f := &followed{t: t, random: rand.New(rand.NewPCG(seed, 0)), nowMs: 1e12, groups: map[fsm.Group]*loggedGroup{}, store: &memoryStore{objects: map[string][]byte{}}}
	archives := newArchive(t)
	t.Cleanup(func() { must(t, archives.Close()) })
	for _, group := range groupsInOrder(layout) {
		history, err := archives.Group(group)
		must(t, err)
		f.groups[group] = &loggedGroup{
			machine: newMachine(group, history), archive: history, courier: &pipeline.Courier{Caller: f, Shard: group},
			log: make([]replica.Entry, 1), counters: make([][members + 1]int64, 1),
		}
	}
	var err error
	f.identity, err = age.GenerateHybridIdentity()
	must(t, err)
	f.follower = f.newFollower(retention)
	return f
}

func (f *followed) newFollower(retention time.Duration) *continuous.Follower {
	recipients, err := continuous.ParseRecipients([]string{f.identity.Recipient().String()})
	must(f.t, err)
	follower := &continuous.Follower{Source: f, Store: f.store, Recipients: recipients, SigningKey: f.signingKey, Retention: retention, Logger: slog.New(slog.DiscardHandler)}
	must(f.t, follower.Resume(f.t.Context()))
	return follower
}

// follow lets some seconds pass, and returns the follower's last failure.
func (f *followed) follow(seconds int) (err error) {
	for range seconds {
		f.nowMs += 1000
		err = f.follower.Round(f.t.Context())
		f.follower.AwaitUpkeep()
	}
	return err
}

func (f *followed) keys() continuous.Keys {
	keys := continuous.Keys{Identities: []age.Identity{f.identity}, AllowUnsigned: len(f.signingKey) == 0}
	if len(f.signingKey) > 0 {
		keys.Signing = []continuous.SigningKey{f.signingKey}
	}
	return keys
}

func (f *followed) open() (*continuous.Reader, error) {
	return continuous.Open(f.t.Context(), f.store, f.keys())
}

// sound returns a reader of a backup in which no fault is found.
func (f *followed) sound() *continuous.Reader {
	f.t.Helper()
	reader, err := f.open()
	must(f.t, err)
	_, faults, err := reader.Check(f.t.Context())
	must(f.t, errors.Join(err, errors.Join(slices.Concat(reader.Faults, faults)...)))
	return reader
}

func (f *followed) Propose(group fsm.Group, command []byte) ([]byte, error) {
	g := f.groups[group]
	f.nowMs += f.random.Int64N(10)
	at := fsm.Stamp{AtMs: max(g.last().AtMs, f.nowMs+g.skewMs), Index: g.last().Index + 1}
	f.causal, f.order = f.causal.Next(f.nowMs+g.skewMs), append(f.order, group)
	g.log, g.counters = append(g.log, replica.NewEntry(at, f.causal, command)), append(g.counters, f.counters)
	g.archive.Enter(at.Index)
	defer g.archive.Commit()
	return bytes.Clone(g.machine.Apply(at, command, true)), nil
}

func (f *followed) Query(group fsm.Group, query []byte) ([]byte, error) {
	return f.groups[group].machine.Query(query), nil
}

func (f *followed) directory() *directory.Directory {
	return f.groups[fsm.Directory].machine.(*directory.Directory)
}

func (f *followed) act() directory.Act { return directory.Act{ID: f.random.Uint64() | 1} }

func (f *followed) announce(a *model.Announce) {
	reply, _ := f.Propose(layout.TorrentGroup(a.InfoHash), torrent.AppendAnnounce(nil, a))
	must(f.t, torrent.DecodeAnnounceReply(reply, new(model.AnnounceReply)))
}

func (f *followed) upload(member int, rise int64) {
	f.counters[member] += rise
	f.announce(&model.Announce{
		Member: model.MemberID(member), InfoHash: model.InfoHash{byte(member)}, PeerID: model.PeerID{byte(member)},
		Addr: netip.MustParseAddrPort("192.0.2.1:6881"), Uploaded: f.counters[member], Terms: model.Terms{UpPercent: 100},
	})
}

func (f *followed) deliver(shard fsm.Group) {
	courier := f.groups[shard].courier
	deliveries, err := courier.Collect()
	must(f.t, err)
	for i := range deliveries {
		cursor, err := courier.Deliver(&deliveries[i])
		must(f.t, err)
		courier.Confirm(cursor)
	}
}

func (f *followed) work() {
	for i := 0; f.busy && i < 4; i++ {
		switch member, kind := 1+f.random.IntN(members), f.random.IntN(8); {
		case kind == 0:
			must(f.t, directory.Note.Do(f, f.act(), new(codec.Empty)))
		case kind < 4:
			f.deliver(shardOf(member))
		case f.counters[member] == 0:
			f.upload(member, 0)
			fallthrough
		default:
			f.upload(member, 1+f.random.Int64N(1<<30))
		}
	}
}

func (f *followed) Logs(_ context.Context, request *cluster.LogRequest) (*cluster.Logs, error) {
	groups := groupsInOrder(layout)
	logs := &cluster.Logs{Level: model.LevelMax, Layout: layout, AskedAtMs: f.nowMs, Excerpts: make([]replica.Excerpt, len(groups))}
	logs.ClosedMs = max(f.nowMs, f.causal.UnixMs())
	f.causal = replica.StartOf(logs.ClosedMs + 1)
	for _, i := range f.random.Perm(len(groups)) {
		f.work()
		g, after := f.groups[groups[i]], request.After[groups[i]]
		x := replica.Excerpt{Group: groups[i], Finding: replica.Dropped, Confirmed: !g.leaderless, After: g.last(), Reached: g.log[len(g.log)-1].Causal}
		if after.Index >= g.dropped && !g.leaderless {
			x.Finding, x.After, x.Entries = replica.Continued, after, g.log[after.Index+1:]
		}
		logs.Excerpts[i] = x
	}
	return logs, nil
}

func (f *followed) State(_ context.Context, _ uint64, group fsm.Group, w io.Writer) (fsm.Stamp, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.work()
	g := f.groups[group]
	snapshot := g.machine.Snapshot(nil)
	return g.last(), cluster.PackState(w, g.last(), bytes.NewReader(snapshot), len(snapshot))
}

func (f *followed) History(_ context.Context, _ uint64, group fsm.Group, after, through uint64, w io.Writer) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.work()
	return disk.Pack(w, func(w io.Writer) error {
		return f.groups[group].archive.Export(w, archive.Span{After: after, Through: through})
	})
}

// memoryStore is an objects.Store whose changes can fail.
type memoryStore struct {
	mu      sync.Mutex
	objects map[string][]byte
	// flaky, if set, fails one change in six. Half of those are made all the same.
	flaky *rand.Rand
	// objectsMax, unless zero, is how many fill it.
	objectsMax int
}

func (s *memoryStore) change(apply func()) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.flaky == nil || s.flaky.IntN(6) > 0 {
		apply()
		return nil
	} else if s.flaky.IntN(2) == 0 {
		apply()
	}
	return errors.New("the store has failed")
}

func (s *memoryStore) Put(_ context.Context, name string, write func(io.Writer) error) error {
	if s.objectsMax > 0 && len(s.all()) >= s.objectsMax {
		return errors.New("the store is full")
	}
	var data bytes.Buffer
	if err := write(&data); err != nil {
		return err
	}
	return s.change(func() { s.objects[name] = data.Bytes() })
}

func (s *memoryStore) Delete(_ context.Context, name string) error {
	return s.change(func() { delete(s.objects, name) })
}

func (s *memoryStore) Get(_ context.Context, name string) (io.ReadCloser, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if data, found := s.objects[name]; found {
		return io.NopCloser(bytes.NewReader(data)), nil
	}
	return nil, fs.ErrNotExist
}

func (s *memoryStore) all() map[string][]byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.objects)
}

func (s *memoryStore) List(_ context.Context, folder string) iter.Seq2[objects.Object, error] {
	return func(yield func(objects.Object, error) bool) {
		all := s.all()
		for _, name := range slices.Sorted(maps.Keys(all)) {
			if strings.HasPrefix(name, folder+"/") && !yield(objects.Object{Name: name, Bytes: int64(len(all[name]))}, nil) {
				return
			}
		}
	}
}
