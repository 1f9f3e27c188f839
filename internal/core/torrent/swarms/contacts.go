package swarms

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/neighbours"
)

// A peer list needs a few bytes of each of 50 records, and in a swarm on the heap each record is a cache miss.
// So the leader keeps those bytes in the order in which lists read them: by place in the lists of leechers and
// seeders, or by number in a storm. They are filled as they are read, and are no part of the state.

// Contact is what a peer list needs of a record. Its zero value is not yet filled.
type Contact struct {
	Record  int32
	Address [6]byte
	Role    Role
	Kind    contactKind
}

type contactKind uint8

// The bits of a Contact's Kind.
const (
	contactFilled contactKind = 1 << iota
	ContactWide
	ContactHasOlder
)

// contacts follows from the records. Whatever changes a record's role, place or address, or adds one, must forget that record.
type contacts struct {
	byPlace [RoleGone][]Contact
	// byNumber has the newest record of each member of storm.
	byNumber []Contact
	storm    *neighbours.Graph
}

func kindOf(flags peerFlags) contactKind {
	if flags&FlagWide != 0 {
		return contactFilled | ContactWide
	}
	return contactFilled
}

// Contact returns that of a record, or an unlisted one for NoPeer. Only a storm asks for ContactHasOlder, so a packed swarm may leave that out.
func (sw *Swarm) Contact(i int32) Contact {
	if i == NoPeer {
		return Contact{Record: NoPeer, Role: RoleGone, Kind: contactFilled}
	}
	if sw.isUnread(i) {
		k := sw.body.key(int(i))
		return Contact{i, k.address(), k.role(), kindOf(k.flags())}
	}
	p := &sw.peers[i]
	c := Contact{i, p.address, p.Role, kindOf(p.Flags)}
	if p.Older != NoPeer {
		c.Kind |= ContactHasOlder
	}
	return c
}

// keptContacts returns nil for a swarm that keeps none.
func (sw *Swarm) keptContacts() *contacts {
	if sw.contacts == nil && sw.keepsContacts {
		sw.contacts = new(contacts)
	}
	return sw.contacts
}

func grown[T any](items []T, length int) []T {
	if len(items) >= length {
		return items
	}
	return slices.Grow(items, length-len(items))[:length]
}

// ListedContacts sets each of dst to the contact at its place, where the seeders' places follow the leechers'. It leaves
// alone those whose place is not below end. ContactHasOlder may be out of date.
func (sw *Swarm) ListedContacts(dst []Contact, places []int32, end int) {
	leechers := int32(len(sw.lists[RoleLeecher]))
	locate := func(place int32) (Role, int32) {
		if place < leechers {
			return RoleLeecher, place
		}
		return RoleSeeder, place - leechers
	}
	c := sw.keptContacts()
	if dst = dst[:len(places)]; c == nil {
		for n, place := range places {
			if r, at := locate(place); int(place) < end {
				dst[n] = sw.Contact(sw.lists[r][at])
			}
		}
		return
	}
	c.byPlace[RoleLeecher] = grown(c.byPlace[RoleLeecher], min(end, int(leechers)))
	c.byPlace[RoleSeeder] = grown(c.byPlace[RoleSeeder], end-int(leechers))
	for n, place := range places { // a loop of its own, so that its cache misses overlap
		if r, at := locate(place); int(place) < end {
			dst[n] = c.byPlace[r][at]
		}
	}
	for n, place := range places {
		if dst[n].Kind == 0 && int(place) < end {
			r, at := locate(place)
			dst[n] = sw.Contact(sw.lists[r][at])
			c.byPlace[r][at] = dst[n]
		}
	}
}

// StormContacts sets each of dst to the contact of the newest record of the storm's member with its number.
func (sw *Swarm) StormContacts(dst []Contact, numbers []uint32) {
	c := sw.keptContacts()
	if dst = dst[:len(numbers)]; c == nil {
		for n, number := range numbers {
			dst[n] = sw.Contact(sw.NewestOf(sw.Storm.Member(number)))
		}
		return
	}
	if c.storm != sw.Storm {
		c.byNumber, c.storm = nil, sw.Storm
	}
	c.byNumber = grown(c.byNumber, sw.Storm.Len())
	byNumber := c.byNumber
	for n, number := range numbers { // likewise
		dst[n] = byNumber[number]
	}
	for n, number := range numbers {
		if dst[n].Kind == 0 {
			dst[n] = sw.Contact(sw.NewestOf(sw.Storm.Member(number)))
			byNumber[number] = dst[n]
		}
	}
}

// forget comes before a change to p.
func (c *contacts) forget(p *Peer) {
	if c == nil {
		return
	}
	if p.Listed() {
		c.forgetPlace(p.Role, p.Position)
	}
	if c.storm == nil {
		return
	}
	if number, known := c.storm.Number(p.Member); known && int(number) < len(c.byNumber) {
		c.byNumber[number] = Contact{}
	}
}

func (c *contacts) forgetPlace(r Role, at int32) {
	if c != nil && int(at) < len(c.byPlace[r]) {
		c.byPlace[r][at] = Contact{}
	}
}

// renumber follows Compact. It forgets those of which more than the index may have changed.
func (c *contacts) renumber(moved []int32) {
	if c == nil {
		return
	}
	for _, list := range [...][]Contact{c.byPlace[RoleLeecher], c.byPlace[RoleSeeder], c.byNumber} {
		for i := range list {
			if contact := &list[i]; contact.Kind != contactFilled || contact.Record == NoPeer || moved[contact.Record] == NoPeer {
				*contact = Contact{}
			} else {
				contact.Record = moved[contact.Record]
			}
		}
	}
}
