package backup

import (
	"net/netip"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// An announce does not say which state of the directory has admitted it.
func TestKnownBugAnAnnounceOutlivesTheChangeThatSetItsTerms(t *testing.T) {
	t.Parallel()
	isRestored := func(skewMs int64) bool {
		f, shard := newFollowed(t, 1, time.Hour), layout.TorrentGroup(token.InfoHash)
		f.groups[shard].skewMs = skewMs
		f.register(model.Passkey{'a'})
		f.download(0)
		must(t, f.follow(6))
		entry := f.directory().LogLength() + 1
		blunder := directory.MultiplierChange{DownPercent: new(uint16(500))}
		must(t, directory.ChangeMember.Do(f, f.act(), &directory.MemberChange{ID: token.Member, MultiplierChange: blunder}))
		f.download(1000)
		must(t, f.follow(1))
		return f.restoreExactly(f.sound(), Moment{BeforeEntry: entry})[shard] == f.ends()[shard]
	}
	if isRestored(0) {
		t.Fatal("it is restored with equal clocks")
	}
	knownbug.ExpectUnsized(t, !isRestored(-1500), "a download at the undone multiplier is restored")
}

// The account arrives with counters whose last rise the former swarm then lacks, so no later announce brings that back.
func TestKnownBugARestoreKeepsAHybridsMoveWithoutTheAnnounceBeforeIt(t *testing.T) {
	t.Parallel()
	isConsistent := func(skewMs int64) bool {
		f := newFollowed(t, 1, time.Hour)
		former := model.Announce{Member: token.Member, InfoHash: token.InfoHash, PeerID: model.PeerID{1}, Addr: netip.MustParseAddrPort("192.0.2.1:1")}
		next, from := former, layout.TorrentGroup(former.InfoHash)
		for i := 0; layout.TorrentGroup(next.InfoHash) == from; i++ {
			next.InfoHash[i%len(next.InfoHash)]++
		}
		to := layout.TorrentGroup(next.InfoHash)
		f.groups[from].skewMs = skewMs
		f.announce(&former)
		must(t, f.follow(6))
		before := f.ends()
		former.Downloaded, next.Authorization.TurnAtMs = 1000, f.nowMs
		f.announce(&former)
		must(t, torrent.MoveAccount(f, layout, &former, &next))
		untilMs := f.nowMs
		must(t, f.follow(3))
		ends := f.restoreExactly(f.sound(), Moment{UntilMs: untilMs})
		return ends[to] == before[to] || ends[from] > before[from]
	}
	if !isConsistent(0) {
		t.Fatal("it is inconsistent with equal clocks")
	}
	knownbug.ExpectUnsized(t, isConsistent(1500), "the account has moved, and its last announce is lost")
}
