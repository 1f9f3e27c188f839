package outbox

import (
	"crypto/sha256"
	"encoding/binary"
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// Endpoint stands for where a passkey was used. The zero Endpoint is none.
type Endpoint struct {
	// Address is a digest of the address, and never zero.
	Address uint64
	// Port stands for the announced port. It is zero for a request that names none, such as a scrape.
	Port uint32
}

// AddressOnly returns the Endpoint of a request that names no port.
func AddressOnly(addr netip.Addr) Endpoint {
	text := addr.As16()
	digest := sha256.Sum256(text[:])
	return Endpoint{Address: binary.BigEndian.Uint64(digest[:]) | 1}
}

// EndpointOf returns an announce's Endpoint.
func EndpointOf(addr netip.AddrPort) Endpoint {
	return Endpoint{Address: AddressOnly(addr.Addr()).Address, Port: 1 + uint32(addr.Port())}
}

// Code implements codec.Value.
func (e *Endpoint) Code(c *codec.Coder) {
	codec.Uint(c, &e.Address)
	codec.Uint(c, &e.Port)
}

// Then returns the latest endpoint once next has been seen after e, and whether the two differ.
// An address alone agrees with each port at that address.
func (e Endpoint) Then(next Endpoint) (latest Endpoint, moved bool) {
	switch {
	case e.Address != next.Address:
		return next, e.Address != 0
	case next.Port == 0:
		return e, false
	}
	return next, e.Port != 0 && e.Port != next.Port
}
