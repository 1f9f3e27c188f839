package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"slices"

	"github.com/lanternhold/lanternhold/internal/cluster/datadir"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Source is the state from which Restore founds a cluster: that of every group
// but the roster, at this build's feature level.
type Source interface {
	Stamps() map[fsm.Group]fsm.Stamp
	// MomentMs is the time that is restored. The state holds it, and two moments can have the same Stamps.
	MomentMs() int64
	// History calls read for each export that the history is made of, oldest first.
	History(group fsm.Group, read func(io.Reader) error) error
	// State is given the archive that holds that History, and may add to it under the group's stamp.
	// It returns the pieces of the snapshot, which serve once.
	State(group fsm.Group, history fsm.Archive) (iter.Seq[[]byte], error)
}

// Found writes the data directory of one founder of a new cluster. It is called
// once for each of the same Peers, and fails with fs.ErrExist where there is
// data already. Start never founds anything: on an empty directory it joins.
func Found(config Config) error { return Restore(config, nil) }

// Restore is Found for a cluster that starts from a backup. Every founder must
// be given the same one, or they refuse each other.
func Restore(config Config, source Source) (err error) {
	self, err := config.self()
	if err != nil {
		return err
	}
	var stamps map[fsm.Group]fsm.Stamp
	var level model.Level
	var momentMs int64
	if source != nil {
		stamps, level, momentMs = source.Stamps(), model.LevelMax, source.MomentMs()
	}
	foundings, err := replica.Found(self.ID, config.Peers, config.Replicas, config.Layout, stamps)
	if err != nil {
		return err
	}
	dir, err := config.lockDir()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, dir.Unlock()) }()
	return dir.Create(originOf(config.Peers, config.Replicas, stamps, momentMs), func(store *datadir.Store) error {
		if err := errors.Join(store.RaiseLevel(level), removedDir(config.RemovedDir).clear()); err != nil {
			return err
		}
		if source == nil {
			return store.Found(foundings)
		}
		if err := store.NoteOrigin(store.Origin, map[uint64]uint32{uint64(self.ID): rand.Uint32() | 1}); err != nil {
			return err
		}
		var records []replica.Record
		for i := range foundings {
			if err := restoreGroup(store, &foundings[i], source); err != nil {
				return fmt.Errorf("%v: %w", foundings[i].Record.Group, err)
			}
			records = append(records, foundings[i].Record)
		}
		return store.Append(records)
	})
}

// restoreGroup saves the snapshot at once, so that only one group is in memory.
func restoreGroup(store *datadir.Store, founding *replica.Founding, source Source) error {
	group := founding.Record.Group
	if group == fsm.Roster {
		return store.SaveSnapshot(group, founding.Index, fsm.Whole(founding.Snapshot))
	}
	history, err := store.Archive.Group(group)
	if err != nil {
		return err
	}
	if err := source.History(group, func(r io.Reader) error { return history.Import(r, history.Mark()) }); err != nil {
		return err
	}
	history.Enter(founding.Index)
	pieces, err := source.State(group, history)
	if history.Commit(); err != nil {
		return err
	}
	return store.SaveSnapshot(group, founding.Index, pieces)
}

// restoreRevision rises whenever a release makes another state of the same backup, so
// that founders which different releases restored refuse each other.
const restoreRevision uint8 = 6

// originOf digests all that the founders must agree on.
func originOf(founders []roster.Node, replicas roster.Replicas, stamps map[fsm.Group]fsm.Stamp, momentMs int64) uint64 {
	founders = slices.SortedFunc(slices.Values(founders), func(a, b roster.Node) int { return cmp.Compare(a.ID, b.ID) })
	c := codec.Encoder(nil)
	codec.Slice(&c, &founders)
	codec.Map(&c, &stamps, codec.Uint[fsm.Group], codeStamp)
	if stamps != nil {
		codec.Uint(&c, new(restoreRevision))
		codec.Int(&c, &momentMs)
	}
	if replicas > roster.VotersMin {
		replicas.Code(&c)
	}
	return digest(c.Buffer())
}

func codeStamp(c *codec.Coder, stamp *fsm.Stamp) {
	codec.Int(c, &stamp.AtMs)
	codec.Uint(c, &stamp.Index)
}
