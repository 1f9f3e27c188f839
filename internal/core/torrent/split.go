package torrent

import (
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// Split is fsm.Split. It waits for any backup that holds the outbox, whose list of shards must stay whole.
//
// The new shard begins as a copy of this one, and is encoded like any snapshot. So a swarm moves with all that
// it holds, and every other field is in both halves unless divide says otherwise. The command's work grows with the shard.
var Split = fsm.Command(fsm.SplitCode, (*Shard).split).Since(model.Level4)

// Half is the snapshot of a shard that was split off.
type Half []byte

// Code implements codec.Value, for a value that ends its message.
func (h *Half) Code(c *codec.Coder) {
	if c.Decoding() {
		*h = make(Half, len(c.Buffer()))
	}
	codec.Fixed(c, *h)
}

// LastSplit implements fsm.Splitter.
func (s *Shard) LastSplit() int { return s.layout.Splits }

func (s *Shard) split(_ fsm.Stamp, request *fsm.Split) (Half, error) {
	if next := s.layout.NextSplit(s.group); request.Number != next {
		return nil, fsm.Refuse(fsm.Conflict, "the next split of %v is number %d", s.group, next)
	}
	if slices.ContainsFunc(s.leases, s.isInForce) {
		return nil, fsm.Refuse(fsm.Conflict, "a backup is copying %v", s.group)
	}
	s.keepQuota()
	s.layout = s.layout.AfterSplits(request.Number)
	_, group := s.layout.Sides(request.Number)
	child := s.divide(group)
	snapshot := child.Snapshot(make([]byte, 0, child.swarmBytes()))
	for sw := range child.unpackedSwarms() {
		s.discard(sw)
	}
	s.indexSwarms()
	return snapshot, nil
}

// swarmBytes estimates, generously, what the swarms take in a snapshot. Growing its buffer would cost more than filling it.
func (s *swarmStore) swarmBytes() int {
	const stride = 64
	heads, records := codec.Encoder(nil), 0
	heads.SetLevel(uint8(s.policy.FeatureLevel()))
	for i, r := range s.sweepQueue.all() {
		if !r.unpacked {
			records += int(r.records)
			continue
		}
		sw := s.unpacked[r.hash]
		if records += len(sw.peers); i%stride == 0 && len(sw.peers) < stride {
			sw.codeHead(&heads)
		}
	}
	return (stride*len(heads.Buffer()) + records*recordBytesUsual) * 5 / 4
}

// divide returns the new shard. That shares memory with s, and serves only to be encoded.
func (s *Shard) divide(group fsm.Group) *Shard {
	child := new(*s)
	child.group = group
	child.outbox, child.leases = s.outbox.Split(child.group), nil
	child.history = window.History{BeganAtMs: s.clock.NowMs}
	child.parentsAnnounces, child.traffic = s.announces, traffic{fadedAtMs: s.traffic.fadedAtMs} // readers add these up
	child.reservations, child.slotCensus = nil, nil                                              // only founding shards are homes
	child.shortages.refused, child.listBudgets = maps.Clone(s.shortages.refused), maps.Clone(s.listBudgets)
	if s.policy.Follows(model.EndedRecordsCountOnce) {
		child.retired.Inherit()
	}
	s.keepOwn()
	child.keepOwn()
	return child
}

// keepOwn drops what belongs to other shards' torrents. It changes nothing in place, since the other half shares that.
func (s *Shard) keepOwn() {
	ownsSubject := func(key subject) bool { return s.owns(key.hash) }
	s.sweepQueue = s.sweepQueue.only(s.owns)
	s.judged = keptItems(s.judged, func(j judgment) bool { return s.owns(j.hash) })
	s.dormant, s.pastStorms = keptKeys(s.dormant, s.owns), keptKeys(s.pastStorms, s.owns)
	s.spentTokens, s.deferred = keptKeys(s.spentTokens, ownsSubject), keptKeys(s.deferred, ownsSubject)
	s.backedUpPercents, s.waits = keptKeys(s.backedUpPercents, ownsSubject), keptKeys(s.waits, ownsSubject)

	// Readers' cursors count tombstones, so each keeps its place.
	s.tombstones.kept = slices.Clone(s.tombstones.kept)
	for i := range s.tombstones.kept {
		if stone := &s.tombstones.kept[i]; !s.owns(stone.InfoHash) {
			stone.PeerState = PeerState{}
		}
	}
}

func keptItems[S ~[]T, T any](items S, keep func(T) bool) S {
	return slices.DeleteFunc(slices.Clone(items), func(item T) bool { return !keep(item) })
}

func keptKeys[M ~map[K]V, K comparable, V any](all M, keep func(K) bool) M {
	kept := maps.Clone(all)
	maps.DeleteFunc(kept, func(key K, _ V) bool { return !keep(key) })
	return kept
}

// undividedQuota says among how many shards a member's records were shared before a split. The keys of
// the cold log hide their torrents, so both halves keep all of it, and that share until it has expired.
type undividedQuota struct {
	shards int
	atMs   int64
}

// keepQuota comes before the layout changes.
func (s *Shard) keepQuota() {
	if !s.keepsUndividedQuota() {
		s.undivided.shards = s.layout.Modulus()
	}
	s.undivided.atMs = s.clock.NowMs
}

func (s *Shard) keepsUndividedQuota() bool {
	return s.undivided.shards > 0 && s.undivided.atMs >= s.clock.Ago(s.policy.HorizonMs())
}

// quotaShare returns this shard's part of SpareRecordsMax.
func (s *Shard) quotaShare() int {
	if s.keepsUndividedQuota() {
		return SpareRecordsMax / s.undivided.shards
	}
	return SpareRecordsMax / s.layout.Modulus()
}

func (s *Shard) codeSplit(c *codec.Coder) {
	splits := s.layout.Splits
	if codec.Int(c, &splits); splits < 0 || splits > fsm.ShardsMax {
		c.Fail("a shard of split %d", splits)
	} else if c.Decoding() {
		s.layout = s.layout.AfterSplits(splits)
	}
	s.outbox.CodeOrigin(c)
	codec.Int(c, &s.history.BeganAtMs)
	codec.Int(c, &s.parentsAnnounces)
	codec.Int(c, &s.undivided.shards)
	codec.Int(c, &s.undivided.atMs)
}
