package simulate

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/cheat"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/trace"
)

const numWant = 50

// run is the span over which a client's counters grow from zero.
type run struct {
	id  model.PeerID
	key uint64

	// real is what it has done, and composed the same as of its last announce.
	real, composed span
	// invented and booked are the upload and download that it has made up.
	invented, booked int64
	memory           cheat.Memory
	// heard is the most that has reached the tracker.
	heard claim

	pending  model.Event // goes with the next announce
	failures int
	// timer rises with each announce, which cancels the one that was scheduled.
	timer int
}

// span is what a peer really did over some time.
type span struct {
	ms, uploaded, downloaded int64
	toWitnesses              int64 // part of uploaded
}

// claim is an announce's upload counter, with the truth about it.
type claim struct{ claimed, real, invented int64 }

// request is an announce on its way.
type request struct {
	peer     *peer
	run      *run
	timer    int
	claim    claim
	announce model.Announce
}

func (w *world) beginRun(p *peer, how beginning) {
	r := &run{key: w.random.Uint64() | 1, composed: span{ms: w.nowMs}}
	w.fill(r.id[copy(r.id[:], p.client.prefix):])
	if old := p.run; old != nil {
		if how == resumes || p.client.keepsKey {
			r.key = old.key
		}
		if how == resumes && !p.client.newIDOnResume {
			r.id = old.id
		}
	}
	p.run = r
	w.announce(p, model.EventStarted)
}

func (w *world) endRun(p *peer, how ending) {
	if how == signsOff {
		w.announce(p, model.EventStopped)
	}
	p.run.timer++
}

func (w *world) announceCompletion(p *peer) {
	if p.run.pending == model.EventNone {
		p.run.pending = model.EventCompleted
	}
	if !p.client.defersCompleted {
		w.announceIn(p, w.between(0, 2*second))
	}
}

// announceIn replaces the peer's scheduled announce.
func (w *world) announceIn(p *peer, delayMs int64) {
	r := p.run
	r.timer++
	timer := r.timer
	w.after(delayMs, func() {
		if r.timer == timer {
			w.announce(p, r.pending)
		}
	})
}

func (w *world) announce(p *peer, event model.Event) {
	if p.truth.Member == 0 {
		return
	}
	p.run.timer++
	p.run.pending = event
	w.send(w.compose(p, event))
}

func (w *world) compose(p *peer, event model.Event) *request {
	r, s := p.run, p.swarm
	r.real.ms = max(r.composed.ms, min(w.nowMs, w.endMs))
	if p.invents != nil {
		r.invented += p.invents(p, span{
			ms:       r.real.ms - r.composed.ms,
			uploaded: r.real.uploaded - r.composed.uploaded, downloaded: r.real.downloaded - r.composed.downloaded,
			toWitnesses: r.real.toWitnesses - r.composed.toWitnesses,
		})
	}
	if w.truthful {
		r.invented, r.booked = 0, 0
	}
	r.composed = r.real
	claimed := r.real.uploaded + r.invented
	if p.client.countsBlockHeads {
		claimed += r.real.uploaded / blockBytes * blockHeadBytes
	}
	req := &request{peer: p, run: r, timer: r.timer, claim: claim{claimed, r.real.uploaded, r.invented}}
	req.announce = model.Announce{
		Member: p.truth.Member, InfoHash: s.InfoHash, PeerID: r.id, Key: r.key, Addr: p.addr, Event: event,
		Uploaded: claimed, Downloaded: r.real.downloaded + r.booked, Left: s.Size - p.got + p.got%s.PieceLength,
	}
	if event != model.EventStopped {
		req.announce.NumWant = numWant
	}
	if p.edits != nil {
		p.edits(p, &req.announce)
	}
	if w.onCompose != nil {
		w.onCompose(r, &req.announce)
	}
	return req
}

// current reports whether the client still waits for this request's reply.
func (req *request) current() bool { return req.timer == req.run.timer && req.peer.running }

func (w *world) send(req *request) {
	p := req.peer
	if w.transmit(w.network.announces, func() { w.arrive(req) }) {
		return
	}
	waits := p.client.retryMs
	waitMs := waits[min(req.run.failures, len(waits)-1)]
	req.run.failures++
	if req.announce.Event != model.EventStopped {
		w.announceIn(p, waitMs)
	} else if p.client.resendsStopped {
		w.after(waitMs, func() { w.send(req) })
	}
}

func (w *world) arrive(req *request) {
	p := req.peer
	defer w.rejoin(w.branch(req.run.key, uint64(req.timer)))
	if w.lockedOut(p.member) {
		return
	}
	line := trace.Line{Type: trace.TypeAnnounce, AtMs: w.nowMs, Announce: req.announce}
	if p.addr6.IsValid() {
		line.Announce.Addr, line.Announce.NumWant = p.addr6, 0
		w.record(&line)
		line.Announce = req.announce
	}
	reply := w.record(&line)
	w.count(req)
	if !req.current() {
		return
	}
	if req.run.pending == req.announce.Event {
		req.run.pending = model.EventNone
	}
	req.run.failures = 0
	waitMs := reply.IntervalSec * second
	if w.network.impatienceMs > 0 && !p.complete() {
		waitMs = min(waitMs, w.between(w.network.impatienceMs/2, w.network.impatienceMs*3/2))
	}
	w.announceIn(p, waitMs)
	w.hear(p, &reply)
}

// count keeps the truth about the claims that reached the tracker.
func (w *world) count(req *request) {
	m, heard := req.peer.member, req.run.heard
	if req.claim.claimed <= heard.claimed {
		return
	}
	req.run.heard = req.claim
	m.truth.ClaimedUploaded += req.claim.claimed - heard.claimed
	m.truth.TrueUploaded += req.claim.real - heard.real
	if w.onClaim != nil {
		w.onClaim(&Claim{m.truth.Member, req.peer.swarm.InfoHash, w.nowMs, req.claim.claimed - heard.claimed, req.claim.real - heard.real, req.peer.firstSeeder})
	}
	const swarmsNoted = 10
	if req.claim.invented == heard.invented || len(m.liedIn) == swarmsNoted || slices.Contains(m.liedIn, req.peer.swarm) {
		return
	}
	switch m.liedIn = append(m.liedIn, req.peer.swarm); len(m.liedIn) {
	case 1:
		m.truth.FirstLieAtMs = w.nowMs
	case swarmsNoted:
		m.truth.TenthSwarmAtMs = w.nowMs
	}
}

// hear acts on a reply. Every client has IPv4, so the IPv6 list adds nobody.
func (w *world) hear(p *peer, reply *model.AnnounceReply) {
	p.shownLeechers, p.shownWitnesses, p.shownSeeders = reply.Leechers, 0, reply.Seeders
	for compact := range slices.Chunk(reply.Peers4, 6) {
		addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte(compact)), binary.BigEndian.Uint16(compact[4:]))
		if witnessRange.Contains(addr.Addr()) {
			p.shownWitnesses++
		}
		if len(p.links) < linksWanted {
			w.dial(p, addr)
		}
	}
	if p.hears != nil {
		p.hears(p)
	}
}
