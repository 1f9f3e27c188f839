package account

import (
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/frozen/count"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// InheritedAccount converts the encoded count.Record of the peer named id.
func (s *Teller) InheritedAccount(bytes []byte, id *model.PeerID) Account {
	var r count.Record
	r.Decode(bytes)
	l := r.Legacy(id)
	if s.Policy.Follows(model.ShownResets) {
		l.AtMs = max(l.AtMs, l.RoseAtMs) // or a request that is paid would seem to follow it
	}
	k := FromLegacy(&l)
	k.Repeating = r.Summary().Repeating()
	if l.Seq == 0 || r.MissingNumbers() != nil {
		k.Level3 = count.WithoutEndpoints(bytes)
	}
	if count.IsTransmission(id) {
		k.Heritage.KeyTags = l.Keys
	}
	return k
}

// FromLegacy converts what an earlier feature level knew of a client.
func FromLegacy(l *count.Legacy) Account {
	return Account{Corrupt: l.Corrupt, Download: Download{Lacks: l.Left > 0, Fetched: l.Fetched}, Heritage: Heritage{Present: true, Heritage: proof.Heritage{
		Name: l.Chain, Paid: proof.Pair{Up: l.PaidUp, Down: l.PaidDown}, Apart: l.Apart, Whole: l.Whole,
		Counter: proof.Pair{Up: l.Uploaded, Down: l.Downloaded}, Left: l.Left, AtMs: l.AtMs, Seq: l.Seq,
		Stopped: l.Stopped, Resets: l.Resets, Echoes: l.Echoes, HadID: l.HadID,
	}}}
}

// InheritNumbers gives k's new counter the announces that were waiting behind missing numbers at the switch.
func (k *Account) InheritNumbers() {
	var r count.Record
	r.Decode(k.Level3)
	if numbers := r.MissingNumbers(); numbers != nil {
		k.Counter.Await(numbers)
		k.Level3 = nil
	}
}
