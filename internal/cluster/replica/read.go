package replica

import (
	"bytes"
	"slices"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// A leader refuses reads while this many batches, or bytes of them, are unanswered.
const (
	readsMax     = 4096
	readBytesMax = 32 << 20
)

// read is something that may be done only once a majority has confirmed, after
// it was asked for, that this replica still leads.
type read struct {
	caller caller
	index  uint64 // the commit index at that time
	serve  func(index uint64)
}

// reads runs one round of ReadIndex at a time. All that arrive meanwhile share the next.
type reads struct {
	waiting, confirming, confirmed []read
	count, bytes                   int
	// sent is the highest round that a heartbeat has carried.
	sent uint64
	// asker is the node that the first of confirming came from.
	asker roster.NodeID
}

// queueRead takes a batch of queries or barriers, if there is room.
func (r *replica) queueRead(c caller, in *request) bool {
	reads, h := &r.lead.reads, r.host
	if in.Kind == Barrier {
		return reads.add(c, func(index uint64) { h.respond(c, response{Outcome: served, Index: index}) })
	}
	if reads.count >= readsMax || reads.bytes > readBytesMax {
		return false
	}
	queries := packed(bytes.Clone(in.Body))
	taken := reads.add(c, func(uint64) {
		r.answer(queries, func(replies packed) {
			reads.count--
			reads.bytes -= len(queries)
			h.counters[queriesServed] += uint64(c.count)
			h.respond(c, response{Outcome: served, Replies: replies})
		})
	})
	if taken {
		reads.count++
		reads.bytes += len(queries)
	}
	return taken
}

// answer runs a batch of queries. If some are long, those are finished off the
// group's Executor, and the batch waits for them.
func (r *replica) answer(queries packed, done func(replies packed)) {
	h, name := r.host, r.group.name
	var replies packed
	var unfinished []func() []byte // from the first long query on
	r.execute(func(m fsm.StateMachine) {
		for query := range queries.items() {
			var finish func() []byte
			reply := h.guardQuery(name, func() []byte {
				finish = fsm.BeginQuery(m, query)
				if finish != nil {
					return nil
				}
				return m.Query(query)
			})
			switch {
			case finish != nil:
				unfinished = append(unfinished, finish)
			case unfinished != nil:
				unfinished = append(unfinished, func() []byte { return reply })
			default:
				replies = replies.add(reply)
			}
		}
	}, func() {
		if unfinished == nil {
			done(replies)
			return
		}
		h.env.Executor.RunAside(func() {
			for _, finish := range unfinished {
				replies = replies.add(h.guardQuery(name, finish))
			}
		}, func() { done(replies) })
	})
}

func (s *reads) add(c caller, serve func(index uint64)) bool {
	if len(s.waiting)+len(s.confirmed) >= readsMax {
		return false
	}
	s.waiting = append(s.waiting, read{caller: c, serve: serve})
	return true
}

func (h *Host) confirmReads() {
	for _, g := range h.groups {
		r := g.replica
		if r == nil || r.lead == nil || len(r.lead.reads.waiting) == 0 || len(r.lead.reads.confirming) > 0 {
			continue
		}
		// A new leader's commit index may be stale until it commits an entry of its
		// own. Raft waits for that too, except in a group with one voter.
		if r.handed.Term == r.state.Term {
			r.lead.reads.confirming, r.lead.reads.waiting = r.lead.reads.waiting, nil
			skip := learnerHeartbeats
			if r.lead.reads.asker = r.lead.reads.confirming[0].caller.node; r.askerCanConfirm() {
				skip = bystanderHeartbeats
			}
			r.node.ReadIndex(nil)
			r.drainSkipping(skip)
		}
	}
}

// askerCanConfirm reports whether one near node asked for all of a round's reads, and makes a majority with
// this one. They wait for that node in any case. If it fails, the next regular heartbeat asks all voters.
func (r *replica) askerCanConfirm() bool {
	h, reads, members := r.host, &r.lead.reads, &r.handed.Members
	if reads.asker == 0 || reads.asker == h.config.Self || !h.peer(reads.asker).beat.near {
		return false
	}
	report := h.reportOf(reads.asker, r.group)
	twoSuffice := len(members.Voters) <= 3 && !members.joint()
	votes := report.Trust == Current && members.votes(report.ID)
	return twoSuffice && votes && !slices.ContainsFunc(reads.confirming, func(other read) bool { return other.caller.node != reads.asker })
}

func (r *replica) readsConfirmed(index uint64) {
	if r.lead == nil {
		return
	}
	reads := &r.lead.reads
	for _, read := range reads.confirming {
		read.index = index
		reads.confirmed = append(reads.confirmed, read)
	}
	reads.confirming = nil
	r.serveConfirmedReads()
}

// serveConfirmedReads starts the reads whose entries the Executor already has.
// It keeps order, so they see those entries applied.
func (r *replica) serveConfirmedReads() {
	if r.lead == nil {
		return
	}
	r.lead.reads.confirmed = slices.DeleteFunc(r.lead.reads.confirmed, func(read read) bool {
		if read.index > r.handed.Index {
			return false
		}
		read.serve(read.index)
		return true
	})
}
