package codec

import (
	"errors"
	"testing"
)

// grown is a value of a later build than plain.
type (
	plain struct{ first, third int64 }
	grown struct {
		plain
		second string
	}
)

func (p *plain) sections(between ...Section) []Section {
	first := Section{Number: 1, Empty: p.first == 0, Code: func(c *Coder) { Int(c, &p.first) }}
	third := Section{Number: 3, Empty: p.third == 0, Code: func(c *Coder) { Int(c, &p.third) }}
	return append(append([]Section{first}, between...), third)
}

func (p *plain) Code(c *Coder) { Sections(c, p.sections()...) }

func (g *grown) Code(c *Coder) {
	Sections(c, g.sections(Section{Number: 2, Empty: g.second == "", Code: func(c *Coder) { String(c, &g.second) }})...)
}

func TestSectionsCanBeAdded(t *testing.T) {
	for _, want := range []plain{{}, {first: 7}, {third: -300}, {1, 2}} {
		var got grown
		if err := Decode(Encode(&want), &got); err != nil || got != (grown{plain: want}) {
			t.Errorf("%+v was read as %+v, error %v", want, got, err)
		}
	}
	if err := Decode(Encode(&grown{second: "new"}), new(plain)); !errors.Is(err, ErrTooNew) {
		t.Errorf("an unknown section gave %v", err)
	}
}

func TestDamagedSectionsAreErrors(t *testing.T) {
	for name, encoding := range map[string][]byte{
		"no end": {1, 1, 2}, "too long": {1, 9, 2, 0}, "unread bytes": {1, 2, 2, 2, 0}, "too short": {1, 0, 0},
		"repeated": {1, 1, 2, 1, 1, 2, 0}, "out of order": {3, 1, 2, 1, 1, 2, 0},
	} {
		if err := Decode(encoding, new(plain)); !errors.Is(err, ErrMalformed) || errors.Is(err, ErrTooNew) {
			t.Errorf("%s gave %v", name, err)
		}
	}
}
