package trace

import (
	"fmt"
	"math"
	"net/netip"
	"strconv"

	"github.com/valyala/fastjson"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// timeMsMax is the year 9999. It leaves room to add any period without overflow.
const timeMsMax = 253_402_300_799_999

// fields reads one JSON object's fields. It keeps the first problem, and yields
// zero values from then on. A null field counts as absent.
type fields struct {
	object  *fastjson.Object
	problem *Error
	scratch []byte
}

func (f *fields) fail(name, format string, args ...any) {
	if f.problem == nil {
		f.problem = &Error{Field: name, Problem: fmt.Sprintf(format, args...)}
	}
}

func (f *fields) has(name string) bool {
	v := f.object.Get(name)
	return v != nil && v.Type() != fastjson.TypeNull
}

// value returns a required field of the given type, or nil.
func (f *fields) value(name string, want fastjson.Type) *fastjson.Value {
	switch v := f.object.Get(name); {
	case v == nil || v.Type() == fastjson.TypeNull:
		f.fail(name, "is missing")
	case v.Type() != want:
		f.fail(name, "must be a JSON %s, not %s", want, v.Type())
	default:
		return v
	}
	return nil
}

// wholeNumber reads a number written as plain digits.
func (f *fields) wholeNumber(v *fastjson.Value) (int64, bool) {
	f.scratch = v.MarshalTo(f.scratch[:0])
	n, err := strconv.ParseInt(string(f.scratch), 10, 64)
	return n, err == nil
}

func (f *fields) integer(name string, least, most int64) int64 {
	v := f.value(name, fastjson.TypeNumber)
	if v == nil {
		return 0
	}
	n, ok := f.wholeNumber(v)
	if !ok || n < least || n > most {
		f.fail(name, "must be an integer from %d to %d, not %.40s", least, most, f.scratch)
		return 0
	}
	return n
}

// integerOr is integer for a field that may be absent.
func (f *fields) integerOr(name string, least, most, absent int64) int64 {
	if !f.has(name) {
		return absent
	}
	return f.integer(name, least, most)
}

func (f *fields) amount(name string) int64 { return f.integer(name, 0, math.MaxInt64) }

func (f *fields) amountOrZero(name string) int64 {
	return f.integerOr(name, 0, math.MaxInt64, 0)
}

func (f *fields) time(name string) int64 { return f.integer(name, 0, timeMsMax) }

func (f *fields) member(name string) model.MemberID {
	return model.MemberID(f.integer(name, 1, math.MaxInt64))
}

// left reads the placeholders that clients send for an unknown size, such as
// 2^64-1, as the announce port does.
func (f *fields) left() int64 {
	if v := f.value("left", fastjson.TypeNumber); v != nil {
		if n, ok := f.wholeNumber(v); ok && n >= 0 {
			return n
		}
		if x := v.GetFloat64(); x >= 0 && x < math.MaxInt64 {
			return f.amount("left")
		}
	}
	return math.MaxInt64
}

func (f *fields) flag(name string) bool {
	if !f.has(name) {
		return false
	}
	on, err := f.object.Get(name).Bool()
	if err != nil {
		f.fail(name, "must be true or false")
	}
	return on
}

// text returns bytes that are valid until the next line is parsed.
func (f *fields) text(name string) []byte {
	return f.value(name, fastjson.TypeString).GetStringBytes()
}

func (f *fields) textOrEmpty(name string) []byte {
	if !f.has(name) {
		return nil
	}
	return f.text(name)
}

func (f *fields) parsed(name string, parse func([]byte) error) {
	if err := parse(f.text(name)); err != nil {
		f.fail(name, "%v", err)
	}
}

func (f *fields) ip() netip.Addr {
	addr, err := netip.ParseAddr(string(f.text("ip")))
	if err != nil {
		f.fail("ip", "must be an IPv4 or IPv6 address")
	}
	return addr.Unmap().WithZone("")
}

func (f *fields) endpoint() netip.AddrPort {
	return netip.AddrPortFrom(f.ip(), uint16(f.integer("port", 0, math.MaxUint16)))
}

func (f *fields) array(name string) []*fastjson.Value {
	return f.value(name, fastjson.TypeArray).GetArray()
}
