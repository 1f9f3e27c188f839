package swarm

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// Uplinks are log-normal with the spread of recorded swarms, cut off at
	// uplinkRange times the median on either side.
	uplinkLogSpread, uplinkRange = 1.2, 20
	unreachableShare             = 0.2
	// Releases come out during this much of the run, so that the last can finish.
	releasingShare = 0.6
	// stormSeeders seed the storm's torrent from the start.
	stormSeeders = 16
)

// Plan says who joins which torrent when.
type Plan struct {
	Duration time.Duration
	Torrents []*Content
	Members  []*Member
}

// Member is one account with one client.
type Member struct {
	ID model.MemberID
	// Role is one of Roles, or empty for a plain honest member.
	Role              string
	Ring              string
	Reachable         bool
	UplinkBytesPerSec int64
	Visits            []Visit
}

// Visit is a member's time on one torrent, which lasts to the end of the run.
type Visit struct {
	Content *Content
	JoinAt  time.Duration
	Seeding bool // it has the data from the start
	// AnnounceEvery, if set, replaces the tracker's interval.
	AnnounceEvery time.Duration
}

// planner draws a plan. Machines must agree on it, and the last bit of math.Exp
// differs between processors, so uplinks are rounded coarsely before they are compared.
type planner struct {
	*Community
	Plan
	random *rand.Rand
	rings  [][]*Member
	// crowd may join any release, sources may be its first seeder, and racers join all.
	crowd, sources, racers []*Member
}

// Plan checks the recipe and draws its plan.
func (c *Community) Plan() (*Plan, error) {
	if err := c.check(); err != nil {
		return nil, err
	}
	p := &planner{Community: c, Plan: Plan{Duration: c.Duration}, random: rand.New(rand.NewPCG(c.Seed, uint64(c.FirstMember)))}
	p.enrol()
	if len(p.sources) == 0 {
		return nil, errors.New("cast: leaves no plain honest member to seed")
	}
	p.moveToColdStore()
	for i := range c.Releases {
		p.release(i)
	}
	if c.StormPeers > 0 {
		p.storm()
	}
	return &p.Plan, nil
}

func (p *planner) enrol() {
	for i := range p.Community.Members {
		speed := min(max(math.Exp(uplinkLogSpread*p.random.NormFloat64()), 1.0/uplinkRange), uplinkRange)
		p.Plan.Members = append(p.Plan.Members, &Member{
			ID: p.FirstMember + model.MemberID(i), Reachable: p.random.Float64() >= unreachableShare,
			UplinkBytesPerSec: int64(math.Round(speed*100)) * p.UplinkBytesPerSec / 100,
		})
	}
	uncast := p.draw(p.Plan.Members, len(p.Plan.Members))
	for _, name := range slices.Sorted(maps.Keys(p.Cast)) {
		p.cast(name, uncast[:p.Cast[name]])
		uncast = uncast[p.Cast[name]:]
	}
	p.crowd = append(p.crowd, uncast...)
	// The tenth with the best lines upload the releases, as on a real site.
	slices.SortStableFunc(uncast, func(a, b *Member) int { return int(b.UplinkBytesPerSec - a.UplinkBytesPerSec) })
	p.sources = uncast[:(len(uncast)+9)/10]
	for _, m := range p.sources {
		m.Reachable = true
	}
}

func (p *planner) cast(name string, members []*Member) {
	r := roles[name]
	for _, m := range members {
		m.Role = name
		if r.seedbox {
			m.UplinkBytesPerSec = seedboxFactor * p.UplinkBytesPerSec
		}
		if r.seedbox || r.fakes || r.outsiders || r.anacrolix {
			m.Reachable = !r.unreachable
		}
	}
	switch {
	case r.ring:
		for ring := range slices.Chunk(members, max(1, int(math.Round(p.RingShare*float64(p.Crowd))))) {
			p.rings = append(p.rings, ring)
			for _, m := range ring {
				m.Ring = fmt.Sprintf("%s-%d", name, len(p.rings))
			}
		}
	case r.races:
		p.racers = append(p.racers, members...)
	default:
		p.crowd = append(p.crowd, members...)
	}
}

// draw returns up to count different members.
func (p *planner) draw(from []*Member, count int) []*Member {
	count = max(0, min(count, len(from)))
	drawn, moved := make([]*Member, count), map[int]*Member{}
	for i := range drawn { // a shuffle that touches only the places it needs
		j := i + p.random.IntN(len(from)-i)
		drawn[i], moved[j] = cmp.Or(moved[j], from[j]), cmp.Or(moved[i], from[i])
	}
	return drawn
}

func (p *planner) publish(size int64, fresh bool) *Content {
	content := &Content{Seed: p.random.Uint64(), Size: size, Fresh: fresh}
	p.Torrents = append(p.Torrents, content)
	return content
}

// within draws a time in the given share of the run.
func (p *planner) within(share float64) time.Duration {
	return time.Duration(p.random.Float64() * share * float64(p.Plan.Duration))
}

// join adds a visit, unless the member has just been given one to the same torrent.
func (m *Member) join(visit Visit) {
	if n := len(m.Visits); n == 0 || m.Visits[n-1].Content != visit.Content {
		visit.Seeding = visit.Seeding || roles[m.Role].fakes
		m.Visits = append(m.Visits, visit)
	}
}

// moveToColdStore deals out the old torrents evenly.
func (p *planner) moveToColdStore() {
	for range p.OldTorrents {
		p.publish(p.TorrentBytes, false)
	}
	next := 0
	for _, m := range p.Plan.Members {
		for range p.SeedsPerMember {
			m.join(Visit{Content: p.Torrents[next%p.OldTorrents], JoinAt: p.within(0.03), Seeding: true})
			next++
		}
	}
}

func (p *planner) release(number int) {
	content := p.publish(p.TorrentBytes, true)
	at := time.Duration(releasingShare * float64(p.Plan.Duration) * float64(number) / float64(p.Releases))
	p.draw(p.sources, 1)[0].join(Visit{Content: content, JoinAt: at, Seeding: true})
	leechers := slices.Clone(p.racers)
	if len(p.rings) > 0 && p.RingShare > 0 {
		ring := p.rings[number%len(p.rings)]
		content.Freeleech = roles[ring[0].Role].freeleech
		leechers = append(leechers, ring...)
	}
	for _, m := range append(leechers, p.draw(p.crowd, p.Crowd-len(leechers))...) {
		m.join(Visit{Content: content, JoinAt: at + p.within(0.05)})
	}
}

func (p *planner) storm() {
	content := p.publish(p.StormBytes, true)
	for _, m := range p.draw(p.sources, stormSeeders) {
		m.join(Visit{Content: content, Seeding: true})
	}
	for _, m := range p.draw(p.Plan.Members, p.StormPeers) {
		// The square root makes arrivals grow with the swarm, as word spreads.
		at := p.stormAfter() + time.Duration(math.Sqrt(p.random.Float64())*float64(p.stormJoin()))
		m.join(Visit{Content: content, JoinAt: at, AnnounceEvery: p.StormAnnounceEvery})
	}
}
