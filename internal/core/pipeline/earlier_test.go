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

// A leecher finishes at level 1. Its seeder reports only when it stops, windows later and after the switch to level 3.
func TestTheSwitchFromLevel1ReadsTheReportedDownloadsFromHistory(t *testing.T) {
	const periodMs, size, seeder, leecher = 1_800_000, 1 << 30, 1, 2
	for name, c := range map[string]struct {
		downloaded, want int64
		downPercent      model.Percent
		away, plain      bool
	}{
		"charged":                 {downloaded: size, downPercent: 100, want: size},
		"without compact history": {downloaded: size, downPercent: 100, plain: true, want: size},
		"free":                    {downloaded: size, want: size},
		"only left falls":         {downPercent: 100},
		"history is away":         {downloaded: size, downPercent: 100, away: true},
	} {
		t.Run(name, func(t *testing.T) {
			one := fsm.Layout{TorrentShards: 1, MemberShards: 1}
			group, archive := one.TorrentGroups()[0], &awayArchive{away: c.away}
			first, third := model.FirstLevelPolicy(periodMs, periodMs), model.DefaultPolicy(periodMs, periodMs)
			first.CompactHistory, third.Revision = !c.plain, first.Revision+1
			n := &withMembers{
				narrow{shard: torrent.New(group, one, first, archive), nowMs: model.DayMs},
				ledger.New(one.MemberGroups()[0], one, third, new(fsm.MemoryArchive)),
			}
			var backed int64
			var named, windows int
			f := Finalizer{Caller: n, Layout: one, Shard: group, OnScored: func(_ *evidence.Inputs, result *evidence.Result) {
				windows++
				for _, finding := range result.Findings {
					backed += finding.Backed + finding.Released
					if slices.ContainsFunc(finding.Free, func(p evidence.Part) bool { return p.Member == leecher }) {
						named++
					}
				}
			}}
			pass := func(periods int) {
				for range periods {
					n.nowMs += periodMs
					_, err := torrent.Tick.Call(n, group, &torrent.TickRequest{Served: true})
					if err = errors.Join(err, f.Run(), n.shard.Restore(n.shard.Snapshot(nil))); err != nil {
						t.Fatal(err)
					}
				}
			}
			announce := func(a model.Announce) {
				a.PeerID[0], a.Terms = byte(a.Member), model.Terms{Size: size, PieceLength: 1 << 20, UpPercent: 100, DownPercent: c.downPercent}
				n.shard.Apply(fsm.Stamp{AtMs: n.nowMs}, torrent.AppendAnnounce(nil, &a), false)
			}
			announce(model.Announce{Member: seeder, Event: model.EventStarted})
			announce(model.Announce{Member: leecher, Event: model.EventStarted, Left: size})
			pass(1)
			announce(model.Announce{Member: leecher, Event: model.EventStopped, Downloaded: c.downloaded})
			pass(2)
			announce(model.Announce{Member: 3, Event: model.EventStarted, Left: size})
			pass(3)
			if _, err := torrent.SetPolicy.Call(n, group, &third); err != nil {
				t.Fatal(err)
			}
			announce(model.Announce{Member: seeder, Event: model.EventStopped, Uploaded: size})
			pass(30)
			if backed != c.want || (named > 0) != (c.downPercent == 0) {
				t.Errorf("%d MiB are backed, want %d; %d findings name a free download", backed>>20, c.want>>20, named)
			}

			archive.away = false
			for replayed, err := range window.Replay(window.PageRequest{}, func(page *window.PageRequest) (window.Page, error) {
				return torrent.Recorded.Call(n, group, page)
			}) {
				if windows--; err != nil || replayed.Difference != nil {
					t.Fatal(cmp.Or(err, replayed.Difference))
				}
			}
			if windows != 0 {
				t.Errorf("%d windows were not replayed", windows)
			}
		})
	}
}
