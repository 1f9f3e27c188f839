package backup

import (
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

func TestARestoredClusterHoldsNoTrialThatWasDrawnBeforeTheBackup(t *testing.T) {
	b, hash := newBusy(t, 1), model.InfoHash{0xd7}
	shard := layout.TorrentGroup(hash)
	_, err := b.Propose(shard, torrent.AppendAnnounce(nil, &model.Announce{Member: 1, InfoHash: hash, Addr: netip.MustParseAddrPort("192.0.2.1:1")}))
	must(t, err)
	trial := torrent.Assignments{{ID: 9, Kind: model.AuditTrial, InfoHash: hash, Member: 1, Host: 1, Witness: "w", Number: 1, TakeBytes: 64}}
	stands := func() bool {
		held, err := torrent.Assign.Call(b, shard, &trial)
		must(t, err)
		return len(held) == 1
	}
	stands()
	file, err := open(t, b.take())
	must(t, err)
	if !stands() {
		t.Fatal("the trial was not open in the backup")
	}
	restored, err := file.movingIn()
	must(t, err)
	snapshot := stateWith(t, restored, shard, new(fsm.MemoryArchive))
	must(t, b.stateMachines[shard].Restore(snapshot))
	if stands() {
		t.Error("the trial is still open")
	}
}
