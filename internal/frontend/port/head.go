package port

import (
	"bytes"
	"hash/crc32"
	"net/http"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// headError is why a request is refused before it reaches the handler.
type headError struct {
	status int
	reason string
}

var (
	errTooLong = &headError{http.StatusRequestURITooLong, "request: longer than 16 KiB"}
	errNotHTTP = &headError{http.StatusBadRequest, "request: not HTTP/1.0 or HTTP/1.1"}
	errMethod  = &headError{http.StatusMethodNotAllowed, "method: must be GET"}
	errHasBody = &headError{http.StatusBadRequest, "request: must have no body"}
	errHost    = &headError{http.StatusBadRequest, "Host: must be given once"}
)

// head is what the lines of one request have said so far.
type head struct {
	needsHost bool
	hosts     int
	forwarding
}

// parse reads the request at the start of x.in. It is complete once its blank
// line has arrived, or once it is known to be bad.
func (s *Server) parse(x *Exchange) (complete bool, bad *headError) {
	x.headOnly, x.UserAgent, x.Host, x.Mirrored = false, nil, 0, false
	if x.opening && x.takeProxyHeader() != nil {
		return true, errProxyHeader
	}
	if x.opening {
		return false, nil
	}
	h := head{forwarding: forwarding{server: s}}
	// RFC 9112 section 2.2 lets empty lines precede a request.
	line, rest, found := cutLine(bytes.TrimLeft(x.in, "\r\n"))
	if found {
		bad = x.parseRequestLine(line)
		h.needsHost = x.keepAlive // which so far says that it is HTTP/1.1
	}
	for found && bad == nil {
		line, rest, found = cutLine(rest)
		if !found {
			break
		}
		if len(line) == 0 {
			x.headBytes = len(x.in) - len(rest)
			return true, h.finish(x)
		}
		bad = h.parseHeader(x, line)
	}
	if bad == nil && len(x.in) >= HeadBytesMax {
		bad = errTooLong
	}
	return bad != nil, bad
}

func (h *head) finish(x *Exchange) *headError {
	if x.From, x.ProxyFault = h.client(x); x.ProxyFault != ProxySilent && model.IsUndialable(x.From) {
		x.ProxyFault = ProxyInvents
	}
	if h.hosts > 1 || h.needsHost && h.hosts == 0 {
		return errHost
	}
	return nil
}

func cutLine(text []byte) (line, rest []byte, found bool) {
	end := bytes.IndexByte(text, '\n')
	if end < 0 {
		return nil, nil, false
	}
	return bytes.TrimSuffix(text[:end], []byte("\r")), text[end+1:], true
}

func (x *Exchange) parseRequestLine(line []byte) *headError {
	first, last := bytes.IndexByte(line, ' '), bytes.LastIndexByte(line, ' ')
	version := line[last+1:]
	x.keepAlive = string(version) == "HTTP/1.1"
	if first == last || (!x.keepAlive && string(version) != "HTTP/1.0") {
		return errNotHTTP
	}
	if string(line[:first]) != http.MethodGet {
		x.headOnly = string(line[:first]) == http.MethodHead
		return errMethod
	}
	x.Target = line[first+1 : last]
	if !bytes.HasPrefix(x.Target, []byte("/")) { // the absolute form, as sent to proxies
		_, hostAndPath, _ := bytes.Cut(x.Target, []byte("://"))
		x.Target = hostAndPath[max(0, bytes.IndexByte(hostAndPath, '/')):]
	}
	return nil
}

func (h *head) parseHeader(x *Exchange, line []byte) *headError {
	name, value, found := bytes.Cut(line, []byte(":"))
	switch {
	// Behind a proxy, reading a header differently from it would let one client's
	// bytes pass for another's request. So folded and padded names are refused.
	case !found || len(name) == 0 || name[0] <= ' ' || name[len(name)-1] <= ' ':
		return errNotHTTP
	case is(name, "Transfer-Encoding"), is(name, "Content-Length") && !is(bytes.TrimSpace(value), "0"):
		return errHasBody
	case is(name, "Connection"):
		for option := range bytes.SplitSeq(value, []byte(",")) {
			option = bytes.TrimSpace(option)
			if is(option, "close") {
				x.keepAlive = false
				break
			} else if is(option, "keep-alive") {
				x.keepAlive = true
			}
		}
	case is(name, "User-Agent"):
		x.UserAgent = bytes.TrimSpace(value)
	case is(name, "Host"):
		h.hosts++
		x.Host = crc32.ChecksumIEEE(bytes.TrimSpace(value))
	case is(name, "Lanternhold-Mirror"):
		x.Mirrored = true
	default:
		h.forwarding.parseHeader(name, value)
	}
	return nil
}

func is(text []byte, word string) bool {
	return len(text) == len(word) && bytes.EqualFold(text, []byte(word))
}
