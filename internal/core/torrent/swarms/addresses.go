package swarms

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// addressesIndexedFrom is the size from which a swarm gets an addressIndex. Chosen: below it
	// a walk over the records takes a few microseconds.
	addressesIndexedFrom = 256
	// An index begins with 2 to 4 records for each bucket, and is made anew at recordsPerBucketMax. A key has bits for bucketsMax.
	recordsPerBucketMax, bucketsMax = 16, 1 << 15
	// lookupsMax is derived: one chain can hold a whole swarm, and that many walks along it cost about one over the records.
	lookupsMax = 64
)

// addressIndex is a chained hash table from an IP address to the records that have it. Without
// it every trial and every witness report would walk the whole swarm.
//
// It covers the first records, as many as there were at the last lookup. It may still list a
// record under an address that the record has lost. It is no part of a snapshot.
type addressIndex struct {
	// A link is one more than a position in entries, so that zero ends a chain.
	heads   []int32
	entries []addressEntry // two for each record
}

type addressEntry struct {
	addressKey
	// A chain is linked both ways, since a peer that moves may leave an address that thousands share.
	previous, next int32
}

// addressKey stands for an endpoint. The zero key is in no chain.
type addressKey struct{ hash, port uint16 }

func keyOf(endpoint netip.AddrPort) addressKey {
	raw := endpoint.Addr().As16()
	hash := model.Mix(model.Mix(binary.LittleEndian.Uint64(raw[:])) + binary.LittleEndian.Uint64(raw[8:]))
	return addressKey{uint16(hash) | 1<<15, endpoint.Port()}
}

func (x *addressIndex) head(key addressKey) *int32 { return &x.heads[int(key.hash)&(len(x.heads)-1)] }

func (x *addressIndex) set(entry int32, key addressKey) {
	e := &x.entries[entry]
	if e.hash == key.hash {
		e.port = key.port
		return
	}
	if e.hash != 0 {
		x.unlink(e)
	}
	if *e = (addressEntry{addressKey: key}); key.hash == 0 {
		return
	}
	if e.next, *x.head(key) = *x.head(key), entry+1; e.next != 0 {
		x.entries[e.next-1].previous = entry + 1
	}
}

func (x *addressIndex) unlink(e *addressEntry) {
	if e.previous == 0 {
		*x.head(e.addressKey) = e.next
	} else {
		x.entries[e.previous-1].next = e.next
	}
	if e.next != 0 {
		x.entries[e.next-1].previous = e.previous
	}
}

// renumber follows Compact.
func (x *addressIndex) renumber(moved []int32) {
	if x == nil {
		return
	}
	for entry := range int32(len(x.entries)) {
		if moved[entry/2] == NoPeer {
			x.set(entry, addressKey{})
		}
	}
	relink := func(link int32) int32 {
		if link == 0 {
			return 0
		}
		return 2*moved[(link-1)/2] + (link-1)%2 + 1
	}
	for i, link := range x.heads {
		x.heads[i] = relink(link)
	}
	kept := x.entries[:0]
	for entry, e := range x.entries {
		if moved[entry/2] != NoPeer {
			kept = append(kept, addressEntry{e.addressKey, relink(e.previous), relink(e.next)})
		}
	}
	x.entries = kept
}

// reindexAddresses must follow whatever gives a record a new endpoint.
func (sw *Swarm) reindexAddresses(i int32) {
	if sw.addresses == nil || int(2*i) >= len(sw.addresses.entries) {
		return
	}
	var addrs [2]netip.AddrPort
	var keys [2]addressKey
	for j, addr := range sw.AppendAddrs(addrs[:0], &sw.peers[i]) {
		keys[j] = keyOf(addr)
	}
	sw.addresses.set(2*i, keys[0])
	sw.addresses.set(2*i+1, keys[1])
}

// indexedAddresses returns an index of all records, or nil for a small swarm.
func (sw *Swarm) indexedAddresses() *addressIndex {
	if len(sw.peers) < addressesIndexedFrom {
		return nil
	}
	if x := sw.addresses; x == nil || len(sw.peers) > recordsPerBucketMax*len(x.heads) && len(x.heads) < bucketsMax {
		buckets := min(1<<bits.Len(uint(len(sw.peers)/4)), bucketsMax)
		sw.addresses = &addressIndex{heads: make([]int32, buckets), entries: make([]addressEntry, 0, 2*len(sw.peers))}
	}
	x := sw.addresses
	for i := len(x.entries) / 2; i < len(sw.peers); i++ {
		x.entries = append(x.entries, addressEntry{}, addressEntry{})
		sw.reindexAddresses(int32(i))
	}
	return x
}

// RecordsNear yields every record that has one of the endpoints, where port zero stands for
// any. It also yields some that have none, and some twice.
func (sw *Swarm) RecordsNear(endpoints []netip.AddrPort) iter.Seq[*Peer] {
	return func(yield func(*Peer) bool) {
		x := sw.indexedAddresses()
		if x == nil || len(endpoints) > lookupsMax {
			for i := range sw.peers {
				if !yield(sw.At(int32(i))) {
					return
				}
			}
			return
		}
		for _, endpoint := range endpoints {
			key := keyOf(endpoint)
			for link := *x.head(key); link != 0; link = x.entries[link-1].next {
				e := &x.entries[link-1]
				fits := e.hash == key.hash && (key.port == 0 || e.port == key.port)
				if fits && !yield(&sw.peers[(link-1)/2]) {
					return
				}
			}
		}
	}
}
