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

// SpreadGhosts gathers the hidden downloads of all torrent shards. It opens a case for each of their members, ends those
// that have none left, and has every torrent shard give those members canaries. A shard that does not answer is left out,
// and no case ends then. It needs model.Canaries.
func SpreadGhosts(caller fsm.Caller, together fsm.Together, shards fsm.ShardMap, policy *model.Policy) error {
	layout := shards()
	found, failures := fsm.AskEach(together, layout.TorrentGroups(), func(shard fsm.Group) ([]canary.Case, error) {
		return torrent.HiddenDownloads.Call(caller, shard, new(model.MemberID))
	})
	missed := errors.Join(failures...)
	complete := missed == nil && !slices.ContainsFunc(found, func(cases []canary.Case) bool { return len(cases) >= torrent.HiddenDownloadsMax })
	complete = complete && shards() == layout // a split hides the torrents that it has moved
	var suspects torrent.Suspects
	concerns, hiding := map[fsm.Group]ledger.Concerns{}, map[model.MemberID]bool{}
	for _, ghost := range canary.Rank(slices.Concat(found...)) {
		bytes := model.Add(ghost.Charged, ghost.Open)
		if hiding[ghost.Member] = bytes > 0; bytes > 0 && len(suspects) < canary.SuspectsMax {
			shard := layout.MemberGroup(ghost.Member)
			concerns[shard] = append(concerns[shard], ledger.Concern{Member: ghost.Member, Kind: ledger.ConcernHiddenDownload, Amount: bytes})
			suspects = append(suspects, ghost.Member)
		}
	}
	unraised := together.Each(layout.MemberGroups(), func(shard fsm.Group) (missed error) {
		var groundless ledger.Concerns
		if complete && policy.Follows(model.WithdrawnConcerns) {
			groundless, missed = groundlessConcerns(caller, shard, hiding)
		}
		for page := range slices.Chunk(slices.Concat(concerns[shard], groundless), ledger.PageRowsMax) {
			_, err := ledger.RaiseConcerns.Call(caller, shard, &page)
			missed = errors.Join(missed, err)
		}
		return missed
	})
	return errors.Join(missed, unraised, together.Each(layout.TorrentGroups(), func(shard fsm.Group) error {
		_, err := torrent.SuspectGhosts.Call(caller, shard, new(slices.Clone(suspects)))
		return err
	}))
}

// groundlessConcerns returns what withdraws a shard's concerns about hidden downloads, for the members that hide none.
func groundlessConcerns(caller fsm.Caller, shard fsm.Group, hiding map[model.MemberID]bool) (withdrawals ledger.Concerns, _ error) {
	parties, err := ledger.OpenConcerns(caller, shard)
	isHidden := func(c ledger.Concern) bool { return c.Kind == ledger.ConcernHiddenDownload }
	for i := range parties {
		if member := parties[i].Member; !hiding[member] && slices.ContainsFunc(parties[i].Concerns, isHidden) {
			withdrawals = append(withdrawals, ledger.Concern{Member: member, Kind: ledger.ConcernHiddenDownload})
		}
	}
	return withdrawals, err
}
