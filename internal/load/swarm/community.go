package swarm

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	membersMax, torrentsMax, visitsMax = 1_000_000, 1_000_000, 20_000_000
	torrentBytesMax                    = 64 << 30
)

// Community is the recipe for a plan. The tags make it a set of flags.
type Community struct {
	Seed        uint64         `default:"1" help:"Everything in the plan follows from it."`
	Duration    time.Duration  `default:"5m" help:"How long the peers stay."`
	Members     int            `default:"200" help:"Members on all machines together."`
	FirstMember model.MemberID `default:"1000000001" help:"The first member's id, far from any real one's."`
	Cast        map[string]int `mapsep:"," placeholder:"ROLE=COUNT,..." help:"Members who are not plain honest ones, by role."`

	UplinkBytesPerSec int64 `default:"400000" help:"The median uplink."`
	TorrentBytes      int64 `default:"8388608" help:"The size of each torrent but the storm's."`
	OldTorrents       int   `default:"200" help:"Torrents with idle seeders."`
	SeedsPerMember    int   `default:"8" help:"How many old torrents each member seeds."`

	Releases  int     `default:"20" help:"Fresh torrents."`
	Crowd     int     `default:"20" help:"Leechers of each release."`
	RingShare float64 `default:"0.4" help:"The part of each release's crowd that is one ring, if the cast has any."`

	StormPeers         int           `help:"Members who join one torrent."`
	StormAfter         time.Duration `help:"When they begin to join. The default is after a third of the run."`
	StormJoin          time.Duration `help:"How long they take to join. The default is a third of the run."`
	StormBytes         int64         `default:"1048576" help:"The size of that torrent."`
	StormAnnounceEvery time.Duration `default:"3.3s" help:"How often its peers announce, whatever the interval."`
}

func (c *Community) stormAfter() time.Duration { return cmp.Or(c.StormAfter, c.Duration/3) }

func (c *Community) stormJoin() time.Duration { return cmp.Or(c.StormJoin, c.Duration/3) }

func (c *Community) check() error {
	var cast int64
	for name, count := range c.Cast {
		if _, ok := roles[name]; !ok {
			return fmt.Errorf("cast: %q is not one of %s", name, strings.Join(Roles(), ", "))
		}
		if count < 0 {
			return fmt.Errorf("cast: %s must not be negative", name)
		}
		cast = model.Add(cast, int64(count))
	}
	for _, field := range []struct {
		name               string
		value, least, most int64
	}{
		{"members", int64(c.Members), 2, membersMax},
		{"first-member", int64(c.FirstMember), 1, math.MaxInt64 - membersMax},
		{"cast, in all", cast, 0, int64(c.Members) - 1},
		{"uplink-bytes-per-sec", c.UplinkBytesPerSec, 1000, 1 << 36},
		{"torrent-bytes", c.TorrentBytes, 1, torrentBytesMax},
		{"old-torrents", int64(c.OldTorrents), 0, torrentsMax},
		{"seeds-per-member", int64(c.SeedsPerMember), 0, min(int64(c.OldTorrents), visitsMax/max(1, int64(c.Members)))},
		{"releases", int64(c.Releases), 0, torrentsMax},
		{"crowd", int64(c.Crowd), 0, visitsMax / max(1, int64(c.Releases))},
		{"storm-peers", int64(c.StormPeers), 0, int64(c.Members)},
	} {
		if field.value < field.least || field.value > field.most {
			return fmt.Errorf("%s: must be from %d to %d", field.name, field.least, field.most)
		}
	}
	switch {
	case c.Duration < time.Second:
		return errors.New("duration: must be at least 1s")
	case !(c.RingShare >= 0 && c.RingShare <= 1):
		return errors.New("ring-share: must be from 0 to 1")
	case c.StormPeers > 0 && (c.StormBytes < 1 || c.StormBytes > torrentBytesMax):
		return fmt.Errorf("storm-bytes: must be from 1 to %d", int64(torrentBytesMax))
	case min(c.StormAfter, c.StormJoin) < 0 || c.stormAfter() > c.Duration-c.stormJoin():
		return errors.New("storm-after and storm-join: must not be negative, and must fit in the duration together")
	case c.StormPeers > 0 && c.StormAnnounceEvery < 100*time.Millisecond:
		return errors.New("storm-announce-every: must be at least 100ms")
	}
	return nil
}
