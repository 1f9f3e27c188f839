package pipeline

import (
	"cmp"
	"errors"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// withMembers adds a member shard.
type withMembers struct {
	narrow
	members fsm.StateMachine
}

func (w *withMembers) Query(group fsm.Group, query []byte) ([]byte, error) {
	if group.Kind() == fsm.KindTorrent {
		return w.narrow.Query(group, query)
	}
	return w.members.Query(query), nil
}

// awayArchive takes writes, but cannot be scanned while away is set.
type awayArchive struct {
	fsm.MemoryArchive
	away bool
}

func (a *awayArchive) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	if a.away {
		return fsm.ErrUnavailable
	}
	return a.MemoryArchive.Scan(from, to, visit)
}

const switchPeriodMs, switchSize = 1_800_000, 1 << 30

// switching is a shard that begins at level 1. On each of some torrents a leecher finishes there, and its seeder
// reports only when it stops, windows later and after the switch to the newest level.
type switching struct {
	*testing.T
	*withMembers
	finalizer   Finalizer
	archive     awayArchive
	downPercent model.Percent
	// backed sums the findings by torrent, and named counts those that name the leecher's free download.
	backed         map[model.InfoHash]int64
	named, windows int
}

func newSwitching(t *testing.T, torrents int, downloaded int64, downPercent model.Percent, plain, away bool) *switching {
	const seeder, leecher = 1, 2
	one := fsm.Layout{TorrentShards: 1, MemberShards: 1}
	s := &switching{T: t, downPercent: downPercent, backed: map[model.InfoHash]int64{}}
	first, newest := model.FirstLevelPolicy(switchPeriodMs, switchPeriodMs), model.DefaultPolicy(switchPeriodMs, switchPeriodMs)
	first.CompactHistory, newest.Revision = !plain, first.Revision+1
	s.withMembers = &withMembers{
		narrow{shard: torrent.New(one.TorrentGroups()[0], one, first, &s.archive), nowMs: model.DayMs},
		ledger.New(one.MemberGroups()[0], one, newest, new(fsm.MemoryArchive)),
	}
	s.finalizer = Finalizer{Caller: s.withMembers, Layout: one, Shard: one.TorrentGroups()[0], OnScored: func(in *evidence.Inputs, result *evidence.Result) {
		s.windows++
		for _, finding := range result.Findings {
			s.backed[in.InfoHash] += finding.Backed + finding.Released
			if slices.ContainsFunc(finding.Free, func(p evidence.Part) bool { return p.Member == leecher }) {
				s.named++
			}
		}
	}}
	everywhere := func(a model.Announce, periods int) {
		for n := range torrents {
			s.announce(n, a)
		}
		s.must(s.pass(periods))
	}
	everywhere(model.Announce{Member: seeder, Event: model.EventStarted}, 0)
	everywhere(model.Announce{Member: leecher, Event: model.EventStarted, Left: switchSize}, 1)
	everywhere(model.Announce{Member: leecher, Event: model.EventStopped, Downloaded: downloaded}, 2)
	everywhere(model.Announce{Member: 3, Event: model.EventStarted, Left: switchSize}, 3)
	_, err := torrent.SetPolicy.Call(s.withMembers, s.finalizer.Shard, &newest)
	s.must(err)
	s.archive.away = away
	everywhere(model.Announce{Member: seeder, Event: model.EventStopped, Uploaded: switchSize}, 0)
	return s
}

func (s *switching) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func switchHash(n int) model.InfoHash { return model.InfoHash{byte(n), byte(n >> 8)} }

func (s *switching) announce(torrentNumber int, a model.Announce) {
	a.InfoHash, a.PeerID[0] = switchHash(torrentNumber), byte(a.Member)
	a.Terms = model.Terms{Size: switchSize, PieceLength: 1 << 20, UpPercent: 100, DownPercent: s.downPercent}
	s.shard.Apply(fsm.Stamp{AtMs: s.nowMs}, torrent.AppendAnnounce(nil, &a), false)
}

// pass returns the error of the last period's finalization.
func (s *switching) pass(periods int) (last error) {
	for range periods {
		s.nowMs += switchPeriodMs
		_, err := torrent.Tick.Call(s.withMembers, s.finalizer.Shard, &torrent.TickRequest{Served: true})
		last = s.finalizer.Run()
		s.must(errors.Join(err, s.shard.Restore(s.shard.Snapshot(nil))))
	}
	return last
}

func (s *switching) replay() {
	for replayed, err := range window.Replay(window.PageRequest{}, func(page *window.PageRequest) (window.Page, error) {
		return torrent.Recorded.Call(s.withMembers, s.finalizer.Shard, page)
	}) {
		s.windows--
		s.must(cmp.Or(err, replayed.Difference))
	}
	if s.windows != 0 {
		s.Errorf("%d windows were not replayed", s.windows)
	}
}

func TestTheSwitchFromLevel1ReadsTheReportedDownloadsFromHistory(t *testing.T) {
	for name, c := range map[string]struct {
		downloaded, want int64
		downPercent      model.Percent
		plain            bool
	}{
		"charged":                 {downloaded: switchSize, downPercent: 100, want: switchSize},
		"without compact history": {downloaded: switchSize, downPercent: 100, plain: true, want: switchSize},
		"free":                    {downloaded: switchSize, want: switchSize},
		"only left falls":         {downPercent: 100},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSwitching(t, 1, c.downloaded, c.downPercent, c.plain, false)
			s.must(s.pass(30))
			if backed := s.backed[switchHash(0)]; backed != c.want || (s.named > 0) != (c.downPercent == 0) {
				t.Errorf("%d MiB are backed, want %d; %d findings name a free download", backed>>20, c.want>>20, s.named)
			}
			s.replay()
		})
	}
}

// The history is away for hours. More torrents wait than fill a page of due windows, and a new one is not held up.
func TestALateSeederLosesItsBackingAtASwitchWithoutHistory(t *testing.T) {
	for _, torrents := range []int{1, 300} {
		s := newSwitching(t, torrents, switchSize, 100, false, true)
		s.announce(torrents, model.Announce{Member: 1, Event: model.EventStarted})
		s.announce(torrents, model.Announce{Member: 2, Event: model.EventStarted, Left: switchSize})
		s.must(s.pass(1))
		s.announce(torrents, model.Announce{Member: 2, Event: model.EventStopped, Downloaded: switchSize})
		s.announce(torrents, model.Announce{Member: 1, Event: model.EventStopped, Uploaded: switchSize})
		if err := s.pass(10); !errors.Is(err, fsm.ErrUnavailable) || s.backed[switchHash(torrents)] != switchSize {
			t.Fatalf("meanwhile the new torrent has %d MiB backed, and the error is %v", s.backed[switchHash(torrents)]>>20, err)
		}
		s.archive.away = false
		s.must(s.pass(4))
		for n := range torrents {
			if backed := s.backed[switchHash(n)]; backed != switchSize {
				t.Fatalf("in torrent %d of %d, a download of 1,024 MiB backs %d", n, torrents, backed>>20)
			}
		}
		s.replay()
	}
}

// Version 1's state alone does not tell the download from a bare fall in left, so the claim is judged and held.
func TestHistoryThatNeverReturnsHoldsUpAWindowForOneHorizon(t *testing.T) {
	s := newSwitching(t, 1, switchSize, 100, false, true)
	before := s.windows
	if err := s.pass(int(3*model.DayMs/switchPeriodMs) - 2); err == nil || s.windows != before {
		t.Fatalf("%d windows did not wait, and the error is %v", s.windows-before, err)
	}
	s.must(s.pass(6))
	if s.windows == before || s.backed[switchHash(0)] != 0 {
		t.Errorf("%d windows back %d MiB", s.windows-before, s.backed[switchHash(0)]>>20)
	}
	s.archive.away = false
	s.replay()
}
