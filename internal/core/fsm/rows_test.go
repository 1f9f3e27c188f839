package fsm

import "testing"

func TestAGuardedArchiveTakesOnlyDeclaredRows(t *testing.T) {
	divide := func(int, Row, Archive) error { return nil }
	archive := RowKinds[int]{
		'a': {AtSplit: "stays", AtErasure: "stays", Divide: divide},
		'b': {AtErasure: "stays", Divide: divide},
	}.Guard(new(MemoryArchive))
	for prefix, declared := range map[byte]bool{'a': true, 'b': false, 'c': false} {
		func() {
			defer func() {
				if refusal := recover(); declared != (refusal == nil) {
					t.Errorf("a row of kind %q gives %v", prefix, refusal)
				}
			}()
			archive.Put(Key(prefix, 1), nil)
		}()
	}
}
