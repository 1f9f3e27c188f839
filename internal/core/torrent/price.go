package torrent

import (
	"cmp"
	"math"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// This file is the third stage of an announce, which gives its bytes their multipliers.
//
// Terms belong to bytes, and not to the moment at which those come to be counted. A client's count only
// rises, so a byte is known by its position in that count, and an account keeps terms for stretches of it.
// No rule here changes how much counts.

// multipliers are the terms of some bytes.
type multipliers struct {
	up, down model.Percent
	revision model.PriceRevision
}

func lowerOf(a, b model.Percent) model.Percent {
	if b.Millionths() < a.Millionths() {
		return b
	}
	return a
}

// offersMax is chosen. It takes more changes of the multipliers before a receipt comes back to need more.
const offersMax = 3

// keptTerms are the terms of bytes that have yet to be counted.
type keptTerms struct {
	offers     [offersMax]offer // in rising order
	offerCount int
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

func (k *keptTerms) empty() bool { return k.offerCount == 0 && k.cover.through|k.tokenThrough == 0 }

// codeOffers codes the first count of some offers, and returns how many those are.
func codeOffers(c *codec.Coder, offers *[offersMax]offer, count int) int {
	if count = codec.Len(c, count); count > offersMax {
		c.Fail("a peer has %d offers", count)
		return 0
	}
	for i := range offers[:count] {
		o := &offers[i]
		codePair(c, &o.through, proof.Pair{})
		codec.Uint(c, &o.up)
		codec.Uint(c, &o.down)
		o.span.Code(c)
	}
	return count
}

func (k *keptTerms) code(c *codec.Coder) {
	k.offerCount = codeOffers(c, &k.offers, k.offerCount)
	codec.Int(c, &k.tokenThrough)
	if codec.Int(c, &k.cover.through); k.cover.through != 0 {
		codec.Uint(c, &k.cover.percent)
		codec.Bool(c, &k.cover.restored)
	}
}

// bill is an announce's bytes by their terms. It has at least one item.
type bill struct {
	items     [2 * (offersMax + 1)]billed
	itemCount int
	// fromMs is the earliest time at which any of the bytes was said to have moved.
	fromMs int64
}

// billed is bytes with the same terms.
type billed struct {
	proof.Pair
	multipliers
	// waived says that the download ran across a restore, and is not charged.
	waived bool
	// waited is the part of Down that has the multiplier of an earlier announce, at pricedAtMs.
	waited, pricedAtMs int64
}

func (b *bill) all() []billed { return b.items[:b.itemCount] }

func (b *bill) add(item billed) {
	if item.Pair == (proof.Pair{}) {
		return
	}
	for i := range b.all() {
		if same := &b.items[i]; same.multipliers == item.multipliers && same.waived == item.waived {
			same.Pair = sumOf(same.Pair, item.Pair)
			same.waited, same.pricedAtMs = model.Add(same.waited, item.waited), max(same.pricedAtMs, item.pricedAtMs)
			return
		}
	}
	b.items[b.itemCount] = item
	b.itemCount++
}

// charged returns what the download costs, but no more than its size.
func (b *bill) charged() (bytes int64) {
	for _, item := range b.all() {
		bytes = model.Add(bytes, min(item.Down, item.down.Of(item.Down)))
	}
	return bytes
}

func sumOf(a, b proof.Pair) proof.Pair {
	return proof.Pair{Up: model.Add(a.Up, b.Up), Down: model.Add(a.Down, b.Down)}
}

// price alone decides the multipliers of counted bytes.
func (s *Shard) price(who *sender, k *account, a *model.Announce, t *tally) bill {
	s.spentTokens.takeOutOf(a)
	p, today := &who.swarm.peers[who.self], multipliersOf(&a.Terms)
	reached := sumOf(t.from, proof.Pair{Up: t.Uploaded, Down: t.Downloaded})
	spared := cmp.Or(s.spareCover(k, a, t), s.coverRestore(who, k, a, t))
	own := offer{sumOf(reached, t.Pending), today, model.Period{FromMs: p.currentAtMs(), ToMs: s.clock.NowMs}, dateOf(s.clock.NowMs, &s.policy)}
	if !k.terms.pays && s.isLateForItsToken(who, a, t) {
		k.terms.cover.extend(cover{through: coverFor(t, max(s.lacked(who.swarm, t.before.Left), t.Downloaded))})
	}
	k.terms.dropUnreadOffers(t)
	old := s.isOldCopy(k, a, t)
	if s.policy.Follows(model.TermsOfFirstReport) {
		s.notePayer(who, k, a)
		if !who.first && !t.Away && !k.heritage.present && a.Seq == 0 && !old {
			k.terms.unplaced.expire(s.clock.Ago(s.policy.HorizonMs()))
			k.terms.place(a, t, own)
			k.followCeiling(a, t, own)
		}
	}
	b := k.terms.bill(t.from, reached, today, a.Authorization.MovingIn || s.policy.Follows(model.FreeAcrossRestores))
	switch {
	case old:
	case t.Pending != proof.Pair{}:
		k.terms.offer(own)
	case t.Age == proof.Newest:
		k.terms.offerCount = 0
	}
	s.followToken(who, k, a, t)
	if t.Withheld > t.Pending.Down && !old {
		k.terms.cover.extend(cover{through: model.Add(reached.Down, t.Withheld), percent: today.down})
	}
	if k.terms.cover.through <= reached.Down {
		k.terms.cover = spared
	}
	s.deferred.lower(subject{a.Member, a.InfoHash}, today.down)
	return b
}

// spareCover takes what is left of a spent token's cover out of k, if a is of a later download.
// If requests are ordered, it returns that cover beyond a's bytes, where it still serves the late requests of its own download.
func (s *Shard) spareCover(k *account, a *model.Announce, t *tally) (spared cover) {
	spentAtMs, starts := k.terms.cover.spentAtMs, a.Event == model.EventStarted
	if downloads := a.Left > 0 || t.lacked || a.Event == model.EventCompleted; spentAtMs == 0 || !downloads || t.Age != proof.Newest {
		return cover{}
	}
	underWay := t.lacked && s.clock.NowMs-spentAtMs > s.policy.GraceMs()
	switch {
	case a.Seq != 0, t.ReadAfterMs >= spentAtMs && !t.Returned:
		spared, k.terms.cover = k.terms.cover, cover{}
		spared.through = model.Add(spared.through, t.Downloaded)
	case underWay, starts && t.Returned, k.download.addedAgain, t.snatch:
		k.terms.cover = cover{} // nothing would tell this download's requests from late ones
	}
	return spared
}

// leftMax is above the size of any torrent. Transmission says that it lacks more until it has a magnet link's metadata.
const leftMax = 1 << 50

// lacked returns how much of one copy an announce's left shows to be missing.
func (f *frame) lacked(sw *swarm, left int64) int64 {
	switch {
	case !f.policy.Follows(model.TermsOfFirstReport):
	case sw.size > 0:
		return min(left, sw.size)
	case left > leftMax:
		return 0
	}
	return left
}

// wasteOneIn is chosen, far above the share of duplicate and corrupt blocks in real downloads.
const wasteOneIn = 16

// coverFor returns the position at which a client will have fetched what it lacked before t.
func coverFor(t *tally, lacked int64) int64 {
	uncounted := max(0, lacked-t.Downloaded)
	return model.Add(model.Add(t.from.Down, t.Downloaded), model.Add(uncounted, uncounted/wasteOneIn))
}

// followToken notes what a download lacks when a token first applies, and spends the token when that download ends.
// Bytes of it that have not been counted by then may have been overtaken, and stay free.
func (s *Shard) followToken(who *sender, k *account, a *model.Announce, t *tally) {
	terms, sw := &k.terms, who.swarm
	lacks, lacked, lacksNow := s.lacked(sw, a.Left), s.lacked(sw, t.before.Left), s.lacked(sw, t.after.Left)
	switch {
	case a.Authorization.Grant == 0:
		terms.tokenThrough = 0
		return
	case terms.tokenThrough == 0 && who.first && lacks > 0:
		terms.tokenThrough = model.Add(model.Add(t.from.Down, t.Downloaded), lacks)
	case terms.tokenThrough == 0 && lacked|lacksNow > 0:
		terms.tokenThrough = model.Add(t.from.Down, max(lacked, lacksNow))
	}
	if !t.finished {
		return
	}
	s.spendToken(a)
	terms.cover.extend(cover{through: coverFor(t, max(lacked, terms.tokenThrough-t.from.Down))})
	if terms.cover.through != 0 && s.policy.Follows(model.TermsOfFirstReport) {
		terms.cover.spentAtMs = s.clock.NowMs
	}
	if terms.tokenThrough = 0; who.first && who.earlier.interrupted != noPeer {
		var earlier account
		p := who.swarm.edit(who.earlier.interrupted)
		s.load(p, &earlier)
		earlier.terms.cover.extend(cover{through: coverFor(&tally{from: earlier.paid()}, s.lacked(sw, earlier.latest().Left))})
		s.store(p, &earlier)
	}
}

// isLateForItsToken reports whether a comes from an earlier life of a client whose download has just spent a token.
// A second client of the member is listed, and pays from the snatch on.
func (s *Shard) isLateForItsToken(who *sender, a *model.Announce, t *tally) bool {
	if _, spent := s.spentTokens[subject{a.Member, a.InfoHash}]; !spent || t.Downloaded == 0 && t.Pending.Down == 0 {
		return false
	}
	if who.first {
		return who.earlier.snatched && who.earlier.left == 0 && a.Left > 0
	}
	p := &who.swarm.peers[who.self]
	return !p.listed() && p.flags&(flagReplaced|flagRecalled) != 0 && p.flags&flagSnatched == 0
}

// notePayer marks a client that begins to download, or is heard as a listed leecher, once its member's token is spent.
// It is no earlier life of the client that spent it, whatever replaces it later.
func (s *Shard) notePayer(who *sender, k *account, a *model.Announce) {
	if a.Authorization.Grant != 0 {
		k.terms.pays = false
	} else if a.Left > 0 && (who.swarm.peers[who.self].listed() || who.first && a.Event == model.EventStarted) {
		_, k.terms.pays = s.spentTokens[subject{a.Member, a.InfoHash}]
	}
}

func (c *cover) extend(by cover) {
	if c.through != 0 {
		by = cover{max(c.through, by.through), lowerOf(c.percent, by.percent), c.restored || by.restored, c.spentAtMs}
	}
	*c = by
}

// dropUnreadOffers forgets those whose replies the client has not read. They may have answered replays.
func (k *keptTerms) dropUnreadOffers(t *tally) {
	if t.Refutes {
		k.offerCount = 0
	}
	for t.Age == proof.Newest && t.ReadAfterMs != 0 && k.offerCount > 0 && k.offers[k.offerCount-1].span.ToMs > t.ReadAfterMs {
		k.offerCount--
	}
}

func (k *keptTerms) offer(o offer) {
	if n := k.offerCount; n > 0 {
		last := &k.offers[n-1]
		if o.through.Up <= last.through.Up && o.through.Down <= last.through.Down {
			return
		}
		switch renamed := firstRenamed(k.offers[:n]); {
		case last.multipliers == o.multipliers, n == offersMax && renamed < 0:
			o.span, k.offerCount = last.span, n-1
		case n == offersMax:
			k.offers[renamed+1].span = k.offers[renamed].span
			k.offerCount = renamed + copy(k.offers[renamed:], k.offers[renamed+1:])
		}
	}
	k.offers[k.offerCount] = o
	k.offerCount++
}

// bill prices the bytes between two positions, and forgets the offers that they use up.
func (k *keptTerms) bill(from, to proof.Pair, today multipliers, waives bool) bill {
	b := bill{fromMs: math.MaxInt64}
	take := func(through proof.Pair, terms multipliers, pricedAtMs int64) (took bool) {
		bytes := proof.Pair{Up: max(0, min(through.Up, to.Up)-from.Up), Down: max(0, min(through.Down, to.Down)-from.Down)}
		covered := billed{Pair: proof.Pair{Down: min(bytes.Down, max(0, k.cover.through-from.Down))}, multipliers: terms}
		covered.down = lowerOf(terms.down, k.cover.percent)
		covered.waived = k.cover.restored && waives && covered.down != 0
		if covered.Down > 0 && covered.Down == bytes.Down {
			covered.Up = bytes.Up
		}
		b.add(covered.since(pricedAtMs))
		b.add(billed{Pair: proof.Pair{Up: bytes.Up - covered.Up, Down: bytes.Down - covered.Down}, multipliers: terms}.since(pricedAtMs))
		from = sumOf(from, bytes)
		return bytes != proof.Pair{}
	}
	kept := 0
	for _, o := range k.offers[:k.offerCount] {
		if take(o.through, o.multipliers, o.pricedAtMs) {
			b.fromMs = min(b.fromMs, o.span.FromMs)
		}
		if o.through.Up > to.Up || o.through.Down > to.Down {
			k.offers[kept], kept = o, kept+1
		}
	}
	k.offerCount = kept
	if take(to, today, 0); b.itemCount == 0 {
		b.items[0], b.itemCount = billed{multipliers: today}, 1
	}
	return b
}
