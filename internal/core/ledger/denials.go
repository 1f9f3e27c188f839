package ledger

import (
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A revocation takes the member's word for the bytes that the machine has denied. The judge has only their sum, and they may have
// been backed or paid since. So under model.NamedDenials the ledger keeps them by name, and matches them as it does late backing.

// denials is what machines have denied of one member's unbacked bytes.
type denials struct {
	byTorrent map[model.InfoHash][]denial
	// named has all that each machine has denied under this rule. The rest of the judge's sum is from earlier levels.
	named map[model.HostID]int64
}

type denial struct {
	host model.HostID
	lot
	// others is what else of its claim is unbacked.
	others int64
}

func (d *denial) Code(c *codec.Coder) {
	codec.Uint(c, &d.host)
	d.lot.Code(c)
	codec.Int(c, &d.others)
}

func (d *denials) Code(c *codec.Coder) {
	codec.MapFunc(c, &d.byTorrent, model.InfoHash.Compare, func(c *codec.Coder, hash *model.InfoHash) { hash.Code(c) }, codec.Slice[denial])
	codec.Map(c, &d.named, codec.Uint[model.HostID], codec.Int[int64])
}

func (d *denials) name(hash model.InfoHash) bool { return d != nil && len(d.byTorrent[hash]) > 0 }

func (d *denials) set(hash model.InfoHash, list []denial) {
	if d.byTorrent[hash] = slices.DeleteFunc(list, func(one denial) bool { return one.bytes <= 0 }); len(d.byTorrent[hash]) == 0 {
		delete(d.byTorrent, hash)
	}
}

// followDenials comes after a step has moved the holds. They last as long as the record's, which would otherwise pass for those of an earlier level.
func (h *holds) followDenials(step *Step, after *judge.Record) {
	if !after.HasDenials() {
		h.denials = nil
		return
	}
	if step.Kind != StepFinding {
		return
	}
	f := &step.Finding
	if h.denials != nil && f.Released > 0 {
		h.lowerDenials(f)
	}
	for _, seen := range f.Hosts {
		if seen.Denied > 0 {
			h.deny(seen.Host, step.hold(min(seen.Denied, f.Claimed)), seen.Denied, max(0, f.Claimed-max(0, f.Backed)-seen.Denied))
		}
	}
}

// deny notes a part of a claim. A torrent's list of holdsMax merges them, as a book does.
func (h *holds) deny(host model.HostID, part hold, named, others int64) {
	if h.denials == nil {
		h.denials = &denials{map[model.InfoHash][]denial{}, map[model.HostID]int64{}}
	}
	d, added := h.denials, denial{host, lot{windowMs: part.windowMs, percent: part.percent(), bytes: part.bytes}, others}
	d.named[host] = model.Add(d.named[host], named)
	list := d.byTorrent[part.hash]
	if at := slices.IndexFunc(list, func(one denial) bool { return one.host == host && one.percent == added.percent }); at >= 0 && len(list) >= holdsMax {
		one := &list[at]
		one.windowMs, one.bytes, one.others = max(one.windowMs, added.windowMs), model.Add(one.bytes, added.bytes), model.Add(one.others, others)
	} else {
		d.set(part.hash, append(list, added))
	}
}

// lowerDenials follows late backing, which is for a window's other bytes before its denied ones. The scorer names merged claims
// by their first window, so backing for an earlier one lowers a denial too, as far as the holds lack its bytes.
func (h *holds) lowerDenials(f *evidence.Finding) {
	list := h.denials.byTorrent[f.InfoHash]
	if len(list) == 0 {
		return
	}
	unbacked, lowered := map[int64]int64{}, map[model.HostID]int64{}
	for _, l := range h.lotsOf(f.InfoHash) {
		unbacked[l.windowMs] = model.Add(unbacked[l.windowMs], l.bytes)
	}
	releases := releasesOf(f)
	for i := range list {
		one := &list[i]
		var own, upToOwn int64
		for _, r := range releases {
			if r.windowMs == one.windowMs {
				own += r.bytes
			}
			if r.windowMs <= one.windowMs {
				upToOwn += r.bytes
			}
		}
		fall := min(one.bytes, max(0, own-one.others, min(one.bytes-unbacked[one.windowMs], upToOwn, f.Released-lowered[one.host])))
		one.bytes, one.others, lowered[one.host] = one.bytes-fall, max(0, one.others-own), lowered[one.host]+fall
	}
	h.denials.set(f.InfoHash, list)
}

// believe marks the withheld bytes that a machine has denied as backed, and tells the judge what has become of all that it denied.
// The record then forgets those bytes, so whatever backs them later finds them pardoned.
func (h *holds) believe(host model.HostID) (denied ruling.Denied) {
	if h.departed == nil {
		return denied
	}
	for _, lots := range h.departed.byTorrent {
		for _, l := range lots {
			if l.fate == released || l.fate == observed { // a denial without a name may be of these
				denied.Named = model.Add(denied.Named, l.bytes)
			}
		}
	}
	if h.denials == nil || h.denials.named[host] == 0 {
		return denied
	}
	denied.Named = model.Add(denied.Named, h.denials.named[host])
	delete(h.denials.named, host)
	held, lost := h.books()
	for _, hash := range slices.SortedFunc(maps.Keys(h.denials.byTorrent), model.InfoHash.Compare) {
		list, m := h.denials.byTorrent[hash], &match{}
		for i := range list {
			if list[i].host == host {
				m.wanted, list[i].bytes = append(m.wanted, list[i].lot), 0
			}
		}
		if h.denials.set(hash, list); len(m.wanted) > 0 {
			h.believeOn(hash, m, held, lost, &denied)
		}
	}
	return denied
}

func (h *holds) believeOn(hash model.InfoHash, m *match, held, lost *book, denied *ruling.Denied) {
	settled := slices.Clone(m.wanted)
	m.lots = h.lotsOf(hash)
	m.placeAll(0)
	h.departed.set(hash, m.lots)
	for _, l := range m.held {
		denied.Held += l.bytes - held.back(slices.Values(held.ofWindow(hash, l.windowMs)), l.bytes)
	}
	// Below level 7 the observing stage's payments have the fate of forfeited bytes, but are not among the lost.
	unpaid := m.cover.Unheld - m.paid
	for _, l := range settled {
		bytes := min(unpaid, l.bytes)
		unpaid -= bytes - lost.back(slices.Values(lost.ofWindow(hash, l.windowMs)), bytes)
		h.departed.add(pardoned, hold{hash: hash, windowMs: l.windowMs, bytes: l.bytes, weighted: model.Scale(l.bytes, l.percent, 100)})
	}
	if len(lost.list)-lost.emptied >= holdsMax { // they have been merged
		unpaid = lost.back(slices.Values(lost.of(hash)), unpaid)
	}
	denied.Lost += m.cover.Unheld - m.paid - unpaid
	denied.Paid += m.paid + unpaid
	denied.Advanced += m.cover.Advanced
}

// cloneWhole is clone with the departures and the denials.
func (h *holds) cloneWhole() holds {
	whole := h.clone()
	if h.departed != nil {
		whole.departed = new(*h.departed)
		whole.departed.byTorrent = cloneLists(h.departed.byTorrent)
	}
	if h.denials != nil {
		whole.denials = &denials{cloneLists(h.denials.byTorrent), maps.Clone(h.denials.named)}
	}
	return whole
}

func cloneLists[T any](lists map[model.InfoHash][]T) map[model.InfoHash][]T {
	clone := make(map[model.InfoHash][]T, len(lists))
	for hash, list := range lists {
		clone[hash] = slices.Clone(list)
	}
	return clone
}

// voidLateDenials follows a finding that was scored before a machine was revoked, and has arrived after that.
func (s *Shard) voidLateDenials(account *Account, f *evidence.Finding, atMs int64) {
	for _, seen := range f.Hosts {
		if seen.Denied > 0 && s.policy().Revokes(seen.Host) && s.policy().Follows(model.NamedDenials) {
			s.take(account, &Step{Kind: StepVoid, AtMs: atMs, Host: seen.Host})
		}
	}
}
