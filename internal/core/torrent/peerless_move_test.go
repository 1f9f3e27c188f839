package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// The client is first heard after the restore, in a run that has finished a download.
func TestARestoreJustAfterAMoveWithoutPeersRepeatsNoSnatch(t *testing.T) {
	for name, c := range map[string]struct {
		beforeBackup func(*siteRig)
		want         int64
	}{
		"it finished at the old tracker": {func(*siteRig) {}, 0},
		"the move took long": {func(r *siteRig) {
			r.pass(10 * usualIntervalMs)
			call(r.rig, torrent.NoteMovingIn, codec.Empty{})
		}, 0},
		"the move brought its peers":  {func(r *siteRig) { r.importPeers(peerOf(2, 1)) }, 1},
		"every client had been heard": {func(r *siteRig) { r.pass(10 * usualIntervalMs) }, 1},
	} {
		r := newSiteRig(t)
		call(r.rig, torrent.ImportSnatches, torrent.SwarmCountsList{{InfoHash: hashOf(1), Counts: model.Counts{Snatches: 7}}})
		c.beforeBackup(r)
		r.restore(100, 60_000)
		r.launch("-qB4520-", 1).say(periodic, 1<<40, 0)
		if got := r.totals().snatches; got != c.want {
			t.Errorf("if %s, it makes %d snatches", name, got)
		}
	}
}

// The site brought neither peers nor counts, so the shard is like a new site's. The client finished at the old tracker.
func TestKnownBugARestoreJustAfterAMoveWithoutCountsRepeatsASnatch(t *testing.T) {
	r := newSiteRig(t)
	call(r.rig, torrent.NoteMovingIn, codec.Empty{})
	r.restore(100, 60_000)
	r.launch("-qB4520-", 1).say(periodic, 1<<40, 0)
	got := r.totals().snatches
	knownbug.Expect(t, got, knownbug.Bound[int64]{Right: 0, Worst: 1}, "it makes %d snatches", got)
}
