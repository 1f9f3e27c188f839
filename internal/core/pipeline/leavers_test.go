package pipeline

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// The scorer takes a member without a prior for one that has never sent a piece.
func TestALeaversRecordIsReadWhateverElseIsOnItsPage(t *testing.T) {
	const leaver, sizeBytes = 2, 1 << 34
	free, other := model.InfoHash{1}, model.InfoHash{2}
	// priorsOfTheLeaver counts the windows of the free torrent that ask after it, and those of them that have its prior.
	priorsOfTheLeaver := func(uploadsElsewhere bool) (asked, known int) {
		p := newCommunityAt(t, 0, model.SixthLevelPolicy) // a later level's windows ask after nobody
		finalizer := Finalizer{Caller: p, Layout: communityLayout, Shard: p.courier.Shard, OnScored: func(in *evidence.Inputs, _ *evidence.Result) {
			if in.InfoHash == free && slices.Contains(in.Asked, leaver) {
				asked++
				if slices.ContainsFunc(in.Priors, func(prior evidence.Prior) bool { return prior.Member == leaver }) {
					known++
				}
			}
		}}
		for round := range int64(30) {
			peer := func(member model.MemberID, hash model.InfoHash, uploaded, downloaded, left int64) model.Announce {
				a := model.Announce{Member: member, InfoHash: hash, PeerID: model.PeerID{byte(member)}, Uploaded: uploaded, Downloaded: downloaded, Left: left}
				a.Terms.Size, a.Terms.UpPercent = sizeBytes, 100
				return a
			}
			p.peers = []model.Announce{peer(1, free, round<<30, 0, 0)} // far more than anyone downloads, so the swarm holds bytes
			if round < 3 {
				p.peers = append(p.peers, peer(leaver, free, 0, round<<24, sizeBytes-round<<24))
				p.peers[1].Event = []model.Event{model.EventStarted, model.EventNone, model.EventStopped}[round]
			}
			if uploadsElsewhere {
				p.peers = append(p.peers, peer(leaver, other, round<<20, 0, 0))
			}
			p.announce()
			if _, err := torrent.NoteWitnesses.Call(p, p.courier.Shard, &torrent.AuditableTorrents{With: []model.InfoHash{free}}); err != nil {
				t.Fatal(err)
			}
			if err := finalizer.Run(); err != nil {
				t.Fatal(err)
			}
		}
		return asked, known
	}
	for _, uploadsElsewhere := range []bool{false, true} {
		if asked, known := priorsOfTheLeaver(uploadsElsewhere); asked == 0 || known != asked {
			t.Errorf("uploading elsewhere is %v: %d windows ask after the leaver, and %d have its prior", uploadsElsewhere, asked, known)
		}
	}
}
