package v2

import (
	"iter"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/possession"
)

// score is mustScore for a window that first gets, as from a shard, the news of the swarm's record.
func (h *history) score(t *testing.T, in *evidence.Inputs) evidence.Result {
	t.Helper()
	if !in.Policy.Follows(model.ProofRecords) || !in.Audited || in.Unauditable {
		return mustScore(t, in)
	}
	earlier, _ := EarlierProofs(in.ScorerState)
	for i := range earlier {
		h.book.Adopt(&earlier[i], in.Window.ToMs)
	}
	for _, e := range in.Observations {
		if e.ProvesPiece() && !in.Policy.Revokes(e.Host) {
			h.book.Prove(possession.Piece{Member: e.Member, Host: e.Host, PartBytes: e.PartBytes, InStorm: in.Storm != nil}, in.Window.ToMs)
		}
	}
	for _, trial := range in.Trials {
		if trial.Verified > 0 {
			h.book.Prove(possession.Piece{Member: trial.Member, Host: trial.Host}, in.Window.ToMs)
		}
	}
	each := func(claims []evidence.Claim) iter.Seq[*evidence.Claim] {
		return func(yield func(*evidence.Claim) bool) {
			for i := range claims {
				if !yield(&claims[i]) {
					return
				}
			}
		}
	}
	in.FreeProofs = h.book.Seal(&possession.Window{
		Period: in.Window, NowMs: in.Window.ToMs + in.Policy.DueAfterMs(), Policy: &in.Policy, Shape: model.Shape{Size: in.Size, PieceLength: in.PieceLength}, Claims: each(in.Claims), Later: each(in.Later),
		StayOf:     func(model.MemberID, model.Period) possession.Stay { return possession.Stay{Lasted: h.stays} },
		AskedSince: func(model.MemberID) int64 { return 0 },
		After:      func(atMs, servedMs int64) int64 { return atMs + servedMs },
	})
	return mustScore(t, in)
}

// The downloader's record changes once it has heard of the download, if at all.
func TestAnUnaskedDownloadBacksUploadsWithinItsMembersBound(t *testing.T) {
	const size, heardAt = 1 << 30, 2 + missedAge + 1
	for name, c := range map[string]struct {
		record func(*evidence.Prior)
		backed int64
	}{
		"no misses":             {func(*evidence.Prior) {}, size},
		"forgiven misses":       {func(p *evidence.Prior) { p.Misses = evidence.MissesForgiven }, size},
		"misses that are owed":  {func(p *evidence.Prior) { p.Misses = evidence.MissesOwed }, 0},
		"too much of that kind": {func(p *evidence.Prior) { p.Overdrawn = true }, 0},
	} {
		h := oneFreeCopy(size)
		h.stays = true
		sums := h.followKnown(t, func(n int64, in *evidence.Inputs) {
			if n >= heardAt {
				c.record(&in.Priors[1])
			}
		})
		if sums[1].Backed != c.backed || sums[2].FreeBytes != (evidence.FreeBytes{Unasked: size}) {
			t.Errorf("%s: %d bytes are backed, and the downloader's record is told %+v", name, sums[1].Backed, sums[2].FreeBytes)
		}
	}
}

func TestTheSwitchToLevel7KeepsProofsAndMisses(t *testing.T) {
	const size = 1 << 30
	for name, c := range map[string]struct {
		pieceAt, switchAt, backed int64
		told                      evidence.FreeBytes
	}{
		"a piece before the bytes": {1, 2, size, evidence.FreeBytes{Proved: size}},
		"a piece after the switch": {4, 3, size, evidence.FreeBytes{Proved: size}},
		"a miss stays one":         {-1, 20, 0, evidence.FreeBytes{Missed: size, Misses: 1, Unpaid: [3]model.MemberID{1}}},
		"until its late piece":     {40, 20, size, evidence.FreeBytes{Proved: size, Unpaid: [3]model.MemberID{1}}},
		"a wait that nobody ends":  {-1, 3, size, evidence.FreeBytes{Unasked: size}},
	} {
		h := oneFreeCopy(size)
		h.level, h.switchAt = model.Level6, c.switchAt
		sums := h.followKnown(t, func(n int64, in *evidence.Inputs) {
			if n == c.pieceAt {
				in.Observations = append(in.Observations, goodPiece(2, 5, in.Window))
			}
		}, c.pieceAt, c.switchAt)
		if sums[1].Backed != c.backed || sums[2].FreeBytes != c.told {
			t.Errorf("%s: %d bytes are backed, and the downloader's record is told %+v", name, sums[1].Backed, sums[2].FreeBytes)
		}
	}
}
