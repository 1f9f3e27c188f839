package frontend

import (
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/traffic"
)

// noteTraffic counts a request for its address and its member. A refusal counts as one only if its sender has caused it.
func (r *request) noteTraffic(why outcome) {
	s, unixSec := r.server, r.exchange.Arrived.Unix()
	refused := why == outcomeMalformed || why == outcomeRefused || why == outcomeLimited
	draw := s.traffic.Draw(unixSec, refused)
	if draw == (traffic.Draw{}) {
		return
	}
	sent := traffic.Request{From: r.exchange.From}
	if sent.Member, _ = s.directory.Owner(r.target.Passkey); refused {
		sent.Cause = r.causeOf(why)
	}
	if sent.Cause == model.CauseSecondHash { // which every client of a hybrid torrent gets
		sent.Cause = 0
	}
	s.traffic.Add(unixSec, draw, sent)
}
