package frontend

import (
	"bytes"
	"context"
	"time"

	"github.com/lanternhold/lanternhold/internal/frontend/admit"
	"github.com/lanternhold/lanternhold/internal/frontend/port"
	"github.com/lanternhold/lanternhold/internal/frontend/query"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

// distanceEvery is how often the gate is told how far the other nodes are, and how slow the disks.
const distanceEvery = 250 * time.Millisecond

// followDistance has a goroutine of its own, since asking waits for the cluster's loop.
func (s *Server) followDistance(ctx context.Context) {
	for sleep.For(ctx, distanceEvery) {
		s.gate.SetDistance(s.cluster.Distance())
		s.gate.SetSyncTime(s.cluster.SyncTime())
	}
}

func (s *Server) pressure() (_ admit.Pressure, idleCheckEvery time.Duration) {
	return admit.Pressure{NodeTrip: s.cluster.NearestTrip(), Yield: s.gate.Yield()}, s.idleCheckEvery()
}

func (s *Server) idleCheckEvery() time.Duration {
	return time.Duration(s.fresh.grace.Load()) / port.IdleChecksPerGrace
}

// chargeScrape reports whether a scrape is within its member's limit. It comes before the
// query is parsed, which for a large scrape is most of what a refusal would cost.
func (r *request) chargeScrape() bool {
	member, err := r.server.directory.MemberOf(r.target.Passkey)
	if err != nil {
		return true // it is refused later, by a current copy
	}
	torrents := min(bytes.Count(r.target.Query, []byte("&"))+1, query.ScrapeHashesMax)
	return r.server.limits.Scrape(member, torrents, r.exchange.Arrived)
}

// limited records the passkey's use too, or a thief's flood would hide the owner.
func (r *request) limited() {
	r.noteUse(r.target.Action == query.ActionAnnounce, nil)
	r.exchange.Limited()
	r.tryAgain(outcomeLimited)
}
