package directory

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	filePrefix = 'f'
	// filePartBytes is the unit in which files are stored and read, since one large reply
	// would hold up a link as one large command does.
	filePartBytes = 256 << 10
)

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
	// Missing, from level 3, says that the torrent had this file, and that the backup from which the cluster was restored lacked it.
	Missing bool
	// Padding, from level 5, is the part of Size that pad files take.
	Padding int64
	// Name, from level 6, is the one in the file.
	Name string
}

// Code implements codec.Value.
func (f *File) Code(c *codec.Coder) {
	f.InfoHash.Code(c)
	f.V2Hash.Code(c)
	codec.Int(c, &f.Size)
	codec.Int(c, &f.PieceLength)
	codec.Borrowed(c, &f.Info)
	later := f.Padding != 0 || f.Name != ""
	if codec.Tail(c, f.KeepDeleted || f.Privacy != PrivacyUnknown || f.Missing || later) {
		codeFlagAndPrivacy(c, &f.KeepDeleted, &f.Privacy)
	}
	if codec.Tail(c, f.Missing || later) {
		codec.Bool(c, &f.Missing)
	}
	if codec.Tail(c, later) {
		codec.Int(c, &f.Padding)
	}
	if codec.Tail(c, f.Name != "") {
		codec.String(c, &f.Name)
	}
}

// ErrDeleted refuses a file with KeepDeleted.
var ErrDeleted = fsm.Refuse(fsm.Conflict, "the torrent was deleted")

// PutFile registers a torrent from its file. The info dictionary goes to the
// archive, since all of them together would not fit in memory.
var PutFile = action(6, func(d *Directory, at fsm.Stamp, f *File) error {
	if err := checkShape(f.Size, f.PieceLength); err != nil {
		return err
	}
	level2 := d.policy.Follows(model.FilesInParts)
	if level2 && f.KeepDeleted && d.deleted(f.InfoHash) {
		return ErrDeleted
	}
	torrent := d.register(at, f.InfoHash)
	if level2 {
		torrent.Privacy = cmp.Or(f.Privacy, torrent.Privacy)
	}
	if d.policy.Follows(model.KnownPadding) {
		torrent.Padding = max(0, min(f.Padding, f.Size))
	}
	if d.policy.Follows(model.NamesFromFiles) {
		d.nameByFile(f.InfoHash, f.Name)
	}
	if f.V2Hash != (model.InfoHash{}) {
		d.pair(Hybrid{f.InfoHash, f.V2Hash})
	}
	if !torrent.HasPieces() || f.Missing {
		d.files++
		torrent.File, torrent.Size, torrent.PieceLength = d.files, f.Size, f.PieceLength
		d.storeFile(d.files, f.Info)
	}
	return nil
})

func (d *Directory) storeFile(number uint64, info []byte) {
	if !d.policy.Follows(model.FilesInParts) {
		d.archive.Put(fsm.Key(filePrefix, number), info)
		return
	}
	// The last part is a short one, if need be empty.
	for offset := 0; offset <= len(info); offset += filePartBytes {
		d.archive.Put(fsm.Key(filePrefix, number, uint64(offset)), info[offset:min(offset+filePartBytes, len(info))])
	}
}

// ReadFile returns a torrent's info dictionary.
func ReadFile(caller fsm.Caller, hash model.InfoHash) ([]byte, error) {
	var info []byte
	for {
		part, err := getFilePart.Call(caller, fsm.Directory, &filePart{InfoHash: hash, Offset: uint64(len(info))})
		info = append(info, part.Bytes...)
		if err != nil || len(part.Bytes) < filePartBytes {
			return info, err
		}
	}
}

// FileIsMissing reports whether the archive lacks the file of a torrent that has pieces.
func FileIsMissing(caller fsm.Caller, hash model.InfoHash) (bool, error) {
	_, err := getFilePart.Call(caller, fsm.Directory, &filePart{InfoHash: hash})
	if refusal, refused := errors.AsType[*fsm.Refusal](err); refused && refusal.Kind == fsm.NotFound {
		return true, nil
	}
	return false, err
}

type filePart struct {
	InfoHash model.InfoHash
	Offset   uint64
	Bytes    []byte
}

func (p *filePart) Code(c *codec.Coder) {
	p.InfoHash.Code(c)
	codec.Uint(c, &p.Offset)
	codec.Borrowed(c, &p.Bytes)
}

var getFilePart = fsm.Query(120, func(d *Directory, r *filePart) (part filePart, err error) {
	part.Bytes, err = d.readFile(r.InfoHash, r.Offset)
	return part, err
})

// readFile returns the part that starts at an offset.
func (d *Directory) readFile(hash model.InfoHash, offset uint64) (info []byte, _ error) {
	torrent, err := d.torrent(hash)
	if err != nil {
		return nil, err
	}
	found := false
	whole := fsm.Key(filePrefix, torrent.File) // as level 1 stores it
	err = d.archive.Scan(whole, fsm.KeyAfter(whole), func(_, value []byte) bool {
		value = value[min(offset, uint64(len(value))):]
		info, found = bytes.Clone(value[:min(filePartBytes, len(value))]), true
		return false
	})
	if err != nil || found {
		return info, err
	}
	err = d.archive.Scan(fsm.Key(filePrefix, torrent.File, offset), fsm.Key(filePrefix, torrent.File+1), func(_, part []byte) bool {
		info, found = append(info, part...), true
		return len(info) < filePartBytes
	})
	if err == nil && !found {
		err = fsm.Refuse(fsm.NotFound, "the file of torrent %s has not been uploaded", hash)
	}
	return info, err
}
