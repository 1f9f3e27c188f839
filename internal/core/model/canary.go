package model

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// CanaryPortsMax bounds the endpoints in one machine's CanaryPorts.
const CanaryPortsMax = 256

// CanaryPorts is the endpoints at which one witness machine answers as a canary. None withdraws the machine.
type CanaryPorts struct {
	Host      HostID           `json:"machine,omitempty"`
	Endpoints []netip.AddrPort `json:"endpoints"`
	// Seed is drawn by the node that takes the request. It keeps members from predicting each other's canaries.
	Seed uint64 `json:"seed,omitempty"`
}

// Code implements codec.Value.
func (p *CanaryPorts) Code(c *codec.Coder) {
	codec.Uint(c, &p.Host)
	codec.SliceOf(c, &p.Endpoints, codec.AddrPort)
	codec.Uint(c, &p.Seed)
}

// Check says what is wrong with p.
func (p *CanaryPorts) Check() error {
	unusable := func(e netip.AddrPort) bool {
		ip := e.Addr()
		return e.Port() == 0 || ip.IsUnspecified() || ip != ip.Unmap().WithZone("")
	}
	if len(p.Endpoints) > CanaryPortsMax {
		return fmt.Errorf("endpoints: a machine may have at most %d", CanaryPortsMax)
	}
	if slices.ContainsFunc(p.Endpoints, unusable) {
		return errors.New("endpoints: each needs a plain IP address and a port that peers can dial")
	}
	return nil
}

// Sighting is what one caller has shown a canary on one connection. A later one of the same connection replaces it.
type Sighting struct {
	Host     HostID         `json:"machine,omitempty" help:"Taken from the token."`
	InfoHash InfoHash       `json:"info_hash"`
	Endpoint netip.AddrPort `json:"endpoint" help:"The one that was called."`
	Caller   netip.Addr     `json:"ip"`
	// Period runs from the call to the last piece that the caller announced.
	Period
	FirstBytes int64 `json:"first_bytes" help:"The size of the pieces in the caller's bitfield."`
	LastBytes  int64 `json:"last_bytes" help:"The same with the pieces that it has announced since."`
}

// Code implements codec.Value.
func (s *Sighting) Code(c *codec.Coder) {
	codec.Uint(c, &s.Host)
	s.InfoHash.Code(c)
	codec.AddrPort(c, &s.Endpoint)
	codec.Addr(c, &s.Caller)
	s.Period.Code(c)
	codec.Int(c, &s.FirstBytes)
	codec.Int(c, &s.LastBytes)
}

// Check says what is wrong with s.
func (s *Sighting) Check() error {
	switch {
	case !s.Endpoint.IsValid():
		return errors.New("endpoint: is missing")
	case !s.Caller.IsValid():
		return errors.New("ip: is missing")
	case s.FromMs <= 0 || s.ToMs < s.FromMs:
		return errors.New("from: must be from 1 to the value of to")
	case s.FirstBytes < 0 || s.LastBytes < s.FirstBytes:
		return errors.New("first_bytes: must be from 0 to the value of last_bytes")
	}
	return nil
}
