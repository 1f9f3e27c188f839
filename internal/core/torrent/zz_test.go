package torrent_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestZZ(t *testing.T) {
	p := strings.Split(os.Getenv("C"), "|")
	var seed uint64
	var at int
	fmt.Sscan(p[1], &seed)
	fmt.Sscan(p[2], &at)
	var reqs []request
	for _, h := range tieredClients {
		if h.name == p[0] && len(p) == 3 {
			h.echoes = true
			reqs = h.history(rand.New(rand.NewPCG(seed, 27))).sent
		}
	}
	if len(p) > 3 {
		e := latest
		if p[4] == "false" {
			e = never
		}
		for _, h := range echoingAs(e, slices.Concat(clients, recordedClients)...) {
			for _, n := range networks {
				if h.name == p[0] && n.name == p[3] && reqs == nil {
					reqs = generate(h, n, seed, 40).arrived
				}
			}
		}
	}
	r := newRigAt(t, model.Level3, usualIntervalMs)
	var heard replies
	for i, q := range reqs {
		if r.pass(epochMs + q.atMs - r.nowMs); i == at {
			r.raiseToLevel4()
			fmt.Println("-----")
		}
		red := heard.exchange(r, &q)
		id := heard.echoed[q.serial]
		if got := r.totals(); i > at-9 && i < at+9 {
			fmt.Printf("%8.1f run %d %x k%03x %v u%d %-9v %d %d left %d copy %t old(%.1f %d/%d tot %d) new %t redir %t => %v\n", float64(q.atMs)/1000, q.run, q.PeerID[18:], q.Key%4096, q.Addr, q.URL, q.Event, q.Uploaded>>10, q.Downloaded>>10, q.Left>>10, q.again, float64(max(0, id.old.AtMs-epochMs))/1000, id.old.Uploaded>>10, id.old.Downloaded>>10, id.old.TotalUp>>10, !id.receipt.Empty(), red, []int64{got.uploaded >> 10, got.downloaded >> 10})
		}
	}
}
