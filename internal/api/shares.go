package api

import (
	"container/list"
	"context"
	"sync"
)

// shares divides a quantity among the holders of tokens. A holder gets more only while it has less than
// would be left, so it can have about half at most, and each further holder half of the rest.
type shares struct {
	mu      sync.Mutex
	free    int64
	held    map[string]int64
	waiting list.List // of *claimant, in the order of their coming
}

type claimant struct {
	holder  string
	amount  int64
	granted chan struct{}
}

func newShares(total int64) *shares { return &shares{free: total, held: map[string]int64{}} }

// tryTake returns nil unless the holder can have so much at once.
func (s *shares) tryTake(holder string, amount int64) (release func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.grant(holder, amount) {
		return nil
	}
	return func() { s.release(holder, amount) }
}

// take waits until the holder can have so much, and returns nil if ctx ends first.
func (s *shares) take(ctx context.Context, holder string, amount int64) (release func()) {
	release = func() { s.release(holder, amount) }
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.grant(holder, amount) {
		return release
	}
	granted := make(chan struct{})
	place := s.waiting.PushBack(&claimant{holder, amount, granted})
	s.mu.Unlock()
	select {
	case <-granted:
	case <-ctx.Done():
	}
	s.mu.Lock()
	select {
	case <-granted:
		return release
	default:
		s.waiting.Remove(place)
		return nil
	}
}

func (s *shares) grant(holder string, amount int64) bool {
	fits := s.held[holder] < s.free-amount
	if fits {
		s.free -= amount
		s.held[holder] += amount
	}
	return fits
}

func (s *shares) release(holder string, amount int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.free += amount
	if s.held[holder] -= amount; s.held[holder] == 0 {
		delete(s.held, holder)
	}
	for place := s.waiting.Front(); place != nil; {
		next := place.Next()
		if c, _ := place.Value.(*claimant); s.grant(c.holder, c.amount) {
			close(c.granted)
			s.waiting.Remove(place)
		}
		place = next
	}
}
