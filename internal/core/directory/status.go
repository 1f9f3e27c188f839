package directory

import (
	"errors"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// Status is where a torrent stands with the site's moderators. Only an approved one is served.
type Status uint8

// The values of Status.
const (
	Approved Status = iota
	Pending
	Rejected
	Postponed
)

var statusNames = []string{"approved", "pending", "rejected", "postponed"}

func (s Status) String() string { return statusNames[min(s, Postponed)] }

// MarshalText implements encoding.TextMarshaler.
func (s Status) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Status) UnmarshalText(text []byte) error {
	i := slices.Index(statusNames, string(text))
	if i < 0 {
		return errors.New("must be approved, pending, rejected or postponed")
	}
	*s = Status(i)
	return nil
}

// codeWithFlag codes the status after a flag. That of an approved torrent leaves the byte as at level 1.
func (s *Status) codeWithFlag(c *codec.Coder, flag *bool) {
	withheld := *s != Approved
	codec.Flags(c, flag, &withheld)
	if withheld {
		codec.Uint(c, s)
	}
}
