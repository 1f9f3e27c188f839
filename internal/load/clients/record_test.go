//go:build debian && linux

package clients

import (
	"bytes"
	"crypto/sha1"
	"flag"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/anacrolix/torrent/bencode"
	"github.com/anacrolix/torrent/metainfo"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/load/swarm"
)

var recordTo = flag.String("record", "", "record the clients' announces into this folder")

const (
	recordedInterval = 6 * time.Second
	// backOffMax covers Transmission's wait after a second failure.
	backOffMax = 7 * time.Minute
)

type transfer struct{ up, down int64 }

// tradeSizes are in blocks. No two rows of them have the same sum, so a counter tells which trades it holds.
var tradeSizes = []int{2, 6, 10, 7, 14, 5, 15, 9, 3, 1}

// recording is one client that plays one script. internal/core/torrent/recordings_test.go describes its text.
type recording struct {
	steering
	t       *testing.T
	member  *member
	process *os.Process
	hash    metainfo.Hash
	info    metainfo.Info
	partner partner
	leeches bool
	sizes   []int
	origins map[string]string // of the taps, by name
	// furtherInterfaces are libtorrent's, after a comma.
	furtherInterfaces string
	began             time.Time
	// passage, unless it is nil, has the taps pass replies on as they are. moved is what the trades have moved.
	passage *passage
	moved   transfer
	// released ends the wait of held requests. host, unless it is empty, is the one name that the tracker sees for all URLs.
	released chan struct{}
	host     string
	// behindNAT has all of its requests come from one address.
	behindNAT bool

	mu              sync.Mutex
	text            bytes.Buffer
	faults          []fault
	requests, heard int
	trackerIDs      map[string]string // the tracker's, by request
	seen            map[string][]string
	sent            []string // the URLs that the taps have asked, if they pass replies on
	redirects       int
}

func TestRecord(t *testing.T) {
	if *recordTo == "" {
		t.Skip("needs -record")
	}
	s := newSite(t, recordedInterval, 0)
	var enrolling sync.Mutex
	eachScript(t, func(string) bool { return true }, func(t *testing.T, name string, client steering, leeches bool, steps string) {
		r := s.newRecording(t, &enrolling, client, leeches, nil)
		defer r.save(filepath.Join(*recordTo, name+".txt"))
		r.play(steps)
	})
}

// eachScript plays the chosen cases, all at once.
func eachScript(t *testing.T, chosen func(name string) bool, play func(t *testing.T, name string, client steering, leeches bool, steps string)) {
	var all sync.WaitGroup
	for _, script := range scripts {
		for _, client := range steerings {
			for _, role := range []string{"seeder", "leecher"} {
				if script.only != "" && !strings.Contains(script.only, client.name) || script.role != "" && script.role != role {
					continue
				}
				name := strings.ToLower(client.name) + "-" + role + "-" + script.name
				if chosen(name) {
					all.Go(func() { t.Run(name, func(t *testing.T) { play(t, name, client, role == "leecher", script.steps) }) })
				}
			}
		}
	}
	all.Wait()
}

func (s *site) newRecording(t *testing.T, enrolling *sync.Mutex, client steering, leeches bool, through *passage) *recording {
	enrolling.Lock()
	defer enrolling.Unlock()
	time.Sleep(100 * time.Millisecond) // so that the clients start one after another
	m := s.enrol(client.program)
	content := &swarm.Content{Seed: model.Mix(uint64(m.id)), Size: recordedPieces * pieceBytes}
	data := bytesOf(t, content)
	r := &recording{
		steering: client, t: t, member: m, leeches: leeches, sizes: tradeSizes, passage: through,
		info:    metainfo.Info{Name: content.Name(), Length: content.Size, PieceLength: pieceBytes, Private: new(true)},
		origins: map[string]string{}, trackerIDs: map[string]string{}, seen: map[string][]string{},
	}
	for piece := range slices.Chunk(data, pieceBytes) {
		sum := sha1.Sum(piece)
		r.info.Pieces = append(r.info.Pieces, sum[:]...)
	}
	info := bencode.MustMarshal(r.info)
	r.hash = metainfo.HashBytes(info)
	must(t, s.api.PutTorrent(t.Context(), model.InfoHash(r.hash), bencode.MustMarshal(metainfo.MetaInfo{InfoBytes: info})))
	r.partner = partner{from: newHost(t), hash: r.hash, data: data, offered: ownPieces, owed: map[int]bool{}}
	if leeches {
		data = slices.Concat(data[:ownPieces*pieceBytes], make([]byte, len(data)-ownPieces*pieceBytes))
		r.sizes = r.sizes[2:] // so that other runs end below the one before
	}
	must(t, os.WriteFile(m.path("data", r.info.Name), data, 0o600))
	for i, name := range []string{"a", "b"} {
		onward, prefix := s.cluster.Nodes[i].AnnounceURL, ""
		if through != nil && through.proxies != nil {
			onward, prefix = through.proxies[i], proxiedPrefix
		}
		server := httptest.NewUnstartedServer(tap{r, name, onward})
		must(t, server.Listener.Close())
		var err error
		server.Listener, err = net.Listen("tcp", s.venue.Listen.String())
		must(t, err)
		server.Start()
		t.Cleanup(server.Close)
		r.origins[name] = server.URL + prefix
	}
	r.began = time.Now()
	return r
}

func (r *recording) torrentFile() string { return r.member.path("watch", "recorded.torrent") }

func (r *recording) announceURL(name string) string {
	passkey := r.member.site.venue.Passkey(r.member.id)
	return r.origins[name] + "/" + string(passkey[:]) + "/announce"
}

func (r *recording) note(words ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	fmt.Fprintln(&r.text, append([]any{time.Since(r.began).Milliseconds()}, words...)...)
}

func (r *recording) save(path string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.t.Failed() {
		r.t.Log(r.text.String())
		return
	}
	must(r.t, os.WriteFile(path, r.text.Bytes(), 0o600))
}

// insist repeats an attempt until it works.
func (r *recording) insist(what string, attempt func() error) {
	for deadline := time.Now().Add(backOffMax); ; time.Sleep(time.Second) {
		if err := attempt(); err == nil {
			return
		} else if time.Now().After(deadline) {
			r.t.Fatalf("%s: %v", what, err)
		}
	}
}

// play takes a script's steps. Then a leecher finishes, and the client stops.
func (r *recording) play(steps string) {
	for step := range strings.SplitSeq(steps+"; finish; announce; pause; wait", "; ") {
		r.take(strings.Fields(step))
	}
	r.end(os.Kill)
	time.Sleep(recordedInterval)
	totals := r.member.site.totals(r.member.id)
	r.note("counted", totals.Claimed, totals.Downloaded, totals.Charged, totals.Snatches)
}

func (r *recording) take(step []string) {
	verb, arguments, m := step[0], step[1:], r.member
	switch verb {
	case "start":
		r.start(arguments)
	case "trade":
		r.trade(r.sizes[0], r.sizes[0])
		r.sizes = r.sizes[1:]
	case "finish":
		if r.leeches && r.partner.offered < recordedPieces {
			r.trade(0, recordedPieces)
		}
	case "announce":
		r.awaitAnnounce(&r.heard)
	case "attempt":
		r.awaitAnnounce(&r.requests)
	case "wait":
		time.Sleep(recordedInterval / 2)
	case lost, unheard, shed, slow, held, "mend":
		r.plan(verb, arguments)
	case "quit", "kill":
		r.note(verb)
		r.end(map[string]os.Signal{"quit": r.quit, "kill": os.Kill}[verb])
	case "second-address":
		r.furtherInterfaces = fmt.Sprintf(",%s:%d", newHost(r.t), m.addr.Port())
	case "new-passkey":
		_, err := m.site.venue.ReplacePasskey(r.t.Context(), m.site.api, m.id)
		must(r.t, err)
		r.note(verb)
	case "disable", "enable":
		must(r.t, m.site.api.JSON(r.t.Context(), http.MethodPatch, fmt.Sprint("/v1/members/", m.id), map[string]bool{"disabled": verb == "disable"}, nil))
		r.note(verb)
	case "offline", "online":
		r.note(verb)
		must(r.t, r.press(r, "listen", map[string]string{"online": m.addr.String()}[verb]))
	case "spoil":
		r.spoil()
	default:
		var url string
		if len(arguments) > 0 {
			url = r.announceURL(arguments[0])
		}
		r.note(strings.Join(step, " "))
		r.insist(verb, func() error { return r.press(r, verb, url) })
	}
}

// start launches the client. Each of tiers has the names of its URLs. Without any it keeps its torrent.
func (r *recording) start(tiers []string) {
	if len(tiers) > 0 {
		file := metainfo.MetaInfo{InfoBytes: bencode.MustMarshal(r.info), Announce: r.announceURL(tiers[0][:1])}
		for _, tier := range tiers {
			var urls []string
			for _, name := range tier {
				urls = append(urls, r.announceURL(string(name)))
			}
			file.AnnounceList = append(file.AnnounceList, urls)
		}
		must(r.t, os.WriteFile(r.torrentFile(), bencode.MustMarshal(file), 0o600))
	}
	r.note("start", strings.Join(tiers, " "))
	before := r.read(&r.requests)
	r.process = r.member.site.spawn(r.member.dir, r.launch(r)...)
	r.insist("start", func() error { return r.passed(&r.requests, before) })
}

func (r *recording) end(signal os.Signal) {
	must(r.t, r.process.Signal(signal))
	_, err := r.process.Wait()
	must(r.t, err)
}

func (r *recording) trade(take, give int) {
	p := &r.partner
	if r.leeches {
		p.offer(give)
	}
	taken, given := p.taken, p.given
	p.onFirst = sync.OnceFunc(func() { r.note("trading") })
	r.insist("trade", func() error { return p.trade(r.member.addr, taken+take) })
	up, down := int64(p.taken-taken)*(pieceBytes+r.overheadPerBlock), int64(p.given-given)*pieceBytes
	r.moved = transfer{r.moved.up + up, r.moved.down + down}
	r.note("moved", up, down)
}

// spoil overwrites some pieces that the partner has on the client's disk.
func (r *recording) spoil() {
	const pieces = 11
	r.note("spoil")
	file, err := os.OpenFile(r.member.path("data", r.info.Name), os.O_WRONLY, 0)
	must(r.t, err)
	_, err = file.WriteAt(make([]byte, pieces*pieceBytes), ownPieces*pieceBytes)
	must(r.t, err)
	must(r.t, file.Close())
	for i := ownPieces; i < ownPieces+pieces; i++ {
		r.partner.owed[i] = true
	}
	r.partner.offered = max(r.partner.offered, ownPieces+pieces)
}

func (r *recording) plan(fate string, arguments []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f := fault{fate: fate, times: 1}
	for _, word := range arguments {
		switch word {
		case "a", "b":
			f.url = word
		case "all":
			f.times = 1000
		default:
			f.event = word
		}
	}
	if r.faults = append(r.faults, f); fate == "mend" {
		r.faults = nil
	}
}

func (r *recording) read(counter *int) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return *counter
}

func (r *recording) passed(counter *int, before int) error {
	if r.read(counter) == before {
		return os.ErrDeadlineExceeded
	}
	return nil
}

// awaitAnnounce waits for a counter of requests to rise, and hurries a client that backs off for minutes.
func (r *recording) awaitAnnounce(counter *int) {
	before, hurryAt := r.read(counter), time.Now().Add(recordedInterval*3/2)
	r.insist("announce", func() error {
		err := r.passed(counter, before)
		if err != nil && time.Now().After(hurryAt) {
			hurryAt = time.Now().Add(recordedInterval * 3)
			_ = r.press(r, "announce", "") // the wait fails instead
		}
		return err
	})
	time.Sleep(time.Second / 2) // for its other URLs
}
