package backup

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternhold/lanternhold/internal/cluster"
	"github.com/lanternhold/lanternhold/internal/cluster/datadir"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// lengthenedCopy copies a disk, and adds an entry to a member shard's log. With a gap it then lacks all the earlier ones.
func lengthenedCopy(t *testing.T, config cluster.Config, gap bool) string {
	t.Helper()
	original := config.DataDir
	config.DataDir = filepath.Join(t.TempDir(), "data")
	must(t, os.CopyFS(config.DataDir, os.DirFS(original)))
	dir, err := datadir.Lock(config.DirOptions())
	must(t, err)
	store, err := dir.Open()
	must(t, err)
	group := layout.MemberGroups()[0]
	saved := store.Boot.Saved[group]
	last := saved.Entries[len(saved.Entries)-1]
	added := &raftpb.Entry{Index: new(last.GetIndex() + 1), Term: last.Term}
	must(t, store.Append([]replica.Record{{Group: group, State: saved.State, Clear: gap, Entries: []*raftpb.Entry{added}}}))
	must(t, errors.Join(store.Close(), dir.Unlock()))
	return config.DataDir
}

func TestSalvageGoesOnBesideALogWithAGap(t *testing.T) {
	config := stopWithUnsavedChild(t, 1000)
	broken, sound := lengthenedCopy(t, config, true), lengthenedCopy(t, config, false)
	salvageFrom := func(allowGaps bool, dirs ...string) (admitsGap bool, _ error) {
		var salvaged bytes.Buffer
		if err := Salvage(t.Context(), config, model.DefaultPolicy(60_000, 60_000), dirs, allowGaps, &salvaged); err != nil {
			return false, err
		}
		file, err := open(t, salvaged.Bytes())
		must(t, err)
		return strings.Contains(strings.Join(file.MayLack, " "), "has lost entries"), nil
	}
	if admits, err := salvageFrom(false, broken, sound); admits || err != nil {
		t.Errorf("beside a sound disk it admits a gap (%t), or fails: %v", admits, err)
	}
	if _, err := salvageFrom(false, broken, config.DataDir); !errors.Is(err, ErrLostHistory) {
		t.Errorf("beside a disk that ends earlier it gave %v", err)
	}
	if admits, err := salvageFrom(true, broken); !admits || err != nil {
		t.Errorf("with gaps allowed it admits none (%t), or fails: %v", admits, err)
	}
}
