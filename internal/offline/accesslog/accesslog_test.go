package accesslog

import (
	"bytes"
	"io"
	"regexp"
	"strings"
	"testing"
	"testing/iotest"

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

func edit(oldAndNew ...string) string { return strings.NewReplacer(oldAndNew...).Replace(logLine) }

func convert(t *testing.T, texts ...string) (Summary, string, error) {
	t.Helper()
	var text bytes.Buffer
	out := trace.NewWriter(&text)
	c, err := New(strings.NewReader(site), out)
	if err != nil {
		t.Fatal(err)
	}
	var logs []Log
	for _, log := range texts {
		logs = append(logs, Log{"log", strings.NewReader(log)})
	}
	err = c.Convert(logs)
	if err := out.Close(); err != nil {
		t.Fatal(err)
	}
	return c.Summary, strings.TrimPrefix(text.String(), site), err
}

func TestEachLineIsConvertedOrCounted(t *testing.T) {
	summary, text, err := convert(t, logLine+"\n"+edit(":10 ", ":09 ")+edit("/announce", "/scrape")+
		edit("/0123", "/3210")+edit("+aaa", "+ccc")+edit("uploaded=5", "uploaded=x"))
	if err != nil {
		t.Fatal(err)
	}
	want := `{"type":"announce","at":1799100010000,"member":7,"info_hash":"222b616161616161616161616161616161616161",` +
		`"peer_id":"6262626262626262626262626262626262626262","ip":"10.0.0.9","port":1,"uploaded":5,"downloaded":6,"left":0}` + "\n"
	if want = strings.Replace(want, "10000,", "09000,", 1) + want; text != want {
		t.Errorf("got\n%swant\n%s", text, want)
	}
	if first := summary.FirstMalformed.Error(); !strings.Contains(first, "line 7") || !strings.Contains(first, "uploaded") {
		t.Errorf("first malformed: %s", first)
	}
	summary.FirstMalformed = nil
	if summary != (Summary{Announces: 2, OtherRequests: 1, UnknownPasskeys: 1, UnknownTorrents: 1, Malformed: 1}) {
		t.Errorf("summary %+v", summary)
	}
}

func TestEveryFormOfALineGivesTheSameAnnounce(t *testing.T) {
	_, want, _ := convert(t, logLine)
	const target = `/` + passkey + `/announce?info_hash=\"+aaaaaaaaaaaaaaaaaa&peer_id=bbbbbbbbbbbbbbbbbbbb&port=1&uploaded=5&downloaded=6&left=0`
	const path = "/" + passkey + "/announce?"
	for name, log := range map[string]string{
		"a script":             edit(path, "/announce.php?passkey="+passkey+"&"),
		"a second ?":           edit(path, "/announce.php?passkey="+passkey+"?"),
		"a prefix":             edit(path, "/tracker/announce/"+passkey+"?"),
		"the absolute form":    edit("GET /", "GET http://tracker.test:2710/"),
		"Apache's escape":      edit(`\x22`, `\"`),
		"a virtual host":       "tracker.test:443 " + logLine,
		"a socket":             edit("10.0.0.9", "unix:", "\r", ` "10.0.0.9"`),
		"a proxy":              edit("10.0.0.9", "127.0.0.1", "\r", ` "192.0.2.66, 10.0.0.9"`),
		"after copytruncate":   strings.Repeat("\x00", trace.LineBytesMax+1) + logLine,
		"after an error":       "2027/01/04 23:00:09 [error] 7#7: *1 connect() failed, client: 10.0.0.9\n" + logLine,
		"before a cut line":    logLine + logLine[:170],
		"after a joined line":  strings.Split(logLine, " HTTP")[0] + logLine + logLine,
		"nginx's JSON":         `{"remote_addr":"10.0.0.9","time_iso8601":"2027-01-04T23:00:10+01:00","request":"GET ` + target + ` HTTP/1.1"}`,
		"its other variables":  `{"remote_addr":"10.0.0.9","msec":"1799100010.000","request_uri":"` + target + `"}`,
		"Caddy's JSON":         `{"ts":1799100010.0001,"request":{"client_ip":"10.0.0.9","uri":"` + target + `"}}`,
		"Caddy behind a proxy": `{"ts":1799100010,"request":{"remote_ip":"127.0.0.1","headers":{"X-Forwarded-For":["192.0.2.66","10.0.0.9"]},"uri":"` + target + `"}}`,
		"Caddy on a socket":    `{"ts":1799100010,"request":{"remote_ip":"@","headers":{"X-Forwarded-For":["10.0.0.9"]},"uri":"` + target + `"}}`,
	} {
		if _, got, err := convert(t, log); err != nil || got != want {
			t.Errorf("%s: got %q, %v", name, got, err)
		}
	}
}

func TestASocketWithoutAForwardedAddressIsCounted(t *testing.T) {
	summary, text, err := convert(t, edit("10.0.0.9", "unix:"))
	if err != nil || summary.WithoutAddress != 1 || !strings.Contains(text, `"ip":"0.0.0.0"`) {
		t.Errorf("got %q, %+v, %v", text, summary, err)
	}
}

func TestLogsAreMergedByTime(t *testing.T) {
	at := func(hour, uploaded string) string {
		return edit(":23:", ":"+hour+":", "uploaded=5", "uploaded="+uploaded)
	}
	_, text, err := convert(t, at("03", "4")+at("05", "6"), at("02", "2")+at("04", "5"), "", at("01", "1")+at("03", "3"))
	if order := uploadsOf(text); err != nil || order != "123456" {
		t.Errorf("got %s, %v", order, err)
	}
}

func TestTheLinesOfBufferedWorkersAreSortedByTime(t *testing.T) {
	var log string
	for _, line := range [][2]string{{"05", "3"}, {"09", "5"}, {"01", "1"}, {"05", "4"}, {"02", "2"}, {"30", "7"}, {"21", "6"}} {
		log += edit(":00:", ":"+line[0]+":", "uploaded=5", "uploaded="+line[1])
	}
	if _, text, err := convert(t, log); err != nil || uploadsOf(text) != "1234567" {
		t.Errorf("got %s, %v", uploadsOf(text), err)
	}
}

func TestALogIsNotReadBeforeItsTurn(t *testing.T) {
	c, err := New(strings.NewReader(site), trace.NewWriter(io.Discard))
	if err != nil {
		t.Fatal(err)
	}
	later := strings.NewReader(strings.Repeat(edit("04/Jan", "05/Jan"), 1000))
	broken := io.MultiReader(strings.NewReader(logLine), iotest.ErrReader(io.ErrUnexpectedEOF))
	if err := c.Convert([]Log{{"later", later}, {"broken", broken}}); err == nil || later.Len() < int(later.Size()/2) {
		t.Errorf("got %v, with %d bytes of the later log unread", err, later.Len())
	}
}

func uploadsOf(text string) (order string) {
	for _, match := range regexp.MustCompile(`"uploaded":(\d)`).FindAllStringSubmatch(text, -1) {
		order += match[1]
	}
	return order
}

func TestUnusableLogs(t *testing.T) {
	for log, want := range map[string]string{
		`{"remote_addr":"10.0.0.9"}`:       "request_uri",
		edit("\n", "") + logLine:           "carriage return",
		"<html>":                           "combined",
		logLine + edit("04/Jan", "03/Jan"): "line 2: time goes back",
		edit("10.0.0.9", "host.test"):      "remote_addr",
		edit("/announce", "/a"):            "no announce",
	} {
		if _, _, err := convert(t, log); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}
