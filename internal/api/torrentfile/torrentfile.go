// Package torrentfile reads what the tracker and its witnesses need from a
// .torrent file.
//
// It walks the bencoding itself. The usual library recurses without limit,
// allocates whatever length a string claims, and refuses files that clients accept
// for the type of a field, such as "source", which is of no concern here.
package torrentfile

import (
	"bytes"
	"cmp"
	"crypto/sha1"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/lanternhold/lanternhold/internal/core/directory"
)

const (
	// BytesMax limits a torrent file. Real ones of 166,000 files have 24 MB.
	BytesMax = 64 << 20
	// depthMax limits nesting, which in a hybrid torrent follows its folders.
	depthMax = 200
)

// Parse checks a version 1 or hybrid torrent file and returns its info
// dictionary, which points into file. Tracker URLs, which hold the uploader's
// passkey, lie outside that dictionary.
func Parse(file []byte) (directory.File, error) {
	top, err := dictionary(file, "info")
	if err == nil && !bytes.HasPrefix(top["info"], []byte("d")) {
		err = errors.New("it has no info dictionary")
	}
	if err != nil {
		return directory.File{}, fmt.Errorf("is not a torrent file: %w", err)
	}
	info, err := ParseInfo(top["info"])
	parsed := directory.File{InfoHash: sha1.Sum(top["info"]), Size: info.Size, PieceLength: info.PieceLength, Info: top["info"], Privacy: info.Privacy}
	parsed.Padding = info.Padding
	if info.hybrid {
		sum := sha256.Sum256(parsed.Info)
		copy(parsed.V2Hash[:], sum[:])
	}
	return parsed, err
}

// HasSource reports whether an info dictionary has the field by which a site makes a torrent's info hash its own.
func HasSource(info []byte) bool {
	fields, _ := dictionary(info, "source") // an unreadable one has none
	return fields["source"] != nil && string(fields["source"]) != "0:"
}

// NameOf returns the name in an info dictionary as one line that the directory takes, or nothing.
func NameOf(info []byte) string {
	const runesMax = directory.SiteNameBytesMax / utf8.UTFMax
	fields, _ := dictionary(info, "name", "name.utf-8") // an unreadable one has none
	name := cmp.Or(string(text(fields["name.utf-8"])), string(text(fields["name"])))
	words := strings.FieldsFunc(strings.ToValidUTF8(name[:min(len(name), 2*directory.SiteNameBytesMax)], "?"), unicode.IsControl)
	return fmt.Sprintf("%.*s", runesMax, strings.Join(words, " "))
}

// Info is a torrent's shape.
type Info struct {
	Size, PieceLength int64
	// Padding is the part of Size that pad files take.
	Padding int64
	// Pieces holds the SHA-1 of each piece, and points into the input.
	Pieces  []byte
	Privacy directory.Privacy
	hybrid  bool
}

// ParseInfo reads and checks a bencoded info dictionary.
func ParseInfo(encoded []byte) (info Info, _ error) {
	fields, err := dictionary(encoded, "attr", "files", "length", "meta version", "piece length", "pieces", "private")
	if err == nil {
		info.Size, info.Padding, err = sizeOf(fields)
	}
	if err != nil {
		return Info{}, fmt.Errorf("has an unreadable info dictionary: %w", err)
	}
	info.PieceLength, info.Pieces = integer(fields["piece length"]), text(fields["pieces"])
	info.hybrid = integer(fields["meta version"]) == 2
	// Some clients take any number but 0 for the flag, and others only 1.
	info.Privacy = directory.Public
	if integer(fields["private"]) == 1 {
		info.Privacy = directory.Private
	}
	switch {
	case len(info.Pieces) == 0:
		return Info{}, errors.New("has no pieces; version 1 and hybrid torrents are supported")
	case info.Size <= 0 || info.PieceLength <= 0:
		return Info{}, errors.New("needs a positive length and piece length")
	case len(info.Pieces)%sha1.Size != 0 || int64(len(info.Pieces)/sha1.Size) != (info.Size-1)/info.PieceLength+1:
		return Info{}, errors.New("has pieces that do not match its length and piece length")
	}
	return info, nil
}

// sizeOf also returns how much of the size is pad files.
func sizeOf(fields map[string][]byte) (size, padding int64, _ error) {
	files, several := bytes.CutPrefix(fields["files"], []byte("l"))
	if !several {
		return lengthOf(fields), 0, nil
	}
	for !bytes.HasPrefix(files, []byte("e")) {
		file, err := dictionary(files, "attr", "length", "path", "path.utf-8")
		if err != nil {
			return 0, 0, err
		}
		length := lengthOf(file)
		if length < 0 || length > math.MaxInt64-size {
			return 0, 0, errors.New("a file's length is missing or out of range")
		}
		if size += length; isPadding(file) {
			padding += length
		}
		if files, err = skip(files); err != nil {
			return 0, 0, err
		}
	}
	return size, padding, nil
}

// isPadding knows a pad file as libtorrent does, by its attribute (BEP 47) or by the name that BitComet gives it.
func isPadding(file map[string][]byte) bool {
	name := []byte("_____padding_file_")
	return bytes.ContainsRune(text(file["attr"]), 'p') || bytes.Contains(file["path"], name) || bytes.Contains(file["path.utf-8"], name)
}

// lengthOf returns one file's share of the payload. A symbolic link (BEP 47) has none,
// whatever length it states.
func lengthOf(file map[string][]byte) int64 {
	if bytes.ContainsRune(text(file["attr"]), 'l') {
		return 0
	}
	return integer(file["length"])
}

// Integers returns some values of any bencoded dictionary, each -1 if it is missing or no integer.
func Integers(encoded []byte, keys ...string) ([]int64, error) {
	fields, err := dictionary(encoded, keys...)
	values := make([]int64, len(keys))
	for i, key := range keys {
		values[i] = integer(fields[key])
	}
	return values, err
}

// dictionary returns, still encoded, the values of the dictionary at the start of
// data. It keeps only the given keys, and of a repeated key the
// first value, as libtorrent does.
func dictionary(data []byte, keys ...string) (map[string][]byte, error) {
	rest, isDictionary := bytes.CutPrefix(data, []byte("d"))
	if !isDictionary {
		return nil, errors.New("a bencoded dictionary was expected")
	}
	values := map[string][]byte{}
	for !bytes.HasPrefix(rest, []byte("e")) {
		value, err := skip(rest)
		if err != nil {
			return nil, err
		}
		next, err := skip(value)
		if err != nil {
			return nil, err
		}
		if key := string(text(rest[:len(rest)-len(value)])); slices.Contains(keys, key) && values[key] == nil {
			values[key] = value[:len(value)-len(next)]
		}
		rest = next
	}
	return values, nil
}

// integer decodes one value, or returns -1 if it is no integer.
func integer(value []byte) int64 {
	digits, isInteger := bytes.CutPrefix(value, []byte("i"))
	n, err := strconv.ParseInt(string(bytes.TrimSuffix(digits, []byte("e"))), 10, 64)
	if !isInteger || err != nil {
		return -1
	}
	return n
}

// text decodes one value that skip has passed, or returns nothing if it is no string.
func text(value []byte) []byte {
	if len(value) == 0 || value[0] < '0' || value[0] > '9' {
		return nil
	}
	_, content, _ := bytes.Cut(value, []byte(":"))
	return content
}

// skip returns what follows one bencoded value.
func skip(data []byte) ([]byte, error) {
	for depth := 0; len(data) > 0; {
		switch data[0] {
		case 'd', 'l':
			depth++
			if depth > depthMax {
				return nil, fmt.Errorf("it nests deeper than %d levels", depthMax)
			}
			data = data[1:]
		case 'e':
			depth--
			data = data[1:]
		case 'i':
			_, data, _ = bytes.Cut(data, []byte("e"))
		default:
			digits, rest, _ := bytes.Cut(data, []byte(":"))
			length, err := strconv.ParseUint(string(digits), 10, 31)
			if err != nil || int(length) > len(rest) {
				return nil, errors.New("a string in it is malformed or cut short")
			}
			data = rest[length:]
		}
		if depth == 0 {
			return data, nil
		}
		if depth < 0 {
			break
		}
	}
	return nil, errors.New("it is malformed or cut short")
}
