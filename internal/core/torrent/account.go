package torrent

import (
	"encoding/binary"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// account is the part of a peer's record that counting and pricing need. At rest it is a string of
// bytes in the shard's arena, or in the cold log. It holds no address, and each rare part takes room
// only while it is in use, so an idle seeder's is its counter and one byte.
//
// A decoded account points into its bytes. Its counter or its heritage is always there.
type account struct {
	// key is the tag of Transmission's key, which is its identity, or zero.
	key     uint32
	counter proof.Record
	// heritage is set until the counter has gone on from it.
	heritage heritage
	// level3 is the count.Record that the client had at the switch of level. For one horizon it tells
	// the replays of earlier requests, and which requests came later. With seq it has the missing numbers.
	level3 []byte
	// homeAtMs is zero unless it began with another tracker's row. See proof.Arrival.
	homeAtMs int64
	// heardAtHome says that it has announced here since.
	heardAtHome bool
	// firstAway and away are the first and the highest of the requests that wait.
	firstAway, away awayRequest
	firstRise       firstRise
	elsewhere       paidElsewhere
	download        download
	// corrupt is the highest of this run.
	corrupt int64
	// repeating says that the last announce which vouched for the counters was a repeat, and so perhaps a copy.
	repeating bool
	terms     keptTerms
	turn      turn
	word      word
}

// heritage is what is known of a client from before its counter began: from an earlier feature level,
// from an import, or from a record that was forgotten. Its Addr is filled in when it is used.
type heritage struct {
	proof.Heritage
	present bool
	// keyTags are the count.KeyTags of a record of an earlier level, which kept no key.
	keyTags [2]uint32
}

func (h *heritage) code(c *codec.Coder) {
	codec.Flags(c, &h.Whole, &h.Blank, &h.Apart, &h.Stopped, &h.Resets, &h.Echoes, &h.HadID)
	codec.Uint(c, &h.Name)
	codePair(c, &h.Counter, proof.Pair{})
	codePair(c, &h.Paid, h.Counter)
	codec.Int(c, &h.Left)
	codec.Int(c, &h.AtMs)
	codec.Uint(c, &h.Seq)
	codec.Uint(c, &h.keyTags[0])
	codec.Uint(c, &h.keyTags[1])
}

func codePair(c *codec.Coder, pair *proof.Pair, near proof.Pair) {
	codec.Near(c, &pair.Up, near.Up)
	codec.Near(c, &pair.Down, near.Down)
}

// The bits that begin an account's encoding. The usual ones fit in its first byte.
const (
	accountCounts uint64 = 1 << iota
	accountKeyed
	accountRepeating
	accountLacks
	accountFetched
	accountCorrupt
	accountInherits
	accountKeepsTerms
	accountAddedAgain
	accountHasLevel3
	accountTakesTurns
	accountImported
	accountAway
	accountHeardAtHome
	accountUnplaced
	accountSpent
	accountPays
	accountWord
	accountPaidElsewhere
	accountFirstRise
	accountDated
	accountCeiling
	accountRevisions
	accountBitsEnd
)

func bitIf(set bool, bit uint64) uint64 {
	if set {
		return bit
	}
	return 0
}

func (k *account) code(c *codec.Coder) {
	c.SetSparse()
	d := &k.download
	bits := bitIf(k.counter.Begun(), accountCounts) | bitIf(k.key != 0, accountKeyed) | bitIf(k.repeating, accountRepeating) |
		bitIf(d.lacks, accountLacks) | bitIf(d.fetched, accountFetched) | bitIf(d.addedAgain, accountAddedAgain) |
		bitIf(k.corrupt != 0, accountCorrupt) | bitIf(k.heritage.present, accountInherits) | bitIf(!k.terms.empty(), accountKeepsTerms) |
		bitIf(k.turn != turn{}, accountTakesTurns) | bitIf(k.homeAtMs != 0, accountImported) |
		bitIf(len(k.level3) > 0, accountHasLevel3) | bitIf(k.away != awayRequest{}, accountAway) | bitIf(k.heardAtHome, accountHeardAtHome) |
		bitIf(k.terms.unplaced.count > 0, accountUnplaced) | bitIf(k.terms.cover.spentAtMs != 0, accountSpent) | bitIf(k.terms.pays, accountPays) |
		bitIf(k.word.atMs != 0, accountWord) | bitIf(k.elsewhere != paidElsewhere{}, accountPaidElsewhere) |
		bitIf(k.firstRise.bytes != proof.Pair{}, accountFirstRise) | bitIf(k.hasDates(), accountDated) |
		bitIf(k.terms.ceiling != ceiling{}, accountCeiling) | bitIf(k.hasRevisions(), accountRevisions)
	if codec.Uint(c, &bits); bits >= accountBitsEnd {
		c.FailTooNew("a peer's account has unknown parts")
	}
	k.repeating, k.heritage.present = bits&accountRepeating != 0, bits&accountInherits != 0
	k.heardAtHome, k.terms.pays = bits&accountHeardAtHome != 0, bits&accountPays != 0
	*d = download{lacks: bits&accountLacks != 0, fetched: bits&accountFetched != 0, addedAgain: bits&accountAddedAgain != 0}
	if bits&accountKeyed != 0 {
		var raw [4]byte
		binary.LittleEndian.PutUint32(raw[:], k.key)
		codec.Fixed(c, raw[:])
		k.key = binary.LittleEndian.Uint32(raw[:])
	}
	if bits&accountCorrupt != 0 {
		codec.Int(c, &k.corrupt)
	}
	if bits&accountInherits != 0 {
		k.heritage.code(c)
	}
	if bits&accountHasLevel3 != 0 {
		codec.Borrowed(c, &k.level3)
	}
	if bits&accountKeepsTerms != 0 {
		k.terms.code(c)
	}
	if bits&accountUnplaced != 0 {
		k.terms.unplaced.code(c)
	}
	if bits&accountCeiling != 0 {
		k.terms.ceiling.code(c)
	}
	if bits&accountSpent != 0 {
		codec.Int(c, &k.terms.cover.spentAtMs)
	}
	if bits&accountWord != 0 {
		k.word.code(c)
	}
	if bits&accountPaidElsewhere != 0 {
		k.elsewhere.code(c)
	}
	if bits&accountFirstRise != 0 {
		k.firstRise.code(c)
	}
	if bits&accountTakesTurns != 0 {
		k.turn.code(c)
	}
	if bits&accountImported != 0 {
		codec.Int(c, &k.homeAtMs)
	}
	if bits&accountAway != 0 {
		k.firstAway.code(c)
		k.away.code(c)
	}
	if bits&accountDated != 0 {
		k.codeDates(c)
	}
	if bits&accountRevisions != 0 {
		k.codeRevisions(c)
	}
	if bits&accountCounts != 0 {
		k.counter.Code(c)
	}
}

// decode reads the bytes of an account. No bytes are an empty one.
func (k *account) decode(bytes []byte) error {
	if *k = (account{}); len(bytes) == 0 {
		return nil
	}
	c := codec.Decoder(bytes)
	k.code(&c)
	if err := c.Finish(); err != nil && !k.decodeWithStrayDate(bytes) {
		return err
	}
	return nil
}

// load decodes p's account, which is valid until the next store.
func (s *swarmStore) load(p *peer, k *account) {
	if err := k.decode(s.counters.get(p)); err != nil {
		panic("torrent: a peer's account is damaged: " + err.Error())
	}
}

// store ends the use of k's counter. p must come from edit.
func (s *swarmStore) store(p *peer, k *account) {
	c := codec.Encoder(s.counters.spare[:0])
	k.code(&c)
	s.counters.spare = c.Buffer()
	s.counters.put(p, s.counters.spare)
}

// keyOf returns the key of p's account without decoding the rest.
func (s *swarmStore) keyOf(p *peer) uint32 {
	bytes := s.counters.get(p)
	if bits, n := binary.Uvarint(bytes); bits&accountKeyed != 0 && len(bytes) >= n+4 {
		return binary.LittleEndian.Uint32(bytes[n:])
	}
	return 0
}

func (s *swarmStore) bitsOf(p *peer) uint64 {
	bits, _ := binary.Uvarint(s.counters.get(p))
	return bits
}

// isInDoubt reports whether p's counter has begun, and has yet to go on from its heritage.
func (s *swarmStore) isInDoubt(p *peer) bool {
	bits := s.bitsOf(p)
	return bits&accountCounts != 0 && bits&accountInherits != 0
}

// reading is where a peer's counters stand.
type reading struct{ latest proof.Reading }

// Marks returns the counters.
func (r reading) Marks() (uploaded, downloaded int64) { return r.latest.Uploaded, r.latest.Downloaded }

// Downloaded returns the second of the Marks.
func (r reading) Downloaded() int64 { return r.latest.Downloaded }

// Left returns what the peer last said that it lacks.
func (r reading) Left() int64 { return r.latest.Left }

// ChangedAtMs returns when the counters last changed.
func (r reading) ChangedAtMs() int64 { return r.latest.ChangedAtMs }

func (k *account) latest() proof.Reading {
	if h := &k.heritage; !k.counter.Begun() {
		return proof.Reading{Uploaded: h.Counter.Up, Downloaded: h.Counter.Down, Left: h.Left, Stopped: h.Stopped, ChangedAtMs: h.AtMs}
	}
	return k.counter.Latest()
}

// paid returns where the count stands, on the scale of k's terms.
func (k *account) paid() proof.Pair {
	if !k.counter.Begun() {
		return k.heritage.Paid
	}
	return k.counter.Paid()
}

// counted returns where p's counters stand, at any feature level.
func (s *Shard) counted(p *peer) reading {
	if !s.policy.Follows(model.CountByProof) {
		return level3{s}.reading(p)
	}
	var k account
	s.load(p, &k)
	latest := k.latest()
	latest.Left = k.lacks()
	return reading{latest}
}
