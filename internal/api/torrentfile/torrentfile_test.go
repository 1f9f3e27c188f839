package torrentfile

import (
	"bytes"
	"crypto/sha1"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/directory"
)

const (
	twoPieces = "12:piece lengthi16e6:pieces40:aaaaaaaaaaaaaaaaaaaabbbbbbbbbbbbbbbbbbbb"
	single    = "d6:lengthi17e4:name1:a" + twoPieces + "e"
	multiple  = "d5:filesld6:lengthi7e4:pathl1:xeed6:lengthi10e4:pathl1:yeee4:name1:a" + twoPieces + "e"
	unsorted  = "d7:privatei1e4:name1:a" + twoPieces + "6:lengthi17e6:source4:sitee"
	hybrid    = "d9:file treed1:ad0:d6:lengthi17e11:pieces root32:cccccccccccccccccccccccccccccccceee6:lengthi17e12:meta versioni2e4:name1:a" + twoPieces + "e"
	// Some programs write a flag where BEP 27 has an integer, or leave odd fields.
	sloppy = "d6:lengthi17e4:name1:a" + twoPieces + "7:private1:16:sourcei5ee"
)

func wrap(info string) []byte { return []byte("d8:announce6:4:info4:info" + info + "8:url-list0:e\n") }

func TestTheHashIsOfTheBytesAsWritten(t *testing.T) {
	for _, info := range []string{single, multiple, unsorted, hybrid, sloppy} {
		file, err := Parse(wrap(info))
		if err != nil || file.InfoHash != sha1.Sum([]byte(info)) || file.Size != 17 || file.PieceLength != 16 || string(file.Info) != info {
			t.Errorf("%s: got %+v, %v", info, file, err)
		}
	}
}

func TestBadFilesAreExplained(t *testing.T) {
	for file, want := range map[string]string{
		"<html>":              "bencoded dictionary",
		"d4:infoi1ee":         "no info dictionary",
		"d4:info2000000000:e": "cut short",
		"d4:info" + single:    "cut short",
		"d4:infod4:name1:aee": "no pieces",
		string(wrap(strings.Replace(single, "i17e", "i33e", 1))):                   "do not match",
		string(wrap(strings.Replace(multiple, "i7e", "i9223372036854775807e", 1))): "out of range",
	} {
		if _, err := Parse([]byte(file)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.60s: got %v, want %q", file, err, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, info := range []string{single, multiple, hybrid} {
		f.Add(wrap(info))
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		if file, err := Parse(content); err == nil && (file.Size <= 0 || file.PieceLength <= 0 || !bytes.Contains(content, file.Info)) {
			t.Errorf("accepted %+v", file)
		}
	})
}

func TestFilesAreReadAsLibtorrentReadsThem(t *testing.T) {
	withLink := func(link string) string {
		return strings.Replace(multiple, "filesl", "filesld4:attr2:xl"+link+"4:pathl1:ze12:symlink pathl1:xee", 1)
	}
	for name, info := range map[string]string{
		"a link without a length":         withLink(""),
		"a link with its target's length": withLink("6:lengthi7e"),
		"a repeated key":                  strings.TrimSuffix(single, "e") + "6:pieces3:abce",
	} {
		if file, err := Parse(wrap(info)); err != nil || file.Size != 17 {
			t.Errorf("%s: got %d bytes, %v", name, file.Size, err)
		}
	}
}

func TestOnlyTheIntegerOneIsPrivate(t *testing.T) {
	for _, info := range []string{single, unsorted, sloppy, strings.Replace(unsorted, "privatei1e", "privatei0e", 1)} {
		if file, err := Parse(wrap(info)); err != nil || (file.Privacy == directory.Private) != (info == unsorted) || file.Privacy == directory.PrivacyUnknown {
			t.Errorf("%s: got %v, %v", info, file.Privacy, err)
		}
	}
}

func TestPadFilesAreKnownByTheirAttributeOrBitCometsName(t *testing.T) {
	for file, want := range map[string]int64{
		"d4:attr1:p6:lengthi9e4:pathl4:.pad1:9ee":                             9,
		"d6:lengthi9e4:pathl20:_____padding_file_0_ee":                        9,
		"d6:lengthi9e4:pathl1:?e10:path.utf-8l3:sub20:_____padding_file_0_ee": 9,
		"d4:attr1:x6:lengthi9e4:pathl7:paddingee":                             0,
	} {
		info, err := ParseInfo([]byte("d5:filesld6:lengthi8e4:pathl1:xee" + file + "e4:name1:a" + twoPieces + "e"))
		if err != nil || info.Size != 17 || info.Padding != want {
			t.Errorf("%s: got %+v, %v", file, info, err)
		}
	}
}
