package account

import (
	"cmp"
	"math"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/frame"
)

// This file is the third stage of an announce, which gives its bytes their multipliers.
//
// Terms belong to bytes, and not to the moment at which those come to be counted. A client's count only
// rises, so a byte is known by its position in that count, and an account keeps terms for stretches of it.
// No rule here changes how much counts.

// multipliers are the terms of some bytes.
type multipliers struct {
	UpPercent, DownPercent model.Percent
	Revision               model.PriceRevision
}

func lowerOf(a, b model.Percent) model.Percent {
	if b.Millionths() < a.Millionths() {
		return b
	}
	return a
}

// offersMax is chosen. It takes more changes of the multipliers before a receipt comes back to need more.
const offersMax = 3

// KeptTerms are the terms of bytes that have yet to be counted.
type KeptTerms struct {
	offers     [offersMax]offer // in rising order
	OfferCount int
	cover      cover
	// tokenThrough is where the download will end that lacked what it did when its present token first applied, or zero.
	tokenThrough int64
	// pays says that the client has gone on downloading since its member's token was spent.
	pays     bool
	unplaced unplaced
	ceiling  ceiling
}

// offer is bytes that were announced, and count once they are proven. They keep that announce's multipliers.
type offer struct {
	through proof.Pair
	multipliers
	// span is that of the claim which they would have been in.
	span model.Period
	// pricedAtMs is the time of that announce, from feature level 5.
	pricedAtMs int64
}

// cover is the download that a spent token or a restored backup still holds to its own multiplier.
type cover struct {
	through int64
	percent model.Percent
	// restored says that the bytes ran across a restore.
	restored bool
	// spentAtMs is when this client's download spent the token, or zero.
	spentAtMs int64
}

func (k *KeptTerms) empty() bool { return k.OfferCount == 0 && k.cover.through|k.tokenThrough == 0 }

// codeOffers codes the first count of some offers, and returns how many those are.
func codeOffers(c *codec.Coder, offers *[offersMax]offer, count int) int {
	if count = codec.Len(c, count); count > offersMax {
		c.Fail("a peer has %d offers", count)
		return 0
	}
	for i := range offers[:count] {
		o := &offers[i]
		codePair(c, &o.through, proof.Pair{})
		codec.Uint(c, &o.UpPercent)
		codec.Uint(c, &o.DownPercent)
		o.span.Code(c)
	}
	return count
}

func (k *KeptTerms) code(c *codec.Coder) {
	k.OfferCount = codeOffers(c, &k.offers, k.OfferCount)
	codec.Int(c, &k.tokenThrough)
	if codec.Int(c, &k.cover.through); k.cover.through != 0 {
		codec.Uint(c, &k.cover.percent)
		codec.Bool(c, &k.cover.restored)
	}
}

// Bill is an announce's bytes by their terms. It has at least one item.
type Bill struct {
	items     [2 * (offersMax + 1)]Billed
	ItemCount int
	// FromMs is the earliest time at which any of the bytes was said to have moved.
	FromMs int64
}

// Billed is bytes with the same terms.
type Billed struct {
	proof.Pair
	multipliers
	// Waived says that the download ran across a restore, and is not charged.
	Waived bool
	// Waited is the part of Down that has the multiplier of an earlier announce, at PricedAtMs.
	Waited, PricedAtMs int64
}

// Items returns the bytes by their terms.
func (b *Bill) Items() []Billed { return b.items[:b.ItemCount] }

func (b *Bill) add(item Billed) {
	if item.Pair == (proof.Pair{}) {
		return
	}
	for i := range b.Items() {
		if same := &b.items[i]; same.multipliers == item.multipliers && same.Waived == item.Waived {
			same.Pair = SumOf(same.Pair, item.Pair)
			same.Waited, same.PricedAtMs = model.Add(same.Waited, item.Waited), max(same.PricedAtMs, item.PricedAtMs)
			return
		}
	}
	b.items[b.ItemCount] = item
	b.ItemCount++
}

// Charged returns what the download costs, but no more than its size.
func (b *Bill) Charged() (bytes int64) {
	for _, item := range b.Items() {
		bytes = model.Add(bytes, min(item.Down, item.DownPercent.Of(item.Down)))
	}
	return bytes
}

// SumOf adds two amounts, and saturates.
func SumOf(a, b proof.Pair) proof.Pair {
	return proof.Pair{Up: model.Add(a.Up, b.Up), Down: model.Add(a.Down, b.Down)}
}

// Price alone decides the multipliers of counted bytes.
func (s *Teller) Price(who *Client, k *Account, a *model.Announce, t *Tally, b *Bill) {
	s.SpentTokens.TakeOutOf(a)
	p, today := &who.Record, multipliersOf(&a.Terms)
	reached := SumOf(t.from, proof.Pair{Up: t.Uploaded, Down: t.Downloaded})
	spared, waives := s.spareCover(k, a, t), s.Policy.Follows(model.FreeAcrossRestores)
	if waives {
		spared = cmp.Or(spared, s.coverRestore(who, k, a, t))
	} else {
		waives = s.coverRestoreAtLevel5(who, k, a, t)
	}
	own := offer{SumOf(reached, t.Pending), today, model.Period{FromMs: p.CurrentAtMs, ToMs: s.Clock.NowMs}, dateOf(s.Clock.NowMs, &s.Policy)}
	if !k.Terms.pays && s.isLateForItsToken(who, a, t) {
		k.Terms.cover.extend(cover{through: coverFor(t, max(s.lacked(who.Size, t.Before.Left), t.Downloaded))})
	}
	k.Terms.dropUnreadOffers(t)
	old := s.isOldCopy(k, a, t)
	if s.Policy.Follows(model.TermsOfFirstReport) {
		s.notePayer(who, k, a)
		if !who.First && !t.Away && !k.Heritage.Present && a.Seq == 0 && !old {
			k.Terms.unplaced.expire(s.Clock.Ago(s.Policy.HorizonMs()))
			k.Terms.place(a, t, own)
			k.followCeiling(a, t, own)
		}
	}
	k.Terms.bill(b, t.from, reached, today, waives)
	switch {
	case old:
	case t.Pending != proof.Pair{}:
		k.Terms.offer(own)
	case t.Age == proof.Newest:
		k.Terms.OfferCount = 0
	}
	s.followToken(who, k, a, t)
	if t.Withheld > t.Pending.Down && !old {
		k.Terms.cover.extend(cover{through: model.Add(reached.Down, t.Withheld), percent: today.DownPercent})
	}
	if k.Terms.cover.through <= reached.Down {
		k.Terms.cover = spared
	}
	s.deferred.lower(frame.Subject{Member: a.Member, Hash: a.InfoHash}, today.DownPercent)
}

// spareCover takes what is left of a spent token's cover out of k, if a is of a later download.
// If requests are ordered, it returns that cover beyond a's bytes, where it still serves the late requests of its own download.
func (s *Teller) spareCover(k *Account, a *model.Announce, t *Tally) (spared cover) {
	spentAtMs, starts := k.Terms.cover.spentAtMs, a.Event == model.EventStarted
	if downloads := a.Left > 0 || t.lacked || a.Event == model.EventCompleted; spentAtMs == 0 || !downloads || t.Age != proof.Newest {
		return cover{}
	}
	underWay := t.lacked && s.Clock.NowMs-spentAtMs > s.Policy.GraceMs()
	switch {
	case a.Seq != 0, t.ReadAfterMs >= spentAtMs && !t.Returned:
		spared, k.Terms.cover = k.Terms.cover, cover{}
		spared.through = model.Add(spared.through, t.Downloaded)
	case underWay, starts && t.Returned, k.Download.addedAgain, t.Snatch:
		k.Terms.cover = cover{} // nothing would tell this download's requests from late ones
	}
	return spared
}

// leftMax is above the size of any torrent. Transmission says that it lacks more until it has a magnet link's metadata.
const leftMax = 1 << 50

// lacked returns how much of one copy an announce's left shows to be missing.
func (s *Teller) lacked(size, left int64) int64 {
	switch {
	case !s.Policy.Follows(model.TermsOfFirstReport):
	case size > 0:
		return min(left, size)
	case left > leftMax:
		return 0
	}
	return left
}

// wasteOneIn is chosen, far above the share of duplicate and corrupt blocks in real downloads.
const wasteOneIn = 16

// coverFor returns the position at which a client will have fetched what it lacked before t.
func coverFor(t *Tally, lacked int64) int64 {
	uncounted := max(0, lacked-t.Downloaded)
	return model.Add(model.Add(t.from.Down, t.Downloaded), model.Add(uncounted, uncounted/wasteOneIn))
}

// followToken notes what a download lacks when a token first applies, and spends the token when that download ends.
// Bytes of it that have not been counted by then may have been overtaken, and stay free.
func (s *Teller) followToken(who *Client, k *Account, a *model.Announce, t *Tally) {
	terms := &k.Terms
	lacks, lacked, lacksNow := s.lacked(who.Size, a.Left), s.lacked(who.Size, t.Before.Left), s.lacked(who.Size, t.After.Left)
	switch {
	case a.Authorization.Grant == 0:
		terms.tokenThrough = 0
		return
	case terms.tokenThrough == 0 && who.First && lacks > 0:
		terms.tokenThrough = model.Add(model.Add(t.from.Down, t.Downloaded), lacks)
	case terms.tokenThrough == 0 && lacked|lacksNow > 0:
		terms.tokenThrough = model.Add(t.from.Down, max(lacked, lacksNow))
	}
	if !t.Finished {
		return
	}
	s.SpendToken(a)
	terms.cover.extend(cover{through: coverFor(t, max(lacked, terms.tokenThrough-t.from.Down))})
	if terms.cover.through != 0 && s.Policy.Follows(model.TermsOfFirstReport) {
		terms.cover.spentAtMs = s.Clock.NowMs
	}
	terms.tokenThrough = 0
}

// CoverRest keeps free what k's client still lacks of a torrent of some size.
func (s *Teller) CoverRest(k *Account, size int64) {
	k.Terms.cover.extend(cover{through: coverFor(&Tally{from: k.Paid()}, s.lacked(size, k.Latest().Left))})
}

// isLateForItsToken reports whether a comes from an earlier life of a client whose download has just spent a token.
// A second client of the member is listed, and pays from the snatch on.
func (s *Teller) isLateForItsToken(who *Client, a *model.Announce, t *Tally) bool {
	if _, spent := s.SpentTokens[frame.Subject{Member: a.Member, Hash: a.InfoHash}]; !spent || t.Downloaded == 0 && t.Pending.Down == 0 {
		return false
	}
	if who.First {
		return who.Earlier.Snatched && who.Earlier.Left == 0 && a.Left > 0
	}
	p := &who.Record
	return !p.Listed && p.Displaced && !p.Snatched
}

// notePayer marks a client that begins to download, or is heard as a listed leecher, once its member's token is spent.
// It is no earlier life of the client that spent it, whatever replaces it later.
func (s *Teller) notePayer(who *Client, k *Account, a *model.Announce) {
	if a.Authorization.Grant != 0 {
		k.Terms.pays = false
	} else if a.Left > 0 && (who.Record.Listed || who.First && a.Event == model.EventStarted) {
		_, k.Terms.pays = s.SpentTokens[frame.Subject{Member: a.Member, Hash: a.InfoHash}]
	}
}

func (c *cover) extend(by cover) {
	if c.through != 0 {
		by = cover{max(c.through, by.through), lowerOf(c.percent, by.percent), c.restored || by.restored, c.spentAtMs}
	}
	*c = by
}

// dropUnreadOffers forgets those whose replies the client has not read. They may have answered replays.
func (k *KeptTerms) dropUnreadOffers(t *Tally) {
	if t.Refutes {
		k.OfferCount = 0
	}
	for t.Age == proof.Newest && t.ReadAfterMs != 0 && k.OfferCount > 0 && k.offers[k.OfferCount-1].span.ToMs > t.ReadAfterMs {
		k.OfferCount--
	}
}

func (k *KeptTerms) offer(o offer) {
	if n := k.OfferCount; n > 0 {
		last := &k.offers[n-1]
		if o.through.Up <= last.through.Up && o.through.Down <= last.through.Down {
			return
		}
		switch renamed := firstRenamed(k.offers[:n]); {
		case last.multipliers == o.multipliers, n == offersMax && renamed < 0:
			o.span, k.OfferCount = last.span, n-1
		case n == offersMax:
			k.offers[renamed+1].span = k.offers[renamed].span
			k.OfferCount = renamed + copy(k.offers[renamed:], k.offers[renamed+1:])
		}
	}
	k.offers[k.OfferCount] = o
	k.OfferCount++
}

// bill prices the bytes between two positions, and forgets the offers that they use up.
func (k *KeptTerms) bill(b *Bill, from, to proof.Pair, today multipliers, waives bool) {
	b.ItemCount, b.FromMs = 0, math.MaxInt64
	if k.OfferCount == 0 && k.cover.through <= from.Down {
		b.items[0], b.ItemCount = Billed{Pair: ExcessOf(to, from), multipliers: today}, 1
		return
	}
	take := func(through proof.Pair, terms multipliers, pricedAtMs int64) (took bool) {
		bytes := proof.Pair{Up: max(0, min(through.Up, to.Up)-from.Up), Down: max(0, min(through.Down, to.Down)-from.Down)}
		covered := Billed{Pair: proof.Pair{Down: min(bytes.Down, max(0, k.cover.through-from.Down))}, multipliers: terms}
		covered.DownPercent = lowerOf(terms.DownPercent, k.cover.percent)
		covered.Waived = k.cover.restored && waives && covered.DownPercent != 0
		if covered.Down > 0 && covered.Down == bytes.Down {
			covered.Up = bytes.Up
		}
		b.add(covered.since(pricedAtMs))
		b.add(Billed{Pair: proof.Pair{Up: bytes.Up - covered.Up, Down: bytes.Down - covered.Down}, multipliers: terms}.since(pricedAtMs))
		from = SumOf(from, bytes)
		return bytes != proof.Pair{}
	}
	kept := 0
	for _, o := range k.offers[:k.OfferCount] {
		if take(o.through, o.multipliers, o.pricedAtMs) {
			b.FromMs = min(b.FromMs, o.span.FromMs)
		}
		if o.through.Up > to.Up || o.through.Down > to.Down {
			k.offers[kept], kept = o, kept+1
		}
	}
	k.OfferCount = kept
	if take(to, today, 0); b.ItemCount == 0 {
		b.items[0], b.ItemCount = Billed{multipliers: today}, 1
	}
}

// OfferLot makes an offer of bytes that feature level 3 has held back.
func (k *KeptTerms) OfferLot(through proof.Pair, up, down model.Percent, span model.Period) {
	k.offer(offer{through: through, multipliers: multipliers{UpPercent: up, DownPercent: down}, span: span})
}

// LeaveOut takes download that has been charged already out of the bill.
func (b *Bill) LeaveOut(prepaid int64) {
	for i := 0; i < b.ItemCount && prepaid > 0; i++ {
		item := &b.items[i]
		bytes := min(prepaid, item.Down)
		item.Down, item.Waited, prepaid = item.Down-bytes, max(0, item.Waited-bytes), prepaid-bytes
	}
}
