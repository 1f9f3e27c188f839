package directory

import (
	"bytes"
	"strconv"
	"strings"
	"unicode"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// SiteNameBytesMax limits the name that a site gives a member or a torrent.
const SiteNameBytesMax = 1024

// nameTable holds a name for each row of a table, with no pointer for the collector to follow.
type nameTable struct {
	text   []byte // only ever appended to or replaced, so a snapshot can share it
	spans  []nameSpan
	unused int // bytes of text that no span covers
}

type nameSpan struct{ start, length uint32 }

func (s *nameSpan) Code(c *codec.Coder) {
	codec.Uint(c, &s.start)
	codec.Uint(c, &s.length)
}

func (t *nameTable) Code(c *codec.Coder) {
	codec.ImmutableBytes(c, &t.text)
	codec.Bulk(c, &t.spans)
	codec.Int(c, &t.unused)
	for i := 0; c.Decoding() && i < len(t.spans); i++ {
		if uint64(t.spans[i].start)+uint64(t.spans[i].length) > uint64(len(t.text)) {
			c.Fail("name %d is past the end", i)
			return
		}
	}
}

func (t *nameTable) of(row uint32) []byte {
	if int(row) >= len(t.spans) {
		return nil
	}
	return t.text[t.spans[row].start:][:t.spans[row].length]
}

func (t *nameTable) set(row uint32, name string) {
	if string(t.of(row)) == name {
		return
	}
	t.spans = append(t.spans, make([]nameSpan, max(0, int(row)+1-len(t.spans)))...)
	t.unused += int(t.spans[row].length)
	t.spans[row], t.text = nameSpan{uint32(len(t.text)), uint32(len(name))}, append(t.text, name...)
	if t.unused > len(t.text)/2 {
		t.compact()
	}
}

// compact drops the names that were replaced.
func (t *nameTable) compact() {
	if t.unused == 0 {
		return
	}
	text := make([]byte, 0, len(t.text)-t.unused)
	for row := range t.spans {
		name := t.of(uint32(row))
		t.spans[row].start, text = uint32(len(text)), append(text, name...)
	}
	t.text, t.unused = text, 0
}

// Name is what a site calls a member or, if Member is zero, a torrent.
type Name struct {
	Member   model.MemberID
	InfoHash model.InfoHash
	Text     string
}

// Code implements codec.Value.
func (n *Name) Code(c *codec.Coder) {
	n.Member.Code(c)
	if n.Member == 0 {
		n.InfoHash.Code(c)
	}
	codec.String(c, &n.Text)
}

// Names is a list of names.
type Names = codec.List[Name, *Name]

// SetNames names members and torrents. It passes over unknown and erased ones.
var SetNames = fsm.Command(31, func(d *Directory, _ fsm.Stamp, names *Names) (codec.Empty, error) {
	err := checkNames(*names)
	if err == nil {
		d.setNames(*names)
	}
	return codec.Empty{}, err
}).Since(model.Level2)

func checkNames(names Names) error {
	for _, name := range names {
		if err := CheckText("name", name.Text, 0, SiteNameBytesMax); err != nil {
			return err
		}
	}
	return nil
}

func (s *state) setNames(names Names) {
	for _, name := range names {
		if row, known := s.rowOfID(name.Member); known && !s.members.at(row).Erased {
			s.memberNames.set(row, name.Text)
		} else if row, known := s.rowOfHash(name.InfoHash); known && name.Member == 0 {
			s.torrentNames.set(row, name.Text)
		}
	}
}

// MemberName returns a member's name from the local copy, or nothing.
func (d *Directory) MemberName(id model.MemberID) string {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if row, known := d.rowOfID(id); known {
		return string(d.memberNames.of(row))
	}
	return ""
}

// TorrentName returns a torrent's name from the local copy, or nothing.
func (d *Directory) TorrentName(hash model.InfoHash) string {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if row, known := d.rowOfHash(hash); known {
		return string(d.torrentNames.of(row))
	}
	return ""
}

const (
	// searchRowsMax is how many rows a search reads under the lock, which a change and
	// so every announce would wait for.
	searchRowsMax = 4096
	// hashDigitsMin is the shortest start of an info hash that a search looks for.
	hashDigitsMin = 6
)

// Search finds, in the local copy, up to limit members and as many torrents: by a part of
// the name in any case and with any separators, by the member's or the site's id, or by the start of the info hash.
// Exact matches come first.
func (d *Directory) Search(text string, limit int) (members []model.MemberID, torrents []model.InfoHash) {
	text = strings.ToLower(text)
	id, _ := strconv.ParseUint(strings.TrimPrefix(text, "#"), 10, 64) // zero is nobody's
	words, buffer := appendWords(nil, []byte(text)), []byte(nil)
	named := func(name []byte) (exact, partly bool) {
		name = bytes.ToLower(name)
		buffer = appendWords(buffer[:0], name)
		return string(name) == text, bytes.Contains(name, []byte(text)) || len(words) > 0 && bytes.Contains(buffer, words)
	}
	members = searchRows(d, limit, &d.members.rows, func(row uint32) (_ model.MemberID, exact, partly bool) {
		m := d.members.peek(row)
		exact, partly = named(d.memberNames.of(row))
		return m.ID, exact || uint64(m.ID) == id, partly
	})
	torrents = searchRows(d, limit, &d.torrents.rows, func(row uint32) (_ model.InfoHash, exact, partly bool) {
		t := d.torrents.get(row)
		exact, partly = named(d.torrentNames.of(row))
		hashed := len(text) >= hashDigitsMin && strings.HasPrefix(t.InfoHash.String(), text)
		return t.InfoHash, exact || hashed || id != 0 && t.SiteID == id, partly
	})
	return members, torrents
}

// appendWords appends the words of a name with one space between them. Names of releases have dots, dashes or underscores there.
func appendWords(dst, name []byte) []byte {
	for word := range bytes.FieldsFuncSeq(name, func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune("._-", r) }) {
		dst = append(append(dst, word...), ' ')
	}
	return bytes.TrimSuffix(dst, []byte(" "))
}

func searchRows[Key any](d *Directory, limit int, rows *int, match func(row uint32) (key Key, exact, partly bool)) []Key {
	var exacts, partials []Key
	for row, more := 0, true; more; {
		d.mu.RLock()
		for end := min(*rows, row+searchRowsMax); row < end; row++ {
			switch key, exact, partly := match(uint32(row)); {
			case exact && len(exacts) < limit:
				exacts = append(exacts, key)
			case partly && len(partials) < limit:
				partials = append(partials, key)
			}
		}
		more = row < *rows
		d.mu.RUnlock()
	}
	found := append(exacts, partials...) //nolint:gocritic // exacts is not used again
	return found[:min(len(found), limit)]
}
