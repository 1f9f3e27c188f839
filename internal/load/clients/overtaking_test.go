//go:build debian && linux

package clients

import (
	"flag"
	"net/http"
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"
)

var overtakingScripts = flag.String("overtaking-scripts", `^(transmission-remove|libtorrent-edit-in-a-pause)$`, "a pattern for the cases with an overtaken request")

// held is the fate of a request that reaches the tracker only at the step "release". Its client may still wait for it then.
const held = "held"

// overtakings have a client go on while one of its requests is held. The step "force" asks for an announce, and does not wait for it.
var overtakings = []struct{ name, only, steps string }{
	{"pause", "", "start a; trade; announce; trade; held; force; wait; wait; trade; pause; wait; release"},
	{"runs", "", "start a; trade; announce; trade; held; force; wait; wait; pause; wait; resume; trade; force; pause; wait; release"},
	{"stop", "", "start a; trade; announce; trade; held stopped; pause; resume; trade; force; pause; wait; release"},
	{"start", "", "start a; trade; announce; pause; wait; held started; resume; trade; force; pause; wait; resume; trade; force; release"},
	{"force", "", "start a; trade; announce; pause; wait; resume; trade; held; force; wait; trade; force; wait; release"},
	{"quit", "", "start a; trade; announce; trade; held; force; wait; wait; trade; signal; wait; release"},
	{"recheck", rechecking, "start a; trade; announce; trade; held stopped; recheck; wait; trade; force; pause; wait; release"},
	{"recheck-under-way", rechecking, "start a; trade; announce; trade; held; force; wait; wait; recheck; wait; trade; pause; wait; release"},
	{"edit", rechecking, "start a; trade; announce; trade; held; force; wait; wait; edit-url a; trade; pause; wait; release"},
	{"edit-in-a-pause", rechecking, "start a; trade; announce; trade; held; force; wait; pause; edit-url a; resume; trade; pause; wait; release"},
	{"reconnect", "libtorrent", "start a; trade; announce; trade; held; force; pause; offline; wait; online; resume; trade; pause; wait; release"},
	{"two-addresses", "libtorrent", "second-address; start a; trade; announce; trade; held; force; trade; pause; wait; release"},
	{"nat", "libtorrent", "one-address; second-address; start a; trade; announce; trade; held; force; trade; pause; wait; release"},
	{"nat-after-a-pause", "libtorrent", "one-address; start a; trade; announce; pause; wait; second-address; both-addresses; wait; resume; trade; announce; trade; held; force; trade; pause; wait; release"},
	{"nat-start-shed", "libtorrent", "one-address; second-address; shed started; start a; trade; force; trade; held -; force; pause; wait; resume; trade; pause; wait; release"},
	{"add-under-way", rechecking, "start a; trade; announce; trade; held; force; wait; wait; add-url b; wait; trade; release; announce; announce; trade; pause; wait; resume; announce; pause"},
	{"add-in-a-stop", rechecking, "start a; trade; announce; held stopped; pause; resume; trade; add-url b; release; wait; trade; announce; announce; trade; pause"},
	{"remove-in-a-stop", "Transmission", "start a; trade; announce; pause; resume; trade; announce; held stopped; pause; resume; trade; remove; release"},
	{"remove-in-a-start", "Transmission", "start a; trade; announce; pause; held started; resume; trade; remove; wait; wait; release"},
	{"remove", "Transmission", "start a; trade; announce; trade; held; force; wait; wait; wait; trade; remove; wait; wait; release"},
	{"stop-shed-at-one-tier", "rTorrent aria2", "one-name; start a b; trade; announce; shed a; attempt; announce; announce; trade; shed a stopped; held b stopped; pause; wait; resume; trade; pause; wait; release"},
	{"stop-and-recheck", "rTorrent", "start a; trade; announce; trade; held stopped; pause; recheck; wait; resume; trade; pause; wait; release"},
	{"two-tiers", "", "one-name; start a b; trade; announce; trade; held; force; wait; wait; trade; pause; wait; release"},
	{"second-tier-late", tiered, "one-name; shed b all; start a b; trade; announce; pause; wait; mend; shed a started; resume; trade; announce; wait; announce; trade; held; force; wait; wait; trade; pause; wait; release"},
	{"failover", "rTorrent aria2", "one-name; start a b; trade; announce; trade; shed a; held b; attempt; wait; wait; wait; trade; pause; wait; release"},
	{"stop-at-two-tiers", "rTorrent aria2", "one-name; start a b; trade; announce; shed a; attempt; announce; announce; trade; held b stopped; pause; wait; resume; trade; pause; wait; release"},
}

func TestAnOvertakenRequestOfARealClientAddsNothing(t *testing.T) {
	s, wanted := newSite(t, 30*time.Minute, 0), regexp.MustCompile(*overtakingScripts)
	var all sync.WaitGroup
	var enrolling sync.Mutex
	for way, through := range map[string]*passage{"direct": {}, "without-ids": {proxies: s.startNginx(true)}} {
		for _, script := range overtakings {
			for _, client := range steerings {
				name := strings.ToLower(client.name) + "-" + script.name
				if wanted.MatchString(name) && (script.only == "" || strings.Contains(script.only, client.name)) {
					all.Go(func() {
						t.Run(way+"/"+name, func(t *testing.T) { s.newRecording(t, &enrolling, client, false, through).overtake(script.steps) })
					})
				}
			}
		}
	}
	all.Wait()
}

func (r *recording) overtake(steps string) {
	r.released, r.sizes = make(chan struct{}), []int{10, 2, 5, 1} // a later run ends below the first
	for step := range strings.SplitSeq(steps+"; wait; wait", "; ") {
		switch step {
		case "one-name":
			r.host = "tracker.example"
		case "one-address":
			r.behindNAT = true
		case "both-addresses":
			r.note(step)
			must(r.t, r.press(r, "listen", r.member.addr.String()+r.furtherInterfaces))
		case "force":
			r.note(step)
			must(r.t, r.press(r, "announce", ""))
			time.Sleep(time.Second)
		case "signal":
			r.note(step)
			must(r.t, r.process.Signal(r.quit))
		case "release":
			r.note(step)
			close(r.released)
		default:
			r.take(strings.Fields(step))
		}
	}
	r.end(os.Kill)
	counted, report := r.counted(), r.t.Logf
	if counted.up > r.moved.up || counted.up == 0 {
		report = r.t.Errorf
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	report("%s: counted %d of %d\n%s", r.t.Name(), counted.up, r.moved.up, &r.text)
}

// hold keeps a request from the tracker until it is released.
func (t tap) hold(request *http.Request) {
	t.note(t.url, held, request.URL.Query().Get("event"), request.URL.Query().Get("uploaded"))
	select {
	case <-t.released:
	case <-t.t.Context().Done():
	}
	if request.Context().Err() == nil {
		t.note("awaited")
	}
}
