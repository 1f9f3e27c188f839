package wire

import (
	"slices"
	"time"

	pp "github.com/anacrolix/torrent/peer_protocol"
)

// superSeededMax is the most pieces that a remote may show and be taken for a super-seeder. libtorrent shows two.
const superSeededMax = 4

// A remote that chokes us is reminded of our interest this often, and at most so many times on one connection.
const remindEvery, remindersMax = 250 * time.Millisecond, 120

// proof is a fetch's part in its Challenge.
type proof struct {
	// owed is set while the remote has not sent the drawn piece, and known once that piece has been drawn.
	owed, known bool
	piece       uint
	// withheld lists the other pieces that were verified meanwhile.
	withheld []uint
	// refused is set once a seeder has not served the drawn piece without showing it. It is asked again when it does show it.
	refused bool
	// reminders counts those sent, and remindAt is when the next is due. It is zero while none is needed.
	reminders int
	remindAt  time.Time
}

// followChallenge is called before a fetch decides what to request.
func (f *Fetch) followChallenge() {
	switch p := &f.proof; {
	case !p.owed:
	case f.Challenge.passedBy(f.conn.Remote()): // on another connection
		f.pass()
	default:
		p.piece, p.known = f.Challenge.draw(f.conn.Self.Torrent, f.Holding, &f.remoteState)
		if standIn, ok := f.Challenge.standIn(&f.remoteState); ok && p.known && !f.unchoked {
			p.piece = standIn
		}
	}
}

// remind repeats our interest to a remote whose choke keeps the drawn piece from us, and returns how soon to call again.
// aria2 gives its optimistic unchoke to a random peer each time that a choked one declares interest, and otherwise only twice in 30 seconds.
// The limit spares the remote's other peers, since each unchoke displaces one of them.
func (f *Fetch) remind(now time.Time) time.Duration {
	p := &f.proof
	blocked := p.owed && p.known && !f.unchoked && !f.allowedFast.Test(p.piece)
	switch {
	case !blocked || p.reminders == remindersMax:
		p.remindAt = time.Time{}
		return recheckEvery
	case p.remindAt.IsZero():
		p.remindAt = now.Add(remindEvery)
	case !now.Before(p.remindAt):
		p.reminders, p.remindAt = p.reminders+1, now.Add(remindEvery)
		f.conn.Send(pp.Message{Type: pp.Interested})
	}
	return p.remindAt.Sub(now)
}

// isHidden reports whether a piece in progress is the drawn one, of a seeder that does not show it. A lazy
// bitfield leaves pieces out, and rTorrent's initial seeding shows one at a time, but both serve them.
func (f *Fetch) isHidden(p *piece) bool { return !f.has.Test(p.index) }

// isUnanswered reports whether a piece is hidden, and none of it has come.
func (f *Fetch) isUnanswered(p *piece) bool { return f.isHidden(p) && p.missingBytes == p.sizeBytes }

// followReject gives up a hidden piece until the remote shows it. A super-seeding libtorrent rejects all but the pieces that it
// shows, and picks those among the ones that we lack. So we announce to it all but the drawn one, and those on offer last.
//
// rTorrent never rejects, and must be told no false piece, since it would stop serving that piece to others.
func (f *Fetch) followReject(p *piece) {
	if !f.isHidden(p) {
		return
	}
	f.proof.refused = true
	if f.has.Count() > superSeededMax {
		f.abandon(f.isHidden)
		return
	}
	f.abandon(everyPiece)
	for _, offered := range [...]bool{false, true} {
		for piece := range f.has.Len() {
			if f.has.Test(piece) == offered && piece != f.proof.piece {
				f.conn.Send(pp.Message{Type: pp.Have, Index: pp.Integer(piece)})
			}
		}
	}
	f.has.ClearAll()
}

// noteVerified reports a piece that has passed its hash check, or withholds it.
func (f *Fetch) noteVerified(piece uint) {
	passed, standIn := true, false
	if f.proof.owed {
		passed, standIn = f.Challenge.note(f.conn.Remote(), piece)
	}
	if standIn {
		f.Observer.Piece(piece, true)
	} else {
		f.proof.withheld = append(f.proof.withheld, piece)
	}
	if passed {
		f.pass()
		f.Needs.endShare()
	}
}

func (f *Fetch) pass() {
	for _, piece := range f.proof.withheld {
		f.Observer.Piece(piece, true)
	}
	f.proof.owed, f.proof.withheld = false, f.proof.withheld[:0]
}

// awaitsDrawn reports whether the drawn piece is owed, and has not been begun.
func (f *Fetch) awaitsDrawn() bool {
	return f.proof.owed && !(f.proof.known && slices.ContainsFunc(f.pieces, func(p *piece) bool { return p.index == f.proof.piece }))
}

// wantsDrawn reports whether the drawn piece could be begun if the remote allowed it.
func (f *Fetch) wantsDrawn() bool {
	if !f.proof.known || !f.awaitsDrawn() {
		return false
	}
	mayHave := f.has.Test(f.proof.piece) || f.Holding.seeds() && !f.proof.refused
	return mayHave && f.Progress.hasRoom(f.pieces) && f.Needs.hasRoom()
}

// owesData reports whether we ask, or would if unchoked, for a piece that the remote shows. No other wait is held against it.
func (f *Fetch) owesData() bool {
	if !f.unchoked && f.allowedFast.Any() && !f.mayTakeOthers() {
		return false // a busy libtorrent would serve those, had we not kept our quota for the drawn piece
	}
	if len(f.pieces) > 0 {
		return !slices.ContainsFunc(f.pieces, f.isUnanswered) // whose requests may fill the pipeline
	}
	return f.wantsDrawn() && f.has.Test(f.proof.piece) || f.mayTakeOthers() && f.Needs.wantsAny(f.offered())
}

// mayTakeOthers reports whether a piece other than the drawn one would leave the quota for that.
func (f *Fetch) mayTakeOthers() bool { return !f.awaitsDrawn() || f.Needs.hasSpare() }

// beginDrawn puts the drawn piece ahead of all others as soon as the remote would serve it. A slow remote may have time for only one.
func (f *Fetch) beginDrawn(now time.Time) {
	index := f.proof.piece
	mayAsk := f.wantsDrawn() && (f.unchoked || f.allowedFast.Test(index))
	if !mayAsk || !f.Challenge.settle(index) || !f.Needs.claimThis(index) {
		return
	}
	if len(f.pieces) == 0 {
		f.progressAt = now
	}
	f.pieces = slices.Insert(f.pieces, 0, newPiece(f.conn.Self.Torrent, index))
}

// claim picks another piece to begin.
func (f *Fetch) claim() (piece uint, ok bool) {
	if !f.mayTakeOthers() {
		return 0, false
	}
	offered := f.offered()
	if !f.unchoked {
		offered = offered.Intersection(f.allowedFast)
	}
	return f.Needs.claim(offered)
}
