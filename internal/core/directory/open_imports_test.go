package directory

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// stalling has something else happen before its second command.
type stalling struct {
	fsm.Caller
	commands  int
	meanwhile func()
}

func (s *stalling) Propose(group fsm.Group, command []byte) ([]byte, error) {
	if s.commands++; s.commands == 2 {
		s.meanwhile()
	}
	return s.Caller.Propose(group, command)
}

func (f *fixture) importWhole(caller fsm.Caller, rows []MemberRow) error {
	act := f.act()
	f.acts += actPartsMax
	_, err := ImportWhole(caller, act, &Rows{Members: rows}, false, new(f.Policy()))
	return err
}

func TestASeriesOfRequestsKeepsNoNoteOfItsOwnRows(t *testing.T) {
	f := start(t)
	first, err := ImportWhole(f.Twins, f.act(), &Rows{Members: memberRows(3, 4), Series: Series{More: true}}, false, new(f.Policy()))
	f.must(err)
	for _, open := range []int{1, 0} {
		_, err := ImportWhole(f.Twins, f.act(), &Rows{Members: memberRows(4, 5), Series: Series{first, open == 1}}, false, new(f.Policy()))
		if err != nil || len(f.imports.tickets) != open || len(f.imports.written) != 0 {
			t.Errorf("want %d open imports and no rows, got %+v, %v", open, f.imports, err)
		}
	}
}

func TestAStalledImportUndoesNoWriteThatChangedNothing(t *testing.T) {
	const last = chunkRows + 1
	f, later := start(t), passkey(2*last)
	f.must(f.importWhole(f.Twins, []MemberRow{{ID: last, Passkey: later}}))
	confirm := func() { f.must(ChangeMember.Do(f.Twins, f.act(), &MemberChange{ID: last, Passkey: &later})) }
	err := f.importWhole(&stalling{Caller: f.Twins, meanwhile: confirm}, memberRows(1, last))
	if member, _ := f.Member(last); err == nil || member.Passkey != later {
		t.Errorf("the member has the passkey %s, and the import says %v", member.Passkey[:], err)
	}
}

func TestAStalledImportUndoesNoLaterWrite(t *testing.T) {
	const last = chunkRows + 1
	later := passkey(2 * last)
	change := func(f *fixture) { f.must(ChangeMember.Do(f.Twins, f.act(), &MemberChange{ID: last, Passkey: &later})) }
	for name, c := range map[string]struct {
		meanwhile func(*fixture)
		overtaken bool
	}{
		"an import":               {func(f *fixture) { f.must(f.importWhole(f.Twins, []MemberRow{{ID: last, Passkey: later}})) }, true},
		"a change":                {change, true},
		"a change much later":     {func(f *fixture) { f.NowMs += 2 * importOpenMs; change(f) }, true},
		"an import of other rows": {func(f *fixture) { f.must(f.importWhole(f.Twins, memberRows(3*last, 4*last))) }, false},
	} {
		f := start(t)
		f.must(f.importWhole(f.Twins, memberRows(last, last)))
		err := f.importWhole(&stalling{Caller: f.Twins, meanwhile: func() { c.meanwhile(f) }}, append(memberRows(1, last), memberRows(3, 3)...))
		if member, _ := f.Member(last); (err != nil) != c.overtaken || (member.Passkey == later) != c.overtaken {
			t.Errorf("after %s the member has the passkey %s, and the import says %v", name, member.Passkey[:], err)
		}
		if len(f.imports.tickets)+len(f.imports.written) > 0 {
			t.Errorf("after %s an import is still open", name)
		}
	}
}
