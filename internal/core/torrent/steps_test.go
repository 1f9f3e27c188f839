package torrent_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// stepsOf returns the requests of a client that echoes. A step is "SECOND URL EVENT UPLOADED", where the event may be "-". After it,
// "lost" loses the reply, and "@SECOND" says when it was sent, and that nobody waits for it. "edit" loses all ids, "id" draws a peer id,
// and "back" returns to the one before.
func stepsOf(t *testing.T, prefix, steps string) (requests []request) {
	number := func(text string) float64 {
		n, err := strconv.ParseFloat(text, 64)
		if err != nil {
			t.Fatal(err)
		}
		return n
	}
	id, edition := byte(1), 1
	for step := range strings.SplitSeq(steps, ", ") {
		switch words := strings.Fields(step); {
		case step == "edit":
			edition++
		case step == "id" && prefix == transmission:
			id++
		case step == "back":
			id--
		case step != "id":
			q := said{0, id, model.ParseEvent([]byte(words[2])), int64(number(words[3])) << 20, 0, 0}.request(prefix)
			q.atMs, q.URL, q.serial = int64(1000*number(words[0]))+10, ^uint32(words[1][0]), len(requests) // a URL's hash has all 32 bits
			q.sentAtMs, q.line, q.replyLost = q.atMs-1, 1000*edition+int(words[1][0]), len(words) > 4
			if sent, late := strings.CutPrefix(words[len(words)-1], "@"); late {
				q.sentAtMs = int64(1000*number(sent)) + 9
			}
			requests = append(requests, q)
		}
	}
	return requests
}

func TestStoppedsThatComeLateOrFromAnAddedTierCountOnce(t *testing.T) {
	const twoTiers = "0 a started 0, .6 b started 0, "
	for name, c := range map[string]struct {
		mebibytes int64
		steps     string
	}{
		"two URLs are added before the first id comes back": {150, "0 a started 0, edit, 20 b started 0, edit, 30 c started 0, 40 b stopped 60, 40.1 a stopped 150, 40.2 c stopped 20"},
		"the reply to the added one's start is lost":        {150, "0 a started 0, edit, 20 b started 0 lost, 30 a stopped 150, 30.4 b stopped 50"},
		"one is added at once, and its stopped fails":       {150, "0 a started 0, edit, 4 b started 0, 30 a stopped 150, 65 b stopped 148"},
		"the added one is down until after the pause":       {150, "0 a started 0, 125 a - 100, edit, 140 a stopped 150, 175 b stopped 50"},
		"a backup is added, and takes the stopped":          {180, "0 a started 0, 10 a - 40, edit, 25 a - 100, 50 b stopped 180"},
		"the first one is down through the pause": {190, "0 a started 0, edit, 20 b started 0, 30 b stopped 50, id, 33 b started 0, 50 b - 20, 51 a stopped 171, " +
			"60 b stopped 40, 60.1 a stopped 19"},
		"a second tier hangs through two pauses": {130, twoTiers + "10 a stopped 100, id, 13 a started 0, 25 a stopped 30, 50 b stopped 100 @10, 50.1 b stopped 130 @25"},
	} {
		for _, prefix := range []string{transmission, transmission4} {
			t.Run(name+prefix, func(t *testing.T) { requireCount(t, c.mebibytes<<20, stepsOf(t, prefix, c.steps)) })
		}
	}
}

// The run of the echoed id has had its stopped, so the last one is not that run's.
func TestAShortRunAfterLostRepliesCounts(t *testing.T) {
	requireCount(t, 160<<20, stepsOf(t, libtorrent, "0 a started 0, 5 a - 20, 10 a - 40, 12 a stopped 100 lost, 15 a started 0 lost, 30 a stopped 60"))
	requireCount(t, 160<<20, stepsOf(t, libtorrent, "0 a started 0, 10 a stopped 100, 20 a started 0, 48 a stopped 25 @30, 48.3 a started 0 @35, 62 a stopped 35"))
	requireCount(t, 155<<20, stepsOf(t, libtorrent, "0 a started 0, 5 a stopped 100, 8 a started 0, 18 a stopped 12, 50 a started 0 @22, 52 a stopped 43"))
}

func TestTheURLWhoseFirstReplyWasLostTakesALaterRunsStopped(t *testing.T) {
	requireTwin(t, 280<<20, 180<<20, stepsOf(t, transmission, "0 a started 0 lost, 1 b started 0, 20 b stopped 100, id, 25 b started 0, 60 a stopped 180"))
}

func TestALateStoppedOrLostRepliesCostNoRun(t *testing.T) {
	requireCount(t, 12<<20, stepsOf(t, libtorrent,
		"0 a started 0, 10 a stopped 4 lost, 12 a started 0 lost, 25 a started 6 lost, 35 a started 0, 45 a stopped 2, 47 a started 0"))
	steps := strings.Split("0 a started 0, 6 a - 103, 10 a started 0, 16 a - 2000, 20 a stopped 2100, 22 a started 0, 28 a - 3000, 34 a - 3100, 44 a stopped 3300", ", ")
	for i, second := range []int{13, 18, 21, 25, 31, 37, 50} {
		late := slices.Insert(slices.Clone(steps), 3+i, strconv.Itoa(second)+" a stopped 1107 @9")
		requireCount(t, 6507<<20, stepsOf(t, libtorrent, strings.Join(late, ", ")))
	}
}
