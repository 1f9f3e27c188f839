package audit

import (
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

const (
	// The chance that a closed audit has a witness. A faker that claims only when
	// shown one gives away p*ln(1/p) of evidence a trial, which is highest near 37%.
	// A client that multiplies its count gives itself away by the size of the take,
	// so for it, and for a first look, more witnesses are better.
	shownPercentFaker = 40
	shownPercent      = 70
	// enclosedSeedersMin is how many seeders a swarm needs to spare one.
	enclosedSeedersMin = 4
	// takeStepBytesMin puts the smallest take above the tolerance of a closed audit.
	takeStepBytesMin = 256 << 10
	// A closed audit draws its take from as many levels as a slow line can serve in
	// an interval. Each doubling of them doubles what a multiplied claim gives away.
	takeLevelsProbe = 4
	takeLevelsMin   = 8
	takeLevelsMax   = 32
	slowBytesPerSec = 40 << 10

	servingPieces  = 4
	watchPieces    = 128
	watchIntervals = 2

	// staysPerWitnessMax bounds the swarms that one witness is sent into at a time.
	staysPerWitnessMax = 32
)

// job is an assignment before its witness is chosen and its treatment drawn.
type job struct {
	kind         model.AuditKind
	infoHash     model.InfoHash
	member       model.MemberID
	untilMs      int64
	stepBytes    int64
	levels       int64 // the take is from one to this many steps
	shownPercent int64
	enclosed     bool
	priority     priority
	ordered      bool // by staff
}

func (j *job) expectedBytes() int64 {
	if j.kind != model.AuditClosed {
		return j.stepBytes
	}
	return model.Scale(j.stepBytes, (j.levels+1)*j.shownPercent, 2*100)
}

func pieces(t *directory.Torrent, count int64) int64 {
	return min(t.Size, model.Scale(t.PieceLength, count, 1))
}

func (r *round) watchJob(hash model.InfoHash) (job, bool) {
	t := r.torrents[hash]
	if t == nil {
		return job{}, false
	}
	return job{kind: model.AuditWatch, infoHash: hash, untilMs: r.nowMs + watchIntervals*r.policy.IntervalMs, stepBytes: pieces(t, watchPieces)}, true
}

// approach is how a member's closed audits are set up.
type approach struct {
	levelsMax, shownPercent int64
	// enclose closes fresh swarms around the member, which costs it uploads.
	enclose bool
}

// probe is a first look. A small take shows an excess as well as a large one.
var probe = approach{levelsMax: takeLevelsProbe, shownPercent: shownPercent}

// auditJob picks the audit that fits a prospect, if any does.
func (r *round) auditJob(p *torrent.Prospect, how approach) (job, bool) {
	t := r.torrents[p.InfoHash]
	if t == nil || p.Audited {
		return job{}, false
	}
	// The witness is there for the member's next announce, so that one which cannot
	// be dialled learns of it, and gone before the announce after that.
	intervalMs := r.policy.IntervalMs
	j := job{infoHash: p.InfoHash, member: p.Member, untilMs: max(r.nowMs, p.HeardAtMs+r.policy.LongestIntervalMs()) + intervalMs/2}
	j.enclosed = how.enclose && p.Complete && p.SwarmAtMs > r.freshSinceMs() && p.Matched <= p.Excessive &&
		p.Swarm.Seeders >= enclosedSeedersMin && (p.Enclosed || p.Swarm.Leechers <= window.EnclosedLeechersMax)
	switch active := p.RoseAtMs == p.HeardAtMs; {
	case j.enclosed || p.Complete && !p.Contested:
		j.kind, j.shownPercent, j.stepBytes = model.AuditClosed, how.shownPercent, pieces(t, (takeStepBytesMin-1)/t.PieceLength+1)
		j.levels = min(max(takeLevelsMin, slowBytesPerSec*intervalMs/1000/j.stepBytes), how.levelsMax, t.Size/j.stepBytes)
		if p.Contested {
			j.levels = 1 // it only keeps the enclosure up
		}
	case active && p.Uploaded > 0:
		j.kind, j.stepBytes = model.AuditServing, pieces(t, servingPieces)
	case active && p.Downloaded >= t.PieceLength:
		j.kind, j.stepBytes = model.AuditPossession, pieces(t, 1)
	default:
		return job{}, false
	}
	return j, true
}

// worker is a live witness machine and its load.
type worker struct {
	*directory.WitnessMachine
	stays         int64
	reservedBytes int64
}

// hasRoom allows a machine what its bandwidth budget can fetch in an interval.
func (w *worker) hasRoom(policy *model.Policy) bool {
	return w.stays < staysPerWitnessMax*int64(len(w.Witnesses)) &&
		(w.BytesPerSec <= 0 || w.reservedBytes < model.Scale(w.BytesPerSec, policy.IntervalMs, 1000))
}

// posting is a witness in a swarm, or with no witness a member under audit there.
type posting struct {
	infoHash model.InfoHash
	member   model.MemberID
	machine  model.MachineID
	witness  string
}

// assign gives a job to a random witness, since a conviction needs several
// machines, and only then draws its treatment.
func (r *round) assign(j *job) {
	audited := posting{infoHash: j.infoHash, member: j.member}
	w, post, ok := r.choosePost(j.infoHash)
	if !ok || len(r.assignments) == assignmentsMax || j.member != 0 && r.posted[audited] {
		return
	}
	r.posted[audited] = true
	r.posted[posting{infoHash: j.infoHash, machine: w.ID, witness: post.Name}] = true
	const idsMax = 1<<53 - 1 // what JSON readers hold exactly
	a := model.Assignment{
		ID: 1 + r.random.Uint64N(idsMax), Kind: j.kind, InfoHash: j.infoHash, Member: j.member,
		Machine: w.ID, Witness: post.Name, Addr: post.Addr, Period: model.Period{FromMs: r.nowMs, ToMs: j.untilMs},
		Enclosed: j.enclosed, Shown: true, ShownPercent: 100, TakeBytes: j.stepBytes, Seed: r.random.Uint64N(idsMax),
	}
	if j.kind == model.AuditClosed {
		a.Shown, a.ShownPercent = r.random.Int64N(100) < j.shownPercent, uint8(j.shownPercent)
		a.TakeStepBytes, a.TakeLevels, a.TakeBytes = j.stepBytes, uint8(j.levels), j.stepBytes*(1+r.random.Int64N(j.levels))
	}
	if a.Shown {
		w.stays++
		w.reservedBytes, r.spentBytes = model.Add(w.reservedBytes, a.TakeBytes), model.Add(r.spentBytes, a.TakeBytes)
	}
	r.assignments = append(r.assignments, a)
}

func (r *round) choosePost(hash model.InfoHash) (*worker, model.Post, bool) {
	firstWorker := r.random.IntN(len(r.crew))
	for i := range r.crew {
		w := r.crew[(firstWorker+i)%len(r.crew)]
		if !w.hasRoom(r.policy) {
			continue
		}
		firstPost := r.random.IntN(len(w.Witnesses))
		for k := range w.Witnesses {
			post := w.Witnesses[(firstPost+k)%len(w.Witnesses)]
			if !r.posted[posting{infoHash: hash, machine: w.ID, witness: post.Name}] {
				return w, post, true
			}
		}
	}
	return nil, model.Post{}, false
}
