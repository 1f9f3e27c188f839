package ledger

import (
	"iter"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// CheckedItem is the most that a release may pay a member on a torrent, with what that swarm says today.
type CheckedItem struct {
	Releasable
	Unproved evidence.Unproved
}

// Code implements codec.Value.
func (i *CheckedItem) Code(c *codec.Coder) {
	i.Releasable.Code(c)
	i.Unproved.Code(c)
}

// CheckedPage has items in the order of ListReleasable.
type CheckedPage struct {
	Selection
	Items []CheckedItem
}

// Code implements codec.Value.
func (p *CheckedPage) Code(c *codec.Coder) {
	p.Selection.Code(c)
	codec.Slice(c, &p.Items)
}

// paidPart is the part of a hold that a release pays, and the bytes that it leaves.
type paidPart struct {
	hold
	left int64
}

// payable yields each member of a page with the parts of its holds that a release pays now, unless there are none.
func (s *Shard) payable(page *CheckedPage) iter.Seq2[*Account, []paidPart] {
	return func(yield func(*Account, []paidPart) bool) {
		for rest := page.Items; len(rest) > 0; fsm.Pause(s.archive) {
			end := 1
			for end < len(rest) && rest[end].Member == rest[0].Member {
				end++
			}
			items := rest[:end]
			rest = rest[end:]
			if row := s.accounts.find(items[0].Member); row == nil || !page.hasRow(row) {
				continue
			}
			account := s.accounts.get(items[0].Member)
			if parts := s.payableOf(&page.Selection, &account, items); len(parts) > 0 && !yield(&account, parts) {
				return
			}
		}
	}
}

func (s *Shard) payableOf(l *Selection, account *Account, items []CheckedItem) (parts []paidPart) {
	find := func(hash model.InfoHash) (int, bool) {
		return slices.BinarySearchFunc(items, hash, func(item CheckedItem, hash model.InfoHash) int { return item.InfoHash.Compare(hash) })
	}
	first, last := prefixOf(items[0].InfoHash), prefixOf(items[len(items)-1].InfoHash)
	chosen, _ := s.chosenHolds(l, account, func(hash model.InfoHash) (listed bool) {
		if prefix := prefixOf(hash); prefix >= first && prefix <= last {
			_, listed = find(hash)
		}
		return listed
	})
	for len(chosen) > 0 {
		end := 1
		for end < len(chosen) && chosen[end].hash == chosen[0].hash {
			end++
		}
		i, _ := find(chosen[0].hash)
		parts, chosen = items[i].appendParts(parts, l, chosen[:end], account.HasUnprovedClaims()), chosen[end:]
	}
	return parts
}

// appendParts chooses among all of the member's holds on the item's torrent. It leaves those that rest on free downloads.
func (i *CheckedItem) appendParts(parts []paidPart, l *Selection, all holdList, hasUnprovedClaims bool) []paidPart {
	// A verdict names only its weightiest reason, so where the swarm cannot tell, one hold speaks for the others. It keeps no
	// downloads that were not counted. A hold from before reasons were kept may be any of the member's.
	if slices.ContainsFunc(all, func(h hold) bool { return h.reason.uncounted || h.heldAtMs == 0 && hasUnprovedClaims }) {
		return parts
	}
	doubtful := slices.ContainsFunc(all, func(h hold) bool { return h.reason.unproved && !i.Unproved.Knows(h.windowMs) })
	candidates := slices.DeleteFunc(all, func(h hold) bool { return !l.hasHold(&h) || doubtful && !i.Unproved.Knows(h.windowMs) })
	bytes, worth := min(i.Bytes, candidates.bytes()-i.Unproved.Bytes), i.Worth
	for _, unproved := range [...]bool{false, true} {
		for _, h := range candidates {
			taken := min(h.bytes, bytes)
			if h.reason.unproved != unproved || taken <= 0 {
				continue
			}
			if model.Scale(h.weighted, taken, h.bytes) > worth { // dearer bytes have taken the place of those that were shown
				taken = model.Scale(h.bytes, worth, h.weighted)
			}
			if part := h.split(taken); taken > 0 {
				parts, bytes, worth = append(parts, paidPart{part, h.bytes}), bytes-taken, worth-part.weighted
			}
		}
	}
	return parts
}

// QuoteRelease returns what PayRelease would pay of a page.
var QuoteRelease = fsm.Query(164, func(s *Shard, page *CheckedPage) (quoted Releasables, _ error) {
	for account, parts := range s.payable(page) {
		for i := range parts {
			quoted = addReleasable(quoted, account.Member, &parts[i].hold)
		}
	}
	return quoted, nil
}).Since(model.Level(model.StaffReleases))
