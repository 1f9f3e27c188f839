package accesslog

import (
	"bytes"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/trace"
)

const (
	passkey = "0123456789abcdef0123456789abcdef"
	site    = `{"type":"member","id":7,"passkey":"` + passkey + `"}
{"type":"torrent","info_hash":"222b616161616161616161616161616161616161","size":100,"piece_length":10}
`
	logLine = `10.0.0.9 - - [04/Jan/2027:23:00:10 +0100] "GET /` + passkey + `/announce?info_hash=\x22+aaaaaaaaaaaaaaaaaa` +
		`&peer_id=bbbbbbbbbbbbbbbbbbbb&port=1&uploaded=5&downloaded=6&left=0 HTTP/1.1" 200 99 "-" "qBittorrent/4.5.2"` + "\r\n"
)

func convert(t *testing.T, log string) (Summary, string, error) {
	t.Helper()
	var text bytes.Buffer
	out := trace.NewWriter(&text)
	c, err := New(strings.NewReader(site), out)
	if err != nil {
		t.Fatal(err)
	}
	err = c.Add(strings.NewReader(log))
	if err := out.Close(); err != nil {
		t.Fatal(err)
	}
	return c.Summary, strings.TrimPrefix(text.String(), site), err
}

func TestEachLineIsConvertedOrCounted(t *testing.T) {
	edit := func(old, with string) string { return strings.Replace(logLine, old, with, 1) }
	summary, text, err := convert(t, logLine+"\n"+edit(":10 ", ":09 ")+edit("/announce", "/scrape")+
		edit("0123", "3210")+edit("+aaa", "+ccc")+edit("uploaded=5", "uploaded=x"))
	if err != nil {
		t.Fatal(err)
	}
	want := `{"type":"announce","at":1799100010000,"member":7,"info_hash":"222b616161616161616161616161616161616161",` +
		`"peer_id":"6262626262626262626262626262626262626262","ip":"10.0.0.9","port":1,"uploaded":5,"downloaded":6,"left":0}` + "\n"
	if text != want+want {
		t.Errorf("got\n%swant twice\n%s", text, want)
	}
	if first := summary.FirstMalformed.Error(); !strings.Contains(first, "line 7") || !strings.Contains(first, "uploaded") {
		t.Errorf("first malformed: %s", first)
	}
	summary.FirstMalformed = nil
	if summary != (Summary{Announces: 2, OtherRequests: 1, UnknownPasskeys: 1, UnknownTorrents: 1, Malformed: 1}) {
		t.Errorf("summary %+v", summary)
	}
}

func TestUnusableLogs(t *testing.T) {
	for log, want := range map[string]string{
		`{"remote_addr":"10.0.0.9"}`:                              "combined",
		logLine + strings.Replace(logLine, "04/Jan", "03/Jan", 1): "oldest first",
		strings.Replace(logLine, "10.0.0.9", "unix:", 1):          "remote_addr",
	} {
		if _, _, err := convert(t, log); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}
