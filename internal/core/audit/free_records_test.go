package audit_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"sync"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

const (
	freeSize                   = 1 << 30
	freeSeeder, freeDownloader = model.MemberID(1), model.MemberID(2)
	roundsPerInterval          = 4
)

// freeSite plays the planner, the shards and the scorer together. Member 1 seeds one free torrent, and claims what member 2 reports of it.
type freeSite struct {
	*site
	down, up int64
	left     int64
	addr     netip.AddrPort
	run      byte
	gone     bool
	// refused is set while the downloader's announces are only counted.
	refused bool
	// serves is set if the downloader sends witnesses good pieces.
	serves bool
	// answer, if set, changes a report, or loses it by returning false.
	answer func(*model.WitnessReport) bool
	// asked counts the requests to the downloader, and checkedBy is the last host that it served.
	asked     int
	checkedBy model.HostID
	// told sums what its record was told, and backed what is backed of the seeder's claims.
	told   evidence.FreeBytes
	backed int64
}

var freeHash = hashOf(1)

// newFreeSite has a downloader that has sent a piece of another torrent, unless it is a newcomer.
func newFreeSite(t *testing.T, newcomer bool) *freeSite {
	s := &freeSite{site: newSite(t, 2, 3), left: freeSize, addr: addrOf(freeDownloader), serves: true, gone: true}
	s.edit = func(a *model.Announce) {
		a.Terms = model.Terms{Size: freeSize, PieceLength: pieceLength, UpPercent: 100}
		switch {
		case a.InfoHash == hashOf(2) && !newcomer:
			a.Downloaded = s.nowMs % model.DayMs // which has it asked for a piece
		case a.InfoHash != freeHash:
			a.Event = model.EventStopped
		case a.Member == freeSeeder:
			a.Uploaded = s.up
		default:
			a.CountOnly = s.refused
			if a.PeerID[0], a.Addr, a.Downloaded, a.Left = s.run, s.addr, s.down, s.left; s.gone {
				a.Event = model.EventStopped
			}
		}
	}
	s.intervals(8)
	s.gone, newcomer = false, true
	s.run++
	s.play(1)
	return s
}

func (s *freeSite) fetch(bytes int64) {
	s.down, s.up, s.left = s.down+bytes, s.up+bytes, max(0, s.left-bytes)
}

// addAgain removes the torrent with its data, and adds it again.
func (s *freeSite) addAgain() {
	s.gone = true
	s.play(1)
	s.run, s.gone, s.down, s.left = s.run+1, false, 0, freeSize
	s.play(1)
}

func (s *freeSite) intervals(count int) { s.play(count * roundsPerInterval) }

func (s *freeSite) play(rounds int) {
	for range rounds {
		assignments, err := s.round()
		s.must(err)
		for i := range assignments {
			s.carryOut(&assignments[i])
		}
		s.finalize()
	}
}

func (s *freeSite) carryOut(a *model.Assignment) {
	if a.Kind == model.AuditTrial || a.Member == 0 {
		return
	}
	report := &model.WitnessReport{Seq: 1, Period: model.Period{FromMs: s.nowMs, ToMs: s.nowMs + 1}, Final: true}
	own := a.Member == freeDownloader && a.InfoHash == freeHash
	if own && s.answer != nil && !s.answer(report) {
		return
	}
	if own {
		s.asked++
	}
	if reached := !report.CutOff && !report.Hindered; !own || s.serves && reached {
		report.Peers = []model.PeerObservation{{Addr: addrOf(a.Member), Received: pieceLength}}
		if own {
			s.checkedBy = a.Host
		}
	}
	event := model.WitnessEvent{Host: a.Host, Witness: a.Witness, InfoHash: a.InfoHash}
	events := torrent.WitnessEvents{event, event}
	events[0].Join, events[1].Report = &model.WitnessJoin{PeerID: model.PeerID(fmt.Appendf(nil, "%020d", a.ID)), Addr: a.Addr, Assignment: a.ID}, report
	_, err := torrent.Witness.Call(s, layout.TorrentGroup(a.InfoHash), &events)
	s.must(err)
}

// finalize also restores each shard from its snapshot, so that all of a record must be in that.
func (s *freeSite) finalize() {
	for _, group := range layout.TorrentGroups() {
		s.must((&pipeline.Finalizer{Caller: s, Layout: layout, Shard: group, Unauditable: s.directory().Unauditable, OnScored: s.tally}).Run())
		s.must(s.groups[group].Restore(s.groups[group].Snapshot(nil)))
	}
}

func (s *freeSite) tally(in *evidence.Inputs, result *evidence.Result) {
	for _, f := range result.Findings {
		if free := &f.FreeBytes; in.InfoHash == freeHash && f.Member == freeDownloader {
			s.told.Missed, s.told.Unasked, s.told.Proved = s.told.Missed+free.Missed, s.told.Unasked+free.Unasked, s.told.Proved+free.Proved
		} else if in.InfoHash == freeHash {
			s.backed += f.Backed + f.Released
		}
	}
}

// outage has the shards serve nobody.
func (s *freeSite) outage(intervals int64) {
	s.nowMs += intervals * intervalMs
	for _, group := range layout.TorrentGroups() {
		_, err := torrent.Tick.Call(s, group, &torrent.TickRequest{})
		s.must(err)
	}
}

func (s *freeSite) deleteTorrent() {
	s.must(directory.DeleteTorrent.Do(s, directory.Act{}, &directory.Deletion{InfoHash: freeHash}))
}

// fail draws one of the ways in which the tracker can keep a witness from getting a piece, which lasts until the next call.
func (s *freeSite) fail(random *rand.Rand, fleet []model.HostID) {
	switch s.hosts, s.answer = fleet, nil; random.IntN(5) {
	case 0:
		s.hosts, s.answer = nil, func(*model.WitnessReport) bool { return false } // their leases last a little
	case 1:
		s.answer = func(*model.WitnessReport) bool { return false }
	case 2:
		s.answer = func(r *model.WitnessReport) bool { r.CutOff = true; return true }
	default:
		if s.answer = func(r *model.WitnessReport) bool { r.Hindered = true; return true }; random.IntN(2) == 0 {
			s.outage(1 + random.Int64N(8))
		}
	}
}

// want allows the seeder's pieces to witnesses, which are backed either way.
func (s *freeSite) want(paid bool, missed int64) {
	s.Helper()
	if s.backed >= s.up*99/100 != paid || !paid && s.backed > s.up/20 || s.told.Missed != missed {
		s.Errorf("after %d requests %d of %d bytes are backed, and the downloader's record is told %+v", s.asked, s.backed, s.up, s.told)
	}
}

func eachSeed(t *testing.T, play func(*testing.T, *rand.Rand)) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			play(t, rand.New(rand.NewPCG(seed, 73)))
		})
	}
}

func TestNoFaultOfTheTrackersMakesAMiss(t *testing.T) {
	eachSeed(t, func(t *testing.T, random *rand.Rand) {
		s := newFreeSite(t, false)
		fleet, steps := s.hosts, int64(1)<<random.IntN(4)
		for step := range steps + 1 + random.Int64N(8) {
			if s.fail(random, fleet); step < steps {
				s.fetch(freeSize / steps)
			}
			s.intervals(1)
		}
		s.gone = random.IntN(2) == 0
		s.intervals(12)
		s.want(true, 0)
		s.hosts, s.answer = fleet, nil
		if s.intervals(6); !s.gone && (s.told.Proved != freeSize || s.told.Unasked != 0) {
			t.Errorf("once witnesses are back, its record has been told %+v", s.told)
		}
	})
}

func TestNothingButAPieceErasesAFailedRequest(t *testing.T) {
	eachSeed(t, func(t *testing.T, random *rand.Rand) {
		s := newFreeSite(t, random.IntN(4) == 0)
		fleet := s.hosts
		s.serves, s.asked = false, 0
		s.fetch(freeSize)
		if s.play(1 + random.IntN(8)); s.asked == 0 {
			t.Fatal("nobody asked")
		}
		for range 8 {
			if s.fail(random, fleet); random.IntN(12) == 0 {
				s.deleteTorrent()
			}
			s.gone = s.gone || random.IntN(8) == 0
			s.intervals(1)
		}
		s.intervals(8)
		s.want(false, freeSize)
	})
}

func TestADownloaderCannotChooseToBeLeftUnasked(t *testing.T) {
	for name, c := range map[string]struct {
		avoid  func(*freeSite)
		missed int64
	}{
		"it keeps its left":         {func(s *freeSite) { s.fetch(freeSize); s.left = freeSize }, freeSize},
		"it leaves as it finishes":  {func(s *freeSite) { s.fetch(freeSize); s.gone = true }, freeSize},
		"its torrent is deleted":    {func(s *freeSite) { s.deleteTorrent(); s.fetch(freeSize) }, 0},
		"no machine has its family": {func(s *freeSite) { s.moveToIPv6(); s.fetch(freeSize) }, 0},
		"it shows its data for a moment": {func(s *freeSite) {
			s.answer = func(*model.WitnessReport) bool { return false } // it is gone between two rounds
			s.fetch(freeSize)
			s.play(1)
			s.left = freeSize
		}, freeSize},
		"its peer is refused for a while": {func(s *freeSite) {
			s.refused = true
			s.fetch(freeSize)
			s.play(roundsPerInterval + 1)
			s.refused, s.answer = false, func(*model.WitnessReport) bool { return false } // it is gone between two rounds
			s.play(1)
			s.gone = true
		}, freeSize},
		"it shows an address within reach only as it leaves": {func(s *freeSite) {
			s.moveToIPv6()
			s.fetch(freeSize)
			s.play(roundsPerInterval + 1)
			s.addr, s.answer = addrOf(freeDownloader), func(*model.WitnessReport) bool { return false }
			s.play(1)
			s.gone = true
		}, freeSize},
		"its own machine makes up a piece, and is revoked": {func(s *freeSite) {
			s.serves = true
			s.fetch(freeSize)
			s.play(2)
			s.gone = true
			s.revoke(s.checkedBy)
		}, 0},
		"it is passed over with a little, and then reports the rest": {func(s *freeSite) {
			s.answer = func(*model.WitnessReport) bool { return false }
			s.fetch(8 * pieceLength)
			s.intervals(3)
			s.fetch(freeSize - 8*pieceLength)
			s.gone = true
		}, freeSize},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newFreeSite(t, false)
			s.serves = false
			c.avoid(s)
			s.intervals(16)
			s.want(false, c.missed)
		})
	}
}

func TestAMemberThatRestartsItsClientWhileWitnessesAreAwayIsOnlyUnasked(t *testing.T) {
	s := newFreeSite(t, false)
	s.hosts, s.answer = nil, func(*model.WitnessReport) bool { return false }
	s.intervals(2)
	s.fetch(freeSize)
	s.play(1)
	s.gone = true
	s.play(1)
	s.run, s.gone, s.down = s.run+1, false, 0
	s.intervals(16)
	s.want(true, 0)
}

func TestAnotherAuditDeniesTheChanceToAskOnlyIfTheBytesCameUnderIt(t *testing.T) {
	for bytesFirst, missed := range map[bool]int64{true: 0, false: freeSize} {
		s := newFreeSite(t, false)
		s.hosts, s.answer = nil, func(*model.WitnessReport) bool { return false }
		if s.intervals(2); bytesFirst {
			s.fetch(freeSize)
			s.play(1)
		}
		call := torrent.Assignments{{
			ID: 1, Kind: model.AuditClosed, InfoHash: freeHash, Member: freeDownloader, Host: 1, Witness: "w1", ShownPercent: 50,
			Period: model.Period{FromMs: s.nowMs + 1, ToMs: s.nowMs + 10*intervalMs},
		}}
		_, err := torrent.Assign.Call(s, layout.TorrentGroup(freeHash), &call)
		if s.must(err); !bytesFirst {
			s.fetch(freeSize)
		}
		s.intervals(16)
		s.want(bytesFirst, missed)
	}
}

func (s *freeSite) moveToIPv6() {
	s.addr = netip.MustParseAddrPort("[2001:db8::2]:1")
	s.addAgain()
}

func TestAMemberIsAskedForAsLongAsItsBytesAreUnproved(t *testing.T) {
	for name, history := range map[string]func(*freeSite){
		"files that are fetched in turn": func(s *freeSite) {
			for range 8 {
				s.fetch(freeSize / 10)
				s.intervals(3)
				s.addAgain()
			}
		},
		"a download after seeding": func(s *freeSite) {
			s.left = 0
			s.order(directory.Order{Member: freeDownloader})
			if s.intervals(8); s.checkedBy == 0 {
				s.Fatal("it was not audited as a seeder")
			}
			s.addAgain()
			s.fetch(freeSize)
			s.intervals(3)
		},
		"a revoked machine's piece": func(s *freeSite) {
			s.fetch(freeSize * 5 / 8)
			s.intervals(3)
			s.revoke(s.checkedBy)
			for range 6 {
				s.fetch(freeSize / 16)
				s.intervals(1)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newFreeSite(t, false)
			history(s)
			s.gone = true
			s.intervals(12)
			if s.want(true, 0); s.told.Unasked != 0 {
				t.Errorf("%d bytes were not asked about", s.told.Unasked)
			}
		})
	}
}

func (s *freeSite) revoke(host model.HostID) {
	s.must(directory.RevokeHost.Do(s, directory.Act{}, &directory.HostNote{Host: host, Reason: "a test"}))
	s.hosts = append(s.hosts[:host-1], s.hosts[host:]...)
	for _, group := range append(layout.TorrentGroups(), layout.MemberGroups()...) {
		s.must(pipeline.SetPolicy(s, group, new(s.directory().Policy())))
	}
}

// inStep is a Caller that counts the calls to shards that are made by themselves.
type inStep struct {
	*site
	mu       sync.Mutex
	together bool
	alone    int
}

func (c *inStep) note(group fsm.Group) {
	if !c.together && group != fsm.Directory {
		c.alone++
	}
}

func (c *inStep) Propose(group fsm.Group, command []byte) ([]byte, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.note(group)
	return c.site.Propose(group, command)
}

func (c *inStep) Query(group fsm.Group, query []byte) ([]byte, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.note(group)
	return c.site.Query(group, query)
}

// A round that visits its shards in turn takes as long as all of them.
func TestEveryCallToAShardIsMadeBesideTheOthers(t *testing.T) {
	s := newFreeSite(t, false)
	caller := &inStep{site: s.site}
	s.planner.Caller, s.planner.Together = caller, func(calls []func()) {
		var running sync.WaitGroup
		caller.together = true
		for _, call := range calls {
			running.Go(call)
		}
		running.Wait()
		caller.together = false
	}
	s.fetch(freeSize)
	for range 48 {
		s.play(1)
		_, err := s.planner.RunStorms(s.nowMs)
		s.must(err)
		_, err = s.planner.RunStorage(s.nowMs)
		s.must(err)
	}
	if s.want(true, 0); caller.alone > 0 {
		t.Errorf("%d calls were made by themselves", caller.alone)
	}
}

func TestAWitnessThatNeverComesKeepsNoOtherFromItsMember(t *testing.T) {
	s := newFreeSite(t, false)
	s.answer = func(*model.WitnessReport) bool {
		s.answer = nil
		return false
	}
	s.fetch(freeSize)
	if s.play(2*roundsPerInterval + 1); s.answer != nil || s.checkedBy == 0 {
		t.Errorf("two intervals after a request that was lost, %d more were made", s.asked)
	}
}
