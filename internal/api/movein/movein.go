// Package movein loads a site's exports into a cluster: files of trace lines of
// any length, and folders of torrent files.
package movein

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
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
	// Skipped lists the torrent files that could not be used, each with its reason.
	Skipped []string `json:"skipped"`
}

// Loader loads paths one after another. Loading one twice changes nothing.
type Loader struct {
	Client *client.Client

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

// Load loads a folder of torrent files, one such file, or a file of lines, which
// is standard input if path is "-".
func (l *Loader) Load(ctx context.Context, path string) error {
	if path == "-" {
		return l.lines(ctx, path)
	}
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return err
	case info.IsDir() || isTorrent(path):
		return l.torrents(ctx, path)
	case info.Mode().IsRegular():
		// A file that can be read twice is checked whole before any of it is sent.
		err = checkLines(path)
	}
	if err == nil {
		err = l.lines(ctx, path)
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

func (l *Loader) lines(ctx context.Context, path string) error {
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
			body.Write(scanner.Bytes())
			body.WriteByte('\n')
		}
		if err := scanner.Err(); err != nil || (count == 0 && sent > 0) {
			return err
		}
		if count == 0 {
			return errors.New("is empty; did the export fail?")
		}
		n, err := api.Import.Call(ctx, l.Client, &api.Lines{Body: body.Bytes()})
		if refusal, ok := errors.AsType[*client.Error](err); ok && sent > 0 {
			return fmt.Errorf("%s; the first %d lines are imported, and can be sent again", renumber(refusal.Message, sent), sent)
		} else if err != nil {
			return err
		}
		sent += count
		l.record(func(r *Report) {
			r.Members, r.Torrents, r.Balances, r.Peers = r.Members+n.Members, r.Torrents+n.Torrents, r.Balances+n.Balances, r.Peers+n.Peers
		})
	}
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
	// WalkDir would not enter a root that is a link.
	root, err := filepath.EvalSymlinks(root)
	if err != nil {
		return err
	}
	uploads, ctx := errgroup.WithContext(ctx)
	uploads.SetLimit(uploadsAtOnce)
	found := 0
	err = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if ctx.Err() != nil {
			return fs.SkipAll
		}
		if err == nil && !entry.IsDir() && (isTorrent(path) || path == root) {
			found++
			uploads.Go(func() error { return l.upload(ctx, path) })
		}
		return err
	})
	if err == nil && found == 0 {
		err = fmt.Errorf("%s holds no file named *.torrent", root)
	}
	stopped := ctx.Err()
	if err = errors.Join(err, uploads.Wait()); err == nil {
		return stopped
	}
	return err
}

// upload notes a bad file and goes on, since a few among many thousands are to be expected.
func (l *Loader) upload(ctx context.Context, path string) error {
	upload, err := readTorrent(path)
	if err != nil {
		l.record(func(r *Report) { r.Skipped = append(r.Skipped, fmt.Sprintf("%s: %v", path, err)) })
		return nil
	}
	if _, err := api.PutTorrent.Call(ctx, l.Client, upload); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	l.record(func(r *Report) { r.Files++ })
	return nil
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
