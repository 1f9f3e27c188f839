package reply

import (
	"strings"
	"testing"

	"github.com/anacrolix/torrent/bencode"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestRepliesAreCanonicalBencode(t *testing.T) {
	peer6 := "\x20\x01\x0d\xb8" + strings.Repeat("\x00", 11) + "\x01\x00\x50"
	idA, idB := strings.Repeat("a", 20), strings.Repeat("b", 20)
	counts := model.Counts{Seeders: 1, Leechers: 2, PartialSeeds: 2, Snatches: 3}
	full := &model.AnnounceReply{
		Counts: counts, IntervalSec: 1800, Peers4: []byte("\x0a\x00\x00\x01\x1a\xe1"), Peers6: []byte(peer6), PeerIDs: []byte(idA + idB),
	}
	type dict = map[string]any
	file := dict{"complete": 1, "incomplete": 2, "downloaders": 0, "downloaded": 3}
	for name, c := range map[string]struct {
		got  []byte
		want dict
	}{
		"compact": {Announce(nil, full, true), dict{
			"complete": 1, "incomplete": 2, "downloaded": 3, "interval": 1800, "min interval": 300, "peers": full.Peers4, "peers6": peer6,
		}},
		"dictionaries": {Announce(nil, full, false), dict{
			"complete": 1, "incomplete": 2, "downloaded": 3, "interval": 1800, "min interval": 300,
			"peers": []dict{{"ip": "10.0.0.1", "port": 6881, "peer id": idA}, {"ip": "2001:db8::1", "port": 80, "peer id": idB}},
		}},
		"empty and soon": {Announce(nil, &model.AnnounceReply{IntervalSec: 10}, true), dict{
			"complete": 0, "incomplete": 0, "downloaded": 0, "interval": 10, "min interval": 10, "peers": "",
		}},
		"scrape": {
			Scrape(nil, []File{{model.InfoHash([]byte(idB)), counts}, {model.InfoHash([]byte(idA)), counts}, {model.InfoHash([]byte(idB)), counts}}),
			dict{"files": dict{idA: file, idB: file}},
		},
		"failure":   {Failure(nil, "né"), dict{"failure reason": "né"}},
		"for now":   {FailureFor(nil, "no", 30), dict{"failure reason": "no", "interval": 30}},
		"try again": {TryAgain(nil, "later", 30), dict{"failure reason": "later", "interval": 30, "retry in": 1}},
	} {
		if want := bencode.MustMarshal(c.want); string(c.got) != string(want) {
			t.Errorf("%s:\n got %q\nwant %q", name, c.got, want)
		}
	}
}
