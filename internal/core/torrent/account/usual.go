package account

import (
	"encoding/binary"
	"math"

	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/frame"
)

// Usual stands in for an Account on the short path, and never decodes one. It is working memory.
//
// The short path is for the announces that are most of a site's: a listed peer, idle or busy, that goes on with
// its run and echoes the last reply, and whose account keeps no terms and no doubts. All its bytes count at once, at
// today's multipliers. State and reply are exactly those of Count and Price, so replicas need not agree on the path.
// TestTheShortPathEqualsTheLongWay checks that, and a rule that could touch such an announce must be added to TakeUsual.
type Usual struct {
	chain proof.Chain
	// encoded begins with the account's bytes before its counter.
	encoded []byte
}

const keyBytes = 4

// usualBits may be set in a usual account.
const usualBits = accountCounts | accountKeyed | accountLacks | accountFetched | accountCorrupt

// TakeUsual is Count and Price for the usual announce of a listed peer, whose encoded account is stored.
// It reports whether a is one, and otherwise leaves t and b as they are.
func (s *Teller) TakeUsual(u *Usual, stored []byte, heardAtMs, currentAtMs int64, a *model.Announce, t *Tally, b *Bill) bool {
	if len(stored) == 0 || uint64(stored[0])&^usualBits != 0 || !s.hasPlainTerms(a, currentAtMs) {
		return false
	}
	bits, counterAt, corrupt := uint64(stored[0]), 1, int64(0)
	if keyed := bits&accountKeyed != 0; keyed != a.PeerID.IsTransmission() {
		return false
	} else if keyed {
		counterAt = min(1+keyBytes, len(stored))
	}
	if bits&accountCorrupt != 0 {
		var n int
		corrupt, n = binary.Varint(stored[counterAt:])
		counterAt += max(0, n)
	}
	c, mayFinish := &u.chain, a.Left == 0 && bits&(accountLacks|accountFetched) != 0
	if mayFinish || a.Corrupt > corrupt || !c.Admits(stored[counterAt:], a, s.Clock.NowMs, &s.Policy) || c.ReadAfterMs < heardAtMs {
		return false
	}
	rise := c.Rise()
	bits |= bitIf(a.Left > 0, accountLacks) | bitIf(a.Left > 0 && rise.Down > 0, accountFetched)
	u.encoded = append(u.encoded[:0], byte(bits))
	if counterAt > 1 {
		u.encoded = append(u.encoded, stored[1:counterAt]...)
	}
	*t = Tally{}
	t.Uploaded, t.Downloaded, t.Age, t.ReadAfterMs = rise.Up, rise.Down, proof.Newest, c.ReadAfterMs
	t.Before, t.After, t.Lacks, t.Fetched = c.Before, c.After, a.Left, a.Downloaded
	b.items[0], b.ItemCount, b.FromMs = Billed{Pair: rise, multipliers: multipliersOf(&a.Terms)}, 1, math.MaxInt64
	return true
}

// hasPlainTerms reports whether no token, hybrid or restore bears on a, whose peer's counters were last current at a time.
func (s *Teller) hasPlainTerms(a *model.Announce, currentAtMs int64) bool {
	if by := &a.Authorization; by.Grant != 0 || by.TurnAtMs|by.TookOverAtMs != 0 || len(s.deferred) > 0 || s.BeforeRestore(currentAtMs) {
		return false
	}
	if a.Left == 0 || len(s.SpentTokens) == 0 {
		return true
	}
	_, spent := s.SpentTokens[frame.Subject{Member: a.Member, Hash: a.InfoHash}]
	return !spent
}

// Encode returns the account's bytes after the announce, which are valid until the next. It may be called once.
func (u *Usual) Encode() []byte {
	u.encoded = u.chain.Append(u.encoded)
	return u.encoded
}

// IssueReceipt completes the tally. Only a reply needs that.
func (u *Usual) IssueReceipt(t *Tally) { u.chain.IssueReceipt(&t.Receipt) }
