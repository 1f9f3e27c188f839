package frontend

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

const (
	// overloadLookEvery is well within the time from a window's end until it is due.
	overloadLookEvery = time.Second
	// overloadMembersMin is chosen. Refusals of fewer members between two looks excuse only their own torrents, since they may have brought those about.
	overloadMembersMin = 16
)

// overload follows this node's refusals of one shard's announces. A shard cannot see those, and would
// take the downloads that they hide for their uploaders' lies.
type overload struct {
	refused atomic.Bool  // since the last look
	spell   model.Period // the latest run of refusals
	// noting is set while a note is on its way to the shard. The last one that arrived ended at notedMs.
	noting  atomic.Bool
	notedMs atomic.Int64
}

// look returns the spell, and whether the shard has yet to be told. Refusals that are less than longMs apart are one
// spell. A shorter one hides no download, since its clients come back before their window is due.
func (o *overload) look(refused bool, nowMs, longMs int64) (_ model.Period, due bool) {
	isDue := func() bool { return o.spell.LengthMs() >= longMs && o.notedMs.Load() < o.spell.ToMs }
	if refused {
		if nowMs-o.spell.ToMs >= longMs && !isDue() {
			o.spell.FromMs = nowMs - overloadLookEvery.Milliseconds()
		}
		o.spell.ToMs = nowMs
	}
	return o.spell, isDue()
}

// shortage is an overload of refusals for lack of memory, or of few members, with their torrents.
type shortage struct {
	overload overload
	mu       sync.Mutex
	fresh    map[torrent.Bucket]model.MemberID   // since the last look, as in a note; under mu
	unnoted  map[torrent.Bucket]torrent.Refusals // timed by the looks
	// others is the members that were refused since the last look, for another reason than memory. It is under mu.
	others []model.MemberID
}

func (s *shortage) add(hash model.InfoHash, member model.MemberID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fresh == nil {
		s.fresh = map[torrent.Bucket]model.MemberID{}
	}
	bucket := torrent.BucketOf(hash)
	if earlier, found := s.fresh[bucket]; found && earlier != member {
		member = 0
	}
	s.fresh[bucket] = member
}

// addOther is add for another reason than memory. It reports whether that has befallen too many members to be their own doing.
func (s *shortage) addOther(hash model.InfoHash, member model.MemberID) (widespread bool) {
	s.add(hash, member)
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.others) < overloadMembersMin && !slices.Contains(s.others, member) {
		s.others = append(s.others, member)
	}
	return len(s.others) == overloadMembersMin
}

// look returns what the shard has yet to be told.
func (s *shortage) look(inService bool, nowMs, longMs int64) (note torrent.Shortage, due bool) {
	s.mu.Lock()
	fresh := s.fresh
	s.fresh, s.others = nil, s.others[:0]
	s.mu.Unlock()
	if !inService {
		fresh = nil
	}
	if s.unnoted == nil {
		s.unnoted = map[torrent.Bucket]torrent.Refusals{}
	}
	for bucket, member := range fresh {
		s.unnoted[bucket] = s.unnoted[bucket].With(member, nowMs)
	}
	note.Period, due = s.overload.look(len(fresh) > 0, nowMs, longMs)
	doneMs := max(note.Period.FromMs, s.overload.notedMs.Load())
	if maps.DeleteFunc(s.unnoted, func(_ torrent.Bucket, r torrent.Refusals) bool { return r.LatestMs <= doneMs }); due {
		note.Refused = make(map[torrent.Bucket]model.MemberID, len(s.unnoted))
		for bucket, refusals := range s.unnoted {
			note.Refused[bucket] = refusals.Only
		}
	}
	return note, due
}

// noteRefusal is for an announce that was told to try again. A member must not be able to bring
// about an overload by itself, so its own flood does not count, and nor does a request that the directory refuses.
func (r *request) noteRefusal(why outcome) {
	s := r.server
	shard := s.layout.TorrentGroup(r.announce.InfoHash).Index()
	switch o := &s.overloads[shard]; {
	case why != outcomeNoMemory && o.refused.Load(), !r.known(), s.gate.Floods(r.announce.Member):
	case why == outcomeNoMemory:
		s.shortages[shard].add(r.announce.InfoHash, r.announce.Member)
	case s.shortages[shard].addOther(r.announce.InfoHash, r.announce.Member):
		o.refused.Store(true)
	}
}

func (s *Server) reportOverloads(ctx context.Context) {
	for sleep.For(ctx, overloadLookEvery) {
		policy, nowMs, ports := s.directory.Policy(), s.nowMs(), s.portStatus()
		if !policy.Follows(model.NotedOverloads) {
			continue
		}
		// A node that is not ready is out of service, so its clients go to the others.
		inService, turnsAway := s.cluster.Ready(), ports.Throttled || ports.Backlogged
		longMs := max(policy.GraceMs(), torrent.OutageGapMs)
		for _, shard := range s.layout.TorrentGroups() {
			o, short := &s.overloads[shard.Index()], &s.shortages[shard.Index()]
			refused := (o.refused.Swap(false) || turnsAway) && inService
			if spell, due := o.look(refused, nowMs, longMs); due {
				s.sendNote(shard, o, torrent.NoteOverload.Encode(&spell))
			}
			if note, due := short.look(inService, nowMs, longMs); due {
				s.sendNote(shard, &short.overload, torrent.NoteShortage.Encode(&note))
			}
		}
	}
}

// sendNote tells a shard of o's spell, unless an earlier note is on its way.
func (s *Server) sendNote(shard fsm.Group, o *overload, note []byte) {
	if toMs := o.spell.ToMs; o.noting.CompareAndSwap(false, true) {
		s.cluster.Submit(shard, note, func(_ []byte, err error) {
			if err == nil {
				o.notedMs.Store(toMs)
			}
			o.noting.Store(false)
		})
	}
}
