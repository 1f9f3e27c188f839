package directory

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"unsafe"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// randomTorrent has values of a real site's sizes, and now and then one at or past the edge of its bits.
func randomTorrent(random *rand.Rand, hash model.InfoHash) Torrent {
	upTo := func(bits int) int64 {
		if random.IntN(40) == 0 {
			return 1<<bits - 1 + random.Int64N(3)
		}
		return random.Int64N(1 << bits)
	}
	pieceLength := int64(1) << random.IntN(33) >> 1
	if random.IntN(40) == 0 {
		pieceLength = upTo(30)
	}
	return Torrent{
		InfoHash: hash, revision: model.PriceRevision(upTo(22)), SiteID: uint64(upTo(27)), Size: upTo(42), PieceLength: pieceLength,
		AddedAtMs: upTo(42), File: uint64(upTo(25)), Multipliers: Multipliers{uint16(upTo(11)), uint16(upTo(11))}, Padding: upTo(32),
		Owner:     model.MemberID(upTo(1) * upTo(40)),
		Freeleech: upTo(1) == 0, Neutral: upTo(1) == 0, Deleted: upTo(1) == 0, Status: Status(upTo(2)), Privacy: Privacy(random.IntN(3)),
	}
}

func TestTheTorrentTableAgreesWithASlice(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var table torrentTable
	var want Torrents
	for command := range 40 {
		before, pieces := codec.Encode(&want), codec.LazySnapshot(&table)
		table.setWriting(true)
		for range 200 {
			if row := random.IntN(2*len(want) + 1); row < len(want) {
				want[row] = randomTorrent(random, want[row].InfoHash)
				*table.at(uint32(row)) = want[row]
			} else {
				want = append(want, randomTorrent(random, model.InfoHash{byte(len(want)), byte(len(want) >> 8)}))
				table.add(want[len(want)-1])
			}
			if row := random.IntN(len(want)); table.get(uint32(row)) != want[row] {
				t.Fatalf("during command %d, row %d is %+v and not %+v", command, row, table.get(uint32(row)), want[row])
			}
		}
		table.setWriting(false)
		var frozen []byte
		for piece := range pieces {
			frozen = append(frozen, piece...)
		}
		var restored torrentTable
		if err := codec.Decode(codec.Encode(&table), &restored); err != nil || !bytes.Equal(frozen, before) {
			t.Fatalf("the snapshot from before command %d has changed, or the next gave %v", command, err)
		}
		for _, rows := range []*torrentTable{&table, &restored} {
			served := slices.DeleteFunc(slices.Clone(want), func(t Torrent) bool { return t.Deleted || t.Status != Approved || t.HasPieces() })
			if rows.withoutFiles != len(served) {
				t.Fatalf("after command %d, %d torrents lack files and %d are counted", command, len(served), rows.withoutFiles)
			}
			if unread := slices.DeleteFunc(slices.Clone(want), func(t Torrent) bool { return !t.flagIsUnread() }); rows.unreadFlags != len(unread) {
				t.Fatalf("after command %d, %d files are of unknown privacy and %d are counted", command, len(unread), rows.unreadFlags)
			}
			if !slices.Equal(list(&Page{Limit: PageRowsMax}, rows.rows, rows.get), want) {
				t.Fatalf("the rows differ after command %d", command)
			}
		}
	}
	if wide := table.wide.rows; wide == 0 || wide > len(want)*2/3 {
		t.Errorf("%d of %d rows are wide", wide, len(want))
	}
}

func TestAUsualTorrentTakes48Bytes(t *testing.T) {
	_, fits := pack(&Torrent{
		revision: 3_000_000, SiteID: 90_000_000, Size: 3 << 40, PieceLength: 128 << 20, AddedAtMs: 4_000_000_000_000, File: 30_000_000,
		Multipliers: Multipliers{PercentMax, PercentMax}, Padding: 3 << 30, Freeleech: true, Status: Postponed, Privacy: Public,
	})
	if _, emptyFits := pack(new(Torrent)); !fits || !emptyFits || unsafe.Sizeof(packedTorrent{}) != 48 {
		t.Errorf("a large one fits: %v; an empty one: %v; a row has %d bytes", fits, emptyFits, unsafe.Sizeof(packedTorrent{}))
	}
}

// Keys with the same 32 bits of hash come about once in a thousand lookups among 5 million torrents.
func TestRowsOfTellsCollidingKeysApart(t *testing.T) {
	seen := map[uint32]model.InfoHash{}
	var first, second model.InfoHash
	for i := 0; first == second; i++ {
		hash := model.InfoHash{byte(i), byte(i >> 8), byte(i >> 16)}
		if earlier, collides := seen[hashOf(hash[:])]; collides {
			first, second = earlier, hash
		}
		seen[hashOf(hash[:])] = hash
	}
	f, key := start(t), passkey(1)
	for _, hash := range []model.InfoHash{first, second} {
		if _, torrent := f.rowsOf(&key, &hash); torrent >= 0 {
			t.Fatalf("an unknown torrent has row %d", torrent)
		}
		f.must(Import(f.Twins, f.act(), &Rows{Torrents: []TorrentRow{{InfoHash: hash, Size: 100, PieceLength: 16}}}))
		if member, torrent := f.rowsOf(&key, &hash); member < 0 || torrent != f.torrents.rows-1 {
			t.Errorf("found member %d and torrent %d", member, torrent)
		}
	}
}

// BenchmarkAuthorize looks up random members and torrents of the largest site, and reports the torrents' memory.
func BenchmarkAuthorize(b *testing.B) {
	const members, torrents = 400_000, 5_000_000
	hashOfRow := func(i int) model.InfoHash { return model.InfoHash{byte(i), byte(i >> 8), byte(i >> 16)} }
	d, keys := New(model.DefaultPolicy(1_800_000, 1_800_000), nil), make([]model.Passkey, members)
	d.settings.MovingIn, d.settings.Loading = false, false
	for i := range keys {
		keys[i] = passkey(i + 1)
		d.setPasskey(model.MemberID(i+1), keys[i])
	}
	before := liveBytes()
	for i := range torrents {
		hash := hashOfRow(i)
		d.byHash.add(hashOf(hash[:]), d.torrents.add(Torrent{InfoHash: hash, Size: 1 << 30, PieceLength: 1 << 20, Multipliers: plain()}))
	}
	tableBytes, random, a := liveBytes()-before, rand.New(rand.NewPCG(1, 2)), new(model.Announce)
	for name, batch := range map[string]int{"alone": 1, "prefetched": 16} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			hashes, lookups := make([]model.InfoHash, batch), make([]Lookup, batch)
			for i := 0; b.Loop(); i++ {
				if i%batch == 0 {
					for j := range batch {
						hashes[j] = hashOfRow(random.IntN(torrents))
						lookups[j] = LookupOf(&keys[(i+j)*7919%members], &hashes[j])
					}
					if batch > 1 {
						d.Prefetch(lookups)
					}
				}
				a.InfoHash = hashes[i%batch]
				if _, err := d.Authorize(a, keys[i*7919%members]); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(tableBytes)/(1<<20), "MiB")
		})
	}
}

func liveBytes() uint64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc
}
