package ledger

import (
	"encoding/binary"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/holdreason"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Selection says which held bytes staff want to release.
type Selection struct {
	Standing judge.Standing
	// Members and Torrents rise. An empty list means all.
	Members  []model.MemberID
	Torrents []model.InfoHash
	Reasons  holdreason.Set
	// HeldByMs is when staff looked. Nothing that was held since is paid.
	HeldByMs int64
}

// Code implements codec.Value.
func (l *Selection) Code(c *codec.Coder) {
	codec.Uint(c, &l.Standing)
	codec.Slice(c, &l.Members)
	codec.Slice(c, &l.Torrents)
	codec.Uint(c, &l.Reasons)
	codec.Int(c, &l.HeldByMs)
}

func (l *Selection) hasRow(r *row) bool {
	if r.judgedHeld == 0 || r.standing != l.Standing {
		return false
	}
	_, named := slices.BinarySearch(l.Members, r.member)
	return named || len(l.Members) == 0
}

func (l *Selection) hasHold(h *hold) bool {
	return h.heldAtMs <= l.HeldByMs && l.Reasons.Has(h.reason.code)
}

func hasTorrent(rising []model.InfoHash, hash model.InfoHash) bool {
	_, found := slices.BinarySearchFunc(rising, hash, model.InfoHash.Compare)
	return found
}

// LeftOut is the bytes of the selected members and torrents that a release does not pay.
type LeftOut struct {
	FreeDownloads int64 `json:"free_downloads" help:"Bytes that may rest on free downloads that nobody has proved."`
	OtherReasons  int64 `json:"other_reasons" help:"Bytes that are held for a reason that was not chosen."`
	StoppedCredit int64 `json:"stopped_credit" help:"Bytes of members that are banned, disabled or erased, or whose credit is stopped."`
	NoTorrent     int64 `json:"no_torrent" help:"Bytes from before feature level 4 whose torrent was not kept. A pardon pays them."`
}

func (o *LeftOut) amounts() [4]*int64 {
	return [...]*int64{&o.FreeDownloads, &o.OtherReasons, &o.StoppedCredit, &o.NoTorrent}
}

// Add adds another's bytes.
func (o *LeftOut) Add(other LeftOut) {
	for i, amount := range o.amounts() {
		*amount = model.Add(*amount, *other.amounts()[i])
	}
}

// chosenHolds returns all of a member's holds on the selected torrents that fit, by torrent, if it can be paid.
func (s *Shard) chosenHolds(l *Selection, account *Account, fits func(model.InfoHash) bool) (chosen holdList, out LeftOut) {
	all, named := s.holds[account.Member].held, int64(0)
	for i := range all {
		if h := &all[i]; h.bytes > 0 && h.hash != (model.InfoHash{}) {
			if named += h.bytes; fits(h.hash) && (len(l.Torrents) == 0 || hasTorrent(l.Torrents, h.hash)) {
				chosen = append(chosen, *h)
			}
		}
	}
	if len(l.Torrents) == 0 && fits(model.InfoHash{}) {
		out.NoTorrent = account.JudgedHeld() - named
	}
	if account.Banned || account.StopsCredit() || account.Owed() > 0 {
		out.StoppedCredit = chosen.bytes()
		return nil, out
	}
	slices.SortStableFunc(chosen, func(a, b hold) int { return a.hash.Compare(b.hash) })
	return chosen, out
}

// ReleaseCursor is a place among a shard's holds: a row, and below it the first two bytes of an info hash.
type ReleaseCursor uint64

const (
	prefixBits = 16
	// ReleaseEnd is the place after all.
	ReleaseEnd = ^ReleaseCursor(0)
	// A page ends after about so many holds or members, since it becomes one command.
	releaseHoldsMax, releaseMembersMax = 1000, 64
)

// Releasable is one member's bytes on one torrent that a selection pays.
type Releasable struct {
	Member model.MemberID
	Priced
}

// Code implements codec.Value.
func (r *Releasable) Code(c *codec.Coder) {
	r.Member.Code(c)
	r.code(c)
}

// ReleasablePage lists each member's torrents together, in rising order.
type ReleasablePage struct {
	Items   Releasables
	LeftOut LeftOut
	Next    ReleaseCursor
}

// Code implements codec.Value.
func (p *ReleasablePage) Code(c *codec.Coder) {
	p.Items.Code(c)
	for _, amount := range p.LeftOut.amounts() {
		codec.Int(c, amount)
	}
	codec.Uint(c, &p.Next)
}

// ReleasableRequest asks for the page from a place.
type ReleasableRequest struct {
	Selection
	From ReleaseCursor
}

// Code implements codec.Value.
func (r *ReleasableRequest) Code(c *codec.Coder) {
	r.Selection.Code(c)
	codec.Uint(c, &r.From)
}

// ListReleasable pages through what a selection would pay if all free downloads were proved. A page may be empty before the end.
// A member with many holds is cut into ranges of info hashes.
var ListReleasable = fsm.Query(162, func(s *Shard, r *ReleasableRequest) (page ReleasablePage, _ error) {
	page.Next = r.From
	for rows, members, holds := 0, 0, 0; rows < heldRowsMax && members < releaseMembersMax && holds < releaseHoldsMax; rows++ {
		i, from := int(page.Next>>prefixBits), int(uint16(page.Next))
		if i >= len(s.accounts.rows) {
			page.Next = ReleaseEnd
			break
		}
		to := 1 << prefixBits
		if row := &s.accounts.rows[i]; r.hasRow(row) {
			account, count := s.accounts.at(row), len(s.holds[row.member].held)
			if count > releaseHoldsMax && len(r.Torrents) == 0 {
				to = min(to, from+1+(to-from)*releaseHoldsMax/s.holdsFrom(row.member, from))
			}
			chosen, out := s.chosenHolds(&r.Selection, &account, func(hash model.InfoHash) bool { return prefixOf(hash) >= from && prefixOf(hash) < to })
			page.add(&r.Selection, row.member, chosen)
			page.LeftOut.Add(out)
			members, holds = members+1, holds+count
			fsm.Pause(s.archive)
		}
		page.Next += ReleaseCursor(to - from)
	}
	return page, nil
}).Since(model.Level(model.StaffReleases))

func prefixOf(hash model.InfoHash) int { return int(binary.BigEndian.Uint16(hash[:])) }

// holdsFrom returns one more than the number of a member's holds from a prefix on.
func (s *Shard) holdsFrom(member model.MemberID, prefix int) int {
	count, all := 1, s.holds[member].held
	for i := range all {
		if all[i].bytes > 0 && prefixOf(all[i].hash) >= prefix {
			count++
		}
	}
	return count
}

func (p *ReleasablePage) add(l *Selection, member model.MemberID, chosen holdList) {
	for i := range chosen {
		switch h := &chosen[i]; {
		case h.heldAtMs > l.HeldByMs:
		case h.reason.uncounted:
			p.LeftOut.Add(LeftOut{FreeDownloads: h.bytes})
		case l.hasHold(h):
			p.Items = addReleasable(p.Items, member, h)
		default:
			p.LeftOut.Add(LeftOut{OtherReasons: h.bytes})
		}
	}
}

// addReleasable adds a hold to the last item, or to a new one.
func addReleasable(items Releasables, member model.MemberID, h *hold) Releasables {
	if last := len(items) - 1; last < 0 || items[last].Member != member || items[last].InfoHash != h.hash {
		items = append(items, Releasable{member, Priced{InfoHash: h.hash}})
	}
	sum := &items[len(items)-1]
	sum.Bytes, sum.Worth = sum.Bytes+h.bytes, model.Add(sum.Worth, h.weighted)
	return items
}
