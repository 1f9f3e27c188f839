package admit

import (
	"hash/maphash"
	"sync/atomic"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// buckets is how many counters each kind of key is hashed into. Keys that
// collide share a fate, so the hash is seeded and members cannot choose that.
const buckets = 4096

const (
	// slowAfter is the mean wait, beyond what distance explains, above which the pool shrinks.
	slowAfter = 80 * time.Millisecond
	// An announce takes one round trip to its leader and one from there to a majority.
	tripsPerAnnounce = 2
	// distanceMax is a trip halfway round the world. A longer one is a queue.
	distanceMax = 300 * time.Millisecond
	// An announce waits for the sync that is under way, and then for its own. slowAfter covers those of up to
	// usualSync, and with longer ones than syncMax it would hardly be answered in time.
	syncsPerAnnounce   = 2
	usualSync, syncMax = 20 * time.Millisecond, 1500 * time.Millisecond
	// shrinkMax bounds the shrinking, so that a slow cluster still gets its peak through.
	shrinkMax = 6
)

// Failover mode, counted in calls of Adapt.
const (
	// silentAfter is how long a shard must have kept requests and answered none.
	silentAfter = 2
	// timeoutPerSilence is earned by each call that finds a silent shard. A node that
	// is up to three quarters busy works off a backlog in three times as long as it grew.
	timeoutPerSilence = 3
	// timeoutMax bounds how long an overload can pass for such a backlog.
	timeoutMax = 30
)

const (
	// failoverShare is the multiple of the free places that one torrent may hold in the patient room.
	failoverShare = 16
	// One in failoverReserve of that room's places is kept for final events.
	failoverReserve = 32
)

// Gate counts the requests in flight. It is safe for concurrent use; racing
// callers can pass a threshold by one request each.
type Gate struct {
	capacityMax, failoverCapacity int32

	capacity atomic.Int32
	timeout  atomic.Int32 // the gate is in failover mode while any is left
	seed     maphash.Seed
	// The waits since the last Adapt.
	waits, waited atomic.Int64
	travel        atomic.Int64 // how much of a wait is due to distance
	syncs         atomic.Int64 // and how much to slow disks
	starved       atomic.Bool
	// behind is whether the last acknowledgements that Adapt saw were slow. A starved
	// node sends them in bursts, and the silence between two is no lost leader.
	behind bool
	yield  yield

	// The rooms are counted apart, so that those who are still in the patient one when
	// timeout ends, as behind a stuck shard, do not shut everyone out of the usual one.
	usual, failover pool
	// unanswered is how many calls of Adapt have found requests on a shard since one last left.
	unanswered [buckets]atomic.Int32
}

type pool struct {
	total                     atomic.Int32
	shards, torrents, members [buckets]atomic.Int32
}

// NewGate returns a gate that admits up to capacity requests at once, or up to
// failoverCapacity, if that is more, around a shard's silence.
func NewGate(capacity, failoverCapacity int) *Gate {
	g := &Gate{capacityMax: int32(capacity), failoverCapacity: int32(max(capacity, failoverCapacity)), seed: maphash.MakeSeed()}
	g.capacity.Store(g.capacityMax)
	return g
}

// Observe notes how long an acknowledged request waited.
func (g *Gate) Observe(wait time.Duration) {
	g.waits.Add(1)
	g.waited.Add(int64(wait))
}

// SetDistance tells the gate the round trip to the farthest node, so that it does not
// take the time that announces spend travelling for overload.
func (g *Gate) SetDistance(roundTrip time.Duration) {
	g.travel.Store(tripsPerAnnounce * int64(min(roundTrip, distanceMax)))
}

// SetSyncTime does the same for slow disks. Those take a larger batch in the same time, so shedding would gain nothing.
func (g *Gate) SetSyncTime(took time.Duration) {
	g.syncs.Store(syncsPerAnnounce * int64(min(max(0, took-usualSync), syncMax)))
}

// SetStarved tells the gate whether this node's cores are full. Silence is then no sign of health. Otherwise it
// may be an uneven route, behind which a small pool would shed for nothing.
func (g *Gate) SetStarved(starved bool) { g.starved.Store(starved) }

// Adapt resizes the pool. One goroutine calls it about ten times a second, so it
// takes half a second of slow replies to reach the smallest size. Between distant nodes it takes
// longer in proportion, since each step shows its effect only after an announce's travel.
func (g *Gate) Adapt() {
	capacity, timeout := g.capacity.Load(), g.timeout.Load()
	waits := g.waits.Swap(0)
	g.yield.adapt(waits)
	allowed := int64(slowAfter) + g.travel.Load() + g.syncs.Load()
	slow := g.waited.Swap(0) > waits*allowed
	if waits > 0 {
		g.behind = slow
	}
	switch silent := g.findSilence(); {
	case silent && !g.behind && capacity == g.capacityMax:
		// Only a node that keeps up earns timeout, so an overload cannot prolong it.
		g.timeout.Store(min(timeout+timeoutPerSilence, timeoutMax))
	case timeout > 0:
		g.timeout.Store(timeout - 1)
	case slow:
		step := int32(int64(capacity/3) * int64(slowAfter) / allowed)
		g.capacity.Store(max(capacity-step, g.capacityMax/shrinkMax))
	case waits == 0 && g.behind && g.starved.Load(): // The lull between two bursts of late replies.
	default:
		g.capacity.Store(min(capacity+capacity/4+1, g.capacityMax))
	}
}

// findSilence reports whether any shard is silent. One that fails its requests is not.
func (g *Gate) findSilence() (found bool) {
	for shard := range buckets {
		if g.usual.shards[shard].Load()+g.failover.shards[shard].Load() > 0 {
			found = g.unanswered[shard].Add(1) > silentAfter || found
		} else if g.unanswered[shard].Load() > 0 {
			g.unanswered[shard].Store(0)
		}
	}
	return found
}

// Ticket is an admitted request's place.
type Ticket struct {
	pool                   *pool
	shard, torrent, member uint16
}

// IsFinal reports whether an event is shed last, since most clients never resend it.
func IsFinal(event model.Event) bool {
	return event == model.EventStopped || event == model.EventCompleted
}

// Enter admits an announce, or reports that it must be shed. The caller hands an
// admitted one's ticket to Leave.
func (g *Gate) Enter(shard fsm.Group, a *model.Announce) (Ticket, bool) {
	open, free, finalFree, share := g.openPool(shard.Index()%buckets, a.Event == model.EventStarted)
	t := Ticket{
		pool:    open,
		shard:   uint16(shard.Index() % buckets),
		torrent: uint16(maphash.Comparable(g.seed, a.InfoHash) % buckets),
		member:  uint16(maphash.Comparable(g.seed, a.Member) % buckets),
	}
	ofShard, ofTorrent, ofMember := t.pool.shards[t.shard].Load(), t.pool.torrents[t.torrent].Load(), t.pool.members[t.member].Load()
	var admitted bool
	if IsFinal(a.Event) {
		// These may use the last places and all
		// that has shrunk away, and only a member that floods them is held back.
		admitted = ofMember < finalFree
	} else {
		admitted = ofShard < 2*share*free && ofTorrent < share*free && ofMember < free/2
	}
	if admitted {
		t.add(1)
	} else {
		g.yield.wasted.Add(1)
	}
	return t, admitted
}

// openPool returns the pool that admits now, the places left there for ordinary announces
// and for final events, and the multiple of the former that one torrent may hold.
func (g *Gate) openPool(shard int, starts bool) (open *pool, free, finalFree, share int32) {
	finalFree = g.failoverCapacity - int32(g.InFlight())
	free = finalFree - g.failoverCapacity/failoverReserve
	if g.timeout.Load() > 0 {
		return &g.failover, free, finalFree, failoverShare
	}
	if g.unanswered[shard].Load() > silentAfter {
		// The node was behind when this shard fell silent. What the usual pool has given up is there for it.
		spare := g.capacityMax - g.capacityMax/shrinkMax - int32(g.InFlight())
		return &g.failover, min(free, spare), finalFree, failoverShare
	}
	total, places := g.usual.total.Load(), g.capacity.Load()/8*7
	if starts { // Some clients lose their whole run with one.
		places = min(places+places/4, g.capacityMax/16*15)
	}
	return &g.usual, min(free, places-total), min(finalFree, g.capacityMax-total), 1
}

// Leave gives a place back.
func (g *Gate) Leave(t Ticket) {
	t.add(-1)
	g.unanswered[t.shard].Store(0)
}

// Floods reports whether a member holds over a quarter of the places that are taken.
func (g *Gate) Floods(member model.MemberID) bool {
	bucket := maphash.Comparable(g.seed, member) % buckets
	return 4*int(g.usual.members[bucket].Load()+g.failover.members[bucket].Load()) > g.InFlight()
}

// InFlight returns the number of places taken.
func (g *Gate) InFlight() int { return int(g.usual.total.Load() + g.failover.total.Load()) }

func (t Ticket) add(n int32) {
	t.pool.total.Add(n)
	t.pool.shards[t.shard].Add(n)
	t.pool.torrents[t.torrent].Add(n)
	t.pool.members[t.member].Add(n)
}
