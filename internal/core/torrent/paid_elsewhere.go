package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/count/sequence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A client that has announced here may have gone back to the other tracker, as when a move was given up. Its row has then changed
// since the last import. If the site has begun to load again since the client was heard, the row is the newer, and becomes its base.
// Otherwise the row may as well be older, and the client's next announce counts only as far as it is above it.

// paidElsewhere is what the other tracker may have paid of a client's next bytes.
type paidElsewhere struct {
	// imported is the printOf the client's last row, or zero.
	imported uint32
	// row is that row's counter, until the client is heard. bytes is then what is to be left out of the count.
	row, bytes proof.Pair
}

func (e *paidElsewhere) code(c *codec.Coder) {
	codec.Uint(c, &e.imported)
	codePair(c, &e.row, proof.Pair{})
	codePair(c, &e.bytes, proof.Pair{})
}

func printOf(row proof.Pair) uint32 {
	return uint32(model.Mix(uint64(row.Up)+model.Mix(uint64(row.Down)))) | 1
}

// precedesLoad reports whether p was last heard before the site's latest load began.
func (s *Shard) precedesLoad(p *peer) bool {
	return s.policy.Follows(model.LoadsStartAfresh) && p.heardAtMs < s.imports.Closed().IssuedAtMs()
}

// takeLaterRow is for a row that has no record of its own. It returns the record that the row is to replace, or noPeer.
func (s *Shard) takeLaterRow(sw *swarm, a *model.Announce) int32 {
	row, found := proof.Pair{Up: a.Uploaded, Down: a.Downloaded}, s.search(sw, a)
	if found.self == noPeer && found.cold && !found.retired.onlyImported {
		var err error
		if found.self, err = s.recall(sw, a, &found.retired); err != nil {
			return noPeer
		}
	}
	for i := sw.newestOf(a.Member); i != noPeer && found.self == noPeer && a.PeerID.IsTransmission(); i = sw.peers[i].older {
		if p := &sw.peers[i]; p.listed() && p.id.IsTransmission() && sw.listensAt(p, a.Addr) {
			found.self = i // it has taken its next peer id there
		}
	}
	if found.self == noPeer || sw.peers[found.self].onlyImported() {
		return noPeer
	}
	var k account
	p := sw.edit(found.self)
	s.load(p, &k)
	switch latest := k.latest(); {
	case k.elsewhere.imported == printOf(row), latest.Uploaded == row.Up && latest.Downloaded == row.Down:
	case s.precedesLoad(p) && p.id == a.PeerID:
		return found.self
	case k.homeAtMs == 0 || k.elsewhere.imported != 0: // or an earlier feature level may have imported this very row
		k.elsewhere.imported, k.elsewhere.row = printOf(row), row
		s.store(p, &k)
	}
	return noPeer
}

// deduct follows the count of a.
func (e *paidElsewhere) deduct(a *model.Announce, t *tally) {
	if e.row != (proof.Pair{}) && (t.tense == present && !t.Copy || t.moved()) {
		row, last := e.row, proof.Pair{Up: t.before.Uploaded, Down: t.before.Downloaded}
		switch e.row = (proof.Pair{}); {
		case sequence.Fell(a.Uploaded, a.Downloaded, row.Up, row.Down):
		case t.before.Stopped, sequence.Fell(a.Uploaded, a.Downloaded, last.Up, last.Down):
			e.bytes = row
		default:
			e.bytes = excessOf(row, last)
		}
	}
	paid := e.take(proof.Pair{Up: t.Uploaded, Down: t.Downloaded})
	t.from, t.Uploaded, t.Downloaded = sumOf(t.from, paid), t.Uploaded-paid.Up, t.Downloaded-paid.Down
}

// take returns the part of some counted bytes that is to be left out.
func (e *paidElsewhere) take(counted proof.Pair) proof.Pair {
	paid := proof.Pair{Up: min(e.bytes.Up, counted.Up), Down: min(e.bytes.Down, counted.Down)}
	e.bytes = excessOf(e.bytes, paid)
	return paid
}
