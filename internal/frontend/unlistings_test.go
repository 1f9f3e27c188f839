package frontend

import (
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// The shard was down when the member was disabled, and its leader has yet to tick.
func TestAShardThatHasMissedAnUnlistingListsNobodyByIt(t *testing.T) {
	f := start(t)
	seeder := "/announce/" + otherKey + "?info_hash=" + hashA + strings.NewReplacer("001", "002", "6881", "6882", "left=5", "left=0").Replace(peer)
	f.expect(seeder, 200, "d8:completei1e")
	f.expect(announce, 200, "5:peers6:")
	if err := directory.ChangeMember.Do(f.fakeCluster, directory.Act{}, &directory.MemberChange{ID: 2, Disabled: new(true)}); err != nil {
		t.Fatal(err)
	}
	if err := f.Barrier(fsm.Directory); err != nil {
		t.Fatal(err)
	}
	f.expect(announce, 200, "d8:completei0e", "5:peers0:")
}
