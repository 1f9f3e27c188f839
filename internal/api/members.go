package api

import (
	"cmp"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// MemberRef names a member.
type MemberRef struct {
	ID model.MemberID `path:"id" arg:"" help:"The member's id."`
}

// Totals is a member's standing and running totals.
type Totals struct {
	Member            model.MemberID `json:"member"`
	Standing          judge.Standing `json:"standing" help:"good, suspect or convicted."`
	Claimed           int64          `json:"claimed" help:"Upload as announced: credited + held + forfeited."`
	Credited          int64          `json:"credited"`
	Held              int64          `json:"held"`
	Forfeited         int64          `json:"forfeited"`
	GuiltyVerdicts    int64          `json:"guilty_verdicts"`
	ConvictedAtMs     int64          `json:"convicted_at,omitempty"`
	Downloaded        int64          `json:"downloaded" help:"Download as announced."`
	Pending           int64          `json:"pending" help:"The part of held that only waits for its verdict."`
	Compensated       int64          `json:"compensated,omitempty" help:"The part of forfeited that a pardon or a revocation made up for."`
	Awarded           int64          `json:"awarded" help:"What the site pays: credited upload with multipliers, and compensation."`
	Charged           int64          `json:"charged" help:"What the site charges: download with multipliers."`
	Snatches          int64          `json:"snatches"`
	SeededMs          int64          `json:"seeded_ms"`
	Verdicts          uint32         `json:"verdicts"`
	OpeningUploaded   int64          `json:"opening_uploaded" help:"From the previous tracker; part of no other total."`
	OpeningDownloaded int64          `json:"opening_downloaded"`
	Banned            bool           `json:"banned"`
	Referral          judge.Referral `json:"referral,omitempty" help:"What about a suspect only staff can decide: earlier_conviction, banned_on_judgment, passkey_replaced, needs_new_passkey, conviction_pending, not_dialled, split_claims or hasty_claims."`
	ledger.Corrected
	StorageTotals
}

func totalsOf(a *ledger.Account) Totals {
	return Totals{
		Member: a.Member, Standing: a.Standing, Claimed: a.Claimed, Credited: a.Credited, Held: a.Held(), Forfeited: a.Forfeited,
		GuiltyVerdicts: a.GuiltyVerdicts, ConvictedAtMs: a.ConvictedAtMs, Downloaded: a.Downloaded, Awarded: a.Awarded,
		Charged: a.Charged, Snatches: a.Snatches, SeededMs: a.SeededMs, Verdicts: a.Last.Verdicts(),
		OpeningUploaded: a.OpeningUploaded, OpeningDownloaded: a.OpeningDownloaded, Banned: a.Banned, Pending: a.Pending(), Referral: a.Referral(),
		Compensated: a.JudgedHeld() + a.Forfeited - a.Withheld(), StorageTotals: storageTotalsOf(&a.Storage), Corrected: a.Corrected,
	}
}

// Member is a member's totals and what the site has set for it.
type Member struct {
	Totals
	MemberSettings
	Completeness
}

// MemberSettings is what the site has set for a member.
type MemberSettings struct {
	directory.Multipliers
	CanLeech bool   `json:"can_leech"`
	Disabled bool   `json:"disabled"`
	Erased   bool   `json:"erased"`
	Name     string `json:"name,omitempty"`
	directory.Limits
}

// GetMember reads a member.
var GetMember = operation("members.get", "GET /v1/members/{id}", ScopeRead, "A member's standing and totals.",
	func(c call, r *MemberRef) (Member, error) {
		completeness, err := c.caughtUp(r.ID)
		if err != nil {
			return Member{}, err
		}
		member, err := c.member(r.ID)
		member.Completeness = completeness
		return member, err
	}, eager, in(noRoom))

func (s *Service) member(id model.MemberID) (Member, error) {
	m, err := s.Directory.Member(id)
	if err != nil {
		return Member{}, err
	}
	account, err := ledger.GetMember.Call(s.Cluster, s.Layout.MemberGroup(id), &id)
	settings := MemberSettings{m.Multipliers, m.CanLeech, m.Disabled, m.Erased, s.Directory.MemberName(id), m.Limits}
	return Member{Totals: totalsOf(&account), MemberSettings: settings}, err
}

// PasskeyRef names a member by its passkey.
type PasskeyRef struct {
	Passkey model.Passkey `path:"passkey" arg:"" help:"32 letters or digits."`
}

// LookupPasskey finds the owner of a passkey.
var LookupPasskey = operation("members.lookup", "GET /v1/passkeys/{passkey}", ScopeManage, "The member that has a passkey, without totals.",
	func(c call, r *PasskeyRef) (directory.Member, error) {
		member, known := c.Directory.MemberByPasskey(r.Passkey)
		if !known {
			return member, fsm.Refuse(fsm.NotFound, "unknown passkey")
		}
		return member, nil
	}, in(noRoom))

// askLedger runs an operation on the shard of a member who must be known.
func askLedger[Req, Resp any](s *Service, id model.MemberID, op *fsm.Op[*ledger.Shard, Req, Resp], request *Req) (Resp, error) {
	if _, err := s.Directory.Member(id); err != nil {
		var none Resp
		return none, err
	}
	return op.Call(s.Cluster, s.Layout.MemberGroup(id), request)
}

// Listing asks for a page of a list that only grows.
type Listing struct {
	After uint64 `query:"after" help:"How many rows to skip: the previous page's next."`
}

// ListedMember is what a site needs to tell whether the tracker has its row.
type ListedMember struct {
	directory.Member
	PasskeyTag model.PasskeyTag `json:"passkey_tag,omitempty" help:"The first four bytes of the passkey's SHA-256, as a big-endian number."`
	Name       string           `json:"name,omitempty"`
}

// MemberList is a page of members. The list ends with an empty page.
type MemberList struct {
	Members []ListedMember `json:"members"`
	Next    uint64         `json:"next"`
}

// ListMembers lists members, for a site to compare with its own.
var ListMembers = operation("members.list", "GET /v1/members", ScopeRead, "Members in order of arrival, without totals.",
	func(c call, r *Listing) (MemberList, error) {
		page, err := directory.ListMembers.Call(c.Cluster, fsm.Directory, &directory.Page{After: r.After, Limit: directory.PageRowsMax})
		listed := make([]ListedMember, len(page))
		for i, m := range page {
			if listed[i].Member = m; !m.Erased {
				listed[i].PasskeyTag, listed[i].Name = m.Passkey.Tag(), c.Directory.MemberName(m.ID)
			}
		}
		return MemberList{listed, r.After + uint64(len(page))}, err
	})

// Percentages changes multipliers.
type Percentages struct {
	UpPercent   *uint16 `json:"up_percent" help:"Upload multiplier in percent, 0 to 1000."`
	DownPercent *uint16 `json:"down_percent" help:"Download multiplier in percent, 0 to 1000."`
}

// MemberChange sets the fields that are given.
type MemberChange struct {
	MemberRef
	Passkey *model.Passkey `json:"passkey" secret:"" help:"32 letters or digits. The old one stops working."`
	Percentages
	CanLeech      *bool   `json:"can_leech" help:"Whether the member may download."`
	Disabled      *bool   `json:"disabled" help:"Whether all the member's announces are refused."`
	DownloadSlots *int32  `json:"download_slots" help:"How many torrents the member may download at once, or -1 for any number."`
	HideAddress   *bool   `json:"hide_address" help:"Whether the member's addresses are left out of the peer changes."`
	Name          *string `json:"name" secret:"" help:"What the site calls the member."`
}

// ChangedMember is a member after a change. Its totals need the scope read.
type ChangedMember struct {
	ID model.MemberID `json:"member"`
	*Totals
	MemberSettings
}

// ChangeMember adds or changes a member.
var ChangeMember = operation("members.change", "PATCH /v1/members/{id}", ScopeManage, "Change a member or, given a passkey, add one.",
	func(c call, r *MemberChange) (ChangedMember, error) {
		limits := directory.LimitsChange{DownloadSlots: r.DownloadSlots, HideAddress: r.HideAddress}
		err := changeNamed(c, directory.ChangeNamedMember, &directory.MemberChange{
			ID: r.ID, Passkey: r.Passkey, MultiplierChange: directory.MultiplierChange(r.Percentages), CanLeech: r.CanLeech, Disabled: r.Disabled,
			LimitsChange: limits,
		}, directory.Name{Member: r.ID}, r.Name)
		if err != nil {
			return ChangedMember{}, err
		}
		member, err := c.member(r.ID)
		changed := ChangedMember{ID: r.ID, MemberSettings: member.MemberSettings}
		if c.who.Can(ScopeRead) {
			changed.Totals = &member.Totals
		}
		return changed, err
	})

// EraseMember erases personal data.
var EraseMember = operation("members.erase", "DELETE /v1/members/{id}", ScopeManage,
	"Erase a member's passkey, name, addresses and peer ids for good. History stays, under the id alone.",
	func(c call, r *MemberRef) (Done, error) {
		// The passkey goes first, so that no new announce brings an address back.
		if err := c.catchUpAfter(directory.EraseMember.Do(c.Cluster, c.act, &r.ID)); err != nil {
			return done(err)
		}
		_, err := eachTorrentShard(c.Service, func(shard fsm.Group) (codec.Empty, error) {
			if err := c.unlist(shard); err != nil {
				return codec.Empty{}, err
			}
			// An erasure below level 3 made no unlisting. The id is never used again, so a repeat is harmless.
			return torrent.EraseMember.Call(c.Cluster, shard, &r.ID)
		})
		return done(cmp.Or(err, c.eraseAddresses(r.ID)))
	})
