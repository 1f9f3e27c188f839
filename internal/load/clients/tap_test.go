//go:build debian && linux

package clients

import (
	"cmp"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/anacrolix/torrent/bencode"
)

// What becomes of a request.
const (
	answered = "answered"
	refused  = "refused" // by the tracker
	slow     = "slow"    // it is answered after slowReply
	unheard  = "unheard" // its reply is lost
	lost     = "lost"    // the connection closes before the tracker has it
	shed     = "shed"    // it gets a 503, and the tracker never has it

	slowReply = 4 * time.Second
)

// fault is the fate of the next requests that match. An empty url or event matches any.
type fault struct {
	fate, url, event string
	times            int
}

// tap is one announce URL of a recorded client, in front of a node.
type tap struct {
	*recording
	url, node string
}

var trackerIDParameter = regexp.MustCompile(`&trackerid=[^&]*`)

func (t tap) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	if !strings.HasSuffix(request.URL.Path, "/announce") {
		http.NotFound(w, request)
		return
	}
	pass := t.pass
	if t.passage != nil {
		pass = t.relay
	}
	fate, location, body := pass(request)
	switch fate {
	case lost, unheard:
		panic(http.ErrAbortHandler)
	case slow:
		time.Sleep(slowReply)
	}
	w.Header().Set("Connection", "close")
	if fate == shed {
		w.WriteHeader(http.StatusServiceUnavailable)
	} else if location != "" {
		w.Header().Set("Location", location)
		w.WriteHeader(http.StatusFound)
	}
	_, _ = w.Write(body) // a client that has left echoes an earlier reply
}

// pass records a request and takes it to the node. The client gets the request's number as its tracker id,
// so that the recording shows which reply it has read, also where this build gives no id.
func (t tap) pass(request *http.Request) (fate, location string, body []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	q, from := request.URL.Query(), netip.MustParseAddrPort(request.RemoteAddr).Addr()
	event, echoed := cmp.Or(q.Get("event"), "-"), q.Get("trackerid")
	t.requests++
	number, atMs := fmt.Sprint(t.requests), time.Since(t.began).Milliseconds()
	fate, body = t.drawFate(event), []byte(tryAgain)
	if fate != lost && fate != shed {
		query := trackerIDParameter.ReplaceAllString(request.URL.RawQuery, "")
		if id := t.trackerIDs[echoed]; id != "" {
			query += "&trackerid=" + id
		}
		reply, status := t.ask(request, from, query)
		id, _ := reply["tracker id"].(string)
		switch {
		case status != http.StatusOK:
			t.t.Errorf("the node answered %d: %v", status, reply)
		case reply["failure reason"] != nil:
			fate = refused
		default:
			t.trackerIDs[number], reply["tracker id"] = cmp.Or(id, t.trackerIDs[echoed]), number
		}
		body = bencode.MustMarshal(reply)
	}
	if fate == answered || fate == refused {
		t.heard++
	}
	id := q.Get("peer_id")
	fmt.Fprintln(&t.text, atMs, "#"+number, t.url, t.short("passkey", strings.Split(request.URL.Path, "/")[1]),
		t.short("host", from.String()), t.short("port", q.Get("port")), id[:8], t.short("id", id), t.short("key", q.Get("key")),
		event, q.Get("uploaded"), q.Get("downloaded"), q.Get("left"), "#"+cmp.Or(echoed, "0"), fate)
	return fate, "", body
}

const tryAgain = "d14:failure reason9:try again8:intervali6ee"

// drawFate uses up the first fault that matches a request. The caller holds mu.
func (t tap) drawFate(event string) string {
	for i := range t.faults {
		if f := &t.faults[i]; f.times > 0 && cmp.Or(f.url, t.url) == t.url && cmp.Or(f.event, event) == event {
			f.times--
			return f.fate
		}
	}
	return answered
}

func (t tap) ask(request *http.Request, from netip.Addr, query string) (reply map[string]any, status int) {
	onward, err := http.NewRequestWithContext(t.member.site.t.Context(), http.MethodGet, t.node+request.URL.Path+"?"+query, nil)
	if err != nil {
		return nil, 0
	}
	onward.Host, onward.Close = request.Host, true
	onward.Header.Set("User-Agent", request.UserAgent())
	response, err := (&http.Client{Transport: transportFrom(from)}).Do(onward) // a recording has no redirects
	if err != nil {
		return nil, 0
	}
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); err != nil || bencode.Unmarshal(body, &reply) != nil {
		return nil, 0
	}
	return reply, response.StatusCode
}

func transportFrom(addr netip.Addr) *http.Transport {
	return &http.Transport{DisableKeepAlives: true, DialContext: (&net.Dialer{LocalAddr: &net.TCPAddr{IP: addr.AsSlice()}}).DialContext}
}

// short numbers the values of one kind from 1, as they appear.
func (r *recording) short(kind, value string) int {
	if !slices.Contains(r.seen[kind], value) {
		r.seen[kind] = append(r.seen[kind], value)
	}
	return slices.Index(r.seen[kind], value) + 1
}
