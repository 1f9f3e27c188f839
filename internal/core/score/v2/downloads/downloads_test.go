package downloads

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	size   = 100 << 20
	hourMs = 3_600_000
)

// announce is a claim in hundredths of the size.
type announce struct{ downloaded, leftBefore, leftAfter int64 }

var joins = announce{0, 100, 100}

func TestWhatDownloadsBack(t *testing.T) {
	whole := announce{100, 100, 0}
	for name, c := range map[string]struct {
		downPercent       model.Percent
		announces         []announce
		backing, unbacked int64
	}{
		"one copy":                    {100, []announce{joins, {40, 100, 60}, {60, 60, 0}}, 100, 0},
		"a bare fall in left":         {100, []announce{joins, {0, 100, 0}}, 0, 100},
		"three quarters reported":     {100, []announce{joins, {76, 100, 0}}, 76, 24},
		"a left that starts too low":  {100, []announce{{0, 1, 1}, {30, 1, 70}, {70, 70, 0}}, 100, 0},
		"a left that never falls":     {100, []announce{joins, {100, 100, 100}}, 100, 0},
		"two charged copies":          {100, []announce{joins, whole, joins, whole}, 200, 0},
		"a third":                     {100, []announce{joins, whole, joins, whole, joins, whole}, 200, 100},
		"a second free one":           {0, []announce{joins, whole, joins, whole}, 105, 95},
		"a second at half the charge": {50, []announce{joins, whole, joins, whole}, 150, 50},
		"ten times what it lacked":    {100, []announce{joins, {500, 100, 50}, {500, 50, 0}}, 100, 0},
		"a seeder's booking":          {100, []announce{{500, 0, 0}}, 0, 0},
	} {
		var s State
		var backing, unbacked int64
		for i, a := range c.announces {
			// Hours pass between them, so a finished downloader retires.
			period := model.Period{FromMs: int64(10+2*i) * hourMs, ToMs: int64(11+2*i) * hourMs}
			in := &evidence.Inputs{Policy: model.DefaultPolicy(hourMs, hourMs), Size: size, Window: period, Claims: []evidence.Claim{{
				Member: 1, Period: period, DownPercent: c.downPercent, Joined: a.downloaded == 0 && a.leftBefore == a.leftAfter,
				Downloaded: a.downloaded * size / 100, LeftBefore: a.leftBefore * size / 100, LeftAfter: a.leftAfter * size / 100,
			}}}
			for _, d := range s.Record(in).Entered {
				backing, unbacked = backing+d.Backing, unbacked+d.Unbacked
			}
			s.Retire(in, period.ToMs, period.ToMs)
			if err := codec.Decode(codec.Encode(&s), &s); err != nil {
				t.Fatal(err)
			}
		}
		if backing != c.backing*size/100 || unbacked != c.unbacked*size/100 {
			t.Errorf("%s: %d%% backs and %d%% excuses, want %d and %d", name, backing*100/size, unbacked*100/size, c.backing, c.unbacked)
		}
	}
}

func TestSilenceExcusesOnce(t *testing.T) {
	var s State
	s.Record(&evidence.Inputs{Size: size, Silent: []evidence.Silent{{Member: 1, LastAtMs: hourMs, Left: size}}})
	if excuse, rest := s.Silence(), s.SpendSilence(size+7); excuse != size || rest != 7 || s.Silence() != 0 {
		t.Errorf("it excuses %d, leaves %d of the gap, and then excuses %d", excuse, rest, s.Silence())
	}
}
