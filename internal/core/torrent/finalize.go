package torrent

import (
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// The bounds of one reply to Due and Sealed, which keep each step of
// finalization short. A larger window gets a reply to itself.
const (
	pageWindowsMax = 256
	dueBytesMax    = 256 << 10
	sealedBytesMax = 1 << 20
)

// eachSealable calls f for the windows that can be sealed, until it returns false.
func (s *Shard) eachSealable(f func(*swarm, model.Period) bool) {
	s.sweepQueue.at(stageOpen).visit(window.DueThroughMs(&s.clock, &s.policy), func(entry *scheduled) bool {
		sw := s.swarmAt(entry.row)
		period, ok := sw.buffer.Sealable(&s.clock, &s.policy)
		return !ok || f(sw, period)
	})
}

func (s *Shard) backlog(*codec.Empty) (Backlog, error) {
	backlog := Backlog{LagMs: s.finalizationLagMs()}
	s.sweepQueue.at(stageOpen).visit(window.DueThroughMs(&s.clock, &s.policy), func(entry *scheduled) bool {
		if !s.sweepQueue.row(entry.row).unpacked {
			backlog.Weight += int64(entry.weight)
			return true
		}
		buffer := s.swarmAt(entry.row).buffer
		if _, ok := buffer.Sealable(&s.clock, &s.policy); ok {
			backlog.Weight += buffer.Weight()
		}
		return true
	})
	return backlog, nil
}

func (s *Shard) due(*codec.Empty) func() DueWindows { return s.dueExcept(new(UnreadHistory)) }

func (s *Shard) dueExcept(unread *UnreadHistory) func() DueWindows {
	var windows DueWindows
	var drafts []*window.Draft
	size := 0
	s.eachSealable(func(sw *swarm, period model.Period) bool {
		draft := sw.buffer.Draft(period, &s.clock, &s.policy)
		due := DueWindow{ID: window.ID{InfoHash: sw.hash, StartMs: period.FromMs}, AwaitsHistory: s.awaitsHistory(draft)}
		if due.AwaitsHistory && unread.has(sw.hash) {
			return true
		}
		windows, drafts = append(windows, due), append(drafts, draft)
		size += draft.Bytes()
		return len(windows) < pageWindowsMax && size < dueBytesMax
	})
	return func() DueWindows {
		for i, draft := range drafts {
			windows[i].Members, windows[i].EarlierFromMs = draft.Members(), score.EarlierFromMs(&draft.Inputs)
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

func (s *Shard) sealWithEarlier(at fsm.Stamp, request *encodedSealWithEarlier) (codec.Empty, error) {
	return s.seal(at, &request.encodedSeal)
}

// encodedSealUnauditable is the same for a SealUnauditableRequest.
type encodedSealUnauditable struct{ encodedSealWithEarlier }

func (r *encodedSealUnauditable) Code(c *codec.Coder) {
	codec.Slice(c, &r.unauditable)
	r.encodedSealWithEarlier.Code(c)
}

func (s *Shard) sealUnauditable(at fsm.Stamp, request *encodedSealUnauditable) (codec.Empty, error) {
	return s.seal(at, &request.encodedSeal)
}

func (s *Shard) seal(_ fsm.Stamp, request *encodedSeal) (codec.Empty, error) {
	priors := window.SortedPriors(request.priors)
	for _, id := range request.windows {
		unauditable := len(request.unauditable) > 0 && request.unauditable[0] == id.InfoHash
		if unauditable {
			request.unauditable = request.unauditable[1:]
		}
		sw := s.changing(id.InfoHash)
		if sw == nil || sw.buffer == nil {
			continue
		}
		period, ok := sw.buffer.Sealable(&s.clock, &s.policy)
		if !ok || period.FromMs != id.StartMs {
			continue
		}
		in := sw.buffer.Draft(period, &s.clock, &s.policy)
		in.InfoHash, in.Size, in.PieceLength = sw.hash, sw.size, sw.pieceLength
		in.Unauditable = in.Unauditable || unauditable
		in.Silent = s.silentLeechers(sw, period.ToMs)
		in.AllPriors, in.Audited, in.Elsewhere = priors, s.hosts.audited(&s.frame), s.withTimeLostToRestores(s.timeBeforeImport(sw))
		in.WitnessesAwayMs, in.Earlier, in.Presence = s.hosts.lastAwayMs(&s.frame), request.earlier[sw.hash], s.presence(sw, in)
		if s.policy.Follows(model.ProofOfPossession) && in.Audited && !in.Unauditable {
			in.Asked = append(in.Asked, s.goneUnasked(sw)...)
		}
		in.Unreported = s.unreported(sw)
		s.noteOverloads(in)
		if sw.storm != nil {
			s.pastStorms.note(&s.frame, sw, period)
			in.Storm = sw.storm.Deliver(period, s.clock.NowMs)
			if recorded := in.Storm != nil && !in.Storm.Pending(); recorded && s.policy.Follows(model.DrawnPieces) {
				in.PastAudits = sw.storm.PastAudits(s.clock.NowMs)
			}
			if in.Storm == nil && s.policy.Follows(model.ProofOfPossession) {
				in.Storm = sw.storm.Pending() // a claim just before the storm would be paid from its first downloads
			}
		}
		if witnessed := sw.buffer.Seal(in); witnessed {
			s.traffic.witnessedWindows++
		}
		s.reschedule(sw)
	}
	return codec.Empty{}, nil
}

// timeBeforeImport returns the interval before the swarm's latest import, in
// which leechers reported to another tracker. The first claim of an imported peer reaches into it.
func (f *frame) timeBeforeImport(sw *swarm) []model.Period {
	if sw.importedAtMs == 0 || sw.importedAtMs < f.clock.Ago(2*f.policy.HorizonMs()) {
		return nil
	}
	return []model.Period{{FromMs: sw.importedAtMs - f.policy.IntervalMs, ToMs: sw.importedAtMs + 1}}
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

func (s *Shard) sealedEncoded(request *SealedRequest) func() encodedInputs {
	var encoders []func() []byte
	size := 0
	s.sweepQueue.at(stageSealed).visit(math.MaxInt64, func(entry *scheduled) bool {
		sw := s.swarmAt(entry.row)
		if slices.Contains(request.Skip, sw.hash) {
			return true
		}
		encoders, size = append(encoders, sw.buffer.Sealed().Inputs), size+sw.buffer.Sealed().Bytes
		return len(encoders) < pageWindowsMax && size < sealedBytesMax
	})
	return func() (page encodedInputs) {
		for _, encode := range encoders {
			page = append(page, encode())
		}
		return page
	}
}

func (s *Shard) accept(_ fsm.Stamp, chunks *Chunks) (codec.Empty, error) {
	for i := range *chunks {
		chunk := &(*chunks)[i]
		sw := s.changing(chunk.InfoHash)
		if sw == nil || sw.buffer == nil {
			continue
		}
		if accepted := sw.buffer.Accept(chunk, &s.history); accepted {
			s.settleUnreported(sw, chunk)
			for j := range chunk.Findings {
				if finding := &chunk.Findings[j]; !s.judged.has(finding) {
					s.outbox.AddFinding(finding)
				}
			}
			s.reschedule(sw)
		}
	}
	return codec.Empty{}, nil
}

func (s *Shard) keep(_ fsm.Stamp, ids *WindowIDs) (codec.Empty, error) {
	s.history.Keep(*ids)
	return codec.Empty{}, nil
}

func (s *Shard) recorded(request *RecordedRequest) (window.StoredPage, error) {
	return s.history.Read(request, s.clock.NowMs, &s.policy)
}
