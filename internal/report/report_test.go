package report_test

import (
	"errors"
	"maps"
	"math"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/report"
)

type totals = map[model.MemberID]report.Amounts

func TestOnlyTheSitesOwnRulesRefuseWhatIsUnderstood(t *testing.T) {
	a := report.CountAnnounces(map[string]int64{report.Acknowledged: 90, "disabled": 4, "unregistered": 3, "shed": 2, "malformed": 1, "moving_in": 500})
	if a.Total != 100 || a.Understood != 94 || len(a.Refusals) != 4 || a.Refusals[0].Cause != "disabled" {
		t.Errorf("got %+v", a)
	}
}

func TestAShareIsNeverRoundedToAllOrNothing(t *testing.T) {
	for part, want := range map[int64]string{0: "0%", 1: "0.01%", 500_000: "50.00%", 999_999: "99.99%", 1_000_000: "100%"} {
		if got := report.Percent(part, 1_000_000); got != want {
			t.Errorf("%d in a million is %s", part, got)
		}
	}
}

func TestAComparisonCountsEachSidesMembers(t *testing.T) {
	const gb = 1_000_000_000
	c := report.Compare(
		totals{1: {100 * gb, 0}, 2: {100 * gb, 0}, 3: {0, gb}, 5: {}, 6: {math.MaxInt64, 0}},
		totals{1: {101 * gb, 0}, 2: {102 * gb, 0}, 4: {-5 * gb, 0}, 5: {}, 6: {math.MaxInt64, 0}})
	var furthest []model.MemberID
	for _, d := range c.Furthest {
		furthest = append(furthest, d.Member)
	}
	if c.Members != 5 || c.Agreeing != 2 || c.Ours != (report.Amounts{math.MaxInt64, gb}) || len(furthest) != 3 || [3]model.MemberID(furthest) != [3]model.MemberID{4, 2, 3} {
		t.Errorf("got %+v", c)
	}
}

func TestAMonthsTimelineStaysSmallAndEven(t *testing.T) {
	const minuteMs, minutes = 60_000, 30 * 24 * 60
	var last *report.Comparison
	for minute := range int64(minutes) {
		next := report.Compare(totals{1: {minute, 0}}, nil)
		next.Follow(last, (1+minute)*minuteMs)
		last = next
	}
	line := last.Timeline
	if len(line) > 240 || line[0].AtMs != minuteMs || line[len(line)-1] != last.Reading {
		t.Fatalf("it has %d points, from %+v to %+v", len(line), line[0], line[len(line)-1])
	}
	for i := 1; i < len(line); i++ {
		if gapMs := line[i].AtMs - line[i-1].AtMs; gapMs <= 0 || gapMs > minutes*minuteMs/20 {
			t.Errorf("point %d comes %d ms after the one before", i, gapMs)
		}
	}
}

func TestSiteTotalsAreReadAsPeopleSaveThem(t *testing.T) {
	want := totals{17: {900, 500}, 18: {-3, 0}}
	for _, text := range []string{
		"member,uploaded,downloaded\n17,900,500\n18,-3,0",
		"\uFEFFLast week\r\n\r\nDownloaded; Name; Member; Uploaded\r\n500;\"a;b\";17;900;\r\n;;;\r\n0;c;18;-3\r\n",
		"member\tuploaded\tdownloaded\r17\t900\t500\r18\t-3\t0\r",
	} {
		if got, err := report.ReadSiteTotals(strings.NewReader(text)); !maps.Equal(got, want) {
			t.Errorf("%q is read as %v (%v)", text, got, err)
		}
	}
	const header = "member,uploaded,downloaded\n"
	for text, cause := range map[string]string{
		"17,900,500\n": "no line names the columns", header: "no members", header + "17,900\n": "line 2: has 2 columns", header + "17,1,900,500\n": "line 2: has 4 columns",
		header + "17,1.5,0\n": `line 2: uploaded: "1.5"`, header + "17,1,1\n17,2,2\n": "line 3: member: 17", header + "0,1,1\n": "line 2: member: 0",
	} {
		if _, err := report.ReadSiteTotals(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q gives %v, and not %q", text, err, cause)
		}
	}
}

func TestALongReportIsMadeOnceAndWaitsForItsReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		made, failure := 0, errors.New("a shard is away")
		m := report.Maker{Make: func() (*report.Report, error) {
			time.Sleep(time.Minute)
			if made++; made == 3 {
				return nil, failure
			}
			return &report.Report{Uploaders: made}, nil
		}}
		if r, err := m.Await(time.Second); r != nil || err != nil {
			t.Fatalf("at once there is %v, %v", r, err)
		}
		time.Sleep(2 * time.Minute)
		if r, _ := m.Await(time.Second); r == nil || r.Uploaders != 1 {
			t.Fatalf("the finished report is %v", r)
		}
		_, _ = m.Await(time.Second) // nobody comes back for this one
		time.Sleep(time.Hour)
		if r, err := m.Await(time.Hour); !errors.Is(err, failure) {
			t.Errorf("an hour later there is %v, %v", r, err)
		}
	})
}
