package model

import (
	"encoding/base64"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// TrackerID is the tracker id of a reply, which most clients send back with their next announces to
// that URL. It says what the answered announce reported, and where that stood in its client's running
// totals. It is not signed, since a forged one can claim nothing that forged counters cannot.
// The zero value is none.
type TrackerID struct {
	// Chain names the running totals, and is never zero.
	Chain uint32
	AtMs  int64 // of the reply
	// Uploaded, Downloaded and Left are the answered announce's, and TotalUp and TotalDown its running totals.
	Uploaded, Downloaded, Left int64
	TotalUp, TotalDown         int64
	// Stopped says that the announce was a stopped.
	Stopped bool
	// Resets says that the client has begun again from zero after one.
	Resets bool
	// Offered says that the totals hold bytes that were not counted yet.
	Offered bool
	// Renewed says that the announce had echoed an id itself.
	Renewed bool
}

// Code implements codec.Value.
func (t *TrackerID) Code(c *codec.Coder) {
	codec.Uint(c, &t.Chain)
	for _, n := range [...]*int64{&t.AtMs, &t.Uploaded, &t.Downloaded, &t.Left} {
		codec.Int(c, n)
	}
	codec.Near(c, &t.TotalUp, t.Uploaded)
	codec.Near(c, &t.TotalDown, t.Downloaded)
	codec.Flags(c, &t.Stopped, &t.Resets, &t.Offered, &t.Renewed)
	if c.Decoding() && t.AtMs|t.Uploaded|t.Downloaded|t.Left|t.TotalUp|t.TotalDown < 0 {
		c.Fail("a tracker id has a negative number")
	}
}

// trackerIDBytesMax is room for a name, six numbers and the flags.
const trackerIDBytesMax = 5 + 6*10 + 1

// TrackerIDTextMax is the length of the longest text.
const TrackerIDTextMax = trackerIDBytesMax * 4 / 3

// Append appends t's text. Transmission sends it back unescaped, so it has only letters, digits, '-' and '_'.
func (t *TrackerID) Append(dst []byte) []byte {
	var buffer [trackerIDBytesMax]byte
	c := codec.Encoder(buffer[:0])
	t.Code(&c)
	return base64.RawURLEncoding.AppendEncode(dst, c.Buffer())
}

// ParseTrackerID reads what Append wrote. Other text is none, since it may be another tracker's.
func ParseTrackerID(text []byte) (t TrackerID) {
	var buffer [trackerIDBytesMax]byte
	if len(text) > TrackerIDTextMax {
		return TrackerID{}
	}
	n, err := base64.RawURLEncoding.Decode(buffer[:], text)
	if err != nil || buffer[0] == 0 { // as in every Receipt
		return TrackerID{}
	}
	c := codec.Decoder(slices.Clone(buffer[:n])) // which keeps the buffer off the heap for a Receipt
	if t.Code(&c); c.Finish() != nil || t.Chain == 0 {
		return TrackerID{}
	}
	return t
}
