package workload

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternhold/lanternhold/blackbox/client"
	"github.com/lanternhold/lanternhold/blackbox/record"
)

const (
	// There is a group of audited members for so many announces a second of the load, and at least one.
	ratePerGroup = 2000
	// auditedSwarms is as many as a member is tried in at once.
	auditedSwarms = 24
	inflation     = 3
	// outsideBytes is what an audited member claims at each turn in a swarm without audits, so that it keeps getting verdicts.
	outsideBytes = 100
)

var roles = []record.Role{record.Honest, record.Framed, record.Inflates, record.Robbed}

// audited is a member that seeds private torrents alone, and that staff have had audited.
type audited struct {
	*Workload
	record.Audited
	swarms []*auditedSwarm
}

// auditedSwarm is where witnesses and an audited member meet. No byte moves: a witness adds to unclaimed.
type auditedSwarm struct {
	owner     *audited
	torrent   int32
	unclaimed atomic.Int64
	// tried is set once a report has been withheld here.
	tried atomic.Bool
	mu    sync.Mutex
	last  client.Announce
}

// portOf is the one port of a member whose passkey nobody else uses.
func portOf(member int32) int { return 10_000 + int(member)%50_000 }

func (w *Workload) auditGroups() int {
	return min(max(1, w.AnnouncesPerSec/ratePerGroup), client.FilesMax/auditedSwarms/len(roles))
}

// holdAudits plays the audited members and their witnesses until the load has ended and every cheat's case is decided.
func (w *Workload) holdAudits(load context.Context) {
	fleet := &fleet{Workload: w}
	auditing, done := context.WithCancel(w.ctx)
	var machines, members sync.WaitGroup
	for machine := range auditMachines {
		machines.Go(func() { fleet.serve(auditing, machine) })
	}
	// The groups start one after another, so that convictions fall among different faults.
	for group := 0; group < w.auditGroups() && (group == 0 || sleep(load, w.record.Interval)); group++ {
		for i, role := range roles {
			m := &audited{Workload: w, Audited: record.Audited{Member: w.lastMember.Add(1), Role: role}}
			members.Go(func() {
				if m.register(fleet, int32(client.FirstFile+(group*len(roles)+i)*auditedSwarms)) {
					m.run(load)
				}
				w.audited.Add(m.Audited)
			})
		}
	}
	members.Wait()
	done()
	machines.Wait()
}

func (m *audited) register(fleet *fleet, firstTorrent int32) bool {
	outside := m.lastTorrent.Add(1)
	if !m.importLines(torrentLine(memberLine(nil, m.Member), outside)) {
		return false
	}
	for torrent := firstTorrent; torrent < firstTorrent+auditedSwarms; torrent++ {
		path := "/v1/torrents/" + client.Hex(client.InfoHash(torrent))
		if _, ok := m.call(client.Call{Token: m.Token, Method: http.MethodPut, Path: path, Body: client.File(torrent)}); !ok {
			return false
		}
		swarm := &auditedSwarm{owner: m, torrent: torrent}
		m.swarms = append(m.swarms, swarm)
		fleet.swarms.Store(client.Hex(client.InfoHash(torrent)), swarm)
	}
	m.swarms = append(m.swarms, &auditedSwarm{owner: m, torrent: outside})
	_, ok := m.call(client.Call{Token: m.Token, Path: fmt.Sprint("/v1/members/", m.Member, "/audit"), Body: []byte("{}")})
	return ok
}

func (m *audited) run(load context.Context) {
	var seeders sync.WaitGroup
	defer seeders.Wait()
	seeding, done := context.WithCancel(m.ctx)
	defer done()
	for _, swarm := range m.swarms {
		seeders.Go(func() { swarm.seed(seeding) })
	}
	seeders.Go(func() { m.confirmAddress(seeding) })
	convict := func() {
		m.awaitStanding(func(s standing) bool { return s.Standing == "convicted" })
		m.convicts.Add(m.Member)
		// These give the checks of a convicted member's verdicts their cases, however short the load is. They are spread over
		// a window, since claims on both sides of its end make no case.
		for i := range 3 * reportings {
			seeders.Go(func() {
				sleep(m.ctx, time.Duration(i/reportings)*m.record.Window/4)
				m.holdTrial(load, m.Member, i%reportings, false)
			})
		}
	}
	switched := func() bool { return m.level.Load() >= OwnersEvidenceLevel }
	switch m.Role {
	case record.Inflates:
		if !switched() {
			convict()
			m.awaitStanding(func(standing) bool { return switched() })
		}
		convict()
		m.hasConvict.Store(true)
	case record.Robbed:
		m.awaitStanding(func(s standing) bool {
			return s.Standing == "convicted" || s.Referral == "needs_new_passkey" && switched()
		})
		m.hasReferral.Store(true)
	}
	<-load.Done()
}

// confirmAddress gives the site's word on the member's address, once the cluster takes it. A robbed member's thief is there too.
func (m *audited) confirmAddress(seeding context.Context) {
	if m.awaitLevel(seeding, OwnersEvidenceLevel) {
		m.call(client.Call{Token: m.Token, Method: http.MethodPut, Path: fmt.Sprint("/v1/members/", m.Member, "/addresses/", addressTowards(m.Nodes[0]))})
	}
}

func (m *audited) awaitStanding(decided func(standing) bool) {
	var last standing
	for sleep(m.ctx, m.record.Window/4) {
		from := record.Now()
		s := m.standing(m.Member)
		m.standings.Add(record.Standing{
			Span: record.Span{From: from, To: record.Now()}, Member: m.Member, Standing: s.Standing, Referral: s.Referral, Judged: s.Claimed - s.Pending,
		})
		if s.Standing != last.Standing || s.Referral != last.Referral {
			slog.Info("an audited member was read", "role", m.Role, "standing", s.Standing, "referral", s.Referral)
		}
		if last = s; decided(s) {
			m.Standing, m.Referral = s.Standing, s.Referral
			return
		}
	}
}

func (s *auditedSwarm) seed(ctx context.Context) {
	m, port := s.owner, portOf(s.owner.Member)
	isOutside := s.torrent < client.FirstFile
	if isOutside && m.Role == record.Robbed {
		port++ // the owner of the passkey, beside the thief
	}
	if !sleep(ctx, rand.N(m.record.Interval/2)) {
		return
	}
	s.mu.Lock()
	first, ok := m.start(m.Member, s.torrent, port, 0)
	s.last, s.last.Event = first, ""
	s.mu.Unlock()
	for ok && sleep(ctx, m.record.Interval/2-time.Millisecond) {
		if isOutside {
			s.unclaimed.Add(outsideBytes)
		}
		_, ok = s.claim()
	}
}

// send counts bytes that a witness took.
func (s *auditedSwarm) send(bytes int64) {
	if slices.Contains([]record.Role{record.Inflates, record.Robbed}, s.owner.Role) {
		bytes *= inflation
	}
	s.unclaimed.Add(bytes)
}

// claim announces what has been sent since the last announce.
func (s *auditedSwarm) claim() (record.Span, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	rise := s.unclaimed.Swap(0)
	s.last.Uploaded += rise
	return s.owner.announceRise(s.last, rise, 0)
}
