package port

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"slices"
)

// A connection from a trusted proxy may begin with one header of the PROXY protocol, in version 1 or 2 of
// HAProxy's doc/proxy-protocol.txt. It is believed only if the AddressSource says so, and is then required.
// Otherwise it is still read, so that the refusal can name its cause. See journal/proxy-protocol.md.

// preface is what a connection began with.
type preface uint8

const (
	noPreface       preface = iota
	namelessPreface         // a header that names nobody, or is not believed
	namingPreface
)

const (
	textSignature   = "PROXY "
	textBytesMax    = 107
	binarySignature = "\r\n\r\n\x00\r\nQUIT\n"
	// binaryFixedBytes is the signature, the command, the family and the length of the rest.
	binaryFixedBytes = 16

	commandLocal, commandProxy = 0x20, 0x21
	familyIPv4, familyIPv6     = 1, 2
)

var (
	errBadProxyHeader = errors.New("request: begins with a malformed header of the PROXY protocol")
	errProxyHeader    = &headError{http.StatusBadRequest, errBadProxyHeader.Error()}
)

// proxyHeader is what the first bytes of a connection say. The zero value means that there is no header.
type proxyHeader struct {
	partial bool // too few bytes have come to tell
	size    int
	client  netip.Addr // invalid if the proxy speaks for itself, as in a health check
}

func parseProxyHeader(in []byte) (proxyHeader, error) {
	mayBeginWith := func(signature string) bool {
		n := min(len(in), len(signature))
		return string(in[:n]) == signature[:n]
	}
	switch {
	case mayBeginWith(textSignature):
		return parseTextHeader(in)
	case mayBeginWith(binarySignature):
		return parseBinaryHeader(in)
	}
	return proxyHeader{}, nil
}

func parseTextHeader(in []byte) (proxyHeader, error) {
	line, _, whole := bytes.Cut(in[:min(len(in), textBytesMax)], []byte("\r\n"))
	if !whole && len(in) < textBytesMax {
		return proxyHeader{partial: true}, nil
	}
	if !whole {
		return proxyHeader{}, errBadProxyHeader
	}
	header, fields := proxyHeader{size: len(line) + len("\r\n")}, bytes.Split(line, []byte(" "))
	if string(fields[1]) == "UNKNOWN" {
		return header, nil
	}
	if len(fields) == 6 {
		header.client, _ = netip.ParseAddr(string(fields[2])) // an invalid one is of neither family
	}
	if string(fields[1]) == "TCP4" && header.client.Is4() || string(fields[1]) == "TCP6" && header.client.Is6() {
		return header, nil
	}
	return proxyHeader{}, errBadProxyHeader
}

func parseBinaryHeader(in []byte) (proxyHeader, error) {
	if len(in) < binaryFixedBytes {
		return proxyHeader{partial: true}, nil
	}
	command, family := in[12], in[13]>>4
	header := proxyHeader{size: binaryFixedBytes + int(binary.BigEndian.Uint16(in[14:]))}
	var addressBytes int
	switch {
	case command != commandLocal && command != commandProxy, header.size > HeadBytesMax:
		return proxyHeader{}, errBadProxyHeader
	case len(in) < header.size:
		return proxyHeader{partial: true}, nil
	case command == commandProxy && family == familyIPv4:
		addressBytes = net.IPv4len
	case command == commandProxy && family == familyIPv6:
		addressBytes = net.IPv6len
	default:
		return header, nil
	}
	const portBytes = 2
	if header.size < binaryFixedBytes+2*(addressBytes+portBytes) {
		return proxyHeader{}, errBadProxyHeader
	}
	header.client, _ = netip.AddrFromSlice(in[binaryFixedBytes:][:addressBytes])
	return header, nil
}

// takeProxyHeader removes the header from x.in, and clears x.opening, once enough has come to tell.
func (x *Exchange) takeProxyHeader() error {
	header, err := parseProxyHeader(x.in)
	if err != nil || header.partial {
		return err
	}
	if header.client.IsValid() && x.source.usesProxyProtocol() {
		x.remote, x.preface = header.client.Unmap().WithZone(""), namingPreface
	} else if header.size > 0 {
		x.preface = namelessPreface
	}
	x.in, x.opening = slices.Delete(x.in, 0, header.size), false
	return nil
}

// beneathTLS returns the connection for TLS to read, since a header comes before the handshake.
func (x *Exchange) beneathTLS(conn net.Conn) net.Conn {
	if !x.opening {
		return conn
	}
	return &proxiedConn{Conn: conn, exchange: x}
}

// proxiedConn takes the header from a connection in its first Read.
type proxiedConn struct {
	net.Conn
	exchange *Exchange // nil once that is done
	unread   []byte    // what came with the header
}

func (c *proxiedConn) Read(p []byte) (int, error) {
	if x := c.exchange; x != nil {
		if err := c.readHeader(x); err != nil {
			return 0, err
		}
	}
	if len(c.unread) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

// readHeader borrows x.in, which is empty until the handshake is over.
func (c *proxiedConn) readHeader(x *Exchange) error {
	defer func() { x.in = x.in[:0] }()
	for x.opening {
		x.in = slices.Grow(x.in, 1)
		n, err := c.Conn.Read(x.in[len(x.in):cap(x.in)])
		if err != nil {
			return err
		}
		x.in = x.in[:len(x.in)+n]
		if err := x.takeProxyHeader(); err != nil {
			return err
		}
	}
	c.exchange, c.unread = nil, slices.Clone(x.in)
	return nil
}
