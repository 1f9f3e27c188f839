package proof

import (
	"cmp"
	"encoding/binary"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Every number is coded as its distance from one that it usually equals, so most take one byte.

func (a *Pair) code(c *codec.Coder, near Pair) {
	codec.Near(c, &a.Up, near.Up)
	codec.Near(c, &a.Down, near.Down)
}

func codeHash[H uint16 | uint32](c *codec.Coder, hash *H, near H) {
	change := *hash ^ near
	codec.Uint(c, &change)
	*hash = change ^ near
}

// codeTime codes a time that is often zero.
func codeTime(c *codec.Coder, atMs *int64, present bool, near int64) {
	if present {
		codec.Near(c, atMs, near)
	}
}

func (f *fact) code(c *codec.Coder, near *fact) {
	echoed := f.echoMs != 0
	codec.Flags(c, &f.stopped, &f.resets, &echoed, &f.inferred, &f.fell, &f.unstopped)
	codec.Near(c, &f.atMs, near.atMs)
	codec.Near(c, &f.line, cmp.Or(near.line, f.atMs<<mintedBits))
	codeTime(c, &f.echoMs, echoed, f.atMs)
	f.total.code(c, near.total)
	f.counter.code(c, f.total.over(near.zero()))
	codec.Near(c, &f.left, near.left)
	codeHash(c, &f.endpoint, near.endpoint)
	codeHash(c, &f.url, near.url)
	codeHash(c, &f.id, near.id)
	if f.id != 0 {
		joins, ties, withholds := f.kin != 0, f.kinRootMs != 0, !f.withheld.none() || f.resumedID != 0
		codec.Flags(c, &f.opened, &f.completed, &f.refused, &joins, &ties, &withholds, &f.parted, &f.guessed)
		if withholds {
			f.withheld.code(c, Pair{})
			codeHash(c, &f.resumedID, f.id)
		}
		codeTime(c, &f.kin, joins, f.line)
		codeTime(c, &f.kinRootMs, ties, f.kin>>mintedBits)
		f.spanned.code(c, f.counter)
		codec.Near(c, &f.rootMs, f.line>>mintedBits)
	}
	if c.Decoding() && (f.atMs|f.echoMs|f.line|f.rootMs|f.left|f.counter.Up|f.counter.Down|f.kin|f.withheld.Up|f.withheld.Down|f.spanned.Up|f.spanned.Down < 0 || !f.total.covers(f.counter)) {
		c.Fail("a fact is impossible")
	}
}

const nameBytes = 4

func codeName(c *codec.Coder, name *uint32) {
	var bytes [nameBytes]byte
	binary.LittleEndian.PutUint32(bytes[:], *name)
	codec.Fixed(c, bytes[:])
	*name = binary.LittleEndian.Uint32(bytes[:])
}

// origin is where r's scale begins.
func (r *Record) origin() Pair {
	if r.lifted {
		return lift
	}
	return Pair{}
}

// A receipt's fact is coded near one of these, which never change.
var zeroFact, liftFact = fact{}, fact{total: lift}

func (r *Record) originFact() *fact {
	if r.lifted {
		return &liftFact
	}
	return &zeroFact
}

// Code implements codec.Value. A decoded record points into its input, which it never changes.
func (r *Record) Code(c *codec.Coder) { r.code(c, true) }

// ReadHead decodes the record that c is at without its runs, facts and numbers, which may be thousands. The result can tell
// where the counters stand and how the client behaves. It must not count anything or be stored.
func (r *Record) ReadHead(c *codec.Coder) { r.code(c, false) }

func (r *Record) code(c *codec.Coder, whole bool) {
	if c.Decoding() {
		*r = Record{}
	}
	paused, unheard, sees, numbered := r.stoppedMs != 0, r.unheardMs != 0, len(r.seen) > 0 || r.keeps || r.inherited, r.numbers != nil
	rekeyed, summed := r.rekeyedMs != 0, !r.runs.empty()
	tiered, cloned := !c.Decoding() && r.ends != ends{}, r.clone.endpoint != 0
	codeName(c, &r.name)
	var begun bool
	if codec.Flags(c, &r.lifted, &r.resets, &r.latest.Stopped, &r.echoes, &r.follows, &r.crowded, &r.named, &summed, &begun); begun {
		var b beginning
		b.code(c)
		b.expand(r)
		return
	}
	codec.Flags(c, &paused, &unheard, &sees, &numbered, &r.bare, &r.ignores, &rekeyed, &tiered, &cloned)
	r.latest.code(c, r.origin(), &r.paid, &r.currentMs, &r.echoedMs, &r.runUp)
	codec.Uint(c, &r.home)
	codec.Near(c, &r.stampMs, r.currentMs)
	codeTime(c, &r.stoppedMs, paused, r.currentMs)
	codeTime(c, &r.pausedMs, paused, r.stoppedMs)
	codeTime(c, &r.unheardMs, unheard, r.currentMs)
	codeTime(c, &r.rekeyedMs, rekeyed, r.currentMs)
	if tiered {
		r.ends.code(c, r.currentMs, r.paid)
	}
	if cloned {
		r.clone.code(c, r.currentMs)
	}
	if sees {
		opens, dated, sorted := r.opening.sinceMs != 0, r.ids.heard != 0, r.series.count != 0
		codec.Flags(c, &r.united, &r.several, &r.keeps, &r.resumedBare, &r.inherited, &opens, &r.doubled, &dated, &sorted, &r.wide)
		if sorted {
			r.series.code(c, r.currentMs)
		}
		if dated {
			r.ids.code(c, r.currentMs)
		}
		if opens {
			r.opening.code(c, r.currentMs)
		}
		r.ended.code(c, Pair{})
		codec.Borrowed(c, &r.seen)
		codec.Uint(c, &r.unanswered)
		codec.Uint(c, &r.idled)
		codec.Uint(c, &r.watched)
		codec.Near(c, &r.idledMs, r.currentMs)
	}
	if !whole {
		return
	}
	if summed {
		r.runs.code(c, r.currentMs)
	}
	if numbered {
		// The copies keep the coder off the heap in the usual case.
		coder, numbers := *c, r.numbers
		codec.Optional(&coder, &numbers)
		*c, r.numbers = coder, numbers
	}
	r.codeFacts(c)
}

// code codes l among the fields of its record that it lies near.
func (l *Reading) code(c *codec.Coder, origin Pair, paid *Pair, currentMs, echoedMs, runUp *int64) {
	paid.code(c, origin)
	codec.Int(c, currentMs)
	codec.Near(c, &l.ChangedAtMs, *currentMs)
	codec.Near(c, echoedMs, *currentMs)
	codec.Near(c, runUp, origin.Up)
	codec.Near(c, &l.Uploaded, paid.Up-*runUp)
	codec.Near(c, &l.Downloaded, paid.over(origin).Down)
	codec.Int(c, &l.Left)
}

// ReadLatest returns the Latest of the record that c is at, and reads no further.
func ReadLatest(c *codec.Coder) (l Reading) {
	const flagLifted, flagHasStopped = 1 << 0, 1 << 2
	var flags uint16
	codeName(c, new(uint32))
	if codec.Uint(c, &flags); flags&flagBegun != 0 {
		var b beginning
		b.code(c)
		return Reading{Left: b.left, ChangedAtMs: b.atMs}
	}
	codec.Uint(c, new(uint16))
	var origin Pair
	if l.Stopped = flags&flagHasStopped != 0; flags&flagLifted != 0 {
		origin = lift
	}
	l.code(c, origin, new(Pair), new(int64), new(int64), new(int64))
	return l
}

func (r *Record) codeFacts(c *codec.Coder) {
	if r.factCount = codec.Len(c, r.factCount); r.factCount > factsMax || len(r.seen)%r.printBytes() != 0 || r.paid.Up|r.paid.Down|r.ended.Up|r.ended.Down < 0 {
		c.Fail("a record is impossible")
		r.factCount = 0
	}
	l := &r.latest
	near := &fact{atMs: l.ChangedAtMs, counter: l.counter(), total: r.paid, left: l.Left, endpoint: r.home}
	for i := r.factCount - 1; i >= 0; i-- {
		r.facts[i].code(c, near)
		near = &r.facts[i]
	}
}

// Append appends r's encoding, which holds no pointer and no address. dst must not overlap what r was decoded from.
func (r *Record) Append(dst []byte) []byte {
	c := codec.Encoder(dst)
	r.Code(&c)
	return c.Buffer()
}

// Decode reads what Append wrote. No bytes are the zero Record.
func (r *Record) Decode(bytes []byte) error {
	if len(bytes) == 0 {
		*r = Record{}
		return nil
	}
	c := codec.Decoder(bytes)
	r.Code(&c)
	return c.Finish()
}

// receiptOf returns a receipt that holds f and r's name. It is not signed, since forging it gains no more
// than forging uploaded. Counters too large to fit are given none.
func (r *Record) receiptOf(f *fact, scratch *Scratch) model.Receipt {
	c, name := codec.Encoder(scratch.receipt[:0]), r.name
	codeName(&c, &name)
	f.code(&c, r.originFact())
	return model.ReceiptOf(c.Buffer())
}

// open reads the fact in a receipt of r's into f, which is zero and otherwise stays so.
func (r *Record) open(receipt *model.Receipt, nowMs int64, f *fact) (ok bool) {
	bytes := receipt.Bytes()
	if len(bytes) < nameBytes || !r.Begun() || binary.LittleEndian.Uint32(bytes) != r.name {
		return false
	}
	c := codec.Decoder(bytes[nameBytes:])
	if f.code(&c, r.originFact()); c.Finish() != nil || f.atMs > max(nowMs, r.stampMs) {
		*f = fact{}
		return false
	}
	return true
}

// Issued reports whether a brings back a tracker id or a ticket of r's.
func (r *Record) Issued(a *model.Announce, nowMs int64) bool {
	return r.echoOf(a, nowMs, new(fact)) || r.open(&a.Ticket, nowMs, new(fact))
}

// echoOf is open for a's tracker id, which may be of an earlier level.
func (r *Record) echoOf(a *model.Announce, nowMs int64, echo *fact) (ok bool) {
	if a.TrackerID.Chain != 0 {
		if f, ok := r.inheritedEcho(a); ok && f.atMs <= nowMs {
			*echo = f
			return true
		}
	}
	ok = r.open(&a.Echo, nowMs, echo)
	echo.line = echo.provenLine()
	return ok
}

// ticketOf is open for a's ticket, and reports whether that was issued for these counters and this endpoint.
func (r *Record) ticketOf(a *model.Announce, q *request, ticket *fact) bool {
	return r.open(&a.Ticket, q.atMs, ticket) && ticket.counter == q.counter && ticket.stopped == q.stopped && ticket.endpoint == q.endpoint
}
