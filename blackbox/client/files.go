package client

import (
	"crypto/sha1"
	"fmt"
	"strings"
	"sync"
)

// Only a torrent that was registered by its file is audited. The FilesMax torrents
// from number FirstFile have one, and so their info hashes are real.
const (
	FirstFile = 1 << 30
	FilesMax  = 2048
	// FileBytes is the size of each.
	FileBytes = 64 << 20
)

func info(torrent int32) string {
	const pieceBytes = 1 << 20
	const pieces = FileBytes / pieceBytes
	return fmt.Sprintf("d6:lengthi%de4:name10:%010d12:piece lengthi%de6:pieces%d:%s7:privatei1ee",
		FileBytes, torrent, pieceBytes, pieces*sha1.Size, strings.Repeat("p", pieces*sha1.Size))
}

// File is the private torrent file of a torrent that has one.
func File(torrent int32) []byte { return []byte("d4:info" + info(torrent) + "e") }

func fileHash(torrent int32) string {
	hash := sha1.Sum([]byte(info(torrent)))
	return string(hash[:])
}

var filesByHash = sync.OnceValue(func() map[string]int32 {
	torrents := map[string]int32{}
	for torrent := int32(FirstFile); torrent < FirstFile+FilesMax; torrent++ {
		torrents[fileHash(torrent)] = torrent
	}
	return torrents
})
