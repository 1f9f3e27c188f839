package account

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/count/sequence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// PaidElsewhere is what the other tracker may have paid of a client's next bytes.
type PaidElsewhere struct {
	// Imported is the PrintOf the client's last row, or zero.
	Imported uint32
	// Row is that row's counter, until the client is heard. bytes is then what is to be left out of the count.
	Row, bytes proof.Pair
}

func (e *PaidElsewhere) code(c *codec.Coder) {
	codec.Uint(c, &e.Imported)
	codePair(c, &e.Row, proof.Pair{})
	codePair(c, &e.bytes, proof.Pair{})
}

// PrintOf returns a fingerprint of an imported row's counters, which is never zero.
func PrintOf(row proof.Pair) uint32 {
	return uint32(model.Mix(uint64(row.Up)+model.Mix(uint64(row.Down)))) | 1
}

// deduct follows the count of a.
func (e *PaidElsewhere) deduct(a *model.Announce, t *Tally) {
	if e.Row != (proof.Pair{}) && (t.Tense == present && !t.Copy || t.Moved()) {
		row, last := e.Row, proof.Pair{Up: t.Before.Uploaded, Down: t.Before.Downloaded}
		switch e.Row = (proof.Pair{}); {
		case sequence.Fell(a.Uploaded, a.Downloaded, row.Up, row.Down):
		case t.Before.Stopped, sequence.Fell(a.Uploaded, a.Downloaded, last.Up, last.Down):
			e.bytes = row
		default:
			e.bytes = ExcessOf(row, last)
		}
	}
	paid := e.take(proof.Pair{Up: t.Uploaded, Down: t.Downloaded})
	t.from, t.Uploaded, t.Downloaded = SumOf(t.from, paid), t.Uploaded-paid.Up, t.Downloaded-paid.Down
}

// take returns the part of some counted bytes that is to be left out.
func (e *PaidElsewhere) take(counted proof.Pair) proof.Pair {
	paid := proof.Pair{Up: min(e.bytes.Up, counted.Up), Down: min(e.bytes.Down, counted.Down)}
	e.bytes = ExcessOf(e.bytes, paid)
	return paid
}
