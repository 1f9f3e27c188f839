package datadir

import (
	"errors"
	"sync"

	"github.com/lanternhold/lanternhold/internal/cluster/archive"
	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/proof"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/cluster/wal"
	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// Store is everything that a node keeps. Its methods block.
type Store struct {
	ID      uint64
	Origin  uint64 // a digest of how it was founded, or zero if it began empty
	Archive *archive.Store
	Log     *wal.Log // written only through Append
	// Boot is what was found when the store was opened.
	Boot replica.Boot

	options *Options
	root    string

	identityMu sync.Mutex
	identity   identity

	mu     sync.Mutex
	proof  *proof.File // nil if this machine cannot keep one
	proved proofRecord
	buffer []byte
}

// proofRecord says how far a store was written, and which replicas were current.
type proofRecord struct {
	store    uint64
	position wal.Position
	cleared  []replica.ID
}

func (r *proofRecord) Code(c *codec.Coder) {
	codec.Version(c, "proof", 1)
	codec.Uint(c, &r.store)
	codec.Uint(c, &r.position.Counter)
	codec.Uint(c, &r.position.Checksum)
	codec.SliceOf(c, &r.cleared, codec.Uint[replica.ID])
}

func createStore(options *Options, root string, id *identity) (*Store, error) {
	files := options.Files
	if err := disk.MakeDir(files, root); err != nil {
		return nil, err
	}
	if err := errors.Join(
		id.write(files, root),
		wal.Create(files, files.PathJoin(root, "log"), wal.Options{Store: id.store}),
	); err != nil {
		return nil, err
	}
	return openStore(options, root, id)
}

func openStore(options *Options, root string, id *identity) (*Store, error) {
	files := options.Files
	s := &Store{ID: id.store, Origin: id.origin, options: options, root: root, identity: *id}
	err := s.prepareSnapshots()
	if err != nil {
		return nil, err
	}
	if s.Log, s.Boot.Saved, err = wal.Open(files, files.PathJoin(root, "log"), wal.Options{Store: s.ID}); err != nil {
		return nil, err
	}
	if s.Archive, err = archive.Open(files, files.PathJoin(root, "archive"), options.Logger); err != nil {
		return nil, errors.Join(err, s.Log.Close())
	}
	return s, nil
}

// checkProof fills in what the proof says of the disk, and starts keeping it.
func (s *Store) checkProof() {
	file, record, err := proof.Open(s.options.ProofDir, s.options.Path)
	if err != nil {
		s.options.Logger.Warn("cannot keep a proof in memory, so every restart will wait for the other nodes", "error", err)
		return
	}
	s.proof, s.proved = file, proofRecord{store: s.ID, position: s.Log.Position()}
	var found proofRecord
	if codec.Decode(record, &found) == nil && found.store == s.ID {
		switch s.Log.Compare(found.position) {
		case wal.Current:
			s.Boot.Cleared = found.cleared
		case wal.Older:
			// The evidence stays until the first Append, which gives the replicas up.
			s.Boot.Old, s.proved.position = true, found.position
			s.options.Logger.Warn("this disk is an older copy, so this node will copy its state from the others")
		case wal.Unknown:
		}
	}
	s.SetCleared(s.Boot.Cleared)
}

// Append syncs records to the log, and then has the proof cover them. Calls
// must not overlap.
func (s *Store) Append(records []replica.Record) error {
	if err := s.Log.Write(records); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.proved.position = s.Log.Position()
	s.storeProof()
	return nil
}

// SetCleared implements replica.Proof.
func (s *Store) SetCleared(replicas []replica.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.proved.cleared = append(s.proved.cleared[:0], replicas...)
	s.storeProof()
}

func (s *Store) storeProof() {
	if s.proof != nil {
		s.buffer = codec.Append(s.buffer[:0], &s.proved)
		s.proof.Store(s.buffer)
	}
}

// Close releases the store. Nothing may be using it.
func (s *Store) Close() error {
	err := errors.Join(s.Log.Close(), s.Archive.Close())
	if s.proof != nil {
		err = errors.Join(err, s.proof.Close())
	}
	return err
}
