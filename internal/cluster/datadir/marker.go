package datadir

import (
	"sync"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/cluster/wal"
	"github.com/lanternhold/lanternhold/internal/core/codec"
)

const (
	incarnationsName     = "incarnations"
	incarnationsBytesMax = 1 << 20
)

// restartMarkerRecord says how far a store was written, which replicas were current, which incarnations were known, and when the machine booted.
type restartMarkerRecord struct {
	store        uint64
	position     wal.Position
	cleared      []replica.ID
	incarnations replica.Incarnations
	holdover     replica.KeptHoldover
}

func (r *restartMarkerRecord) Code(c *codec.Coder) {
	codec.Version(c, "proof", 1)
	codec.Uint(c, &r.store)
	codec.Uint(c, &r.position.Counter)
	codec.Uint(c, &r.position.Checksum)
	codec.SliceOf(c, &r.cleared, codec.Uint[replica.ID])
	if codec.Tail(c, len(r.incarnations) > 0 || r.holdover.BootTimeMs != 0) {
		r.incarnations.Code(c)
	}
	if codec.Tail(c, r.holdover.BootTimeMs != 0) {
		codec.Int(c, &r.holdover.BootTimeMs)
		codec.Int(c, &r.holdover.CheckedAtMs)
		codec.Bool(c, &r.holdover.Outvoted)
	}
}

// marker keeps a store's restart marker up to date. Its methods never wait for the disk.
type marker struct {
	mu     sync.Mutex
	file   RestartMarker // nil if this machine cannot keep one
	record restartMarkerRecord
	buffer []byte
	// unsaved holds the incarnations if the disk lacks some of them.
	unsaved replica.Incarnations
}

func (m *marker) change(change func(*restartMarkerRecord)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if change(&m.record); m.file != nil {
		m.buffer = codec.Append(m.buffer[:0], &m.record)
		m.file.Store(m.buffer)
	}
}

func (m *marker) takeUnsaved() (unsaved replica.Incarnations) {
	m.mu.Lock()
	defer m.mu.Unlock()
	unsaved, m.unsaved = m.unsaved, nil
	return unsaved
}

// checkRestartMarker fills in what the restart marker says of a disk, and starts keeping it.
// onDisk is this store, or the one that it stands in for.
func (s *Store) checkRestartMarker(onDisk *Store) {
	s.Boot.Incarnations = onDisk.readIncarnations()
	file, record, err := onDisk.dir.OpenRestartMarker()
	if err != nil {
		s.dir.Logger.Warn("cannot keep a proof in memory, so every restart will wait for the other nodes", "error", err)
		return
	}
	position := onDisk.Log.Position()
	found, age := onDisk.compareRestartMarker(record)
	switch age {
	case wal.Current:
		s.Boot.Cleared = found.cleared
	case wal.Older:
		// The evidence stays until the first Append, which gives the replicas up.
		s.Boot.Old, position = true, found.position
		s.dir.Logger.Warn("this disk is an older copy, so this node will copy its state from the others")
	case wal.Unknown:
	}
	for node, incarnation := range found.incarnations {
		s.Boot.Incarnations.Add(node, incarnation)
	}
	s.marker.file, s.Boot.Holdover = file, found.holdover
	s.marker.change(func(r *restartMarkerRecord) {
		*r = restartMarkerRecord{store: s.ID, position: position, cleared: s.Boot.Cleared, incarnations: s.Boot.Incarnations, holdover: found.holdover}
	})
}

// compareRestartMarker says how the log stands to a marker's record, which may be another store's.
func (s *Store) compareRestartMarker(record []byte) (found restartMarkerRecord, _ wal.Age) {
	if codec.Decode(record, &found) != nil || found.store != s.ID {
		return restartMarkerRecord{}, wal.Unknown
	}
	return found, s.Log.Compare(found.position)
}

// prove changes what the marker says of the disk. A store in memory knows nothing new of that.
func (s *Store) prove(change func(*restartMarkerRecord)) {
	if !s.InMemory {
		s.marker.change(change)
	}
}

// SetCleared implements replica.RestartMarker.
func (s *Store) SetCleared(replicas []replica.ID) {
	s.prove(func(r *restartMarkerRecord) { r.cleared = replicas })
}

// SetIncarnations implements replica.RestartMarker.
func (s *Store) SetIncarnations(known replica.Incarnations) {
	s.marker.change(func(r *restartMarkerRecord) { r.incarnations, s.marker.unsaved = known, known })
}

// SetHoldover implements replica.RestartMarker.
func (s *Store) SetHoldover(kept replica.KeptHoldover) {
	s.marker.change(func(r *restartMarkerRecord) { r.holdover = kept })
}

func (s *Store) saveIncarnations() error {
	unsaved := s.marker.takeUnsaved()
	if unsaved == nil {
		return nil
	}
	return disk.WriteFile(s.dir.Files, s.path(incarnationsName), codec.Encode(&unsaved))
}

// readIncarnations returns none if the file is missing or damaged. The other nodes know them too.
func (s *Store) readIncarnations() (known replica.Incarnations) {
	record, err := disk.ReadFile(s.dir.Files, s.path(incarnationsName), incarnationsBytesMax)
	if err != nil || codec.Decode(record, &known) != nil {
		return nil
	}
	return known
}
