package frontend

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/frontend/port"
)

// behindProxy has the fixture's requests come through a listed proxy, and returns the announces of so many members.
func (f *fixture) behindProxy(members int) (announces []string) {
	var rows directory.Rows
	for i := range members {
		key := fmt.Sprintf("%032d", i)
		rows.Members = append(rows.Members, directory.MemberRow{ID: model.MemberID(10 + i), Passkey: model.Passkey([]byte(key))})
		announces = append(announces, strings.Replace(announce, passkey, key, 1))
	}
	if err := directory.Import(f.fakeCluster, directory.Act{}, &rows); err != nil {
		f.Fatal(err)
	}
	_ = f.server.Close()
	var err error
	if f.server, err = Start(Config{
		Listen: "127.0.0.1:0", Layout: f.server.layout, Logger: slog.New(slog.DiscardHandler), TrustedProxies: []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")},
	}, f.local, f.fakeCluster); err != nil {
		f.Fatal(err)
	}
	return announces
}

func TestNoClientIsSentWhereRedirectsHaveLedNowhere(t *testing.T) {
	const forwarded = "X-Forwarded-For: 198.50.0.1\r\n"
	for _, follows := range []bool{false, true} {
		f := start(t)
		announces, shard := f.behindProxy(2*deadEndMembers), f.redirectAll()
		for i, target := range announces {
			status, location, _, told := f.ask(shard, target, forwarded)
			if want := follows || i < deadEndMembers; (status == http.StatusFound) != want || told.NoRedirect == want {
				t.Fatalf("member %d got %d, and the shard %+v", i, status, told)
			}
			if follows && i == 0 {
				f.ask(shard, target[:len(passkey)+2]+location, forwarded)
			}
		}
		if status, _, _, _ := f.ask(shard, strings.Replace(announce, "-LT2080-", "-TR4000-", 1), forwarded); status != http.StatusFound {
			t.Errorf("a client that keeps its path got %d", status)
		}
	}
}

func TestADeadEndIsTriedAgainAndOneMemberMakesNone(t *testing.T) {
	var d deadEnds
	now, proxy := time.Unix(1, 0), port.Proxy{Addr: netip.MustParseAddr("10.0.0.1")}
	for range 10 * deadEndMembers {
		d.noteSent(proxy, 1, now)
	}
	if d.leadsNowhere(proxy, now) {
		t.Error("one member has ended the redirects")
	}
	for member := range model.MemberID(deadEndMembers) {
		d.noteSent(proxy, 1+member, now)
	}
	if !d.leadsNowhere(proxy, now) || d.leadsNowhere(port.Proxy{}, now) || d.leadsNowhere(proxy, now.Add(deadEndRetry)) {
		t.Error("redirects must end at this proxy alone, and only for a time")
	}
}
