package simulate_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/longtest"
	"github.com/lanternhold/lanternhold/internal/offline/accesslog"
	"github.com/lanternhold/lanternhold/internal/offline/simulate"
	"github.com/lanternhold/lanternhold/internal/trace"
)

var (
	exactSeed  = flag.Uint64("exact-seed", 6, "the seed of the communities whose backtests must be exact")
	exactWhole = flag.Bool("exact-whole", false, "give those communities their whole size, and storms 5,000 members")
)

// told sums what each member's clients have announced, in the order in which they read their counters.
type told struct {
	last   map[any]transfer
	totals map[model.MemberID]transfer
	// fell marks the members whose counters have fallen within a run, which no real client's do.
	fell map[model.MemberID]bool
}

type transfer struct{ up, down int64 }

func (t *told) note(run any, a *model.Announce) {
	last, begun := t.last[run]
	if t.last[run] = (transfer{a.Uploaded, a.Downloaded}); !begun {
		return
	}
	if a.Uploaded < last.up || a.Downloaded < last.down {
		t.fell[a.Member], last = true, transfer{}
	}
	total := t.totals[a.Member]
	t.totals[a.Member] = transfer{total.up + a.Uploaded - last.up, total.down + a.Downloaded - last.down}
}

// expectExact plays a scenario without lost requests, and backtests what write makes of its lines.
func expectExact(t *testing.T, s simulate.Scenario, write func(*trace.Line), written func() []byte) {
	if s.Members = min(s.Members, 5000); !*exactWhole {
		s = small(s)
	}
	s.LoseNoAnnounces()
	clients := told{map[any]transfer{}, map[model.MemberID]transfer{}, map[model.MemberID]bool{}}
	if _, err := simulate.Run(t.Context(), simulate.Config{Scenario: s, Seed: *exactSeed, OnCompose: clients.note, Emit: func(line *trace.Line) error {
		write(line)
		return nil
	}}); err != nil {
		t.Fatal(err)
	}
	for _, result := range backtestOf(t, s, written()) {
		want := clients.totals[result.Member]
		off := transfer{result.Claimed - want.up, result.Downloaded - want.down}
		high, low := off.up > 0 || off.down > 0, off.up < 0 || off.down < 0
		if high || low && !clients.fell[result.Member] {
			t.Errorf("member %d announced %+v, and its count is off by %+v", result.Member, want, off)
		}
	}
}

func TestABacktestWithoutLostRequestsIsExactInEveryCommunity(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, s := range append(simulate.Scenarios(), scenario(t, "hard+flaky"), scenario(t, "twinned+crashes+flaky")) {
		t.Run(s.Name, func(t *testing.T) {
			t.Parallel()
			var written []byte
			expectExact(t, s, func(line *trace.Line) { written = trace.Append(written, line) }, func() []byte { return written })
		})
	}
}

// A log's times are whole seconds.
func TestABacktestOfAnAccessLogIsExact(t *testing.T) {
	for _, name := range []string{"hard+flaky", "storm-clean"} {
		var site, log []byte
		passkeys := map[model.MemberID]model.Passkey{}
		expectExact(t, scenario(t, name), func(line *trace.Line) {
			if a := &line.Announce; line.Type == trace.TypeAnnounce {
				log = fmt.Appendf(log, `%v - - [%s] "GET /%s/announce?info_hash=%s&peer_id=%s&port=%d&uploaded=%d&downloaded=%d&left=%d&key=%x&event=%v HTTP/1.1" 200 9`+"\n",
					a.Addr.Addr(), time.UnixMilli(line.AtMs).Format("02/Jan/2006:15:04:05 -0700"), new(passkeys[a.Member])[:], escape(a.InfoHash[:]), escape(a.PeerID[:]),
					a.Addr.Port(), a.Uploaded, a.Downloaded, a.Left, a.Key, a.Event)
			} else if line.Type == trace.TypeMember || line.Type == trace.TypeTorrent {
				site, passkeys[line.Member.ID] = trace.Append(site, line), line.Member.Passkey
			}
		}, func() []byte { return convert(t, site, log) })
	}
}

func escape(raw []byte) string { return strings.ReplaceAll(url.QueryEscape(string(raw)), "+", "%20") }

func convert(t *testing.T, site, log []byte) []byte {
	var converted bytes.Buffer
	out := trace.NewWriter(&converted)
	converter, err := accesslog.New(bytes.NewReader(site), out)
	if err == nil {
		err = errors.Join(converter.Convert([]accesslog.Log{{Name: "log", Reader: bytes.NewReader(log)}}), out.Close())
	}
	if err != nil {
		t.Fatal(err)
	}
	return converted.Bytes()
}
