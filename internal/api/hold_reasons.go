package api

import (
	"github.com/lanternhold/lanternhold/internal/api/fanout"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
	scorer "github.com/lanternhold/lanternhold/internal/core/score/v2"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// presentReasons replace a verdict's reason once the swarm has moved on.
var presentReasons = map[scorer.Outlook]string{
	scorer.ReportedForLater: "Downloads have been reported since, but for a later time than these claims, so they do not back them. " +
		"The bytes are released if a leecher of that time reports more, or by a pardon.",
	scorer.AwaitsDownloader: "The downloads have been reported, but they were wholly or partly free, which backs upload only once it is shown to be real. " +
		"The bytes are released when the downloader has sent a witness a good piece. This account may have to send one too.",
	scorer.AwaitsUploader: "The downloads have been reported, but they do not confirm this account's claim by themselves. " +
		"The bytes are released when it has sent a witness a good piece, or its record improves.",
	scorer.Forgotten: "No download backed these bytes in time, and the swarm no longer waits for one. A pardon pays them.",
}

// awaitedDownloads reports whether a verdict held bytes for want of downloads, which may have come since.
func awaitedDownloads(v *judge.Verdict) bool {
	switch v.Hold {
	case evidence.HoldWaiting, evidence.HoldUnreceived, evidence.HoldGap, evidence.HoldBlamed, evidence.HoldOverload:
		return !v.Convicted && !v.AtBar
	default:
		return false
	}
}

// updateReasons asks each swarm what it waits for today. A row whose shard does not answer keeps its verdict's reason.
func (s *Service) updateReasons(member model.MemberID, holds []Hold) {
	var stale []*Hold
	for i := range holds {
		if holds[i].Recovering > 0 && holds[i].awaitedDownloads && s.needRule(model.PresentHolds) == nil {
			stale = append(stale, &holds[i])
		}
	}
	_, _ = fanout.Each(stale, func(hold *Hold) (none struct{}, _ error) {
		state, err := torrent.ReadScorerState.Call(s.Cluster, s.Layout.TorrentGroup(hold.InfoHash), &hold.InfoHash)
		// A swarm has no state for a moment while it takes a new one, so only an old hold goes by that.
		if err != nil || len(state) == 0 && s.NowMs()-hold.WindowStartMs < new(s.Directory.Policy()).HorizonMs() {
			return none, nil
		}
		if outlook, err := scorer.OutlookOf(state, member); err == nil && presentReasons[outlook] != "" {
			hold.Reason, hold.ReasonUpdated = presentReasons[outlook], true
		}
		return none, nil
	})
}
