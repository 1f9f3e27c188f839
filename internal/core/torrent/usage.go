package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

func usageOf(sw *swarm, claim *evidence.Claim) outbox.Usage {
	return outbox.Usage{
		Member: claim.Member, InfoHash: sw.hash, SiteID: sw.siteID, Uploaded: claim.Uploaded, Downloaded: claim.Downloaded,
		UpPercent: claim.UpPercent, DownPercent: claim.DownPercent,
	}
}

func (s *Shard) addUsage(sw *swarm, usage outbox.Usage) {
	s.traffic.countDownload(usage.Downloaded, sw.size)
	s.outbox.AddUsage(&usage)
}
