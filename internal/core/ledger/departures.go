package ledger

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A swarm can back a claim long after its bytes have stopped being held, and knows nothing of that. So under
// model.NamedReleases the ledger remembers such bytes by torrent and window, and their backing pays no others.

// fate is what has become of some bytes that no download has backed yet. Late backing takes those of one window in this order.
type fate uint8

const (
	stillHeld fate = iota
	// believed were paid for what a revoked machine had denied. They stand for those bytes, so their backing pays any that are held.
	believed
	// The others are as in ruling.Cover.
	advanced
	unheld
	pardoned
	// released were paid by staff, and observed, from level 7, by the observing stage. Both count as unheld.
	released
	observed
	// tooFast, from level 7, stands beside the hold of a claim that was past the limit on speed. It takes that claim's backing, which pays nothing.
	tooFast
)

// lot is the unbacked bytes of one torrent and window that have the same fate.
type lot struct {
	windowMs, percent, bytes int64
	fate                     fate
}

func (l *lot) Code(c *codec.Coder) {
	codec.Int(c, &l.windowMs)
	codec.Int(c, &l.percent)
	codec.Int(c, &l.bytes)
	codec.Uint(c, &l.fate)
}

const (
	// lotAgeMax, in the scorer's ages, is derived: the scorer forgets a period at its first visit after 2,048, and visits every 256.
	lotAgeMax, lotSweepAges = 2560, 64
)

// departures is one member's lots that are no longer held.
type departures struct {
	byTorrent map[model.InfoHash][]lot
	sweptAtMs int64
	// pooledToMs is set if bytes without a name had departed, or were held, when the member's first step of level 5 came then.
	pooledToMs int64
}

func (d *departures) Code(c *codec.Coder) {
	codec.MapFunc(c, &d.byTorrent, model.InfoHash.Compare, func(c *codec.Coder, hash *model.InfoHash) { hash.Code(c) }, codec.Slice[lot])
	codec.Int(c, &d.sweptAtMs)
	codec.Int(c, &d.pooledToMs)
}

func (d *departures) empty() bool { return d == nil || len(d.byTorrent) == 0 }

// add notes holds that have met a fate. A torrent's list of holdsMax merges them, as a book does.
func (d *departures) add(fate fate, parts ...hold) {
	for i := range parts {
		h := &parts[i]
		if d == nil || h.bytes <= 0 || h.hash == (model.InfoHash{}) {
			continue
		}
		lots, added := d.byTorrent[h.hash], lot{h.windowMs, h.percent(), h.bytes, fate}
		at := slices.IndexFunc(lots, func(l lot) bool {
			return l.fate == fate && l.percent == added.percent && (l.windowMs == added.windowMs || len(lots) >= holdsMax)
		})
		if at < 0 {
			d.byTorrent[h.hash] = append(lots, added)
		} else {
			lots[at].windowMs, lots[at].bytes = max(lots[at].windowMs, added.windowMs), model.Add(lots[at].bytes, added.bytes)
		}
	}
}

// pardon follows the record, which a pardon makes forget all its unbacked bytes.
func (d *departures) pardon() {
	for _, lots := range d.byTorrent {
		for i := range lots {
			lots[i].fate = pardoned
		}
	}
}

func (d *departures) set(hash model.InfoHash, lots []lot) {
	if d.byTorrent[hash] = lots; len(lots) == 0 {
		delete(d.byTorrent, hash)
	}
}

// sweep forgets, now and then, the lots that no swarm can back any more, unless a revocation may still look for them.
func (d *departures) sweep(nowMs int64, denials *denials, policy *model.Policy) {
	ageMs := max(policy.WindowMs, policy.IntervalMs)
	if nowMs-d.sweptAtMs < lotSweepAges*ageMs {
		return
	}
	for _, hash := range slices.Collect(maps.Keys(d.byTorrent)) {
		if !denials.name(hash) {
			d.set(hash, slices.DeleteFunc(d.byTorrent[hash], func(l lot) bool { return l.windowMs < nowMs-lotAgeMax*ageMs }))
		}
	}
	d.sweptAtMs = nowMs
}

func byWindow(a, b lot) int {
	return cmp.Or(cmp.Compare(a.windowMs, b.windowMs), cmp.Compare(a.fate, b.fate))
}

func byFate(a, b lot) int {
	return cmp.Or(cmp.Compare(a.fate, b.fate), cmp.Compare(a.windowMs, b.windowMs))
}
