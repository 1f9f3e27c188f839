package witness

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

const resendAfter = 500 * time.Millisecond

// sender delivers the spool. Each torrent shard's events go in order in a lane of their own, so that a
// shard which is away holds up no other's.
type sender struct {
	host *Host
	// layout has one shard until the cluster has said how many there are.
	layout fsm.Layout
	lanes  map[fsm.Group]*lane
	// next is the position of the first event that is in no lane.
	next uint64
	// back brings each lane back after a request, and away counts those that are on one.
	back chan *lane
	away int
}

// lane is the queue of one shard. While it is away, only its request's goroutine uses the fields from eventsMax on.
type lane struct {
	positions []uint64
	away      bool
	failing   bool

	eventsMax int
	// settled is how many events the last request has taken out of the spool.
	settled int
	failure error
}

// keepSending runs until stopping ends. It then goes on for up to flushTimeout, while the cluster takes events.
func (m *Host) keepSending(stopping context.Context) (failure error) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	defer context.AfterFunc(stopping, func() { time.AfterFunc(flushTimeout, cancel) })()
	s := &sender{host: m, back: make(chan *lane)}
	defer func() {
		cancel()
		for ; s.away > 0; s.away-- {
			<-s.back
		}
	}()
	for stop := stopping.Done(); ; {
		if err := s.sort(); err != nil {
			return err
		}
		s.dispatch(ctx, stopping, stop == nil)
		if stop == nil && s.away == 0 {
			return nil
		}
		select {
		case <-stop:
			stop = nil
			for _, l := range s.lanes {
				l.failing = false // each gets one more try
			}
		case <-m.spool.Added():
		case l := <-s.back:
			s.receive(l)
		}
	}
}

// sort puts the new events in their lanes.
func (s *sender) sort() error {
	if shards := max(1, int(s.host.torrentShards.Load())); shards != s.layout.TorrentShards && s.away == 0 {
		s.layout.TorrentShards, s.lanes, s.next = shards, map[fsm.Group]*lane{}, 0
	}
	return s.host.spool.Each(s.next, func(position uint64, line []byte) {
		var event struct {
			InfoHash model.InfoHash `json:"info_hash"`
		}
		_ = json.Unmarshal(line, &event) // the cluster refuses a line that has none, in whichever lane
		shard := s.layout.TorrentGroup(event.InfoHash)
		if isStorageLine(line) {
			shard = fsm.NewGroup(fsm.KindMember, 0)
		}
		if s.lanes[shard] == nil {
			s.lanes[shard] = &lane{eventsMax: batchEventsMax}
		}
		s.lanes[shard].positions, s.next = append(s.lanes[shard].positions, position), position+1
	})
}

// dispatch starts a request for each lane that has events and none under way.
func (s *sender) dispatch(ctx, stopping context.Context, flushing bool) {
	for _, l := range s.lanes {
		if l.away || len(l.positions) == 0 || flushing && l.failing {
			continue
		}
		l.away, s.away = true, s.away+1
		batch := l.positions[:min(len(l.positions), l.eventsMax)]
		go func() {
			if l.settled, l.failure = s.host.send(ctx, batch, &l.eventsMax); l.failure != nil {
				sleep.For(stopping, resendAfter)
			}
			s.back <- l
		}()
	}
}

func (s *sender) receive(l *lane) {
	if l.failure != nil && !l.failing && !errors.Is(l.failure, context.Canceled) {
		s.host.log.Warn("cannot deliver reports; keeping them in the spool", "problem", l.failure)
	}
	l.positions, l.failing = l.positions[l.settled:], l.failure != nil
	l.away, s.away = false, s.away-1
}
