package audit

import (
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

const (
	// A tour takes between so many pieces. Chosen: a witness has 100 connections in a swarm.
	tourPiecesMin, tourPiecesMax = 8, 128
	// toursPerInterval is fitted: a busy leecher takes minutes to unchoke a witness, and probes wait for that witness.
	toursPerInterval = 3
	// So many of the witnesses may tour one storm, before and after its calm. Fitted.
	touringPercent, calmTouringPercent = 90, 25
)

// proposeTours sends into each storm as many tours as can ask all who will owe a piece.
func (r *round) proposeTours() {
	for i := range r.storms {
		storm := &r.storms[i]
		t := r.torrents[storm.InfoHash]
		if t == nil || storm.Unplaced == 0 {
			continue
		}
		tours, pieces := r.sizeTours(storm)
		for range tours {
			r.jobs = append(r.jobs, job{
				kind: model.AuditPossession, purpose: forPossession, infoHash: t.InfoHash,
				untilMs: r.nowMs + max(probeMsMin, r.policy.IntervalMs/toursPerInterval), takeBytes: model.Scale(t.PieceLength, pieces, 1),
			})
		}
	}
}

// sizeTours leaves as much room again, for members whose surplus is yet to show. It spreads them over
// a third of the free witnesses, so that no one machine has most of them and later rounds find some.
func (r *round) sizeTours(storm *torrent.Storm) (tours, pieces int64) {
	percent := int64(touringPercent)
	if storm.Calm {
		percent = calmTouringPercent
	}
	places, free := 2*storm.Unplaced, max(1, int64(r.witnesses())*percent/100)-storm.Tours
	pieces = tourPiecesMin
	for pieces < tourPiecesMax && (free+2)/3*window.TourMembers(pieces) < places {
		pieces *= 2
	}
	return min(free, 1+places/window.TourMembers(pieces)), pieces
}
