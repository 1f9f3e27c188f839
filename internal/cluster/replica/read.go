package replica

import (
	"bytes"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/codec"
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
	// voter, unless zero, still had this leader's term after the read was asked for.
	voter ID
}

// votersRead is a request with its Voter.
//
// A round of heartbeats shows that a majority had no later term at some time after a read began. The asking
// node can say that of its own replica as it sends the read. Of three voters, that one and the leader are a majority.
type votersRead request

func (*votersRead) tag() tag { return tagVotersRead }

func (r *votersRead) Code(c *codec.Coder) {
	(*request)(r).Code(c)
	codec.Uint(c, &r.Voter)
}

// withVoter returns the form in which to send a request.
func (h *Host) withVoter(g *group, out *request) item {
	r, isRead := g.replica, out.Kind == Query || out.Kind == Barrier
	if !isRead || r == nil || r.trust() != Current || r.state.Term != out.Term {
		return out
	}
	out.Voter = r.state.ID
	return (*votersRead)(out)
}

// reads runs one round of ReadIndex at a time. All that arrive meanwhile share the next.
type reads struct {
	waiting, confirming, confirmed []read
	count, bytes                   int
	// sent is the highest round that a heartbeat has carried.
	sent uint64
	// partner is the one node that was asked to confirm them, or zero if all were.
	partner roster.NodeID
}

// queueRead takes a batch of queries or barriers, if there is room.
func (r *replica) queueRead(c caller, in *request) bool {
	reads, h := &r.lead.reads, r.host
	if in.Kind == Barrier {
		return reads.add(c, in.Voter, func(index uint64) { h.respond(c, response{Outcome: served, Index: index}) })
	}
	if reads.count >= readsMax || reads.bytes > readBytesMax {
		return false
	}
	queries := packed(bytes.Clone(in.Body))
	taken := reads.add(c, in.Voter, func(uint64) {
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

func (s *reads) add(c caller, voter ID, serve func(index uint64)) bool {
	if len(s.waiting)+len(s.confirmed) >= readsMax {
		return false
	}
	s.waiting = append(s.waiting, read{caller: c, serve: serve, voter: voter})
	return true
}

func (h *Host) confirmReads() {
	for _, g := range h.groups {
		// A new leader's commit index may be stale until it commits an entry of its
		// own. Raft waits for that too, except in a group with one voter.
		r := g.replica
		if r == nil || r.lead == nil || len(r.lead.reads.waiting) == 0 || r.handed.Term != r.state.Term {
			continue
		}
		reads := &r.lead.reads
		reads.waiting = slices.DeleteFunc(reads.waiting, func(read read) bool {
			confirmed := read.voter != 0 && r.majorityWith(read.voter)
			if confirmed {
				read.index = r.state.Commit
				reads.confirmed = append(reads.confirmed, read)
			}
			return confirmed
		})
		r.serveConfirmedReads()
		if len(reads.waiting) == 0 || len(reads.confirming) > 0 {
			continue
		}
		reads.confirming, reads.waiting = reads.waiting, nil
		skip := learnerHeartbeats
		if reads.partner = r.choosePartner(); reads.partner != 0 {
			skip = bystanderHeartbeats
		}
		r.node.ReadIndex(nil)
		r.drainSkipping(skip)
	}
}

func (r *replica) majorityWith(other ID) bool {
	return r.handed.Members.majority(func(id ID) bool { return id == r.state.ID || id == other })
}

// choosePartner returns a near node that can confirm a round of reads alone, which saves a busy cluster two frames.
// It is the least busy of them. If it fails, the next regular heartbeat asks all voters.
func (r *replica) choosePartner() (partner roster.NodeID) {
	h, leastBusy := r.host, math.MaxInt
	for _, p := range h.peers {
		if busy := p.nodeHeartbeat.info.Effort.BusyPercent; p.beat.near && busy < leastBusy && !h.health.Distrusted(p.id) {
			if report := h.reportOf(p.id, r.group); report.Trust == Current && r.majorityWith(report.ID) {
				partner, leastBusy = p.id, busy
			}
		}
	}
	return partner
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
