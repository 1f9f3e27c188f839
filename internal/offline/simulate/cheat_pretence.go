package simulate

import "github.com/lanternhold/lanternhold/internal/core/model"

// pretence is how members that really download and seed, and so have sent witnesses good pieces, invent free downloads.
// In a swarm in which one pretends, it connects to nobody.
type pretence struct {
	// takesMs is how long a download seems to take, and staysMs how long its member stays.
	takesMs, staysMs int64
	// copies is the upload that is claimed for each invented copy.
	copies int64
	// keepsLeft has it go on saying that it lacks everything, so that no piece can be asked of it.
	keepsLeft bool
}

var (
	usualPretence = pretence{takesMs: hour, staysMs: 2 * hour, copies: 1}
	hastyPretence = pretence{takesMs: 3 * minute, staysMs: 4 * minute, copies: 1}
)

// pretenders plays a pretence for some members.
type pretenders struct {
	pretence
	w *world
	// got is what each pretending peer has invented, claimant who claims that as upload, and due what a claimant has yet to claim.
	got, due map[*peer]int64
	claimant map[*peer]*peer
}

func (k pretence) in(w *world) *pretenders {
	return &pretenders{pretence: k, w: w, got: map[*peer]int64{}, due: map[*peer]int64{}, claimant: map[*peer]*peer{}}
}

func (ps *pretenders) mayEnter(m *member, s *swarm) bool {
	return s.Freeleech && !s.deleted && m.peerIn(s) == nil && !ps.w.over()
}

// enter has a member pretend, and claim the upload itself.
func (ps *pretenders) enter(m *member, s *swarm) {
	if ps.mayEnter(m, s) {
		ps.enterFor(nil, m, s)
	}
}

func (ps *pretenders) enterFor(claimant *peer, m *member, s *swarm) {
	p := ps.w.add(m, s)
	if claimant == nil {
		claimant = p
	}
	ps.got[p], ps.claimant[p] = 0, claimant
	ps.w.startSeeding(p, ps.staysMs)
}

func (ps *pretenders) conduct() conduct {
	return conduct{
		refuses: func(p, _ *peer) bool { return ps.claimant[p] != nil },
		invents: func(p *peer, since span) (bytes int64) {
			if claimant := ps.claimant[p]; claimant != nil {
				more := min(p.swarm.Size-ps.got[p], model.Scale(p.swarm.Size, since.ms, ps.takesMs))
				ps.got[p] += more
				p.run.booked += more
				ps.due[claimant] += ps.copies * more
			}
			if since.ms > 0 {
				bytes, ps.due[p] = ps.due[p], 0
			}
			return bytes
		},
		edits: func(p *peer, a *model.Announce) {
			switch {
			case ps.claimant[p] == nil:
			case ps.keepsLeft:
				a.Left = p.swarm.Size
			default:
				a.Left = p.swarm.Size - ps.got[p]
			}
		},
	}
}

// knownSpoofers has 2% of the members pretend by themselves, as public ratio tools do.
func knownSpoofers(role string, copies int64) func(*world) {
	return func(w *world) {
		ps := pretence{takesMs: hour, staysMs: 10 * hour, copies: copies}.in(w)
		w.freeleechShare = max(w.freeleechShare, 0.5)
		users := w.cheats(role, w.percent(2))
		for _, m := range users {
			m.conduct = ps.conduct()
		}
		w.follow(users, ps.enter)
	}
}

// knownRing has a ring's members pretend, each for itself.
func knownRing(role string, k pretence) func(*world) {
	return func(w *world) {
		ps := k.in(w)
		w.form(ring{role: role, freeleechOnly: true, enter: ps.enter, conduct: ps.conduct()})
	}
}

// pairedRing has some of a ring really download, and each claim the copy that a later one invents.
// downloads says whether a member is one of those, given how many wait in the swarm.
func pairedRing(role string, downloads func(m *member, waiting int) bool) func(*world) {
	return func(w *world) {
		ps, waiting := usualPretence.in(w), map[*swarm][]*peer{}
		w.form(ring{role: role, freeleechOnly: true, conduct: ps.conduct(), enter: func(m *member, s *swarm) {
			switch {
			case !ps.mayEnter(m, s):
			case downloads(m, len(waiting[s])):
				w.download(m, s, 10*hour)
				waiting[s] = append(waiting[s], m.peerIn(s))
			case len(waiting[s]) > 0:
				ps.enterFor(waiting[s][0], m, s)
				waiting[s] = waiting[s][1:]
			}
		}})
	}
}

// lackingPuppets has members release free torrents that two others fetch. Each claims the copy that a new account
// of its own then invents, while that account's left stands still.
func lackingPuppets(w *world) {
	ps := pretence{takesMs: hour, staysMs: 10 * hour, copies: 1, keepsLeft: true}.in(w)
	claimants := w.cheats("claimant-of-lacking", w.percent(2))
	for i, puppet := range w.cheats("puppet-lacking", len(claimants)) {
		m := claimants[i]
		m.conduct, puppet.conduct = ps.conduct(), ps.conduct()
		puppet.abstains = true
		w.repeat(12*hour, func() {
			s := w.newSwarm(w.torrentBytes(), true)
			s.releasedMs = w.nowMs
			w.seed(m, s, day)
			w.gather(s, 2, w.anyone)
			w.after(4*hour, func() {
				if m.peerIn(s) != nil && ps.mayEnter(puppet, s) {
					ps.enterFor(m.peerIn(s), puppet, s)
				}
			})
		})
	}
}

func takingTurns(_ *member, waiting int) bool { return waiting == 0 }

func withFixedParts(m *member, _ int) bool { return m.truth.Member%2 == 0 }

// freeStorm makes a storm's torrent freeleech.
func freeStorm(w *world) { w.freeStorm = true }

// stormSpoofers has 5% of the members pretend in a storm, at the pace of its real downloads.
func stormSpoofers(w *world) {
	ps := pretence{takesMs: 20 * minute, staysMs: 2 * hour, copies: 1}.in(w)
	for _, m := range w.cheats("storm-spoofer", w.percent(5)) {
		m.conduct = ps.conduct()
		m.joinsStorm = ps.enter
	}
}
