package ledger

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A key in the archive costs a third as much disk as a packed step, and more CPU
// than judging it. So a member's latest steps wait beside its account, in the
// shard's state, and go to the archive together, under the place of the last.
const (
	// packSteps trades disk for memory: half that many wait in the average account.
	packSteps = 8
	// A pack's format is one more than the version of the judge whose steps it packs.
	// That leaves stepVersion to mark a value of one step.
	packFormatMax = 3

	// usualHeldBytes is about the median of what a member has waiting for verdicts.
	usualHeldBytes = 64 << 20
)

// endsPack is true of a member's first step too, so that a scan of the archive
// meets every member that has a history.
func (p Position) endsPack() bool { return p.Steps()%packSteps == 1 }

// pack is a run of one member's steps. What they have in common comes first, so
// one can be added without reading the others.
type pack struct {
	// judge is the version of the first step's. Steps of another are spelled out.
	judge uint8
	// The first step's policy and window, and the totals before it.
	revision            uint64
	windowNumber        int64
	credited, forfeited int64

	torrents []model.InfoHash
	steps    []byte // each starts on a byte
}

// Code implements codec.Value. A decoded pack points into its input.
func (p *pack) Code(c *codec.Coder) {
	p.judge = codec.VersionUpTo(c, "history pack", p.judge+1, packFormatMax) - 1
	codec.Uint(c, &p.revision)
	codec.Int(c, &p.windowNumber)
	codec.Int(c, &p.forfeited)
	codec.Int(c, &p.credited)
	codec.Refill(c, &p.torrents)
	codec.Borrowed(c, &p.steps)
}

// packer is the memory in which one step after another is packed.
type packer struct {
	pack  pack
	coder codec.Coder
	bits  codec.Bits
}

// append appends to dst a pack, which may be empty, with one more step.
// periods is any of the cluster's policies, since window and interval never change.
func (k *packer) append(dst, encoded []byte, step *Step, judgeVersion uint8, before Totals, periods *model.Policy) []byte {
	p, c := &k.pack, &k.coder
	*p = pack{
		judge: judgeVersion, revision: step.PolicyRevision, windowNumber: step.Finding.WindowStartMs / periods.WindowMs,
		credited: before.Credited, forfeited: before.Forfeited, torrents: p.torrents[:0],
	}
	if len(encoded) > 0 {
		*c = codec.Decoder(encoded)
		p.Code(c)
		mustDecode(c, "a member's latest steps")
	}
	if step.Kind == StepFinding && !slices.Contains(p.torrents, step.Finding.InfoHash) {
		p.torrents = append(p.torrents, step.Finding.InfoHash)
	}
	// The steps are gathered past the end of dst, and then moved behind their header.
	*c, k.bits = codec.Encoder(append(dst, p.steps...)), codec.Bits{Coder: c}
	p.codeStep(&k.bits, step, judgeVersion, before, periods)
	p.steps = c.Buffer()[len(dst):]
	gathered := len(c.Buffer())
	p.Code(c)
	return append(c.Buffer()[:len(dst)], c.Buffer()[gathered:]...)
}

// unpack appends the steps of an archived value, or of an account's latest pack,
// whose last step is at the given place.
func unpack(steps []StoredStep, encoded []byte, member model.MemberID, last Position, periods *model.Policy) ([]StoredStep, error) {
	if len(encoded) > 0 && (encoded[0] == stepVersion || encoded[0] >= stepVersionWithRows) {
		steps = append(steps, StoredStep{Member: member, Position: last})
		return steps, codec.Decode(encoded, &steps[len(steps)-1].Step)
	}
	var p pack
	if err := codec.Decode(encoded, &p); err != nil {
		return steps, err
	}
	first, c := len(steps), codec.Decoder(p.steps)
	for before := (Totals{Credited: p.credited, Forfeited: p.forfeited}); len(c.Buffer()) > 0; {
		steps = append(steps, StoredStep{Member: member})
		step := &steps[len(steps)-1].Step
		p.codeStep(&codec.Bits{Coder: &c}, step, p.judge, before, periods)
		if step.Kind == StepFinding {
			step.Finding.Member = member
		}
		before = step.After
	}
	for i := len(steps) - 1; i >= first; i-- {
		steps[i].Position = last
		last -= steps[i].stride()
	}
	return steps, c.Err()
}

// codeStep packs a finding's step that is in line with its pack, and spells any other out.
func (p *pack) codeStep(b *codec.Bits, s *Step, judgeVersion uint8, before Totals, periods *model.Policy) {
	c := b.Coder
	plainFinding := s.Kind == StepFinding && !s.hasRows() && s.Finding.Packable() && s.Finding.WindowStartMs%periods.WindowMs == 0
	if !b.Is(plainFinding && judgeVersion == p.judge && s.After == s.totalsFrom(before, s.After.Claimed)) {
		s.Code(c)
		return
	}
	if b.Is(s.PolicyRevision != p.revision || s.Before != nil) {
		codec.Uint(c, &s.PolicyRevision)
		codec.Optional(c, &s.Before)
	} else if c.Decoding() {
		s.PolicyRevision = p.revision
	}
	p.codeWindow(b, s, periods)
	priced := p.judge >= ruling.Version2 && packVersion(b, &s.Finding)
	if s.Finding.Pack(b, periods.IntervalMs); priced {
		s.Finding.Prices.Pack(b, s.Finding.Claimed)
	}
	s.codePasskeyUse(c)
	s.Outcome.Pack(b, &s.Finding, p.judge)

	after := s.totalsFrom(before, s.After.Claimed)
	held := after.Claimed - after.Credited - after.Forfeited
	if !codec.Guess(b, &held, 0) {
		codec.Amount(b, &held, usualHeldBytes)
	}
	if c.Decoding() {
		s.After = s.totalsFrom(before, held+after.Credited+after.Forfeited)
	}
	codec.Low(b, &s.Digest, packedDigestBits)
}

// packVersion codes a finding's version, and reports whether its Prices follow it.
func packVersion(b *codec.Bits, f *evidence.Finding) (priced bool) {
	const version2WithPrices = 1 // which no finding has, since the first version is written as zero
	version := f.Version
	if len(f.Prices) > 0 {
		version = version2WithPrices
	}
	if !codec.Guess(b, &version, evidence.Version2) {
		codec.Small(b, &version, 0)
	}
	if priced = version == version2WithPrices; priced {
		version = evidence.Version2
	}
	if b.Decoding() {
		f.Version = version
	}
	return priced
}

// totalsFrom adds the step's entries to the totals before it. Claims are no steps, so their total is given.
func (s *Step) totalsFrom(before Totals, claimed int64) Totals {
	credit, later := &s.Outcome.Credit, &s.Outcome.Later
	return Totals{claimed, before.Credited + credit.Credited + later.Credited, before.Forfeited + credit.Forfeited + later.Forfeited}
}

// codeWindow codes the finding's torrent and window, and when it was judged.
func (p *pack) codeWindow(b *codec.Bits, s *Step, periods *model.Policy) {
	f := &s.Finding
	torrent := uint64(slices.Index(p.torrents, f.InfoHash))
	codec.Small(b, &torrent, 0)
	number := f.WindowStartMs / periods.WindowMs
	codec.Around(b, &number, p.windowNumber+2, 3)
	// Most verdicts come within a few seconds of their window falling due.
	dueMs := (number+1)*periods.WindowMs + periods.DueAfterMs()
	lateMs := s.AtMs - dueMs
	codec.Small(b, &lateMs, 13)
	if !b.Decoding() {
		return
	}
	if torrent >= uint64(len(p.torrents)) {
		b.Fail("a step names torrent %d of %d", torrent, len(p.torrents))
		return
	}
	f.InfoHash, f.WindowStartMs, s.AtMs = p.torrents[torrent], number*periods.WindowMs, dueMs+lateMs
}
