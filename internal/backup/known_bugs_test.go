package backup

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// A torrent shard's copy ends long before a member shard's log, which has the later deliveries.
func TestKnownBugSalvageLeavesOutWhatOnlyAMemberShardHolds(t *testing.T) {
	claimed := func(s *salvage) (sum int64) {
		b := s.restored(t)
		for member := model.MemberID(1); member <= members; member++ {
			account, err := ledger.GetMember.Call(b, layout.MemberGroup(member), &member)
			must(t, err)
			sum += account.Claimed
		}
		return sum
	}
	onDisk, _, _ := unevenDisk(t, 1, between(0, 0), between(10, 10))
	for _, group := range layout.MemberGroups() {
		must(t, onDisk.copies[group].apply(func(fsm.Stamp, []byte) bool { return true }))
	}
	s, _, _ := unevenDisk(t, 1, between(0, 0), between(10, 10))
	for _, group := range layout.TorrentGroups() {
		behind := s.copies[group].log
		behind.Entries, behind.Committed = nil, behind.Snapshot.Index
	}
	_, err := s.replay()
	must(t, err)
	held, kept := claimed(onDisk), claimed(s)
	knownbug.Expect(t, kept >= held, "the member shards' logs hold %d bytes of upload, and the salvage %d", held, kept)
}

// An earlier release copied the directory only last, and the download's latest announce came before the backup.
func TestKnownBugATokenThatNoCopyOfTheDirectoryHasIsLost(t *testing.T) {
	b := newBusy(t, 1)
	b.beginDownloadUnderToken()
	b.spendTokenAfterItsShardsCopy(func() {})
	file := b.takeOnASlowNode()
	file.Earlier, file.Lease = nil, 0
	charged := chargedAfterRestore(t, file)
	knownbug.Expect(t, charged == 0, "%d bytes are charged", charged)
}
