package backup

import (
	"fmt"
	"slices"
)

// A node that was stopped just as it had found a log file spoilt has a gap behind some snapshots.
// Such a copy counts as its snapshot alone, and costs nothing if another disk has the rest.

// gapsInLogs returns a sentence for each group whose best copy ends before a log with a gap does.
func (s *salvage) gapsInLogs() (sentences []string) {
	for _, c := range s.broken {
		if best := s.copies[c.group]; !best.log.MakesUpFor(c.log) {
			sentences = append(sentences, fmt.Sprintf("A log of %v has lost entries, and the shard lacks all since %s.", c.group, best.endsAt()))
		}
	}
	slices.Sort(sentences)
	return slices.Compact(sentences)
}
