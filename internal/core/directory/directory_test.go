package directory

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/fsm/fsmtest"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const minuteMs = 60_000

var hash = model.InfoHash{1}

type fixture struct {
	*testing.T
	*fsmtest.Twins
	*Directory
	acts uint64
}

func passkey(n int) model.Passkey { return model.Passkey([]byte(fmt.Sprintf("%032d", n))) }

func newDirectory(archive fsm.Archive) fsm.StateMachine {
	return New(model.DefaultPolicy(minuteMs, minuteMs), archive)
}

// start returns a directory with members 1 and 2, and one torrent.
func start(t *testing.T) *fixture {
	f := &fixture{T: t, Twins: fsmtest.New(newDirectory)}
	f.Directory = f.Follower.(*Directory)
	f.must(Import(f.Twins, f.act(), &Rows{Members: memberRows(1, 2), Torrents: []TorrentRow{{InfoHash: hash, Size: 100, PieceLength: 10}}}))
	return f
}

func memberRows(first, last int) (rows []MemberRow) {
	for id := first; id <= last; id++ {
		rows = append(rows, MemberRow{Line: id, ID: model.MemberID(id), Passkey: passkey(id)})
	}
	return rows
}

func (f *fixture) act() Act {
	f.acts += 1000
	return Act{ID: f.acts, Actor: "test"}
}

func (f *fixture) must(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) announce(key int, edit func(*model.Announce)) (model.Terms, error) {
	a := model.Announce{InfoHash: hash, PeerID: model.PeerID([]byte("-TR4060-123456789012"))}
	if edit != nil {
		edit(&a)
	}
	_, err := f.Authorize(&a, passkey(key))
	return a.Terms, err
}

func (f *fixture) wantAnnounce(key int, edit func(*model.Announce), want error) {
	f.Helper()
	if _, err := f.announce(key, edit); !errors.Is(err, want) {
		f.Errorf("announce with passkey %d: got %v, want %v", key, err, want)
	}
}

func (f *fixture) wantPercents(key int, up, down model.Percent) {
	f.Helper()
	if terms, err := f.announce(key, nil); err != nil || terms.UpPercent != up || terms.DownPercent != down {
		f.Errorf("member %d: got %+v, %v; want %d up and %d down", key, terms, err, up, down)
	}
}

func TestADeletedTorrentsReportsAreCountedWhileMovingIn(t *testing.T) {
	f := start(t)
	f.must(DeleteTorrent.Do(f.Twins, f.act(), &Deletion{InfoHash: hash}))
	f.must(ChangeRules.Do(f.Twins, f.act(), &RulesChange{MovingIn: new(true)}))
	a := model.Announce{InfoHash: hash, Event: model.EventStopped}
	if _, err := f.Authorize(&a, passkey(1)); !errors.Is(err, ErrMovingIn) || !a.CountOnly {
		t.Errorf("got %v for %+v", err, a)
	}
}

// One node of an earlier release can keep a cluster that it restored at level 2 for any time.
func TestADownloadIsServedWhileAClusterOfLevel2MovesIn(t *testing.T) {
	f := start(t)
	f.policy.Level = model.Level2
	f.StartMovingIn()
	f.wantAnnounce(1, func(a *model.Announce) { a.Downloaded = 1 }, nil)
}

func TestWhoIsRefused(t *testing.T) {
	f := start(t)
	elsewhere := func(a *model.Announce) { a.InfoHash = model.InfoHash{2} }
	leeching := func(a *model.Announce) { a.Left = 1 }
	f.wantAnnounce(1, nil, nil)
	f.wantAnnounce(3, nil, ErrUnknownPasskey)
	f.wantAnnounce(1, elsewhere, ErrUnregistered)

	f.must(ChangeRules.Do(f.Twins, f.act(), &RulesChange{MovingIn: new(true)}))
	f.wantAnnounce(3, nil, ErrMovingIn)
	f.wantAnnounce(1, elsewhere, ErrMovingIn)
	f.must(ChangeRules.Do(f.Twins, f.act(), &RulesChange{MovingIn: new(true), Loading: new(true)}))
	f.wantAnnounce(1, nil, ErrMovingIn)
	f.must(ChangeRules.Do(f.Twins, f.act(), &RulesChange{Loading: new(false)}))
	f.wantAnnounce(1, nil, nil)

	f.must(ChangeMember.Do(f.Twins, f.act(), &MemberChange{ID: 1, CanLeech: new(false)}))
	f.wantAnnounce(1, nil, nil)
	f.wantAnnounce(1, leeching, ErrMayNotLeech)
	f.wantAnnounce(1, func(a *model.Announce) { a.Left, a.Event = 1, model.EventStopped }, nil)

	f.must(ChangeRules.Do(f.Twins, f.act(), &RulesChange{MovingIn: new(false), Clients: &[]string{"-qB5"}}))
	f.wantAnnounce(2, nil, ErrClient)
	f.must(ChangeRules.Do(f.Twins, f.act(), &RulesChange{Clients: &[]string{"-qB5", "-TR4"}}))
	f.wantAnnounce(2, nil, nil)

	f.must(ChangeMember.Do(f.Twins, f.act(), &MemberChange{ID: 2, Banned: new(true)}))
	f.wantAnnounce(2, nil, ErrDisabled)

	f.must(DeleteTorrent.Do(f.Twins, f.act(), &Deletion{hash, "trumped"}))
	if _, err := f.announce(1, nil); !errors.Is(err, ErrUnregistered) || !strings.HasSuffix(err.Error(), ": trumped") {
		t.Errorf("a deleted torrent gives %v", err)
	}
}

func TestMultipliersCombine(t *testing.T) {
	f := start(t)
	f.wantPercents(1, 100, 100)
	f.must(ChangeTorrent.Do(f.Twins, f.act(), &TorrentChange{InfoHash: hash, MultiplierChange: MultiplierChange{new(uint16(200)), new(uint16(50))}}))
	f.must(ChangeMember.Do(f.Twins, f.act(), &MemberChange{ID: 1, MultiplierChange: MultiplierChange{UpPercent: new(uint16(150))}}))
	f.wantPercents(1, 300, 50)

	f.must(SetFreeleechToken.Do(f.Twins, f.act(), &FreeleechToken{Member: 1, InfoHash: hash, ExpiresAtMs: f.NowMs + 10}))
	f.wantPercents(1, 300, 0)
	f.wantPercents(2, 200, 50)
	f.NowMs += 10
	if !f.HasExpired(f.NowMs) {
		t.Error("the token has not expired")
	}
	_, err := Expire.Call(f.Twins, fsm.Directory, &codec.Empty{})
	f.must(err)
	f.wantPercents(1, 300, 50)

	f.must(ChangeTorrent.Do(f.Twins, f.act(), &TorrentChange{InfoHash: hash, Neutral: new(true)}))
	f.wantPercents(1, 0, 0)
}

func TestALateRepeatDoesNotUndoANewerChange(t *testing.T) {
	f := start(t)
	first := f.act()
	f.must(ChangeMember.Do(f.Twins, first, &MemberChange{ID: 1, Passkey: new(passkey(11))}))
	f.must(ChangeMember.Do(f.Twins, f.act(), &MemberChange{ID: 1, Passkey: new(passkey(12))}))
	f.must(ChangeMember.Do(f.Twins, first, &MemberChange{ID: 1, Passkey: new(passkey(11))}))
	f.wantAnnounce(1, nil, ErrUnknownPasskey)
	f.wantAnnounce(11, nil, ErrUnknownPasskey)
	f.wantAnnounce(12, nil, nil)
	if log, err := ReadLog.Call(f.Twins, fsm.Directory, &Page{Limit: 10}); err != nil || len(log.Entries) != 3 {
		t.Errorf("the log of an import and two changes is %+v, %v", log, err)
	}
}

func TestABadRowInAnyChunkChangesNothing(t *testing.T) {
	f := start(t)
	f.must(EraseMember.Do(f.Twins, f.act(), new(model.MemberID(2))))
	before := f.Snapshot(nil)
	if key := passkey(2); bytes.Contains(before, key[:]) {
		t.Error("an erased passkey is still in the snapshot")
	}
	for want, bad := range map[string]MemberRow{
		"already belongs to member 1":        {ID: 9000, Passkey: passkey(1)},
		"line 10 gave it to member 10":       {ID: 9000, Passkey: passkey(10)},
		"line 10 gave member 10 another one": {ID: 10, Passkey: passkey(9000)},
		"member 2 was erased":                {ID: 2, Passkey: passkey(2)},
	} {
		bad.Line = 9000
		err := Import(f.Twins, f.act(), &Rows{Members: append(memberRows(10, 10+2*chunkRows), bad)})
		if err == nil || !strings.HasPrefix(err.Error(), "line 9000: ") || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	if !bytes.Equal(before, f.Snapshot(nil)) {
		t.Error("a refused import changed the directory")
	}
}

func TestPolicyCoversTheMembersInFewRevisions(t *testing.T) {
	d := newDirectory(new(fsm.MemoryArchive)).(*Directory)
	for id := 1; id <= 100_000; id++ {
		d.setPasskey(model.MemberID(id), passkey(id))
		if covered := d.policy.Members; covered < int64(id) || covered > int64(id+id/4) {
			t.Fatalf("with %d members the policy says %d", id, covered)
		}
	}
	if d.policy.Revision > 70 {
		t.Errorf("%d revisions", d.policy.Revision)
	}
	a := model.Announce{InfoHash: d.register(fsm.Stamp{}, hash).InfoHash}
	key := passkey(7)
	if allocations := testing.AllocsPerRun(10, func() { _, _ = d.Authorize(&a, key) }); allocations > 0 || a.Member != 7 {
		t.Errorf("Authorize found member %d with %v allocations", a.Member, allocations)
	}
}

func TestAFileOutranksImportsAndStaysOutOfSnapshots(t *testing.T) {
	f := start(t)
	info := []byte("d6:pieces20:aaaaaaaaaaaaaaaaaaaae")
	f.must(PutFile.Do(f.Twins, f.act(), &File{InfoHash: hash, Size: 77, PieceLength: 128, Info: info}))
	f.must(Import(f.Twins, f.act(), &Rows{Torrents: []TorrentRow{{InfoHash: hash, Size: 100, PieceLength: 10}}}))
	file, err := ReadFile(f.Twins, hash)
	if row, _, _ := f.Torrent(hash); err != nil || row.Size != 77 || !bytes.Equal(file, info) || bytes.Contains(f.Snapshot(nil), info) {
		t.Errorf("got %+v and %q, %v", row, file, err)
	}
	f.must(DeleteTorrent.Do(f.Twins, f.act(), &Deletion{InfoHash: hash}))
	if _, err := ReadFile(f.Twins, hash); err == nil {
		t.Error("a deleted torrent still has its file")
	}
}

func TestAFileThatABackupLackedIsStoredAgain(t *testing.T) {
	f := start(t)
	file := File{InfoHash: hash, Size: 77, PieceLength: 128, Info: []byte("d6:pieces20:aaaaaaaaaaaaaaaaaaaae")}
	f.must(PutFile.Do(f.Twins, f.act(), &file))
	if missing, err := FileIsMissing(f.Twins, hash); missing || err != nil {
		t.Fatalf("a stored file is missing: %v, %v", missing, err)
	}
	snapshot := f.Snapshot(nil)
	restored := fsmtest.New(func(archive fsm.Archive) fsm.StateMachine {
		d := newDirectory(archive)
		f.must(d.Restore(snapshot))
		return d
	})
	var err error
	file.Missing, err = FileIsMissing(restored, hash)
	f.must(err)
	f.must(PutFile.Do(restored, f.act(), &file))
	if info, err := ReadFile(restored, hash); err != nil || !bytes.Equal(info, file.Info) {
		t.Errorf("got %q, %v", info, err)
	}
}

func TestRevokingEndsTheTokenAndRevisesThePolicy(t *testing.T) {
	f := start(t)
	for _, token := range []string{"a", "b"} {
		f.must(AddHost.Do(f.Twins, f.act(), &Credential{Name: "rack", Hash: HashSecret(token)}))
	}
	revision := f.Policy().Revision
	f.must(RevokeHost.Do(f.Twins, f.act(), &HostNote{2, "stolen"}))
	_, first := f.Credential(HashSecret("a"))
	_, second := f.Credential(HashSecret("b"))
	if policy := f.Policy(); !first || second || policy.Revision != revision+1 || fmt.Sprint(policy.RevokedHosts) != "[2]" {
		t.Errorf("tokens known: %v, %v; policy %+v", first, second, policy)
	}
}

func FuzzApply(f *testing.F) {
	f.Add(importRows.Encode(&importChunk{rows: Rows{Members: memberRows(1, 3)}}))
	f.Add(Heartbeat.Encode(&Beat{Host: 1}))
	f.Add(ReadLog.Encode(&Page{After: 1<<64 - 1, Limit: 5}))
	for code := range byte(18) {
		f.Add(append([]byte{code, 1, 0, 0, 0, 0, 1}, make([]byte, code)...))
	}
	f.Fuzz(func(t *testing.T, request []byte) {
		d := start(t).Directory
		before := d.Snapshot(nil)
		d.Query(request)
		if _, err := fsm.OpenReply(d.Apply(fsm.Stamp{AtMs: 1}, request, true)); err != nil && !bytes.Equal(before, d.Snapshot(nil)) {
			t.Errorf("a refusal changed the state: %v", err)
		}
		if err := d.Restore(d.Snapshot(nil)); err != nil {
			t.Error(err)
		}
	})
}
