package count

import (
	"encoding/binary"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// At rest a Record is its history's bytes, then its other fields, and then two varints:
// a bit for each of those fields that is present, and their length. A field is left out
// when it has its usual value, so an idle seeder takes about 20 bytes. The history comes
// first so that an announce rewrites only the end.

// Decode reads a Record that Encode wrote. The Record takes over bytes, and may change
// them and the room behind them. Any bytes decode to some Record.
func (r *Record) Decode(bytes []byte) {
	length, rest := cutVarint(bytes)
	present, rest := cutVarint(rest)
	at := len(rest) - int(min(length, uint64(len(rest))))
	*r = Record{}
	f := fields{Coder: codec.Decoder(rest[at:]), present: present}
	r.code(&f)
	r.history.bytes = bytes[:at]
	r.history.legacyBytes = min(max(0, r.history.legacyBytes), int64(at))
}

// Encode returns the Record's bytes, in place if there is room. It ends the use of r.
func (r *Record) Encode() []byte {
	f := fields{Coder: codec.Encoder(r.history.bytes)}
	r.code(&f)
	bytes := f.Buffer()
	return binary.AppendUvarint(binary.AppendUvarint(bytes, f.present), uint64(len(bytes)-len(r.history.bytes)))
}

// fields codes up to 64 values, of which it leaves out the usual ones.
type fields struct {
	codec.Coder
	present uint64
	next    uint8
}

// has codes whether the next field is present.
func (f *fields) has(unusual bool) bool {
	if f.next == 64 {
		panic("count: a record has more than 64 fields")
	}
	bit := uint64(1) << f.next
	f.next++
	if unusual && !f.Decoding() {
		f.present |= bit
	}
	return f.present&bit != 0
}

func (f *fields) near(v *int64, usual int64) {
	if f.has(*v != usual) {
		codec.Near(&f.Coder, v, usual)
	} else {
		*v = usual
	}
}

// key is for values of keyBits.
func (f *fields) key(v *uint32, usual uint32) {
	if !f.has(*v != usual) {
		*v = usual
		return
	}
	var raw [4]byte
	binary.LittleEndian.PutUint32(raw[:], *v)
	codec.Fixed(&f.Coder, raw[:])
	*v = binary.LittleEndian.Uint32(raw[:])
}

// code takes the common fields first, so that the bits of an idle seeder fit in a byte or two.
func (r *Record) code(f *fields) {
	c, h := &r.counter, &r.history
	small := int64(h.last.event) | r.rounds<<2 | int64(c.flags)<<5
	if r.midRun {
		small |= 1 << 4
	}
	f.near(&small, 0)
	h.last.event, r.rounds, r.midRun, c.flags = model.Event(small&3), small>>2&3, small&(1<<4) != 0, flags(small>>5)
	f.near(&h.last.hour, 0)
	f.near(&c.changedAtMs, h.last.hour*hourMs)
	f.key(&c.key, 0)
	if len(h.bytes) == 0 && !f.Decoding() {
		h.expiresHour = h.last.hour
	}
	f.near(&h.expiresHour, h.last.hour)
	f.near(&c.marks.up, 0)
	f.near(&c.floor.up, c.marks.up)
	f.near(&c.marks.down, 0)
	f.near(&c.floor.down, c.marks.down)
	f.near(&c.left, 0)
	f.near(&c.wanted, c.left+c.marks.down)
	if f.has(c.armedAtMs != 0) {
		codec.Near(&f.Coder, &c.armedAtMs, c.changedAtMs)
	}
	f.near(&h.ceiling, c.marks.volume())
	f.key(&h.last.key, c.key)
	f.near(&h.last.up, c.marks.up)
	f.near(&h.last.down, c.marks.down)
	f.near(&h.last.left, c.left)
	r.codeRare(f)
}

func (r *Record) codeRare(f *fields) {
	c, h := &r.counter, &r.history
	if f.has(r.seq != 0) {
		codec.Uint(&f.Coder, &r.seq)
	}
	f.near(&r.corrupt, 0)
	if f.has(c.ended.untilMs != 0) {
		c.ended.code(&f.Coder)
	}
	if f.has(c.cutOff.untilMs != 0) {
		c.cutOff.code(&f.Coder)
	}
	f.near(&h.legacyBytes, 0)
	f.near(&h.forgotten, 0)
	f.near(&h.forgottenHour, 0)
	if f.has(r.gaps != nil || r.split != nil || len(c.twinKeys) > 0) {
		// The copies keep the Record and its coder off the heap in the common case.
		coder, gaps, split, keys := f.Coder, r.gaps, r.split, c.twinKeys
		codec.SliceOf(&coder, &keys, codec.Uint[uint32])
		codec.Optional(&coder, &gaps)
		codec.Optional(&coder, &split)
		f.Coder, r.gaps, r.split, c.twinKeys = coder, gaps, split, keys
	}
	if f.has(len(r.ports)+len(r.origin) > 0) {
		coder, ports, origin := f.Coder, r.ports, r.origin
		codec.SliceOf(&coder, &ports, codec.Uint[uint16])
		codec.SliceOf(&coder, &origin, codec.Uint[uint32])
		f.Coder, r.ports, r.origin = coder, ports, origin
	}
	if f.has(r.covered.untilMs != 0) {
		r.covered.code(&f.Coder)
	}
	f.near(&c.sharedDown, 0)
	f.near(&r.leftOver, 0)
	f.near(&r.repeats, 0)
	r.heldBack = f.has(r.heldBack)
	r.tiers.codeFields(f)
	h.keptStops = f.has(h.keptStops)
	f.near((*int64)(&r.fetching), int64(unsure))
	h.checked = f.has(h.checked)
	r.chain.codeFields(f, c)
}

func (c *Chain) codeFields(f *fields, beside *counter) {
	if f.key(&c.name, 0); c.name == 0 {
		return
	}
	f.near(&c.mark.up, beside.marks.up)
	f.near(&c.mark.down, beside.marks.down)
	f.near(&c.byCounter.up, c.mark.up)
	f.near(&c.byCounter.down, c.mark.down)
	if f.has(c.roseAtMs != 0) {
		codec.Near(&f.Coder, &c.roseAtMs, beside.changedAtMs)
	}
	if f.has(c.echoedAtMs != 0) {
		codec.Near(&f.Coder, &c.echoedAtMs, beside.changedAtMs)
	}
	if f.has(len(c.heads) > 0) {
		coder, heads := f.Coder, c.heads
		codec.Slice(&coder, &heads)
		f.Coder, c.heads = coder, heads
	}
	c.stopped, c.renewed, c.branched = f.has(c.stopped), f.has(c.renewed), f.has(c.branched)
	if c.stopped {
		f.near(&c.final.up, beside.marks.up)
		f.near(&c.final.down, beside.marks.down)
	}
	joined := c.newcomers[0].atMs != 0
	if f.has(c.unsure || c.crowded || c.rerun || c.multihomed || c.bareStop || joined || c.refused) {
		codec.Flags(&f.Coder, &c.unsure, &c.crowded, &c.rerun, &c.multihomed, &c.bareStop, &joined, &c.refused)
	}
	for i := 0; joined && i < len(c.newcomers); i++ {
		n := &c.newcomers[i]
		if codec.Int(&f.Coder, &n.atMs); n.atMs != 0 {
			codec.Uint(&f.Coder, &n.key)
			codec.Uint(&f.Coder, &n.former)
			codec.Bool(&f.Coder, &n.overtook)
			codec.Near(&f.Coder, &n.base.up, c.mark.up)
			codec.Near(&f.Coder, &n.base.down, c.mark.down)
		}
	}
	for _, m := range [...]*moment{&c.paused, &c.changed} {
		if f.has(m.atMs != 0) {
			codec.Near(&f.Coder, &m.mark.up, c.mark.up)
			codec.Near(&f.Coder, &m.mark.down, c.mark.down)
			codec.Near(&f.Coder, &m.atMs, beside.changedAtMs)
		}
	}
	if f.has(c.startedAtMs != 0) {
		codec.Near(&f.Coder, &c.startedAtMs, beside.changedAtMs)
	}
	if f.has(c.inherited != amounts{}) {
		c.inherited.code(&f.Coder)
	}
	if f.has(c.runKey != 0 || c.wanted != 0 || len(c.ended) > 0) {
		coder, ended := f.Coder, c.ended
		codec.Uint(&coder, &c.runKey)
		codec.Near(&coder, &c.wanted, c.mark.down)
		codec.Slice(&coder, &ended)
		f.Coder, c.ended = coder, ended
	}
	if f.has(c.firstURL != 0) {
		codec.Uint(&f.Coder, &c.firstURL)
	}
}

func (a *amounts) code(c *codec.Coder) {
	codec.Int(c, &a.up)
	codec.Int(c, &a.down)
}

func (s *span) code(c *codec.Coder) {
	s.floor.code(c)
	s.marks.code(c)
	codec.Int(c, &s.wanted)
	codec.Int(c, &s.untilMs)
	codec.Uint(c, &s.key)
}

// Code implements codec.Value.
func (s *split) Code(c *codec.Coder) {
	codec.Slice(c, &s.clients)
	s.surplusOfOne.code(c)
	s.surplusOfMany.code(c)
	codec.Int(c, &s.refutations)
	codec.Bool(c, &s.unsure)
	if c.Decoding() && len(s.clients) == 0 {
		s.clients = make([]client, 1)
	}
}

// Code implements codec.Value.
func (k *client) Code(c *codec.Coder) {
	k.marks.code(c)
	k.floor.code(c)
	for _, n := range [...]*int64{&k.left, &k.wanted, &k.changedAtMs, &k.armedAtMs, &k.sharedDown, &k.heardAtMs, &k.movedAtMs} {
		codec.Int(c, n)
	}
	codec.Uint(c, &k.key)
	codec.SliceOf(c, &k.twinKeys, codec.Uint[uint32])
	codec.Uint(c, &k.flags)
	codec.Uint(c, &k.port)
	k.ended.code(c)
	k.cutOff.code(c)
	for i := range k.endpoints {
		codec.Uint(c, &k.endpoints[i])
	}
}

func (t *tiers) codeFields(f *fields) {
	f.near(&t.moreStarts, 0)
	f.near(&t.others, max(0, t.moreStarts))
	if f.has(t.carried != Carried{}) {
		t.carried.least.code(&f.Coder)
		codec.Near(&f.Coder, &t.carried.most.up, t.carried.least.up)
		codec.Near(&f.Coder, &t.carried.most.down, t.carried.least.down)
		codec.Int(&f.Coder, &t.carried.tiers)
		codec.Int(&f.Coder, &t.carried.left)
		codec.Bool(&f.Coder, &t.carried.refused)
	}
	if f.has(t.joining.heardAtMs != 0) {
		t.joining.Code(&f.Coder)
	}
	if f.has(len(t.live) > 0) {
		coder, live := f.Coder, t.live
		codec.Slice(&coder, &live)
		f.Coder, t.live = coder, live
	}
	if f.has(t.heldAtMs != 0) {
		t.held.code(&f.Coder)
		codec.Int(&f.Coder, &t.held.left)
		codec.Int(&f.Coder, &t.heldAtMs)
	}
	if f.has(t.startURL != 0) {
		codec.Uint(&f.Coder, &t.startURL)
	}
	t.refused, t.released = f.has(t.refused), f.has(t.released)
}

// Code implements codec.Value.
func (k *tier) Code(c *codec.Coder) {
	k.lag.code(c)
	k.last.code(c)
	codec.Int(c, &k.wanted)
	codec.Int(c, &k.heardAtMs)
	codec.Int(c, &k.outrunAtMs)
	codec.Bool(c, &k.confirmed)
}

// Code implements codec.Value.
func (h *head) Code(c *codec.Coder) {
	h.counters.code(c)
	codec.Near(c, &h.totals.up, h.counters.up)
	codec.Near(c, &h.totals.down, h.counters.down)
	codec.Int(c, &h.atMs)
	codec.Near(c, &h.echoedAtMs, h.atMs)
	codec.Flags(c, &h.started, &h.stopped, &h.superseded, &h.resumed, &h.twinned, &h.tookOver, &h.lagging, &h.debut)
	codec.Uint(c, &h.url)
	codec.Int(c, &h.pauses)
	h.withheld.code(c)
}

// Code implements codec.Value.
func (e *endedRun) Code(c *codec.Coder) {
	e.base.code(c)
	codec.Int(c, &e.left)
	codec.Uint(c, &e.key)
	codec.Int(c, &e.pausedAtMs)
	codec.Near(c, &e.startedAtMs, e.pausedAtMs)
	codec.Bool(c, &e.resumed)
}
