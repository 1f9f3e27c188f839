package proof

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// This file reads and writes the bytes of Record.Code and fact.code under codec.SetSparse, in the one shape that a Chain has.

// The flags that a Chain's record has, and those that it may have. Those past the seventh take a further byte.
const (
	flagEchoes, flagFollows, flagSummed         = 1 << 3, 1 << 4, 1 << 7
	flagSees, flagBare, flagIgnores, flagTiered = 1 << 2, 1 << 4, 1 << 5, 1 << 7
	flagWide                                    = 1 << 9 // of its hearing
	flagStarted                                 = 1 << 5 // of Transmission's ends
	// These are a fact's, and flagOpened is among the further ones of Transmission's.
	flagStopped, flagEchoed, flagUnstopped, flagOpened = 1 << 0, 1 << 2, 1 << 5, 1 << 0
)

// resumedBytesMax bounds a record that has runs, so that a further link and run and a longer head still fit in a codec.Page.
const resumedBytesMax = 288

// read reports whether an encoded record has the shape of a Chain.
func (c *Chain) read(record []byte, h habit) bool {
	p, tier := &c.stored, uint64(0)
	if h == tiered {
		tier = flagTiered
	}
	if len(record) <= nameBytes || record[nameBytes]&^(flagFollows|flagSummed) != flagEchoes || !p.Load(record) {
		return false
	}
	first, at := p.Uint(nameBytes)
	second, at := p.Uint(at)
	if first&^(flagFollows|flagSummed) != flagEchoes || second&^(flagBare|flagIgnores) != flagSees|tier || at > nameBytes+4 {
		return false
	}
	var m codec.Masks
	var paid Pair
	c.headAt, c.runs.stored = at, first&flagSummed != 0
	paid.Up, at = p.Near(&m, at, 0)
	paid.Down, at = p.Near(&m, at, 0)
	currentMs, at := p.Int(at)
	changedAtMs, at := p.Near(&m, at, currentMs)
	c.echoedMs, at = p.Near(&m, at, currentMs)
	c.runUp, at = p.Near(&m, at, 0)
	up, at := p.Near(&m, at, paid.Up-c.runUp)
	down, at := p.Near(&m, at, paid.Down)
	left, at := p.Int(at)
	home, at := p.Uint(at)
	c.stampMs, at = p.Near(&m, at, currentMs)
	c.name, c.Before = [nameBytes]byte(record), Reading{Uploaded: up, Downloaded: down, Left: left, ChangedAtMs: changedAtMs}
	c.home, c.endsAt, c.end, c.zero = uint16(home), at, uint(len(record)), Pair{paid.Up - up, paid.Down - down}
	if h == tiered {
		if at++; p.Byte(c.endsAt) != flagStarted {
			return false
		}
	}
	if resumed := !c.zero.none(); resumed && h != plain || (resumed || c.runs.stored) && len(record) > resumedBytesMax {
		return false
	}
	numbers := up | down | left | c.zero.Up | c.zero.Down | c.runUp | (changedAtMs - 1) | c.echoedMs | c.stampMs
	if uint64(numbers) >= chainedMax || home>>16 != 0 || c.name == [nameBytes]byte{} || !c.readHearing(&m, at) {
		return false
	}
	if at = c.runsAt; c.runs.stored {
		rest := p.Decoder(&m, at, c.end)
		c.runs.runs = runs{}
		c.runs.code(&rest, currentMs)
		at = m.After(&rest)
	}
	return c.readLinks(&m, at, h)
}

// readHearing passes over a hearing that an echo leaves as it is.
func (c *Chain) readHearing(m *codec.Masks, at uint) bool {
	p := &c.stored
	flags, at := p.Uint(at)
	seenAt := p.Usual(m, at, 2)
	seen, printBytes := p.Byte(seenAt), byte(printBytesMax-1)
	whole := seen%(printBytesMax-1) == 0
	if flags == flagWide {
		flags, printBytes, whole = 0, printBytesMax, seen%printBytesMax == 0
	}
	c.hearingAt, at = at, seenAt+1+uint(seen)
	unanswered, idled, watched := p.Byte(at), p.Byte(at+1), p.Byte(at+2)
	idledMs, at := p.Near(m, at+3, 1<<62)
	c.runsAt, c.runs.full = at, seen == printBytes*echoersSeenMax
	settled := flags == 0 && idled == 0 && idledMs == 0 && unanswered|watched|seen < 0x80
	return settled && seen > 0 && seen <= printBytes*echoersSeenMax && whole && at < c.end
}

func (c *Chain) readLinks(m *codec.Masks, at uint, h habit) bool {
	p, allowed := &c.stored, c.linkFlags()
	if c.count, at = int(p.Byte(at)), at+1; c.count == 0 || c.count > factsMax {
		return false
	}
	links, latest := c.links[1:1+c.count], c.Before.counter()
	newer := &link{atMs: c.Before.ChangedAtMs, counter: latest, total: Pair{c.zero.Up + latest.Up, c.zero.Down + latest.Down}, left: c.Before.Left}
	newerZero := c.zero
	for i := range links {
		l := &links[i]
		l.flags, l.echoMs = p.Byte(at), 0
		if l.atMs, at = p.Near(m, at+1, newer.atMs); i == 0 {
			c.line, at = p.Near(m, at, l.atMs<<mintedBits)
		} else if at = p.Usual(m, at, 1); l.atMs >= newer.atMs {
			return false
		}
		if l.flags&flagEchoed != 0 {
			if l.echoMs, at = p.Near(m, at, l.atMs); l.echoMs <= 0 || l.echoMs >= l.atMs {
				return false
			}
		}
		l.total.Up, at = p.Near(m, at, newer.total.Up)
		l.total.Down, at = p.Near(m, at, newer.total.Down)
		if l.counter = l.total; c.zero.none() {
			at = p.Usual(m, at, 2)
		} else {
			usual := l.total.over(newerZero)
			l.counter.Up, at = p.Near(m, at, usual.Up)
			l.counter.Down, at = p.Near(m, at, usual.Down)
		}
		l.left, at = p.Near(m, at, newer.left)
		// Its endpoint, URL and peer id are coded by how they differ from the newer one's.
		differs, zero := uint64(p.Byte(at)|l.flags&^allowed), l.zero()
		if i == 0 {
			url, idAt := p.Uint(at + 1)
			id, next := p.Uint(idAt)
			c.url, differs, at = uint16(url), differs|url>>16|(id^uint64(c.id)), next
		} else {
			differs, at = differs|uint64(p.Byte(at+1)|p.Byte(at+2)), at+3
		}
		if h == tiered { // its tracker ids span its counter, and are as old as its line
			differs, at = differs|uint64(p.Byte(at)^flagOpened), p.Usual(m, at+1, 3)
		}
		if h == plain { // an older link may have ended a run
			allowed |= flagStopped
		}
		if differs != 0 || uint64(l.atMs|l.counter.Up|l.counter.Down|zero.Up|zero.Down|l.left) >= chainedMax || !newer.total.covers(l.total) {
			return false
		}
		// It is of the newer one's run, or has ended before that began.
		if (zero != newerZero || l.flags&flagStopped != 0) && !newerZero.covers(l.total) {
			return false
		}
		newer, newerZero = l, zero
	}
	const lineMin = (2*patienceMs + 1) << mintedBits // for ends.markOf
	return at == c.end && links[0].counter == latest && links[0].zero() == c.zero && c.line >= lineMin && c.line < chainedMax<<mintedBits
}

// linkFlags returns those that a link may have.
func (c *Chain) linkFlags() byte {
	if c.id != 0 {
		return flagEchoed | flagUnstopped
	}
	return flagEchoed
}

// readEcho returns the time of a receipt that the chain has issued for its latest reading, or zero.
func (c *Chain) readEcho(echo *model.Receipt) (atMs int64) {
	p, bytes := &c.work, echo.Bytes()
	p.Load(bytes)
	flags := p.Byte(nameBytes)
	atMs, at := p.Int(nameBytes + 1)
	line, at := p.Int(at)
	var echoMs int64
	if flags&flagEchoed != 0 {
		echoMs, at = p.Int(at)
	}
	up, at := p.Int(at)
	down, at := p.Int(at)
	upLess, at := p.Int(at)
	downLess, at := p.Int(at)
	differs := flags &^ c.linkFlags()
	left, at := p.Int(at)
	endpoint, at := p.Uint(at)
	url, at := p.Uint(at)
	id, at := p.Uint(at)
	if c.id != 0 {
		differs, at = differs|(p.Byte(at)^flagOpened)|p.Byte(at+1)|p.Byte(at+2)|p.Byte(at+3), at+4
	}
	whole := differs == 0 && at == uint(len(bytes)) && atMs+echoMs >= 0 && uint64(atMs) < chainedMax
	sameWay := [nameBytes]byte(p[:]) == c.name && atMs<<mintedBits+line == c.line && endpoint == uint64(c.home) && url == uint64(c.url) && id == uint64(c.id)
	if !whole || !sameWay || (Pair{up, down}) != c.links[1].total || (Pair{-upLess, -downLess}) != c.zero || left != c.Before.Left {
		return 0
	}
	return atMs
}

// IssueReceipt sets the Outcome's Receipt in r, which must be none.
func (c *Chain) IssueReceipt(r *model.Receipt) {
	p, l := &c.work, &c.links[0]
	*(*[nameBytes]byte)(p[:]), p[nameBytes] = c.name, l.flags
	at := p.PutInt(nameBytes+1, l.atMs)
	at = p.PutInt(at, c.line-l.atMs<<mintedBits)
	at = p.PutInt(at, l.echoMs-l.atMs)
	at = p.PutInt(at, l.total.Up)
	at = p.PutInt(at, l.total.Down)
	at = p.PutInt(p.PutInt(p.PutInt(at, -c.zero.Up), -c.zero.Down), l.left)
	at = p.PutUint(at, uint64(c.home))
	at = p.PutUint(at, uint64(c.url))
	if at = p.PutUint(at, uint64(c.id)); c.id != 0 {
		at += uint(copy(p[at:], []byte{flagOpened, 0, 0, 0}))
	}
	r.Extend(p[:at])
}

// Append appends the record's encoding after the announce. It may be called once.
func (c *Chain) Append(dst []byte) []byte {
	p, after, paid := &c.work, &c.After, c.links[0].total
	var m codec.Masks
	*(*[8]byte)(p[:]) = [8]byte(c.stored[:])
	at := p.PutNear(&m, c.headAt, paid.Up, 0)
	at = p.PutNear(&m, at, paid.Down, 0)
	at = p.PutInt(at, c.nowMs)
	at = p.PutNear(&m, at, after.ChangedAtMs, c.nowMs)
	at = p.PutNear(&m, at, c.echoedMs, c.nowMs)
	at = p.PutNear(&m, at, c.runUp, 0)
	at = p.PutNear(&m, at, after.Uploaded, paid.Up-c.runUp)
	at = p.PutNear(&m, at, after.Downloaded, paid.Down)
	at = p.PutInt(at, after.Left)
	at = p.PutUint(at, uint64(c.home))
	at = p.PutNear(&m, at, c.stampMs, c.nowMs)
	if *after == c.Before && !c.runs.stored { // the head has taken just one mask, so the rest stays as it is
		return append(append(dst, p[:at]...), c.stored[c.endsAt:c.end]...)
	}
	// The hearing has its flags, a mask that it shares with what follows, and at its end a zero time.
	maskAt := at + c.hearingAt - c.endsAt
	at += uint(copy(p[at:], c.stored[c.endsAt:c.runsAt-1]))
	p.PutUsual(&m, maskAt, 2)
	if at = p.PutNear(&m, at, 0, c.nowMs); c.runs.stored {
		rest := p.Encoder(&m, at)
		c.runs.code(&rest, c.nowMs)
		at = m.After(&rest)
	}
	return append(dst, p[:c.writeLinks(&m, at, c.kept())]...)
}

func (c *Chain) writeLinks(m *codec.Masks, at uint, links []link) (end uint) {
	p := &c.work
	at = p.PutByte(at, byte(len(links)))
	newer := &link{atMs: c.After.ChangedAtMs, counter: c.After.counter(), total: c.links[0].total, left: c.After.Left}
	for i := range links {
		l := &links[i]
		if at = p.PutNear(m, p.PutByte(at, l.flags), l.atMs, newer.atMs); i == 0 {
			at = p.PutNear(m, at, c.line, l.atMs<<mintedBits)
		} else {
			at = p.PutUsual(m, at, 1)
		}
		if l.echoMs != 0 {
			at = p.PutNear(m, at, l.echoMs, l.atMs)
		}
		at = p.PutNear(m, at, l.total.Up, newer.total.Up)
		if at = p.PutNear(m, at, l.total.Down, newer.total.Down); c.zero.none() {
			at = p.PutUsual(m, at, 2)
		} else {
			usual := l.total.over(newer.zero())
			at = p.PutNear(m, p.PutNear(m, at, l.counter.Up, usual.Up), l.counter.Down, usual.Down)
		}
		if at = p.PutByte(p.PutNear(m, at, l.left, newer.left), 0); i == 0 {
			at = p.PutUint(p.PutUint(at, uint64(c.url)), uint64(c.id))
		} else {
			at = p.PutByte(p.PutByte(at, 0), 0)
		}
		if newer = l; c.id != 0 {
			at = p.PutUsual(m, p.PutByte(at, flagOpened), 3)
		}
	}
	return at
}
