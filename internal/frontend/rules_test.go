package frontend

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func decree[T any, P codec.Pointer[T]](f *fixture, action directory.Action[T, P], change T) {
	f.Helper()
	if err := action.Do(f.fakeCluster, directory.Act{}, &change); err != nil {
		f.Fatal(err)
	}
	if err := f.Barrier(fsm.Directory); err != nil {
		f.Fatal(err)
	}
}

func with(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(announce) }

func TestOtherTrackersPathsAreServed(t *testing.T) {
	f := start(t)
	for _, path := range []string{
		"/announce.php?passkey=" + passkey + "&", "/tracker/announce?passkey=" + passkey + "&",
		"/a/b/" + passkey + "/announce?", "/a/announce/" + passkey + "?", "/" + passkey + "/announce.php?",
	} {
		f.expect(path+"info_hash="+hashA+peer, 200, "8:intervali")
		f.expect(strings.Replace(path, "announce", "scrape", 1)+"info_hash="+hashA, 200, "d5:filesd20:")
	}
	f.expect("/announce.php?passkey=short&info_hash="+hashA+peer, 200, "passkey: ")
}

func TestOnlyPortsThatClientsUseAreListed(t *testing.T) {
	f, asker := start(t), with(passkey, otherKey, "6881", "6882")+"&compact=0"
	f.expect(with("port=6881", "port=22"), 200, "8:intervali", "warning message")
	f.expect(asker, 200, "5:peersle")
	f.expect(with("port=6881", "port=0&cryptoport=7000"), 200, "8:intervali")
	f.expect(asker, 200, "4:porti7000e")
}

func TestABrowserIsRefused(t *testing.T) {
	f := start(t)
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+f.server.Addr().String()+announce, nil)
	request.Header.Set("User-Agent", "Mozilla/5.0 (X11; Linux x86_64)")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); !strings.Contains(string(body), "User-Agent: is a browser") || f.submitted.Load() > 0 {
		t.Errorf("got %q", body)
	}
}

func TestDeniedClientsAndUnapprovedTorrentsAreRefused(t *testing.T) {
	f, hash := start(t), model.InfoHash([]byte(hashA))
	decree(f, directory.ChangeRules, directory.RulesChange{Level2Rules: directory.Level2Rules{DeniedClients: &[]string{"-XL"}}})
	f.expect(with("-LT", "-XL"), 200, "deny list")
	decree(f, directory.ChangeTorrent, directory.TorrentChange{InfoHash: hash, Status: new(directory.Pending)})
	f.expect(announce, 200, "failure reason", "it is pending")
	decree(f, directory.ChangeTorrent, directory.TorrentChange{InfoHash: hash, Status: new(directory.Approved)})
	f.expect(announce, 200, "10:incompletei1e")
}

func TestDownloadsThatStartTogetherKeepToTheirSlots(t *testing.T) {
	f := start(t)
	hashOf := func(n int) string { return fmt.Sprintf("%020d", n) }
	for n := range 20 {
		f.register(hashOf(n))
	}
	decree(f, directory.ChangeMember, directory.MemberChange{ID: 1, LimitsChange: directory.LimitsChange{DownloadSlots: new(int32(3))}})
	var admitted, last atomic.Int64
	var clients sync.WaitGroup
	for n := range 20 {
		clients.Go(func() {
			if strings.Contains(f.expect(with(hashA, hashOf(n)), 200), "5:peers") {
				admitted.Add(1)
				last.Store(int64(n))
			}
		})
	}
	clients.Wait()
	if admitted.Load() != 3 {
		t.Fatalf("%d were admitted", admitted.Load())
	}
	f.expect(announce, 200, "download slots are in use")
	f.expect(with(hashA, hashOf(int(last.Load()))), 200, "5:peers")
	f.expect(with(hashA, hashOf(int(last.Load())), "left=5", "left=0"), 200, "5:peers")
	f.expect(announce, 200, "5:peers")
}

func TestATokenEndsAtTheSnatchAtLevel2(t *testing.T) {
	f := startWith(t, model.SecondLevelPolicy(1_800_000, 1_800_000))
	decree(f, directory.SetFreeleechToken, directory.FreeleechToken{Member: 1, InfoHash: model.InfoHash([]byte(hashA)), EndsAtSnatch: true})
	tokens := func() int {
		_ = f.Barrier(fsm.Directory)
		return len(f.local.TokensAfter(new(directory.FreeleechToken), 10))
	}
	f.expect(with("downloaded=0", "downloaded=9"), 200, "5:peers")
	if tokens() != 1 {
		t.Fatal("it ended early")
	}
	f.expect(with("downloaded=0&left=5", "downloaded=14&left=0"), 200, "5:peers")
	for deadline := time.Now().Add(time.Minute); tokens() > 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it has not ended")
		}
	}
}
