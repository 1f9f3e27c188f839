package swarm

import (
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/cheat"
)

const (
	// freshIntervals is how long a release stays fresh: a day, at the default interval.
	freshIntervals = 48
	// seedboxFactor is how much faster than the median a seedbox uploads.
	seedboxFactor = 20
)

// role is how a member departs from a stock client. The zero value does not.
type role struct {
	// invents returns upload to add to an announce. Only cheats have it.
	invents cheat.Lie
	// tool is set for the user of one.
	tool *cheat.Tool
	// reportsDownloads adds the invented bytes to its downloads too, so the ring's books balance.
	reportsDownloads bool
	// ring members join releases together, and a racer joins them all.
	ring, races bool
	// freeleech makes the releases that its ring joins freeleech.
	freeleech bool
	seedbox   bool
	// fakes holds no data: it poses as a seeder, dials nobody and serves nobody.
	fakes       bool
	unreachable bool

	blocksWitnesses bool
	// favoursWitnesses serves nobody else on fresh torrents.
	favoursWitnesses bool
	hidesDownloads   bool
	// hidesProgress always says that it lacks the whole of a torrent that it came to download.
	hidesProgress bool
	// crashes leaves each release in mid-run, with no last announce.
	crashes bool
	// outsiders has strangers download from it whom the tracker never hears of.
	outsiders bool
	// anacrolix moves its bytes with that client, and not with ours.
	anacrolix bool
}

// roles has the names that simulate uses in its truth files.
var roles = withTools(map[string]role{
	"anacrolix":        {anacrolix: true},
	"seedbox":          {seedbox: true},
	"racer":            {seedbox: true, races: true},
	"blocklist":        {blocksWitnesses: true},
	"crashes":          {crashes: true},
	"hidden-downloads": {hidesDownloads: true},
	"ghost-leecher":    {hidesDownloads: true, hidesProgress: true},
	"outside-peers":    {outsiders: true},

	"ring":                   {ring: true, invents: cheat.WhileFresh(cheat.Inflate(cheat.RingFactor))},
	"ring-everywhere":        {ring: true, invents: cheat.Inflate(cheat.RingFactor)},
	"ring-booking":           {ring: true, reportsDownloads: true, invents: cheat.WhileFresh(cheat.Inflate(cheat.RingFactor))},
	"ring-freeleech":         {ring: true, reportsDownloads: true, freeleech: true, invents: cheat.WhileFresh(cheat.Inflate(cheat.RingFactor))},
	"ring-hiding":            {ring: true, blocksWitnesses: true, invents: cheat.WhileFresh(cheat.Inflate(cheat.RingFactor))},
	"ring-serving-witnesses": {ring: true, favoursWitnesses: true, invents: cheat.WhileFresh(cheat.Steady(cheat.WithLeechers))},
	"ring-informed":          {ring: true, invents: cheat.InflateToMembers(cheat.RingFactor)},
	"ring-subtle":            {ring: true, invents: cheat.WhileFresh(cheat.Inflate(1.3))},

	"fake-seeder": {fakes: true, unreachable: true, invents: cheat.Inflate(1)}, // it wants only seeding time
	"jump":        {invents: jumping},
})

func withTools(roles map[string]role) map[string]role {
	for name, tool := range cheat.Tools {
		roles[name] = role{invents: tool.Lie, tool: tool, fakes: tool.Fakes, unreachable: tool.Fakes && !tool.Listens}
	}
	return roles
}

// Roles lists the names that Community.Cast takes.
func Roles() []string { return slices.Sorted(maps.Keys(roles)) }

// jumping adds twenty copies of the torrent to one announce in fifty.
func jumping(s *cheat.Span) int64 {
	if s.Random.IntN(50) > 0 {
		return 0
	}
	return 20 * s.Size
}
