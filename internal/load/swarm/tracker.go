package swarm

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/anacrolix/torrent/bencode"
	"golang.org/x/time/rate"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/sleep"
	"github.com/lanternhold/lanternhold/internal/witness/wire"
)

const (
	replyBytesMax = 64 << 10
	numWant       = 30
)

// tracker announces as stock clients do: with no seq, on a new connection each time. net/http follows redirects.
type tracker struct {
	urls  []string
	retry retryRule
	// start is zero on the timeline's clock.
	start    time.Time
	timeline *Timeline
	// announces and control are the latencies of the cluster and of the bare handler at controlURL, if any.
	announces, control *BySecond
	controlURL         string
	controls           sync.WaitGroup

	log      *slog.Logger
	complain rate.Sometimes
}

type trackerReply struct {
	Failure     string `bencode:"failure reason"`
	IntervalSec int64  `bencode:"interval"`
	Seeders     int64  `bencode:"complete"`
	Leechers    int64  `bencode:"incomplete"`
	Peers4      string `bencode:"peers"`
	Peers6      string `bencode:"peers6"`
	// Files is a scrape's, by info hash.
	Files map[string]any `bencode:"files"`
}

// httpFrom returns a client whose connections come from one address. The dialler
// needs its own timeout, or it goes on knocking for minutes after its request has failed.
func httpFrom(addr netip.Addr, timeout time.Duration) *http.Client {
	dialer := wire.DialerFrom(addr, timeout)
	dialer.KeepAlive = -1
	return &http.Client{Timeout: timeout, Transport: &http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true, DisableCompression: true}}
}

// announcePath returns the path and query that carry an announce.
func announcePath(passkey model.Passkey, a *model.Announce) string {
	query := url.Values{
		"info_hash": {string(a.InfoHash[:])}, "peer_id": {string(a.PeerID[:])}, "port": {strconv.Itoa(int(a.Addr.Port()))},
		"uploaded": {strconv.FormatInt(a.Uploaded, 10)}, "downloaded": {strconv.FormatInt(a.Downloaded, 10)},
		"left": {strconv.FormatInt(a.Left, 10)}, "compact": {"1"}, "numwant": {strconv.Itoa(numWant)},
	}
	if a.Event != model.EventNone {
		query.Set("event", a.Event.String())
	}
	return requestPath(passkey, "announce", query)
}

func requestPath(passkey model.Passkey, action string, query url.Values) string {
	return "/" + string(passkey[:]) + "/" + action + "?" + strings.ReplaceAll(query.Encode(), "+", "%20")
}

// announce repeats one announce, from node to node, until it is acknowledged or
// ctx ends. The latency that it records runs from the first attempt.
func (t *tracker) announce(ctx context.Context, m *member, a *model.Announce, latency *Latency) (*trackerReply, error) {
	t.copyToControl(ctx, m, announcePath(m.passkey(), a))
	began, pause := time.Now(), t.retry.firstPause
	for node, sincePause := rand.IntN(len(t.urls)), 1; ; node, sincePause = (node+1)%len(t.urls), sincePause+1 {
		reply, err := get(ctx, m.http, t.urls[node]+announcePath(m.passkey(), a))
		if err == nil {
			took := time.Since(began)
			latency.acknowledge(took)
			t.note(began, took)
			t.timeline.add(time.Since(t.start), acknowledgedAfter(took))
			return reply, nil
		}
		latency.refuse()
		t.timeline.add(time.Since(t.start), Period{Failed: 1})
		t.complain.Do(func() { t.log.Warn("an announce failed; trying again", "problem", err) })
		if sincePause < len(t.urls) && (t.retry.pressesOn || couldNotConnect(err)) {
			continue
		}
		if !sleep.For(ctx, pause/2+rand.N(pause)) {
			t.note(began, latencyMax)
			return nil, err
		}
		sincePause, pause = 0, min(2*pause, t.retry.longestPause)
	}
}

func couldNotConnect(err error) bool {
	failure, ok := errors.AsType[*net.OpError](err)
	return ok && failure.Op == "dial" && !failure.Timeout()
}

// get sends one announce.
func get(ctx context.Context, client *http.Client, target string) (*trackerReply, error) {
	reply, err := fetchReply(ctx, client, target)
	if err == nil && reply.IntervalSec <= 0 {
		return nil, errors.New("the reply has no interval")
	}
	return reply, err
}

func fetchReply(ctx context.Context, client *http.Client, target string) (*trackerReply, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, target, nil)
	if err != nil {
		return nil, errors.Unwrap(err) // without the URL, which holds a passkey
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, errors.Unwrap(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, replyBytesMax))
	if err != nil {
		return nil, err
	}
	var reply trackerReply
	if err := bencode.Unmarshal(body, &reply); err != nil {
		return nil, fmt.Errorf("status %d: %w", response.StatusCode, err)
	}
	if response.StatusCode != http.StatusOK || reply.Failure != "" {
		return nil, fmt.Errorf("status %d: %s", response.StatusCode, reply.Failure)
	}
	return &reply, nil
}

func (r *trackerReply) peers() (addrs []netip.AddrPort) {
	for _, list := range []struct {
		compact   string
		addrBytes int
	}{{r.Peers4, net.IPv4len}, {r.Peers6, net.IPv6len}} {
		for entry := range slices.Chunk([]byte(list.compact), list.addrBytes+2) {
			if len(entry) == list.addrBytes+2 {
				addr, _ := netip.AddrFromSlice(entry[:list.addrBytes])
				addrs = append(addrs, netip.AddrPortFrom(addr, binary.BigEndian.Uint16(entry[list.addrBytes:])))
			}
		}
	}
	return addrs
}
