package proof

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// This file reads and writes the bytes of Record.Code and fact.code under codec.SetSparse, in the one shape that a Chain has.

// The flags that a Chain's record has, and those that it may have.
const (
	flagEchoes, flagFollows         = 1 << 3, 1 << 4
	flagSees, flagBare, flagIgnores = 1 << 2, 1 << 4, 1 << 5
	// Transmission's has ends too, which takes its flags to a further byte.
	flagTiered  = 1 << 7
	flagStarted = 1 << 5 // of those ends
	// These are a fact's, and flagOpened is among the further ones of Transmission's.
	flagEchoed, flagUnstopped, flagOpened = 1 << 2, 1 << 5, 1 << 0
)

// read reports whether an encoded record has the shape of a Chain.
func (c *Chain) read(record []byte) bool {
	const flagsAt = nameBytes
	p, at, flags := &c.stored, uint(flagsAt+2), byte(flagSees)
	if c.id != 0 {
		at, flags = at+1, flags|flagTiered
	}
	if len(record) <= int(at) || record[flagsAt]&^flagFollows != flagEchoes || record[flagsAt+1]&^(flagBare|flagIgnores) != flags {
		return false
	}
	if c.headAt = at; c.id != 0 && record[flagsAt+2] != 1 || !p.Load(record) {
		return false
	}
	var m codec.Masks
	up, at := p.Near(&m, at, 0)
	down, at := p.Near(&m, at, 0)
	currentMs, at := p.Int(at)
	changedAtMs, at := p.Near(&m, at, currentMs)
	c.echoedMs, at = p.Near(&m, at, currentMs)
	left, at := p.Int(p.Usual(&m, at, 3)) // the run began at the origin, and the counter is the total
	home, at := p.Uint(at)
	c.stampMs, at = p.Near(&m, at, currentMs)
	c.name, c.Before = [nameBytes]byte(record), Reading{Uploaded: up, Downloaded: down, Left: left, ChangedAtMs: changedAtMs}
	c.home, c.endsAt, c.end = uint16(home), at, uint(len(record))
	if c.id != 0 {
		if at++; p.Byte(c.endsAt) != flagStarted {
			return false
		}
	}
	inRange := uint64(up|down|left|(changedAtMs-1)|c.echoedMs|c.stampMs) < chainedMax && home>>16 == 0 && c.name != [nameBytes]byte{}
	return inRange && c.readHearing(&m, at) && c.readLinks(&m)
}

// readHearing passes over a hearing that an echo leaves as it is.
func (c *Chain) readHearing(m *codec.Masks, at uint) bool {
	const printBytes = printBytesMax - 1
	p := &c.stored
	flags, seenAt := p.Byte(at), p.Usual(m, at+1, 2)
	seen := p.Byte(seenAt)
	c.hearingAt, at = at, seenAt+1+uint(seen)
	unanswered, idled, watched := p.Byte(at), p.Byte(at+1), p.Byte(at+2)
	idledMs, at := p.Near(m, at+3, 1<<62)
	c.factsAt, c.count = at, int(p.Byte(at))
	settled := flags|idled == 0 && idledMs == 0 && unanswered|watched < 0x80
	return settled && seen > 0 && seen <= printBytes*echoersSeenMax && seen%printBytes == 0 && c.count > 0 && c.count <= factsMax
}

func (c *Chain) readLinks(m *codec.Masks) bool {
	p, at, links := &c.stored, c.factsAt+1, c.links[1:1+c.count]
	newer := &link{atMs: c.Before.ChangedAtMs, counter: c.Before.counter(), left: c.Before.Left}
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
		l.counter.Up, at = p.Near(m, at, newer.counter.Up)
		l.counter.Down, at = p.Near(m, at, newer.counter.Down)
		l.left, at = p.Near(m, p.Usual(m, at, 2), newer.left)
		// Its endpoint, URL and peer id are coded by how they differ from the newer one's.
		differs := uint64(p.Byte(at) | l.flags&^c.linkFlags())
		if i == 0 {
			url, idAt := p.Uint(at + 1)
			id, next := p.Uint(idAt)
			c.url, differs, at = uint16(url), differs|url>>16|(id^uint64(c.id)), next
		} else {
			differs, at = differs|uint64(p.Byte(at+1)|p.Byte(at+2)), at+3
		}
		if c.id != 0 { // its tracker ids span its counter, and are as old as its line
			differs, at = differs|uint64(p.Byte(at)^flagOpened), p.Usual(m, at+1, 3)
		}
		if differs != 0 || uint64(l.atMs|l.counter.Up|l.counter.Down|l.left) >= chainedMax || !newer.counter.covers(l.counter) {
			return false
		}
		newer = l
	}
	const lineMin = (2*patienceMs + 1) << mintedBits // for ends.markOf
	return at == c.end && links[0].counter == c.Before.counter() && c.line >= lineMin && c.line < chainedMax<<mintedBits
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
	differs := flags&^c.linkFlags() | p.Byte(at) | p.Byte(at+1)
	left, at := p.Int(at + 2)
	endpoint, at := p.Uint(at)
	url, at := p.Uint(at)
	id, at := p.Uint(at)
	if c.id != 0 {
		differs, at = differs|(p.Byte(at)^flagOpened)|p.Byte(at+1)|p.Byte(at+2)|p.Byte(at+3), at+4
	}
	whole := differs == 0 && at == uint(len(bytes)) && atMs+echoMs >= 0 && uint64(atMs) < chainedMax
	sameWay := [nameBytes]byte(p[:]) == c.name && atMs<<mintedBits+line == c.line && endpoint == uint64(c.home) && url == uint64(c.url) && id == uint64(c.id)
	if !whole || !sameWay || up != c.Before.Uploaded || down != c.Before.Downloaded || left != c.Before.Left {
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
	at = p.PutInt(at, l.counter.Up)
	at = p.PutInt(at, l.counter.Down)
	at = p.PutInt(p.PutByte(p.PutByte(at, 0), 0), l.left)
	at = p.PutUint(at, uint64(c.home))
	at = p.PutUint(at, uint64(c.url))
	if at = p.PutUint(at, uint64(c.id)); c.id != 0 {
		at += uint(copy(p[at:], []byte{flagOpened, 0, 0, 0}))
	}
	r.Extend(p[:at])
}

// Append appends the record's encoding after the announce. It may be called once.
func (c *Chain) Append(dst []byte) []byte {
	p, after := &c.work, &c.After
	var m codec.Masks
	*(*[8]byte)(p[:]) = [8]byte(c.stored[:])
	at := p.PutNear(&m, c.headAt, after.Uploaded, 0)
	at = p.PutNear(&m, at, after.Downloaded, 0)
	at = p.PutInt(at, c.nowMs)
	at = p.PutNear(&m, at, after.ChangedAtMs, c.nowMs)
	at = p.PutNear(&m, at, c.echoedMs, c.nowMs)
	at = p.PutInt(p.PutUsual(&m, at, 3), after.Left)
	at = p.PutUint(at, uint64(c.home))
	at = p.PutNear(&m, at, c.stampMs, c.nowMs)
	if *after == c.Before { // the head has taken just one mask, so the rest stays as it is
		return append(append(dst, p[:at]...), c.stored[c.endsAt:c.end]...)
	}
	// The hearing has its flags, a mask that it shares with the first fact, and at its end a zero time.
	maskAt := at + c.hearingAt - c.endsAt + 1
	at += uint(copy(p[at:], c.stored[c.endsAt:c.factsAt-1]))
	p.PutUsual(&m, maskAt, 2)
	at = p.PutNear(&m, at, 0, c.nowMs)
	return append(dst, p[:c.writeLinks(&m, at, c.kept())]...)
}

func (c *Chain) writeLinks(m *codec.Masks, at uint, links []link) (end uint) {
	p := &c.work
	at = p.PutByte(at, byte(len(links)))
	newer := &link{atMs: c.After.ChangedAtMs, counter: c.After.counter(), left: c.After.Left}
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
		at = p.PutNear(m, at, l.counter.Up, newer.counter.Up)
		at = p.PutNear(m, at, l.counter.Down, newer.counter.Down)
		if at = p.PutByte(p.PutNear(m, p.PutUsual(m, at, 2), l.left, newer.left), 0); i == 0 {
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
