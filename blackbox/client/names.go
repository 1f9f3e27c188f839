package client

import (
	"encoding/hex"
	"fmt"
	"strconv"
)

// Members, torrents and peers are numbers in the record. Their names on the
// wire are made of letters and digits, but for the info hashes of files.

// Passkey is the member's passkey.
func Passkey(member int32) string { return fmt.Sprintf("blackbox%024d", member) }

// InfoHash is the torrent's 20 bytes. The number comes with a multiple of
// itself, so that torrents spread over the shards whichever bytes decide that.
func InfoHash(torrent int32) string {
	if torrent >= FirstFile {
		return fileHash(torrent)
	}
	mixed := uint64(torrent+1) * 0x9e3779b97f4a7c15
	return fmt.Sprintf("%06x%08x%06x", mixed>>40, torrent, mixed>>16&0xffffff)
}

// PeerID is the peer's 20 bytes.
func PeerID(peer int64) string { return fmt.Sprintf("-BB0001-%012x", peer) }

// Hex is a name as JSON carries it.
func Hex(name string) string { return hex.EncodeToString([]byte(name)) }

func torrentOf(hexHash string) (int32, error) {
	name, err := hex.DecodeString(hexHash)
	if err != nil || len(name) != 20 {
		return 0, fmt.Errorf("info hash %q is not 40 hex digits", hexHash)
	}
	if torrent, ok := filesByHash()[string(name)]; ok {
		return torrent, nil
	}
	torrent, err := strconv.ParseInt(string(name[6:14]), 16, 32)
	return int32(torrent), err
}
