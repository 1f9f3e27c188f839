package sealing

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/canary"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/possession"
	"github.com/lanternhold/lanternhold/internal/core/score"
	"github.com/lanternhold/lanternhold/internal/core/torrent/account"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// The bounds of one reply to Due and Sealed, which keep each step of
// finalization short. A larger window gets a reply to itself.
const (
	pageWindowsMax = 256
	dueBytesMax    = 256 << 10
	sealedBytesMax = 1 << 20
	// Those of a part are chosen, so that a replica applies its commands in a few milliseconds.
	partWindowsMax, partBytesMax = 96, 48 << 10
)

// EachSealable calls f for the windows that can be sealed, until it returns false.
func (s *Sealer) EachSealable(f func(*swarms.Swarm, model.Period) bool) {
	s.swarms.VisitOpen(window.DueThroughMs(&s.Clock, &s.Policy), func(sw *swarms.Swarm) bool {
		period, ok := sw.Buffer.Sealable(&s.Clock, &s.Policy)
		return !ok || f(sw, period)
	})
}

// Backlog implements the operation ReadBacklog.
func (s *Sealer) Backlog(*codec.Empty) (Backlog, error) {
	return Backlog{Weight: s.swarms.SealableWeight(), LagMs: s.swarms.FinalizationLagMs()}, nil
}

// Due implements the operation of that name.
func (s *Sealer) Due(*codec.Empty) func() DueWindows { return s.DueExcept(new(DueRequest)) }

// DueExcept implements the operation of that name.
func (s *Sealer) DueExcept(r *DueRequest) func() DueWindows {
	windowsMax, bytesMax := pageWindowsMax, dueBytesMax
	if r.Part {
		windowsMax, bytesMax = partWindowsMax, partBytesMax
	}
	var windows DueWindows
	var drafts []*window.Draft
	size, packs := 0, s.Policy.Follows(model.PackedPriors) && s.Policy.CompactHistory
	s.EachSealable(func(sw *swarms.Swarm, period model.Period) bool {
		draft := sw.Buffer.Draft(period, &s.Clock, &s.Policy)
		due := DueWindow{ID: window.ID{InfoHash: sw.Hash, StartMs: period.FromMs}, AwaitsHistory: s.awaitsHistory(draft), Packs: packs}
		if due.AwaitsHistory && r.has(sw.Hash) {
			return true
		}
		if s.Policy.Follows(model.LeaversRecords) {
			draft.Asked = append(slices.Clip(draft.Asked), s.goneUnasked(sw, draft)...)
		}
		windows, drafts = append(windows, due), append(drafts, draft)
		size += draft.Bytes()
		return len(windows) < windowsMax && size < bytesMax
	})
	list := func() {
		var scorer score.Scorer
		for i, draft := range drafts {
			windows[i].Members, windows[i].EarlierFromMs = draft.Members(&scorer), score.EarlierFromMs(&draft.Inputs)
		}
	}
	return func() DueWindows {
		if size >= window.LongBytes {
			fsm.RunLong(s.archive, list)
		} else {
			list()
		}
		return windows
	}
}

// encodedSeal is a SealRequest whose priors are left as they came, since a storm's take
// longer to decode than announces should wait.
type encodedSeal struct {
	windows     []window.ID
	priors      []byte
	earlier     EarlierDownloads
	unauditable []model.InfoHash
}

func (r *encodedSeal) Code(c *codec.Coder) {
	codec.Slice(c, &r.windows)
	if c.Decoding() {
		r.priors = make([]byte, len(c.Buffer()))
	}
	codec.Fixed(c, r.priors)
}

// encodedSealWithEarlier is the same for a SealWithEarlierRequest.
type encodedSealWithEarlier struct{ encodedSeal }

func (r *encodedSealWithEarlier) Code(c *codec.Coder) {
	r.earlier.Code(c)
	r.encodedSeal.Code(c)
}

// SealWithEarlier implements the operation of that name.
func (s *Sealer) SealWithEarlier(at fsm.Stamp, request *encodedSealWithEarlier) (codec.Empty, error) {
	return s.Seal(at, &request.encodedSeal)
}

// encodedSealUnauditable is the same for a SealUnauditableRequest.
type encodedSealUnauditable struct{ encodedSealWithEarlier }

func (r *encodedSealUnauditable) Code(c *codec.Coder) {
	codec.Slice(c, &r.unauditable)
	r.encodedSealWithEarlier.Code(c)
}

// SealUnauditable implements the operation of that name.
func (s *Sealer) SealUnauditable(at fsm.Stamp, request *encodedSealUnauditable) (codec.Empty, error) {
	return s.Seal(at, &request.encodedSeal)
}

// Seal implements the operation of that name.
func (s *Sealer) Seal(_ fsm.Stamp, request *encodedSeal) (codec.Empty, error) {
	priors := window.SortedPriors(request.priors)
	for _, id := range request.windows {
		unauditable := len(request.unauditable) > 0 && request.unauditable[0] == id.InfoHash
		if unauditable {
			request.unauditable = request.unauditable[1:]
		}
		s.seal(id, unauditable, func(in *window.Draft) { in.AllPriors, in.Earlier = priors, request.earlier[id.InfoHash] })
	}
	return codec.Empty{}, nil
}

// seal fixes a window's inputs if it is still due. addRead adds what the leader has read for it.
func (s *Sealer) seal(id window.ID, unauditable bool, addRead func(*window.Draft)) {
	s.swarms.Settle(0)
	fsm.Pause(s.archive)
	sw := s.swarms.Changing(id.InfoHash)
	if sw == nil || sw.Buffer == nil {
		return
	}
	period, ok := sw.Buffer.Sealable(&s.Clock, &s.Policy)
	if !ok || period.FromMs != id.StartMs {
		return
	}
	in := &s.scratch.draft
	sw.Buffer.Peek(in, period, &s.Clock, &s.Policy)
	addRead(in)
	in.InfoHash, in.Size, in.PieceLength = sw.Hash, sw.Size, sw.PieceLength
	in.Unauditable = in.Unauditable || unauditable
	in.Silent = s.silentLeechers(sw, period.ToMs)
	in.Audited, in.Elsewhere = s.watch.Audited(), s.withTimeLostToRestores(s.timeBeforeImport(sw))
	in.WitnessesAwayMs, in.Presence = s.watch.WitnessesAwayMs(), s.presence(sw, in)
	in.Asked = append(in.Asked, s.goneUnasked(sw, in)...)
	in.Unreported = s.watch.Unreported(sw)
	s.noteOverloads(in)
	if sw.Storm != nil {
		s.watch.NoteStormWindow(sw, period)
		in.Storm, in.StormPages = sw.Storm.Deliver(period, s.Clock.NowMs)
		if recorded := in.Storm != nil && !in.Storm.Pending(); recorded && s.Policy.Follows(model.DrawnPieces) {
			in.PastAudits = sw.Storm.PastAudits(s.Clock.NowMs)
		}
		if in.Storm == nil && s.Policy.Follows(model.ProofOfPossession) {
			in.Storm = sw.Storm.Pending() // a claim just before the storm would be paid from its first downloads
		}
	}
	if s.Policy.Follows(model.ProofRecords) {
		sw.Buffer.SealProofs(in, func(m model.MemberID, during model.Period) possession.Stay {
			fsm.Pause(s.archive)
			return s.watch.StayOf(sw, m, during)
		}, &s.Clock)
	}
	if witnessed := sw.Buffer.Seal(in); witnessed {
		s.watch.NoteWitnessed(sw)
	}
	s.swarms.Reschedule(sw)
}

// goneUnasked returns the members that a window counts as asked for a piece, since they have left.
func (s *Sealer) goneUnasked(sw *swarms.Swarm, in *window.Draft) []model.MemberID {
	if !s.Policy.Follows(model.ProofOfPossession) || !s.watch.Audited() || in.Unauditable {
		return nil
	}
	return s.watch.GoneUnasked(sw)
}

// timeBeforeImport returns the interval before the swarm's latest import, in
// which leechers reported to another tracker. The first claim of an imported peer reaches into it.
func (s *Sealer) timeBeforeImport(sw *swarms.Swarm) []model.Period {
	if sw.ImportedAtMs == 0 || sw.ImportedAtMs < s.Clock.Ago(2*s.Policy.HorizonMs()) {
		return nil
	}
	return []model.Period{{FromMs: sw.ImportedAtMs - s.Policy.IntervalMs, ToMs: sw.ImportedAtMs + 1}}
}

// SealedRequest is Sealed's request.
type SealedRequest struct {
	// Skip lists the torrents whose windows could not be scored, so that they fill no page.
	Skip []model.InfoHash
}

// Code implements codec.Value. A request that skips nothing is empty, as at level 1.
func (r *SealedRequest) Code(c *codec.Coder) {
	if len(r.Skip) > 0 || c.Decoding() && len(c.Buffer()) > 0 {
		codec.Slice(c, &r.Skip)
	}
}

// encodedInputs encodes like SealedInputs, and cannot be decoded.
type encodedInputs [][]byte

func (e *encodedInputs) Code(c *codec.Coder) {
	codec.Len(c, len(*e))
	size := 0
	for _, inputs := range *e {
		size += len(inputs)
	}
	c.Reserve(size)
	for _, inputs := range *e {
		codec.Fixed(c, inputs)
	}
}

// SealedEncoded implements the operation Sealed.
func (s *Sealer) SealedEncoded(request *SealedRequest) func() encodedInputs {
	var windows []*window.Sealed
	size := 0
	s.swarms.VisitSealed(func(sw *swarms.Swarm) bool {
		if slices.Contains(request.Skip, sw.Hash) {
			return true
		}
		windows, size = append(windows, sw.Buffer.Sealed()), size+sw.Buffer.Sealed().Bytes
		return len(windows) < pageWindowsMax && size < sealedBytesMax
	})
	return func() (page encodedInputs) {
		for _, sealed := range windows {
			page = append(page, sealed.Inputs(s.archive))
		}
		return page
	}
}

// Skimmed is Accept's request as the shard reads it.
type Skimmed struct{ *window.SkimmedChunks }

// SpareSkimmed returns one to decode into.
func (s *Sealer) SpareSkimmed() Skimmed { return Skimmed{&s.scratch.chunks} }

// Accept implements the operation of that name.
func (s *Sealer) Accept(_ fsm.Stamp, request *Skimmed) (codec.Empty, error) {
	defer request.Release()
	for i := range request.Chunks {
		s.swarms.Settle(0)
		fsm.Pause(s.archive)
		s.swarms.FetchAhead(i, len(request.Chunks), func(i int) *model.InfoHash { return &request.Chunks[i].InfoHash })
		chunk, findings := &request.Chunks[i].Chunk, request.Chunks[i].Encoded
		sw := s.swarms.Changing(chunk.InfoHash)
		if sw == nil || sw.Buffer == nil {
			continue
		}
		if accepted := sw.Buffer.Accept(chunk, &s.History); accepted {
			s.settleUnreported(sw, chunk)
			for j := range findings {
				if finding := &findings[j]; !s.judged.has(finding) {
					s.outbox.AddEncodedFinding(finding)
				}
			}
			s.swarms.Reschedule(sw)
		}
	}
	return codec.Empty{}, nil
}

// Keep implements the operation of that name.
func (s *Sealer) Keep(_ fsm.Stamp, ids *WindowIDs) (codec.Empty, error) {
	s.History.Keep(*ids)
	return codec.Empty{}, nil
}

// Recorded implements the operation of that name.
func (s *Sealer) Recorded(request *window.PageRequest) (window.StoredPage, error) {
	return s.History.Read(request, s.Clock.NowMs, &s.Policy)
}

// settleUnreported sends the ledger what a window has charged, as download like any other.
func (s *Sealer) settleUnreported(sw *swarms.Swarm, chunk *window.Chunk) {
	if !sw.HasCanaries || !chunk.Last {
		return
	}
	sw.Buffer.Canaries.Settle(chunk.Matches, &s.Policy, func(c canary.Charge) {
		usage := outbox.Usage{Member: c.Member, InfoHash: sw.Hash, SiteID: sw.SiteID, Downloaded: c.Bytes, DownPercent: c.Percent}
		s.AddUsage(sw, account.Dated(&s.Policy, usage, c.PricedAtMs, c.Revision))
	})
}

// withTimeLostToRestores adds to a window's outages each time in which downloads were reported to a cluster
// that is lost. It lasts until all clients are heard again, since one that began meanwhile counts only from then.
// Members that are newer than the backup can be heard only once the site has moved in again.
func (s *Sealer) withTimeLostToRestores(outages []model.Period) []model.Period {
	if !s.Policy.Follows(model.RestoredTerms) {
		return outages
	}
	lost := s.Clock.Restores(s.Policy.DueAfterMs())
	if last := len(lost) - 1; last >= 0 && s.MovingInAtMs > lost[last].FromMs {
		lost[last].ToMs = max(lost[last].ToMs, s.Clock.After(s.MovingInAtMs, s.Policy.DueAfterMs()))
	}
	return append(outages, lost...)
}
