package datadir

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

// History that is sound on no node can come from a backup. Another process leaves it in the data directory
// of a running node. The node deletes that file when it is done, and first leaves the reason if it has refused it.

const (
	suppliedName = "supplied-history"
	refusalName  = "supplied-history.refused"

	suppliedRecordBytesMax = 1 << 16
	suppliedCheckEvery     = 100 * time.Millisecond
)

var errOtherEpoch = errors.New("the backup is of another cluster, or of the time before a restore")

// Provenance says whose history is supplied.
type Provenance struct {
	Epoch uint64
	Group fsm.Group
}

// Code implements codec.Value.
func (p *Provenance) Code(c *codec.Coder) {
	codec.Version(c, "supplied history", 1)
	codec.Uint(c, &p.Epoch)
	codec.Uint(c, &p.Group)
}

// SupplyHistory gives an export of a group's history to the node that runs on a directory, and waits until that has filled its gap.
func SupplyHistory(ctx context.Context, options Options, of Provenance, export func(io.Writer) error) error {
	d := &Dir{Options: options}
	defer func() { _, _ = d.Files.RemoveAll(d.path(suppliedName)), d.Files.RemoveAll(d.path(refusalName)) }()
	if err := d.Files.RemoveAll(d.path(refusalName)); err != nil {
		return err
	}
	if err := disk.WritePacked(d.Files, d.path(suppliedName), func(w io.Writer) error {
		if err := disk.WriteRecord(w, codec.Encode(&of)); err != nil {
			return err
		}
		return export(w)
	}); err != nil {
		return err
	}
	for sleep.For(ctx, suppliedCheckEvery) {
		switch waits, err := d.has(suppliedName); {
		case err != nil:
			return err
		case !waits:
			return d.readRefusal()
		}
	}
	return ctx.Err()
}

func (d *Dir) readRefusal() error {
	if refused, err := d.has(refusalName); !refused {
		return err
	}
	reason, err := disk.ReadFile(d.Files, d.path(refusalName), suppliedRecordBytesMax)
	if err != nil {
		return err
	}
	return errors.New(string(reason))
}

// TakeSuppliedHistory answers SupplyHistory, if that is waiting. It fails only if it cannot do so.
func (s *Store) TakeSuppliedHistory(epoch uint64) error {
	d := s.dir
	if waits, err := d.has(suppliedName); !waits {
		return err
	}
	if refusal := s.fillFromSupplied(epoch); refusal != nil {
		if err := disk.WriteFile(d.Files, d.path(refusalName), []byte(refusal.Error())); err != nil {
			return err
		}
	}
	if err := d.Files.Remove(d.path(suppliedName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (s *Store) fillFromSupplied(epoch uint64) error {
	file, err := s.dir.Files.Open(s.dir.path(suppliedName))
	if err != nil {
		return err
	}
	defer file.Close()
	// A page reaches the archive before the checksum at the end has been read.
	if err := disk.ReadPacked(s.dir.Files, s.dir.path(suppliedName), discard); err != nil {
		return err
	}
	return disk.Unpack(file, func(r io.Reader) error {
		var of Provenance
		record, err := disk.ReadRecord(r, nil, suppliedRecordBytesMax)
		if err == nil {
			err = codec.Decode(record, &of)
		}
		switch {
		case err != nil:
			return err
		case of.Epoch != epoch:
			return errOtherEpoch
		}
		s.dir.Logger.Info("filling a gap in the history from a backup", "shard", of.Group.String())
		return s.FillHistory(of.Group, r)
	})
}

func discard(r io.Reader) error {
	_, err := io.Copy(io.Discard, r)
	return err
}
