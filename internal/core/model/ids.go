// Package model holds the vocabulary that every stage shares: identifiers,
// announces, witness events, audit assignments and policy.
//
// Times are Unix milliseconds and amounts are bytes, both as int64.
package model

import (
	"bytes"
	"encoding/hex"
	"errors"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// MemberID is the site's positive number for an account. Zero is nobody.
type MemberID uint64

// Code implements codec.Value.
func (m *MemberID) Code(c *codec.Coder) { codec.Uint(c, m) }

// HostID numbers a witness host. Zero is none.
type HostID uint32

// InfoHash identifies a torrent. Its text form is 40 hex digits.
type InfoHash [20]byte

// Code implements codec.Value.
func (h *InfoHash) Code(c *codec.Coder) { codec.Fixed(c, h[:]) }

// Compare orders hashes by their bytes.
func (h InfoHash) Compare(other InfoHash) int { return bytes.Compare(h[:], other[:]) }

func (h InfoHash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h InfoHash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *InfoHash) UnmarshalText(text []byte) error { return decodeHex20((*[20]byte)(h), text) }

// PeerID is the name that a client gives itself. Its text form is 40 hex digits.
type PeerID [20]byte

// Code implements codec.Value.
func (p *PeerID) Code(c *codec.Coder) { codec.Fixed(c, p[:]) }

func (p PeerID) String() string { return InfoHash(p).String() }

// MarshalText implements encoding.TextMarshaler.
func (p PeerID) MarshalText() ([]byte, error) { return InfoHash(p).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *PeerID) UnmarshalText(text []byte) error { return decodeHex20((*[20]byte)(p), text) }

var errNotHex20 = errors.New("must be 40 hex digits")

func decodeHex20(dst *[20]byte, text []byte) error {
	if len(text) != hex.EncodedLen(len(dst)) {
		return errNotHex20
	}
	if _, err := hex.Decode(dst[:], text); err != nil {
		return errNotHex20
	}
	return nil
}

// Passkey is a member's secret in announce URLs: 32 letters or digits.
type Passkey [32]byte

var errNotPasskey = errors.New("must be 32 letters or digits")

// isAlphanumeric is a table, since comparisons would be mispredicted for every other character of a passkey.
var isAlphanumeric = func() (table [256]bool) {
	for b := range table {
		letter := b | 0x20
		table[b] = '0' <= b && b <= '9' || 'a' <= letter && letter <= 'z'
	}
	return table
}()

// Code implements codec.Value.
func (p *Passkey) Code(c *codec.Coder) { codec.Fixed(c, p[:]) }

// MarshalText implements encoding.TextMarshaler.
func (p Passkey) MarshalText() ([]byte, error) { return p[:], nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Passkey) UnmarshalText(text []byte) error {
	if len(text) != len(p) {
		return errNotPasskey
	}
	for _, b := range text {
		if !isAlphanumeric[b] {
			return errNotPasskey
		}
	}
	copy(p[:], text)
	return nil
}

// IsTransmission reports whether the id is of that client.
func (p *PeerID) IsTransmission() bool { return string(p[:3]) == "-TR" }
