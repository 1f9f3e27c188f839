package datadir

import (
	"bytes"
	"os"
	"path/filepath"
	"syscall"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

const (
	surroundingsName     = "surroundings"
	surroundingsBytesMax = 16 << 10
)

// Place is where a store lies.
type Place struct {
	// Machine is empty on a system that has no id, as in most containers.
	Machine string
	Path    string
	// Inode is that of the store's folder. It tells a copy from a folder that was renamed.
	Inode uint64
}

// mayBeCopyOf reports whether a store that lay at an earlier place may still lie there, beside its restart marker.
// A copy at the same place shares the marker with its original.
func (p Place) mayBeCopyOf(earlier Place) bool {
	otherMachine := p.Machine != earlier.Machine && p.Machine != "" && earlier.Machine != ""
	return otherMachine || p.Path != earlier.Path && p.Inode != earlier.Inode
}

// findPlace leaves out what it cannot find.
func (d *Dir) findPlace() Place {
	machine, _ := os.ReadFile("/etc/machine-id")
	path, _ := filepath.Abs(d.Path)
	place := Place{Machine: string(bytes.TrimSpace(machine)), Path: path}
	if info, err := d.Files.Stat(d.path("store")); err == nil {
		if stat, ok := info.Sys().(*syscall.Stat_t); ok {
			place.Inode = stat.Ino
		}
	}
	return place
}

// surroundings is the stored form of replica.Surroundings.
type surroundings struct {
	// home is the last place that the other nodes know the store to have run at.
	home     Place
	followed bool
	backedUp map[fsm.Group]uint64
}

func (s *surroundings) Code(c *codec.Coder) {
	codec.Version(c, "surroundings", 1)
	codec.String(c, &s.home.Machine)
	codec.String(c, &s.home.Path)
	codec.Uint(c, &s.home.Inode)
	codec.Bool(c, &s.followed)
	if codec.Tail(c, len(s.backedUp) > 0) {
		codec.Map(c, &s.backedUp, codec.Uint[fsm.Group], codec.Uint[uint64])
	}
}

// readSurroundings takes a store whose file is missing or damaged to be at home.
func (s *Store) readSurroundings() {
	s.place = s.dir.FindPlace()
	record, err := disk.ReadFile(s.dir.Files, s.path(surroundingsName), surroundingsBytesMax)
	if err != nil || codec.Decode(record, &s.surroundings) != nil {
		s.surroundings = surroundings{}
		return
	}
	s.Boot.Surroundings = replica.Surroundings{Followed: s.surroundings.followed, Moved: s.place.mayBeCopyOf(s.surroundings.home), BackedUp: s.surroundings.backedUp}
}

// SetSurroundings implements replica.RestartMarker.
func (s *Store) SetSurroundings(now replica.Surroundings) { s.unsavedSurroundings.Store(&now) }

// saveSurroundings runs under logMu.
func (s *Store) saveSurroundings() error {
	unsaved := s.unsavedSurroundings.Swap(nil)
	if unsaved == nil {
		return nil
	}
	next := surroundings{home: s.place, followed: unsaved.Followed, backedUp: unsaved.BackedUp}
	if unsaved.Moved {
		next.home = s.surroundings.home
	}
	if bytes.Equal(codec.Encode(&next), codec.Encode(&s.surroundings)) {
		return nil
	}
	s.surroundings = next
	return disk.WriteFile(s.dir.Files, s.path(surroundingsName), codec.Encode(&next))
}
