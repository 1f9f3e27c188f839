package ledger

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// say gives the site's word on a member's address, or takes it back.
func (f *fixture) say(member model.MemberID, digest uint64, own bool) {
	f.Helper()
	f.NowMs++
	call(f, SetAddresses, AddressWords{
		Ticket: fsm.Ticket(0).Next(f.NowMs), Key: [16]byte{7}, Withdraw: !own, Addresses: []MemberAddress{{member, digest}},
	})
}

// The oracle reads the words in the order of their tickets. With few addresses the two must agree. With
// too many, an address may be forgotten, but none may be confirmed that the oracle has withdrawn.
func TestTheLatestWordOnAnAddressStandsInAnyOrderOfArrival(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		addresses := []uint64{4, 2 * AddressesMax}[seed%2]
		words, want := make([]addressWord, 3*addresses), map[uint64]bool{}
		for i := range words {
			words[i] = addressWord{1 + random.Uint64N(addresses), fsm.Ticket(1 + i), random.IntN(3) > 0}
			want[words[i].hash] = words[i].own
			if random.IntN(2*len(words)) == 0 {
				words[i].hash, want = 0, map[uint64]bool{}
			}
		}
		var own ownAddresses
		for _, i := range append(random.Perm(len(words)), random.Perm(len(words))...) {
			if words[i].hash == 0 {
				own.withdrawAll(words[i].ticket)
			} else {
				own.hear(words[i], 1)
			}
		}
		for hash := uint64(1); hash <= addresses; hash++ {
			if got := own.has(hash); got && !want[hash] || got != want[hash] && addresses <= AddressesMax {
				t.Fatalf("seed %d: address %d is confirmed: %t", seed, hash, got)
			}
		}
		if len(own.words) > AddressesMax {
			t.Fatalf("seed %d: it keeps %d words", seed, len(own.words))
		}
	}
}

func TestTheAddressInUseOutlastsNewerOnes(t *testing.T) {
	f := start(t)
	f.say(1, homeEndpoint.Address, true)
	f.announceFrom(homeEndpoint)
	for digest := range uint64(AddressesMax + 10) {
		f.say(1, 1+2*digest, true)
	}
	if got, want := call(f, ReadAddresses, 1), (Addresses{AddressesMax, true, true}); got != want {
		t.Errorf("got %+v", got)
	}
}

func TestAnAddressIsKeptAsAKeyedHashUntilItsMemberIsErased(t *testing.T) {
	shard := New(group, layout, model.DefaultPolicy(windowMs, windowMs), new(fsm.MemoryArchive))
	confirm := func(ticket fsm.Ticket) {
		words := AddressWords{Ticket: ticket, Key: [16]byte{1}, Addresses: []MemberAddress{{1, homeEndpoint.Address}}}
		shard.Apply(fsm.Stamp{AtMs: 2}, SetAddresses.Encode(&words), false)
	}
	holds := func(hash uint64) bool { return bytes.Contains(shard.Snapshot(nil), binary.AppendUvarint(nil, hash)) }
	confirm(1)
	keyed := shard.passkeyUse.hash(1, homeEndpoint).Address
	if holds(homeEndpoint.Address) || !holds(keyed) {
		t.Errorf("the snapshot has the digest: %t, and the keyed hash: %t", holds(homeEndpoint.Address), holds(keyed))
	}
	shard.Apply(fsm.Stamp{AtMs: 2}, EraseAddresses.Encode(&MemberIDs{1}), false)
	confirm(2) // it was under way
	if holds(keyed) {
		t.Error("the keyed hash outlasts the erasure")
	}
}
