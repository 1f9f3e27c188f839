package api

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/api/fanout"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/holdreason"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

const holdVerdictsSearched = 20_000

// Hold is what became of a member's upload on one torrent that was not credited at once.
type Hold struct {
	InfoHash      model.InfoHash   `json:"info_hash"`
	Pending       int64            `json:"pending" help:"Claimed, and waiting for its window."`
	Recovering    int64            `json:"in_doubt" help:"Held after its verdict."`
	Released      int64            `json:"released" help:"Held at first, and credited since."`
	Forfeited     int64            `json:"forfeited"`
	Compensated   int64            `json:"compensated" help:"The part of forfeited that a pardon or a revocation made up for."`
	Code          *holdreason.Code `json:"code,omitempty" help:"The stable code of the latest verdict that did not credit everything, as in GET /v1/members/{id}/held."`
	Reason        string           `json:"reason,omitempty" help:"That verdict's, as it read then, unless reason_updated is set."`
	ReasonUpdated bool             `json:"reason_updated,omitempty" help:"Whether the swarm has moved on since that verdict, so that reason says what holds the bytes now, and what would release them."`
	ByReason      []HeldPart       `json:"by_reason,omitempty" help:"The bytes in doubt by their code, the largest first."`
	WindowStartMs int64            `json:"window_start,omitempty" help:"The window of that verdict."`
	NextLookMs    int64            `json:"next_look_at,omitempty" help:"When the torrent's next window falls due. Without it, the swarm's next traffic brings one."`
	Deleted       bool             `json:"deleted,omitempty" help:"Whether the torrent is deleted. Its pending bytes still get their verdict, but no new download can back those in doubt."`

	awaitedDownloads bool
}

// HeldPart is the bytes on one torrent that are in doubt for one reason.
type HeldPart struct {
	Code    holdreason.Code `json:"code"`
	Bytes   int64           `json:"bytes"`
	Release string          `json:"release" help:"What the member is told would release them."`
}

// HoldListing asks for a page of a member's holds.
type HoldListing struct {
	MemberRef
	After uint32 `query:"after" help:"How many torrents to skip: the previous page's next."`
}

// HoldList is a page of a member's holds.
type HoldList struct {
	Delay
	Holds        []Hold `json:"holds" help:"Up to 200, by bytes in doubt and then pending."`
	Count        int    `json:"count" help:"How many torrents there are on all pages."`
	Next         int    `json:"next,omitempty" help:"The after of the next page, if there is one."`
	OlderLeftOut bool   `json:"older_left_out,omitempty" help:"Whether the member has more than 20,000 verdicts."`
	Partial      bool   `json:"partial" help:"Whether older verdicts or further torrents are left out."`
}

// Holds tells a moderator why a member's upload is held.
var Holds = operation("members.holds", "GET /v1/members/{id}/holds", ScopeReview,
	"By torrent, what is pending, in doubt, released and forfeited, why, and when it is next looked at. It covers the latest 20,000 verdicts.",
	func(c call, r *HoldListing) (list HoldList, _ error) {
		account, err := askLedger(c.Service, r.ID, ledger.GetMember, &r.ID)
		if err != nil {
			return list, err
		}
		holds := holdTable{positions: map[model.InfoHash]int{}}
		err = c.walk(r.ID, verdictsBefore(account.Last, holdVerdictsSearched), func(step *ledger.StoredStep) bool {
			holds.add(step)
			return step.Position < account.Last
		})
		holds.compensate(totalsOf(&account).Compensated)
		if err == nil {
			err = holds.addReasons(c.Service, r.ID)
		}
		if err == nil {
			list.Delay, err = holds.addOutlooks(c.Service, r.ID)
		}
		slices.SortStableFunc(holds.rows, func(a, b Hold) int {
			return cmp.Or(cmp.Compare(b.Recovering, a.Recovering), cmp.Compare(b.Pending, a.Pending), cmp.Compare(b.Forfeited, a.Forfeited), a.InfoHash.Compare(b.InfoHash))
		})
		list.Holds, list.Count = pageAfter(holds.rows, r.After), len(holds.rows)
		if next := int(r.After) + len(list.Holds); next < list.Count {
			list.Next = next
		}
		for i := range list.Holds {
			list.Holds[i].Deleted = c.IsDeleted(list.Holds[i].InfoHash)
		}
		c.updateReasons(r.ID, list.Holds)
		list.OlderLeftOut = account.Last.Verdicts() > holdVerdictsSearched
		list.Partial = list.Next != 0 || list.OlderLeftOut
		return list, err
	})

// IsDeleted reports whether this node's copy of the directory has a torrent as deleted.
func (s *Service) IsDeleted(hash model.InfoHash) bool {
	t, err := s.torrent(hash)
	return err == nil && t.Deleted
}

// holdTable sorts a member's history by torrent. The ledger keeps one balance, so bytes that
// move without a finding about their torrent are taken from the torrents held longest.
type holdTable struct {
	rows      []Hold // in order of their first hold
	positions map[model.InfoHash]int
}

func (b *holdTable) row(hash model.InfoHash) *Hold {
	i, known := b.positions[hash]
	if !known {
		i, b.positions[hash], b.rows = len(b.rows), len(b.rows), append(b.rows, Hold{InfoHash: hash})
	}
	return &b.rows[i]
}

func (b *holdTable) add(step *ledger.StoredStep) {
	later := step.Outcome.Later
	if i, known := b.positions[step.Finding.InfoHash]; known {
		later.Credited -= b.rows[i].release(min(later.Credited, max(0, step.Finding.Released)))
	}
	if step.Kind == ledger.StepRelease {
		for _, paid := range step.Release.Holds {
			if i, known := b.positions[paid.InfoHash]; known {
				b.rows[i].release(paid.Bytes)
			}
		}
		return
	}
	if v := &step.Outcome.Verdict; v.Credited < v.Claimed {
		row, forfeited := b.row(v.InfoHash), step.Outcome.Credit.Forfeited
		row.Recovering, row.Forfeited, row.Reason = row.Recovering+v.Claimed-v.Credited-forfeited, row.Forfeited+forfeited, judge.Explain(v)
		row.WindowStartMs, row.awaitedDownloads, row.Code = v.WindowStartMs, awaitedDownloads(v), new(holdreason.Of(v.Hold))
		if v.AtBar || v.Convicted {
			*row.Code = holdreason.CreditStopped
		}
	}
	for i := 0; i < len(b.rows) && later.Credited+later.Forfeited > 0; i++ {
		row := &b.rows[i]
		later.Credited -= row.release(later.Credited)
		forfeited := min(later.Forfeited, row.Recovering)
		row.Recovering, row.Forfeited, later.Forfeited = row.Recovering-forfeited, row.Forfeited+forfeited, later.Forfeited-forfeited
	}
	for i := 0; step.Kind == ledger.StepPardon && step.Unpaid.Bytes == 0 && i < len(b.rows); i++ {
		b.rows[i].Compensated = b.rows[i].Forfeited
	}
}

// addReasons divides the bytes in doubt by reason. Where the ledger knows all their torrents, it also corrects the guess at which were paid.
func (b *holdTable) addReasons(s *Service, member model.MemberID) error {
	if !new(s.Directory.Policy()).Follows(model.StaffSeeTheHolds) {
		return nil
	}
	held, err := askLedger(s, member, ledger.ReadHeldNow, &member)
	byTorrent := map[model.InfoHash]*[holdreason.Count]int64{}
	for _, h := range held {
		byTorrent[h.InfoHash] = cmp.Or(byTorrent[h.InfoHash], new([holdreason.Count]int64))
		byTorrent[h.InfoHash][h.Reason] += h.Bytes
	}
	for i := 0; i < len(b.rows) && err == nil; i++ {
		row, inDoubt := &b.rows[i], int64(0)
		for code, bytes := range cmp.Or(byTorrent[row.InfoHash], new([holdreason.Count]int64)) {
			if inDoubt += bytes; bytes > 0 {
				row.ByReason = append(row.ByReason, HeldPart{holdreason.Code(code), bytes, holdreason.Code(code).Release()})
			}
		}
		slices.SortStableFunc(row.ByReason, func(a, b HeldPart) int { return cmp.Compare(b.Bytes, a.Bytes) })
		if byTorrent[model.InfoHash{}] == nil {
			row.Recovering, row.Released = inDoubt, max(0, row.Released+row.Recovering-inDoubt)
		}
	}
	return err
}

// compensate shows, against the torrents held longest, the part of a member's total that no pardon explains.
func (b *holdTable) compensate(total int64) {
	for i := range b.rows {
		total -= b.rows[i].Compensated
	}
	for i := 0; i < len(b.rows) && total > 0; i++ {
		more := min(total, b.rows[i].Forfeited-b.rows[i].Compensated)
		b.rows[i].Compensated, total = b.rows[i].Compensated+more, total-more
	}
}

// release moves up to so many bytes out of doubt, and returns how many it did.
func (h *Hold) release(bytes int64) int64 {
	bytes = min(bytes, h.Recovering)
	h.Recovering, h.Released = h.Recovering-bytes, h.Released+bytes
	return bytes
}

func (b *holdTable) addOutlooks(s *Service, member model.MemberID) (Delay, error) {
	judgedHeld := fanout.ByGroup[model.InfoHash]{}
	for _, row := range b.rows {
		if row.Recovering > 0 {
			judgedHeld.Add(s.Layout.TorrentGroup(row.InfoHash), row.InfoHash)
		}
	}
	parts, delay, err := fromServing(s.Layout.TorrentGroups(), func(group fsm.Group) (torrent.ProgressList, error) {
		return torrent.ReadProgress.Call(s.Cluster, group, &torrent.ProgressRequest{Member: member, Hashes: judgedHeld[group]})
	})
	for _, progress := range slices.Concat(fanout.Present(parts)...) {
		row := b.row(progress.InfoHash)
		row.Pending, row.NextLookMs = progress.Unsealed, progress.NextDueMs
	}
	return delay, err
}
