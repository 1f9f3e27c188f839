package swarms

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/neighbours"
)

// A peer list reads a few bytes of each of 50 records. In a crowded swarm each is a cache
// miss, which would be most of an announce's cost. So the leader copies those bytes into
// arrays that are small enough to stay in the processor's cache. They are filled as they are
// read, and are no part of the state.

// crowdedFrom is the number of records from which that pays. It is chosen: 300 kB of them.
const crowdedFrom = 4096

// Contact is what a peer list needs of a record. Its zero value is not yet filled.
type Contact struct {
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

type contacts struct {
	byRecord []Contact
	// newest has, by a member's number in storm, its newest record plus one.
	newest []int32
	storm  *neighbours.Graph
	// fetched only keeps the compiler from dropping reads.
	fetched contactKind
}

func contactOf(p *Peer) Contact {
	c := Contact{p.address, p.Role, contactFilled}
	if p.Flags&FlagWide != 0 {
		c.Kind |= ContactWide
	}
	if p.Older != NoPeer {
		c.Kind |= ContactHasOlder
	}
	return c
}

// ReadyContacts readies a crowded swarm's contacts for the reply to its record self.
func (sw *Swarm) ReadyContacts(self int32) {
	if len(sw.peers) < crowdedFrom {
		return
	}
	if sw.contacts == nil {
		sw.contacts = new(contacts)
	}
	c := sw.contacts
	c.byRecord = grown(c.byRecord, len(sw.peers))
	c.byRecord[self] = contactOf(&sw.peers[self]) // its announce has just emptied that
}

func grown[T any](items []T, length int) []T {
	if len(items) >= length {
		return items
	}
	return slices.Grow(items, length-len(items))[:length]
}

// Contact returns what a peer list needs of a record. Only a storm asks for ContactHasOlder, so a packed swarm may leave that out.
func (sw *Swarm) Contact(i int32) Contact {
	if sw.isUnread(i) {
		k := sw.body.key(int(i))
		return contactOf(&Peer{address: k.address(), Role: k.role(), Flags: k.flags(), Older: NoPeer})
	}
	if sw.contacts == nil || int(i) >= len(sw.contacts.byRecord) {
		return contactOf(&sw.peers[i])
	}
	c := &sw.contacts.byRecord[i]
	if c.Kind == 0 {
		*c = contactOf(&sw.peers[i])
	}
	return *c
}

// AppendNewest appends NewestOf each of a storm's members, by number, and fetches their contacts.
// Each pass is a loop of a few instructions, so that many of its cache misses overlap.
func (sw *Swarm) AppendNewest(dst []int32, numbers []uint32) []int32 {
	c := sw.contacts
	if c == nil {
		for _, number := range numbers {
			dst = append(dst, sw.NewestOf(sw.Storm.Member(number)))
		}
		return dst
	}
	if c.storm != sw.Storm {
		c.newest, c.storm = nil, sw.Storm
	}
	c.newest = grown(c.newest, sw.Storm.Len())
	dst = grown(dst, len(dst)+len(numbers))
	records, newest, byRecord := dst[len(dst)-len(numbers):], c.newest, c.byRecord
	for i, number := range numbers {
		records[i] = newest[number] - 1
	}
	var fetched contactKind
	for _, record := range records {
		if uint(record) < uint(len(byRecord)) {
			fetched |= byRecord[record].Kind
		}
	}
	c.fetched = fetched
	for i, number := range numbers {
		if records[i] == NoPeer {
			records[i] = sw.NewestOf(sw.Storm.Member(number))
			newest[number] = records[i] + 1
		}
	}
	return dst
}

// forget comes before a change to the record i.
func (c *contacts) forget(i int32) {
	if c != nil && int(i) < len(c.byRecord) {
		c.byRecord[i] = Contact{}
	}
}

// forgetNewest comes with a new record.
func (c *contacts) forgetNewest(p *Peer) {
	if c == nil || c.storm == nil || p.Older == NoPeer {
		return
	}
	if number, known := c.storm.Number(p.Member); known && int(number) < len(c.newest) {
		c.newest[number] = 0
	}
}
