package directory

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A torrent that is deleted and uploaded again keeps its hash, and the site gives it a new id.
// What members did before belongs to the old id, however late the site hears of it.

const (
	// formerIDsKeptMs outlasts the feed's events.
	formerIDsKeptMs = 32 * model.DayMs
	// formerIDsMax bounds one torrent's.
	formerIDsMax = 64
)

// FormerID is the site id that a torrent had through UntilMs.
type FormerID struct {
	SiteID  uint64
	UntilMs int64
}

// Code implements codec.Value.
func (f *FormerID) Code(c *codec.Coder) {
	codec.Uint(c, &f.SiteID)
	codec.Int(c, &f.UntilMs)
}

// SiteIDs is the ids that a site has had for one hash. Former is oldest first, and empty below feature level 3.
type SiteIDs struct {
	Former  []FormerID
	Current uint64
}

// At returns the id at a time.
func (ids SiteIDs) At(atMs int64) uint64 {
	for _, former := range ids.Former {
		if atMs <= former.UntilMs {
			return former.SiteID
		}
	}
	return ids.Current
}

// ChangedIn reports whether the id changed during a period.
func (ids SiteIDs) ChangedIn(period model.Period) bool {
	return slices.ContainsFunc(ids.Former, func(f FormerID) bool { return period.FromMs <= f.UntilMs && f.UntilMs < period.ToMs })
}

// SiteIDChangedMs returns when a torrent's id last changed, by the local copy, or zero.
func (d *Directory) SiteIDChangedMs(hash model.InfoHash) int64 {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if former := d.formerIDs[hash]; len(former) > 0 {
		return former[len(former)-1].UntilMs
	}
	return 0
}

// SiteIDs returns a torrent's ids from the local copy. One that the copy lacks has none.
func (d *Directory) SiteIDs(hash model.InfoHash) SiteIDs {
	d.mu.RLock()
	defer d.mu.RUnlock()
	torrent, known := d.lookUp(hash)
	if !known {
		return SiteIDs{}
	}
	return SiteIDs{slices.Clone(d.formerIDs[hash]), torrent.SiteID}
}

// setSiteID remembers the id that it replaces. A torrent's first id also names what came before it.
func (s *state) setSiteID(torrent *Torrent, id uint64, atMs int64) {
	if torrent.SiteID != 0 && torrent.SiteID != id && s.policy.Follows(model.SiteIDs) {
		former := slices.DeleteFunc(s.formerIDs[torrent.InfoHash], func(f FormerID) bool { return f.UntilMs < atMs-formerIDsKeptMs })
		former = append(former, FormerID{torrent.SiteID, atMs})
		if s.formerIDs == nil {
			s.formerIDs = map[model.InfoHash][]FormerID{}
		}
		s.formerIDs[torrent.InfoHash] = former[max(0, len(former)-formerIDsMax):]
	}
	torrent.SiteID = id
}
