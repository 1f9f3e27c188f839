package backup

import (
	"net/netip"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// chargedFromAnEarlierBackup has the token end. An earlier release copied the directory only last.
func chargedFromAnEarlierBackup(t *testing.T, endToken func(*busy)) int64 {
	b := newBusy(t, 1)
	b.beginDownloadUnderToken()
	endToken(b)
	file := b.takeOnASlowNode()
	file.Earlier, file.Lease = nil, 0
	return chargedAfterRestore(t, file)
}

func TestATokenThatWasRemovedBeforeAnEarlierReleasesBackupFreesNothing(t *testing.T) {
	charged := chargedFromAnEarlierBackup(t, func(b *busy) {
		_, err := directory.EndTokenAtSnatch.Call(b, fsm.Directory, &token)
		must(t, err)
	})
	if charged != downloadBytes {
		t.Errorf("%d bytes are charged", charged)
	}
}

// The download's latest announce came before the backup, so no part of the file knows of the token.
func TestKnownBugATokenThatWasSpentDuringAnEarlierReleasesBackupIsLost(t *testing.T) {
	charged := chargedFromAnEarlierBackup(t, func(b *busy) { b.spendTokenAfterItsShardsCopy(func() {}) })
	knownbug.Expect(t, charged, knownbug.Bound[int64]{Worst: downloadBytes}, "%d free bytes are charged", charged)
}

// The directory's clock is behind, so it drops the token before the download ends.
func TestATokenIsLostAtNoMomentOfAContinuousBackup(t *testing.T) {
	t.Parallel()
	f := newFollowed(t, 1, time.Hour)
	f.groups[fsm.Directory].skewMs = -1500
	f.register(model.Passkey{'a'})
	must(t, directory.SetFreeleechToken.Do(f, f.act(), &token))
	f.download(0)
	must(t, f.follow(6))
	f.finishDownload()
	must(t, f.follow(1))
	reader := f.sound()
	for untilMs := reader.Bases[0].FromMs; untilMs <= f.nowMs; untilMs += 400 {
		p, err := Find(t.Context(), reader, Moment{UntilMs: untilMs})
		must(t, err)
		machines := newBusy(t, 0).stateMachines
		for group, m := range machines {
			must(t, m.Restore(p.groups[group].snapshot))
		}
		if charged := chargedOn(t, machines); charged != 0 {
			t.Errorf("%d ms before the end, %d bytes are charged", f.nowMs-untilMs, charged)
		}
		must(t, p.Close())
	}
}

func (f *followed) download(done int64) {
	a := model.Announce{InfoHash: token.InfoHash, Addr: netip.MustParseAddrPort("192.0.2.1:1"), Downloaded: done, Left: downloadBytes - done}
	_, err := f.directory().Authorize(&a, model.Passkey{'a'})
	must(f.t, err)
	f.announce(&a)
}
