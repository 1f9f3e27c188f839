package frontend

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

func TestAFloodOfRefusalsIsThreeWrites(t *testing.T) {
	f := start(t)
	unregistered := strings.Replace(announce, hashA, hashB, 1)
	for range 20 {
		f.expect("/scrape/"+passkey+"?info_hash="+hashA, 200, "files")
	}
	if n := f.usesNoted.Load(); n != 1 {
		t.Errorf("%d writes for one address", n)
	}
	var flood sync.WaitGroup
	for port := range 100 {
		flood.Go(func() { f.expect(strings.Replace(unregistered, "6881", fmt.Sprint(port), 1), 200, "unregistered") })
		flood.Go(func() { f.expect(strings.Replace(unregistered, "0123", "ffff", 1), 200, "this passkey is not valid") })
	}
	flood.Wait()
	if n := f.usesNoted.Load(); n != 3 {
		t.Errorf("%d writes for 100 ports", n)
	}
}

func TestARefusalIsFinalOnlyOnceItsEndpointIsCommitted(t *testing.T) {
	f := start(t)
	unregistered := strings.Replace(announce, hashA, hashB, 1)
	f.shardsDown.Store(true)
	f.expectTryAgain(unregistered)
	f.shardsDown.Store(false)
	f.expect(unregistered, 200, "unregistered")
	if n := f.usesNoted.Load(); n != 2 {
		t.Errorf("%d attempts to write", n)
	}
}

func TestAnEndpointIsRecordedAgainEachDay(t *testing.T) {
	f, began, results := start(t), time.Now(), make(chan error, 1)
	for hour := range 72 {
		f.server.passkeyUses.record(passkeyUse{
			PasskeyUse: torrent.PasskeyUse{Member: 1, Endpoint: outbox.Endpoint{Address: 1}},
			via:        fsm.NewGroup(fsm.KindTorrent, 0), done: func(err error) { results <- err },
		}, began.Add(time.Duration(hour)*time.Hour))
		if err := <-results; err != nil {
			t.Fatal(err)
		}
	}
	if n := f.usesNoted.Load(); n != 3 {
		t.Errorf("%d writes in three days", n)
	}
}
