package api

import (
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

type room struct {
	places     chan struct{}
	waiting    atomic.Int32
	waitingMax int32
}

type rooms [roomKinds]room

func newRooms() *rooms {
	all := new(rooms)
	// Those that wait for the bulk room hold a page meanwhile, so they are fewer than the pages.
	for kind, size := range map[roomKind]struct{ places, waiting int32 }{rowsRoom: {256, 2048}, pagesRoom: {32, 1024}, streamRoom: {8, 64}, bulkRoom: {2, 12}} {
		all[kind].places, all[kind].waitingMax = make(chan struct{}, size.places), size.waiting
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
	rooms *rooms
	held  [roomKinds]atomic.Bool
}

// enter takes a place in a room, unless the read has one. Any of the read's goroutines may call it.
func (s *stay) enter(kind roomKind) error {
	r := &s.rooms[kind]
	if kind == noRoom || s.held[kind].Load() {
		return nil
	}
	defer r.waiting.Add(-1)
	if r.waiting.Add(1) > r.waitingMax {
		return errCrowded
	}
	select {
	case r.places <- struct{}{}:
	case <-time.After(roomWait):
		return errCrowded
	}
	if s.held[kind].Swap(true) {
		<-r.places
	}
	return nil
}

func (s *stay) leave() {
	for kind := range s.held {
		if s.held[kind].Swap(false) {
			<-s.rooms[kind].places
		}
	}
}
