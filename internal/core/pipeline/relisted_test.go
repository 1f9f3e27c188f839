package pipeline

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// A leecher restarts. A node sees it still listed, and so tells its home nothing, and the old stop arrives 5 s before the new start.
// Each round moves those seconds against the census, which comes once a minute.
func TestACensusKeepsALeecherThatIsListedAgain(t *testing.T) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	shards := fsm.Layout{TorrentShards: 5, MemberShards: 1}
	s := &censusSite{machines: map[fsm.Group]fsm.StateMachine{}, nowMs: 1e12}
	for _, group := range shards.Groups()[1:] {
		s.machines[group] = StateMachines(shards, model.DefaultPolicy(model.DayMs, model.DayMs))(group, new(fsm.MemoryArchive))
	}
	d := s.machines[fsm.Directory].(*directory.Directory)
	row := directory.MemberRow{ID: 1, Passkey: model.Passkey(fmt.Appendf(nil, "%032d", 1))}
	row.Rules.DownloadSlots = new(int32(1))
	check(directory.Import(s, directory.Act{}, &directory.Rows{Members: []directory.MemberRow{row}}))
	a := model.Announce{Member: 1, InfoHash: model.InfoHash{1}, PeerID: model.PeerID{1}, Addr: netip.MustParseAddrPort("192.0.2.1:6881"), Left: 1}
	home, shard := torrent.Home(shards, 1), shards.TorrentGroup(a.InfoHash)
	taker := &CensusTaker{Caller: s, Directory: d, Layout: shards, Shard: shard}
	announce := func(event model.Event, thenSeconds int) {
		a.Event = event
		a.Seq++
		_, err := s.Propose(shard, torrent.AppendAnnounce(nil, &a))
		check(err)
		for range thenSeconds {
			s.nowMs += 1000
			for _, group := range shards.TorrentGroups() {
				_, err := torrent.Tick.Call(s, group, &torrent.TickRequest{})
				check(err)
			}
			check(taker.Run(s.nowMs))
		}
	}
	announce(model.EventStarted, 180)
	var missed int
	for range 12 {
		announce(model.EventStopped, 5)
		a.PeerID[0]++
		announce(model.EventStarted, 0)
		found, err := torrent.ReadLeeching.Call(s, shard, &torrent.LeechingRequest{Member: 1})
		check(err)
		spared, err := torrent.ShardsWithoutDownloads.Call(s, home, &torrent.LimitedMember{Member: 1, Since: d.LimitedSince(1)})
		check(err)
		if found.Torrents > 0 && slices.Contains(spared, shard) {
			missed++
		}
		announce(model.EventNone, 120)
	}
	if missed > 0 {
		t.Errorf("in %d of 12 rounds the download takes no slot", missed)
	}
}
