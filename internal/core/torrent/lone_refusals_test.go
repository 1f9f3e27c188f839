package torrent_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

// trader is what a member's peer truly sends in each interval, and what it adds to that.
type trader struct{ toLeecher, toRefusedPeer, invented int64 }

// tradeInAShortage has members 1 and up seed to one leecher, while a new peer of the member refused is turned away. It returns
// all that the shard was told, and for each seeder whether its held claims were explained.
func tradeInAShortage(t *testing.T, refused model.MemberID, traders ...trader) (told []byte, explained []bool) {
	t.Helper()
	r, leecher, fromMs := newRig(t, usualIntervalMs), seeder(1, 9), int64(epochMs)
	r.record = func(_ int64, command []byte) { told = append(told, command...) }
	leecher.Left = terms.Size
	peers, priors := []*model.Announce{leecher}, []evidence.Prior{{Member: leecher.Member}}
	for i := range traders {
		peers, priors = append(peers, seeder(1, 1+i)), slices.Insert(priors, i, evidence.Prior{Member: model.MemberID(1 + i)})
	}
	held, excuse := make([]int64, len(traders)), make([]int64, len(traders))
	var taken int64 // as the refused peer reports it, which covers whatever was invented
	for range 8 {
		for _, a := range peers {
			r.mustAnnounce(a)
			a.Event = model.EventNone
		}
		r.pass(usualIntervalMs)
		newcomer := seeder(1, int(refused))
		newcomer.PeerID[0], newcomer.Key, newcomer.Addr, newcomer.Admission = 'n', 2, addrOf(99), model.AdmitKnownPeers
		for _, each := range traders {
			taken += each.toRefusedPeer + each.invented
		}
		newcomer.Downloaded, newcomer.Left = taken, terms.Size-taken
		if _, err := r.announce(newcomer); err == nil {
			t.Fatal("the new peer is taken")
		}
		note := torrent.Shortage{Period: model.Period{FromMs: fromMs, ToMs: r.nowMs}, Refused: map[torrent.Bucket]model.MemberID{torrent.BucketOf(hashOf(1)): refused}}
		r.shard.Apply(fsm.Stamp{AtMs: r.nowMs}, torrent.NoteShortage.Encode(&note), false)
		for i, each := range traders {
			peers[1+i].Uploaded += each.toLeecher + each.toRefusedPeer + each.invented
			leecher.Downloaded, leecher.Left = leecher.Downloaded+each.toLeecher, leecher.Left-each.toLeecher
		}
		for _, in := range r.finalize() {
			in.Priors = priors
			result, err := score.Window(&in)
			if err != nil {
				t.Fatal(err)
			}
			for _, f := range result.Findings {
				if i := int(f.Member) - 1; i < len(traders) {
					held[i], excuse[i] = held[i]+f.Claimed-f.Backed, excuse[i]+f.Explained
				}
			}
		}
	}
	for i := range traders {
		explained = append(explained, excuse[i] >= held[i])
	}
	return told, explained
}

func TestAFakersOwnRefusedPeerDoesNotExcuseItBesideOtherUploaders(t *testing.T) {
	if _, explained := tradeInAShortage(t, 1, trader{invented: 1 << 30}, trader{toLeecher: 100 << 20}); explained[0] {
		t.Error("its held claims are explained")
	}
}

func TestWhatARefusedPeerMayHaveDownloadedBlamesNobody(t *testing.T) {
	for _, served := range []int64{0, 1 << 20, 1 << 30} {
		for _, taken := range []int64{1 << 20, 1 << 30} {
			if _, explained := tradeInAShortage(t, 1, trader{toLeecher: served}, trader{toRefusedPeer: taken}); slices.Contains(explained, false) {
				t.Errorf("where it serves %d and its refused peer takes %d, these are explained: %v", served, taken, explained)
			}
		}
	}
}

// The honest seeder must not be suspected, and its bytes stay held in both.
func TestKnownBugAnAccomplicesRefusedPeerExcusesAFaker(t *testing.T) {
	honest, _ := tradeInAShortage(t, 5, trader{toRefusedPeer: 1 << 30}, trader{toLeecher: 100 << 20})
	faked, explained := tradeInAShortage(t, 5, trader{invented: 1 << 30}, trader{toLeecher: 100 << 20})
	if !bytes.Equal(honest, faked) {
		t.Fatal("the shard can tell a faker from a seeder whose leecher it refuses")
	}
	knownbug.ExpectUnsized(t, !explained[0], "the faker's held claims are explained")
}
