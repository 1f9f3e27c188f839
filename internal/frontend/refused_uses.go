package frontend

import (
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/frontend/query"
)

const (
	// usesKept is how long a recorded use makes a repeat needless. It is derived: a
	// member's shard allows for word of an endpoint being a day behind.
	usesKept = time.Duration(model.DayMs) * time.Millisecond
	// usesWaitingMax bounds the requests that wait behind their member's write. It is chosen.
	usesWaitingMax = 4096
)

// passkeyUses records where a passkey is used by requests that no shard would otherwise hear of.
// Such a request shows that the owner is active, and so keeps a thief from convicting it.
//
// All that a member's shard needs is the latest endpoint, and whether there was another in the
// last day. So a node writes at most three times a day for a member, whatever it is sent: an
// address, a port at that address, and one endpoint that differs. A member has one write under
// way at a time, and its other requests wait for that.
type passkeyUses struct {
	cluster Cluster

	mu       sync.Mutex
	recorded map[model.MemberID]recordedUses
	forgetAt time.Time
	writing  map[model.MemberID][]passkeyUse // those that wait behind the write
	waiting  int
}

type recordedUses struct {
	latest outbox.Endpoint
	moved  bool
}

type passkeyUse struct {
	torrent.PasskeyUse
	via  fsm.Group   // any torrent shard, whose outbox carries it
	done func(error) // nil if nobody waits
}

func newPasskeyUses(cluster Cluster) *passkeyUses {
	return &passkeyUses{cluster: cluster, writing: map[model.MemberID][]passkeyUse{}}
}

// record calls done once the use, or one that makes it needless, is committed. It does not block.
func (s *passkeyUses) record(seen passkeyUse, now time.Time) {
	s.mu.Lock()
	if !now.Before(s.forgetAt) {
		s.recorded, s.forgetAt = map[model.MemberID]recordedUses{}, now.Add(usesKept)
	}
	known := s.recorded[seen.Member]
	latest, _ := known.latest.Then(seen.Endpoint)
	behind, busy := s.writing[seen.Member]
	switch {
	case known.moved || latest == known.latest:
		s.mu.Unlock()
		seen.finish(nil)
	case !busy:
		s.writing[seen.Member] = nil
		s.mu.Unlock()
		s.cluster.Submit(seen.via, torrent.NotePasskeyUse.Encode(&seen.PasskeyUse), func(reply []byte, err error) {
			if err == nil {
				_, err = torrent.NotePasskeyUse.Decode(reply)
			}
			go s.written(seen, now, err) // it may submit again
		})
	case seen.done == nil || s.waiting >= usesWaitingMax:
		s.mu.Unlock()
		seen.finish(fsm.ErrUnavailable)
	default:
		s.writing[seen.Member] = append(behind, seen)
		s.waiting++
		s.mu.Unlock()
	}
}

// written ends a write that was submitted at the given time.
func (s *passkeyUses) written(seen passkeyUse, submitted time.Time, err error) {
	s.mu.Lock()
	if err == nil && s.forgetAt.Sub(submitted) <= usesKept {
		known := s.recorded[seen.Member]
		known.latest, known.moved = known.latest.Then(seen.Endpoint)
		s.recorded[seen.Member] = known
	}
	behind := s.writing[seen.Member]
	delete(s.writing, seen.Member)
	s.waiting -= len(behind)
	s.mu.Unlock()

	seen.finish(err)
	for _, next := range behind {
		if err != nil {
			next.finish(err) // it has no time for another such wait
		} else {
			s.record(next, time.Now())
		}
	}
}

func (seen *passkeyUse) finish(err error) {
	if seen.done != nil {
		seen.done(err)
	}
}

// noteUse records where the request's passkey was used, and then calls done, unless that is nil.
// A request that was not parsed as an announce names no port.
func (r *request) noteUse(parsedAnnounce bool, done func(error)) {
	s := r.server
	seen := passkeyUse{via: s.layout.TorrentGroup(r.announce.InfoHash), done: done}
	var found bool
	seen.Member, found = s.directory.Holder(r.target.Passkey)
	switch {
	case !found:
		seen.finish(nil)
		return
	case parsedAnnounce:
		seen.Endpoint = outbox.EndpointOf(r.announce.Addr)
	default:
		seen.Endpoint = outbox.AddressOnly(r.exchange.From)
	}
	s.passkeyUses.record(seen, time.Now())
}

// onceUseIsNoted answers a parsed request only when its passkey's use is safe from a crash.
func (r *request) onceUseIsNoted(answer func()) {
	noted := make(chan error, 1)
	r.noteUse(r.target.Action == query.ActionAnnounce, func(err error) { noted <- err })
	await := func() {
		err := fsm.ErrUnavailable
		select {
		case err = <-noted:
		case <-time.After(time.Until(r.exchange.WaitingSince().Add(answerMax))):
		}
		if err != nil {
			r.tryAgain(outcomeUnavailable)
			return
		}
		answer()
	}
	if len(noted) > 0 {
		await()
	} else {
		go await()
	}
}
