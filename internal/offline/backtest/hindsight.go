package backtest

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/trace"
)

// A live tracker takes a client's first request to arrive for its base. A backtest reads ahead,
// and puts a first `started` that was overtaken back in its place.

// aheadLinesMax bounds the lines that wait. In a denser log, hindsight reaches back less far.
const aheadLinesMax = 1 << 17

// hindsight holds the last lines of a trace, in order of time.
type hindsight struct {
	graceMs int64
	waiting []*trace.Line
	spare   []*trace.Line
	// firsts has every client that has been heard. The value is its first line, while that may still have overtaken its start.
	firsts map[clientID]*trace.Line
}

// clientID is a hash of a member, a torrent and an identity.
type clientID uint64

func clientOf(a *model.Announce) clientID {
	who, word := proof.IdentityOf(a), binary.LittleEndian.Uint64
	h := uint64(a.Member)
	for _, part := range [...]uint64{word(a.InfoHash[:]), word(a.InfoHash[6:]), word(a.InfoHash[12:]), word(who.PeerID[:]), word(who.PeerID[6:]), word(who.PeerID[12:]), who.Key} {
		h = model.Mix(h) + part
	}
	return clientID(model.Mix(h))
}

// withHindsight yields the same lines. Each is valid until the next.
func withHindsight(lines iter.Seq2[*trace.Line, error], graceMs int64) iter.Seq2[*trace.Line, error] {
	return func(yield func(*trace.Line, error) bool) {
		h := hindsight{graceMs: graceMs, firsts: map[clientID]*trace.Line{}}
		var failure error
		for line, err := range lines {
			if failure = err; err != nil {
				break
			}
			h.add(line)
			for len(h.waiting) > aheadLinesMax || len(h.waiting) > 0 && h.waiting[0].AtMs < line.AtMs-2*graceMs {
				if !yield(h.next(), nil) {
					return
				}
			}
		}
		for len(h.waiting) > 0 {
			if !yield(h.next(), nil) {
				return
			}
		}
		if failure != nil {
			yield(nil, failure)
		}
	}
}

func (h *hindsight) next() *trace.Line {
	line := h.waiting[0]
	h.waiting, h.spare = h.waiting[1:], append(h.spare, line)
	if a := &line.Announce; line.Type == trace.TypeAnnounce && mayOvertakeStart(a) && h.firsts[clientOf(a)] == line {
		h.firsts[clientOf(a)] = nil
	}
	return line
}

func (h *hindsight) add(read *trace.Line) {
	if len(h.spare) == 0 {
		h.spare = append(h.spare, new(trace.Line))
	}
	line := h.spare[len(h.spare)-1]
	*line, h.spare = *read, h.spare[:len(h.spare)-1]
	at := len(h.waiting)
	if line.Type == trace.TypeAnnounce {
		a := &line.Announce
		client := clientOf(a)
		switch first, heard := h.firsts[client]; {
		case !heard && mayOvertakeStart(a):
			h.firsts[client] = line
		case !heard, first != nil && a.Event == model.EventStopped:
			h.firsts[client] = nil
		case first != nil && line.AtMs-first.AtMs <= h.graceMs && line.AtMs >= first.AtMs && begins(a, &first.Announce):
			h.firsts[client], at = nil, h.backdate(line, first)
		}
	}
	h.waiting = slices.Insert(h.waiting, at, line)
}

// mayOvertakeStart is false of a stopped, since a start after that is more likely a resume.
func mayOvertakeStart(a *model.Announce) bool {
	return a.Uploaded|a.Downloaded != 0 && a.Event != model.EventStopped && a.Seq == 0
}

// begins reports whether a is the start of the run that later is of.
func begins(a, later *model.Announce) bool {
	fromZero := a.Event == model.EventStarted && a.Uploaded|a.Downloaded == 0
	sameLaunch := a.Addr == later.Addr && a.Key == later.Key && a.PeerID == later.PeerID
	// Only a download proves that order. A seeder sends the same when it resumes and its stopped is lost.
	return fromZero && sameLaunch && a.Left > later.Left
}

// backdate gives start the earliest time at which it may have been sent, and returns its position.
// It passes no declaration, since it may need that.
func (h *hindsight) backdate(start, first *trace.Line) int {
	at, sentMs := slices.Index(h.waiting, first), start.AtMs-h.graceMs
	for at > 0 && !declares(h.waiting[at-1]) && h.waiting[at-1].AtMs > sentMs {
		at--
	}
	if start.AtMs = h.waiting[at].AtMs; at > 0 && !declares(h.waiting[at-1]) {
		start.AtMs = min(start.AtMs, max(sentMs, 1))
	}
	return at
}

func declares(line *trace.Line) bool {
	return line.Type == trace.TypeMember || line.Type == trace.TypeTorrent || line.Type == trace.TypeAddress || line.Type == trace.TypeLeftOut
}
