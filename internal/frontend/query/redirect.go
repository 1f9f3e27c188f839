package query

import (
	"bytes"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A redirect's Location is a relative reference without a '/', a ':' or a control character. So it
// can name no other host, scheme or folder, whatever the request said and however a proxy rewrote it.
//
// By RFC 3986 a bare query keeps the client's whole path, and that is the usual form. Some clients drop
// the path's last segment then. Those that are known to get it spelled out. For the others, ParseTarget
// also accepts a ticket whose path has lost that segment.

// redirectQueryMax keeps a Location, if every byte is escaped, within the 4 KiB that nginx has for a reply's headers.
const redirectQueryMax = 1200

// MayRedirect reports whether t is short enough for AppendLocation.
func (t *Target) MayRedirect() bool { return len(t.Query) <= redirectQueryMax }

// FollowsRedirects reports whether a client can follow such a Location. WebTorrent before version 2, and
// WebTorrent Desktop, send it unresolved as their request's target.
func FollowsRedirects(id *model.PeerID) bool {
	return string(id[:5]) != "-WW00" && string(id[:5]) != "-WW01" && string(id[:3]) != "-WD"
}

// AppendLocation appends where the client that sent t is to repeat it with a ticket.
func (t *Target) AppendLocation(dst []byte, peerID *model.PeerID, ticket *model.Receipt) []byte {
	spelled := DropsLastSegment(peerID) && t.lastSegment != nil
	if spelled {
		dst = append(dst, t.lastSegment...)
	}
	dst = appendEscaped(append(dst, '?'), t.Query)
	if !spelled && bytes.Equal(t.lastSegment, t.Passkey[:]) {
		dst = append(append(dst, "&passkey="...), t.Passkey[:]...)
	}
	return ticket.Append(append(dst, "&ticket="...))
}

// segmentDroppers are libtorrent, qBittorrent, Deluge and aria2, which were seen to, and BiglyBT and Vuze,
// since java.net.URL does.
var segmentDroppers = []string{"-LT", "-qB", "-DE", "A2-", "-BI", "-AZ"}

// DropsLastSegment reports whether a Location must spell that out for a client.
func DropsLastSegment(id *model.PeerID) bool { return slices.Contains(segmentDroppers, string(id[:3])) }

// appendEscaped appends a query that means the same, and holds only bytes that every client leaves alone.
func appendEscaped(dst, raw []byte) []byte {
	const hex = "0123456789ABCDEF"
	for _, b := range raw {
		letter := b | 0x20
		if b-'0' < 10 || letter-'a' < 26 || bytes.IndexByte([]byte("%&=+?-._~"), b) >= 0 {
			dst = append(dst, b)
		} else {
			dst = append(dst, '%', hex[b>>4], hex[b&0xf])
		}
	}
	return dst
}
