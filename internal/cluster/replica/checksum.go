package replica

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// Replicas are compared while they run. Now and then a leader logs a checksum
// command. Each replica that applies it takes a lazy snapshot there, hashes the
// snapshot a piece at a time between later commands, and tells every node the
// result. Results for the same index must be equal. Nothing is decided by them but
// who should lead, since a majority may be wrong too, and the files are the evidence.

const (
	defaultCompareEvery = 10 * time.Minute
	// recheckDivisor shortens the wait after a difference, so that a repair shows soon.
	recheckDivisor = 10
	// shortestRecheck lets all results of one comparison go round before the next replaces them.
	shortestRecheck = 4 * nodeHeartbeatInterval
	// staleChecksumMs is the age at which a checksum command is skipped. A replica
	// that is catching up would be slowed, and the others' results are gone or going.
	staleChecksumMs = 30_000
)

// checksum is the hash of a replica's state after one entry.
type checksum struct {
	Index, Sum uint64
}

func (s *checksum) Code(c *codec.Coder) {
	codec.Uint(c, &s.Index)
	codec.Uint(c, &s.Sum)
}

// checks is one replica's part in the comparisons.
type checks struct {
	last checksum
	// loggedAt is when it last saw or proposed a checksum command.
	loggedAt time.Duration
	// hashing is set while a snapshot is open for one.
	hashing bool
}

// comparison is the outcome of the latest one in which two replicas took part.
type comparison struct {
	index    uint64
	compared int
	atMs     int64
	// differing lists the replicas that are not in a majority of equal results.
	differing []ID
}

// maybeProposeChecksum logs a checksum command if one is due.
func (r *replica) maybeProposeChecksum() {
	h := r.host
	period := h.config.CompareEvery
	if len(r.group.comparison.differing) > 0 {
		period = max(period/recheckDivisor, shortestRecheck)
	}
	if h.awake-r.checks.loggedAt < period {
		return
	}
	atMs, compared := h.trustedClock()
	if !compared && len(r.handed.Members.Voters) > 1 {
		return
	}
	entry := make([]byte, entryHeaderBytes)
	putEntryHeader(entry, h.config.Level, atMs)
	entry[0] |= checksumFlag
	if r.node.Propose(entry) == nil {
		r.checks.loggedAt = h.awake
		r.drain()
	}
}

// acceptChecksum reports whether this replica will compute the checksum that a command asks
// for. A second snapshot would make the state machine copy all that the first has not encoded yet.
func (r *replica) acceptChecksum(atMs int64) bool {
	h := r.host
	r.checks.loggedAt = h.awake
	nowMs, _ := h.trustedClock()
	if r.checks.hashing || r.snapshots.saving || nowMs-atMs > staleChecksumMs {
		return false
	}
	r.checks.hashing = true
	return true
}

// hash takes the checksum of a snapshot that was taken after the entry at index.
func (r *replica) hash(index uint64, pieces iter.Seq[[]byte]) {
	var failure error
	hash := sha256.New()
	r.host.env.Executor.Consume(r.group.name, r.worker.guardPieces(pieces, &failure), func(piece []byte) {
		hash.Write(piece)
	}, func() {
		if failure != nil {
			r.fail(failure)
			return
		}
		r.host.counters[checksumsTaken]++
		r.checks.hashing = false
		r.checks.last = checksum{Index: index, Sum: binary.BigEndian.Uint64(hash.Sum(nil))}
	})
}

// compareChecksums brings a group's comparison up to what its members last said.
func (h *Host) compareChecksums(g *group) {
	members := g.members.all()
	sums := make([]checksum, len(members))
	var newest uint64
	for i, id := range members {
		if h.reportOf(id.Node(), g).ID == id {
			sums[i] = h.nodeHeartbeatOf(id.Node()).info.Checksums[g.name]
			newest = max(newest, sums[i].Index)
		}
	}
	next, equal := comparison{index: newest, atMs: h.now.UnixMs}, map[checksum]int{}
	for _, sum := range sums {
		if sum.Index == newest {
			next.compared++
			equal[sum]++
		}
	}
	last := &g.comparison
	last.differing = slices.DeleteFunc(last.differing, func(id ID) bool { return !g.members.has(id) })
	if next.compared < 2 || newest < last.index || newest == 0 || newest == last.index && next.compared <= last.compared {
		return
	}
	for i, id := range members {
		// A replica that missed this comparison is not cleared by it.
		if took := sums[i].Index == newest; took && 2*equal[sums[i]] <= next.compared || !took && g.differs(id) {
			next.differing = append(next.differing, id)
		}
	}
	if len(next.differing) > 0 && len(last.differing) == 0 {
		h.env.Logger.Error("the replicas of a shard differ", "shard", g.name.String(), "index", newest)
	}
	*last = next
}

func (g *group) differs(id ID) bool { return slices.Contains(g.comparison.differing, id) }
