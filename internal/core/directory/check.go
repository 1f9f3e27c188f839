package directory

import (
	"bytes"
	"cmp"
	"math"
	"unicode"
	"unicode/utf8"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// ReasonBytesMax limits a reason given by the site or by staff.
const ReasonBytesMax = 500

// CheckText refuses text that is too short, too long or not one printable line.
func CheckText(field, text string, bytesMin, bytesMax int) error {
	switch {
	case len(text) < bytesMin:
		return fsm.Refuse(fsm.Invalid, "%s: is required", field)
	case len(text) > bytesMax:
		return fsm.Refuse(fsm.Invalid, "%s: is longer than %d bytes", field, bytesMax)
	case !utf8.ValidString(text) || bytes.ContainsFunc([]byte(text), unicode.IsControl):
		return fsm.Refuse(fsm.Invalid, "%s: must be one line of UTF-8 text without control characters", field)
	}
	return nil
}

func checkShape(size, pieceLength int64) error {
	return cmp.Or(checkRange("size", &size, 0, math.MaxInt64), checkRange("piece_length", &pieceLength, 0, math.MaxInt64))
}

func checkRange[T uint16 | int32 | int64](field string, value *T, least, most T) error {
	if value != nil && (*value < least || *value > most) {
		return fsm.Refuse(fsm.Invalid, "%s: must be from %d to %d", field, least, most)
	}
	return nil
}
