package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/count/sequence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A client that has announced here may have gone back to the other tracker, as when a move was given up. An import then brings
// a row that is newer than its record. A row has no date, and may as well be older. In both cases the client's
// next announce counts only as far as it is above that row, which costs nothing if the row is an earlier moment of its run.

// paidElsewhere is what the other tracker may have paid of a client's next bytes.
type paidElsewhere struct {
	// row is the imported counter, until the client is heard. bytes is then what is to be left out of the count.
	row, bytes proof.Pair
}

func (e *paidElsewhere) code(c *codec.Coder) {
	codePair(c, &e.row, proof.Pair{})
	codePair(c, &e.bytes, proof.Pair{})
}

// noteLaterRow takes a row that has no record of its own.
func (s *Shard) noteLaterRow(sw *swarm, a *model.Announce) {
	row, found := proof.Pair{Up: a.Uploaded, Down: a.Downloaded}, s.search(sw, a)
	if row == (proof.Pair{}) {
		return
	}
	var k account
	if found.self == noPeer && found.cold && !found.retired.onlyImported {
		var err error
		if found.self, err = s.recall(sw, a, &found.retired); err != nil {
			return
		}
	}
	for i := sw.newestOf(a.Member); i != noPeer && found.self == noPeer && a.PeerID.IsTransmission(); i = sw.peers[i].older {
		if p := &sw.peers[i]; p.listed() && p.id.IsTransmission() && sw.listensAt(p, a.Addr) {
			found.self = i // it has taken its next peer id there
		}
	}
	if found.self == noPeer || sw.peers[found.self].onlyImported() {
		return
	}
	p := sw.edit(found.self)
	s.load(p, &k)
	if latest := k.latest(); latest.Uploaded != row.Up || latest.Downloaded != row.Down {
		k.elsewhere.row = row
		s.store(p, &k)
	}
}

// deduct follows the count of a.
func (e *paidElsewhere) deduct(a *model.Announce, t *tally) {
	if e.row != (proof.Pair{}) && (t.tense == present || t.moved()) {
		row, last := e.row, proof.Pair{Up: t.before.Uploaded, Down: t.before.Downloaded}
		switch e.row = (proof.Pair{}); {
		case sequence.Fell(a.Uploaded, a.Downloaded, row.Up, row.Down):
		case t.before.Stopped, sequence.Fell(a.Uploaded, a.Downloaded, last.Up, last.Down):
			e.bytes = row
		default:
			e.bytes = excessOf(row, last)
		}
	}
	paid := proof.Pair{Up: min(e.bytes.Up, t.Uploaded), Down: min(e.bytes.Down, t.Downloaded)}
	e.bytes, t.from = excessOf(e.bytes, paid), sumOf(t.from, paid)
	t.Uploaded, t.Downloaded = t.Uploaded-paid.Up, t.Downloaded-paid.Down
}
