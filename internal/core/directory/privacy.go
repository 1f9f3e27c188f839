package directory

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Privacy says whether a torrent's file has the private flag of BEP 27. Without the
// flag, clients also find peers by DHT and peer exchange, which the tracker does not see.
type Privacy uint8

// The values of Privacy.
const (
	PrivacyUnknown Privacy = iota
	Private
	Public
)

// codeFlagAndPrivacy codes both in one byte. While the privacy is unknown that
// byte is the flag's alone, as in the formats of level 1.
func codeFlagAndPrivacy(c *codec.Coder, flag *bool, privacy *Privacy) {
	private, public := *privacy == Private, *privacy == Public
	codec.Flags(c, flag, &private, &public)
	switch {
	case c.Decoding() && private:
		*privacy = Private
	case c.Decoding() && public:
		*privacy = Public
	}
}

// IsPrivate reports whether the torrent's file is known to have the private flag.
func (t *Torrent) IsPrivate() bool { return t.Privacy == Private }

func (t *Torrent) flagIsUnread() bool { return t.HasPieces() && t.Privacy == PrivacyUnknown }

// FilesOfUnknownPrivacy returns up to limit torrents of the local copy whose files were
// stored below level 2, and have not been read since.
func (d *Directory) FilesOfUnknownPrivacy(limit int) (hashes []model.InfoHash) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	limit = min(limit, d.torrents.unreadFlags) // A search of every row would hold up a command, and all announces behind that.
	for i := 0; i < d.torrents.rows && len(hashes) < limit; i++ {
		if t := d.torrents.get(uint32(i)); t.flagIsUnread() {
			hashes = append(hashes, t.InfoHash)
		}
	}
	return hashes
}

// FilePrivacy is what was read from one stored file.
type FilePrivacy struct {
	InfoHash model.InfoHash
	Privacy  Privacy
}

// Code implements codec.Value.
func (f *FilePrivacy) Code(c *codec.Coder) {
	f.InfoHash.Code(c)
	codec.Uint(c, &f.Privacy)
}

// FilePrivacies is a list of them.
type FilePrivacies = codec.List[FilePrivacy, *FilePrivacy]

// SetPrivacy records the privacy of stored files. The flag is part of what the info
// hash covers, so a late or repeated command is still right.
var SetPrivacy = fsm.Command(120, func(d *Directory, _ fsm.Stamp, files *FilePrivacies) (codec.Empty, error) {
	for _, file := range *files {
		torrent, err := d.torrent(file.InfoHash)
		if err == nil && torrent.HasPieces() && file.Privacy <= Public {
			torrent.Privacy = file.Privacy
		}
	}
	return codec.Empty{}, nil
}).Since(model.Level2)
