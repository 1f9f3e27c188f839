// Package datadir is a node's data directory: its lock, its store, and the
// proof that the store is current.
//
//	LOCK
//	store/identity     whose store this is, and its feature level
//	store/membership   which restore it belongs to, and the nodes that were removed
//	store/incarnations each node's latest; see replica.Incarnation
//	store/surroundings where it last ran, and whether a backup follows it; see replica.Surroundings
//	store/log/         package wal
//	store/snapshots/
//	store/archive/     package archive
//	store/scrubbed     when the archive was last read through
//	supplied-history   while SupplyHistory runs
//	damaged/           parts that failed their checks, until they have been rebuilt
//	fork-*/            a store that has served apart from its cluster, until the operator deletes it
//
// A store appears, and a part is set aside, by one rename, so each is whole or absent.
package datadir

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/cluster/archive"
	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/restartmarker"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const identityBytesMax = 1 << 10

// Owner is the node that a store belongs to.
type Owner struct {
	Cluster uint64
	Node    uint64
	Genesis uint64 // a digest of the settings that shape empty machines
}

type identity struct {
	Owner
	store, origin uint64
	// level is the feature level that the store may hold. It is written as the format's
	// version, which every release checks before it touches anything else.
	level model.Level
}

func (id *identity) Code(c *codec.Coder) {
	id.level = model.Level(codec.VersionUpTo(c, "the data directory", uint8(id.level), uint8(model.LevelMax)))
	codec.Uint(c, &id.Cluster)
	codec.Uint(c, &id.Node)
	codec.Uint(c, &id.Genesis)
	codec.Uint(c, &id.store)
	codec.Uint(c, &id.origin)
}

// Options say where a data directory is and whose it is.
type Options struct {
	Files  vfs.FS
	Path   string
	Owner  Owner
	Layout fsm.Layout
	Logger *slog.Logger

	// The rest is optional. A simulator sets it so that its runs are small and repeat exactly.
	OpenRestartMarker func() (_ RestartMarker, record []byte, _ error)
	NewStoreID        func() uint64
	FindPlace         func() Place
	SegmentBytes      int
	ArchiveMode       archive.Mode
}

// RestartMarker is a clean-restart marker.File.
type RestartMarker interface {
	Store(record []byte)
	Close() error
}

// Dir is a locked data directory.
type Dir struct {
	Options
	// SetAsides counts the damaged parts that this process has set aside.
	SetAsides atomic.Uint64
	lock      io.Closer
}

// Lock makes the directory if it is missing, and keeps other processes out.
func Lock(options Options) (*Dir, error) {
	if err := disk.MakeDir(options.Files, filepath.Clean(options.Path)); err != nil {
		return nil, err
	}
	if options.OpenRestartMarker == nil {
		options.OpenRestartMarker = func() (RestartMarker, []byte, error) {
			return restartmarker.Open(restartmarker.DefaultDir(), options.Path)
		}
	}
	if options.NewStoreID == nil {
		options.NewStoreID = rand.Uint64
	}
	d := &Dir{Options: options}
	if d.FindPlace == nil {
		d.FindPlace = d.findPlace
	}
	var err error
	if d.lock, err = d.Files.Lock(d.path("LOCK")); err != nil {
		return nil, fmt.Errorf("cannot lock %s; is another node running there? %w", d.Path, err)
	}
	return d, nil
}

// Unlock releases the directory.
func (d *Dir) Unlock() error { return d.lock.Close() }

func (d *Dir) path(names ...string) string {
	return d.Files.PathJoin(append([]string{d.Path}, names...)...)
}

func (d *Dir) has(names ...string) (bool, error) {
	_, err := d.Files.Stat(d.path(names...))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// Create makes a store with a new id, and lets fill give it its first contents.
// It refuses a directory that already has a store.
func (d *Dir) Create(origin uint64, fill func(*Store) error) error {
	if taken, err := d.has("store"); err != nil {
		return err
	} else if taken {
		return fmt.Errorf("%s already holds a node's data: %w", d.Path, fs.ErrExist)
	}
	temp := d.path("store" + disk.TempSuffix)
	if err := d.Files.RemoveAll(temp); err != nil {
		return err
	}
	store, err := d.createStore(temp, &identity{Owner: d.Owner, store: d.NewStoreID(), origin: origin, level: model.Level1})
	if err == nil {
		err = errors.Join(fill(store), store.Close())
	}
	if err != nil {
		return errors.Join(err, d.Files.RemoveAll(temp))
	}
	return d.rename(temp, d.path("store"))
}

// SetAsideFork takes a whole store, which must be closed, out of use. It has acknowledged writes that no other has, and so is never deleted.
func (s *Store) SetAsideFork() error {
	d := s.dir
	target := d.path(fmt.Sprintf("fork-%016x", d.NewStoreID()))
	d.Logger.Error("this node's data is set aside, and will be copied from the other nodes", "kept_in", target)
	return d.rename(d.path("store"), target)
}

// Open opens the store, and makes an empty one if there is none. A part that is
// damaged is set aside, and an empty one takes its place.
func (d *Dir) Open() (*Store, error) {
	id, err := d.openIdentity()
	if errors.Is(err, disk.ErrDamaged) {
		// Nothing says whose the other parts are, so they go too.
		if err = d.setAside(d.path("store"), "store", err); err == nil {
			id, err = d.openIdentity()
		}
	}
	if err != nil {
		return nil, err
	}
	store, err := d.openStore(d.path("store"), id)
	if err == nil {
		store.checkRestartMarker(store)
		store.readSurroundings()
	}
	return store, err
}

func (d *Dir) openIdentity() (*identity, error) {
	found, err := d.has("store")
	if err == nil && !found {
		d.Logger.Info("the data directory is empty, so this node will copy its state from the others", "dir", d.Path)
		err = d.Create(0, func(*Store) error { return nil })
	}
	if err != nil {
		return nil, err
	}
	return d.readIdentity()
}

func (d *Dir) readIdentity() (*identity, error) {
	record, err := disk.ReadFile(d.Files, d.path("store", "identity"), identityBytesMax)
	if err != nil {
		return nil, err
	}
	id := new(identity)
	switch err := codec.Decode(record, id); {
	case err != nil:
		return nil, fmt.Errorf("%s: %w", d.Path, err)
	case id.Cluster != d.Owner.Cluster:
		return nil, fmt.Errorf("%s belongs to cluster %016x, and this node's certificate to %016x", d.Path, id.Cluster, d.Owner.Cluster)
	case id.Node != d.Owner.Node && d.Owner.Node != anyNode:
		return nil, fmt.Errorf("%s belongs to node %d, and this is node %d", d.Path, id.Node, d.Owner.Node)
	case id.Genesis != d.Owner.Genesis:
		return nil, fmt.Errorf("%s was made with other shard counts or another founding policy, which cannot change", d.Path)
	}
	return id, nil
}

func (d *Dir) rename(from, to string) error {
	if err := d.Files.Rename(from, to); err != nil {
		return err
	}
	return errors.Join(disk.SyncDir(d.Files, d.Files.PathDir(to)), disk.SyncDir(d.Files, d.Files.PathDir(from)))
}
