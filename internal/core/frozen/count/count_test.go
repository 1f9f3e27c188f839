package count

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	intervalSec = 1800

	none    = model.EventNone
	started = model.EventStarted
	stop    = model.EventStopped
	paused  = model.EventPaused
)

var policy = model.DefaultPolicy(intervalSec*1000, intervalSec*1000)

// peer feeds announces to a Record, which it keeps encoded in between.
type peer struct {
	bytes               []byte
	heardAtMs, uploaded int64
	endpoints           []netip.AddrPort
}

type arrival struct {
	atSec int64
	model.Announce
}

func (p *peer) feed(arrivals ...arrival) *peer {
	for i := range arrivals {
		a, nowMs := &arrivals[i].Announce, 1_800_000_000_000+1000*arrivals[i].atSec
		var r Record
		r.Decode(p.bytes)
		if p.bytes == nil {
			r.Begin(a, nowMs, &policy)
		} else {
			at := Arrival{NowMs: nowMs, SinceMs: nowMs - p.heardAtMs, HorizonAtMs: nowMs - policy.HorizonMs(), Endpoints: p.endpoints, Policy: &policy}
			p.uploaded = model.Add(p.uploaded, r.Observe(a, &at).Uploaded)
		}
		p.bytes, p.heardAtMs, p.endpoints = r.Encode(), nowMs, []netip.AddrPort{a.Addr}
	}
	return p
}

func withKey(atSec int64, key uint64, event model.Event, uploaded int64) arrival {
	return arrival{atSec, model.Announce{Key: key, Event: event, Uploaded: uploaded}}
}

func from(atSec int64, host byte, event model.Event, uploaded int64) arrival {
	a := withKey(atSec, 1, event, uploaded)
	a.Addr = netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, host}), 6881)
	return a
}

func TestCases(t *testing.T) {
	const a, b, c = 1, 3, 5
	for name, test := range map[string]struct {
		want     int64
		arrivals []arrival
	}{
		"a new key opens a run at once": {130, []arrival{
			withKey(0, a, started, 0), withKey(1, a, none, 50), withKey(2, b, started, 0), withKey(3, b, none, 0), withKey(4, b, none, 80),
		}},
		"a straggler raises its own run": {140, []arrival{
			withKey(0, a, started, 0), withKey(1800, a, none, 50), withKey(2000, b, started, 0), withKey(3800, b, none, 20),
			withKey(3900, a, stop, 60), withKey(5600, b, none, 80),
		}},
		"an old key's started is a replay": {130, []arrival{
			withKey(0, a, started, 0), withKey(1800, a, none, 50), withKey(2000, b, started, 0), withKey(3800, b, none, 20),
			withKey(3900, a, started, 0), withKey(4000, b, started, 0), withKey(4500, a, none, 50), withKey(5600, b, none, 80),
		}},
		"equal totals under two keys both count": {100, []arrival{
			withKey(0, a, started, 0), withKey(1, a, stop, 50), withKey(2, b, started, 0), withKey(3, b, stop, 50),
		}},
		"a key for each address counts once": {90, []arrival{
			withKey(0, a, started, 0), withKey(0, b, started, 0), withKey(1800, a, none, 50), withKey(1801, b, none, 51),
			withKey(3600, b, none, 90), withKey(3600, a, none, 90),
		}},
		"a second key that first comes at a resume counts once": {80, []arrival{
			withKey(0, a, started, 0), withKey(1800, a, stop, 50), withKey(2400, a, started, 0), withKey(2400, b, started, 0),
			withKey(4200, a, none, 30), withKey(4200, b, none, 30),
		}},
		"a rotating key's overtaken stopped goes to the old run": {80, []arrival{
			withKey(0, a, started, 0), withKey(1800, b, none, 50), withKey(2500, c, started, 0), withKey(2500, c, stop, 60),
			withKey(4300, c, none, 20),
		}},
		"a resume that says stopped": {90, []arrival{
			withKey(0, a, started, 0), withKey(1800, a, stop, 50), withKey(2400, a, stop, 0), withKey(4200, a, none, 40),
		}},
		"a client that always says started": {90, []arrival{
			withKey(0, a, started, 0), withKey(1800, a, started, 50), withKey(2400, a, started, 0), withKey(4200, a, started, 40),
		}},
		"a partial seed whose resume was lost": {90, []arrival{
			withKey(0, a, paused, 0), withKey(1800, a, paused, 50), withKey(3600, a, paused, 30), withKey(5400, a, paused, 40),
		}},
		"a fall with no start keeps the mark": {60, []arrival{
			withKey(0, a, started, 0), withKey(1800, a, none, 50), withKey(3600, a, none, 30), withKey(5400, a, none, 40), withKey(7200, a, none, 60),
		}},
		"two machines first heard in mid-run": {3, []arrival{
			from(0, 1, none, 5), from(600, 2, none, 900), from(1800, 1, none, 6), from(2400, 2, none, 902), from(3600, 1, none, 6),
		}},
		"one that moves instead": {899, []arrival{
			from(0, 1, none, 5), from(1800, 2, none, 900), from(3600, 2, none, 904),
		}},
		"huge runs saturate": {math.MaxInt64, []arrival{
			withKey(0, a, started, 0), withKey(1, a, none, math.MaxInt64), withKey(2, b, started, 0), withKey(3, b, none, math.MaxInt64),
		}},
	} {
		if got := new(peer).feed(test.arrivals...).uploaded; got != test.want {
			t.Errorf("%s: counted %d, want %d", name, got, test.want)
		}
	}
}

// Past the bound of its history a peer's replays must still count nothing.
func TestAFloodCostsBoundedMemory(t *testing.T) {
	const announces = 40_000
	run := []arrival{withKey(0, 1, started, 0)}
	for i := int64(1); i <= announces; i++ {
		run = append(run, withKey(i, 1, none, 100_000*i))
	}
	p := new(peer).feed(run...)
	for i := 0; i < len(run); i += 500 {
		p.feed(withKey(50_000+int64(i), 1, run[i].Event, run[i].Uploaded))
	}
	if len(p.bytes) > historyBytesMax+100 || p.uploaded != 100_000*announces {
		t.Errorf("counted %d in %d bytes", p.uploaded, len(p.bytes))
	}
	p.feed(withKey(400_000, 1, none, 100_000*announces))
	if len(p.bytes) > 100 {
		t.Errorf("%d bytes are left after the horizon", len(p.bytes))
	}
}

func TestAnIdleSeederStaysSmall(t *testing.T) {
	p := new(peer).feed(withKey(0, 1, started, 0))
	for i := int64(1); i < 500; i++ {
		p.feed(withKey(intervalSec*i, uint64(2*i+1), none, 0))
		if len(p.bytes) > 40 {
			t.Fatalf("%d bytes after %d announces", len(p.bytes), i)
		}
	}
}

// A damaged snapshot must not panic a replica.
func TestAnyBytesAreARecord(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 9))
	sound := new(peer).feed(from(0, 1, none, 5), from(600, 2, none, 900), from(700, 2, started, 0), from(2500, 2, none, 7)).bytes
	for range 20_000 {
		p := peer{bytes: append([]byte{}, sound...)}
		for range 1 + random.IntN(4) {
			p.bytes[random.IntN(len(p.bytes))] = byte(random.Uint32())
		}
		p.feed(from(5000, 1, none, 6), from(500_000, 3, started, 0))
		if len(p.bytes) == 0 {
			t.Fatal("no record is left")
		}
	}
}
