package bridge

import (
	"context"
	"crypto/rand"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The tracker refuses a passkey that another member has. If two have swapped theirs, each would wait for the other for good,
// and be credited with the other's bytes. So a member whose passkey the site has given to another first gets one that nobody knows.

// planSurrenders takes the tracker's members, and follows the planning of the site's.
func (r *reconciler) planSurrenders(plan *Plan, tracked []trackedMember, rows []Member) {
	wanted := map[model.PasskeyTag]bool{}
	for i := range plan.Members {
		if m := &plan.Members[i]; r.noted[MemberPath(m.ID)] == nil {
			wanted[m.passkeyTag()] = true
		}
	}
	holders := map[uint64]*trackedMember{}
	for i := range tracked {
		if m := &tracked[i]; wanted[m.Passkey] && !m.Erased {
			holders[m.ID] = m
		}
	}
	for i := range rows {
		if holder := holders[rows[i].ID]; holder != nil && rows[i].hasPasskey() && holder.hasPasskeyOf(&rows[i]) {
			delete(holders, holder.ID)
		}
	}
	for id := range holders {
		plan.surrender = append(plan.surrender, id)
	}
}

// surrenderPasskeys spares a member that a call has changed, since its row may be older than that.
func (p *pass) surrenderPasskeys(ctx context.Context, calls recentCalls, ids []uint64) error {
	return Together(ids, func(id uint64) error {
		if calls[MemberPath(id)] != nil {
			return nil
		}
		return p.Patch(ctx, MemberPath(id), map[string]string{"passkey": (rand.Text() + rand.Text())[:len(model.Passkey{})]})
	})
}
