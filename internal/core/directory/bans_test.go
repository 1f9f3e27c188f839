package directory

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestBansAgreeWithAWalkOverTheList(t *testing.T) {
	f, random := start(t), rand.New(rand.NewPCG(1, 2))
	address := func() string {
		return fmt.Sprintf([]string{"192.0.%d.%d", "2001:db8::%x%02x"}[random.IntN(2)], random.IntN(8), random.IntN(256))
	}
	refused := 0
	for round := range 150 {
		addr, port := netip.MustParseAddr(address()), 1+random.IntN(9000)
		text := []string{fmt.Sprint(addr, "/", addr.BitLen()-random.IntN(9)), fmt.Sprint(port, "-", port+random.IntN(200))}[round%2]
		target, err := ParseBanTarget(text)
		f.must(err)
		if bans := f.Bans(); round%5 == 4 {
			f.must(LiftBan.Do(f.Twins, f.act(), &bans[random.IntN(len(bans))].ID))
		} else if !slices.ContainsFunc(bans, func(b Ban) bool { return b.Target == target }) {
			f.must(AddBan.Do(f.Twins, f.act(), &Ban{Target: target, Reason: "Why"}))
		}
		bans := f.Bans()
		for range 300 {
			a := model.Announce{InfoHash: hash, Addr: netip.AddrPortFrom(netip.MustParseAddr(address()), uint16(1+random.IntN(9200)))}
			want := slices.ContainsFunc(bans, func(b Ban) bool {
				return b.Target.Range.Contains(a.Addr.Addr()) || b.Target.FirstPort <= a.Addr.Port() && a.Addr.Port() <= b.Target.LastPort
			})
			if _, err := f.Authorize(&a, passkey(1)); (err != nil) != want || a.CountOnly != want {
				t.Fatalf("%v: %v, under %v", a.Addr, err, bans)
			} else if want {
				refused++
			}
		}
	}
	if refused < 5000 || refused > 40_000 {
		t.Errorf("%d of 45,000 were refused", refused)
	}
}

func TestBanTargets(t *testing.T) {
	for text, want := range map[string]string{
		"192.0.2.7": "192.0.2.7/32", " 192.0.2.7/24 ": "192.0.2.0/24", "::ffff:192.0.2.0/120": "192.0.2.0/24", "2001:DB8::/32": "2001:db8::/32",
		"65535": "65535", "6881 - 6889": "6881-6889",
		"": "", "0": "", "65536": "", "9-1": "", "1-65535": "", "0.0.0.0/0": "", "::/0": "", "::ffff:0.0.0.0/64": "", "192.0.2": "", "192.0.2.1:80": "", "a-b": "",
	} {
		if target, err := ParseBanTarget(text); (err != nil) != (want == "") || err == nil && target.String() != want {
			t.Errorf("%q: %v, %v, want %q", text, target, err, want)
		}
	}
}

func TestAnAllowListRefusesAnAgentThatContradictsItsPeerID(t *testing.T) {
	open, strict := start(t), start(t)
	strict.must(ChangeRules.Do(strict.Twins, strict.act(), &RulesChange{Clients: &[]string{"-", "A2"}}))
	for _, test := range []struct {
		id, agent string
		want      error
	}{
		{"-qB4520-", "qBittorrent/4.5.2", nil},
		{"-TR3000-", "Transmission/3.00", nil},
		{"-DE211s-", "Deluge/2.1.1 libtorrent/2.0.7.0", nil},
		{"-DE13F0-", "Deluge 1.3.15", nil},
		{"-lt0D80-", "rtorrent/0.9.8/0.13.8", nil},
		{"A2-1-36-0-", "aria2/1.36.0", nil},
		{"-LT2080-", "libtorrent/2.0.8.0", nil},
		{"-qB4520-", "libtorrent/2.0.8.0", nil},
		{"-qB4520-", "Amazon CloudFront", nil},
		{"-qB4520-", "", nil},
		{"-qB4520-", "Transmission/4.0.6", ErrAgent},
		{"-qB4520-", "qBittorrent/5.0.1", ErrAgent},
		{"-TR4060-", "uTorrent/3550", ErrAgent},
		{"-lt0D80-", "BITCOMET/2.0", ErrAgent},
	} {
		a := model.Announce{InfoHash: hash}
		copy(a.PeerID[:], test.id)
		a.UserAgent.Set([]byte(test.agent))
		_, without := open.Authorize(&a, passkey(1))
		if _, with := strict.Authorize(&a, passkey(1)); without != nil || !errors.Is(with, test.want) {
			t.Errorf("%s with %q: %v without a list, and %v with one", test.id, test.agent, without, with)
		}
	}
}

func TestSearchTakesDotsForSpaces(t *testing.T) {
	f := start(t)
	_, err := SetNames.Call(f.Twins, 0, &Names{{Member: 1, Text: "Ada Lovelace"}, {InfoHash: hash, Text: "Big.Buck.Bunny.2008-GROUP"}})
	f.must(err)
	for text, want := range map[string]int{"big buck  bunny": 1, "Buck.Bunny": 1, "2008 group": 1, "ada.lovelace": 1, "bigbuck": 0, "_": 0} {
		if members, torrents := f.Search(text, 10); len(members)+len(torrents) != want {
			t.Errorf("%q finds %v and %v", text, members, torrents)
		}
	}
}
