package port

import (
	"fmt"
	"slices"
	"strings"
)

// AddressSource is the one place in which trusted proxies name the client. A proxy passes on
// whatever the client wrote in the others, so those are never believed. The zero value is ForwardedFor.
type AddressSource struct{ index int }

// The sources.
var (
	ForwardedFor  = AddressSource{0}
	RealIP        = AddressSource{1}
	ProxyProtocol = AddressSource{2}
	// ProxyProtocolThenForwardedFor is for a TCP balancer behind a CDN. Where the balancer names a trusted proxy, that names the client.
	ProxyProtocolThenForwardedFor = AddressSource{3}
)

var sourceNames = []string{"X-Forwarded-For", "X-Real-IP", "PROXY", "PROXY+X-Forwarded-For"}

// MarshalText implements encoding.TextMarshaler.
func (s AddressSource) MarshalText() ([]byte, error) { return []byte(sourceNames[s.index]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *AddressSource) UnmarshalText(text []byte) error {
	index := slices.IndexFunc(sourceNames, func(name string) bool { return is(text, name) })
	if index < 0 {
		return fmt.Errorf("%q is not one of %s", text, strings.Join(sourceNames, ", "))
	}
	s.index = index
	return nil
}

func (s AddressSource) usesProxyProtocol() bool {
	return s == ProxyProtocol || s == ProxyProtocolThenForwardedFor
}
