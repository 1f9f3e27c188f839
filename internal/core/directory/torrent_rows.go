package directory

import (
	"math/bits"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A node serves nothing until it has its torrents, and every node has all of them. So a restore takes the usual row
// from its bytes to its packed form at once, and leaves any other, and every error, to Torrent.Code.
// TestUsualRowsDecodeAsAnyOther compares the two.

// The flags of a row's three sets, as Torrent.Code writes them.
const (
	rowFreeleech, rowPadded, rowRevised, rowOwned = 1, 2, 4, 8
	rowNeutral                                    = 1
	rowDeleted, rowPrivate, rowPublic             = 1, 2, 4
)

func (t *torrentTable) decode(c *codec.Coder) {
	for rows := codec.Len(c, 0); rows > 0 && c.Err() == nil; rows-- {
		if !t.addUsual(c) {
			var row Torrent
			row.Code(c)
			t.add(row)
		}
		c.Advance()
	}
}

// addUsual decodes the next row if that is at hand, is approved and fits a packedTorrent.
func (t *torrentTable) addUsual(c *codec.Coder) bool {
	const hashBytes = len(model.InfoHash{})
	src := c.AtHand()
	if len(src) < hashBytes {
		return false
	}
	var first [8]uint64
	rest := codec.Varints(src[hashBytes:], first[:])
	siteID, size, pieceLength, addedAtMs, file, up, down, flags := first[0], first[1], first[2], first[3], first[4], first[5], first[6], first[7]
	var later [5]uint64
	if rest = codec.Varints(rest, later[:2+bits.OnesCount64(flags&(rowPadded|rowRevised|rowOwned))]); rest == nil {
		return false
	}
	next := 0
	takeIf := func(flag uint64) (value uint64) {
		if flags&flag != 0 {
			value, next = later[next], next+1
		}
		return value
	}
	padding, revision, owner := takeIf(rowPadded), takeIf(rowRevised), takeIf(rowOwned)
	neutral, last := later[next], later[next+1]

	negative := (size | pieceLength | addedAtMs | padding) & 1
	size, pieceLength, addedAtMs, padding = size>>1, pieceLength>>1, addedAtMs>>1, padding>>1
	unknown := flags&^(rowFreeleech|rowPadded|rowRevised|rowOwned) | neutral&^rowNeutral | last&^(rowDeleted|rowPrivate|rowPublic)
	tooWide := size>>sizeBits | revision>>revisionBits | addedAtMs>>timeBits | (up|down)>>percentBits | siteID>>siteIDBits | file>>fileBits |
		padding>>32 | pieceLength>>(isWide-1) | pieceLength&(pieceLength-1)
	if negative|unknown|tooWide != 0 || last&(rowPrivate|rowPublic) == rowPrivate|rowPublic {
		return false
	}
	row := Torrent{
		InfoHash: model.InfoHash(src), revision: model.PriceRevision(revision), SiteID: siteID, Size: int64(size), PieceLength: int64(pieceLength),
		AddedAtMs: int64(addedAtMs), File: file, Multipliers: Multipliers{uint16(up), uint16(down)}, Padding: int64(padding),
		Freeleech: flags&rowFreeleech != 0, Neutral: neutral != 0, Deleted: last&rowDeleted != 0, Privacy: Privacy(last / rowPrivate),
	}
	t.count(&row, 1)
	t.owners.set(uint32(t.rows), model.MemberID(owner))
	t.table.grow().set(&row)
	codec.Take(c, len(src)-len(rest))
	return true
}
