package evidence

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// pack codes what follows the head. The scorer state comes first, where a HeadReader finds it.
func (in *Inputs) pack(c *codec.Coder, priors *PackedPriors, pause func()) {
	codec.Bytes(c, &in.ScorerState)
	b := &codec.Bits{Coder: c}
	b.Flag(&in.ReportsMissing)
	if in.Version >= 2 {
		b.Flag(&in.Audited)
		if b.Is(in.Storm != nil) {
			codec.Optional(c, &in.Storm)
		}
		codec.Few(b, &in.Missing, 0, func(m *MissingReport) { m.Code(c) })
	}
	codec.Few(b, &in.Silent, 0, func(s *Silent) { s.Code(c) })
	codec.Few(b, &in.Outages, 0, func(p *model.Period) { p.Code(c) })
	in.packObservations(b, &in.Observations)
	in.packObservations(b, &in.LaterObservations)
	codec.Few(b, &in.Trials, 0, func(t *Trial) { t.pack(b, in.Window.FromMs) })
	in.packClaims(b, &in.Claims, in.Window.FromMs, pause)
	in.packClaims(b, &in.Later, in.Window.ToMs, pause)
	in.packPriors(b, priors)
}

// HeadReader decodes the fields of encoded Inputs that say which window they are: those
// up to SealedAtMs. Of packed ones it also gives PreviousMs, and ScorerState, which points into them.
type HeadReader struct {
	Inputs
	coder codec.Coder
	// The scorer state and its length lie between these.
	stateFrom, stateTo int
}

// Read replaces the head.
func (h *HeadReader) Read(encoded []byte) error {
	c := &h.coder
	*c, h.ScorerState, h.PreviousMs = codec.Decoder(encoded), nil, 0
	h.codeHead(c)
	if h.stateFrom = len(encoded) - len(c.Buffer()); h.Policy.CompactHistory {
		codec.Borrowed(c, &h.ScorerState)
	}
	h.stateTo = len(encoded) - len(c.Buffer())
	return c.Err()
}

// Len returns how many bytes the head takes, with the scorer state.
func (h *HeadReader) Len() int { return h.stateTo }

// AppendWithoutScorerState appends the packed Inputs that it has read to dst, as if they had no carry.
func (h *HeadReader) AppendWithoutScorerState(dst, encoded []byte) []byte {
	return append(append(append(dst, encoded[:h.stateFrom]...), 0), encoded[h.stateTo:]...)
}

// Head is HeadReader.Read for one window.
func Head(encoded []byte) (Inputs, error) {
	var h HeadReader
	err := h.Read(encoded)
	return h.Inputs, err
}

// packClaims starts each claim on a byte, and codes it without regard to its
// window. A window's later claims are the next one's own, so they are then the same
// bytes twice, and compress to almost nothing.
func (in *Inputs) packClaims(b *codec.Bits, claims *[]Claim, previousMs int64, pause func()) {
	codec.Few(b, claims, 2, func(cl *Claim) {
		if pause != nil {
			pause()
		}
		b.Align()
		in.packClaim(b, cl, previousMs)
		previousMs = cl.ToMs
		b.Align()
	})
}

func (in *Inputs) packClaim(b *codec.Bits, cl *Claim, previousMs int64) {
	codec.Small(b, &cl.Member, memberOrder)
	sinceMs, lengthMs := cl.ToMs-previousMs, cl.ToMs-cl.FromMs
	codec.Amount(b, &sinceMs, in.Policy.WindowMs/32)
	b.Flag(&cl.Joined)
	if cl.Joined {
		codec.Small(b, &lengthMs, 0)
	} else {
		codec.Around(b, &lengthMs, in.Policy.IntervalMs, 18)
	}
	if b.Decoding() {
		cl.FromMs, cl.ToMs = previousMs+sinceMs-lengthMs, previousMs+sinceMs
	}
	if !codec.Guess(b, &cl.Uploaded, 0) {
		codec.Amount(b, &cl.Uploaded, usualBytes)
	}
	if b.Is(cl.Downloaded|cl.LeftBefore|cl.LeftAfter != 0) {
		PackShare(b, &cl.LeftBefore, in.Size)
		PackShare(b, &cl.LeftAfter, cl.LeftBefore)
		if fell := cl.LeftBefore - cl.LeftAfter; !codec.Guess(b, &cl.Downloaded, fell) {
			codec.Around(b, &cl.Downloaded, fell, 21)
		}
	}
	if b.Is(cl.UpPercent != 100 || cl.DownPercent != 100 || cl.Corrupt != 0 || cl.AfterReset || cl.Stopped) {
		b.Flag(&cl.AfterReset)
		b.Flag(&cl.Stopped)
		codec.Small(b, &cl.Corrupt, 0)
		for _, percent := range [...]*model.Percent{&cl.UpPercent, &cl.DownPercent} {
			if !codec.Guess(b, percent, 100) {
				codec.Small(b, percent, 0)
			}
		}
	} else if b.Decoding() {
		cl.UpPercent, cl.DownPercent = 100, 100
	}
}

// packObservations codes each observation against the one before, which is mostly of the same report.
func (in *Inputs) packObservations(b *codec.Bits, observations *[]Observation) {
	previous := Observation{Period: model.Period{FromMs: in.Window.FromMs, ToMs: in.Window.FromMs}}
	codec.Few(b, observations, 0, func(e *Observation) {
		if !codec.Guess(b, &e.Session, previous.Session) {
			codec.Small(b, &e.Session, 4)
		}
		if !codec.Guess(b, &e.Host, previous.Host) {
			codec.Small(b, &e.Host, 5)
		}
		if !codec.Guess(b, &e.Period, previous.Period) {
			if !codec.Guess(b, &e.FromMs, previous.ToMs) {
				codec.Around(b, &e.FromMs, previous.ToMs, 21)
			}
			if !codec.Guess(b, &e.ToMs, e.FromMs+previous.LengthMs()) {
				codec.Around(b, &e.ToMs, e.FromMs, 18)
			}
		}
		if !codec.Guess(b, &e.Member, 0) {
			codec.Small(b, &e.Member, memberOrder)
		}
		if !codec.Guess(b, &e.Received, 0) {
			packRound(b, &e.Received)
		}
		PackShare(b, &e.Verified, e.Received)
		codec.Small(b, &e.Failed, 0)
		PackShare(b, &e.Sent, 0)
		packTimed(b, &e.WantedMs, e.LengthMs())
		packTimed(b, &e.UnchokedMs, e.WantedMs)
		b.Flag(&e.Final)
		b.Flag(&e.Audit)
		if in.Version >= 2 && !codec.Guess(b, &e.TakeBytes, previous.TakeBytes) {
			packRound(b, &e.TakeBytes)
		}
		previous = *e
	})
}

func packTimed(b *codec.Bits, ms *int64, wholeMs int64) {
	const untimed = -1
	if !codec.Guess(b, ms, untimed) && !codec.Guess(b, ms, wholeMs) && !codec.Guess(b, ms, 0) {
		codec.Small(b, ms, 16)
	}
}

func (t *Trial) pack(b *codec.Bits, windowStartMs int64) {
	codec.Uint(b.Coder, &t.Assignment)
	if !codec.Guess(b, &t.Kind, model.AuditClosed) {
		codec.String(b.Coder, &t.Kind)
	}
	if coded := t.codeShort(b.Coder); coded {
		return
	}
	codec.Small(b, &t.Member, memberOrder)
	codec.Small(b, &t.Host, 5)
	codec.Small(b, &t.ShownPercent, 6)
	codec.Small(b, &t.TakeLevels, 2)
	packRound(b, &t.TakeStepBytes)
	packRound(b, &t.TakeBytes)
	codec.Around(b, &t.FromMs, windowStartMs, 22)
	codec.Around(b, &t.ToMs, t.FromMs, 23)
	PackShare(b, &t.Received, t.TakeBytes)
	PackShare(b, &t.Verified, t.Received)
	if !codec.Guess(b, &t.Claimed, t.Received) {
		codec.Around(b, &t.Claimed, t.Received, 14)
	}
	codec.Small(b, &t.Failed, 0)
	packTimed(b, &t.WantedMs, 0)
	packTimed(b, &t.UnchokedMs, t.WantedMs)
	b.Flag(&t.Shown)
	b.Flag(&t.Reached)
	b.Flag(&t.Disturbed)
}

// packRound codes an amount that is usually a few pieces.
func packRound(b *codec.Bits, bytes *int64) {
	const unitBytes = 256 << 10
	units, rest := *bytes/unitBytes, *bytes%unitBytes
	codec.Small(b, &units, 2)
	if !codec.Guess(b, &rest, 0) {
		codec.Int(b.Coder, &rest)
	}
	if b.Decoding() {
		*bytes = units*unitBytes + rest
	}
}

// pack relies on MemberBelief.Brief, which leaves nothing pending and rounds to quarters.
func (p *Prior) pack(b *codec.Bits, previous model.MemberID) {
	const quarter = exact.One / 4
	h := &p.MemberBelief
	rounded := h.LogSize | p.ProvenLogRate
	for i := range h.Final {
		rounded |= h.Final[i] | h.Witness[i]
	}
	paidLast := p.Convicted || p.Inflates || p.MuchHeld
	marked := paidLast || p.Unanswered
	plain := h.Pending == Likelihoods{} && p.ForgivenMs == 0 && !marked
	if !b.Is(rounded%quarter == 0 && plain) {
		p.Code(b.Coder)
		return
	}
	gap := p.Member - previous
	codec.Small(b, &gap, 13)
	final, witness, logSize, proven := h.Final, h.Witness, h.LogSize/quarter, p.ProvenLogRate/quarter
	for i := range final {
		final[i], witness[i] = final[i]/quarter, witness[i]/quarter
	}
	packEvidence(b, &witness, 3)
	codec.Around(b, &logSize, 76, 3)
	if !codec.Guess(b, &proven, 0) {
		codec.Around(b, &proven, logSize-28, 3)
	}
	proofs := p.proofs()
	if codec.Small(b, &proofs, 0); b.Decoding() {
		p.setProofs(proofs)
	}
	for _, count := range [...]*exact.Fixed{&h.GapSwarms, &h.CleanSwarms} {
		whole, part := *count/exact.One, *count%exact.One
		codec.Small(b, &whole, 0)
		codec.Small(b, &part, 0)
		if b.Decoding() {
			*count = whole*exact.One + part
		}
	}
	codec.Around(b, &h.Regular, 0, 0)
	// What changes most often comes last, so that the rest matches the previous window's.
	packEvidence(b, &final, 4)
	if b.Decoding() {
		p.Member, h.LogSize, p.ProvenLogRate = previous+gap, logSize*quarter, proven*quarter
		for i := range final {
			h.Final[i], h.Witness[i] = final[i]*quarter, witness[i]*quarter
		}
	}
}
