package torrent_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// siteRig is a shard and the directory that admits its announces. A test chooses when each hears of the other.
// It has members 1 to 3 and torrents 1 to 3, and restarts the shard after every announce.
type siteRig struct {
	*rig
	directory *directory.Directory
}

func newSiteRig(t *testing.T) *siteRig {
	r := &siteRig{rig: newRig(t, usualIntervalMs)}
	r.directory = directory.New(r.policy, new(fsm.MemoryArchive))
	var rows directory.Rows
	for n := 1; n <= 3; n++ {
		rows.Members = append(rows.Members, directory.MemberRow{ID: model.MemberID(n), Passkey: passkeyOf(n, 0)})
		rows.Torrents = append(rows.Torrents, directory.TorrentRow{InfoHash: hashOf(n), Size: terms.Size, PieceLength: terms.PieceLength})
	}
	r.must(directory.Import(r, directory.Act{}, &rows))
	return r
}

func passkeyOf(member, generation int) model.Passkey {
	return model.Passkey(fmt.Appendf(nil, "%016d%016d", member, generation))
}

func (r *siteRig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *siteRig) Propose(to fsm.Group, command []byte) ([]byte, error) {
	if to != fsm.Directory {
		return r.rig.Propose(to, command)
	}
	return bytes.Clone(r.directory.Apply(fsm.Stamp{AtMs: r.nowMs}, command, true)), nil
}

// decree changes the directory, and does not tell the shard.
func decree[T any, P codec.Pointer[T]](r *siteRig, action directory.Action[T, P], change T) {
	r.Helper()
	r.must(action.Do(r, directory.Act{}, &change))
}

func (r *siteRig) unlist() {
	r.must(pipeline.Unlist(r, r.directory, group, new(model.UnlistingNumber)))
	r.restart()
}

func (r *siteRig) changeMember(change directory.MemberChange) {
	decree(r, directory.ChangeMember, change)
	r.unlist()
}

// admit returns a as a node would send it to the shard now.
func (r *siteRig) admit(a model.Announce, generation int) *model.Announce {
	r.Helper()
	if _, err := r.directory.Authorize(&a, passkeyOf(int(a.Member), generation)); !a.CountOnly {
		r.must(err)
	}
	return &a
}

func (r *siteRig) send(a model.Announce, generation int) {
	r.Helper()
	r.follow(r.admit(a, generation))
	r.restart()
}

func (r *siteRig) importPeers(peers ...model.Announce) {
	part := torrent.ImportPart{Ticket: fsm.Ticket(0).Next(r.nowMs)}
	for _, a := range peers {
		if r.directory.AuthorizeImported(&a) {
			part.Peers = append(part.Peers, a)
		}
	}
	call(r.rig, torrent.ImportOnce, part)
	r.restart()
}

func (r *siteRig) listed(member model.MemberID) int {
	return len(call(r.rig, torrent.Peers, torrent.PeersRequest{Member: member}).Peers)
}

// peerOf returns a periodic announce of one of a member's clients on torrent 1.
func peerOf(member, client int) model.Announce {
	a := seeder(1, member)
	a.PeerID = model.PeerID(fmt.Appendf(nil, "-qB4520-%06d%06d", member, client))
	a.Addr, a.Event = addrOf(100*client+member), model.EventNone
	return *a
}

func saying(a model.Announce, event model.Event, uploaded, downloaded, left int64) model.Announce {
	a.Event, a.Uploaded, a.Downloaded, a.Left = event, uploaded, downloaded, left
	return a
}

func started(a model.Announce) model.Announce { return saying(a, model.EventStarted, 0, 0, 0) }

// keeps reports whether the shard's state holds a string of bytes.
func (r *siteRig) keeps(text []byte) bool { return bytes.Contains(r.shard.Snapshot(nil), text) }
