package evidence

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// PricedUpload is the part of a finding's claim that names one revision, and has one multiplier.
type PricedUpload struct {
	Revision model.PriceRevision
	Percent  model.Percent
	Bytes    int64
}

// Code implements codec.Value.
func (p *PricedUpload) Code(c *codec.Coder) {
	p.Revision.Code(c)
	codec.Uint(c, &p.Percent)
	codec.Int(c, &p.Bytes)
}

// PricedUploads leaves out the bytes that name no revision.
type PricedUploads []PricedUpload

func (all *PricedUploads) codeIf(c *codec.Coder, priced bool) {
	if priced {
		codec.Refill(c, (*[]PricedUpload)(all))
	} else if c.Decoding() && len(*all) > 0 {
		*all = nil
	}
}

// Add takes in a claim's upload.
func (all *PricedUploads) Add(claim *Claim) {
	i := slices.IndexFunc(*all, func(p PricedUpload) bool { return p.Revision == claim.Revision && p.Percent == claim.UpPercent })
	if i < 0 {
		i, *all = len(*all), append(*all, PricedUpload{Revision: claim.Revision, Percent: claim.UpPercent})
	}
	(*all)[i].Bytes = model.Add((*all)[i].Bytes, claim.Uploaded)
}

// revisionOrder is chosen for a site that has made some thousands of changes.
const revisionOrder = 12

// Pack codes the parts of so many claimed bytes.
func (all *PricedUploads) Pack(b *codec.Bits, claimed int64) {
	codec.Few(b, (*[]PricedUpload)(all), 1, func(p *PricedUpload) {
		codec.Small(b, &p.Revision, revisionOrder)
		if !codec.Guess(b, &p.Percent, 100) {
			codec.Small(b, &p.Percent, 8)
		}
		PackShare(b, &p.Bytes, claimed)
	})
}

// NamesUpload reports whether the claim has upload that names its revision.
func (cl *Claim) NamesUpload() bool { return cl.Uploaded > 0 && cl.Revision != 0 }

func (in *Inputs) namesUpload() bool {
	return slices.ContainsFunc(in.Claims, func(claim Claim) bool { return claim.NamesUpload() })
}

// packRevisions codes those of the window's own uploads. Most are the same.
func (in *Inputs) packRevisions(c *codec.Coder) {
	b, previous := &codec.Bits{Coder: c}, model.PriceRevision(0)
	for i := range in.Claims {
		if claim := &in.Claims[i]; claim.Uploaded > 0 {
			if !codec.Guess(b, &claim.Revision, previous) {
				codec.Small(b, &claim.Revision, revisionOrder)
			}
			previous = claim.Revision
		}
	}
}
