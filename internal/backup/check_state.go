package backup

import (
	"io"

	"github.com/lanternhold/lanternhold/internal/cluster/datadir"
	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// decodeState has use read a group's snapshot as a stream of so many bytes, into m.
func (f *File) decodeState(group fsm.Group, m fsm.StateMachine, use func(c *codec.Coder, bytes int) error) error {
	decode := func(r io.Reader) error {
		bytes, err := openState(r, f.Version > 1)
		if err == nil {
			err = use(stateDecoder(r, bytes), bytes)
		}
		if err != nil {
			// Damage is better told by the checksum, which comes last.
			if _, damage := io.Copy(io.Discard, r); damage != nil {
				return damage
			}
		}
		return err
	}
	if err := f.read(snapshotName(group), func(packed io.Reader) error { return disk.Unpack(packed, decode) }); err != nil {
		return err
	}
	return checkSplit(f.Layout, group, m)
}

// openState reads what comes before the snapshot in an unpacked state, and returns the snapshot's length.
func openState(r io.Reader, stamped bool) (bytes int, _ error) {
	if stamped {
		if _, err := disk.ReadRecord(r, nil, stampBytesMax); err != nil { // the manifest has it too
			return 0, err
		}
	}
	return disk.ReadRecordLength(r, nil, datadir.SnapshotBytesMax)
}

// Load returns a group's machine, as it was copied.
func (f *File) Load(group fsm.Group, history fsm.Archive) (fsm.StateMachine, error) {
	m := emptyMachine(f.Layout, group, history)
	return m, f.decodeState(group, m, func(c *codec.Coder, _ int) error { return restoreFrom(m, c) })
}

// check decodes the state of a group. Its machine is whole only if it is no fsm.Checker, and otherwise has little but its policy.
func (f *File) check(group fsm.Group) (fsm.StateMachine, groupContents, error) {
	m, contents := emptyMachine(f.Layout, group, nowhere{}), groupContents{lastIndex: f.Shards[group.String()].Index}
	err := f.decodeState(group, m, func(c *codec.Coder, bytes int) (err error) {
		contents.inventory, err = checkSnapshot(m, c)
		contents.stateBytes = bytes
		return err
	})
	return m, contents, err
}

// checkSnapshot holds neither the whole snapshot nor the whole state of an fsm.Checker.
func checkSnapshot(m fsm.StateMachine, c *codec.Coder) (fsm.Inventory, error) {
	if checker, large := m.(fsm.Checker); large {
		inventory := checker.Check(c)
		return inventory, c.Finish()
	}
	if err := restoreFrom(m, c); err != nil {
		return nil, err
	}
	return m.(fsm.Inventoried).Inventory(), nil
}
