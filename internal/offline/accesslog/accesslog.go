// Package accesslog turns web servers' access logs into a trace, so that a site can
// backtest its own traffic before it changes anything.
package accesslog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/frontend/query"
	"github.com/lanternhold/lanternhold/internal/trace"
)

// Summary counts the logs' lines by what became of them.
type Summary struct {
	Announces       int
	OtherRequests   int
	UnknownPasskeys int
	UnknownTorrents int
	Malformed       int
	// Unreadable lines are not a request at all, such as one that was cut short.
	Unreadable int
	// WithoutAddress counts those of the Announces whose client is not logged. They get 0.0.0.0.
	WithoutAddress int
	// FirstMalformed and FirstUnreadable name the log, the line and the cause.
	FirstMalformed, FirstUnreadable error
}

// Converter writes one trace from a site's members and torrents and then its logs.
type Converter struct {
	Summary
	out      *trace.Writer
	members  map[model.Passkey]model.MemberID
	torrents map[model.InfoHash]bool
}

// New copies the member and torrent lines of site to out.
func New(site io.Reader, out *trace.Writer) (*Converter, error) {
	c := &Converter{out: out, members: map[model.Passkey]model.MemberID{}, torrents: map[model.InfoHash]bool{}}
	for line, err := range trace.Lines(site) {
		switch {
		case err != nil:
			return nil, err
		case line.Type == trace.TypeMember:
			c.members[line.Member.Passkey] = line.Member.ID
		case line.Type == trace.TypeTorrent:
			c.torrents[line.Torrent.InfoHash] = true
		default:
			return nil, line.Errorf("type", "must be member or torrent, not %s", line.Type)
		}
		out.Write(line)
	}
	return c, nil
}

// Log is one access log, and its name for messages.
type Log struct {
	Name string
	io.Reader
}

// Convert merges logs by time, so they may come in any order and from several servers.
// It fails if they hold no announce that could be used.
func (c *Converter) Convert(logs []Log) error {
	var readers []*reader
	for _, log := range logs {
		r := newReader(log, &c.Summary)
		if err := r.read(); err != nil {
			return err
		}
		if !r.done() {
			readers = append(readers, r)
		}
	}
	// Of two logs that share a second, the one that began earlier has its earlier lines.
	// A log is read only in its turn, so that those which do not overlap take no memory together.
	earlier := func(a, b *reader) int { return cmp.Compare(a.earliestMs(), b.earliestMs()) }
	slices.SortStableFunc(readers, earlier)
	for len(readers) > 0 {
		r := slices.MinFunc(readers, earlier)
		if next, ready := r.take(); !ready {
			if err := r.read(); err != nil {
				return err
			}
		} else if err := c.add(&next); err != nil {
			c.Malformed++
			c.FirstMalformed = cmp.Or(c.FirstMalformed, r.blame(next.line, err))
		}
		readers = slices.DeleteFunc(readers, (*reader).done)
	}
	if c.Announces == 0 {
		return errors.New("the logs hold no announce of these members and torrents")
	}
	return nil
}

// WriteLeftOut ends the trace with the number of announces that are not in it, for a backtest's report.
func (c *Converter) WriteLeftOut() {
	for _, left := range []trace.LeftOut{
		{Cause: model.CauseMalformed, Count: int64(c.Malformed)},
		{Cause: model.CauseUnknownPasskey, Count: int64(c.UnknownPasskeys)},
		{Cause: model.CauseUnregistered, Count: int64(c.UnknownTorrents)},
	} {
		if left.Count > 0 {
			c.out.Write(&trace.Line{Type: trace.TypeLeftOut, LeftOut: left})
		}
	}
}

// add returns the failure reason that the announce port would have given.
func (c *Converter) add(e *entry) error {
	path, rawQuery, _ := bytes.Cut(e.target, []byte("?"))
	if !announcePath.Match(path) {
		c.OtherRequests++
		return nil
	}
	line := trace.Line{Type: trace.TypeAnnounce, AtMs: e.atMs}
	a := &line.Announce
	passkeys := passkeySegment.FindAllSubmatch(path, -1)
	if match := passkeyValue.FindSubmatch(query.PasskeyParameter(rawQuery)); match != nil {
		passkeys = slices.Insert(passkeys, 0, match)
	}
	if len(passkeys) == 0 {
		return errors.New("passkey: must be 32 letters or digits, in the path or in passkey=")
	}
	if _, err := query.Announce(rawQuery, e.from, a); err != nil {
		return err
	}
	query.ResolveAnnounce(rawQuery, a, func(hash model.InfoHash) bool { return c.torrents[hash] })
	for _, match := range passkeys {
		a.Member = cmp.Or(a.Member, c.members[model.Passkey(match[1])])
	}
	switch {
	case a.Member == 0:
		c.UnknownPasskeys++
	case !c.torrents[a.InfoHash]:
		c.UnknownTorrents++
	default:
		c.Announces++
		if e.from.IsUnspecified() {
			c.WithoutAddress++
		}
		c.out.Write(&line)
	}
	return nil
}

// Other trackers' URLs may have the passkey in any segment. A path may also begin with a scheme and a host.
var (
	announcePath   = regexp.MustCompile(`/announce(\.php)?(/|$)`)
	passkeySegment = regexp.MustCompile(`/([0-9A-Za-z]{32})\b`)
	passkeyValue   = regexp.MustCompile(`^([0-9A-Za-z]{32})\b`)
)

// String is the summary in words.
func (s *Summary) String() string {
	text := fmt.Sprintf("Wrote %d announces. Left out %d with an unknown passkey, %d for an unknown torrent, %d malformed, %d other requests and %d unreadable lines.",
		s.Announces, s.UnknownPasskeys, s.UnknownTorrents, s.Malformed, s.OtherRequests, s.Unreadable)
	if s.WithoutAddress > 0 {
		text += fmt.Sprintf("\n%d announces came through a Unix socket with no forwarded address, and have 0.0.0.0.", s.WithoutAddress)
	}
	if s.FirstMalformed != nil {
		text += fmt.Sprintf("\nThe first malformed one: %v", s.FirstMalformed)
	}
	if s.FirstUnreadable != nil {
		text += fmt.Sprintf("\nThe first unreadable one: %v", s.FirstUnreadable)
	}
	return text
}
