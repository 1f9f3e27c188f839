package pipeline_test

import (
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/fsm/fsmtest"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

func TestATorrentShardTakesASplitCommandFromLevel2(t *testing.T) {
	layout, hash := fsm.Layout{TorrentShards: 1, MemberShards: 1}, model.InfoHash{1}
	group := layout.TorrentGroup(hash)
	peers := make(torrent.Announces, 5000)
	for i := range peers {
		peers[i] = model.Announce{
			Member: model.MemberID(i + 1), InfoHash: hash, Terms: model.Terms{Size: 1, PieceLength: 1},
			Addr: netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(2000+i)),
		}
	}
	command := torrent.ImportPeers.Encode(&peers)
	for want, policy := range map[int64]model.Policy{0: model.FirstLevelPolicy(60_000, 60_000), 5000: model.DefaultPolicy(60_000, 60_000)} {
		twins := fsmtest.New(func(archive fsm.Archive) fsm.StateMachine { return torrent.New(group, layout, policy, archive) })
		fragments := 0
		_, err := fsm.ProposeInFragments(func(fragment []byte) ([]byte, error) {
			fragments++
			return twins.Propose(group, fragment)
		}, 1, command)
		page, _ := torrent.Peers.Call(twins, group, &torrent.PeersRequest{InfoHash: &hash, Limit: 1})
		if err != nil || page.Counts.Seeders != want || want > 0 && fragments < 2 {
			t.Errorf("%d seeders of %d after %d fragments, %v", page.Counts.Seeders, want, fragments, err)
		}
	}
}
