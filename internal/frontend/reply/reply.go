// Package reply writes the bencoded bodies that the announce port sends. Keys
// are written in sorted order, as BEP 3 demands.
package reply

import (
	"net/netip"
	"slices"
	"strconv"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	peer4Bytes  = 6
	peer6Bytes  = 18
	peerIDBytes = len(model.PeerID{})

	// minIntervalSecMax caps "min interval". After a failure rTorrent waits that long if it
	// is over 300 s, and it assumes 600 s if the key is absent. A lower one would only add
	// load, since aria2 announces at this period.
	minIntervalSecMax = 300
)

// Announce appends an acknowledgement, with a BEP 23 and BEP 7 compact peer list
// or a list of dictionaries.
func Announce(dst []byte, r *model.AnnounceReply, compact bool) []byte {
	dst = appendInt(append(dst, "d8:complete"...), r.Seeders)
	dst = appendInt(append(dst, "10:downloaded"...), r.Snatches)
	dst = appendInt(append(dst, "10:incomplete"...), r.Leechers)
	dst = appendInt(append(dst, "8:interval"...), r.IntervalSec)
	dst = appendInt(append(dst, "12:min interval"...), min(r.IntervalSec, minIntervalSecMax))
	dst = append(dst, "5:peers"...)
	if !compact {
		var ids []byte
		dst, ids = appendPeers(append(dst, 'l'), r.Peers4, peer4Bytes, r.PeerIDs)
		dst, _ = appendPeers(dst, r.Peers6, peer6Bytes, ids)
		dst = append(dst, 'e')
	} else if dst = appendString(dst, r.Peers4); len(r.Peers6) > 0 {
		dst = appendString(append(dst, "6:peers6"...), r.Peers6)
	}
	var text [max(model.ReceiptTextMax, model.TrackerIDTextMax)]byte
	if !r.Receipt.Empty() {
		dst = appendString(append(dst, "10:tracker id"...), r.Receipt.Append(text[:0]))
	} else if r.TrackerID.Chain != 0 {
		dst = appendString(append(dst, "10:tracker id"...), r.TrackerID.Append(text[:0]))
	}
	return append(dst, 'e')
}

// AddWarning adds a message to the acknowledgement that ends dst.
func AddWarning(dst []byte, message string) []byte {
	return append(appendString(append(dst[:len(dst)-1], "15:warning message"...), harmless(message)), 'e')
}

// appendPeers writes one dictionary for each compact peer, and returns the ids
// that it did not use.
func appendPeers(dst, peers []byte, size int, ids []byte) (out, idsLeft []byte) {
	for ; len(peers) >= size; peers = peers[size:] {
		var text [len("ffff:")*8 + 1]byte
		addr, _ := netip.AddrFromSlice(peers[:size-2])
		dst = appendString(append(dst, "d2:ip"...), addr.AppendTo(text[:0]))
		if len(ids) >= peerIDBytes {
			dst = appendString(append(dst, "7:peer id"...), ids[:peerIDBytes])
			ids = ids[peerIDBytes:]
		}
		dst = appendInt(append(dst, "4:port"...), int64(peers[size-2])<<8|int64(peers[size-1]))
		dst = append(dst, 'e')
	}
	return dst, ids
}

// File is one torrent in a scrape.
type File struct {
	InfoHash model.InfoHash
	model.Counts
}

// Scrape appends a BEP 48 reply with BEP 21's downloaders. It sorts files, and
// lists a repeated one once.
func Scrape(dst []byte, files []File) []byte {
	slices.SortFunc(files, func(a, b File) int { return a.InfoHash.Compare(b.InfoHash) })
	dst = append(dst, "d5:filesd"...)
	for _, file := range slices.CompactFunc(files, func(a, b File) bool { return a.InfoHash == b.InfoHash }) {
		dst = appendString(dst, file.InfoHash[:])
		dst = appendInt(append(dst, "d8:complete"...), file.Seeders)
		dst = appendInt(append(dst, "10:downloaded"...), file.Snatches)
		dst = appendInt(append(dst, "11:downloaders"...), file.Leechers-file.PartialSeeds)
		dst = appendInt(append(dst, "10:incomplete"...), file.Leechers)
		dst = append(dst, 'e')
	}
	return append(dst, "ee"...)
}

// NoScrape appends a reply that is no failure, and says nothing of any torrent. An empty files would call them all unregistered.
func NoScrape(dst []byte, reason string) []byte {
	return append(appendString(append(dst, "d15:warning message"...), reason), 'e')
}

// Failure appends a final refusal.
func Failure(dst []byte, reason string) []byte {
	return append(appendString(append(dst, "d14:failure reason"...), harmless(reason)), 'e')
}

// FailureFor appends a refusal that may soon stop being true. Without the interval
// libtorrent would stay silent for 30 minutes.
func FailureFor(dst []byte, reason string, intervalSec int64) []byte {
	return failureFor(dst, harmless(reason), intervalSec)
}

// Unregistered is FailureFor for a torrent that the site does not have. Its reason is sent as it is, so
// that members' tools may clean up.
func Unregistered(dst []byte, reason string, intervalSec int64) []byte {
	return failureFor(dst, reason, intervalSec)
}

func failureFor(dst []byte, reason string, intervalSec int64) []byte {
	dst = appendString(append(dst, "d14:failure reason"...), reason)
	return append(appendInt(append(dst, "8:interval"...), intervalSec), 'e')
}

// TryAgain appends the body of a 503. libtorrent and Transmission do not read it, and back
// off by their own rules. It is for clients that do. BEP 31 counts "retry in" in minutes.
// The reason must be a constant, which a test checks, since an overloaded node has no time to.
func TryAgain(dst []byte, reason string, intervalSec int64) []byte {
	dst = failureFor(dst, reason, intervalSec)
	return append(dst[:len(dst)-1], "8:retry ini1ee"...)
}

func appendInt(dst []byte, n int64) []byte {
	return append(strconv.AppendInt(append(dst, 'i'), n, 10), 'e')
}

func appendString[T string | []byte](dst []byte, s T) []byte {
	return append(append(strconv.AppendInt(dst, int64(len(s)), 10), ':'), s...)
}
