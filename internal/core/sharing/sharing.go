// Package sharing finds passkeys that many people use, and accounts that one person may hold, in a census of the live peers.
//
// An address says little by itself. One client has many behind a VPN or with IPv6's privacy addresses, and
// a seedbox or a VPN's exit has many members. So the rules count clients, which differ in port or program, or meet in a swarm.
package sharing

import (
	"cmp"
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// These are chosen; see journal/shared-passkeys.md.
const (
	// NetworksMin is how many clients, each on a network of its own, make a passkey shared.
	NetworksMin = 8
	// AccountsMin is how many accounts make a group. Two are often a couple.
	AccountsMin = 3
	// homeAccountsMax is the most accounts at an address that is not taken for a seedbox or a VPN.
	homeAccountsMax = 4
	// crowdAccountsMin is how many accounts at an address make it likely that some have the same port by chance.
	crowdAccountsMin = 200

	// These bound a census to about 100 MiB, or twice that for two million members. It passes over further ones.
	sightingsMax, sightingsPerMemberMax = 2 << 20, 48
	// networkParts keeps a sort to about a thousand sightings.
	networkParts = 2048
)

// Sighting is one endpoint of a live peer.
type Sighting struct {
	member model.MemberID
	// network is an IPv4 address, or the first half of an IPv6 address.
	network uint64
	program uint32 // a hash of the start of the peer id, which names it and its version
	port    uint16
	rank    uint8
	isIPv6  bool
}

// Sight returns a Sighting. rank tells the member's running peers in one swarm apart, and is zero for one that may have ended.
func Sight(member model.MemberID, endpoint netip.AddrPort, id *model.PeerID, rank uint8) Sighting {
	s := Sighting{member: member, port: endpoint.Port(), rank: rank, isIPv6: endpoint.Addr().Is6()}
	if raw := endpoint.Addr().As16(); s.isIPv6 {
		s.network = binary.BigEndian.Uint64(raw[:])
	} else {
		s.network = uint64(binary.BigEndian.Uint32(raw[12:]))
	}
	if id[0] == '-' && id[7] == '-' { // any other id may be random throughout
		s.program = uint32(model.Mix(binary.BigEndian.Uint64(id[:])))
	}
	return s
}

// Code implements codec.Value.
func (s *Sighting) Code(c *codec.Coder) {
	s.member.Code(c)
	codec.Uint(c, &s.network)
	codec.Uint(c, &s.program)
	codec.Uint(c, &s.port)
	codec.Uint(c, &s.rank)
	codec.Bool(c, &s.isIPv6)
}

// isLocal reports whether the address is 127.0.0.1 or ::1, and so a proxy's on the tracker's own machine.
func (s *Sighting) isLocal() bool { return s.network == 0 || s.network == 0x7f000001 }

// hasOwnPort is false for the ports that clients have unless someone sets another.
func (s *Sighting) hasOwnPort() bool {
	const transmission = 51413
	return s.port > 1 && s.port != transmission && (s.port < 6881 || s.port > 6999)
}

// Census collects each member's different sightings. The zero value is empty.
type Census struct {
	// Pause, if set, is called wherever Findings can stop for a while.
	Pause func()

	// byMember keeps a member's sightings side by side, so that adding one misses the cache about twice.
	byMember map[model.MemberID][]Sighting
	count    int
}

// Add takes a sighting, unless it is known.
func (c *Census) Add(s Sighting) {
	if c.count == sightingsMax {
		return
	}
	own := c.byMember[s.member]
	if len(own) == sightingsPerMemberMax || slices.Contains(own, s) {
		return
	}
	if c.byMember == nil {
		c.byMember = map[model.MemberID][]Sighting{}
	}
	c.byMember[s.member] = append(own, s)
	c.count++
}

type located struct {
	Sighting
	// roams is set if the member is also on another network of this family.
	roams bool
}

// Passkey is a member whose passkey is in use on many networks.
type Passkey struct {
	Member   model.MemberID
	Networks int
}

// Group is accounts at one address, in order of id.
type Group struct {
	Members []model.MemberID
	// OneClient says that they have the same port and program too.
	OneClient bool
}

// Findings ends the census. Its results are in order of their first member.
func (c *Census) Findings() (passkeys []Passkey, groups []Group) {
	byMember, whole, pause := c.byMember, c.count < sightingsMax, c.Pause
	if *c = (Census{}); pause == nil {
		pause = func() {}
	}
	// One sort of them all would take a second.
	parts := make([][]located, networkParts)
	var all []located
	for member, sightings := range byMember {
		pause()
		delete(byMember, member)
		all = all[:0]
		for _, s := range sightings {
			all = append(all, located{Sighting: s})
		}
		eachRun(all, byFamily, func(own []located) {
			roams := slices.ContainsFunc(own, func(s located) bool { return s.network != own[0].network })
			for _, s := range own {
				part := &parts[model.Mix(s.network)%networkParts]
				*part = append(*part, located{s.Sighting, roams})
			}
			if networks := clientsApart(own); networks >= NetworksMin {
				passkeys = append(passkeys, Passkey{member, networks})
			}
		})
	}
	// What speaks for a group is the other sightings, so none may be missing.
	for i := 0; i < len(parts) && whole; i++ {
		eachRun(parts[i], byNetwork, func(here []located) {
			pause()
			groups = append(groups, groupsAt(here)...)
		})
	}
	slices.SortStableFunc(passkeys, func(a, b Passkey) int { return cmp.Compare(a.Member, b.Member) })
	slices.SortStableFunc(groups, func(a, b Group) int { return slices.Compare(a.Members, b.Members) })
	return passkeys, groups
}

// clientsApart counts running clients of which no two share a network.
func clientsApart(own []located) int {
	var buffer [sightingsPerMemberMax]Sighting
	apart := buffer[:0]
	for _, s := range own {
		taken := slices.ContainsFunc(apart, func(other Sighting) bool {
			sameClient := other.port == s.port && other.program == s.program && other.rank == s.rank
			return sameClient || other.network == s.network
		})
		if s.rank != 0 && !taken {
			apart = append(apart, s.Sighting)
		}
	}
	return len(apart)
}

// groupsAt takes all sightings on one network.
func groupsAt(here []located) (groups []Group) {
	if len(here) < AccountsMin || here[0].isLocal() {
		return nil
	}
	members := membersOf(here)
	if len(members) < AccountsMin || len(members) >= crowdAccountsMin {
		return nil
	}
	eachRun(here, byClient, func(client []located) {
		if users := membersOf(client); len(users) >= AccountsMin && client[0].hasOwnPort() {
			groups = append(groups, Group{Members: users, OneClient: true})
		}
	})
	isHome := len(members) <= homeAccountsMax && !slices.ContainsFunc(here, func(s located) bool { return s.roams })
	if isHome && groups == nil {
		groups = append(groups, Group{Members: members})
	}
	return groups
}

func membersOf(sightings []located) (members []model.MemberID) {
	for _, s := range sightings {
		members = append(members, s.member)
	}
	slices.Sort(members)
	return slices.Compact(members)
}

// eachRun sorts the sightings, and visits each run of equal ones.
func eachRun(sightings []located, compare func(a, b located) int, visit func([]located)) {
	slices.SortFunc(sightings, compare)
	for len(sightings) > 0 {
		n := 1
		for n < len(sightings) && compare(sightings[0], sightings[n]) == 0 {
			n++
		}
		visit(sightings[:n])
		sightings = sightings[n:]
	}
}

func byFamily(a, b located) int {
	switch {
	case a.isIPv6 == b.isIPv6:
		return 0
	case a.isIPv6:
		return 1
	}
	return -1
}

func byNetwork(a, b located) int { return cmp.Or(cmp.Compare(a.network, b.network), byFamily(a, b)) }

func byClient(a, b located) int {
	return cmp.Or(cmp.Compare(a.port, b.port), cmp.Compare(a.program, b.program))
}
