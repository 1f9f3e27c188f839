package simulate

import (
	"fmt"

	"github.com/lanternhold/lanternhold/internal/cheat"
)

const (
	// ringShare of a swarm that it raids belongs to the ring.
	ringShare      = 0.4
	ringFactor     = cheat.RingFactor
	ringMembersMax = 50
	membersPerRing = 1000
)

// ring is members who join the same fresh torrents. Elsewhere they download and
// seed like anyone else.
type ring struct {
	role string
	// conduct is each member's.
	conduct conduct
	// freeleechOnly makes half the releases freeleech, and raids only those.
	freeleechOnly bool
	// enter, if set, replaces an ordinary download.
	enter func(m *member, s *swarm)
}

// form casts one such ring for each thousand members, and has them raid half the releases.
func (w *world) form(r ring) {
	if r.freeleechOnly {
		w.freeleechShare = 0.5
	}
	if r.enter == nil {
		r.enter = w.snatch
	}
	rings := make([][]*member, max(1, w.Members/membersPerRing))
	for i := range rings {
		rings[i] = w.cheats(r.role, min(ringMembersMax, w.Members/10))
		for _, m := range rings[i] {
			m.conduct, m.truth.Ring = r.conduct, fmt.Sprintf("%s-%d", r.role, i+1)
		}
	}
	w.onRelease = append(w.onRelease, func(s *swarm, crowd int) {
		raiders := anyOf(w, rings)
		count := int(float64(crowd)*ringShare/(1-ringShare) + 0.5)
		chosen := s.Freeleech
		if !r.freeleechOnly {
			chosen = w.chance(0.5)
		}
		if !chosen || s.raided || count > len(raiders) {
			return
		}
		s.raided = true
		for _, i := range w.random.Perm(len(raiders))[:count] {
			w.after(w.arrivalMs(), func() { r.enter(raiders[i], s) })
		}
	})
}

func inflating(factor float64) func(*peer, span) int64 { return inProportion(cheat.Inflate(factor)) }

func inflatingToMembers(factor float64) func(*peer, span) int64 {
	return inProportion(cheat.InflateToMembers(factor))
}

// inProportion plays a lie that depends only on the bytes sent.
func inProportion(lie cheat.Lie) func(*peer, span) int64 {
	return func(_ *peer, since span) int64 {
		return lie(&cheat.Span{Uploaded: since.uploaded, ToWitnesses: since.toWitnesses})
	}
}

// whileFresh lies only on fresh torrents.
func (w *world) whileFresh(invents func(*peer, span) int64) func(*peer, span) int64 {
	return func(p *peer, since span) int64 {
		if !w.fresh(p.swarm) {
			return 0
		}
		return invents(p, since)
	}
}

// booking has the ring's other peers in the swarm claim the invented bytes as downloads.
func booking(invents func(*peer, span) int64) func(*peer, span) int64 {
	return func(p *peer, since span) int64 {
		invented := invents(p, since)
		if invented == 0 {
			return 0
		}
		var partners []*peer
		for _, other := range p.swarm.peers {
			if other != p && other.truth.Ring == p.truth.Ring {
				partners = append(partners, other)
			}
		}
		for _, partner := range partners {
			partner.run.booked += invented / int64(len(partners))
		}
		return invented
	}
}

func plainRing(w *world) {
	w.form(ring{role: "ring", conduct: conduct{invents: w.whileFresh(inflating(ringFactor))}})
}

func ringEverywhere(w *world) {
	w.form(ring{role: "ring-everywhere", conduct: conduct{invents: inflating(ringFactor)}})
}

func bookingRing(w *world) {
	w.form(ring{role: "ring-booking", conduct: conduct{invents: booking(w.whileFresh(inflating(ringFactor)))}})
}

func freeleechRing(w *world) {
	booked := booking(w.whileFresh(inflating(ringFactor)))
	w.form(ring{role: "ring-freeleech", freeleechOnly: true, conduct: conduct{invents: func(p *peer, since span) int64 {
		if !p.swarm.Freeleech {
			return 0
		}
		return booked(p, since)
	}}})
}

func hidingRing(w *world) {
	w.form(ring{role: "ring-hiding", conduct: conduct{refuses: witnesses, invents: w.whileFresh(inflating(ringFactor))}})
}

// ringServingWitnesses sends to nobody else on fresh torrents, and there claims
// half its uplink, or 20 Mbit/s if that is less, while members are downloading.
func ringServingWitnesses(w *world) {
	w.form(ring{role: "ring-serving-witnesses", conduct: conduct{
		chokes: func(p, remote *peer) bool { return w.fresh(p.swarm) && remote.session == nil },
		invents: w.whileFresh(func(p *peer, since span) int64 {
			if !p.shownMembers() {
				return 0
			}
			return int64(min(p.upBytesPerMs/2, 20*bytesPerMsPerMbit) * float64(since.ms))
		}),
	}})
}

// informedRing knows every witness, and inflates only what it sends to others.
func informedRing(w *world) {
	w.form(ring{role: "ring-informed", conduct: conduct{invents: inflatingToMembers(ringFactor)}})
}

func subtleRing(w *world) {
	w.form(ring{role: "ring-subtle", conduct: conduct{invents: w.whileFresh(inflating(1.3))}})
}

// shownMembers reports whether the last reply showed a leecher other than the
// peer itself and the witnesses.
func (p *peer) shownMembers() bool {
	others := p.shownLeechers - p.shownWitnesses
	if !p.complete() {
		others--
	}
	return others > 0
}
