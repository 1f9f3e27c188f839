package cheat

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestEachToolInventsWhatItsDefaultsSay(t *testing.T) {
	idle, quiet, crowded := Counts{Seeders: 9}, Counts{Seeders: 4, Leechers: 4, OtherLeechers: 4}, Counts{Seeders: 5, Leechers: 5, OtherLeechers: 5}
	for _, test := range []struct {
		role      string
		replies   []Counts // before each announce, of which the last is checked
		uploaded  int64
		low, high int64
	}{
		{"faker-proxy", []Counts{idle}, 100, 200, 200},
		{"proxy-rounding", []Counts{idle}, 8000, 0, 0},
		{"proxy-rounding", []Counts{idle}, 20_000, 2 * blockBytes, 2 * blockBytes},
		{"proxy-late", []Counts{idle}, 100, 0, 0},
		{"proxy-late", []Counts{idle, idle}, 100, 200, 200},
		{"crowd-proxy", []Counts{quiet}, 100, 0, 0},
		{"crowd-proxy", []Counts{crowded}, 100, 400, 800},
		{"faker-weighted", []Counts{idle}, 0, 0, 0},
		{"faker-weighted", []Counts{quiet}, 0, 15_000, 85_000},
		{"faker-latching", []Counts{quiet}, 0, 65_000, 65_000},
		{"faker-latching", []Counts{idle, crowded}, 0, 0, 0},
		{"faker-choking-shown", []Counts{idle}, 0, 0, 0},
		{"ratio-spoof", []Counts{idle}, 0, 2 << 20, 10 << 20},
	} {
		span := Span{Ms: 1000, Uploaded: test.uploaded, Size: 1 << 30, PieceLength: 1 << 20, Memory: new(Memory), Random: rand.New(rand.NewPCG(1, 1))}
		var got int64
		for _, span.Counts = range test.replies {
			span.Library = slices.Values([]Counts{span.Counts, span.Counts})
			got = Tools[test.role].Lie(&span)
		}
		if got < test.low || got > test.high {
			t.Errorf("%s after %v invents %d, want %d to %d", test.role, test.replies, got, test.low, test.high)
		}
	}
}

func TestRatioSpoofStartsInMidDownload(t *testing.T) {
	var a model.Announce
	Tools["ratio-spoof"].Edit(&a, 1000, new(Memory))
	if want := (model.Announce{Uploaded: 1 << 30, Downloaded: 900, Left: 100, Event: model.EventStarted}); a != want {
		t.Errorf("got %+v", a)
	}
}
