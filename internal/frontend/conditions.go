package frontend

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

const (
	// slotWaitMax is how long a new download may take to find out whether it has a slot. Then it is
	// told to try again. It outlasts an election, and with slotHeldMax stays within torrent.ReservationMs.
	slotWaitMax = 4 * time.Second
	// slotHeldMax is how long its announce then has to get a place in the log.
	slotHeldMax = 3 * time.Second
	// recountEvery is how often it counts again while an earlier start may take the last slot.
	recountEvery = 20 * time.Millisecond
	turns        = 4096
)

var errNoSlot = errors.New("all of this account's download slots are in use")

// slotTurns has a member's new downloads counted one after another on this node, so that only one
// for each node waits among the reservations. Members share a turn by their ids' remainder.
type slotTurns []chan struct{}

func newSlotTurns() slotTurns {
	t := make(slotTurns, turns)
	for i := range t {
		t[i] = make(chan struct{}, 1)
	}
	return t
}

// take returns nil if the turn does not come in time.
func (t slotTurns) take(member model.MemberID, deadline time.Time) (end func()) {
	turn := t[member%turns]
	select {
	case turn <- struct{}{}:
		return sync.OnceFunc(func() { <-turn })
	case <-time.After(time.Until(deadline)):
		return nil
	}
}

// slotSearch is one announce's attempt at a download slot.
type slotSearch struct {
	*Server
	request  torrent.LeechingRequest
	deadline time.Time
	endTurn  func()               // or nil
	reserved *torrent.Reservation // or nil
}

// submitWithinSlots submits a leecher's announce, as a refused one if it would begin a download too many.
func (r *request) submitWithinSlots(group fsm.Group) {
	search := &slotSearch{
		Server: r.server, request: torrent.LeechingRequest{Member: r.announce.Member, InfoHash: r.announce.InfoHash},
		deadline: time.Now().Add(min(slotWaitMax, time.Until(r.lastCallBy()))),
	}
	err := search.find(group, r.conditions)
	if errors.Is(err, errNoSlot) {
		// Only a copy of the directory that is newer than the request may refuse it.
		search.end(true)
		slots := r.conditions.DownloadSlots
		if search.confirmDirectory() != nil || r.authorize() != nil {
			err = fsm.ErrUnavailable
		} else if r.conditions.DownloadSlots != slots {
			err = search.find(group, r.conditions)
		}
	}
	if err != nil {
		search.end(true)
	}
	switch {
	case errors.Is(err, errNoSlot):
		r.announce.CountOnly, r.denial = true, errNoSlot
	case err != nil:
		r.acknowledge(nil, fsm.ErrUnavailable)
		return
	case search.endTurn != nil && time.Until(r.expiresAt) > slotHeldMax:
		r.expiresAt = time.Now().Add(slotHeldMax)
	}
	r.submit(group, func(answer []byte, err error) {
		search.end(err == nil)
		r.acknowledge(answer, err)
	})
}

// find returns nil if the torrent has a slot or may take one, errNoSlot if all are in use, and another
// error if that cannot be told. A shard that is silent may have downloads.
func (s *slotSearch) find(group fsm.Group, conditions directory.Conditions) error {
	slots := int64(conditions.DownloadSlots)
	switch slots {
	case directory.Unlimited:
		return nil
	case 0:
		return errNoSlot
	}
	if own, err := s.leeching(group); err != nil || own.Already {
		return err
	}
	if s.endTurn = s.slotTurns.take(s.request.Member, s.deadline); s.endTurn == nil {
		return fsm.ErrUnavailable
	}
	// The first count needs no reservation, so a client that keeps being refused makes none.
	var queued torrent.Queued
	for {
		all, err := fsm.Steady(s.layout, func() (torrent.Leeching, error) { return s.count(conditions) })
		switch {
		case err != nil || all.Already:
			return err
		case all.Torrents >= slots:
			return errNoSlot
		case !conditions.ReservesSlots, s.reserved != nil && all.Torrents+queued.Ahead < slots:
			return s.expect(conditions)
		case s.reserved != nil:
			time.Sleep(recountEvery)
		}
		s.reserved = cmp.Or(s.reserved, &torrent.Reservation{Member: s.request.Member, ID: rand.Uint64()})
		queue, reservation := s.queue(), s.reserved
		answers, err := askAll(s.deadline, []fsm.Group{queue}, func(queue fsm.Group) (torrent.Queued, error) {
			return torrent.ReserveSlot.Call(s.cluster, queue, reservation)
		})
		if err != nil {
			return err
		}
		queued = answers[0]
	}
}

// count asks the shards that can have the member's downloads.
func (s *slotSearch) count(conditions directory.Conditions) (torrent.Leeching, error) {
	shards := s.layout.TorrentGroups()
	if conditions.LocatesDownloads {
		member := torrent.LimitedMember{Member: s.request.Member, Since: s.directory.LimitedSince(s.request.Member)}
		without, err := askAll(s.deadline, []fsm.Group{s.queue()}, func(home fsm.Group) (torrent.Groups, error) {
			return torrent.ShardsWithoutDownloads.Call(s.cluster, home, &member)
		})
		if err != nil {
			return torrent.Leeching{}, err
		}
		shards = slices.DeleteFunc(shards, func(shard fsm.Group) bool { return slices.Contains(without[0], shard) })
	}
	return s.leeching(shards...)
}

// expect has later counts include the torrent's shard.
func (s *slotSearch) expect(conditions directory.Conditions) (err error) {
	if conditions.LocatesDownloads {
		expected := torrent.Expected{Shard: s.layout.TorrentGroup(s.request.InfoHash), Members: torrent.MemberIDs{s.request.Member}}
		_, err = askAll(s.deadline, []fsm.Group{s.queue()}, func(home fsm.Group) (codec.Empty, error) {
			return torrent.ExpectDownloads.Call(s.cluster, home, &expected)
		})
	}
	return err
}

func (s *slotSearch) confirmDirectory() error {
	_, err := askAll(s.deadline, []fsm.Group{fsm.Directory}, func(group fsm.Group) (none struct{}, _ error) {
		return none, s.cluster.Barrier(group)
	})
	return err
}

// queue returns the shard that holds the member's reservations.
func (s *slotSearch) queue() fsm.Group { return torrent.Home(s.layout(), s.request.Member) }

// end gives up the turn. The reservation is left to expire unless the announce is settled, since that may yet list the peer.
func (s *slotSearch) end(settled bool) {
	if s.reserved != nil && settled {
		go s.cluster.Submit(s.queue(), torrent.ReleaseSlot.Encode(s.reserved), func([]byte, error) {})
	}
	if s.endTurn != nil {
		s.endTurn()
	}
	s.reserved, s.endTurn = nil, nil
}

// leeching adds up what the groups say.
func (s *slotSearch) leeching(groups ...fsm.Group) (sum torrent.Leeching, _ error) {
	answers, err := askAll(s.deadline, groups, func(group fsm.Group) (torrent.Leeching, error) {
		return torrent.ReadLeeching.Call(s.cluster, group, new(s.request))
	})
	for _, answer := range answers {
		sum.Torrents, sum.Already = sum.Torrents+answer.Torrents, sum.Already || answer.Already
	}
	return sum, err
}

// askAll asks the groups at once, and fails unless all answer by the deadline.
func askAll[T any](deadline time.Time, groups []fsm.Group, ask func(fsm.Group) (T, error)) (answers []T, _ error) {
	type result struct {
		answer T
		err    error
	}
	if time.Now().After(deadline) {
		return nil, fsm.ErrUnavailable
	}
	results, late := make(chan result, len(groups)), time.After(time.Until(deadline))
	for _, group := range groups {
		go func() {
			answer, err := ask(group)
			results <- result{answer, err}
		}()
	}
	for range groups {
		select {
		case next := <-results:
			if next.err != nil {
				return nil, next.err
			}
			answers = append(answers, next.answer)
		case <-late:
			return nil, fsm.ErrUnavailable
		}
	}
	return answers, nil
}

// endToken does not wait, since the peer's next announce would ask again.
func (r *request) endToken() {
	command := directory.EndTokenAtSnatch.Encode(&directory.FreeleechToken{Member: r.announce.Member, InfoHash: r.announce.InfoHash})
	go r.server.cluster.Submit(fsm.Directory, command, func([]byte, error) {})
}
