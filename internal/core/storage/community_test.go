package storage_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/audit"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/core/storage"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

const (
	intervalMs   = 30 * 60 * 1000
	roundsPerDay = 4 * storage.DayIntervals
	pieceLength  = 1 << 20
	torrentBytes = 1 << 30
)

var layout = fsm.Layout{TorrentShards: 2, MemberShards: 2}

// habit is how a member seeds. The zero value holds its four torrents, and always answers.
type habit struct {
	// lacks is the share of its torrents that it lacks, and lacksPieces the share of each of the others.
	lacks, lacksPieces float64
	sendsJunk          bool
	// silent is the chance that a try gets nothing.
	silent float64
	// extraTries is how many it needs beyond one, being slow and the only seeder.
	extraTries int
	// deafHours and offHours are its hours of each day without answers, and without a client.
	deafHours, offHours int
	// keepsDays is the mean time after which it replaces a torrent, or zero.
	keepsDays float64
	// dodges has it announce the torrents that it lacks only for some hours after each pass.
	dodges bool
}

type seeded struct {
	hash         model.InfoHash
	held, listed bool
	uploaded     int64
	run          int
}

type member struct {
	habit
	id       model.MemberID
	torrents []seeded
	passedAt int // the round
	// heldIntervals and allIntervals are the truth about its seeding time.
	heldIntervals, allIntervals int
}

func (m *member) addr() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{100, 1, byte(m.id >> 8), byte(m.id)}), 6881)
}

// community runs the real shards and planner in memory, with scripted members and witnesses.
type community struct {
	*testing.T
	groups   map[fsm.Group]fsm.StateMachine
	nowMs    int64
	random   *rand.Rand
	planner  audit.Planner
	members  []*member
	round    int
	torrents int
	// away is set while the witnesses send no heartbeats, and mute while they report nothing.
	away, mute bool
	// failedTasks is, by machine, how many in a row have reached nobody.
	failedTasks [4]int64
	// withoutFiles has new torrents registered without their piece hashes.
	withoutFiles      bool
	tries, takenBytes int64
}

func newCommunity(t *testing.T, seed uint64) *community {
	c := &community{T: t, groups: map[fsm.Group]fsm.StateMachine{}, nowMs: 20_000 * model.DayMs, random: rand.New(rand.NewPCG(seed, 0))}
	c.planner = audit.Planner{Caller: c, Layout: layout, Random: rand.New(rand.NewPCG(seed, 1))}
	for _, group := range layout.Groups()[1:] {
		c.groups[group] = pipeline.StateMachines(layout, model.DefaultPolicy(intervalMs, intervalMs))(group, new(fsm.MemoryArchive))
	}
	for id := range byte(3) {
		c.must(directory.AddHost.Do(c, directory.Act{}, &directory.Credential{Name: fmt.Sprint(id), Hash: directory.SecretHash{id + 1}}))
	}
	return c
}

func (c *community) Propose(group fsm.Group, command []byte) ([]byte, error) {
	return bytes.Clone(c.groups[group].Apply(fsm.Stamp{AtMs: c.nowMs}, command, true)), nil
}

func (c *community) Query(group fsm.Group, query []byte) ([]byte, error) {
	return c.groups[group].Query(query), nil
}

// advance moves time on by a round, and runs the pipeline. Now and then every shard is restored from its snapshot.
func (c *community) advance() {
	c.round, c.nowMs = c.round+1, c.nowMs+intervalMs/4
	for _, group := range layout.TorrentGroups() {
		work, err := torrent.Tick.Call(c, group, &torrent.TickRequest{Served: true})
		if c.must(err); work.Due {
			c.must((&pipeline.Finalizer{Caller: c, Layout: layout, Shard: group}).Run())
		}
		c.must((&pipeline.Courier{Caller: c, Shard: group}).Drain())
	}
	for _, machine := range c.groups {
		if c.round%(2*roundsPerDay+1) == 0 {
			c.must(machine.Restore(machine.Snapshot(nil)))
		}
	}
}

func (c *community) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *community) publish() model.InfoHash {
	c.torrents++
	hash := model.InfoHash(fmt.Appendf(nil, "%020d", model.Mix(uint64(c.torrents))))
	if c.withoutFiles {
		c.must(directory.Import(c, directory.Act{}, &directory.Rows{Torrents: []directory.TorrentRow{{InfoHash: hash, Size: torrentBytes, PieceLength: pieceLength}}}))
	} else {
		c.must(directory.PutFile.Do(c, directory.Act{}, &directory.File{InfoHash: hash, Size: torrentBytes, PieceLength: pieceLength}))
	}
	return hash
}

func (c *community) enrol(h habit, torrents int) *member {
	m := &member{habit: h, id: model.MemberID(len(c.members) + 1), passedAt: -roundsPerDay}
	for i := range torrents {
		m.torrents = append(m.torrents, seeded{hash: c.publish(), held: float64(i) < (1-h.lacks)*float64(torrents)-0.01})
	}
	c.members = append(c.members, m)
	return m
}

func (c *community) hourOf(m *member) int { return (c.round/8 + int(m.id)) % 24 }

func (c *community) announce(m *member, s *seeded, event model.Event) {
	if event == model.EventStarted {
		s.run, s.uploaded = s.run+1, 0
	}
	_, _ = c.Propose(layout.TorrentGroup(s.hash), torrent.AppendAnnounce(nil, &model.Announce{
		Member: m.id, InfoHash: s.hash, PeerID: model.PeerID(fmt.Appendf(nil, "-qB4520-%012d", s.run)), Addr: m.addr(), Event: event, Uploaded: s.uploaded,
		Terms: model.Terms{Size: torrentBytes, PieceLength: pieceLength, UpPercent: 100, DownPercent: 100},
	}))
	if s.listed {
		m.allIntervals++
	}
	if s.listed && s.held {
		m.heldIntervals++
	}
	s.listed = event != model.EventStopped
}

func (c *community) announceAll(m *member) {
	for i := range m.torrents {
		s := &m.torrents[i]
		hides := m.dodges && !s.held && c.round > m.passedAt+roundsPerDay/3
		switch wanted := c.hourOf(m) >= m.offHours && !hides; {
		case s.listed && m.keepsDays > 0 && c.random.Float64() < 1/(m.keepsDays*storage.DayIntervals):
			c.announce(m, s, model.EventStopped)
			s.hash = c.publish()
		case s.listed && wanted:
			c.announce(m, s, model.EventNone)
		case s.listed:
			c.announce(m, s, model.EventStopped)
		case wanted:
			c.announce(m, s, model.EventStarted)
		}
	}
}

func (c *community) heartbeats() {
	for id := model.HostID(1); id <= 3 && !c.away; id++ {
		beat := directory.Beat{Host: id}
		for i := range uint16(16) {
			addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, 0, byte(id)}), 7000+i)
			beat.Offer.Witnesses = append(beat.Offer.Witnesses, model.Endpoint{Name: fmt.Sprint("w", i), Addr: addr})
		}
		status := model.HostStatus{Process: "p", Level: model.LevelMax, Failures: model.Failures{Tasks: c.failedTasks[id]}}
		_, err := directory.RenewLease.Call(c, fsm.Directory, &directory.LeaseRequest{Beat: beat, Status: status})
		c.must(err)
	}
}

func (c *community) resultOf(m *member, a *model.Assignment) (storage.Result, *seeded) {
	s := &m.torrents[slices.IndexFunc(m.torrents, func(s seeded) bool { return s.hash == a.InfoHash })]
	has := s.held && float64(a.Seed%1000) >= 1000*m.lacksPieces
	switch {
	case c.hourOf(m) < m.deafHours, !has && !m.sendsJunk:
		return storage.NoAnswer, s
	case c.random.Float64() < m.silent:
		return storage.Choked, s
	case len(a.Partial) < m.extraTries:
		return storage.Unfinished, s
	case !has:
		return storage.Junk, s
	}
	return storage.GoodPiece, s
}

// try plays a witness.
func (c *community) try(a *model.Assignment) {
	m := c.members[a.Member-1]
	result, s := c.resultOf(m, a)
	seen := model.PeerObservation{Addr: m.addr(), Checked: true}
	if result == storage.GoodPiece {
		seen.Received, seen.Pieces, m.passedAt = pieceLength, []uint32{7}, c.round
	}
	if result == storage.Junk {
		seen.Received, seen.Failed = pieceLength, 1
	}
	s.uploaded, c.takenBytes = s.uploaded+seen.Received, c.takenBytes+seen.Received
	join := model.WitnessEvent{Host: a.Host, Witness: a.Witness, InfoHash: a.InfoHash}
	report := join
	join.Join = &model.WitnessJoin{PeerID: model.PeerID(fmt.Appendf(nil, "%020d", a.ID)), Addr: a.Addr, Assignment: a.ID}
	report.Report = &model.WitnessReport{Seq: 1, Period: model.Period{FromMs: c.nowMs, ToMs: c.nowMs + 1}, Final: true, Peers: []model.PeerObservation{seen}}
	_, err := torrent.Witness.Call(c, layout.TorrentGroup(a.InfoHash), &torrent.WitnessEvents{join, report})
	c.must(err)
	c.report(a, a.Host, result)
}

func (c *community) report(a *model.Assignment, host model.HostID, result storage.Result) {
	reports := []storage.Report{{
		Member: a.Member, Draw: a.Number, Assignment: a.ID, Result: result, Piece: 7, Partial: a.Partial + "x",
		Ports: []storage.Port{{Port: 6881, Connectable: result != storage.NoAnswer}},
	}}
	_, err := ledger.ReportDraws.Call(c, layout.MemberGroup(a.Member), &ledger.DrawReports{Host: host, Reports: reports})
	c.must(err)
}

func (c *community) step() []model.Assignment {
	c.advance()
	c.heartbeats()
	for _, m := range c.members {
		if (c.round+int(m.id))%4 == 0 {
			c.announceAll(m)
		}
	}
	assignments, err := c.planner.RunStorage(c.nowMs)
	c.must(err)
	c.tries += int64(len(assignments))
	for i := 0; i < len(assignments) && !c.mute; i++ {
		c.try(&assignments[i])
	}
	return assignments
}

func (c *community) run(days int) {
	for range days * roundsPerDay {
		c.step()
	}
}

func (c *community) account(m *member) ledger.Account {
	account, err := ledger.GetMember.Call(c, layout.MemberGroup(m.id), &m.id)
	c.must(err)
	return account
}

func (c *community) share(m *member) float64 {
	account := c.account(m)
	return float64(account.Storage.VerifiedMs) / float64(account.SeededMs)
}

// replay recomputes every member's verified time from events that edit may change.
func (c *community) replay(edit func(*ledger.DrawEvent)) (draws int64, differences []error) {
	for _, group := range layout.MemberGroups() {
		n, found, err := ledger.ReplayDraws(ledger.DrawHistoryRequest{Onward: true}, func(r *ledger.DrawHistoryRequest) (ledger.DrawEvents, error) {
			page, err := ledger.DrawHistory.Call(c, group, r)
			for i := range page {
				edit(&page[i])
			}
			return page, err
		})
		c.must(err)
		draws, differences = draws+n, append(differences, found...)
	}
	return draws, differences
}
