package directory

import (
	"bytes"
	"cmp"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/machine"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const filePrefix = 'f'

// File is a torrent's bencoded info dictionary and what the sender read from it.
type File struct {
	InfoHash model.InfoHash
	// V2Hash is the second hash that clients announce for a hybrid torrent (BEP 52), or zero.
	V2Hash      model.InfoHash
	Size        int64
	PieceLength int64
	Info        []byte

	// The rest must be zero below level 2.
	Privacy Privacy
	// KeepDeleted refuses the file of a deleted torrent, which would otherwise be registered again.
	KeepDeleted bool
}

// Code implements codec.Value.
func (f *File) Code(c *codec.Coder) {
	f.InfoHash.Code(c)
	f.V2Hash.Code(c)
	codec.Int(c, &f.Size)
	codec.Int(c, &f.PieceLength)
	codec.Borrowed(c, &f.Info)
	if codec.Tail(c, f.KeepDeleted || f.Privacy != PrivacyUnknown) {
		codeFlagAndPrivacy(c, &f.KeepDeleted, &f.Privacy)
	}
}

// ErrDeleted refuses a file with KeepDeleted.
var ErrDeleted = machine.Refuse(machine.Conflict, "the torrent was deleted")

// PutFile registers a torrent from its file. The info dictionary goes to the
// archive, since all of them together would not fit in memory.
var PutFile = action(6, func(d *Directory, at machine.Stamp, f *File) error {
	if err := checkShape(f.Size, f.PieceLength); err != nil {
		return err
	}
	level2 := d.policy.Has(model.Level2)
	if level2 && f.KeepDeleted && d.deleted(f.InfoHash) {
		return ErrDeleted
	}
	torrent := d.register(at, f.InfoHash)
	if level2 {
		torrent.Privacy = cmp.Or(f.Privacy, torrent.Privacy)
	}
	if f.V2Hash != (model.InfoHash{}) {
		d.hybrids[f.V2Hash] = f.InfoHash
	}
	if !torrent.HasPieces() {
		d.files++
		torrent.File, torrent.Size, torrent.PieceLength = d.files, f.Size, f.PieceLength
		d.archive.Put(machine.Key(filePrefix, d.files), f.Info)
	}
	return nil
})

// GetFile returns a torrent's info dictionary.
var GetFile = machine.Query(6, func(d *Directory, hash *model.InfoHash) (File, error) {
	torrent, err := d.torrent(*hash)
	if err != nil {
		return File{}, err
	}
	file := File{InfoHash: *hash, Size: torrent.Size, PieceLength: torrent.PieceLength}
	err = d.archive.Scan(machine.Key(filePrefix, torrent.File), machine.Key(filePrefix, torrent.File+1), func(_, info []byte) bool {
		file.Info = bytes.Clone(info)
		return false
	})
	if err == nil && file.Info == nil {
		err = machine.Refuse(machine.NotFound, "the file of torrent %s has not been uploaded", *hash)
	}
	return file, err
})
