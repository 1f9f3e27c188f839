package account

import (
	"encoding/binary"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Account is the part of a peer's record that counting and pricing need. At rest it is a string of
// bytes in the shard's arena, or in the cold log. It holds no address, and each rare part takes room
// only while it is in use, so an idle seeder's is its counter and one byte.
//
// A decoded account points into its bytes. Its counter or its heritage is always there.
type Account struct {
	// Key is the tag of Transmission's key, which is its identity, or zero.
	Key     uint32
	Counter proof.Record
	// Heritage is set until the counter has gone on from it.
	Heritage Heritage
	// Level3 is the count.Record that the client had at the switch of level. For one horizon it tells
	// the replays of earlier requests, and which requests came later. With seq it has the missing numbers.
	Level3 []byte
	// HomeAtMs is zero unless it began with another tracker's row. See proof.Arrival.
	HomeAtMs int64
	// heardAtHome says that it has announced here since.
	heardAtHome bool
	// firstAway and away are the first and the highest of the requests that wait.
	firstAway, away awayRequest
	FirstRise       FirstRise
	Elsewhere       PaidElsewhere
	Download        Download
	// Corrupt is the highest of this run.
	Corrupt int64
	// Repeating says that the last announce which vouched for the counters was a repeat, and so perhaps a copy.
	Repeating bool
	Terms     KeptTerms
	Turn      Turn
	word      word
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

// Code implements codec.Value.
func (k *Account) Code(c *codec.Coder) {
	if counts := k.codeParts(c); counts {
		k.Counter.Code(c)
	}
}

// Append appends the bytes that a shard stores for k.
func (k *Account) Append(dst []byte, policy *model.Policy) []byte {
	c := codec.Encoder(dst)
	if !policy.Follows(model.BriefBeginnings) {
		k.Code(&c)
	} else if counts := k.codeParts(&c); counts {
		k.Counter.EncodeBriefly(&c)
	}
	return c.Buffer()
}

// codeParts codes all that comes before the counter, and reports whether that follows.
func (k *Account) codeParts(c *codec.Coder) (counts bool) {
	c.SetSparse()
	d, bits := &k.Download, uint64(0)
	if !c.Decoding() {
		bits = k.bits()
	}
	if codec.Uint(c, &bits); bits >= accountBitsEnd {
		c.FailTooNew("a peer's account has unknown parts")
	}
	k.Repeating, k.Heritage.Present = bits&accountRepeating != 0, bits&accountInherits != 0
	k.heardAtHome, k.Terms.pays = bits&accountHeardAtHome != 0, bits&accountPays != 0
	*d = Download{Lacks: bits&accountLacks != 0, Fetched: bits&accountFetched != 0, addedAgain: bits&accountAddedAgain != 0}
	if bits&accountKeyed != 0 {
		var raw [4]byte
		binary.LittleEndian.PutUint32(raw[:], k.Key)
		codec.Fixed(c, raw[:])
		k.Key = binary.LittleEndian.Uint32(raw[:])
	}
	if bits&accountCorrupt != 0 {
		codec.Int(c, &k.Corrupt)
	}
	if bits&accountInherits != 0 {
		k.Heritage.code(c)
	}
	if bits&accountHasLevel3 != 0 {
		codec.Borrowed(c, &k.Level3)
	}
	if bits&accountKeepsTerms != 0 {
		k.Terms.code(c)
	}
	if bits&accountUnplaced != 0 {
		k.Terms.unplaced.code(c)
	}
	if bits&accountCeiling != 0 {
		k.Terms.ceiling.code(c)
	}
	if bits&accountSpent != 0 {
		codec.Int(c, &k.Terms.cover.spentAtMs)
	}
	if bits&accountWord != 0 {
		k.word.code(c)
	}
	if bits&accountPaidElsewhere != 0 {
		k.Elsewhere.code(c)
	}
	if bits&accountFirstRise != 0 {
		k.FirstRise.code(c)
	}
	if bits&accountTakesTurns != 0 {
		k.Turn.code(c)
	}
	if bits&accountImported != 0 {
		codec.Int(c, &k.HomeAtMs)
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
	return bits&accountCounts != 0
}

// bits says which parts are in use.
func (k *Account) bits() uint64 {
	d, terms := &k.Download, &k.Terms
	bits := bitIf(k.Counter.Begun(), accountCounts) | bitIf(k.Key != 0, accountKeyed) | bitIf(k.Repeating, accountRepeating) |
		bitIf(d.Lacks, accountLacks) | bitIf(d.Fetched, accountFetched) | bitIf(d.addedAgain, accountAddedAgain) |
		bitIf(k.Corrupt != 0, accountCorrupt) | bitIf(k.Heritage.Present, accountInherits) | bitIf(!terms.empty(), accountKeepsTerms) |
		bitIf(k.Turn != Turn{}, accountTakesTurns) | bitIf(k.HomeAtMs != 0, accountImported) |
		bitIf(len(k.Level3) > 0, accountHasLevel3) | bitIf(k.away != awayRequest{}, accountAway) | bitIf(k.heardAtHome, accountHeardAtHome) |
		bitIf(terms.unplaced.count > 0, accountUnplaced) | bitIf(terms.cover.spentAtMs != 0, accountSpent) | bitIf(terms.pays, accountPays) |
		bitIf(k.word.atMs != 0, accountWord) | bitIf(k.Elsewhere != PaidElsewhere{}, accountPaidElsewhere) |
		bitIf(k.FirstRise.bytes != proof.Pair{}, accountFirstRise) | bitIf(k.hasDates(), accountDated) | bitIf(terms.ceiling != ceiling{}, accountCeiling)
	const keepsMultipliers = accountKeepsTerms | accountUnplaced | accountAway | accountFirstRise | accountCeiling
	return bits | bitIf(bits&keepsMultipliers != 0 && k.hasRevisions(), accountRevisions)
}

// Decode reads the bytes of an account. No bytes are an empty one.
func (k *Account) Decode(bytes []byte) error {
	if *k = (Account{}); len(bytes) == 0 {
		return nil
	}
	c := codec.Decoder(bytes)
	k.Code(&c)
	if err := c.Finish(); err != nil && !k.decodeWithStrayDate(bytes) {
		return err
	}
	return nil
}

// DecodeHead is Decode with proof.Record.ReadHead, so its cost does not grow with the account. k must not be stored.
func (k *Account) DecodeHead(bytes []byte) error {
	if *k = (Account{}); len(bytes) == 0 {
		return nil
	}
	c := codec.Decoder(bytes)
	counts := k.codeParts(&c)
	if bits, _ := binary.Uvarint(bytes); mayBeAtStrayDate(bits, c) {
		return k.Decode(bytes)
	}
	if counts {
		k.Counter.ReadHead(&c)
	}
	return c.Err()
}

// KeyIn returns the key of an encoded account.
func KeyIn(bytes []byte) uint32 {
	if bits, n := binary.Uvarint(bytes); bits&accountKeyed != 0 && len(bytes) >= n+4 {
		return binary.LittleEndian.Uint32(bytes[n:])
	}
	return 0
}

// IsUnused reports whether an encoded account has neither a key nor a counter that has begun.
func IsUnused(bytes []byte) bool {
	bits, _ := binary.Uvarint(bytes)
	return bits&(accountKeyed|accountCounts) == 0
}

// HoldsAway reports whether a request from elsewhere waits in an encoded account.
func HoldsAway(bytes []byte) bool {
	bits, _ := binary.Uvarint(bytes)
	return bits&accountAway != 0
}

// Reading is where a peer's counters stand.
type Reading struct{ Latest proof.Reading }

// ReadingIn returns where the counters of an encoded account stand. For most it reads only the first few bytes.
func ReadingIn(bytes []byte) (Reading, error) {
	const nothingElse = accountCounts | accountKeyed | accountRepeating | accountLacks | accountFetched
	if len(bytes) == 0 || uint64(bytes[0])&^nothingElse != 0 || uint64(bytes[0])&accountCounts == 0 {
		return decodeReading(bytes)
	}
	c := codec.Decoder(bytes[1:])
	if c.SetSparse(); uint64(bytes[0])&accountKeyed != 0 {
		codec.Fixed(&c, make([]byte, 4))
	}
	latest := proof.ReadLatest(&c)
	return Reading{latest}, c.Err()
}

func decodeReading(bytes []byte) (Reading, error) {
	var k Account
	err := k.DecodeHead(bytes)
	latest := k.Latest()
	latest.Left = k.Lacks()
	return Reading{latest}, err
}

// Marks returns the counters.
func (r Reading) Marks() (uploaded, downloaded int64) { return r.Latest.Uploaded, r.Latest.Downloaded }

// Downloaded returns the second of the Marks.
func (r Reading) Downloaded() int64 { return r.Latest.Downloaded }

// Left returns what the peer last said that it lacks.
func (r Reading) Left() int64 { return r.Latest.Left }

// ChangedAtMs returns when the counters last changed.
func (r Reading) ChangedAtMs() int64 { return r.Latest.ChangedAtMs }

// Latest returns the last reading of the client's counters.
func (k *Account) Latest() proof.Reading {
	if h := &k.Heritage; !k.Counter.Begun() {
		return proof.Reading{Uploaded: h.Counter.Up, Downloaded: h.Counter.Down, Left: h.Left, Stopped: h.Stopped, ChangedAtMs: h.AtMs}
	}
	return k.Counter.Latest()
}

// Paid returns where the count stands, on the scale of k's terms.
func (k *Account) Paid() proof.Pair {
	if !k.Counter.Begun() {
		return k.Heritage.Paid
	}
	return k.Counter.Paid()
}

// InDoubt reports whether an encoded account's counter has begun, and has yet to go on from its heritage.
func InDoubt(bytes []byte) bool {
	bits, _ := binary.Uvarint(bytes)
	return bits&accountCounts != 0 && bits&accountInherits != 0
}
