package directory

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// NameByFile gives a torrent whose file is stored already the name in that file, unless it has one.
var NameByFile = fsm.Command(194, func(d *Directory, _ fsm.Stamp, name *Name) (codec.Empty, error) {
	d.nameByFile(name.InfoHash, name.Text)
	return codec.Empty{}, nil
}).Since(model.Level(model.NamesFromFiles))

// nameByFile keeps no second name beside the site's, which would take a large site 100 MB on each node.
func (s *state) nameByFile(hash model.InfoHash, name string) {
	if row, known := s.rowOfHash(hash); known && len(s.torrentNames.of(row)) == 0 && CheckText("name", name, 1, SiteNameBytesMax) == nil {
		s.torrentNames.set(row, name)
	}
}
