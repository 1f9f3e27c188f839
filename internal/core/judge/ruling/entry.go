package ruling

import "github.com/lanternhold/lanternhold/internal/core/codec"

// Cause says why credit moved. Its text form is its name.
type Cause uint8

// The causes.
const (
	CauseVerdict Cause = iota
	CauseRelease
	CauseConviction
	CauseExpiry
	CausePardon
	CauseVoid
)

func (c Cause) String() string {
	return nameOf(c, "verdict", "release", "conviction", "expiry", "pardon", "voided_evidence")
}

// MarshalText implements encoding.TextMarshaler.
func (c Cause) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Cause) UnmarshalText(text []byte) error { return parseName(c, CauseVoid, text) }

// Entry is one step of a member's credit history: the rise of the Record's
// fields of the same names.
type Entry struct {
	Cause     Cause `json:"cause"`
	Credited  int64 `json:"credited"`
	Forfeited int64 `json:"forfeited"`
	Awarded   int64 `json:"awarded"`
}

// Code implements codec.Value.
func (e *Entry) Code(c *codec.Coder) {
	codec.Uint(c, &e.Cause)
	codec.Int(c, &e.Credited)
	codec.Int(c, &e.Forfeited)
	codec.Int(c, &e.Awarded)
}

// Empty reports whether nothing moved.
func (e *Entry) Empty() bool { return e.Credited == 0 && e.Forfeited == 0 && e.Awarded == 0 }
