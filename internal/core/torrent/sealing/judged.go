package sealing

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/frame"
)

// A salvaged copy may have windows open whose findings a member shard has taken from a later
// copy. Those windows are scored again, for the other members, and the findings are not sent twice.

// judgments lists, in order, the findings that a member shard had before this shard was salvaged.
type judgments []judgment

// judgment names a finding.
type judgment struct {
	windowStartMs int64
	frame.Subject
}

func judgmentOf(f *evidence.Finding) judgment {
	return judgment{f.WindowStartMs, frame.Subject{Member: f.Member, Hash: f.InfoHash}}
}

func (j *judgment) Code(c *codec.Coder) {
	codec.Int(c, &j.windowStartMs)
	j.CodeSubject(c)
}

func (j judgment) compare(other judgment) int {
	return cmp.Or(cmp.Compare(j.windowStartMs, other.windowStartMs), j.Compare(other.Subject))
}

// NoteJudged remembers those of the findings whose windows are still open.
func (s *Sealer) NoteJudged(findings func(func(*evidence.Finding)) error) error {
	if !s.Policy.Follows(model.RestoredTerms) {
		return nil
	}
	err := findings(func(f *evidence.Finding) {
		defer s.swarms.Settle(0)
		if sw := s.swarms.Find(f.InfoHash); sw != nil && sw.Buffer != nil {
			if atMs, pending := sw.Buffer.PendingAtMs(); pending && f.WindowStartMs+s.Policy.WindowMs >= atMs {
				s.judged = append(s.judged, judgmentOf(f))
			}
		}
	})
	slices.SortFunc(s.judged, judgment.compare)
	return err
}

// PresumeJudged remembers every finding that the open windows which mayHave accepts could have.
func (s *Sealer) PresumeJudged(mayHave func(member model.MemberID, windowStartMs int64) bool) error {
	if !s.Policy.Follows(model.RestoredTerms) {
		return nil
	}
	for sw := range s.swarms.All() {
		if sw.Buffer == nil {
			continue
		}
		startsMs, members, err := sw.Buffer.Pending(&s.Policy)
		if err != nil {
			return err
		}
		for i := range sw.End() { // A finding may release what a peer has claimed earlier.
			members = append(members, sw.At(i).Member)
		}
		slices.Sort(members)
		for _, member := range slices.Compact(members) {
			for _, startMs := range startsMs {
				if mayHave(member, startMs) {
					s.judged = append(s.judged, judgment{startMs, frame.Subject{Member: member, Hash: sw.Hash}})
				}
			}
		}
	}
	slices.SortFunc(s.judged, judgment.compare)
	return nil
}

func (all *judgments) has(f *evidence.EncodedFinding) bool {
	_, found := slices.BinarySearchFunc(*all, judgment{f.WindowStartMs, frame.Subject{Member: f.Member, Hash: f.InfoHash}}, judgment.compare)
	return found
}

func (all *judgments) expire(f *frame.Frame, horizonMs int64) {
	if n := len(*all); n > 0 && (*all)[n-1].windowStartMs+f.Policy.WindowMs < horizonMs {
		*all = nil
	}
}
