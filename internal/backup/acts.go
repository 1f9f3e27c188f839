package backup

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/datadir"
	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
)

// The directory is copied last, so its audit log has what staff did after the member shards were copied.
// A file has those acts in an entry for each shard, and a restore makes them again.

type acts = codec.List[ledger.Act, *ledger.Act]

func actsName(shard fsm.Group) string { return shard.String() + ".acts.zst" }

// writeActs follows the copy of the directory.
func (t *taker) writeActs(ctx context.Context, shard fsm.Group) error {
	at := t.manifest.Shards[shard.String()]
	var later acts
	for after := ledger.ActsAfter(fsm.Stamp{AtMs: at.AtMs, Index: at.Index}); len(after) > 0; {
		var page ledger.ActPage
		if err := t.retry(ctx, func() (err error) { page, err = ledger.ReadActs.Call(t.cluster, shard, &after); return err }); err != nil {
			return err
		}
		later, after = append(later, page.Acts...), page.Next
	}
	if at.HasActs = len(later) > 0; !at.HasActs {
		return nil
	}
	t.manifest.Shards[shard.String()] = at
	return t.writeEntry(actsName(shard), func(entry io.Writer) error {
		return disk.Pack(entry, func(w io.Writer) error { return disk.WriteRecord(w, codec.Encode(&later)) })
	})
}

func (f *File) readActs(shard fsm.Group) (later acts, _ error) {
	if !f.Shards[shard.String()].HasActs {
		return nil, nil
	}
	var record []byte
	if err := f.read(actsName(shard), func(packed io.Reader) error {
		return disk.Unpack(packed, func(r io.Reader) (err error) {
			record, err = disk.ReadRecord(r, nil, datadir.SnapshotBytesMax)
			return err
		})
	}); err != nil {
		return nil, err
	}
	err := codec.Decode(record, &later)
	return later, err
}

// repeatActs adds to the manifest what it cannot repeat.
func (b *movingIn) repeatActs(group fsm.Group, m fsm.StateMachine) error {
	later, err := b.readActs(group)
	members, is := m.(*ledger.Shard)
	if !is || len(later) == 0 {
		return err
	}
	undecided, others := members.RepeatActs(b.stamp(group), later, b.lastTicket)
	say := func(lacks string) {
		sentence := fmt.Sprintf("The copy of %v ends at %s, and the audit log goes on. %s", group, time.UnixMilli(b.stamp(group).AtMs).UTC().Format(time.RFC3339), lacks)
		if !slices.Contains(b.Unrepeated, sentence) {
			b.Unrepeated = append(b.Unrepeated, sentence)
		}
	}
	if len(undecided) > 0 {
		say(fmt.Sprintf("Its decisions since then about the members %v rested on later verdicts, and are not in force, so repeat them.", undecided))
	}
	if others {
		say("Its releases and repricings since then are not in force for that shard's members, so repeat them.")
	}
	return nil
}
