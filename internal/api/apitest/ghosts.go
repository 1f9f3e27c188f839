package apitest

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/trace"
)

// HauntedBytes is the size of Haunt's torrent.
const HauntedBytes = 100_000_000

// Haunt has members 2 and 3 each hide a whole download, while member 1 claims only one copy. It returns the torrent,
// and a function that lets its next windows pass.
func (s *Site) Haunt(t testing.TB) (hash model.InfoHash, settle func()) {
	hash = model.InfoHash{0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xfc}
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	feed := func(line trace.Line) {
		line.AtMs = s.Engine.NowMs()
		check(s.Engine.Feed(&line))
	}
	announce := func(a model.Announce, event model.Event) (reply model.AnnounceReply) {
		a.Event = event
		check(s.Engine.Announce(&trace.Line{Type: trace.TypeAnnounce, AtMs: s.Engine.NowMs(), Announce: a}, &reply))
		return reply
	}
	feed(trace.Line{Type: trace.TypeTorrent, Torrent: trace.Torrent{InfoHash: hash, Size: HauntedBytes, PieceLength: 1 << 18}})
	var peers []model.Announce
	for id := byte(1); id <= 3; id++ {
		Call(t, s, api.AddHost, api.NewHost{Name: "machine"})
		ports := model.CanaryPorts{Host: model.HostID(id)}
		for port := range uint16(8) {
			ports.Endpoints = append(ports.Endpoints, netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, 0, id}), 7000+port))
		}
		feed(trace.Line{Type: trace.TypeCanaryPorts, CanaryPorts: &ports})
		peers = append(peers, model.Announce{
			Member: model.MemberID(id), InfoHash: hash, PeerID: model.PeerID{id}, Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, id}), 1),
			NumWant: 50, Left: int64(min(id-1, 1)) * HauntedBytes,
		})
	}
	announce(peers[0], model.EventStarted)
	var calls []model.Sighting
	for _, ghost := range peers[1:] {
		for entry := range slices.Chunk(announce(ghost, model.EventStarted).Peers4, 6) {
			if entry[0] == 198 {
				calls = append(calls, model.Sighting{
					Host: model.HostID(entry[3]), InfoHash: hash, Caller: ghost.Addr.Addr(), Period: model.Period{FromMs: s.Engine.NowMs() + 1}, LastBytes: HauntedBytes,
					Endpoint: netip.AddrPortFrom(netip.AddrFrom4([4]byte(entry)), uint16(entry[4])<<8|uint16(entry[5])),
				})
			}
		}
	}
	check(s.Engine.Advance(s.Engine.NowMs() + IntervalMs/3))
	for _, call := range calls {
		call.ToMs = s.Engine.NowMs()
		feed(trace.Line{Type: trace.TypeSighting, Sighting: &call})
	}
	peers[0].Uploaded = HauntedBytes
	settle = func() {
		for range 6 {
			check(s.Engine.Advance(s.Engine.NowMs() + IntervalMs/2))
			for _, peer := range peers {
				announce(peer, model.EventNone)
			}
			check(s.Engine.Advance(s.Engine.NowMs() + IntervalMs/2))
		}
	}
	settle()
	return hash, settle
}
