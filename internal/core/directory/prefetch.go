package directory

import "github.com/lanternhold/lanternhold/internal/core/model"

// Lookup says where Authorize will look for an announce's member and torrent.
type Lookup struct{ ofPasskey, ofHash uint32 }

// LookupOf needs no directory.
func LookupOf(passkey *model.Passkey, hash *model.InfoHash) Lookup {
	return Lookup{hashOf(passkey[:]), hashOf(hash[:])}
}

// Prefetch brings what several calls of Authorize will read into the processor's cache, so that their misses overlap.
// Go has no such instruction, so it reads the memory, and returns a meaningless sum that keeps the compiler from dropping that.
//
//go:noinline
func (d *Directory) Prefetch(lookups []Lookup) (sum uint64) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	for _, l := range lookups {
		sum += uint64(d.byPasskey.homeSlot(l.ofPasskey).next + d.byHash.homeSlot(l.ofHash).next)
	}
	// A row may lie in two lines of the cache.
	for _, l := range lookups {
		if row, found := d.byPasskey.guess(l.ofPasskey); found {
			member := d.members.peek(row)
			sum += uint64(member.ID) + uint64(member.revision)
		}
		if row, found := d.byHash.guess(l.ofHash); found {
			torrent := d.torrents.peek(row)
			sum += uint64(torrent.hash[0]) + torrent.ids
		}
	}
	return sum
}

// homeSlot returns the slot at which a search begins.
func (x *rowIndex) homeSlot(hash uint32) slot {
	if part := &x[hash>>24]; len(part.slots) > 0 {
		return part.slots[part.home(hash)]
	}
	return slot{}
}
