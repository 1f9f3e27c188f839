package api

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

const (
	swarmWindowsMax = 96
	// swarmClaimsMax ends the reading early in a storm, whose windows are slow to score.
	swarmClaimsMax        = 300_000
	swarmMembersListedMax = 200
)

// SwarmRequest asks for a stretch of a torrent's history.
type SwarmRequest struct {
	TorrentRef
	From   int64 `query:"from" help:"Start at this time, in Unix milliseconds. The default is the first recorded window."`
	Latest bool  `query:"latest" help:"Show the latest windows instead."`
}

// SwarmWindow is one finalized window's totals.
type SwarmWindow struct {
	StartMs             int64 `json:"start"`
	Uploaded            int64 `json:"uploaded"`
	Downloaded          int64 `json:"downloaded"`
	Witnessed           int64 `json:"witnessed" help:"What witnesses received."`
	Backed              int64 `json:"backed"`
	BaselineBytesPerSec int64 `json:"baseline_bytes_per_sec" help:"The robust estimate of a typical member's upload rate."`
	ReportsMissing      bool  `json:"reports_missing"`
}

// SwarmMember is what one member did in the windows shown.
type SwarmMember struct {
	Member     model.MemberID `json:"member"`
	Uploaded   int64          `json:"uploaded"`
	Backed     int64          `json:"backed"`
	Downloaded int64          `json:"downloaded"`
	Hidden     int64          `json:"hidden,omitempty" help:"Download that it did not report, and that staff have charged."`
	// BytesPerSec and BaselineBytesPerSec are those of the window with its largest claim.
	BytesPerSec         int64 `json:"bytes_per_sec"`
	BaselineBytesPerSec int64 `json:"baseline_bytes_per_sec"`

	largest int64
}

// Swarm is a torrent's totals over time.
type Swarm struct {
	CountedTorrent
	Windows []SwarmWindow `json:"windows"`
	Members []SwarmMember `json:"members" help:"Up to 200, by upload that is not backed."`
	Partial bool          `json:"partial" help:"Whether these windows have more members than are listed."`
	From    int64         `json:"from" help:"Where these windows were looked for."`
	Next    int64         `json:"next,omitempty" help:"The from that shows later windows, if there may be any."`
}

// GetSwarm rebuilds a swarm's totals from its recorded windows.
var GetSwarm = operation("torrents.swarm", "GET /v1/torrents/{info_hash}/swarm", ScopeReview,
	"Upload against download, and claims against the baseline, over up to 96 finalized windows.",
	func(c call, r *SwarmRequest) (swarm Swarm, err error) {
		if swarm.CountedTorrent, err = c.countedTorrent(r.InfoHash); err != nil {
			return swarm, err
		}
		swarm.From = r.From
		if r.Latest {
			if swarm.From, err = c.latestWindowsFrom(r.InfoHash); err != nil {
				return swarm, err
			}
		}
		members, claims := map[model.MemberID]SwarmMember{}, 0
		request := torrent.RecordedRequest{InfoHash: &r.InfoHash, FromMs: swarm.From, Limit: swarmWindowsMax}
		for replayed, err := range c.replayRecorded(request) {
			if err != nil {
				return swarm, err
			}
			swarm.Windows = append(swarm.Windows, balanceOf(replayed.Inputs, &replayed.Result, members))
			claims += len(replayed.Inputs.Claims)
			if claims > swarmClaimsMax || len(swarm.Windows) == swarmWindowsMax {
				swarm.Next = replayed.Inputs.Window.ToMs
				break
			}
		}
		swarm.Members = slices.SortedFunc(maps.Values(members), func(a, b SwarmMember) int {
			return cmp.Or(cmp.Compare(b.Uploaded-b.Backed, a.Uploaded-a.Backed), cmp.Compare(b.Uploaded, a.Uploaded), cmp.Compare(a.Member, b.Member))
		})
		swarm.Members, swarm.Partial = swarm.Members[:min(len(members), swarmMembersListedMax)], len(members) > swarmMembersListedMax
		return swarm, nil
	}, slow)

// latestWindowsFrom returns zero for a torrent that has been idle for a month.
func (s *Service) latestWindowsFrom(hash model.InfoHash) (int64, error) {
	progresses, err := torrent.ReadProgress.Call(s.Cluster, s.Layout.TorrentGroup(hash), &torrent.ProgressRequest{Hashes: torrent.Hashes{hash}})
	if len(progresses) == 0 {
		return 0, err
	}
	return max(0, progresses[0].SealedThroughMs-(swarmWindowsMax-1)*s.Directory.Policy().WindowMs), nil
}

// balanceOf sums a window up, and adds it to each member's row.
func balanceOf(in *evidence.Inputs, result *evidence.Result, members map[model.MemberID]SwarmMember) SwarmWindow {
	sums := SwarmWindow{StartMs: in.Window.FromMs, BaselineBytesPerSec: result.BaselineBytesPerSec, ReportsMissing: in.ReportsMissing}
	spans := map[model.MemberID]model.Period{}
	for i := range in.Claims {
		claim := &in.Claims[i]
		m := members[claim.Member]
		m.Member, m.Downloaded = claim.Member, model.Add(m.Downloaded, claim.Downloaded)
		members[m.Member], sums.Downloaded = m, model.Add(sums.Downloaded, claim.Downloaded)
		if span := spans[m.Member]; claim.Uploaded > 0 {
			spans[m.Member] = model.Period{FromMs: min(cmp.Or(span.FromMs, claim.FromMs), claim.FromMs), ToMs: max(span.ToMs, claim.ToMs)}
		}
	}
	for _, match := range result.Matches {
		if m := members[match.Member]; match.Charged > 0 {
			m.Member, m.Hidden = match.Member, model.Add(m.Hidden, match.Charged)
			members[m.Member] = m
		}
	}
	for i := range in.Observations {
		sums.Witnessed = model.Add(sums.Witnessed, in.Observations[i].Verified)
	}
	for i := range result.Findings {
		f := &result.Findings[i]
		m, backed := members[f.Member], model.Add(f.Backed, f.Released)
		m.Member, m.Uploaded = f.Member, model.Add(m.Uploaded, f.Claimed)
		m.Backed = min(m.Uploaded, model.Add(m.Backed, backed)) // a release may be of a window that is not shown
		if f.Claimed > m.largest {
			m.largest, m.BaselineBytesPerSec = f.Claimed, result.BaselineBytesPerSec
			m.BytesPerSec = model.Scale(f.Claimed, 1000, max(1000, spans[f.Member].LengthMs()))
		}
		members[f.Member] = m
		sums.Uploaded, sums.Backed = model.Add(sums.Uploaded, f.Claimed), model.Add(sums.Backed, backed)
	}
	return sums
}
