// Package query reads the targets of announce and scrape requests. It is pure,
// and a well-formed announce is parsed without allocating.
//
// It does not use net/url, which turns a raw '+' into a space. Clients leave
// that byte unescaped inside binary hashes.
package query

import (
	"bytes"
	"math"
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// NumWantDefault is the number of peers in a reply when the client names none.
const NumWantDefault = 50

// ScrapeHashesMax is the most torrents that one scrape may ask about.
const ScrapeHashesMax = 100

// FieldError says which parameter is unusable. It never quotes the input.
type FieldError struct {
	Field   string
	Problem string
}

func (e *FieldError) Error() string { return e.Field + ": " + e.Problem }

type field uint8

// Two different values for a field before fieldKey would make the count
// ambiguous, so they are refused. For the others the last value wins.
const (
	fieldInfoHash field = iota
	fieldPeerID
	fieldPort
	fieldUploaded
	fieldDownloaded
	fieldLeft
	fieldEvent
	fieldSeq
	fieldKey
	fieldCorrupt
	fieldNumWant
	fieldCompact
	fieldNoPeerID
	fieldCryptoPort
	fieldTrackerID
	fieldTicket
	fieldPasskey
	fieldTorrentPass
	fieldCount
)

var fieldNames = [fieldCount]string{
	"info_hash", "peer_id", "port", "uploaded", "downloaded", "left", "event", "seq",
	"key", "corrupt", "numwant", "compact", "no_peer_id", "cryptoport", "trackerid", "ticket", "passkey", "torrent_pass",
}

// fieldsByInitial has the few fields whose names begin with each byte.
var fieldsByInitial = func() (fields [256][]field) {
	for f, name := range fieldNames {
		fields[name[0]] = append(fields[name[0]], field(f))
	}
	return fields
}()

// fieldNamed returns fieldCount for a parameter that the tracker ignores.
func fieldNamed(name []byte) field {
	if len(name) > 0 {
		for _, f := range fieldsByInitial[name[0]] {
			if string(name) == fieldNames[f] {
				return f
			}
		}
	}
	return fieldCount
}

func (f field) fail(problem string) error { return &FieldError{Field: fieldNames[f], Problem: problem} }

// values holds each field's text, still escaped. An absent field is nil.
type values [fieldCount][]byte

// binary reports whether clients may leave any byte of the field's value unescaped.
func (f field) binary() bool { return f == fieldInfoHash || f == fieldPeerID || f == fieldKey }

// nextPair cuts the first name=value off a query. The value is never nil. Given a URL that has a query,
// some clients go on with a second '?', so outside a binary value that ends a pair too.
func nextPair(raw []byte) (f field, value, rest []byte) {
	end, escaped := 0, false
	for ; end < len(raw) && !endsName[raw[end]]; end++ {
		escaped = escaped || raw[end] == '%'
	}
	if escaped {
		var buf [valueBytesMax]byte
		name, _ := unescape(&buf, raw[:end])
		f = fieldNamed(name)
	} else {
		f = fieldNamed(raw[:end])
	}
	value = raw[:0]
	if end < len(raw) && raw[end] == '=' {
		if value = before(raw[end+1:], '&'); !f.binary() {
			value = before(value, '?')
		}
		end += 1 + len(value)
	}
	return f, value, raw[min(end+1, len(raw)):]
}

var endsName = [256]bool{'=': true, '&': true, '?': true}

func before(text []byte, separator byte) []byte {
	if end := bytes.IndexByte(text, separator); end >= 0 {
		return text[:end]
	}
	return text
}

func (v *values) split(raw []byte) error {
	for len(raw) > 0 {
		f, value, rest := nextPair(raw)
		raw = rest
		if f == fieldCount {
			continue
		}
		if f < fieldKey && v[f] != nil && !sameText(v[f], value) {
			return f.fail("given twice with different values")
		}
		v[f] = value
	}
	return nil
}

// Announce fills a from the text after '?' of a request that came from the
// given address. Member and Terms are left zero. It reports whether the client
// takes a compact peer list, which BEP 23 makes the default.
//
// The error is a *FieldError. An unusable left reads as 2^63-1, and an unusable
// corrupt, numwant or event as absent, because real clients send such values.
func Announce(raw []byte, from netip.Addr, a *model.Announce) (compact bool, err error) {
	var v values
	if err = v.split(raw); err != nil {
		return false, err
	}
	*a = model.Announce{}
	if err = v.identity(from, a); err != nil {
		return false, err
	}
	if err = v.counters(a); err != nil {
		return false, err
	}
	var buf [valueBytesMax]byte
	event, _ := unescape(&buf, v[fieldEvent])
	a.Event = model.ParseEvent(event)
	if trackerID, _ := unescape(&buf, v[fieldTrackerID]); len(trackerID) > 0 {
		a.TrackerID, a.Echo = model.ParseTrackerID(trackerID), model.ParseReceipt(trackerID)
		if a.TrackerID.Chain == 0 && a.Echo.Empty() {
			a.Echo = model.ForeignReceipt
		}
	}
	if v[fieldTicket] != nil {
		a.Ticket = v.receipt(fieldTicket)
	}
	a.NumWant = uint16(min(decimalOr(v[fieldNumWant], NumWantDefault), model.NumWantMax))
	if a.Event == model.EventStopped {
		a.NumWant = 0
	}
	compact = decimalOr(v[fieldCompact], 1) != 0
	a.WantPeerIDs = !compact && decimalOr(v[fieldNoPeerID], 0) == 0
	return compact, nil
}

// UserAgent gives a its client's name. It refuses a browser, which has followed a link that
// should have stayed in the torrent file, or was sent there by another site's page.
func UserAgent(header []byte, a *model.Announce) error {
	if bytes.HasPrefix(header, []byte("Mozilla/")) || bytes.HasPrefix(header, []byte("Opera/")) {
		return &FieldError{Field: "User-Agent", Problem: "is a browser's, and this address is for BitTorrent clients"}
	}
	a.UserAgent.Set(header)
	return nil
}

func (v *values) identity(from netip.Addr, a *model.Announce) (err error) {
	if a.InfoHash, err = twentyBytes(fieldInfoHash, v[fieldInfoHash]); err != nil {
		return err
	}
	if a.PeerID, err = twentyBytes(fieldPeerID, v[fieldPeerID]); err != nil {
		return err
	}
	// Port 0 is what libtorrent sends from behind a proxy. Its bytes still count.
	port, err := v.required(fieldPort, math.MaxUint16, "must be a whole number from 0 to 65535")
	if err != nil {
		return err
	}
	// BiglyBT moves its port there when it requires encryption.
	if cryptoPort := decimalOr(v[fieldCryptoPort], 0); port == 0 && cryptoPort <= math.MaxUint16 {
		port = cryptoPort
	}
	a.Addr = netip.AddrPortFrom(from.Unmap().WithZone(""), uint16(port))

	var buf [valueBytesMax]byte
	key, ok := unescape(&buf, v[fieldKey])
	if !ok {
		key = v[fieldKey]
	}
	a.Key = model.HashKey(key)
	return nil
}

func (v *values) counters(a *model.Announce) (err error) {
	const problem = "must be a whole number from 0 to 9223372036854775807"
	if a.Uploaded, err = v.required(fieldUploaded, math.MaxInt64, problem); err != nil {
		return err
	}
	if a.Downloaded, err = v.required(fieldDownloaded, math.MaxInt64, problem); err != nil {
		return err
	}
	a.Left = decimalOr(v[fieldLeft], math.MaxInt64)
	a.Corrupt = decimalOr(v[fieldCorrupt], 0)
	if v[fieldSeq] != nil {
		a.Seq = uint64(decimalOr(v[fieldSeq], 0))
		if a.Seq == 0 {
			return fieldSeq.fail("must be a whole number from 1 to 9223372036854775807")
		}
	}
	return nil
}

func (v *values) receipt(f field) model.Receipt {
	var buf [valueBytesMax]byte
	text, _ := unescape(&buf, v[f])
	return model.ParseReceipt(text)
}

func (v *values) required(f field, limit int64, problem string) (int64, error) {
	if v[f] == nil {
		return 0, f.fail("missing")
	}
	n := decimalOr(v[f], -1)
	if n < 0 || n > limit {
		return 0, f.fail(problem)
	}
	return n, nil
}

func twentyBytes(f field, escaped []byte) ([20]byte, error) {
	if escaped == nil {
		return [20]byte{}, f.fail("missing")
	}
	var buf [valueBytesMax]byte
	value, ok := unescape(&buf, escaped)
	if !ok || len(value) != 20 {
		return [20]byte{}, f.fail("must be 20 bytes, percent-encoded")
	}
	return [20]byte(value), nil
}

// Scrape returns the info hashes of a scrape's query, in the order given. The
// error is a *FieldError.
func Scrape(raw []byte) ([]model.InfoHash, error) {
	var hashes []model.InfoHash
	for len(raw) > 0 {
		f, value, rest := nextPair(raw)
		raw = rest
		if f != fieldInfoHash {
			continue
		}
		if len(hashes) == ScrapeHashesMax {
			// Transmission halves its batches when it reads "Request-URI Too Long".
			return nil, f.fail("more than 100 in one scrape (Request-URI Too Long)")
		}
		hash, err := twentyBytes(f, value)
		if err != nil {
			return nil, err
		}
		hashes = append(hashes, hash)
	}
	if len(hashes) == 0 {
		return nil, fieldInfoHash.fail("missing, and a private tracker lists no torrents")
	}
	return hashes, nil
}
