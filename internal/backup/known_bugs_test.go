package backup

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/directory"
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

// The token is granted after the directory's first copy, and spent between the shard's and the directory's last.
func TestKnownBugATokenThatNoCopyOfTheDirectoryHasIsLost(t *testing.T) {
	b, begun := newBusy(t, 1), false
	b.beforeState = func(group fsm.Group) (err error) {
		if group == layout.TorrentGroup(token.InfoHash) {
			b.beginDownloadUnderToken()
			begun = true
		} else if begun {
			_, err = directory.EndTokenAtSnatch.Call(b, fsm.Directory, &token)
		}
		return err
	}
	charged := chargedAfterRestore(t, b.take())
	knownbug.Expect(t, charged == 0, "%d bytes are charged", charged)
}
