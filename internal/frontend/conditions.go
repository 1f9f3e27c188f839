package frontend

import (
	"errors"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

const (
	// slotsWaitMax bounds the counting of a member's downloads. A shard that has not answered by
	// then counts as having none, so that an election in one shard refuses nobody in another.
	slotsWaitMax = 300 * time.Millisecond
	// turnWaitMax is how long an announce waits for its turn before it is told to try again.
	turnWaitMax = 2 * time.Second
	turns       = 4096
)

var errNoSlot = errors.New("all of this account's download slots are in use")

// slotTurns has a member's new downloads counted one after another on this node, or all that
// start together would find the same slot free. Members share a turn by their ids' remainder.
type slotTurns []chan struct{}

func newSlotTurns() slotTurns {
	t := make(slotTurns, turns)
	for i := range t {
		t[i] = make(chan struct{}, 1)
	}
	return t
}

// take returns nil if the turn does not come in time.
func (t slotTurns) take(member model.MemberID) (end func()) {
	turn := t[member%turns]
	select {
	case turn <- struct{}{}:
		return sync.OnceFunc(func() { <-turn })
	case <-time.After(turnWaitMax):
		return nil
	}
}

// submitWithinSlots submits a leecher's announce, as a refused one if it would begin a download too many.
func (r *request) submitWithinSlots(group fsm.Group) {
	s, slots := r.server, int64(r.conditions.DownloadSlots)
	request := torrent.LeechingRequest{Member: r.announce.Member, InfoHash: r.announce.InfoHash}
	full, endTurn := slots == 0, func() {}
	if !full && !s.leeching(request, group).Already {
		endTurn = s.slotTurns.take(request.Member)
		if endTurn == nil {
			r.acknowledge(nil, fsm.ErrUnavailable)
			return
		}
		all := s.leeching(request, s.layout.TorrentGroups()...)
		full = !all.Already && all.Leechers >= slots
	}
	if full {
		r.announce.CountOnly, r.denial = true, errNoSlot
		endTurn()
	}
	// The turn lasts until the shard has the new leecher, or is plainly held up.
	heldUp := time.AfterFunc(slotsWaitMax, endTurn)
	done := func(answer []byte, err error) {
		heldUp.Stop()
		endTurn()
		r.acknowledge(answer, err)
	}
	r.submit(group, done)
}

// leeching adds up what the groups say in time.
func (s *Server) leeching(request torrent.LeechingRequest, groups ...fsm.Group) (sum torrent.Leeching) {
	answers := make(chan torrent.Leeching, len(groups))
	for _, group := range groups {
		go func() {
			answer, _ := torrent.ReadLeeching.Call(s.cluster, group, &request) // no answer is no downloads
			answers <- answer
		}()
	}
	late := time.After(slotsWaitMax)
	for range groups {
		select {
		case answer := <-answers:
			sum.Leechers, sum.Already = sum.Leechers+answer.Leechers, sum.Already || answer.Already
		case <-late:
			return sum
		}
	}
	return sum
}

// endToken does not wait, since the peer's next announce would ask again.
func (r *request) endToken() {
	command := directory.EndTokenAtSnatch.Encode(&directory.FreeleechToken{Member: r.announce.Member, InfoHash: r.announce.InfoHash})
	go r.server.cluster.Submit(fsm.Directory, command, func([]byte, error) {})
}
