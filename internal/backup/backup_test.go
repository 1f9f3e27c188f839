package backup

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/cluster"
	"github.com/lanternhold/lanternhold/internal/cluster/archive"
	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/pki"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

const members = 20

var layout = fsm.Layout{TorrentShards: 3, MemberShards: 2}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// busy is the real machines in memory. Announces and deliveries go on before
// every snapshot, so no two shards are copied at the same moment.
type busy struct {
	t      *testing.T
	random *rand.Rand
	epoch  uint64
	// beforeState may hold the copy of a group up, or fail it.
	beforeState func(fsm.Group) error
	ignoreHolds bool
	// applied, if set, sees each command after its machine has.
	applied func(group fsm.Group, command []byte)

	mu            sync.Mutex
	stateMachines map[fsm.Group]fsm.StateMachine
	archives      map[fsm.Group]*stampedArchive
	last          fsm.Stamp
	cutting       sync.Mutex         // orders the calls of State
	counters      [members + 1]int64 // what each member has announced
	copied        [members + 1]int64 // the same, when its torrent shard was copied
}

func newBusy(t *testing.T, seed uint64) *busy {
	b := &busy{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), stateMachines: map[fsm.Group]fsm.StateMachine{},
		last: fsm.Stamp{AtMs: 1e12}, beforeState: func(fsm.Group) error { return nil }, archives: map[fsm.Group]*stampedArchive{},
	}
	for _, group := range groupsInOrder(layout) {
		b.archives[group] = &stampedArchive{now: &b.last}
		b.stateMachines[group] = newMachine(group, b.archives[group])
	}
	return b
}

// stampedArchive knows which entry wrote each of an outbox's rows, and can export those.
type stampedArchive struct {
	fsm.MemoryArchive
	now  *fsm.Stamp
	rows []stampedRow
}

type stampedRow struct {
	index      uint64
	key, value []byte
}

func (a *stampedArchive) Put(key, value []byte) {
	if a.MemoryArchive.Put(key, value); key[0] == outbox.SpillPrefix {
		a.rows = append(a.rows, stampedRow{a.now.Index, bytes.Clone(key), bytes.Clone(value)})
	}
}

func (b *busy) Spool() *disk.Spool { return new(disk.Spool) }

func (b *busy) Layout() fsm.Layout { return layout }
func (b *busy) Epoch() uint64      { return b.epoch }
func (b *busy) ClusterID() uint64  { return b.epoch }

func (b *busy) Propose(group fsm.Group, command []byte) ([]byte, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.ignoreHolds && command[0] == torrent.HoldOutbox.Encode(new(torrent.Lease))[0] && group.Kind() == fsm.KindTorrent {
		return []byte{fsm.ReplyOK, 1}, nil
	}
	b.last.Index++
	b.last.AtMs++
	reply := bytes.Clone(b.stateMachines[group].Apply(b.last, command, true))
	if b.applied != nil {
		b.applied(group, command)
	}
	return reply, nil
}

func (b *busy) Query(group fsm.Group, query []byte) ([]byte, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.stateMachines[group].Query(query), nil
}

func (b *busy) History(group fsm.Group, through uint64, w io.Writer) error {
	return b.HistoryBetween(group, 0, through, w)
}

func (b *busy) HistoryBetween(group fsm.Group, after, through uint64, w io.Writer) error {
	store := newArchive(b.t)
	defer store.Close()
	history, err := store.Group(group)
	must(b.t, err)
	for _, row := range b.archives[group].rows {
		history.Enter(row.index)
		history.Put(row.key, row.value)
	}
	history.Commit()
	return disk.Pack(w, func(w io.Writer) error { return history.Export(w, archive.Span{After: after, Through: through}) })
}

func (b *busy) StateAndHistory(group fsm.Group, state, history io.Writer) (fsm.Stamp, error) {
	last, err := b.State(group, state)
	return last, errors.Join(err, b.History(group, last.Index, history))
}

func (b *busy) State(group fsm.Group, w io.Writer) (fsm.Stamp, error) {
	b.cutting.Lock()
	defer b.cutting.Unlock()
	b.work()
	if err := b.beforeState(group); err != nil {
		return fsm.Stamp{}, err
	}
	for member := range b.counters {
		if shardOf(member) == group {
			b.copied[member] = b.counters[member]
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.last, disk.Pack(w, func(w io.Writer) error {
		return errors.Join(disk.WriteRecord(w, []byte("stamp")), disk.WriteRecord(w, b.stateMachines[group].Snapshot(nil)))
	})
}

func shardOf(member int) fsm.Group { return layout.TorrentGroup(model.InfoHash{byte(member)}) }

func (b *busy) announce(member int, rise int64) {
	b.counters[member] += rise
	reply, _ := b.Propose(shardOf(member), torrent.AppendAnnounce(nil, &model.Announce{
		Member: model.MemberID(member), InfoHash: model.InfoHash{byte(member)}, PeerID: model.PeerID{byte(member)},
		Addr: netip.MustParseAddrPort("192.0.2.1:6881"), Uploaded: b.counters[member], Terms: model.Terms{UpPercent: 100},
	}))
	must(b.t, torrent.DecodeAnnounceReply(reply, new(model.AnnounceReply)))
}

func (b *busy) work() {
	for range 30 {
		if member := 1 + b.random.IntN(members); b.random.IntN(4) == 0 {
			b.deliver(shardOf(member))
		} else if b.counters[member] == 0 {
			b.announce(member, 0)
			b.announce(member, 1)
		} else {
			b.announce(member, b.random.Int64N(1<<30))
		}
	}
}

// deliver gives up after a few rounds, since a gap would never be filled.
func (b *busy) deliver(shard fsm.Group) {
	courier := pipeline.Courier{Caller: b, Shard: shard}
	courier.BringPolicy(layout, b.stateMachines[fsm.Directory].(policyHolder).Policy)
	for range 50 {
		deliveries, err := courier.Collect()
		must(b.t, err)
		for i := range deliveries {
			cursor, err := courier.Deliver(&deliveries[i])
			must(b.t, err)
			courier.Confirm(cursor)
			must(b.t, (&pipeline.Sequencer{Caller: b, Shard: cursor.Destination}).Run(math.MaxInt64))
		}
	}
}

func (b *busy) take() []byte {
	var out bytes.Buffer
	must(b.t, Take(b.t.Context(), b, &out))
	return out.Bytes()
}

func open(t *testing.T, data []byte) (*File, error) {
	path := filepath.Join(t.TempDir(), "backup")
	must(t, os.WriteFile(path, data, 0o600))
	file, err := Open(t.Context(), path)
	if err == nil {
		t.Cleanup(func() { _ = file.Close() }) // the test's context has closed it
	}
	return file, err
}

// restoredClaims restores a backup, empties its outboxes, and reads the ledgers.
func restoredClaims(t *testing.T, data []byte) [members + 1]int64 {
	file, err := open(t, data)
	must(t, err)
	restored := newBusy(t, 0)
	restored.last.AtMs *= 2
	restored.stateMachines = restoredMachines(t, file)
	return restored.claims()
}

// claims empties the outboxes, and reads the ledgers.
func (b *busy) claims() (claims [members + 1]int64) {
	for _, shard := range layout.TorrentGroups() {
		b.deliver(shard)
	}
	return b.claimsAsTheyAre()
}

func (b *busy) claimsAsTheyAre() (claims [members + 1]int64) {
	for member := model.MemberID(1); member <= members; member++ {
		account, err := ledger.GetMember.Call(b, layout.MemberGroup(member), &member)
		must(b.t, err)
		claims[member] = account.Claimed
	}
	return claims
}

func TestRestoreNeitherLosesNorRepeats(t *testing.T) {
	for seed := range uint64(10) {
		b := newBusy(t, seed)
		if got := restoredClaims(t, b.take()); got != b.copied {
			t.Errorf("seed %d: the ledgers hold\n%v, and the torrent shards had counted\n%v", seed, got, b.copied)
		}
		b = newBusy(t, seed)
		b.ignoreHolds = true
		if restoredClaims(t, b.take()) == b.copied {
			t.Errorf("seed %d: nothing was lost without the hold, so this test cannot see a loss", seed)
		}
	}
}

func TestLapsedHoldFailsTheBackup(t *testing.T) {
	b := newBusy(t, 1)
	b.beforeState = func(fsm.Group) error {
		// Holds count only served time, which a gap between entries is not.
		for range holdMs / 1000 {
			b.mu.Lock()
			b.last.AtMs += 1000
			b.mu.Unlock()
			b.announce(1, 0)
		}
		return nil
	}
	if err := Take(t.Context(), b, io.Discard); !errors.Is(err, fsm.ErrUnavailable) {
		t.Fatalf("got %v", err)
	}
}

func TestNoChangeToABackupGoesUnseen(t *testing.T) {
	b := newBusy(t, 1)
	whole := b.take()
	random, refused := rand.New(rand.NewPCG(1, 1)), 0
	for i := range 300 {
		data := slices.Clone(whole)
		if at := random.IntN(len(data)); i%5 == 0 {
			data = data[:at]
		} else {
			data[at] ^= 1 << random.IntN(8)
		}
		file, err := open(t, data)
		if err == nil {
			_, err = file.Verify(func(fsm.Group) {})
		}
		if err != nil {
			refused++
		} else if restoredClaims(t, data) != b.copied { // zip has fields that mean nothing, such as dates
			t.Fatalf("change %d passed, and restores other totals", i)
		}
	}
	if refused == 0 {
		t.Fatal("no change was refused")
	}
}

// hollow sends what it is given in place of each history.
type hollow struct {
	*busy
	history func(io.Writer) error
}

func (h hollow) History(_ fsm.Group, _ uint64, w io.Writer) error { return h.history(w) }

func TestVerifyRefusesAHistoryThatRestoreWould(t *testing.T) {
	packed := func(records ...[]byte) func(io.Writer) error {
		return func(w io.Writer) error {
			return disk.Pack(w, func(w io.Writer) (err error) {
				for _, record := range records {
					err = errors.Join(err, disk.WriteRecord(w, record))
				}
				return err
			})
		}
	}
	for name, history := range map[string]func(io.Writer) error{
		"no bytes":           func(io.Writer) error { return nil },
		"no closing record":  packed(),
		"a malformed page":   packed([]byte("page"), nil),
		"more after the end": packed(nil, nil),
	} {
		var out bytes.Buffer
		must(t, Take(t.Context(), hollow{newBusy(t, 1), history}, &out))
		file, err := open(t, out.Bytes())
		must(t, err)
		if _, err := file.Verify(func(fsm.Group) {}); err == nil {
			t.Errorf("a history with %s was found sound", name)
		}
	}
}

func TestRestoreNeedsANewClusterOfTheSameShape(t *testing.T) {
	identity := func() *pki.Identity {
		authority, err := pki.NewAuthority()
		must(t, err)
		id, err := authority.Issue(1)
		must(t, err)
		return id
	}
	config := cluster.Config{DataDir: t.TempDir(), Identity: identity(), Peers: []roster.Node{{ID: 1, Addr: "127.0.0.1:1"}}, Layout: layout}
	b := newBusy(t, 1)
	b.epoch = config.Identity.Cluster()
	file, err := open(t, b.take())
	must(t, err)
	refuses := func(want string) {
		t.Helper()
		if err := file.Restore(config); err == nil || !strings.Contains(err.Error(), want) {
			t.Fatalf("got %v, want %q", err, want)
		}
	}
	refuses("needs new ones")
	config.Identity, config.Layout.MemberShards = identity(), 3
	refuses("a multiple of 2 member shards")
	config.Layout = layout
	must(t, file.Restore(config))
	refuses("already holds")
}

func TestDownloadStartsAgainAndLeavesOnlyAWholeFile(t *testing.T) {
	b, failures := newBusy(t, 1), 0
	b.beforeState = func(group fsm.Group) error {
		if group == layout.TorrentGroups()[2] && failures < 17 { // more than the holds that a shard takes
			failures++
			return errors.New("a failure that is not tried again")
		}
		return nil
	}
	server := httptest.NewServer(Handler(b, slog.New(slog.DiscardHandler), func() {}))
	defer server.Close()
	api, err := client.New(slices.Repeat([]string{server.URL}, 18), "token")
	must(t, err)
	defer api.Close()
	path, unsound := filepath.Join(t.TempDir(), "backup"), errors.New("unsound")
	if err := Download(t.Context(), api, path, func(string) error { return unsound }); !errors.Is(err, unsound) {
		t.Fatalf("got %v", err)
	}
	failures = 0
	must(t, Download(t.Context(), api, path, func(string) error { return nil }))
	if err := Download(t.Context(), api, path, nil); !errors.Is(err, fs.ErrExist) {
		t.Fatalf("a second download gave %v", err)
	}
	data, err := os.ReadFile(path)
	must(t, err)
	info, _ := os.Stat(path)
	if left, _ := os.ReadDir(filepath.Dir(path)); len(left) != 1 || info.Mode().Perm() != 0o600 || restoredClaims(t, data) != b.copied {
		t.Fatalf("the download left %v, with mode %v", left, info.Mode())
	}
}

func TestAFileThatAppearsMeanwhileIsNotReplaced(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	err := Create(path, func(*os.File) error { return nil }, func(string) error { return os.WriteFile(path, []byte("the other"), 0o600) })
	if kept, _ := os.ReadFile(path); !errors.Is(err, fs.ErrExist) || string(kept) != "the other" {
		t.Fatalf("the name holds %q after %v", kept, err)
	}
}

func TestADownloadThatBreaksOffAfterItsTimeForRetriesStartsAgain(t *testing.T) {
	var requests atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if requests.Add(1) == 1 {
			w.Header().Set("Content-Length", "100")
		}
		_, _ = io.WriteString(w, "backup")
	}))
	defer server.Close()
	api, err := client.New([]string{server.URL}, "token")
	must(t, err)
	defer api.Close()
	api.RetryTimeout = 0
	must(t, Download(t.Context(), api, filepath.Join(t.TempDir(), "backup"), func(string) error { return nil }))
}
