package proof

import "github.com/lanternhold/lanternhold/internal/core/model"

// This file reads and writes the bytes of Record.Code and fact.code under codec.SetSparse, in the one shape that a Chain has.
// A record's head takes one mask, and its hearing three bits of the next. A fact with an echo takes eight bits, so each
// has the rest of one mask and three bits of another. Only the oldest may lack an echo.

// The flags that a Chain's record has, and those that it may have.
const (
	flagEchoes, flagFollows         = 1 << 3, 1 << 4
	flagSees, flagBare, flagIgnores = 1 << 2, 1 << 4, 1 << 5
	flagEchoed                      = 1 << 2 // of a fact
)

// The bits of the head's mask. Those between say that the total is not the counter.
const (
	headUp, headDown, headChanged, headEchoed, headStamp = 1 << 7, 1 << 6, 1 << 5, 1 << 4, 1 << 0

	headBits = headUp | headDown | headChanged | headEchoed | headStamp
)

// The bits of the further masks. The top three are the hearing's in the first, and the fact's before in the others.
const (
	hearingIdled = 1 << 5
	linkLeft     = 1 << 5

	linkAt, linkLine, linkEcho, linkUp, linkDown = 1 << 4, 1 << 3, 1 << 2, 1 << 1, 1 << 0
	// A fact without an echo has its total's bits one higher. It leaves the last bit and the next mask's first to its counter.
	linkBits = linkAt | linkLine | linkEcho | linkUp | linkDown
)

// headAt is the position of the head's mask, which follows the name and two bytes of flags.
const headAt = 6

// read reports whether an encoded record has the shape of a Chain.
func (c *Chain) read(record []byte) bool {
	p := &c.stored
	if len(record) <= headAt || record[4]&^flagFollows != flagEchoes || record[5]&^(flagBare|flagIgnores) != flagSees {
		return false
	}
	mask, at := record[headAt], uint(headAt+1)
	if mask&^headBits != 0 || !p.Load(record) {
		return false
	}
	var paid Pair
	if mask&headUp != 0 {
		paid.Up, at = p.Int(at)
	}
	if mask&headDown != 0 {
		paid.Down, at = p.Int(at)
	}
	currentMs, at := p.Int(at)
	changedAtMs, echoedMs, stampMs := currentMs, currentMs, currentMs
	if mask&headChanged != 0 {
		changedAtMs, at = p.Unusual(at, currentMs)
	}
	if mask&headEchoed != 0 {
		echoedMs, at = p.Unusual(at, currentMs)
	}
	left, at := p.Int(at)
	home, at := p.Uint(at)
	if mask&headStamp != 0 {
		stampMs, at = p.Unusual(at, currentMs)
	}
	c.name, c.Before = [nameBytes]byte(record), Reading{Uploaded: paid.Up, Downloaded: paid.Down, Left: left, ChangedAtMs: changedAtMs}
	c.home, c.echoedMs, c.stampMs, c.end = uint16(home), echoedMs, stampMs, uint(len(record))
	inRange := uint64(paid.Up|paid.Down|left|(changedAtMs-1)|echoedMs|stampMs) < chainedMax && home>>16 == 0 && c.name != [nameBytes]byte{}
	return inRange && c.readHearing(at) && c.readLinks()
}

// readHearing passes over a hearing that an echo leaves as it is.
func (c *Chain) readHearing(at uint) bool {
	const printBytes = printBytesMax - 1
	p := &c.stored
	flags, mask, seen := p.Byte(at), p.Byte(at+1), p.Byte(at+2)
	c.hearingAt, c.factsMaskAt, at = at, at+1, at+3+uint(seen)
	rest := p.Bytes(at)
	unanswered, idled, watched, idledMs, count := rest[0], rest[1], rest[2], rest[3], rest[4]
	c.factsAt, c.count = at+4, int(count)
	settled := flags|idled|idledMs == 0 && mask&^linkBits == hearingIdled && unanswered|watched < 0x80
	return settled && seen > 0 && seen <= printBytes*echoersSeenMax && seen%printBytes == 0 && count-1 < factsMax
}

func (c *Chain) readLinks() bool {
	p, at := &c.stored, c.factsAt+1
	mask, links := p.Byte(c.factsMaskAt), c.links[1:1+c.count]
	l := link{atMs: c.Before.ChangedAtMs, counter: c.Before.counter(), left: c.Before.Left}
	for i := range links {
		flags, newer := p.Byte(at), l
		if at++; mask&linkAt != 0 {
			l.atMs, at = p.Unusual(at, l.atMs)
		}
		if i == 0 {
			if c.line = l.atMs << mintedBits; mask&linkLine != 0 {
				c.line, at = p.Unusual(at, c.line)
			}
		} else if mask&linkLine != 0 || l.atMs >= newer.atMs {
			return false
		}
		// later is the bit that left has in the next mask, and all that this may have above the next fact's.
		later := byte(linkLeft)
		switch {
		case flags == flagEchoed && mask&linkEcho != 0:
			if l.echoMs, at = p.Unusual(at, l.atMs); l.echoMs <= 0 || l.echoMs >= l.atMs {
				return false
			}
		case flags == 0 && i == len(links)-1 && mask&linkDown == 0:
			l.echoMs, mask, later = 0, mask>>1, linkLeft<<1
		default:
			return false
		}
		if mask&linkUp != 0 {
			l.counter.Up, at = p.Unusual(at, l.counter.Up)
		}
		if mask&linkDown != 0 {
			l.counter.Down, at = p.Unusual(at, l.counter.Down)
		}
		if mask, at = p.Byte(at), at+1; mask&later != 0 {
			l.left, at = p.Unusual(at, l.left)
		}
		// Its endpoint, URL and peer id are coded by how they differ from the newer one's.
		endpoint, url := p.Byte(at), uint64(p.Byte(at+1))
		if at += 2; i == 0 {
			url, at = p.Uint(at - 1)
			c.url, url = uint16(url), url>>16
		}
		sameWay := uint64(endpoint|p.Byte(at)|mask&^(later|linkBits))|url == 0
		if !sameWay || uint64(l.atMs|l.counter.Up|l.counter.Down|l.left) >= chainedMax || !newer.counter.covers(l.counter) {
			return false
		}
		links[i], at = l, at+1
	}
	return at == c.end && links[0].counter == c.Before.counter() && uint64(c.line-1) < chainedMax<<mintedBits && mask&linkBits == 0
}

// readEcho returns the time of a receipt that the chain has issued for its latest reading, or zero.
func (c *Chain) readEcho(echo *model.Receipt) (atMs int64) {
	p, bytes := &c.work, echo.Bytes()
	p.Load(bytes)
	flags := p.Byte(4)
	atMs, at := p.Int(5)
	line, at := p.Int(at)
	var echoMs int64
	if flags == flagEchoed {
		echoMs, at = p.Int(at)
	}
	up, at := p.Int(at)
	down, at := p.Int(at)
	begunAt := p.Byte(at) | p.Byte(at+1)
	left, at := p.Int(at + 2)
	endpoint, at := p.Uint(at)
	url, at := p.Uint(at)
	whole := flags&^flagEchoed|begunAt|p.Byte(at) == 0 && at+1 == uint(len(bytes)) && atMs+echoMs >= 0 && uint64(atMs) < chainedMax
	sameWay := [nameBytes]byte(p[:]) == c.name && atMs<<mintedBits+line == c.line && endpoint == uint64(c.home) && url == uint64(c.url)
	if !whole || !sameWay || up != c.Before.Uploaded || down != c.Before.Downloaded || left != c.Before.Left {
		return 0
	}
	return atMs
}

// IssueReceipt sets the Outcome's Receipt in r, which must be none.
func (c *Chain) IssueReceipt(r *model.Receipt) {
	p, l := &c.work, &c.links[0]
	*(*[nameBytes]byte)(p[:]), p[4] = c.name, flagEchoed
	at := p.PutInt(5, l.atMs)
	at = p.PutInt(at, c.line-l.atMs<<mintedBits)
	at = p.PutInt(at, l.echoMs-l.atMs)
	at = p.PutInt(at, l.counter.Up)
	at = p.PutInt(at, l.counter.Down)
	at = p.PutInt(p.PutByte(p.PutByte(at, 0), 0), l.left)
	at = p.PutUint(at, uint64(c.home))
	at = p.PutUint(at, uint64(c.url))
	r.Extend(p[:p.PutByte(at, 0)])
}

// Append appends the record's encoding after the announce. It may be called once.
func (c *Chain) Append(dst []byte) []byte {
	p, after := &c.work, &c.After
	*(*[headAt]byte)(p[:]), p[headAt] = [headAt]byte(c.stored[:]), 0
	at := p.PutNear(headAt+1, headAt, headUp, after.Uploaded, 0)
	at = p.PutNear(at, headAt, headDown, after.Downloaded, 0)
	at = p.PutInt(at, c.nowMs)
	at = p.PutNear(at, headAt, headChanged, after.ChangedAtMs, c.nowMs)
	at = p.PutNear(at, headAt, headEchoed, c.echoedMs, c.nowMs)
	at = p.PutInt(at, after.Left)
	at = p.PutUint(at, uint64(c.home))
	at = p.PutNear(at, headAt, headStamp, c.stampMs, c.nowMs)
	if *after == c.Before {
		return append(append(dst, p[:at]...), c.stored[c.hearingAt:c.end]...)
	}
	maskAt := at + c.factsMaskAt - c.hearingAt
	at += uint(copy(p[at:], c.stored[c.hearingAt:c.factsAt]))
	p.PutByte(maskAt, hearingIdled)
	return append(dst, p[:c.writeLinks(at, maskAt, c.kept())]...)
}

func (c *Chain) writeLinks(at, maskAt uint, links []link) (end uint) {
	p := &c.work
	at = p.PutByte(at, byte(len(links)))
	newer := &link{atMs: c.After.ChangedAtMs, counter: c.After.counter(), left: c.After.Left}
	for i := range links {
		l, flags, shift := &links[i], byte(flagEchoed), 0
		if l.echoMs == 0 {
			flags, shift = 0, 1
		}
		at = p.PutNear(p.PutByte(at, flags), maskAt, linkAt, l.atMs, newer.atMs)
		if i == 0 {
			at = p.PutNear(at, maskAt, linkLine, c.line, l.atMs<<mintedBits)
		}
		if l.echoMs != 0 {
			at = p.PutNear(at, maskAt, linkEcho, l.echoMs, l.atMs)
		}
		at = p.PutNear(at, maskAt, linkUp<<shift, l.counter.Up, newer.counter.Up)
		maskAt = p.PutNear(at, maskAt, linkDown<<shift, l.counter.Down, newer.counter.Down)
		at = p.PutByte(p.PutNear(p.PutByte(maskAt, 0), maskAt, linkLeft<<shift, l.left, newer.left), 0)
		if newer = l; i == 0 {
			at = p.PutUint(at, uint64(c.url))
		} else {
			at = p.PutByte(at, 0)
		}
		at = p.PutByte(at, 0)
	}
	return at
}
