package backup

import (
	"io"
	"maps"
	"slices"
	"sync"

	"github.com/lanternhold/lanternhold/internal/cluster/archive"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// historyPart is one of the exports that a group's history is made of.
type historyPart struct {
	name string
	// read may start its argument again, on the same bytes.
	read func(func(io.Reader) error) error
	// isDamage tells an error of the part itself from one that may pass.
	isDamage func(error) bool
}

// lostParts has the errors of the parts that a check has found damaged, by name. A restore
// leaves those out whole, since totals, credit and members are in the snapshots.
type lostParts struct {
	mu     sync.Mutex // while groups are checked together
	byName map[string]error
}

func (l *lostParts) add(name string, fault error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byName == nil {
		l.byName = map[string]error{}
	}
	l.byName[name] = fault
}

func (l *lostParts) faults() (faults []error) {
	for _, name := range slices.Sorted(maps.Keys(l.byName)) {
		faults = append(faults, l.byName[name])
	}
	return faults
}

// history is cluster.Source's History.
func (l *lostParts) history(parts []historyPart, read func(io.Reader) error) error {
	for _, part := range parts {
		if l.byName[part.name] != nil {
			continue
		}
		if err := part.read(read); err != nil {
			return err
		}
	}
	return nil
}

// check parses a group's history, and shows its inventory each key once.
func (l *lostParts) check(group fsm.Group, parts []historyPart, contents *groupContents) (bytes int64, damage []error, _ error) {
	for _, part := range parts {
		var size byteCount
		var shown int
		err := part.read(func(r io.Reader) error {
			keys := 0
			size = 0
			return archive.Check(io.TeeReader(r, &size), group, contents.lastIndex, func(key []byte) {
				if keys++; keys > shown {
					shown = keys
					contents.inventory.Found(key)
				}
			})
		})
		switch {
		case err == nil:
			bytes += int64(size)
		case part.isDamage(err):
			l.add(part.name, err)
			damage = append(damage, err)
		default:
			return 0, nil, err
		}
	}
	return bytes, damage, nil
}
