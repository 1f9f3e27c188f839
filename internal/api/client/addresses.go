package client

import (
	"context"
	"net/http"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// AddressesMax limits the addresses of one request.
const AddressesMax = 10_000

// MemberAddress is an address that is a member's own.
type MemberAddress struct {
	Member model.MemberID `json:"member" required:""`
	IP     netip.Addr     `json:"ip" required:""`
}

// ConfirmAddresses gives the site's word on any number of addresses, oldest first. It returns how many
// were skipped, for an unknown or erased member or an address that no client has. A repeat is harmless.
func (c *Client) ConfirmAddresses(ctx context.Context, addresses []MemberAddress) (skipped int, _ error) {
	for batch := range slices.Chunk(addresses, AddressesMax) {
		var reply struct {
			Skipped int `json:"skipped"`
		}
		if err := c.JSON(ctx, http.MethodPost, "/v1/member-addresses", map[string]any{"addresses": batch}, &reply); err != nil {
			return skipped, err
		}
		skipped += reply.Skipped
	}
	return skipped, nil
}
