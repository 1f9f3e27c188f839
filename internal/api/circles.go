package api

import "github.com/lanternhold/lanternhold/internal/core/ledger"

// CircleListing asks for a page of closed circles.
type CircleListing struct {
	After uint32 `query:"after" help:"How many circles to skip."`
}

// CircleList is the closed circles.
type CircleList struct {
	Count   int             `json:"count"`
	Circles []ledger.Circle `json:"circles" help:"Up to 200, by the bytes that went round them."`
}

// ListCircles lists the members whose upload goes to the same few accounts.
var ListCircles = operation("cases.circles", "GET /v1/circles", ScopeReview,
	"Members whose upload nearly all goes to a few accounts that depend on them. Friends look the same, so this holds no credit.",
	func(c call, r *CircleListing) (CircleList, error) {
		circles, err := ledger.ClosedCircles(c.Cluster, c.Layout())
		return CircleList{len(circles), pageAfter(circles, r.After)}, err
	})
