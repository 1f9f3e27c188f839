package v2

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/bymember"
)

// A piece of another torrent does not show that a member has this one. So in a storm that began at level 4,
// a surplus waits for a good piece of the storm's own torrent. Tours ask for it, and serving audits after them.
// A partial proof releases only what it vouches for.

// pieces lists, in order of member, those who have sent a witness a good piece since a storm began.
type pieces []piece

func (p *pieces) Code(c *codec.Coder) { codec.Slice(c, (*[]piece)(p)) }

// piece is a member's best proof.
type piece struct {
	bymember.Key
	// host checked it, so revoking that host voids it. It is zero for a member that has none, and is listed as pastAudits.
	host model.HostID
	// partBytes is what a partial proof proves, and is zero for a whole one.
	partBytes  int64
	pastAudits bool
}

func (p *piece) Code(c *codec.Coder) {
	p.Member.Code(c)
	codec.Uint(c, &p.host)
	codec.Int(c, &p.partBytes)
	codec.Bool(c, &p.pastAudits)
}

func (p *piece) isWhole() bool { return p != nil && p.host != 0 && p.partBytes == 0 }

// AwaitedMs returns for how long held bytes can be released by a good piece.
func AwaitedMs(policy *model.Policy) int64 {
	return awaitedAgeMax * max(policy.WindowMs, policy.IntervalMs)
}

// notePieces is the stage of that name. It comes before the open period is given the window's storm.
func (s *scorer) notePieces() {
	if s.open.storm == nil && s.in.Storm != nil && s.in.Storm.Toured {
		s.open.pieces = new(pieces)
	}
	var sent []piece
	for i := range s.in.Observations {
		if e := &s.in.Observations[i]; e.ProvesPiece() && !s.in.Policy.Revokes(e.Host) {
			sent = append(sent, piece{Key: bymember.Key{Member: e.Member}, host: e.Host, partBytes: e.PartBytes})
		}
	}
	s.open.pieces.add(sent, &s.in.Policy)
	if s.open.pieces != nil {
		s.open.pieces.notePastAudits(s.in.PastAudits)
	}
	for i := range s.closed {
		p := &s.closed[i]
		if p.storm == nil {
			p.pieces = nil // it has been merged with an ordinary period
		}
		claimants := slices.DeleteFunc(slices.Clone(sent), func(sent piece) bool { return bymember.Find(p.accounts, sent.Member) == nil })
		p.pieces.add(claimants, &s.in.Policy)
	}
}

// add does nothing to a nil list.
func (p *pieces) add(sent []piece, policy *model.Policy) {
	if p == nil {
		return
	}
	members := make([]model.MemberID, len(sent))
	for i := range sent {
		members[i] = sent[i].Member
	}
	for i := range *p {
		if old := &(*p)[i]; policy.Revokes(old.host) {
			old.host, old.partBytes = 0, 0
		}
	}
	*p = bymember.Insert(*p, members)
	for _, newer := range sent {
		if old := bymember.Find(*p, newer.Member); newer.isWhole() || !old.isWhole() && newer.partBytes >= old.partBytes {
			old.host, old.partBytes = newer.host, newer.partBytes
		}
	}
}

// vouchedFor returns how much of a member's upload its partial proof releases.
func (a *assessment) vouchedFor(e *entry) int64 {
	if a.period.pieces == nil || !e.sendsGoodData() {
		return 0
	}
	if proof := bymember.Find(*a.period.pieces, e.Member); proof != nil {
		return max(a.leavers[e.Member], model.VouchedBytes(proof.partBytes))
	}
	return 0
}

// showedData is the stage of that name. A piece of any torrent will do if the whole gap is the upload of members
// that show no sign of this one although audits have had their time. The other claims then balance.
func (s *scorer) showedData(a *assessment, e *entry) bool {
	if !e.sendsGoodData() {
		return false
	}
	if a.period.pieces == nil || bymember.Find(*a.period.pieces, e.Member).isWhole() {
		return true
	}
	return a.Age >= stormAuditedAge && a.Gap.Bytes-a.dataless <= a.Gap.Tolerance()
}

// datalessOf returns an account's unpaid bytes if its member has neither sent a good piece nor reported a download.
// Of a storm's member whose free download is unproved, it returns those that wait with that download.
func (s *scorer) datalessOf(a *assessment, e *entry) float64 {
	if a.period.storm != nil && s.lacksOwnProof(e) {
		return max(0, e.reached(a.period)-float64(max(e.drawn, s.beyondUnproved(e))))
	}
	if e.sendsGoodData() || s.downloads.Backed(e.Member) > 0 {
		return 0
	}
	return max(0, e.reached(a.period)-float64(e.drawn))
}
