package pipeline

import (
	"errors"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/canary"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// SpreadGhosts gathers the hidden downloads of all torrent shards. It opens a case for each of their members,
// and has every torrent shard give those canaries. A shard that does not answer is left out. It needs model.Canaries.
func SpreadGhosts(caller fsm.Caller, layout fsm.Layout) (missed error) {
	var cases []canary.Case
	for _, shard := range layout.TorrentGroups() {
		found, err := torrent.HiddenDownloads.Call(caller, shard, new(model.MemberID))
		cases, missed = append(cases, found...), errors.Join(missed, err)
	}
	var suspects torrent.Suspects
	concerns := map[fsm.Group]ledger.Concerns{}
	for _, ghost := range canary.Rank(cases) {
		if bytes := model.Add(ghost.Charged, ghost.Open); bytes > 0 && len(suspects) < canary.SuspectsMax {
			shard := layout.MemberGroup(ghost.Member)
			concerns[shard] = append(concerns[shard], ledger.Concern{Member: ghost.Member, Kind: ledger.ConcernHiddenDownload, Amount: bytes})
			suspects = append(suspects, ghost.Member)
		}
	}
	for _, shard := range layout.MemberGroups() {
		for page := range slices.Chunk(concerns[shard], ledger.PageRowsMax) {
			_, err := ledger.RaiseConcerns.Call(caller, shard, &page)
			missed = errors.Join(missed, err)
		}
	}
	for _, shard := range layout.TorrentGroups() {
		_, err := torrent.SuspectGhosts.Call(caller, shard, &suspects)
		missed = errors.Join(missed, err)
	}
	return missed
}
