package audit

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

const (
	// A serving audit takes whole pieces, and at least this much. In an idle swarm that is ten
	// times what an honest client can have in flight (measured). In a busy one it shows the rate.
	idleTakeBytes = 2 << 20
	busyTakeBytes = 4 << 20

	// coveragePercent of a fresh swarm's leechers are witnesses. Each takes watchPieces, but at
	// most one part in watchShareOneIn of the torrent unless staff have sent it.
	coveragePercent = 1
	watchPieces     = 128
	watchShareOneIn = 4
	watchIntervals  = 2

	// randomPercent of the budget goes, evenly over time, to members drawn at random.
	randomPercent = 5
)

// job is an assignment of whole pieces, before its witness is chosen.
type job struct {
	kind      model.AuditKind
	purpose   purpose
	infoHash  model.InfoHash
	member    model.MemberID
	endpoints []netip.AddrPort
	shown     []netip.Addr // the member's torrent.Candidate.Shown
	untilMs   int64
	takeBytes int64 // positive
	// stakeBytes is the credit that the job may decide.
	stakeBytes int64
}

// wholePieces rounds bytes up to whole pieces of a torrent.
func wholePieces(t *directory.Torrent, bytes int64) int64 {
	return min(t.Size, model.Scale(t.PieceLength, max(0, bytes-1)/t.PieceLength+1, 1))
}

// callMsMin is measured: Transmission sends no piece within 5 s of learning a port, does within 22, and calls each machine only once.
const callMsMin = 25_000

// auditJob has the witness there for the member's next announce, so that one which cannot be dialled
// learns of it. It is gone before the announce after that, unless such a member needs longer to call.
func (r *round) auditJob(kind model.AuditKind, why purpose, c *torrent.Candidate, bytes int64) job {
	afterMs := r.policy.IntervalMs / 2
	if c.Trials.Unreached() {
		afterMs = max(afterMs, callMsMin)
	}
	return job{
		kind: kind, purpose: why, infoHash: c.InfoHash, member: c.Member, endpoints: c.Addrs, shown: c.Shown(),
		takeBytes: wholePieces(r.torrents[c.InfoHash], bytes),
		untilMs:   max(r.nowMs, c.HeardAtMs+r.policy.LongestIntervalMs()) + afterMs,
	}
}

func (r *round) servingJob(why purpose, c *torrent.Candidate) job {
	if c.Contested {
		return r.auditJob(model.AuditServing, why, c, busyTakeBytes)
	}
	return r.auditJob(model.AuditServing, why, c, idleTakeBytes)
}

func (r *round) proposeServing(t *target, c *torrent.Candidate) {
	var j job
	switch {
	case t.ordered:
		j = r.servingJob(byOrder, c)
	case t.Held > 0:
		j = r.servingJob(forHeldBytes, c)
		j.stakeBytes = t.Held / (1 + c.Audits.Idle + c.Audits.Busy)
	default:
		j = r.servingJob(forRoutine, c)
		j.stakeBytes = c.Uploaded
	}
	r.jobs = append(r.jobs, j)
}

// proposeOthers proposes the jobs that no target calls for.
func (r *round) proposeOthers() {
	for i := range r.free {
		if c := &r.free[i]; r.holdsPiece(c) {
			j := r.auditJob(model.AuditPossession, forPossession, c, 1)
			j.stakeBytes = r.torrents[c.InfoHash].Size
			r.jobs = append(r.jobs, j)
		}
	}
	share := paced{model.Scale(r.bytes(), randomPercent, 100*roundsPerBudget)}
	shuffle(r.Random, r.drawn)
	for i := range r.drawn {
		c := &r.drawn[i]
		if c.Audited || !r.wantsServing(c, false) {
			continue
		}
		j := r.servingJob(atRandom, c)
		if allowed := share.spend(j.takeBytes, r); allowed {
			r.jobs = append(r.jobs, j)
		}
	}
	for i := range r.crowds {
		r.proposeWatches(&r.crowds[i])
	}
}

// proposeWatches sends a witness after every hundredth leecher. The count starts
// at a place that follows from the hash, so small swarms get their share too.
func (r *round) proposeWatches(crowd *torrent.Crowd) {
	t := r.torrents[crowd.InfoHash]
	if t == nil {
		return
	}
	j := job{kind: model.AuditWatch, infoHash: t.InfoHash, untilMs: r.nowMs + watchIntervals*r.policy.IntervalMs}
	shareBytes := min(t.Size, model.Scale(t.PieceLength, watchPieces, 1))
	if i := slices.IndexFunc(r.orders, func(o directory.Order) bool { return o.Member == 0 && o.InfoHash == t.InfoHash }); i >= 0 {
		// Each ordered watcher takes its share once. One that leaves with less, as before the
		// release, is replaced for the rest.
		leftBytes := model.Scale(shareBytes, r.orders[i].Witnesses, 1) - crowd.TakenBytes
		for wanted := r.orders[i].Witnesses - crowd.Watchers; wanted > 0 && leftBytes >= wholePieces(t, 1); wanted-- {
			j.purpose, j.takeBytes = byOrder, min(shareBytes, leftBytes)
			r.jobs, leftBytes = append(r.jobs, j), leftBytes-j.takeBytes
		}
		return
	}
	j.purpose, j.takeBytes = forCoverage, min(shareBytes, wholePieces(t, t.Size/watchShareOneIn))
	start := int64(model.Mix(binary.LittleEndian.Uint64(crowd.InfoHash[:])) % 100)
	for range (start+crowd.Leechers*coveragePercent)/100 - crowd.Watches {
		r.jobs = append(r.jobs, j)
	}
}

// assign gives a job to a random witness, and reports whether it found one.
func (r *round) assign(j *job) bool {
	audited := witnessInSwarm{infoHash: j.infoHash, member: j.member}
	if j.member != 0 && r.assigned[audited] {
		return false
	}
	h, endpoint, ok := r.chooseWitness(j)
	if !ok {
		return false
	}
	r.assigned[audited] = true
	r.assigned[witnessInSwarm{infoHash: j.infoHash, host: h.ID, witness: endpoint.Name}] = true
	a := r.newAssignment(j.kind, j.infoHash, j.member, h, endpoint)
	a.ToMs, a.TakeBytes = j.untilMs, j.takeBytes
	h.sessions++
	h.reservedBytes, r.spentBytes = model.Add(h.reservedBytes, a.TakeBytes), model.Add(r.spentBytes, a.TakeBytes)
	r.assignments = append(r.assignments, a)
	return true
}

func shuffle[T any](random *rand.Rand, items []T) {
	random.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
}
