package backup

import (
	"archive/zip"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A backup is a zip file, whose index comes last, so one that was cut short
// does not open. It holds a manifest, and two packed entries for each group.
const (
	// The first version had no stamp before each snapshot. The third has a feature
	// level, and is written only above level 1, so that builds without levels refuse it.
	formatVersion    = 3
	level1Version    = 2
	manifestName     = "manifest.json"
	manifestBytesMax = 1 << 20
	stampBytesMax    = 64
)

func snapshotName(group fsm.Group) string { return group.String() + ".snapshot.zst" }
func historyName(group fsm.Group) string  { return group.String() + ".history.zst" }
func heldName(group fsm.Group) string     { return group.String() + ".held.zst" }
func clusterName(id uint64) string        { return fmt.Sprintf("%016x", id) }

// Manifest describes a backup.
type Manifest struct {
	Version int `json:"version"`
	// Level is the highest feature level that any shard may have, or zero for level 1.
	Level   model.Level `json:"feature_level,omitempty"`
	Cluster string      `json:"cluster"`
	// Epoch is empty if it is the same as Cluster, as it is until a restore, and in the files of earlier releases.
	Epoch string `json:"epoch,omitempty"`
	// TakenAt is when it began. It holds everything acknowledged before then.
	TakenAt time.Time           `json:"taken_at"`
	Layout  fsm.Layout          `json:"layout"`
	Shards  map[string]Position `json:"shards"`
	// Lease is the one under which the torrent shards were copied.
	Lease uint64 `json:"lease,omitempty,string"`
	// MayLack says, in sentences, how a backup that was salvaged from disks falls short of that.
	MayLack []string `json:"may_lack,omitempty"`

	// Unrepeated names, after a restore, the later acts that it could not make again.
	Unrepeated []string `json:"-"`
	// incomplete is set once a check has found history missing.
	incomplete bool
}

// mayLackClaims reports whether some upload in the ledgers may never get its verdict.
func (m *Manifest) mayLackClaims() bool { return len(m.MayLack) > 0 || m.incomplete }

func (m *Manifest) epoch() (uint64, error) {
	return strconv.ParseUint(cmp.Or(m.Epoch, m.Cluster), 16, 64)
}

func (m *Manifest) setEpoch(epoch uint64) {
	if name := clusterName(epoch); name != m.Cluster {
		m.Epoch = name
	}
}

func (m *Manifest) setLevel(level model.Level) {
	m.Version = level1Version
	if level > model.Level1 {
		m.Version, m.Level = formatVersion, level
	}
}

// Position is the last log entry that a shard's copy holds.
type Position struct {
	Index uint64 `json:"index"`
	AtMs  int64  `json:"at"`
	// HeldAfter, unless zero, is the entry after which its history is in a second part. It exists from feature level 7.
	HeldAfter uint64 `json:"held_after,omitempty"`
	// HasActs says that the file has a member shard's later acts, likewise.
	HasActs bool `json:"has_acts,omitempty"`
}

// File is an open backup.
type File struct {
	Manifest
	zip      *zip.ReadCloser
	keepOpen func() bool
	lost     lostParts
}

// Open reads a backup's manifest. Once ctx ends, all reading fails.
func Open(ctx context.Context, path string) (*File, error) {
	reader, err := zip.OpenReader(path)
	if errors.Is(err, zip.ErrFormat) {
		return nil, fmt.Errorf("%s is not a backup, or is cut short", path)
	} else if err != nil {
		return nil, err
	}
	f := &File{zip: reader}
	if err := f.readManifest(); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), reader.Close())
	}
	f.keepOpen = context.AfterFunc(ctx, func() { _ = reader.Close() })
	return f, nil
}

func (f *File) readManifest() error {
	if err := f.read(manifestName, func(r io.Reader) error {
		text, err := io.ReadAll(io.LimitReader(r, manifestBytesMax))
		if err != nil {
			return err
		}
		return json.Unmarshal(text, &f.Manifest)
	}); err != nil {
		return err
	}
	if f.Version < 1 || f.Version > formatVersion {
		return fmt.Errorf("the backup has format version %d, and this build reads up to %d", f.Version, formatVersion)
	}
	if f.Level > model.LevelMax {
		return fmt.Errorf("the backup has feature level %d, and this build has %d", f.Level, model.LevelMax)
	}
	if l := f.Layout; min(l.TorrentShards, l.MemberShards) < 1 || l.TorrentShards != len(f.Shards)-1-l.MemberShards {
		return disk.Damaged("the manifest lists %d shards for a layout of %+v", len(f.Shards), l)
	}
	for _, group := range groupsInOrder(f.Layout) {
		if _, listed := f.Shards[group.String()]; !listed {
			return disk.Damaged("the manifest lacks %v", group)
		}
	}
	return nil
}

// Close releases the file.
func (f *File) Close() error {
	if !f.keepOpen() {
		return nil
	}
	return f.zip.Close()
}

func (f *File) read(name string, read func(io.Reader) error) error {
	entry, err := f.zip.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return disk.Damaged("%s is missing", name)
	}
	if err == nil {
		err = errors.Join(read(entry), entry.Close())
	}
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// History implements cluster.Source.
func (f *File) History(group fsm.Group, read func(io.Reader) error) error {
	return f.lost.history(f.historyParts(group), read)
}

func (f *File) historyParts(group fsm.Group) []historyPart {
	parts := []historyPart{f.historyPart(historyName(group))}
	if f.Shards[group.String()].HeldAfter != 0 {
		parts = append(parts, f.historyPart(heldName(group)))
	}
	return parts
}

func (f *File) historyPart(name string) historyPart {
	return historyPart{
		name: name,
		read: func(read func(io.Reader) error) error {
			return f.read(name, func(packed io.Reader) error { return disk.Unpack(packed, read) })
		},
		isDamage: func(err error) bool { return !errors.Is(err, fs.ErrClosed) },
	}
}
