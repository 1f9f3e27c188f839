package workload

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/blackbox/client"
	"github.com/lanternhold/lanternhold/blackbox/record"
)

const (
	// There is one subject for so many announces a second of the load, and at least subjectsMin.
	ratePerSubject, subjectsMin = 1000, 2
	accessPause                 = 100 * time.Millisecond
	// blockedFor outlasts the 4 s in which a ban must reach every node.
	blockedFor, freeFor = 5 * time.Second, 2 * time.Second
	// impossibleBytes is more than any line sends in a window, which makes a member suspect.
	impossibleBytes = 1 << 50
)

// subject is a member whom staff ban and pardon, and the site disables and enables, again and again.
type subject struct {
	*Workload
	member, torrent int32
	claimed         int64
	// previous is the last decision, which is sent once more after the next.
	previous client.Call
}

func (w *Workload) moderate(load context.Context) {
	var subjects sync.WaitGroup
	for range max(subjectsMin, w.AnnouncesPerSec/ratePerSubject) {
		s := &subject{Workload: w, member: w.lastMember.Add(1), torrent: w.lastTorrent.Add(1)}
		subjects.Go(func() {
			if w.importLines(torrentLine(memberLine(nil, s.member), s.torrent)) {
				s.run(load)
			}
		})
	}
	subjects.Wait()
}

func (s *subject) run(load context.Context) {
	var clients sync.WaitGroup
	defer clients.Wait()
	deciding, done := context.WithCancel(s.ctx)
	defer done()
	idle := client.Announce{Member: s.member, Torrent: s.torrent, Peer: s.lastPeer.Add(1), Port: seederPort}
	for node := range s.Nodes {
		clients.Go(func() { every(deciding, accessPause, func() { s.tryAccess(node, idle) }) })
	}

	ban, pardon := s.write("/ban", `{"reason":"impossible speed","on_judgment":true}`), s.write("/pardon", `{"reason":"appeal"}`)
	disable, enable := s.write("", `{"disabled":true}`), s.write("", `{"disabled":false}`)
	// The first ban is seen through however short the load is, so that the checks have cases.
	for until := s.ctx; until.Err() == nil && s.claimTooMuch(); until = load {
		for !s.isSuspect() {
			if !sleep(until, s.record.Window/verdictPolls) || until == load && s.Site == nil && !s.blockAndFree(load, disable, enable) {
				return
			}
		}
		if !s.blockAndFree(until, ban, pardon) {
			return
		}
	}
}

// write is a POST to an action on the member, or without an action a change of the member.
func (s *subject) write(action, body string) client.Call {
	call := client.Call{Token: s.Token, Path: fmt.Sprint("/v1/members/", s.member, action), Body: []byte(body)}
	if action == "" {
		call.Method = http.MethodPatch
	}
	return call
}

func (s *subject) claimTooMuch() bool {
	a, ok := s.start(s.member, s.torrent, seederPort+1, 0)
	if ok {
		a.Event, a.Uploaded = "stopped", impossibleBytes
		_, ok = s.announce(a)
		s.claimed += impossibleBytes
	}
	return ok
}

// isSuspect also records the standing, once the last claim has its verdict.
func (s *subject) isSuspect() bool {
	now := s.standing(s.member)
	if now.Claimed == s.claimed && now.Pending == 0 {
		s.speeders.Add(record.Speeder{At: record.Now(), Member: s.member, Standing: now.Standing})
	}
	return now.Standing == "suspect"
}

type standing struct {
	Standing, Referral string
	Claimed, Pending   int64
}

func (w *Workload) standing(member int32) (s standing) {
	w.call(client.Call{Token: w.Token, Path: fmt.Sprint("/v1/members/", member), Reply: &s})
	return s
}

func (s *subject) blockAndFree(until context.Context, block, free client.Call) bool {
	if !s.decide(block, true) {
		return false
	}
	sleep(until, blockedFor)
	return s.decide(free, false) && sleep(until, freeFor)
}

// decide insists on a decision under a new key, from two clients at once. It then sends the
// opposite one before it again under that one's key, as a late attempt would arrive.
func (s *subject) decide(call client.Call, blocks bool) bool {
	call.Key = rand.Text()
	from := record.Now()
	var twin sync.WaitGroup
	defer twin.Wait()
	twin.Go(func() { s.call(call) })
	attempt, ok := s.call(call)
	if !ok {
		return false
	}
	s.decisions.Add(record.Decision{Span: record.Span{From: from, To: attempt.To}, Member: s.member, Blocks: blocks, InHistory: call.Method == ""})
	if s.previous.Key != "" {
		s.call(s.previous)
	}
	s.previous = call
	return true
}

func (s *subject) tryAccess(node int, a client.Announce) {
	if refused, attempt := s.client.TryAccess(node, a); attempt.Outcome == record.Served {
		s.accesses.Add(record.Access{Span: attempt.Span, Member: s.member, Node: attempt.Node, Refused: refused})
	}
}
