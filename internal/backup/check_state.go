package backup

import (
	"io"

	"github.com/lanternhold/lanternhold/internal/cluster/datadir"
	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// checkChunkBytes is how much of a snapshot a check reads at once.
const checkChunkBytes = 256 << 10

// checkState decodes the state of a group in one entry. It holds neither the whole snapshot nor the whole state of an fsm.Checker.
func (f *File) checkState(group fsm.Group, name string) (groupContents, error) {
	m := emptyMachine(f.Layout, group, new(fsm.MemoryArchive))
	contents := groupContents{lastIndex: f.Shards[group.String()].Index}
	check := func(r io.Reader) (err error) {
		contents.inventory, contents.stateBytes, err = checkSnapshot(m, r, f.Version > 1)
		if err != nil {
			// Damage is better told by the checksum, which comes last.
			if _, damage := io.Copy(io.Discard, r); damage != nil {
				return damage
			}
		}
		return err
	}
	if err := f.read(name, func(packed io.Reader) error { return disk.Unpack(packed, check) }); err != nil {
		return contents, err
	}
	return contents, checkSplit(f.Layout, group, m)
}

func checkSnapshot(m fsm.StateMachine, r io.Reader, stamped bool) (_ fsm.Inventory, bytes int, _ error) {
	checker, large := m.(fsm.Checker)
	if !large {
		snapshot, err := readState(r, stamped)
		if err == nil {
			err = m.Restore(snapshot)
		}
		if err != nil {
			return nil, 0, err
		}
		return m.(fsm.Inventoried).Inventory(), len(snapshot), nil
	}
	if stamped {
		if _, err := disk.ReadRecord(r, nil, stampBytesMax); err != nil {
			return nil, 0, err
		}
	}
	bytes, err := disk.ReadRecordLength(r, nil, datadir.SnapshotBytesMax)
	if err != nil {
		return nil, 0, err
	}
	c := codec.StreamDecoder(bytes, checkChunkBytes, func(chunk []byte) error {
		_, err := io.ReadFull(r, chunk)
		return err
	})
	inventory := checker.Check(&c)
	return inventory, bytes, c.Finish()
}
