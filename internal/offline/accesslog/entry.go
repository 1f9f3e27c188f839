package accesslog

import (
	"bytes"
	"encoding/hex"
	"errors"
	"math"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/valyala/fastjson"
)

// entry is one logged request.
type entry struct {
	from   netip.Addr // unspecified if the log does not say
	atMs   int64
	target []byte
	line   int
}

// quoted is the inside of a quoted field.
const quoted = `((?:[^"\\]|\\.)*)`

var (
	// combined matches the "common" and "combined" formats, with any virtual host before them
	// and any X-Forwarded-For after them. It asks for the status, so that a line that was cut
	// short is never completed by the next one.
	combined = regexp.MustCompile(`^(?:\S+ )?(\S+) \S+ \S+ \[([^\]]+)\] "` + quoted + `" \d{3}\b(?: \S+ "` + quoted + `" "` + quoted + `" "` + quoted + `")?`)
	// escape is how nginx and Apache write a quote, a backslash or a byte outside printable ASCII.
	escape = regexp.MustCompile(`\\(x[0-9A-Fa-f]{2}|["\\])`)

	errFormat = errors.New(`is neither in the "combined" format nor a JSON object`)
)

type parser struct{ json fastjson.Parser }

func (p *parser) parse(text []byte) (entry, error) {
	if bytes.IndexByte(text, '\r') >= 0 {
		return entry{}, errors.New("has a carriage return inside; lines must end in LF or CRLF")
	}
	if text[0] == '{' {
		return p.parseJSON(text)
	}
	parts := combined.FindSubmatch(text)
	if parts == nil {
		return entry{}, errFormat
	}
	request := escape.ReplaceAllFunc(parts[3], func(escaped []byte) []byte {
		if escaped[1] != 'x' {
			return escaped[1:]
		}
		raw, _ := hex.AppendDecode(nil, escaped[len(`\x`):]) // the pattern admits only hex digits
		return raw
	})
	return newEntry(string(parts[1]), string(parts[6]), string(parts[2]), request)
}

// parseJSON knows the names of nginx's variables, and Caddy's and Traefik's fields.
func (p *parser) parseJSON(text []byte) (entry, error) {
	object, err := p.json.ParseBytes(text)
	if err != nil {
		return entry{}, errFormat
	}
	first := func(names ...string) []byte {
		for _, name := range names {
			value := object.Get(strings.Split(name, ".")...)
			if lines := value.GetArray(); len(lines) > 0 { // a header
				value = lines[len(lines)-1]
			}
			switch {
			case value != nil && value.Type() == fastjson.TypeNumber:
				return value.MarshalTo(nil)
			case len(value.GetStringBytes()) > 0:
				return value.GetStringBytes()
			}
		}
		return nil
	}
	request := first("request", "request_uri", "request.uri", "RequestPath")
	if request == nil {
		return entry{}, errors.New(`has no "request" or "request_uri"`)
	}
	return newEntry(
		string(first("remote_addr", "request.client_ip", "request.remote_ip", "ClientHost")),
		string(first("http_x_forwarded_for", "request.headers.X-Forwarded-For", "request_X-Forwarded-For")),
		string(first("msec", "time_iso8601", "time_local", "ts", "time", "timestamp", "@timestamp")), request)
}

func newEntry(remote, forwarded, when string, request []byte) (e entry, err error) {
	e.target, _, _ = bytes.Cut(bytes.TrimPrefix(request, []byte("GET ")), []byte(" HTTP/"))
	if e.from, err = clientOf(remote, forwarded); err != nil {
		return entry{}, err
	}
	e.atMs, err = parseTime(when)
	return e, err
}

// clientOf believes the forwarded address only from a socket or a private address, which
// is then the site's own proxy.
func clientOf(remote, forwarded string) (netip.Addr, error) {
	addr, err := netip.ParseAddr(remote)
	if strings.HasPrefix(remote, "unix:") || remote == "@" { // as nginx and Caddy name a socket
		addr, err = netip.IPv4Unspecified(), nil
	}
	if err != nil {
		return addr, errors.New("remote_addr: must be an IP address")
	}
	addr = addr.Unmap()
	behind, err := netip.ParseAddr(strings.TrimSpace(forwarded[strings.LastIndexByte(forwarded, ',')+1:]))
	if err == nil && (addr.IsUnspecified() || addr.IsLoopback() || addr.IsPrivate()) {
		return behind.Unmap(), nil
	}
	return addr, nil
}

// unixSecMax, in the year 5138, keeps milliseconds from passing for seconds.
const unixSecMax = 1e11

func parseTime(text string) (atMs int64, _ error) {
	for _, layout := range []string{"02/Jan/2006:15:04:05 -0700", time.RFC3339, "2006-01-02T15:04:05Z0700", "2006-01-02 15:04:05Z07:00"} {
		if at, err := time.Parse(layout, text); err == nil && at.Unix() > 0 {
			return at.UnixMilli(), nil
		}
	}
	if sec, err := strconv.ParseFloat(text, 64); err == nil && sec >= 1 && sec < unixSecMax {
		return int64(math.Round(sec * 1000)), nil
	}
	return 0, errors.New("time: must be like 04/Jan/2027:23:59:00 +0000 or 2027-01-04T23:59:00Z, or Unix seconds")
}
