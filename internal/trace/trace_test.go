package trace

import (
	"errors"
	"io"
	"math"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"testing/iotest"
)

const (
	hash     = "029a0dbcf8392eeb59c7801f4f35b46e49edea49"
	announce = `{"type":"announce","at":5,"member":12,"info_hash":"` + hash + `","peer_id":"` + hash +
		`","ip":"127.0.0.9","port":21058,"event":"started","uploaded":7,"downloaded":8,"left":9,"seq":2}`
	report = `{"type":"witness_report","witness":"w","seq":1,"info_hash":"` + hash + `","from":1,"to":2,"peers":[` +
		`{"peer_id":"` + hash + `","ip":"::1","received":5,"pieces":[1,2],"wanted_ms":0}]}`
	assignment = `{"type":"assignment","at":3,"id":18446744073709551615,"kind":"closed","info_hash":"` + hash +
		`","member":4,"machine":2,"witness":"w","addr":"10.0.0.1:1","from":3,"to":9,"shown":true}`
)

func readAll(r io.Reader) (lines []Line, err error) {
	for line, err := range Lines(r) {
		if err != nil {
			return lines, err
		}
		lines = append(lines, *line)
	}
	return lines, nil
}

func checkRoundTrip(t *testing.T, line Line) {
	t.Helper()
	text := Append(nil, &line)
	again := Line{Number: line.Number}
	if err := new(parser).parse(text, &again); err != nil {
		t.Fatalf("%s: %v", text, err)
	}
	if (again.Announce.Key == 0) != (line.Announce.Key == 0) {
		t.Fatalf("%s: the key was lost or invented", text)
	}
	again.Announce.Key = line.Announce.Key
	if strings.ToValidUTF8(line.Witness.Witness, "") == line.Witness.Witness && !reflect.DeepEqual(again, line) {
		t.Fatalf("%s\n got %+v\nwant %+v", text, again, line)
	}
}

func TestRecordedTraceSurvivesRewriting(t *testing.T) {
	file, err := Open("../../testdata/traces/real-a-ring.jsonl.gz")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	lines, err := readAll(file)
	if err != nil || len(lines) != 4118 || file.Fraction() != 1 {
		t.Fatalf("%d lines, fraction %v, error %v", len(lines), file.Fraction(), err)
	}
	path := filepath.Join(t.TempDir(), "copy.jsonl.gz")
	w, err := Create(path)
	if err != nil {
		t.Fatal(err)
	}
	for i, line := range lines {
		if line.Number != i+1 {
			t.Fatalf("line %d is numbered %d", i+1, line.Number)
		}
		checkRoundTrip(t, line)
		w.Write(&line)
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	copied, err := Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer copied.Close()
	if again, err := readAll(copied); err != nil || len(again) != len(lines) {
		t.Fatalf("the copy has %d lines, error %v", len(again), err)
	}
}

func TestFilesAsPeopleSaveThem(t *testing.T) {
	want, _ := readAll(strings.NewReader(announce))
	for name, text := range map[string]string{
		"mark and CRLF":  "\ufeff" + announce + "\r\n\r\n",
		"upper-case hex": strings.ReplaceAll(announce, hash, strings.ToUpper(hash)),
		"mapped address": strings.Replace(announce, "127.0.0.9", "::ffff:127.0.0.9", 1),
		"extra and null": strings.Replace(announce, `"seq"`, `"note":{"a":[1]}, "key":null, "seq"`, 1),
	} {
		if got, err := readAll(strings.NewReader(text)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}

func TestPlaceholderLeft(t *testing.T) {
	lines, err := readAll(strings.NewReader(strings.Replace(announce, `"left":9`, `"left":18446744073709551615`, 1)))
	if err != nil || lines[0].Announce.Left != math.MaxInt64 {
		t.Fatalf("got %+v, %v", lines, err)
	}
}

func TestErrorsNameTheLineAndField(t *testing.T) {
	for _, c := range []struct{ line, old, new, field string }{
		{announce, `"uploaded":7`, `"uploaded":-1`, "uploaded"},
		{announce, `"uploaded":7`, `"uploaded":9223372036854775808`, "uploaded"},
		{announce, `"uploaded":7`, `"uploaded":"7"`, "uploaded"},
		{announce, `"downloaded":8,`, ``, "downloaded"},
		{announce, `"left":9`, `"left":9.5`, "left"},
		{announce, `"port":21058`, `"port":65536`, "port"},
		{announce, `"member":12`, `"member":0`, "member"},
		{announce, `"info_hash":"0`, `"info_hash":"`, "info_hash"},
		{announce, `127.0.0.9`, `localhost`, "ip"},
		{announce, `started`, `begun`, "event"},
		{announce, `"announce"`, `"anounce"`, "type"},
		{announce, `}`, ``, ""},
		{report, `"from":1`, `"from":3`, "to"},
		{report, `"received":5`, `"received":-5`, "peers[0].received"},
		{report, `[1,2]`, `[1,"2"]`, "peers[0].pieces"},
	} {
		lines, err := readAll(strings.NewReader(announce + "\n\n" + strings.Replace(c.line, c.old, c.new, 1) + "\n" + announce))
		if got, ok := errors.AsType[*Error](err); !ok || got.Line != 3 || got.Field != c.field || len(lines) != 1 {
			t.Errorf("%s -> %s: %d lines, then %v", c.old, c.new, len(lines), err)
		}
	}
}

func TestOverlongLineAndFailedRead(t *testing.T) {
	_, err := readAll(strings.NewReader(announce + "\n" + strings.Repeat(" ", LineBytesMax+1)))
	if got, ok := errors.AsType[*Error](err); !ok || got.Line != 2 {
		t.Errorf("overlong line: %v", err)
	}
	_, err = readAll(io.MultiReader(strings.NewReader(announce+"\n{"), iotest.ErrReader(io.ErrUnexpectedEOF)))
	if !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("failed read: %v", err)
	}
}

func FuzzParse(f *testing.F) {
	for _, seed := range []string{announce, report, assignment, `{"type":"outage","at":9,"from":3}`, `{"type":"address","member":4,"ip":"::1"}`} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var line Line
		if new(parser).parse(text, &line) == nil {
			checkRoundTrip(t, line)
		}
	})
}
