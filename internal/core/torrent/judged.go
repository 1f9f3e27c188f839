package torrent

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A salvaged copy may have windows open whose findings a member shard has taken from a later
// copy. Those windows are scored again, for the other members, and the findings are not sent twice.

// judgments lists, in order, the findings that a member shard had before this shard was salvaged.
type judgments []judgment

// judgment names a finding.
type judgment struct {
	windowStartMs int64
	subject
}

func judgmentOf(f *evidence.Finding) judgment {
	return judgment{f.WindowStartMs, subject{f.Member, f.InfoHash}}
}

func (j *judgment) Code(c *codec.Coder) {
	codec.Int(c, &j.windowStartMs)
	j.code(c)
}

func (j judgment) compare(other judgment) int {
	return cmp.Or(cmp.Compare(j.windowStartMs, other.windowStartMs), j.subject.compare(other.subject))
}

// NoteJudged tells the state in a backup of findings that a member shard has. It is for an offline
// backup, and does nothing below feature level 3, whose snapshots cannot keep them.
func (s *Shard) NoteJudged(findings func(func(*evidence.Finding)) error) error {
	if !s.policy.Follows(model.RestoredTerms) {
		return nil
	}
	err := findings(func(f *evidence.Finding) {
		defer s.settle(0)
		if sw := s.swarm(f.InfoHash); sw != nil && sw.buffer != nil {
			if atMs, pending := sw.buffer.PendingAtMs(); pending && f.WindowStartMs+s.policy.WindowMs >= atMs {
				s.judged = append(s.judged, judgmentOf(f))
			}
		}
	})
	slices.SortFunc(s.judged, judgment.compare)
	return err
}

// PresumeJudged is NoteJudged for a member shard that has lost history, and may have had the windows that mayHave accepts.
// Upload that it has not had is then held, like any other whose evidence was lost.
func (s *Shard) PresumeJudged(mayHave func(member model.MemberID, windowStartMs int64) bool) error {
	if !s.policy.Follows(model.RestoredTerms) {
		return nil
	}
	for sw := range s.allSwarms() {
		if sw.buffer == nil {
			continue
		}
		startsMs, members, err := sw.buffer.Pending(&s.policy)
		if err != nil {
			return err
		}
		for i := range sw.peers { // A finding may release what a peer has claimed earlier.
			members = append(members, sw.peers[i].member)
		}
		slices.Sort(members)
		for _, member := range slices.Compact(members) {
			for _, startMs := range startsMs {
				if mayHave(member, startMs) {
					s.judged = append(s.judged, judgment{startMs, subject{member, sw.hash}})
				}
			}
		}
	}
	slices.SortFunc(s.judged, judgment.compare)
	return nil
}

func (all *judgments) has(f *evidence.Finding) bool {
	_, found := slices.BinarySearchFunc(*all, judgmentOf(f), judgment.compare)
	return found
}

func (all *judgments) expire(f *frame, horizonMs int64) {
	if n := len(*all); n > 0 && (*all)[n-1].windowStartMs+f.policy.WindowMs < horizonMs {
		*all = nil
	}
}
