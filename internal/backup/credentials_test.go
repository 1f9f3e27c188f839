package backup

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestARestoreDropsTheCredentialsThatItReplaces(t *testing.T) {
	stays := map[directory.Holder]bool{
		directory.HolderOperator: false, directory.HolderFrontEnd: false, directory.HolderStaff: true, directory.HolderSite: true,
	}
	b, given := newBusy(t, 1), directory.Expiring{LifetimeMs: model.DayMs}
	for holder := range stays {
		given.Credentials = append(given.Credentials, directory.Credential{Holder: holder, Name: "old", Hash: directory.HashSecret(string(holder))})
	}
	must(t, directory.PutExpiring.Do(b, directory.Act{ID: 1}, &given))
	file, err := open(t, b.take())
	must(t, err)
	source, err := file.movingIn()
	must(t, err)
	snapshot := stateWith(t, source, fsm.Directory, new(fsm.MemoryArchive))
	restored, err := restoreMachine(layout, fsm.Directory, snapshot, nil)
	must(t, err)
	for holder, want := range stays {
		if _, known := restored.(*directory.Directory).Credential(directory.HashSecret(string(holder))); known != want {
			t.Errorf("the restored cluster knows the old %s token: %v", holder, known)
		}
	}
}
