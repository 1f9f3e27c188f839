package torrent_test

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// This file reads testdata/recordings, which TestRecord in internal/load/clients makes. Each is one of
// Debian's clients, with a 6 s interval. A line begins with its time in milliseconds, and is one of:
//
//	#N URL PASSKEY HOST PORT PREFIX ID KEY EVENT UPLOADED DOWNLOADED LEFT #ECHOED FATE
//	trading
//	moved UP DOWN
//
// or names what the user or staff did. The last has what the recording build counted, for people to read.
// Passkeys, hosts, ports, ids and keys are numbered as they appear.
// The client's only peer measured what moved, all of it since the line "trading". Transmission
// adds 13 bytes for each block that it sends, and UP includes those.

const (
	recordedIntervalMs = 6000
	recordedSize       = 208 << 14
)

// happening is a line of a recording.
type happening struct {
	atMs int64
	text string
	// The rest is a request's. number is zero for other lines.
	number, echoed, passkey int
	announce                model.Announce
	arrives, copied         bool
	givenUp                 bool // it is delayed for longer than its client waits
}

// isRead reports whether h's client reads the reply, and so follows a redirect.
func (h *happening) isRead() bool {
	return !h.copied && !h.givenUp && !strings.HasSuffix(h.text, " unheard")
}

type recording struct {
	name  string
	lines []happening
	// told is the part of moved that has been reported to the tracker.
	moved, told totals
	// fetchedFirst is the told download up to the end of the first one.
	fetchedFirst int64
}

// trades are the bytes that moved one way, and which of them a request has reported.
type trades struct {
	sizes []int64
	told  []bool
}

func (t *trades) add(size int64) { t.sizes, t.told = append(t.sizes, size), append(t.told, false) }

// tell marks the latest row of trades whose sum is a request's counter. The sizes leave no other such row.
func (t *trades) tell(counter int64) {
	for last := len(t.sizes) - 1; last >= 0 && counter > 0; last-- {
		for first, sum := last, int64(0); first >= 0; first-- {
			if sum += t.sizes[first]; sum == counter {
				for i := first; i <= last; i++ {
					t.told[i] = true
				}
				return
			}
		}
	}
}

// sums adds up the first count trades.
func (t *trades) sums(count int) (moved, told int64) {
	for i, size := range t.sizes[:count] {
		if moved += size; t.told[i] {
			told += size
		}
	}
	return moved, told
}

func readRecordings(t *testing.T, pattern string) (all []recording) {
	paths, err := filepath.Glob("testdata/recordings/" + pattern + ".txt")
	if err != nil || len(paths) == 0 {
		t.Fatalf("%d recordings: %v", len(paths), err)
	}
	for _, path := range paths {
		all = append(all, readRecording(t, strings.TrimSuffix(filepath.Base(path), ".txt")))
	}
	return all
}

func readRecording(t *testing.T, name string) recording {
	text, err := os.ReadFile("testdata/recordings/" + name + ".txt")
	if err != nil {
		t.Fatal(err)
	}
	r := recording{name: name}
	var up, down trades
	trading, firstTrades := false, 0
	for line := range strings.Lines(string(text)) {
		var h happening
		_, h.text, _ = strings.Cut(strings.TrimSpace(line), " ")
		if _, err = fmt.Sscan(line, &h.atMs); err != nil {
			t.Fatalf("%s: %q: %v", name, line, err)
		}
		switch verb, _, _ := strings.Cut(h.text, " "); {
		case verb == "trading":
			trading = true
		case verb == "moved":
			var taken, given int64
			_, err = fmt.Sscanf(h.text, "moved %d %d", &taken, &given)
			up.add(taken)
			down.add(given)
			trading = false
		case verb == "spoil" && strings.Contains(name, "leecher"):
			firstTrades = len(down.sizes)
		case verb[0] == '#':
			if err = h.parseRequest(); h.arrives && !trading {
				up.tell(h.announce.Uploaded)
				down.tell(h.announce.Downloaded)
			}
		}
		if err != nil {
			t.Fatalf("%s: %q: %v", name, line, err)
		}
		r.lines = append(r.lines, h)
	}
	r.moved.uploaded, r.told.uploaded = up.sums(len(up.sizes))
	r.moved.downloaded, r.told.downloaded = down.sums(len(down.sizes))
	r.moved.snatches, r.told.snatches = min(r.moved.downloaded, 1), min(r.told.downloaded, 1)
	if _, r.fetchedFirst = down.sums(firstTrades); firstTrades == 0 {
		r.fetchedFirst = r.moved.downloaded
	}
	return r
}

func (h *happening) parseRequest() error {
	var url, prefix, event string
	var host, port, id, key int
	a := &h.announce
	_, err := fmt.Sscanf(h.text, "#%d %s %d %d %d %s %d %d %s %d %d %d #%d",
		&h.number, &url, &h.passkey, &host, &port, &prefix, &id, &key, &event, &a.Uploaded, &a.Downloaded, &a.Left, &h.echoed)
	if err != nil {
		return err
	}
	h.arrives = !strings.HasSuffix(h.text, " lost") && !strings.HasSuffix(h.text, " shed")
	copy(a.PeerID[:], fmt.Sprintf("%s%012d", prefix, id))
	a.Member, a.InfoHash, a.Key, a.Event = 1, hashOf(1), model.HashKey(fmt.Append(nil, key)), model.ParseEvent([]byte(event))
	a.Addr, a.URL = netip.AddrPortFrom(addrOf(host).Addr(), uint16(6880+port)), uint32(h.passkey)<<8|uint32(url[0])
	return nil
}
