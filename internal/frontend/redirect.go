package frontend

import (
	"net/http"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/frontend/query"
)

// noteReturned keeps what the announce says of earlier replies, which a copy of the directory from before CountByProof takes out.
func (r *request) noteReturned() {
	r.returned = r.announce.Returned
	if r.exchange.Mirrored {
		// Its client reads another tracker's replies, so any receipt is that tracker's.
		r.returned = model.Returned{Unread: true}
	} else {
		r.returned.NoRedirect = r.viaRenamingProxy() || !r.returned.Ticket.Empty() || !r.target.MayRedirect() || !query.FollowsRedirects(&r.announce.PeerID)
	}
}

// lostReceipt reports whether authorize has taken a receipt out. Only a shard that has switched gives
// receipts, so the copy of the directory is probably behind.
func (r *request) lostReceipt() bool {
	return r.announce.Echo != r.returned.Echo || r.announce.Ticket != r.returned.Ticket
}

// conclude sends the body of an announce that its shard has applied, as a redirect if the shard asks for one.
// Whatever it asks, a request that follows a redirect gets no other.
func (r *request) conclude(why outcome, ticket *model.Receipt) {
	if ticket.Empty() || r.returned.NoRedirect || r.returned.Unread {
		r.finish(why, http.StatusOK)
		return
	}
	r.noteRedirect()
	r.exchange.Location = r.target.AppendLocation(r.exchange.Location, &r.announce.PeerID, ticket)
	r.finish(outcomeRedirected, http.StatusFound)
}
