package api

import (
	"crypto/rand"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"

	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/api/fanout"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

const addressesBodyBytesMax = 2 << 20

// AddressRef names one address of a member.
type AddressRef struct {
	MemberRef
	IP string `path:"ip" arg:"" secret:"" help:"One IPv4 or IPv6 address, without a port."`
}

// The operations on one member's addresses. A site has the scope manage, and staff have moderate.
var (
	ConfirmAddress = operation("members.confirm_address", "PUT /v1/members/{id}/addresses/{ip}", ScopeManage,
		"Give the site's word that an address is the member's own. Only a keyed hash is kept.",
		func(c call, r *AddressRef) (Done, error) { return done(c.setAddress(r, false)) }, orScope(ScopeModerate))
	WithdrawAddress = operation("members.withdraw_address", "DELETE /v1/members/{id}/addresses/{ip}", ScopeManage,
		"Take that word back. A conviction that has been made stands until a pardon.",
		func(c call, r *AddressRef) (Done, error) { return done(c.setAddress(r, true)) }, orScope(ScopeModerate))
	WithdrawAddresses = operation("members.withdraw_addresses", "DELETE /v1/members/{id}/addresses", ScopeManage,
		"Take that word back for all of the member's addresses.",
		func(c call, r *MemberRef) (Done, error) {
			return done(c.setMemberAddress(ledger.MemberAddress{Member: r.ID}, true))
		}, orScope(ScopeModerate))
)

// AddressConfirmations is the site's word on many addresses.
type AddressConfirmations struct {
	Addresses []client.MemberAddress `json:"addresses" required:"" secret:"" help:"Oldest first, since each member's latest 256 are kept."`
}

// AddressesConfirmed says what became of them.
type AddressesConfirmed struct {
	Skipped int `json:"skipped" help:"Those of an unknown or erased member, and those that no client has, such as 0.0.0.0."`
}

// ConfirmAddresses confirms many addresses.
var ConfirmAddresses = operation("addresses.confirm", "POST /v1/member-addresses", ScopeManage,
	"Give the site's word that up to 10,000 addresses are their members' own. A repeat is harmless.",
	func(c call, r *AddressConfirmations) (confirmed AddressesConfirmed, _ error) {
		if len(r.Addresses) > client.AddressesMax {
			return confirmed, invalid("addresses", "has more than %d", client.AddressesMax)
		}
		var addresses []ledger.MemberAddress
		for i, address := range r.Addresses {
			switch {
			case address.Member == 0 || !address.IP.IsValid():
				return AddressesConfirmed{}, invalid("addresses", "item %d needs a member and an ip", i+1)
			case !clientCanHave(address.IP) || c.checkNotErased(address.Member) != nil:
				confirmed.Skipped++
			default:
				addresses = append(addresses, ledger.MemberAddress{Member: address.Member, Digest: outbox.AddressOnly(address.IP).Address})
			}
		}
		c.act.Detail = fmt.Sprintf("%d addresses", len(addresses))
		return confirmed, c.setAddresses(addresses, false)
	}, bodyUpTo(addressesBodyBytesMax))

func clientCanHave(ip netip.Addr) bool {
	return ip.Zone() == "" && !ip.Unmap().IsUnspecified() && !ip.IsMulticast()
}

func (s *Service) checkNotErased(id model.MemberID) error {
	member, err := s.Directory.Member(id)
	if err == nil && member.Erased {
		return fsm.Refuse(fsm.Conflict, "member %d was erased, so no address is kept for it", id)
	}
	return err
}

func (c call) setAddress(r *AddressRef, withdraw bool) error {
	ip, err := netip.ParseAddr(strings.TrimSpace(r.IP))
	if err != nil || !clientCanHave(ip) {
		return invalid("ip", "must be one IPv4 or IPv6 address that a client can have, without a port or a prefix length")
	}
	return c.setMemberAddress(ledger.MemberAddress{Member: r.ID, Digest: outbox.AddressOnly(ip).Address}, withdraw)
}

func (c call) setMemberAddress(address ledger.MemberAddress, withdraw bool) error {
	if err := c.checkNotErased(address.Member); err != nil && !c.repeated() {
		return err
	}
	c.act.Routine = !strings.HasPrefix(c.who.Name, string(directory.HolderStaff)+":")
	return c.setAddresses([]ledger.MemberAddress{address}, withdraw)
}

// setAddresses tells the members' shards. The first one's answer decides whether the call is logged,
// so the others are told only after it.
func (c call) setAddresses(addresses []ledger.MemberAddress, withdraw bool) error {
	if !c.keepsAddresses() {
		return fsm.Refuse(fsm.Conflict, "this needs feature level 4; upgrade every node first")
	}
	byShard := fanout.ByGroup[ledger.MemberAddress]{}
	for _, address := range addresses {
		byShard.Add(c.Layout.MemberGroup(address.Member), address)
	}
	shards := slices.Sorted(maps.Keys(byShard))
	if len(shards) == 0 {
		return c.noteIfKeyed()
	}
	return c.delegate(shards[0], func(ticket fsm.Ticket) error {
		tell := func(shard fsm.Group) (codec.Empty, error) {
			words := ledger.AddressWords{Ticket: ticket, Withdraw: withdraw, Addresses: byShard[shard]}
			_, _ = rand.Read(words.Key[:]) // it never fails
			return ledger.SetAddresses.Call(c.Cluster, shard, &words)
		}
		if _, err := tell(shards[0]); err != nil {
			return err
		}
		_, err := fanout.Each(shards[1:], tell)
		return err
	})
}

func (s *Service) keepsAddresses() bool {
	return new(s.Directory.Policy()).Follows(model.OwnersEvidence)
}

// eraseAddresses has the members' shards forget the hashes of their addresses.
func (s *Service) eraseAddresses(members ...model.MemberID) error {
	if !s.keepsAddresses() {
		return nil
	}
	byShard := fanout.ByGroup[model.MemberID]{}
	for _, member := range members {
		byShard.Add(s.Layout.MemberGroup(member), member)
	}
	_, err := fanout.Each(slices.Sorted(maps.Keys(byShard)), func(shard fsm.Group) (codec.Empty, error) {
		return ledger.EraseAddresses.Call(s.Cluster, shard, new(ledger.MemberIDs(byShard[shard])))
	})
	return err
}

// finishErasures repeats that step for a page of the latest erasures, whose node may have stopped before it.
func (s *Service) finishErasures() error {
	page := s.Directory.Unlistings(model.UnlistingNumber(s.erasedThrough.Load()))
	if len(page) == 0 || !s.keepsAddresses() {
		return nil
	}
	var members []model.MemberID
	for _, unlisting := range page {
		if unlisting.Erased {
			members = append(members, unlisting.Member)
		}
	}
	if err := s.eraseAddresses(members...); err != nil {
		return err
	}
	s.erasedThrough.Store(uint64(page[len(page)-1].Number))
	return nil
}

// Addresses is what is known of a member's addresses.
type Addresses struct {
	Confirmed      uint64 `json:"confirmed" help:"How many addresses the site has confirmed as the member's own."`
	InUseConfirmed bool   `json:"in_use_confirmed" help:"Whether the address that its passkey last came from is among them."`
	OneEndpoint    bool   `json:"one_endpoint" help:"Whether all its announces have come from one address and named one port. Conviction at once needs both."`
}

func (s *Service) addresses(id model.MemberID) (Addresses, error) {
	if !s.keepsAddresses() {
		return Addresses{}, nil
	}
	a, err := askLedger(s, id, ledger.ReadAddresses, &id)
	return Addresses{a.Confirmed, a.InUse, a.Sole}, err
}
