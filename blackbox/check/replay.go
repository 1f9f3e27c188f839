package check

import (
	"fmt"
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/blackbox/record"
)

func (x *run) identicalReplay(result *Result) {
	verdicts := 0
	for _, history := range x.history {
		verdicts += len(history)
	}
	for node, replay := range x.Replays {
		ok := replay.Error == "" && replay.Differences == 0 && replay.Windows > 0 && replay.Verdicts == verdicts
		result.expect(ok, func() string {
			return fmt.Sprintf("members have %d verdicts, and node %d gave %+v", verdicts, node, replay)
		})
	}
}

func (x *run) verdictsAddUp(result *Result) {
	for member, claims := range x.claims {
		unjudged, sent := map[int32]int64{}, int64(0)
		for _, claim := range claims {
			unjudged[claim.Torrent] += claim.Uploaded
			sent += claim.Uploaded
		}
		if i := slices.IndexFunc(claims, func(c record.Claim) bool { return c.Unproven }); i >= 0 {
			read, _ := x.lastRead(member, record.Final)
			unjudged[claims[i].Torrent] -= sent - read.Claimed // a member's unproven claims are on one torrent
		}
		for _, verdict := range x.history[member] {
			unjudged[verdict.Torrent] -= verdict.Claimed
		}
		maps.DeleteFunc(unjudged, func(_ int32, bytes int64) bool { return bytes == 0 })
		result.expect(len(unjudged) == 0, func() string {
			return fmt.Sprintf("member %d: claims less verdicts, by torrent: %.300s", member, fmt.Sprint(unjudged))
		})
	}
}

func (x *run) oneVerdictEach(result *Result) {
	type window struct {
		torrent int32
		start   record.Time
	}
	for member, history := range x.history {
		judged := map[window]bool{}
		for _, verdict := range history {
			key := window{verdict.Torrent, verdict.WindowStart}
			result.expect(!judged[key], func() string { return fmt.Sprintf("member %d has a second %+v", member, verdict.Verdict) })
			judged[key] = true
		}
	}
}
