//go:build debian && linux

package clients

import (
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/load/swarm"
)

var counterParameters = regexp.MustCompile(`\b(uploaded|downloaded|left)=\d+`)

// inventCopies has a member's proxy report a whole download and as much upload of some torrents, once begun says so.
func (m *member) inventCopies(torrents []*swarm.Content, begun *atomic.Bool) {
	m.hides = func(query string) string {
		values, _ := url.ParseQuery(query) // the tracker refuses what this cannot parse
		i := slices.IndexFunc(torrents, func(c *swarm.Content) bool { return string(c.Torrent().InfoHash[:]) == values.Get("info_hash") })
		if i < 0 || !begun.Load() {
			return query
		}
		size := strconv.FormatInt(torrents[i].Size, 10)
		return counterParameters.ReplaceAllStringFunc(query, func(parameter string) string {
			return map[byte]string{'u': "uploaded=" + size, 'd': "downloaded=" + size, 'l': "left=0"}[parameter[0]]
		})
	}
}

// Each client seeds one freeleech torrent and fetches the other three. The cheat really seeds a fifth, and has
// sent a witness a piece of that. It exchanges nothing with the others, and its books balance.
func TestAnHonestFreeleechIsPaidAndAnInventedOneIsNot(t *testing.T) {
	const size = 4 * mebibyte
	s := newSite(t, 10*time.Second, 3)
	var free []*swarm.Content
	for i := range programs {
		free = append(free, &swarm.Content{Seed: model.Mix(uint64(100 + i)), Size: size, Freeleech: true})
	}
	must(t, swarm.Register(t.Context(), s.api, &swarm.Plan{Torrents: free}, s.venue))
	var begun atomic.Bool
	cheat := s.enrol(libtorrent).seed(s.publish(1, size)...).leech(free...)
	cheat.inventCopies(free, &begun)
	cheat.start().audit()
	s.await(func() []string {
		if served(s.trials(model.AuditServing)[cheat.id]) == 0 {
			return []string{"the cheat's good piece"}
		}
		return nil
	})

	for i, p := range programs {
		m := s.enrol(p).leech(free...).seed(free[i])
		firewall(t, "ip saddr . ip daddr { %[1]s . %[2]s, %[2]s . %[1]s }", m.addr.Addr(), cheat.addr.Addr())
		m.start()
	}
	honest := s.members[1:]
	s.await(func() (missing []string) {
		var announced int64
		for _, m := range honest {
			totals := s.totals(m.id)
			if announced += m.announcedTotal(); totals.Claimed < size || totals.Credited < totals.Claimed*95/100 || totals.Standing != judge.Good {
				missing = append(missing, fmt.Sprintf("%s to be paid: %+v", m.name, totals))
			}
		}
		begun.Store(announced > 0)
		if announced < int64(len(honest)*(len(honest)-1))*size {
			missing = append(missing, "the end of the downloads")
		}
		return missing
	})
	s.await(func() []string {
		cases, err := api.ListCases.Call(t.Context(), s.api, &api.CaseListing{})
		must(t, err)
		if !slices.ContainsFunc(cases.Cases, func(c api.Case) bool { return slices.Contains(c.Concerns, ledger.ConcernUnprovedDownloads) }) {
			return []string{"the cheat to be shown to staff"}
		}
		return nil
	})

	totals, invented := s.totals(cheat.id), int64(len(free))*size
	if sent := totals.Claimed - invented; sent < 0 || totals.Credited > sent+invented/100 || totals.Standing == judge.Convicted {
		t.Errorf("the cheat invented %d bytes, and has %+v", invented, totals)
	}
	for _, m := range s.members {
		totals := s.totals(m.id)
		t.Logf("member %d, %s: credited %d of %d", m.id, m.name, totals.Credited, totals.Claimed)
	}
}
