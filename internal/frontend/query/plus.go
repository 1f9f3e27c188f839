package query

import (
	"bytes"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A raw '+' has two readings. Most clients mean that byte, and those that use a library's
// form encoding mean a space. Only the torrents that exist can tell which.

// ResolveAnnounce reads a query that Announce has accepted once more, with spaces, if
// only that reading names a known torrent.
func ResolveAnnounce(raw []byte, a *model.Announce, known func(model.InfoHash) bool) {
	if bytes.IndexByte(a.InfoHash[:], '+') < 0 || known(a.InfoHash) {
		return
	}
	var spaced model.Announce
	_, err := Announce(withSpaces(raw), a.Addr.Addr(), &spaced)
	if err == nil && known(spaced.InfoHash) {
		a.InfoHash, a.PeerID, a.Key = spaced.InfoHash, spaced.PeerID, spaced.Key
	}
}

// ResolveScrape does the same for each of the hashes that Scrape returned.
func ResolveScrape(raw []byte, hashes []model.InfoHash, known func(model.InfoHash) bool) {
	if bytes.IndexByte(raw, '+') < 0 {
		return
	}
	spaced, _ := Scrape(withSpaces(raw)) // it has as many hashes, or none
	for i, hash := range spaced {
		if !known(hashes[i]) && known(hash) {
			hashes[i] = hash
		}
	}
}

func withSpaces(raw []byte) []byte { return bytes.ReplaceAll(raw, []byte("+"), []byte("%20")) }
