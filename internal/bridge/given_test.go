package bridge

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

// modelLedger makes one member's transfers as a member shard does. A copy is its backup.
type modelLedger struct {
	atMs, sinceMs int64 // sinceMs is zero below level 4
	member        Totals
	// whole has each torrent's totals for all time, and pairs those since sinceMs.
	whole, pairs map[uint64]rise
	feed         []Transfer
}

func newLedger() *modelLedger {
	return &modelLedger{atMs: 1, whole: map[uint64]rise{}, pairs: map[uint64]rise{}}
}

func (l *modelLedger) backup() *modelLedger {
	saved := *l
	saved.whole, saved.pairs, saved.feed = maps.Clone(l.whole), maps.Clone(l.pairs), slices.Clone(l.feed)
	return &saved
}

func (l *modelLedger) reachLevel4() {
	if l.sinceMs == 0 {
		l.sinceMs = l.atMs
	}
}

func (l *modelLedger) count(atMs int64, torrent uint64, r rise) Transfer {
	t := Transfer{Member: 1, SiteID: torrent, InfoHash: [20]byte{byte(torrent)}, AtMs: atMs}
	t.setRise(r)
	sum := l.member.rise().plus(r)
	l.atMs, l.member, l.whole[torrent] = atMs, Totals{Amounts{sum[0], sum[1], sum[2], sum[3]}, sum[seeded]}, l.whole[torrent].plus(r)
	if t.MemberTotals = l.member; l.sinceMs != 0 {
		p := l.pairs[torrent].plus(r)
		l.pairs[torrent], t.PairTotals = p, &PairTotals{Totals{Amounts{p[0], p[1], p[2], p[3]}, p[seeded]}, l.sinceMs, p[snatches], p[doubted], 0}
	}
	l.feed = append(l.feed, t)
	return t
}

// modelSite keeps the bridge's rows in memory, and what the site has been given on each torrent.
type modelSite struct {
	books
	logged []written
	pairs  map[uint64]*given
	has    map[uint64]rise
	// released is set while a bridge runs that takes no notice of totals by torrent.
	released bool
	// oldNodes is set while a restore stays at level 3.
	oldNodes bool
}

func newSite() *modelSite {
	return &modelSite{books: books{advances: map[uint64]rise{}}, pairs: map[uint64]*given{}, has: map[uint64]rise{}}
}

func (s *modelSite) write(t Transfer) error {
	if s.released {
		t.PairTotals = nil
	}
	g := new(given)
	if stored := s.pairs[t.SiteID]; stored != nil {
		if g.sinceMs = stored.sinceMs; g.decode(stored.encode()) != nil {
			return errors.New("a row does not decode")
		}
	}
	err := cut(&t, &s.books, g)
	if g.known {
		s.pairs[t.SiteID] = g
	}
	s.logged = append(slices.DeleteFunc(s.logged, func(w written) bool { return slices.Contains(s.undone, w) }), s.added...)
	s.undone, s.added, s.has[t.SiteID] = nil, nil, s.has[t.SiteID].plus(t.rise())
	return err
}

// restore returns the restored ledger, which has sent its transfers from a time on again.
func (s *modelSite) restore(t *testing.T, backup *modelLedger, fromMs int64) *modelLedger {
	t.Helper()
	l := backup.backup()
	if !s.oldNodes {
		l.reachLevel4()
	}
	s.log = slices.Clone(s.logged)
	for _, again := range l.feed {
		if again.AtMs >= fromMs {
			s.mustWrite(t, again)
		}
	}
	return l
}

func (s *modelSite) mustWrite(t *testing.T, transfer Transfer) {
	t.Helper()
	if err := s.write(transfer); err != nil {
		t.Fatal(err)
	}
}

func download(bytes int64) rise { return rise{1: bytes} }

// The oracle is that the site has, on each torrent, the most that any of the ledger's histories has counted there.
func TestTheSiteHasTheMostThatWasEverCountedOnEachTorrent(t *testing.T) {
	const steps = 60
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 39))
		l, s, most := newLedger(), newSite(), map[uint64]rise{}
		switchAt, upgradeAt := random.Int64N(steps/2), random.Int64N(steps/2)
		backups := []*modelLedger{l.backup()}
		for step := range int64(steps) {
			if s.released = step < upgradeAt; step == switchAt {
				l.reachLevel4()
			}
			if s.oldNodes = step < switchAt; random.IntN(8) == 0 {
				// Any backup of the present history, and perhaps the same one again.
				backups = backups[:1+random.IntN(len(backups))]
				l = s.restore(t, backups[len(backups)-1], random.Int64N(steps))
			}
			r := rise{random.Int64N(9), 1 + random.Int64N(9), random.Int64N(9), random.Int64N(9), 0, random.Int64N(2), random.Int64N(9)}
			torrent := 1 + random.Uint64N(3)
			s.mustWrite(t, l.count(2+step, torrent, r))
			highest := most[torrent]
			for i, total := range l.whole[torrent] {
				highest[i] = max(highest[i], total)
			}
			if most[torrent] = highest; !maps.Equal(s.has, most) {
				t.Fatalf("seed %d, step %d: the site has %v, want %v", seed, step, s.has, most)
			}
			if random.IntN(4) == 0 {
				backups = append(backups, l.backup())
			}
		}
	}
}

func TestABackupOfOverThreeDaysMovesNoBytesBetweenTorrents(t *testing.T) {
	l, s := newLedger(), newSite()
	l.reachLevel4()
	backup := l.backup()
	s.mustWrite(t, l.count(100, 7, download(1000)))
	l = s.restore(t, backup, 0)
	s.mustWrite(t, l.count(2*writtenKeptMs, 8, download(5000)))
	s.mustWrite(t, l.count(2*writtenKeptMs+1, 7, download(1001)))
	if want := (map[uint64]rise{7: download(1001), 8: download(5000)}); !maps.Equal(s.has, want) {
		t.Errorf("the site has %v, want %v", s.has, want)
	}
}

// The first snatch moved no bytes, so the member's totals cannot tell whether the backup has it.
func TestASecondSnatchAfterARestoreIsWrittenAndALostOneIsNotWrittenAgain(t *testing.T) {
	for _, first := range []string{"at level 3", "by the released bridge", "at level 4"} {
		for _, lost := range []bool{false, true} {
			l, s := newLedger(), newSite()
			if s.released = first == "by the released bridge"; first != "at level 3" {
				l.reachLevel4()
			}
			backup, want := l.backup(), int64(1)
			if s.mustWrite(t, l.count(200, 7, rise{snatches: 1})); !lost {
				backup, want = l.backup(), 2
			}
			s.released = false
			l = s.restore(t, backup, 300)
			s.mustWrite(t, l.count(300, 8, download(1)))
			s.mustWrite(t, l.count(400, 7, rise{1: 5000, snatches: 1}))
			if got := s.has[7][snatches]; got != want {
				t.Errorf("the first was written %s, and lost: %t; the site has %d snatches, want %d", first, lost, got, want)
			}
		}
	}
}

func TestABackupThatCannotBeReconciledIsRefused(t *testing.T) {
	l, s := newLedger(), newSite()
	earlier := l.backup()
	s.mustWrite(t, l.count(100, 7, download(1000)))
	later := l.backup()
	s.mustWrite(t, s.restore(t, earlier, 0).count(200, 7, download(10)))
	if err := s.write(s.restore(t, later, 0).count(300, 7, download(10))); !errors.Is(err, errZeroMoved) {
		t.Errorf("a later backup from below level 4, after an earlier one: got %v", err)
	}

	l, s = newLedger(), newSite()
	s.mustWrite(t, l.count(100, 7, download(1000)))
	s.logged = nil // it was trimmed
	if err := s.write(s.restore(t, earlier, 0).count(2*writtenKeptMs, 8, download(5000))); !errors.Is(err, errOlderThanLog) {
		t.Errorf("a backup that is older than the log: got %v", err)
	}
}

func TestTotalsThatBeginAgainWithoutARestoreAreAllNew(t *testing.T) {
	l, s := newLedger(), newSite()
	l.reachLevel4()
	backup := l.backup()
	s.mustWrite(t, l.count(100, 7, download(1000)))
	l.sinceMs, l.pairs = 150, map[uint64]rise{} // the feed of transfers is turned off and on
	s.mustWrite(t, l.count(200, 7, download(10)))
	if s.has[7] != download(1010) {
		t.Errorf("the site has %v", s.has[7])
	}
	if err := s.write(s.restore(t, backup, 0).count(300, 7, download(10))); !errors.Is(err, errZeroMoved) {
		t.Errorf("a backup from before then: got %v", err)
	}
}

func TestATransferMakesUpForAGapInTheFeed(t *testing.T) {
	l, s := newLedger(), newSite()
	l.reachLevel4()
	s.mustWrite(t, l.count(100, 7, download(1)))
	l.count(200, 7, rise{1: 20, snatches: 1})
	s.mustWrite(t, l.count(300, 7, rise{1: 300, snatches: 1}))
	if want := (rise{1: 321, snatches: 2}); s.has[7] != want {
		t.Errorf("the site has %v, want %v", s.has[7], want)
	}
}
