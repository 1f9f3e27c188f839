package backup

import (
	"bytes"
	"io"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"filippo.io/age"

	"github.com/lanternhold/lanternhold/internal/backup/objects"
	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

func (f *followed) decrypt(data []byte) []byte {
	r, err := age.Decrypt(bytes.NewReader(data), f.identity)
	must(f.t, err)
	packed, err := io.ReadAll(r)
	must(f.t, err)
	return packed
}

// reveals reports whether the key's holder finds a secret in any object. Nobody else may.
func (f *followed) reveals(secret []byte) (found bool) {
	for name, data := range f.store.all() {
		if bytes.Contains(data, secret) {
			f.t.Errorf("%s holds %q in the clear", name, secret)
		}
		if !strings.HasSuffix(name, ".json") {
			must(f.t, disk.Unpack(bytes.NewReader(f.decrypt(data)), func(r io.Reader) error {
				plain, err := io.ReadAll(r)
				found = found || bytes.Contains(plain, secret)
				return err
			}))
		}
	}
	return found
}

func TestAnErasedMemberLeavesTheBackupAfterTheRetention(t *testing.T) {
	t.Parallel()
	const retention = 40
	f := newFollowed(t, 1, retention*time.Second)
	var passkey model.Passkey
	peerID := model.PeerID([]byte("-XX0000-secretpeerid"))
	copy(passkey[:], "secretpasskeyofthemembertobegone")
	f.register(passkey)
	f.announce(&model.Announce{Member: token.Member, InfoHash: token.InfoHash, PeerID: peerID, Addr: netip.MustParseAddrPort("192.0.2.1:1")})
	must(t, f.follow(retention))
	beforeMs := f.nowMs - 1
	must(t, directory.EraseMember.Do(f, f.act(), &token.Member))
	must(t, pipeline.Unlist(f, f.directory(), layout.TorrentGroup(token.InfoHash), new(model.UnlistingNumber)))

	must(t, f.follow(retention-1))
	if f.restoreExactly(f.sound(), Moment{UntilMs: beforeMs}); !f.reveals(passkey[:16]) || !f.reveals(peerID[:]) {
		t.Error("within the retention, the backup lacks the member")
	}
	must(t, f.follow(retention/4+5))
	if f.restoreExactly(f.sound(), Moment{UntilMs: f.nowMs - retention*1000}); f.reveals(passkey[:16]) || f.reveals(peerID[:]) {
		t.Error("after the retention, the backup still has the member")
	}
}

func TestAnErasedMembersEditsLeaveTheBackupThoughTheHistoryIsLarge(t *testing.T) {
	t.Parallel()
	const retention = 20
	f, passkey := newFollowed(t, 1, retention*time.Second), model.Passkey([]byte("secretpasskeyofthemembertobegone"))
	for range 1000 {
		must(t, directory.Note.Do(f, f.act(), new(codec.Empty)))
	}
	f.register(passkey)
	must(t, directory.ChangeMember.Do(f, f.act(), &directory.MemberChange{ID: token.Member, Passkey: new(model.Passkey(bytes.Repeat([]byte{'a'}, 32)))}))
	if must(t, f.follow(2*retention)); !f.reveals(passkey[:]) {
		t.Fatal("the history lacks the former passkey")
	}
	must(t, directory.EraseMember.Do(f, f.act(), &token.Member))
	must(t, f.follow(retention+retention/4+5))
	if f.restoreExactly(f.sound(), Moment{}); f.reveals(passkey[:]) {
		t.Error("after the retention, the backup still has it")
	}
}

func TestHistoryIsCopiedInFewPartsAndTheBackupStopsGrowing(t *testing.T) {
	t.Parallel()
	f := newFollowed(t, 1, 8*time.Second)
	f.busy = true
	must(t, f.follow(150))
	reader := f.sound()
	f.restoreExactly(reader, Moment{})
	last := reader.Bases[len(reader.Bases)-1]
	if parts := last.Copy(fsm.Directory).History; last.Number < 30 || len(parts) < 2 || len(parts) > 7 || len(f.store.all()) > 100 {
		t.Errorf("base %d has its history in %d parts, among %d objects", last.Number, len(parts), len(f.store.all()))
	}
}

func TestOfTwoFollowersTheLaterGoesOn(t *testing.T) {
	t.Parallel()
	f := newFollowed(t, 1, time.Hour)
	f.busy = true
	must(t, f.follow(4))
	earlier, later := f.follower, f.newFollower(time.Hour)
	must(t, f.follow(5)) // while the later one waits for the cluster
	f.follower = later
	must(t, f.follow(1))
	if err := earlier.Round(t.Context()); err == nil || !strings.Contains(err.Error(), "taken this backup over") {
		t.Errorf("the earlier one got %v", err)
	}
	f.restoreExactly(f.sound(), Moment{})
}

// damages returns the ways to spoil an object. Nil deletes it.
func (f *followed) damages(name string, data, neighbour []byte) map[string][]byte {
	flipped := slices.Clone(data)
	flipped[f.random.IntN(len(data))] ^= 1 << f.random.IntN(8)
	ways := map[string][]byte{"missing": nil, "cut": data[:f.random.IntN(len(data))], "altered": flipped, "longer": append(slices.Clone(data), ' '), "swapped": neighbour}
	if strings.HasSuffix(name, ".age") {
		var again bytes.Buffer
		w, err := age.Encrypt(&again, f.identity.Recipient())
		must(f.t, err)
		_, _ = w.Write(f.decrypt(data)) // Close reports a failure
		must(f.t, w.Close())
		ways["encrypted again"] = again.Bytes()
	}
	return ways
}

func TestNoDamagedObjectGoesUnseenOrIsRestoredSilently(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	f := newFollowed(t, 1, 12*time.Second)
	f.busy = true
	must(t, f.follow(4))
	oldHead := f.store.all()["head.json"]
	must(t, f.follow(6))
	whole, want := f.store.all(), f.restoreExactly(f.sound(), Moment{})
	names, mended := slices.Sorted(maps.Keys(whole)), map[string]bool{}
	for i, name := range names {
		ways := f.damages(name, whole[name], whole[names[(i+1)%len(names)]])
		if name == "head.json" {
			ways["old"] = oldHead
		}
		for way, data := range ways {
			if must(t, f.store.Delete(t.Context(), name)); data != nil {
				must(t, objects.PutBytes(t.Context(), f.store, name, data))
			}
			reader, err := f.open()
			must(t, err)
			_, faults, err := reader.Check(t.Context())
			if faults = append(faults, reader.Faults...); err != nil || len(faults) != 1 || !strings.HasPrefix(faults[0].Error(), name) {
				t.Errorf("with %s %s, the check finds %v, %v", name, way, faults, err)
			}
			if way != "altered" && way != "encrypted again" {
				continue
			}
			if found, err := Find(t.Context(), reader, Moment{}); err == nil {
				if _, err := found.Verify(func(fsm.Group) {}); err == nil && !maps.Equal(f.restoreExactly(reader, Moment{}), want) {
					t.Errorf("with %s %s, another state is restored", name, way)
				}
				mended[name] = len(found.Faults)+len(reader.Faults) > 0
				must(t, found.Close())
			}
		}
		must(t, objects.PutBytes(t.Context(), f.store, name, whole[name]))
	}
	reader := f.sound()
	for _, name := range []string{"head.json", reader.Head.Base.Name, reader.Bases[1].Groups[0].Snapshot.Name} {
		if !mended[name] {
			t.Errorf("nothing stands in for %s", name)
		}
	}
}
