package apitest

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/offline/backtest"
)

// Seeder is a qBittorrent that seeds one torrent. Each Run of it has a peer id of its own.
type Seeder struct {
	Member       model.MemberID
	Torrent, Run int
	Endpoint     string
}

// Seed gives the seeders' announces straight to their shards.
func (s *Site) Seed(t testing.TB, seeders ...Seeder) {
	t.Helper()
	for _, p := range seeders {
		a := model.Announce{
			Member: p.Member, InfoHash: model.InfoHash{byte(p.Torrent), byte(p.Torrent >> 8)}, Addr: netip.MustParseAddrPort(p.Endpoint),
			PeerID: model.PeerID(fmt.Appendf(nil, "-qB5010-%04d%04d%04d", p.Member, p.Torrent, p.Run)),
		}
		a.UserAgent.Set([]byte("qBittorrent/5.0.1"))
		reply, err := s.Engine.Caller().Propose(backtest.Layout.TorrentGroup(a.InfoHash), torrent.AppendAnnounce(nil, &a))
		if err == nil {
			err = torrent.DecodeAnnounceReply(reply, new(model.AnnounceReply))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}

// TakeCensus looks for shared passkeys and addresses.
func (s *Site) TakeCensus(t testing.TB) {
	t.Helper()
	if err := s.census.Take(s.Service, func(int) bool { return true }); err != nil {
		t.Fatal(err)
	}
}

func asOneNode(answer func(question []byte) ([]byte, error)) func(question []byte) (answers [][]byte, complete bool) {
	return func(question []byte) ([][]byte, bool) {
		reply, err := answer(question)
		return [][]byte{reply}, err == nil
	}
}
