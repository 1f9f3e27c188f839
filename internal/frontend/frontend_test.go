package frontend

import (
	"errors"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

const (
	passkey  = "0123456789abcdef0123456789abcdef"
	otherKey = "fedcba9876543210fedcba9876543210"
	hashA    = "aaaaaaaaaaaaaaaaaaa+"
	hashB    = "bbbbbbbbbbbbbbbbbbbb"
	peer     = "&peer_id=-LT2080-000000000001&port=6881&uploaded=0&downloaded=0&left=5"
	announce = "/" + passkey + "/announce?info_hash=" + hashA + peer
)

// fakeCluster runs the real machines in memory. The node's copy of the directory
// lags behind the leader's until a barrier.
type fakeCluster struct {
	down, shardsDown atomic.Bool
	submitted        atomic.Int64 // all but uses
	usesNoted        atomic.Int64
	expiresAt        atomic.Pointer[time.Time] // of the last announce

	mu            sync.Mutex
	stateMachines map[fsm.Group]fsm.StateMachine
	local         *directory.Directory
}

func (c *fakeCluster) Propose(group fsm.Group, command []byte) ([]byte, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return append([]byte(nil), c.stateMachines[group].Apply(fsm.Stamp{AtMs: time.Now().UnixMilli()}, command, true)...), nil
}

func (c *fakeCluster) Query(group fsm.Group, query []byte) ([]byte, error) {
	if c.shardsDown.Load() {
		return nil, fsm.ErrUnavailable
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.stateMachines[group].Query(query), nil
}

func (c *fakeCluster) Submit(group fsm.Group, command []byte, done func([]byte, error)) {
	if command[0] == torrent.NotePasskeyUse.Encode(new(torrent.PasskeyUse))[0] {
		c.usesNoted.Add(1)
	} else {
		c.submitted.Add(1)
	}
	if c.shardsDown.Load() {
		done(nil, errors.Join(fsm.ErrUnavailable, errors.New("internal detail")))
		return
	}
	done(c.Propose(group, command))
}

func (c *fakeCluster) SubmitBy(group fsm.Group, command []byte, expiresAt time.Time, done func([]byte, error)) {
	c.expiresAt.Store(&expiresAt)
	c.Submit(group, command, done)
}

func (c *fakeCluster) Barrier(group fsm.Group) error {
	if c.down.Load() {
		return fsm.ErrUnavailable
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.local.Restore(c.stateMachines[group].Snapshot(nil))
}

func (c *fakeCluster) Ready() bool { return !c.down.Load() }

func (*fakeCluster) Distance() time.Duration { return 0 }

func (*fakeCluster) NearestTrip() time.Duration { return 0 }

func (*fakeCluster) SyncTime() time.Duration { return 0 }

type fixture struct {
	*testing.T
	*fakeCluster
	server   *Server
	registry *prometheus.Registry
	// delivered is the upload that has left each torrent shard.
	delivered [fsm.ShardsMax]int64
}

// start serves a directory that holds two members and torrent A.
func start(t *testing.T) *fixture { return startWith(t, model.DefaultPolicy(1_800_000, 1_800_000)) }

func startWith(t *testing.T, policy model.Policy) *fixture {
	layout := fsm.Layout{TorrentShards: 4, MemberShards: 1}
	f := &fixture{T: t, registry: prometheus.NewRegistry(), fakeCluster: &fakeCluster{
		local:         directory.New(policy, new(fsm.MemoryArchive)),
		stateMachines: map[fsm.Group]fsm.StateMachine{fsm.Directory: directory.New(policy, new(fsm.MemoryArchive))},
	}}
	for _, group := range layout.TorrentGroups() {
		f.stateMachines[group] = torrent.New(group, layout, policy, new(fsm.MemoryArchive))
	}
	f.register(hashA)
	var err error
	config := Config{Listen: "127.0.0.1:0", Layout: layout.Fixed(), Metrics: f.registry, Logger: slog.New(slog.DiscardHandler)}
	if f.server, err = Start(config, f.local, f.fakeCluster); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = f.server.Close() })
	return f
}

func (f *fixture) register(hash string) {
	err := directory.Import(f.fakeCluster, directory.Act{}, &directory.Rows{
		Members:  []directory.MemberRow{{ID: 1, Passkey: model.Passkey([]byte(passkey))}, {ID: 2, Passkey: model.Passkey([]byte(otherKey))}},
		Torrents: []directory.TorrentRow{{InfoHash: model.InfoHash([]byte(hash)), Size: 1 << 20, PieceLength: 1 << 14}},
	})
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) expect(target string, status int, parts ...string) string {
	f.Helper()
	response, err := http.Get("http://" + f.server.Addr().String() + target)
	if err != nil {
		f.Fatal(err)
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	for _, part := range parts {
		if response.StatusCode != status || !strings.Contains(string(body), part) {
			f.Fatalf("%s: got %d %q, want %d with %q", target, response.StatusCode, body, status, part)
		}
	}
	return string(body)
}

func (f *fixture) expectTryAgain(target string) {
	f.Helper()
	if body := f.expect(target, 503, "d14:failure reason", "try again8:intervali", "8:retry ini1e"); strings.Contains(body, "internal") {
		f.Fatalf("a cause leaked: %q", body)
	}
}

func TestAnnounceAndScrapeUnderBothPaths(t *testing.T) {
	f := start(t)
	f.expect(announce, 200, "10:incompletei1e8:intervali", "5:peers0:")
	second := "/announce/" + otherKey + "?info_hash=" + hashA + strings.NewReplacer("001", "002", "6881", "6882", "left=5", "left=0").Replace(peer)
	f.expect(second, 200, "d8:completei1e", "5:peers6:\x7f\x00\x00\x01\x1a\xe110:tracker id")
	f.expect(second+"&compact=0", 200, "5:peersld2:ip9:127.0.0.17:peer id20:-LT2080-0000000000014:porti6881eee10:tracker id")
	f.expect(second+"&compact=0&no_peer_id=1", 200, "5:peersld2:ip9:127.0.0.14:porti6881eee10:tracker id")
	for _, path := range []string{"/" + passkey + "/scrape", "/scrape/" + passkey} {
		f.expect(path+"?info_hash="+hashB+"&info_hash="+hashA, 200, "d5:filesd20:"+hashA+"d8:completei1e10:downloadedi0e11:downloadersi1e10:incompletei1eeee")
	}
}

func TestAReplyEndsWithItsPeersAtLevel2(t *testing.T) {
	f := startWith(t, model.SecondLevelPolicy(1_800_000, 1_800_000))
	f.expect(announce, 200, "5:peers0:e")
}

func TestRefusalsReachNoSwarm(t *testing.T) {
	f := start(t)
	// This comes first, since it waits until the node's copy of the directory knows the members.
	f.expect(strings.Replace(announce, "0123", "ffff", 1), 200, "d14:failure reason25:this passkey is not valide")
	f.expect(strings.Replace(announce, "uploaded=0", "uploaded=-1", 1), 200, "failure reason", "uploaded: ")
	f.expect("/scrape/"+strings.Repeat("f", 32)+"?info_hash="+hashA, 200, "this passkey is not valid")
	f.expect(strings.Replace(announce, hashA, hashB, 1), 200, "unregistered torrent")
	f.expect("/announce?info_hash="+hashA+peer, 200, "passkey: ")
	f.expect("/", 404, "failure reason")
	// The known passkey's address and port are all that is written.
	if n, usesNoted := f.submitted.Load(), f.usesNoted.Load(); n != 0 || usesNoted != 2 {
		t.Fatalf("%d were submitted, and %d passkeyUses", n, usesNoted)
	}
	families, _ := f.registry.Gather()
	if text := families[len(families)-1].String(); !strings.Contains(text, "malformed") || strings.Contains(text, passkey) {
		t.Fatalf("metrics: %s", text)
	}
}

func TestALaggingCopyNeverSaysNo(t *testing.T) {
	f := start(t)
	f.expect(announce, 200, "interval")
	fresh := strings.Replace(announce, hashA, hashB, 1)
	f.down.Store(true)
	f.register(hashB)
	f.expectTryAgain(fresh)
	f.expectTryAgain("/scrape/" + passkey + "?info_hash=" + hashB)
	f.expect(announce, 200, "8:intervali") // the lease still holds

	f.server.fresh.renew(time.Now().Add(-LeaseTime))
	f.expectTryAgain(announce)
	f.down.Store(false)
	f.expect(fresh, 200, "d8:complete")
}

func TestMovingInSaysTryAgain(t *testing.T) {
	f := start(t)
	if err := directory.ChangeRules.Do(f.fakeCluster, directory.Act{}, &directory.RulesChange{MovingIn: new(true)}); err != nil {
		t.Fatal(err)
	}
	f.expectTryAgain(strings.Replace(announce, hashA, hashB, 1))
	f.expectTryAgain(strings.Replace(announce, "0123", "ffff", 1))
	f.expectTryAgain("/scrape/" + passkey + "?info_hash=" + hashB)
}

func TestAnUnavailableShardSaysTryAgainAndFreesItsPlace(t *testing.T) {
	f := start(t)
	f.shardsDown.Store(true)
	f.expectTryAgain(announce)
	f.expectTryAgain("/scrape/" + passkey + "?info_hash=" + hashA)
	if held := f.server.gate.InFlight() + f.server.scrapes.InFlight(); held != 0 {
		t.Fatalf("%d places are still held", held)
	}
}

func TestAFloodingMemberIsShed(t *testing.T) {
	f := start(t)
	for admitted := true; admitted; {
		_, admitted = f.server.gate.Enter(fsm.NewGroup(fsm.KindTorrent, 0), &model.Announce{Member: 1})
	}
	f.expect(announce, 503, "busy, try again")
	f.expect(announce+"&event=stopped", 200, "d8:complete")
}

func TestRequestsOlderThanTheGraceAreDropped(t *testing.T) {
	var f freshness
	f.start(model.DefaultPolicy(12_000, 12_000)) // a grace of 2 s
	at := func(ms int) time.Time { return f.origin.Add(time.Duration(ms) * time.Millisecond) }
	tooOld := func(arrived, now time.Time) bool {
		_, expiresAt := f.lifetime(arrived)
		return now.After(expiresAt)
	}
	f.pulse(at(1500))
	f.pulse(at(3000))
	if tooOld(at(1100), at(3000)) || !tooOld(at(900), at(3000)) {
		t.Error("a slow request is judged wrongly")
	}
	if !tooOld(at(9000), at(9000)) {
		t.Error("a request read straight after a pause is let through")
	}
	f.pulse(at(9001))
	if !tooOld(at(9100), at(9100)) || tooOld(at(9400), at(9400)) {
		t.Error("the queues are not flushed once after a pause")
	}
	f.pulse(at(10500))
	if tooOld(at(10600), at(10900)) || !tooOld(at(10600), at(11100)) {
		t.Error("a pause within the grace does not count towards it")
	}
}

func TestAnAnnounceTakesItsExpiryToTheCluster(t *testing.T) {
	const grace = 5 * time.Minute
	f := start(t)
	f.expect(announce, 200, "d8:complete")
	if at := *f.expiresAt.Load(); at.Before(f.server.fresh.origin.Add(grace)) || at.After(time.Now().Add(grace)) {
		t.Errorf("it expires in %v", time.Until(at))
	}
}
