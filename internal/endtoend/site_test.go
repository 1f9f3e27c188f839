// Package endtoend_test drives the real binary as its users do.
package endtoend_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
	"github.com/lanternhold/lanternhold/internal/node/config"
)

// timeout only keeps a broken cluster from hanging the tests.
const timeout = 90 * time.Second

// quick runs a window's whole life in a few seconds.
var quick = config.Cluster{Window: config.Duration(2 * time.Second), Interval: config.Duration(2 * time.Second), TorrentShards: 3, MemberShards: 2}

// site is a cluster as a site and its members see it.
type site struct {
	*local.Description
	t   *testing.T
	api *client.Client
}

func newSite(t *testing.T, description *local.Description) *site {
	t.Helper()
	c, err := client.New(description.APIURLs(), description.Token)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return &site{Description: description, t: t, api: c}
}

func passkey(member int) string { return fmt.Sprintf("%032d", member) }

// id20 makes an info hash or a peer id that needs no escaping.
func id20(n int) string { return fmt.Sprintf("%020d", n) }

// declare returns the lines of members 1 to count, and of the torrents with the given raw hashes.
func declare(count int, hashes ...string) (lines []byte) {
	for member := 1; member <= count; member++ {
		lines = fmt.Appendf(lines, `{"type":"member","id":%d,"passkey":%q}`+"\n", member, passkey(member))
	}
	for _, hash := range hashes {
		lines = fmt.Appendf(lines, `{"type":"torrent","info_hash":"%x","size":%d,"piece_length":262144}`+"\n", hash, torrentBytes)
	}
	return lines
}

func (s *site) register(count int, hashes ...string) {
	s.t.Helper()
	if err := s.api.Import(s.t.Context(), declare(count, hashes...)); err != nil {
		s.t.Fatal(err)
	}
}

const torrentBytes = 10 << 30

// peer is one member's client on one torrent.
type peer struct {
	member                     int
	hash                       string
	uploaded, downloaded, left int64
	event                      string
	run, seq                   int
	// prefix begins its peer id.
	prefix string
}

func escapeHash(raw string) string { return strings.ReplaceAll(url.QueryEscape(raw), "+", "%20") }

func (p peer) target() string {
	target := fmt.Sprintf("/%s/announce?info_hash=%s&peer_id=%s&port=%d&uploaded=%d&downloaded=%d&left=%d&event=%s",
		passkey(p.member), escapeHash(p.hash), p.prefix+id20(p.member + 1000*p.run)[len(p.prefix):], 1000+p.member, p.uploaded, p.downloaded, p.left, p.event)
	if p.seq > 0 {
		target += fmt.Sprint("&seq=", p.seq)
	}
	return target
}

// get returns status zero when no answer came.
func get(ctx context.Context, url string) (status int, body string) {
	return getWith(ctx, http.DefaultClient, url)
}

func getWith(ctx context.Context, c *http.Client, url string) (status int, body string) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return 0, err.Error()
	}
	response, err := c.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err.Error()
	}
	return response.StatusCode, string(text)
}

func acknowledged(status int, body string) bool {
	return status == http.StatusOK && strings.Contains(body, "8:interval") && !strings.Contains(body, "failure reason")
}

// announce repeats an announce until the first node acknowledges it.
func (s *site) announce(p peer) {
	s.t.Helper()
	eventually(s.t, func() error {
		if status, body := get(s.t.Context(), s.Nodes[0].AnnounceURL+p.target()); !acknowledged(status, body) {
			return fmt.Errorf("announce: %d %q", status, body)
		}
		return nil
	})
}

// trade has member 1 seed to member 2 until both counters read total.
func (s *site) trade(total int64, event string) {
	s.t.Helper()
	s.announce(peer{member: 1, hash: id20(1), uploaded: total, event: event})
	s.announce(peer{member: 2, hash: id20(1), downloaded: total, left: torrentBytes - total, event: event})
}

// awaitMember waits until a member's totals satisfy ok.
func (s *site) awaitMember(member int, ok func(api.Member) bool) {
	s.t.Helper()
	eventually(s.t, func() error {
		got, err := api.GetMember.Call(s.t.Context(), s.api, &api.MemberRef{ID: model.MemberID(member)})
		if err == nil && !ok(got) {
			err = fmt.Errorf("member %d stays at %+v", member, got.Totals)
		}
		return err
	})
}

// replay runs the command that recomputes every finalized window.
func (s *site) replay() {
	s.t.Helper()
	run(s.t, "replay", "--api", s.Nodes[0].APIURL, "--token", s.Token, "--all")
}

func run(t *testing.T, args ...string) string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), localtest.Binary(t), args...).CombinedOutput()
	if err != nil {
		t.Fatalf("lanternhold %s: %v\n%s", args[0], err, output)
	}
	return string(output)
}

func eventually(t *testing.T, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(timeout); ; time.Sleep(50 * time.Millisecond) {
		if err := check(); err == nil {
			return
		} else if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}
