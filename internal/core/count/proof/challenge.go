package proof

import "github.com/lanternhold/lanternhold/internal/core/model"

// Challenge turns a receipt into the ticket of a redirect that only asks whether its client is there, and turns
// that back. A challenge bears another name than its record's, so its return can prove no bytes.
func Challenge(receipt model.Receipt) model.Receipt {
	if !receipt.Empty() {
		receipt.Bytes()[0] ^= 1
	}
	return receipt
}

// AskedAtMs returns when r issued a ticket for the counters and the endpoint of a, or zero if it did not.
func (r *Record) AskedAtMs(ticket *model.Receipt, a *model.Announce, nowMs int64) int64 {
	var f fact
	if r.open(ticket, nowMs, &f) && f.counter == (Pair{a.Uploaded, a.Downloaded}) && f.endpoint == HashEndpoint(a.Addr) {
		return f.atMs
	}
	return 0
}

// Returns reports whether r's client has brought back tracker ids, and a ticket.
func (r *Record) Returns() (echoes, follows bool) { return r.echoes, r.follows }
