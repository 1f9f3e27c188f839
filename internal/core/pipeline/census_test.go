package pipeline

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// censusSite is a directory and torrent shards. It keeps every census, and may apply it again later.
type censusSite struct {
	machines map[fsm.Group]fsm.StateMachine
	nowMs    int64
	repeats  []func()
}

func (s *censusSite) Propose(group fsm.Group, command []byte) ([]byte, error) {
	apply := func() []byte { return bytes.Clone(s.machines[group].Apply(fsm.Stamp{AtMs: s.nowMs}, command, true)) }
	if _, is := torrent.NoteCensus.Request(command); is {
		s.repeats = append(s.repeats, func() { apply() })
	}
	return apply(), nil
}

func (s *censusSite) Query(group fsm.Group, query []byte) ([]byte, error) {
	return s.machines[group].Query(query), nil
}

// The oracle asks every shard. Announces arrive up to 9 s after their node has decided on them.
func TestACensusNeverHidesADownload(t *testing.T) {
	const members, torrents = 6, 8
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	shards, random := fsm.Layout{TorrentShards: 5, MemberShards: 1}, rand.New(rand.NewPCG(1, 1))
	s := &censusSite{machines: map[fsm.Group]fsm.StateMachine{}, nowMs: 1e12}
	for _, group := range shards.Groups()[1:] {
		s.machines[group] = StateMachines(shards, model.DefaultPolicy(model.DayMs, model.DayMs))(group, new(fsm.MemoryArchive))
	}
	d := s.machines[fsm.Directory].(*directory.Directory)
	var takers []*CensusTaker
	for _, shard := range shards.TorrentGroups() {
		takers = append(takers, &CensusTaker{Caller: s, Directory: d, Layout: shards, Shard: shard})
	}
	var limited [members + 1]bool
	arriving, spared := map[int][]model.Announce{}, 0
	for step := range 4000 {
		s.nowMs += 1000
		member, hash := model.MemberID(1+random.IntN(members)), model.InfoHash{byte(1 + random.IntN(torrents))}
		a := model.Announce{Member: member, InfoHash: hash, PeerID: model.PeerID{byte(member)}, Addr: netip.MustParseAddrPort("192.0.2.1:6881")}
		switch kind := random.IntN(40); {
		case kind == 0:
			limited[member] = !limited[member]
			row := directory.MemberRow{ID: member, Passkey: model.Passkey(fmt.Appendf(nil, "%032d", member))}
			row.Rules.DownloadSlots = new(map[bool]int32{true: 3, false: directory.Unlimited}[limited[member]])
			check(directory.Import(s, directory.Act{}, &directory.Rows{Members: []directory.MemberRow{row}}))
		case kind < 10 && len(s.repeats) > 0:
			s.repeats[random.IntN(len(s.repeats))]()
		case kind < 20:
			if a.Left = 1; limited[member] {
				_, err := torrent.ExpectDownloads.Call(s, torrent.Home(shards, member), &torrent.Expected{Shard: shards.TorrentGroup(hash), Members: torrent.MemberIDs{member}})
				check(err)
			}
		}
		due := step + random.IntN(10)
		arriving[due] = append(arriving[due], a)
		for _, a := range arriving[step] {
			a.Seq = uint64(1 + step)
			_, _ = s.Propose(shards.TorrentGroup(a.InfoHash), torrent.AppendAnnounce(nil, &a))
		}
		for _, taker := range takers {
			_, err := torrent.Tick.Call(s, taker.Shard, &torrent.TickRequest{})
			check(errors.Join(err, taker.Run(s.nowMs)))
		}
		if limited[member] {
			spared += s.checkSpared(t, torrent.Home(shards, member), torrent.LimitedMember{Member: member, Since: d.LimitedSince(member)})
		}
	}
	if spared < 2000 {
		t.Errorf("only %d questions were spared", spared)
	}
}

func (s *censusSite) checkSpared(t *testing.T, home fsm.Group, m torrent.LimitedMember) int {
	without, err := torrent.ShardsWithoutDownloads.Call(s, home, &m)
	if err != nil {
		t.Fatal(err)
	}
	for _, shard := range without {
		if found, err := torrent.ReadLeeching.Call(s, shard, &torrent.LeechingRequest{Member: m.Member}); err != nil || found.Torrents > 0 {
			t.Fatalf("at %d member %d has %d downloads in %v: %v", s.nowMs, m.Member, found.Torrents, shard, err)
		}
	}
	return len(without)
}
