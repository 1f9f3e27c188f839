package api

import (
	"cmp"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// orderIntervals is how many announce intervals an order stands by default.
const orderIntervals = 48

// Duration says how long an order stands.
type Duration struct {
	DurationMs int64 `json:"duration_ms" help:"How long the order stands. The default is 48 announce intervals."`
}

// AuditOrder asks that a member be audited.
type AuditOrder struct {
	MemberRef
	Duration
}

// WatchOrder asks for witnesses in a torrent.
type WatchOrder struct {
	TorrentRef
	Witnesses int64 `json:"witnesses" help:"How many, up to 64. The default is 2."`
	Duration
}

// OrderList is the audit orders that stand.
type OrderList struct {
	Orders []directory.Order `json:"orders"`
}

// The operations on audit orders.
var (
	OrderAudit = operation("members.audit", "POST /v1/members/{id}/audit", ScopeModerate, "Have a member audited ahead of everyone else.",
		func(c call, r *AuditOrder) (Done, error) {
			if _, err := c.Directory.Member(r.ID); err != nil {
				return done(err)
			}
			return c.order(directory.Order{Member: r.ID}, r.Duration)
		})
	OrderWatch = operation("torrents.watch", "POST /v1/torrents/{info_hash}/watch", ScopeModerate, "Keep witnesses in a torrent, as before a release.",
		func(c call, r *WatchOrder) (Done, error) {
			return c.order(directory.Order{InfoHash: r.InfoHash, Witnesses: cmp.Or(r.Witnesses, 2)}, r.Duration)
		})
	ListOrders = operation("audits.list", "GET /v1/audit-orders", ScopeReview, "The audit orders that stand.",
		func(c call, _ *None) (OrderList, error) {
			plan, err := directory.Planning.Call(c.Cluster, fsm.Directory, &codec.Empty{})
			return OrderList{plan.Orders}, err
		})
)

func (c call) order(order directory.Order, length Duration) (Done, error) {
	order.ToMs = cmp.Or(length.DurationMs, min(orderIntervals*c.Directory.Policy().IntervalMs, directory.OrderMsMax))
	return done(do(c, directory.OrderAudit, &order))
}
