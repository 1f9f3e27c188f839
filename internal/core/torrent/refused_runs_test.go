package torrent_test

import (
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// refusedClient is a seeder that echoes, on a perfect network. Its member loses its access now and then,
// so that its announces are counted and get no tracker id.
type refusedClient struct {
	name, prefix string
	// repeatsStart says that it sends started until one is acknowledged, and forgetsID that it drops its tracker id at a pause.
	repeatsStart, forgetsID bool
	// newPasskeys has the member replace its passkey instead, and give the client the new URL later.
	newPasskeys bool
}

func (c refusedClient) history(random *rand.Rand) (requests []request) {
	var nowMs int64
	var refused bool
	line, url := 1, uint32(1)
	for run := range 2 + random.IntN(5) {
		var up int64
		starting := true
		for last, i := random.IntN(5), -1; i <= last; i++ {
			if len(requests) > 0 && random.IntN(4) == 0 {
				if refused = !refused; !refused && c.newPasskeys {
					line, url, starting = line+1, url+1, true
				}
			}
			if i >= 0 && random.IntN(3) > 0 {
				up += 1 + random.Int64N(1<<(20+random.IntN(10)))
			}
			q := said{0, 1, periodic, up, 0, 0}.request(c.prefix)
			if i == last {
				q.Event = model.EventStopped
			} else if starting {
				q.Event = model.EventStarted
			}
			nowMs += 1000 + random.Int64N(usualIntervalMs)
			q.atMs, q.sentAtMs, q.serial, q.line, q.URL = nowMs, nowMs-1, len(requests), line, url
			q.run, q.up, q.CountOnly, q.OldPasskey = 1+run, up, refused, refused && c.newPasskeys
			requests, starting = append(requests, q), starting && refused && c.repeatsStart
		}
		if c.forgetsID {
			line++
		}
	}
	return requests
}

func TestRefusalsCostAnEchoingClientNoBytes(t *testing.T) {
	for _, c := range []refusedClient{
		{name: "libtorrent", prefix: libtorrent, repeatsStart: true},
		{name: "libtorrent, new passkeys", prefix: libtorrent, repeatsStart: true, newPasskeys: true},
		{name: "rTorrent", prefix: "-lt0D80-"},
		{name: "rTorrent, new passkeys", prefix: "-lt0D80-", newPasskeys: true},
		{name: "aria2", prefix: "A2-1-36-", repeatsStart: true, forgetsID: true},
	} {
		for seed := range uint64(300) {
			requests := c.history(rand.New(rand.NewPCG(seed, 5)))
			if got, want := newRig(t, usualIntervalMs).play(requests, len(requests)/2), reported(requests); got != want {
				t.Errorf("%s, seed %d: counted %v, want %v", c.name, seed, got, want)
			}
		}
	}
}

// The member is disabled, its client pauses with no further bytes, and it resumes once the member is enabled.
func TestARunAfterARefusedStoppedIsCounted(t *testing.T) {
	requests := echoed(libtorrent, said{0, 1, start, 0, 0, 0}, said{1800, 1, periodic, 2, 0, 0}, said{3600, 1, periodic, 8, 0, 0}, said{3620, 1, stop, 8, 0, 0},
		said{3700, 1, start, 0, 0, 0}, said{6300, 1, periodic, 3, 0, 0}, said{8100, 1, periodic, 5, 0, 0}, said{8200, 1, stop, 5, 0, 0})
	requests[2].CountOnly, requests[3].CountOnly = true, true
	requireCount(t, 13, requests)
}
