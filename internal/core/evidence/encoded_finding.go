package evidence

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A Finding takes four times the memory of its encoding, and has eight lists for the collector to follow.
// So it stays encoded wherever it only waits, and is decoded into memory that the one before it has used.

// EncodedFinding is a finding's encoding, with the fields that say which it is.
type EncodedFinding struct {
	Member        model.MemberID
	InfoHash      model.InfoHash
	WindowStartMs int64
	Bytes         []byte
}

// Encode returns the finding, encoded after dst.
func (f *Finding) Encode(dst []byte) EncodedFinding {
	return EncodedFinding{f.Member, f.InfoHash, f.WindowStartMs, codec.Append(dst, f)[len(dst):]}
}

// Skim checks the next finding of a decoder, which must be no stream, and returns it encoded. The result points
// into the input. f is overwritten.
func (f *Finding) Skim(c *codec.Coder) EncodedFinding {
	input := c.Buffer()
	f.Refill(c)
	return EncodedFinding{f.Member, f.InfoHash, f.WindowStartMs, input[:len(input)-len(c.Buffer())]}
}

// Refill decodes into f, and into the memory of its lists, which nothing else may use any more.
func (f *Finding) Refill(c *codec.Coder) {
	free, partners, releases, takers, hosts, prices := f.Free[:0], f.Partners[:0], f.Releases[:0], f.Takers[:0], f.Hosts[:0], f.Prices[:0]
	*f = Finding{}
	f.Free, f.Partners, f.Releases, f.Takers, f.Hosts, f.Prices = free, partners, releases, takers, hosts, prices
	f.Code(c)
}

// RefillFindings is codec.Refill that also uses the lists of the findings that lie in the spare capacity.
func RefillFindings(c *codec.Coder, findings *[]Finding) {
	if !c.Decoding() || len(*findings) > 0 || cap(*findings) == 0 {
		codec.Slice(c, findings)
		return
	}
	n := codec.Len(c, 0)
	*findings = slices.Grow(*findings, n)[:n]
	for i := range *findings {
		(*findings)[i].Refill(c)
	}
}
