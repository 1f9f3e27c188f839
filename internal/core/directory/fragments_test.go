package directory

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// splitting proposes every command in fragments, and calls between before each.
type splitting struct {
	fsm.Caller
	between func(fragment int) error
}

func (s splitting) Propose(group fsm.Group, command []byte) ([]byte, error) {
	count := 0
	return fsm.ProposeInFragments(func(fragment []byte) ([]byte, error) {
		count++
		if err := s.between(count); err != nil {
			return nil, err
		}
		return s.Caller.Propose(group, fragment)
	}, rand.Uint64(), command)
}

func fileOf(id byte, size int) *File {
	file := &File{InfoHash: model.InfoHash{9, id}, Size: 1, PieceLength: 1, Info: make([]byte, size)}
	_, _ = rand.NewChaCha8([32]byte{id}).Read(file.Info)
	return file
}

func TestSplitCommandsSurviveRepeatsSnapshotsAndEachOther(t *testing.T) {
	f := start(t)
	files := []*File{fileOf(1, 3*filePartBytes), fileOf(2, 2*filePartBytes+1), fileOf(3, 1)}
	var put func(i int) error
	put = func(i int) error {
		return PutFile.Do(splitting{f.Twins, func(fragment int) error {
			if fragment == 2 {
				return put(i + 1)
			}
			return nil
		}}, f.act(), files[i])
	}
	f.must(put(0))
	for _, file := range files {
		for _, level := range []model.Level{model.Level1, model.Level2} {
			if got, err := ReadFile(f.Twins, file.InfoHash); err != nil || !bytes.Equal(got, file.Info) {
				t.Errorf("level %d reads %d bytes of %d, %v", level, len(got), len(file.Info), err)
			}
		}
	}
}

func TestAnAbandonedSplitCommandLeavesNothing(t *testing.T) {
	f := start(t)
	before := f.Leader.Snapshot(nil)
	err := PutFile.Do(splitting{f.Twins, func(fragment int) error {
		if fragment == 2 {
			f.NowMs += 2 * minuteMs
		}
		return nil
	}}, f.act(), fileOf(1, 3*filePartBytes))
	if !errors.Is(err, fsm.ErrUnavailable) || !bytes.Equal(before, f.Leader.Snapshot(nil)) {
		t.Errorf("got %v, and a snapshot of %d bytes", err, len(f.Leader.Snapshot(nil)))
	}
}
