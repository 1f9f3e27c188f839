package directory

import (
	"math/bits"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// torrentTable holds every Torrent in 48 bytes, where the struct takes 96. One with a value that
// does not fit, such as a piece length that is no power of two, takes both. None of this reaches a snapshot.
type torrentTable struct {
	table[packedTorrent]
	wide   table[Torrent]
	owners owners
	// opened has the rows that the command under way has reached with at, and written has their order.
	opened  map[uint32]*Torrent
	written []uint32
	// withoutFiles counts the stored rows that are served and have no pieces.
	withoutFiles int
	// unreadFlags counts those that FilesOfUnknownPrivacy returns.
	unreadFlags int
	// skim, if set, is given each row that is decoded, and the table stays empty.
	skim func(*Torrent)
}

// packedTorrent has its fields' bits from the lowest up. Sizes reach 4 TiB, and times the year 2109.
type packedTorrent struct {
	hash    model.InfoHash
	padding uint32 // or the row in wide
	size    uint64 // and the revision
	added   uint64 // and the two multipliers
	ids     uint64 // 5 bits of the piece length, SiteID, File, 2 bits each of Status and Privacy, and 3 flags
}

const sizeBits, revisionBits, timeBits, percentBits, siteIDBits, fileBits = 42, 22, 42, 11, 27, 25

// isWide stands in the place of the piece length's bits.
const isWide = 31

// bitField takes the lowest bits of values, or gives them back in the same order.
type bitField struct {
	word uint64
	used int
}

func (f bitField) with(value uint64, width int) bitField {
	return bitField{f.word | value&(1<<width-1)<<f.used, f.used + width}
}

func (f *bitField) take(width int) (value uint64) {
	value, f.word = f.word&(1<<width-1), f.word>>width
	return value
}

func bit(flag bool) uint64 {
	if flag {
		return 1
	}
	return 0
}

// pack reports whether unpack gives the same torrent back, so a field that it does not know is kept too.
func pack(t *Torrent) (p packedTorrent, fits bool) {
	p.set(t)
	return p, p.unpack() == *t
}

// set drops whatever does not fit.
func (p *packedTorrent) set(t *Torrent) {
	var size, added, ids bitField
	size = size.with(uint64(t.Size), sizeBits).with(uint64(t.revision), revisionBits)
	added = added.with(uint64(t.AddedAtMs), timeBits).with(uint64(t.UpPercent), percentBits).with(uint64(t.DownPercent), percentBits)
	ids = ids.with(uint64(min(bits.Len64(uint64(t.PieceLength)), isWide-1)), 5).with(t.SiteID, siteIDBits).with(t.File, fileBits)
	ids = ids.with(uint64(t.Status), 2).with(uint64(t.Privacy), 2).with(bit(t.Freeleech)|bit(t.Neutral)<<1|bit(t.Deleted)<<2, 3)
	p.hash, p.padding, p.size, p.added, p.ids = t.InfoHash, uint32(t.Padding), size.word, added.word, ids.word
}

func (p *packedTorrent) unpack() Torrent {
	size, added, ids := bitField{word: p.size}, bitField{word: p.added}, bitField{word: p.ids}
	return Torrent{
		InfoHash: p.hash, Padding: int64(p.padding),
		Size: int64(size.take(sizeBits)), revision: model.PriceRevision(size.take(revisionBits)),
		AddedAtMs: int64(added.take(timeBits)), Multipliers: Multipliers{uint16(added.take(percentBits)), uint16(added.take(percentBits))},
		PieceLength: int64(1) << ids.take(5) >> 1, SiteID: ids.take(siteIDBits), File: ids.take(fileBits),
		Status: Status(ids.take(2)), Privacy: Privacy(ids.take(2)),
		Freeleech: ids.take(1) != 0, Neutral: ids.take(1) != 0, Deleted: ids.take(1) != 0,
	}
}

func (p *packedTorrent) isWide() bool { return p.ids%(isWide+1) == isWide }

// get returns a copy of a row.
func (t *torrentTable) get(row uint32) Torrent {
	if len(t.opened) > 0 && t.opened[row] != nil {
		return *t.opened[row]
	}
	p := t.peek(row)
	if p.isWide() {
		return *t.wide.peek(p.padding)
	}
	torrent := p.unpack()
	torrent.Owner = t.owners.of(row)
	return torrent
}

// at returns a row. A command's changes to it are stored when the command ends. At other times it is a copy.
func (t *torrentTable) at(row uint32) *Torrent {
	torrent := t.opened[row]
	if torrent != nil {
		return torrent
	}
	if torrent = new(t.get(row)); t.writing {
		put(&t.opened, row, torrent)
		t.written = append(t.written, row)
	}
	return torrent
}

func (t *torrentTable) add(torrent Torrent) uint32 {
	t.count(&torrent, 1)
	return t.table.add(t.packed(uint32(t.rows), torrent))
}

// count adds a row to the counts so many times.
func (t *torrentTable) count(torrent *Torrent, times int) {
	t.withoutFiles += times * torrent.lacksFile()
	t.unreadFlags += times * int(bit(torrent.flagIsUnread()))
}

// packed takes a new row of wide if it has to.
func (t *torrentTable) packed(row uint32, torrent Torrent) packedTorrent {
	unowned := torrent
	unowned.Owner = 0
	if p, fits := pack(&unowned); fits {
		t.owners.set(row, torrent.Owner)
		return p
	}
	return packedTorrent{hash: torrent.InfoHash, padding: t.wide.add(torrent), ids: isWide}
}

// setWriting stores the opened rows when a command ends. A wide one stays so.
func (t *torrentTable) setWriting(writing bool) {
	opened := t.opened
	t.opened = nil
	for _, row := range t.written {
		torrent, before := opened[row], t.get(row)
		t.count(&before, -1)
		t.count(torrent, 1)
		switch p := t.peek(row); {
		case *torrent == before:
		case p.isWide():
			*t.wide.at(p.padding) = *torrent
		default:
			*t.table.at(row) = t.packed(row, *torrent)
		}
	}
	t.written, t.writing, t.wide.writing, t.owners.writing = nil, writing, writing, writing
}

// Code gives the bytes of codec.Slice. Like Apply, it overlaps only with readers.
func (t *torrentTable) Code(c *codec.Coder) {
	if c.Decoding() {
		if *t = (torrentTable{skim: t.skim}); t.skim != nil {
			decodeRows(c, t.skim)
		} else {
			t.decode(c)
		}
		return
	}
	frozen := torrentTable{table: t.freeze(), wide: t.wide.freeze(), owners: owners{t.owners.freeze()}}
	codec.Indexed(c, t.rows, func(c *codec.Coder, row int) {
		torrent := frozen.get(uint32(row))
		torrent.Code(c)
	})
}
