package query

import (
	"errors"
	"math"
	"net/netip"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	hashParam = "info_hash=%00%2b+%20%26abcdefghijklmn%FF"
	ids       = hashParam + "&peer_id=-LT2080-4IrzTTF8YuDk"
	plain     = ids + "&port=6881&uploaded=10&downloaded=20&left=30"
	passkey   = "0123456789abcdefABCDEF0123456789"
)

var source = netip.MustParseAddr("::ffff:10.0.0.1")

func TestAnnounceReadsEveryField(t *testing.T) {
	var got model.Announce
	compact, err := Announce([]byte(plain+"&corrupt=4&key=%DDA&event=started&numwant=900&compact=0&seq=7&ip=1.2.3.4"), source, &got)
	want := model.Announce{
		InfoHash: model.InfoHash([]byte("\x00++ &abcdefghijklmn\xff")), PeerID: model.PeerID([]byte("-LT2080-4IrzTTF8YuDk")),
		Key: model.HashKey([]byte("\xddA")), Addr: netip.MustParseAddrPort("10.0.0.1:6881"), Event: model.EventStarted,
		Uploaded: 10, Downloaded: 20, Left: 30, Corrupt: 4, Seq: 7, NumWant: model.NumWantMax, WantPeerIDs: true,
	}
	if err != nil || compact || got != want {
		t.Fatalf("got %+v, compact %v, error %v\nwant %+v", got, compact, err, want)
	}
}

func TestAnnounceToleratesWhatRealClientsSend(t *testing.T) {
	var got model.Announce
	raw := ids + "&port=0&uploaded=%31&uploaded=1&downloaded=9223372036854775807&left=18446744073709551615" +
		"&corrupt=-1&numwant=-1&event=unknown&&ipv6=a&ipv6=b&key=%"
	compact, err := Announce([]byte(raw), source, &got)
	if err != nil || !compact || got.Uploaded != 1 || got.Downloaded != math.MaxInt64 || got.Left != math.MaxInt64 ||
		got.Corrupt != 0 || got.NumWant != NumWantDefault || got.Event != model.EventNone {
		t.Fatalf("got %+v, compact %v, error %v", got, compact, err)
	}
}

func TestAnnounceNamesTheBadField(t *testing.T) {
	for raw, field := range map[string]string{
		"":                                  "info_hash",
		"info_hash=short":                   "info_hash",
		"info_hash=abcdefghijklmnopqrs%f":   "info_hash",
		"info_hash=abcdefghijklmnopqrs%zz":  "info_hash",
		hashParam:                           "peer_id",
		ids:                                 "port",
		ids + "&port=65536":                 "port",
		ids + "&port=1&downloaded=1":        "uploaded",
		ids + "&port=1&uploaded":            "uploaded",
		ids + "&port=1&uploaded=-1":         "uploaded",
		ids + "&port=1&uploaded=+1":         "uploaded",
		ids + "&port=1&uploaded=1e3":        "uploaded",
		ids + "&port=1&uploaded=1":          "downloaded",
		plain + "&uploaded=11":              "uploaded",
		plain + "&seq=0":                    "seq",
		plain + "&seq=x":                    "seq",
		plain + "&seq=18446744073709551617": "seq",
		ids + "&port=1&uploaded=1&downloaded=9223372036854775808": "downloaded",
	} {
		_, err := Announce([]byte(raw), source, new(model.Announce))
		if bad, ok := errors.AsType[*FieldError](err); !ok || bad.Field != field {
			t.Errorf("%q: got %v, want an error about %s", raw, err, field)
		}
	}
}

func TestAnnounceDoesNotAllocate(t *testing.T) {
	target := []byte("/" + passkey + "/announce?" + plain + "&key=%DDA&event=started")
	var a model.Announce
	allocations := testing.AllocsPerRun(100, func() {
		parsed, _ := ParseTarget(target)
		if _, err := Announce(parsed.Query, source, &a); err != nil {
			t.Fatal(err)
		}
	})
	if allocations != 0 {
		t.Fatalf("%v allocations", allocations)
	}
}

func TestScrapeIsBounded(t *testing.T) {
	for count, ok := range map[int]bool{0: false, 1: true, ScrapeHashesMax: true, ScrapeHashesMax + 1: false} {
		hashes, err := Scrape([]byte(strings.Repeat(hashParam+"&x=1&", count)))
		if (err == nil) != ok || (ok && len(hashes) != count) {
			t.Errorf("%d hashes: got %d, error %v", count, len(hashes), err)
		}
	}
}

func TestParseTarget(t *testing.T) {
	for target, want := range map[string]struct {
		action Action
		fails  bool
	}{
		"/" + passkey + "/announce?q": {ActionAnnounce, false},
		"/announce/" + passkey + "?q": {ActionAnnounce, false},
		"/" + passkey + "/scrape?q":   {ActionScrape, false},
		"/scrape/" + passkey + "/?q":  {ActionScrape, false},
		"/announce?q":                 {ActionAnnounce, true},
		"/short/announce?q":           {ActionAnnounce, true},
		"/" + passkey + "/update?q":   {ActionNone, false},
		"":                            {ActionNone, false},
	} {
		got, err := ParseTarget([]byte(target))
		if got.Action != want.action || (err != nil) != want.fails {
			t.Errorf("%q: action %d, error %v", target, got.Action, err)
		}
		if err == nil && got.Action != ActionNone && (string(got.Passkey[:]) != passkey || string(got.Query) != "q") {
			t.Errorf("%q: got %+v", target, got)
		}
	}
}

// FuzzAnnounce compares every accepted query with net/url's reading of it. By the manual, a '?' outside a binary value is an '&'.
func FuzzAnnounce(f *testing.F) {
	pair := regexp.MustCompile(`(info_hash|peer_id|key)=[^&]*|[^&?]+`)
	f.Add("info_hash=0000000000?000000000&peer_id=00000000000000000000&port=0&uploaded=0?downloaded=0")
	f.Add(plain + "&key=%DDA&event=started&seq=3")
	f.Add(plain + "&uploaded=%31%30&left")
	f.Fuzz(func(t *testing.T, raw string) {
		_, _ = ParseTarget([]byte(raw))
		_, _ = Scrape([]byte(raw))
		var a model.Announce
		if _, err := Announce([]byte(raw), source, &a); err != nil {
			return
		}
		if a.Uploaded < 0 || a.Downloaded < 0 || a.Left < 0 || a.Corrupt < 0 || a.NumWant > model.NumWantMax {
			t.Fatalf("out of range: %+v", a)
		}
		twin, err := url.ParseQuery(strings.ReplaceAll(strings.Join(pair.FindAllString(raw, -1), "&"), "+", "%2B"))
		if err != nil {
			return // net/url is stricter about the parameters that we ignore
		}
		uploaded, err := strconv.ParseInt(twin.Get("uploaded"), 10, 64)
		if err != nil || uploaded != a.Uploaded || twin.Get("info_hash") != string(a.InfoHash[:]) || twin.Get("peer_id") != string(a.PeerID[:]) {
			t.Fatalf("got %+v, and net/url %v", a, twin)
		}
	})
}
