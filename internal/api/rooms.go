package api

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// A read holds its reply in memory until that is sent. So each takes a place in the room for
// replies of its size, and one that finds no place soon is told to try again.
type roomKind int

const (
	noRoom     roomKind = iota // for replies of a fixed, small size
	rowsRoom                   // up to 1 MB: a thousand rows of one member
	pagesRoom                  // up to 20 MB
	streamRoom                 // as large, and apart, so that nothing holds the site's credit up
	bulkRoom                   // a few hundred MB: a storm's peers, or its windows
	roomKinds
)

// roomWait is how long a read waits for a place.
const roomWait = 2 * time.Second

// room's places and those of its queue are both shared out, so that one token's stalled readers keep no other's out.
type room struct{ places, queue *shares }

type rooms [roomKinds]room

func newRooms() *rooms {
	all := new(rooms)
	// These are what one token can have, which is half. Those that wait for the bulk room hold a page meanwhile, so they are fewer than the pages.
	for kind, size := range map[roomKind]struct{ places, waiting int64 }{rowsRoom: {256, 2048}, pagesRoom: {24, 1024}, streamRoom: {8, 64}, bulkRoom: {2, 12}} {
		all[kind] = room{newShares(2 * size.places), newShares(2 * size.waiting)}
	}
	return all
}

// in names the room of a read that does not belong in the one for pages.
func in(kind roomKind) option { return func(s *spec) { s.room = kind } }

// defaultRoom leaves out writes, whose bodies have a bound of their own, and the witnesses' routes, which have too.
func (s *spec) defaultRoom() roomKind {
	if s.Method != http.MethodGet || s.needs == scopePublic || s.needs == ScopeWitness || s.needs == ScopeBackup {
		return noRoom
	}
	return pagesRoom
}

var errCrowded = fmt.Errorf("%w: too many large replies are being made at once", fsm.ErrUnavailable)

// stay is the places that one read holds.
type stay struct {
	rooms  *rooms
	holder string
	held   [roomKinds]atomic.Pointer[func()] // what gives each back
}

// enter takes a place in a room, unless the read has one. Any of the read's goroutines may call it.
func (s *stay) enter(kind roomKind) error {
	r := &s.rooms[kind]
	if kind == noRoom || s.held[kind].Load() != nil {
		return nil
	}
	leaveQueue := r.queue.tryTake(s.holder, 1)
	if leaveQueue == nil {
		return errCrowded
	}
	defer leaveQueue()
	waiting, cancel := context.WithTimeout(context.Background(), roomWait)
	defer cancel()
	release := r.places.take(waiting, s.holder, 1)
	if release == nil {
		return errCrowded
	}
	if !s.held[kind].CompareAndSwap(nil, &release) {
		release()
	}
	return nil
}

func (s *stay) leave() {
	for kind := range s.held {
		if release := s.held[kind].Swap(nil); release != nil {
			(*release)()
		}
	}
}
