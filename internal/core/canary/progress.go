package canary

import (
	"cmp"
	"hash/crc32"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// This file adds up one member's progress over its clients and addresses, under model.ChargesByStaff.

// run follows the announces of the member's client that started last.
type run struct {
	// client stands for its peer id. It is zero if the record was placed below feature level 5.
	client uint32
	// lacked is its left when it started.
	lacked int64
	// goal is what the member will have fetched in all once that client lacks nothing, and fetched how far it has come.
	goal, fetched int64
	// earlier is what the runs before it had fetched and not reported when it started.
	earlier int64
	// overdue is what this run had fetched when staff last ordered a charge, and has not reported.
	overdue int64
	// currentAtMs is a time after which the client is proven to have made an announce.
	currentAtMs int64
}

func (r *run) Code(c *codec.Coder) {
	codec.Uint(c, &r.client)
	codec.Int(c, &r.lacked)
	codec.Int(c, &r.goal)
	codec.Int(c, &r.fetched)
	codec.Int(c, &r.earlier)
	codec.Int(c, &r.overdue)
	codec.Int(c, &r.currentAtMs)
}

func clientOf(a *model.Announce) uint32 { return crc32.ChecksumIEEE(a.PeerID[:]) | 1 }

// fetched returns the least that the member has gained, by its canaries or by its announces.
func (r *record) fetched(size int64) int64 {
	return max(r.seen(size), r.admittedUnseen(), r.run.fetched)
}

// takeReport returns how much of a download that a client reports has been charged already. A run's counter is a sum, so it
// reports that run's charged bytes before any others. It has an earlier run's only if the member would pay for more than it fetched.
func (r *record) takeReport(a *model.Announce, downloaded, size int64) int64 {
	charged := r.prepaid
	if clientOf(a) == r.run.client {
		charged = max(r.run.overdue, r.prepaid-r.run.earlier, model.Add(r.billed(), downloaded)-max(0, r.fetched(size)-r.padding))
		r.run.overdue = max(0, r.run.overdue-downloaded)
	}
	return min(charged, r.prepaid, downloaded)
}

// covers returns how much of what staff have ordered charged a further report of so many bytes accounts for.
func (r *record) covers(reported, size int64) int64 {
	unbilled := max(0, r.fetched(size)-model.Add(r.billed(), reported))
	return max(0, r.ordered-r.charged-unbilled)
}

// follow takes an announce that no later one has overtaken.
func (r *record) follow(a *model.Announce, heard Heard, size int64) {
	client, left := clientOf(a), min(a.Left, size)
	// Canaries cannot tell which of a member's clients called them, so neither's announces deny anything.
	r.restarted = r.restarted || client != r.run.client
	newClient, resumed := client != r.run.client && !heard.Repeated, client == r.run.client && a.Downloaded == 0 && r.resumes(left, heard)
	if a.Event == model.EventStarted && (newClient || resumed) {
		fetched := r.fetched(size)
		r.run.client, r.run.lacked, r.run.goal = client, left, model.Add(fetched, left)
		r.run.earlier, r.run.overdue = max(0, fetched-r.reported), 0
	}
	if client != r.run.client {
		return
	}
	r.run.fetched, r.run.currentAtMs = max(r.run.fetched, r.run.goal-left), max(r.run.currentAtMs, heard.MadeAfterMs)
}

// resumes tells a further run under one peer id from another start of the same run, as for a second URL.
func (r *record) resumes(left int64, heard Heard) bool {
	return r.stopped && !heard.Repeated || left <= r.leastLeft && left < r.run.lacked
}

// progress is how much a caller held at first, and at most.
type progress struct{ from, to int64 }

// recountLeaked sets what callers from other addresses add to the member's own.
//
// A client that moves shows each address the pieces that it gained at the others. So only two sums are sure to count
// no piece twice: the union of the addresses' progress, and the pieces that arrived during their first connections.
func (b *Book) recountLeaked(r *record) {
	atHome := r.seenAtHome(b.shape.Size)
	ranges := []progress{{r.own.shown() - atHome, r.own.shown()}}
	_, arrived := r.own.onFirst()
	for i := range b.strangers {
		if s := &b.strangers[i]; s.owner == r.member && samePair(&r.posts, &s.posts) {
			_, gained := s.calls.onFirst()
			ranges, arrived = append(ranges, progress{s.calls.shown() - s.calls.gained(), s.calls.shown()}), model.Add(arrived, gained)
		}
	}
	slices.SortFunc(ranges, func(a, b progress) int { return cmp.Compare(a.from, b.from) })
	var union, reached int64
	for _, p := range ranges {
		union, reached = union+max(0, p.to-max(p.from, reached)), max(reached, p.to)
	}
	r.leaked = max(union, arrived) - atHome
}
