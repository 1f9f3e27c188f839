// Package wire is a small BitTorrent peer: handshakes, with stream encryption
// and the Fast extension, and a downloader that takes each whole piece from one
// remote, so that a hash check blames or clears exactly one sender. It keeps no
// payload and learns no addresses from other peers.
package wire

import (
	"bytes"
	"crypto/sha1"
	"fmt"

	"github.com/lanternhold/lanternhold/internal/api/torrentfile"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// BlockBytes is the size of a request, which every client accepts.
const BlockBytes = 16 << 10

// pieceBytesMax is twice the largest piece that any client creates.
const pieceBytesMax = 512 << 20

// Torrent is what it takes to request a torrent's pieces and, if it comes from
// ParseInfo, to check them.
type Torrent struct {
	InfoHash    model.InfoHash
	Size        int64
	PieceLength int64
	hashes      []byte
}

// ParseInfo reads a bencoded info dictionary with version 1 piece hashes.
func ParseInfo(encoded []byte) (*Torrent, error) {
	info, err := torrentfile.ParseInfo(encoded)
	if err != nil {
		return nil, fmt.Errorf("the torrent %w", err)
	}
	if min(info.PieceLength, info.Size) > pieceBytesMax {
		return nil, fmt.Errorf("the torrent has pieces of more than %d bytes", pieceBytesMax)
	}
	return &Torrent{InfoHash: sha1.Sum(encoded), Size: info.Size, PieceLength: info.PieceLength, hashes: bytes.Clone(info.Pieces)}, nil
}

// Pieces returns how many pieces the torrent has.
func (t *Torrent) Pieces() uint { return uint((t.Size-1)/t.PieceLength + 1) }

// PieceBytes returns the size of one piece. Only the last can be short.
func (t *Torrent) PieceBytes(piece uint) int64 {
	return min(t.PieceLength, t.Size-int64(piece)*t.PieceLength)
}

func (t *Torrent) hash(piece uint) []byte { return t.hashes[piece*sha1.Size:][:sha1.Size] }
