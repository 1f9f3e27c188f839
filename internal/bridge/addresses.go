package bridge

import (
	"context"
	"database/sql"
	"fmt"
	"hash/maphash"
	"maps"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

// The tracker convicts at once only at an address that the site says is the member's own. The bridge gives that word
// for the addresses that the site learned from the member. It never takes one back, since a cheat could drop a
// session or a seedbox itself.

const (
	// addressMembersMax is how many members' addresses are read together.
	addressMembersMax = 2000
	// addressesKept is how many of a member's latest addresses the tracker keeps.
	addressesKept = 256
	// addressRestFactor keeps the reading of a long history of logins to a small part of the time.
	addressRestFactor = 10
)

// AddressSource is a column of addresses that only a member's own visits or words fill. A column that is
// filled from announces, however indirectly, must never be one: it would vouch for the thief of a passkey.
type AddressSource struct {
	Table, Member, Address string
	// Order is a column that sorts a member's rows from the oldest, if the table has it.
	Order string
	// Parse returns the zero address for a value that is none.
	Parse func(string) netip.Addr
}

// ParseAddr is the Parse of plain text.
func ParseAddr(text string) netip.Addr {
	addr, _ := netip.ParseAddr(text) // the zero address is none
	return addr
}

// addressRound is what a pass tells the confirmer. The tracker has taken the members, and afresh is set if it may have lost their addresses.
type addressRound struct {
	members []uint64
	afresh  bool
}

// offerAddressRound follows a pass, and replaces a round that has not begun.
func (r *reconciler) offerAddressRound() {
	select {
	case waiting := <-r.addressRounds:
		r.lostAddresses = r.lostAddresses || waiting.afresh
	default:
	}
	r.addressRounds <- addressRound{slices.Sorted(maps.Keys(r.taken)), r.lostAddresses}
	r.lostAddresses = false
}

// confirmer sends each member's addresses whenever they have changed.
type confirmer struct {
	*Bridge
	seed maphash.Seed
	// sent has a digest of each member's addresses as the tracker last got them.
	sent map[uint64]uint64
}

func (b *Bridge) confirmAddresses(ctx context.Context) {
	c := confirmer{b, maphash.MakeSeed(), map[uint64]uint64{}}
	for {
		select {
		case <-ctx.Done():
			return
		case round := <-b.addressRounds:
			if round.afresh {
				clear(c.sent)
			}
			began := time.Now()
			err := c.confirm(ctx, round.members)
			if !HasStatus(err, http.StatusConflict) && !HasStatus(err, http.StatusNotFound) { // the cluster is below feature level 4
				b.Warn(ctx, "members' addresses were not confirmed; trying again", err)
			}
			if err == nil {
				sleep.For(ctx, addressRestFactor*time.Since(began))
			}
		}
	}
}

// addressSources returns those that this site has.
func (b *Bridge) addressSources(ctx context.Context) (sources []AddressSource, _ error) {
	for _, source := range b.site.AddressSources() {
		has, err := b.HasColumn(ctx, source.Table, source.Address)
		if err != nil {
			return nil, err
		}
		if ordered, _ := b.HasColumn(ctx, source.Table, source.Order); !ordered {
			source.Order = source.Address
		}
		if has {
			sources = append(sources, source)
		}
	}
	return sources, nil
}

func (c *confirmer) confirm(ctx context.Context, members []uint64) error {
	sources, err := c.addressSources(ctx)
	if err != nil {
		return err
	}
	for chunk := range slices.Chunk(members, addressMembersMax) {
		addresses, err := c.read(ctx, sources, chunk[0], chunk[len(chunk)-1])
		if err != nil {
			return err
		}
		var changed []client.MemberAddress
		digests := map[uint64]uint64{}
		for _, id := range chunk {
			latest := latestOnce(addresses[id])
			for _, addr := range latest {
				digests[id] += maphash.Comparable(c.seed, addr)
			}
			if digests[id] == c.sent[id] {
				continue
			}
			for _, addr := range latest {
				changed = append(changed, client.MemberAddress{Member: model.MemberID(id), IP: addr})
			}
		}
		if _, err := c.API.ConfirmAddresses(ctx, changed); err != nil {
			return err
		}
		maps.Copy(c.sent, digests)
	}
	return nil
}

func (c *confirmer) read(ctx context.Context, sources []AddressSource, first, last uint64) (map[uint64][]netip.Addr, error) {
	addresses := map[uint64][]netip.Addr{}
	for _, s := range sources {
		query := fmt.Sprintf("SELECT %[2]s, COALESCE(%[3]s, '') FROM %[1]s WHERE %[2]s BETWEEN ? AND ? ORDER BY %[2]s, %[4]s", s.Table, s.Member, s.Address, s.Order)
		err := Each(ctx, c.DB, query, func(rows *sql.Rows) error {
			var id uint64
			var text string
			err := rows.Scan(&id, &text)
			if addr := s.Parse(text).Unmap().WithZone(""); addr.IsValid() && !addr.IsUnspecified() {
				addresses[id] = append(addresses[id], addr)
			}
			return err
		}, first, last)
		if err != nil {
			return nil, fmt.Errorf("reading %s: %w", s.Table, err)
		}
	}
	return addresses, nil
}

// latestOnce keeps the last mention of each of the latest addresses, in their order.
func latestOnce(addresses []netip.Addr) (latest []netip.Addr) {
	for _, addr := range slices.Backward(addresses) {
		if len(latest) < addressesKept && !slices.Contains(latest, addr) {
			latest = append(latest, addr)
		}
	}
	slices.Reverse(latest)
	return latest
}
