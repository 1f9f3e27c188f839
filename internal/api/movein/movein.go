// Package movein loads a site's exports into a cluster: files of trace lines of
// any length, and folders of torrent files.
package movein

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/api/torrentfile"
	"github.com/lanternhold/lanternhold/internal/trace"
)

const (
	requestLines  = 25_000
	requestBytes  = 8 << 20
	uploadsAtOnce = 16
)

// Report is what has been loaded.
type Report struct {
	api.Imported
	Files int `json:"torrent_files"`
	// Skipped lists the torrent files and folders that could not be used, each with its reason.
	Skipped []string `json:"skipped"`
	// Unregistered counts the files in folders that were left out, their torrent being deleted or not listed.
	Unregistered int `json:"unregistered_files,omitempty"`
	// NotPrivate lists the torrent files that were loaded, and lack the private flag.
	NotPrivate []string `json:"not_private,omitempty"`
	// WithoutSource counts the other loaded files that have no source field.
	WithoutSource int `json:"without_source,omitempty"`
}

// Loader loads paths one after another. Loading one twice changes nothing.
//
// Sites keep the files of deleted torrents. So a file never undoes a deletion unasked,
// and once torrent lines have said which torrents exist, a file adds none.
type Loader struct {
	Client *client.Client
	// Revive lets a line or a file register a deleted torrent again. After torrent lines, a file in a folder does not.
	Revive bool
	// KnownOnly keeps files from adding torrents even if no lines were loaded.
	KnownOnly bool
	// DryRun, if set, is told what would be loaded, and nothing is.
	DryRun *DryRun

	// series ties the next request of lines to the earlier ones.
	series uint64

	mu     sync.Mutex
	report Report
}

// Report returns what has been loaded so far.
func (l *Loader) Report() Report {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.report
}

func (l *Loader) record(update func(*Report)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	update(&l.report)
}

// LoadAll loads the files of lines first, and then the torrent files.
func (l *Loader) LoadAll(ctx context.Context, paths []string) error {
	for _, torrents := range []bool{false, true} {
		for i, path := range paths {
			if holdsTorrents(path) != torrents {
				continue
			}
			moreLines := !torrents && slices.ContainsFunc(paths[i+1:], func(later string) bool { return !holdsTorrents(later) })
			if err := l.load(ctx, path, moreLines); err != nil {
				return err
			}
		}
	}
	return nil
}

func holdsTorrents(path string) bool {
	info, err := os.Stat(path)
	return err == nil && (info.IsDir() || isTorrent(path))
}

// Load loads a folder of torrent files, one such file, or a file of lines, which
// is standard input if path is "-".
func (l *Loader) Load(ctx context.Context, path string) error { return l.load(ctx, path, false) }

func (l *Loader) load(ctx context.Context, path string, moreLines bool) error {
	if path == "-" {
		return l.lines(ctx, path, moreLines)
	}
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return err
	case holdsTorrents(path):
		return l.torrents(ctx, path)
	case info.Mode().IsRegular():
		// A file that can be read twice is checked whole before any of it is sent.
		err = checkLines(path)
	}
	if err == nil {
		err = l.lines(ctx, path, moreLines)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func isTorrent(path string) bool { return strings.EqualFold(filepath.Ext(path), ".torrent") }

func checkLines(path string) error {
	file, err := trace.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for line, err := range trace.Lines(file) {
		if err == nil {
			err = api.CheckImportType(line)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *Loader) lines(ctx context.Context, path string, moreLines bool) error {
	file, err := trace.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	scanner := bufio.NewScanner(file)
	scanner.Buffer(nil, trace.LineBytesMax)
	for sent := 0; ; {
		var body bytes.Buffer
		count := 0
		for ; count < requestLines && body.Len() < requestBytes && scanner.Scan(); count++ {
			line := scanner.Bytes()
			if l.Revive {
				line = reviving(line)
			}
			body.Write(line)
			body.WriteByte('\n')
		}
		if err := scanner.Err(); err != nil || (count == 0 && sent > 0) {
			return err
		}
		if count == 0 {
			return errors.New("is empty; did the export fail?")
		}
		n, err := l.sendLines(ctx, body.Bytes(), moreLines || count == requestLines || body.Len() >= requestBytes)
		if refusal, ok := errors.AsType[*client.Error](err); ok && l.DryRun != nil {
			return errors.New(renumber(refusal.Message, sent))
		} else if ok && sent > 0 {
			return fmt.Errorf("%s; the first %d lines are imported, and can be sent again", renumber(refusal.Message, sent), sent)
		} else if err != nil {
			return err
		}
		sent += count
		l.record(func(r *Report) { r.Add(n) })
	}
}

// importLines sends one request of the import, and says whether more may follow.
func (l *Loader) importLines(ctx context.Context, body []byte, more bool) (api.Imported, error) {
	n, err := api.Import.Call(ctx, l.Client, &api.Lines{Body: body, More: more, Series: l.series})
	l.series = n.Series
	return n, err
}

// reviving returns a torrent's line with "deleted":false, and any other as it is.
func reviving(line []byte) []byte {
	var given struct {
		Type    string `json:"type"`
		Deleted *bool  `json:"deleted"`
	}
	if json.Unmarshal(trace.Trim(line), &given) != nil || given.Type != "torrent" || given.Deleted != nil {
		return line
	}
	// It goes first, because that is the one that counts beside a null.
	return bytes.Replace(line, []byte("{"), []byte(`{"deleted":false,`), 1)
}

var lineNumber = regexp.MustCompile(`\bline \d+`)

// renumber turns a request's line numbers into the file's.
func renumber(message string, offset int) string {
	return lineNumber.ReplaceAllStringFunc(message, func(match string) string {
		n, _ := strconv.Atoi(strings.TrimPrefix(match, "line ")) // the pattern has only digits
		return fmt.Sprint("line ", n+offset)
	})
}

func (l *Loader) torrents(ctx context.Context, root string) error {
	info, err := os.Stat(root)
	if err != nil {
		return err
	}
	uploads, ctx := errgroup.WithContext(ctx)
	uploads.SetLimit(uploadsAtOnce)
	found := 0
	upload := func(path string) {
		found++
		uploads.Go(func() error { return l.upload(ctx, path, path == root) })
	}
	if info.IsDir() {
		err = l.walk(ctx, root, map[string]bool{}, upload)
	} else {
		upload(root)
	}
	if err == nil && found == 0 {
		err = fmt.Errorf("%s holds no file named *.torrent", root)
	}
	stopped := ctx.Err()
	if err = errors.Join(err, uploads.Wait()); err == nil {
		return stopped
	}
	return err
}

// walk visits the torrent files under a folder, through links too, and each folder once.
// It notes the subfolders that cannot be read, and goes on.
func (l *Loader) walk(ctx context.Context, folder string, entered map[string]bool, visit func(path string)) error {
	target, err := filepath.EvalSymlinks(folder)
	if err != nil || entered[target] {
		return err
	}
	entered[target] = true
	entries, err := os.ReadDir(folder)
	for i := 0; i < len(entries) && ctx.Err() == nil; i++ {
		path := filepath.Join(folder, entries[i].Name())
		info, unusable := os.Stat(path)
		switch {
		case unusable != nil:
		case info.IsDir():
			unusable = l.walk(ctx, path, entered, visit)
		case isTorrent(path):
			visit(path)
		}
		if unusable != nil {
			l.record(func(r *Report) { r.Skipped = append(r.Skipped, unusable.Error()) })
		}
	}
	return err
}

// upload notes a bad file and goes on, since a few among many thousands are to be expected.
func (l *Loader) upload(ctx context.Context, path string, named bool) error {
	upload, err := readTorrent(path)
	if err != nil {
		l.record(func(r *Report) { r.Skipped = append(r.Skipped, fmt.Sprintf("%s: %v", path, err)) })
		return nil
	}
	loaded := l.Report()
	listed := loaded.Torrents+loaded.LeftDeleted > 0
	upload.KeepDeleted, upload.KnownOnly = !l.Revive || listed && !named, l.KnownOnly || listed
	warning, err := l.sendFile(ctx, upload)
	why := whyUnregistered(err)
	if err != nil && why == "" {
		return fmt.Errorf("%s: %w", path, err)
	}
	l.record(func(r *Report) {
		switch {
		case why != "" && named:
			r.Skipped = append(r.Skipped, path+": "+why)
		case why != "":
			r.Unregistered++
		default:
			r.Files++
		}
		if warning == api.WarningNoSource {
			r.WithoutSource++
		} else if warning != "" {
			r.NotPrivate = append(r.NotPrivate, path)
		}
	})
	return nil
}

func whyUnregistered(err error) string {
	refusal, refused := errors.AsType[*client.Error](err)
	switch {
	case refused && refusal.Status == http.StatusConflict:
		return "its torrent was deleted; --revive registers it again"
	case refused && refusal.Status == http.StatusNotFound && strings.HasPrefix(refusal.Message, "unknown torrent"):
		return "no torrent line lists it; import it alone to register it"
	}
	return ""
}

func readTorrent(path string) (*api.TorrentUpload, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, torrentfile.BytesMax+1))
	if err != nil {
		return nil, err
	}
	if len(content) > torrentfile.BytesMax {
		return nil, fmt.Errorf("is larger than %d bytes", torrentfile.BytesMax)
	}
	parsed, err := torrentfile.Parse(content)
	return &api.TorrentUpload{TorrentRef: api.TorrentRef{InfoHash: parsed.InfoHash}, File: content}, err
}
