package client

import (
	"bytes"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"strings"

	"github.com/valyala/fasthttp"

	"github.com/lanternhold/lanternhold/blackbox/record"
)

// Announce is one announce. Seq, Key, Event and TrackerID are left out when they are zero.
type Announce struct {
	Member, Torrent  int32
	Peer             int64
	Port             int
	Event, TrackerID string
	// Make, unless it is empty, replaces the beginning of the peer id.
	Make                       string
	Seq, Key                   int
	Uploaded, Downloaded, Left int64
	// Close ends the connection afterwards, as most real clients do.
	Close    bool
	replayed bool
}

// URI is the path and query that carry a.
func (a Announce) URI() []byte {
	uri := fmt.Appendf(make([]byte, 0, 256), "/%s/announce?info_hash=%s&peer_id=%s&port=%d&uploaded=%d&downloaded=%d&left=%d",
		Passkey(a.Member), strings.ReplaceAll(url.QueryEscape(InfoHash(a.Torrent)), "+", "%20"), a.Make+PeerID(a.Peer)[len(a.Make):], a.Port, a.Uploaded, a.Downloaded, a.Left)
	if a.Event != "" {
		uri = fmt.Appendf(uri, "&event=%s", a.Event)
	}
	if a.Seq != 0 {
		uri = fmt.Appendf(uri, "&seq=%d", a.Seq)
	}
	if a.Key != 0 {
		uri = fmt.Appendf(uri, "&key=%08x", a.Key)
	}
	if a.TrackerID != "" {
		uri = fmt.Appendf(uri, "&trackerid=%s", a.TrackerID)
	}
	return uri
}

// Announce sends an announce to a node once. It is timed from due.
func (c *Client) Announce(node int, a Announce, due record.Time) record.Attempt {
	return c.announceAndRead(node, a, due, func([]byte) {})
}

// Replay sends an old announce to a node once. Nobody acts on the reply to one, so it follows no redirect.
func (c *Client) Replay(node int, a Announce, due record.Time) {
	a.replayed = true
	c.Announce(node, a, due)
}

var trackerID = regexp.MustCompile(`10:tracker id(\d{1,3}):`)

// AnnounceForID is Announce, and also returns the reply's tracker id, if it has one.
func (c *Client) AnnounceForID(node int, a Announce, due record.Time) (id string, attempt record.Attempt) {
	attempt = c.announceAndRead(node, a, due, func(body []byte) {
		if match := trackerID.FindSubmatchIndex(body); match != nil {
			length, _ := strconv.Atoi(string(body[match[2]:match[3]])) // it is digits
			id = string(body[match[1]:min(match[1]+length, len(body))])
		}
	})
	if attempt.Outcome != record.Served {
		return "", attempt // a client that follows redirects does not read their bodies
	}
	return id, attempt
}

func (c *Client) announceAndRead(node int, a Announce, due record.Time, read func(body []byte)) record.Attempt {
	return c.announceAndJudge(node, a, due, func(status int, body []byte) record.Outcome {
		read(body)
		return trackerOutcome(status, body, bytes.Contains(body, []byte("8:intervali")))
	})
}

// ticketLocation is a redirect that stays on its host and in its folder.
var ticketLocation = regexp.MustCompile(`^(announce)?\?([^/:#]*&ticket=[\w-]+)$`)

// announceAndJudge follows one redirect, whose body must be a proper answer too. The record has that as served, since
// the node must not send it unless it could acknowledge. The caller gets only the last attempt, so a redirect acknowledges nothing.
func (c *Client) announceAndJudge(node int, a Announce, due record.Time, judge func(status int, body []byte) record.Outcome) record.Attempt {
	uri, follow := a.URI(), false
	e := exchange{node: node, torrent: a.Torrent, from: due, judge: judge,
		prepare: func(request *fasthttp.Request) {
			request.SetRequestURIBytes(uri)
			if a.Close {
				request.SetConnectionClose()
			}
		},
		redirected: func(location string, body []byte) record.Outcome {
			match := ticketLocation.FindStringSubmatch(location)
			if match == nil || judge(http.StatusOK, body) != record.Served {
				return record.Wrong
			}
			uri, follow = fmt.Appendf(nil, "/%s/announce?%s", Passkey(a.Member), match[2]), true
			return record.Served
		}}
	attempt := c.do(c.announce[node], e)
	if follow && !a.replayed {
		e.from, e.redirected, e.ticketed = record.Now(), nil, true
		attempt = c.do(c.announce[node], e)
	}
	return attempt
}

// TryAccess sends an announce of a member who may be banned or disabled to a node once.
// That refusal is then a proper answer too.
func (c *Client) TryAccess(node int, a Announce) (refused bool, attempt record.Attempt) {
	attempt = c.announceAndJudge(node, a, record.Now(), func(status int, body []byte) record.Outcome {
		refused = status == http.StatusOK && bytes.Contains(body, []byte("this account is disabled"))
		if refused {
			return record.Served
		}
		return trackerOutcome(status, body, bytes.Contains(body, []byte("8:intervali")))
	})
	return refused && attempt.Outcome == record.Served, attempt
}

var scrapedSnatches = regexp.MustCompile(`10:downloadedi(\d+)e`)

// Scrape asks a node once how often a torrent was snatched.
func (c *Client) Scrape(node int, member, torrent int32) (snatches int, attempt record.Attempt) {
	attempt = c.do(c.announce[node], exchange{node: node, torrent: record.NoTorrent, from: record.Now(),
		prepare: func(request *fasthttp.Request) {
			request.SetRequestURI("/scrape/" + Passkey(member) + "?info_hash=" + InfoHash(torrent))
		},
		judge: func(status int, body []byte) record.Outcome {
			err := strconv.ErrSyntax
			if match := scrapedSnatches.FindSubmatch(body); match != nil {
				snatches, err = strconv.Atoi(string(match[1]))
			}
			return trackerOutcome(status, body, err == nil)
		}})
	return snatches, attempt
}

func trackerOutcome(status int, body []byte, complete bool) record.Outcome {
	has := func(key string) bool { return bytes.Contains(body, []byte(key)) }
	switch refused := has("14:failure reason"); {
	case status == http.StatusOK && complete && !refused:
		return record.Served
	case status == http.StatusServiceUnavailable && refused && has("8:intervali") && has("8:retry in"):
		return record.TryAgain
	}
	return record.Wrong
}
