package backup

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

const downloadBytes = 1 << 30

var token = directory.FreeleechToken{Member: members + 1, InfoHash: model.InfoHash{0xd7}, EndsAtSnatch: true}

// download has the token's holder announce, under the directory's present terms.
func (b *busy) download(done int64) {
	terms, err := b.stateMachines[fsm.Directory].(*directory.Directory).Terms(token.Member, token.InfoHash)
	must(b.t, err)
	_, err = b.Propose(layout.TorrentGroup(token.InfoHash), torrent.AppendAnnounce(nil, &model.Announce{
		Member: token.Member, InfoHash: token.InfoHash, Addr: netip.MustParseAddrPort("192.0.2.1:1"), Downloaded: done, Left: downloadBytes - done, Terms: terms,
	}))
	must(b.t, err)
}

func (b *busy) beginDownloadUnderToken() {
	must(b.t, directory.Import(b, directory.Act{ID: 1}, &directory.Rows{
		Members:  []directory.MemberRow{{ID: token.Member, Passkey: model.Passkey{'a'}}},
		Torrents: []directory.TorrentRow{{InfoHash: token.InfoHash, Size: downloadBytes, PieceLength: 1 << 20}},
	}))
	must(b.t, directory.SetFreeleechToken.Do(b, directory.Act{ID: 2}, &token))
	b.download(0)
}

// takeOnASlowNode returns a backup that is dated long before the shards' time.
func (b *busy) takeOnASlowNode() *File {
	file, err := open(b.t, b.take())
	must(b.t, err)
	file.TakenAt = time.UnixMilli(b.last.AtMs).Add(-time.Hour)
	return file
}

// chargedAfterRestore has the client report its whole download to a restored cluster.
func chargedAfterRestore(t *testing.T, file *File) int64 {
	return chargedOn(t, restoredMachines(t, file))
}

func chargedOn(t *testing.T, restored map[fsm.Group]fsm.StateMachine) int64 {
	b := newBusy(t, 0)
	b.stateMachines, b.last.AtMs = restored, b.last.AtMs+600_000
	b.download(downloadBytes)
	b.claims()
	account, err := ledger.GetMember.Call(b, layout.MemberGroup(token.Member), &token.Member)
	must(t, err)
	if account.Downloaded != downloadBytes {
		t.Fatalf("%d bytes are counted", account.Downloaded)
	}
	return account.Charged
}

func TestADownloadThatSpendsItsTokenDuringABackupStaysFree(t *testing.T) {
	b := newBusy(t, 1)
	b.beginDownloadUnderToken()
	b.spendTokenAfterItsShardsCopy(func() {})
	if got := chargedAfterRestore(t, b.takeOnASlowNode()); got != 0 {
		t.Errorf("%d bytes are charged", got)
	}
}

// spendTokenAfterItsShardsCopy has a backup call before just ahead of that copy.
func (b *busy) spendTokenAfterItsShardsCopy(before func()) {
	copied := false
	b.beforeState = func(group fsm.Group) (err error) {
		if group == layout.TorrentGroup(token.InfoHash) {
			before()
			copied = true
		} else if copied {
			_, err = directory.EndTokenAtSnatch.Call(b, fsm.Directory, &token)
		}
		return err
	}
}

func TestADownloadWhoseTokenIsGrantedAndSpentDuringABackupStaysFree(t *testing.T) {
	b := newBusy(t, 1)
	b.spendTokenAfterItsShardsCopy(b.beginDownloadUnderToken)
	if got := chargedAfterRestore(t, b.takeOnASlowNode()); got != 0 {
		t.Errorf("%d bytes are charged", got)
	}
}

// The token ends after a minute.
func TestASalvagedDownloadIsFreeWhicheverLogEndsFirst(t *testing.T) {
	const minuteMs = 60_000
	for name, c := range map[string]struct{ ownEndMs, othersEndMs int64 }{
		"all end first": {0, 0}, "its own ends first": {0, 2 * minuteMs}, "the others end first": {2 * minuteMs, 0},
		"the others end long before its own": {minuteMs - 1, 0},
	} {
		s, _, _ := unevenDisk(t, 1, between(10, 10), between(10, 10))
		b, log := newBusy(t, 0), s.copies[fsm.Directory].log
		for group, c := range s.copies {
			b.stateMachines[group] = c.stateMachine
		}
		b.last = log.Last
		b.beginDownloadUnderToken()
		for _, shard := range layout.TorrentGroups() {
			s.copies[shard].log.Last.AtMs = b.last.AtMs + c.othersEndMs
		}
		s.copies[layout.TorrentGroup(token.InfoHash)].log.Last.AtMs = b.last.AtMs + c.ownEndMs
		for i, command := range [][]byte{directory.Expire.Encode(new(codec.Empty)), directory.EndTokenAtSnatch.Encode(&token)} {
			log.Last = fsm.Stamp{Index: b.last.Index + uint64(i) + 1, AtMs: b.last.AtMs + int64(i)*minuteMs}
			log.Entries = append(log.Entries, replica.KeptEntry{Stamp: log.Last, Commands: [][]byte{command}})
		}
		_, err := s.replay()
		must(t, err)
		var out bytes.Buffer
		w := newWriter(&out, 1, layout, time.UnixMilli(s.lastMs()))
		w.manifest.setLevel(model.LevelMax)
		must(t, s.write(w))
		file, err := open(t, out.Bytes())
		must(t, err)
		if got := chargedAfterRestore(t, file); got != 0 {
			t.Errorf("if %s, %d bytes are charged", name, got)
		}
	}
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
			must(t, m.Restore(stateOf(t, p.Point, group)))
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
