// Package accesslog turns an nginx access log into a trace, so that a site can
// backtest its own traffic before it changes anything.
package accesslog

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"fmt"
	"io"
	"net/netip"
	"regexp"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/frontend/query"
	"github.com/lanternhold/lanternhold/internal/trace"
)

// disorderMax is how far time may step back. Workers with buffered logs write a
// little out of order; more than this means that the files are in the wrong order.
const disorderMax = 10 * time.Minute

// entry matches the start of nginx's "combined" format, and of "common".
var entry = regexp.MustCompile(`^(\S+) \S+ .*?\[([^\]]+)\] "([^"]*)"`)

// escape is how nginx writes a quote, a backslash or a byte outside printable ASCII.
var escape = regexp.MustCompile(`\\x[0-9A-Fa-f]{2}`)

// Summary counts a log's lines by what became of them.
type Summary struct {
	Announces       int
	OtherRequests   int
	UnknownPasskeys int
	UnknownTorrents int
	Malformed       int
	// FirstMalformed names the line and field of the first malformed announce.
	FirstMalformed error
}

// Converter writes one trace from a site's members and torrents and then its logs.
type Converter struct {
	Summary
	out      *trace.Writer
	members  map[model.Passkey]model.MemberID
	torrents map[model.InfoHash]bool
	latest   time.Time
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

// Add converts one log. Logs must come oldest first.
func (c *Converter) Add(log io.Reader) error {
	lines := bufio.NewScanner(log)
	lines.Buffer(nil, trace.LineBytesMax)
	for number := 1; lines.Scan(); number++ {
		if text := trace.Trim(lines.Bytes()); len(text) > 0 {
			if err := c.addLine(text, &trace.Line{Type: trace.TypeAnnounce, Number: number}); err != nil {
				return err
			}
		}
	}
	return lines.Err()
}

func (c *Converter) addLine(text []byte, line *trace.Line) error {
	parts := entry.FindSubmatch(text)
	if parts == nil {
		return line.Errorf("", `is not in nginx's "combined" format`)
	}
	from, err := netip.ParseAddr(string(parts[1]))
	if err != nil {
		return line.Errorf("remote_addr", "must be an IP address")
	}
	at, err := time.Parse("02/Jan/2006:15:04:05 -0700", string(parts[2]))
	if err != nil {
		return line.Errorf("time_local", "must look like 04/Jan/2027:23:59:00 +0000")
	}
	if c.latest.Sub(at) > disorderMax {
		return line.Errorf("time_local", "goes back by %v; give the logs oldest first", c.latest.Sub(at))
	}
	if at.After(c.latest) {
		c.latest = at
	}
	line.AtMs = c.latest.UnixMilli()
	if err := c.addRequest(parts[3], from.Unmap(), line); err != nil {
		if c.Malformed++; c.FirstMalformed == nil {
			c.FirstMalformed = fmt.Errorf("line %d: %w", line.Number, err)
		}
	}
	return nil
}

// addRequest returns the failure reason that the announce port would have given.
func (c *Converter) addRequest(request []byte, from netip.Addr, line *trace.Line) error {
	request, _ = bytes.CutPrefix(request, []byte("GET "))
	request, _, _ = bytes.Cut(request, []byte(" HTTP/"))
	target, err := query.ParseTarget(escape.ReplaceAllFunc(request, func(escaped []byte) []byte {
		raw, _ := hex.AppendDecode(nil, escaped[len(`\x`):]) // the pattern admits only hex digits
		return raw
	}))
	if err != nil {
		return err
	}
	if target.Action != query.ActionAnnounce {
		c.OtherRequests++
		return nil
	}
	if _, err := query.Announce(target.Query, from, &line.Announce); err != nil {
		return err
	}
	switch line.Announce.Member = c.members[target.Passkey]; {
	case line.Announce.Member == 0:
		c.UnknownPasskeys++
	case !c.torrents[line.Announce.InfoHash]:
		c.UnknownTorrents++
	default:
		c.Announces++
		c.out.Write(line)
	}
	return nil
}
