//go:build debian && linux

package clients

import (
	"crypto/rand"
	"fmt"
	"net/netip"
	"os/exec"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/load/swarm"
	"github.com/lanternhold/lanternhold/internal/witness/wire"
)

// countDatagrams returns a function that tells how many UDP packets one address has sent to another since this call.
func countDatagrams(t *testing.T, from, to netip.Addr) func() int {
	rule := fmt.Sprintf("ip saddr %s ip daddr %s meta l4proto udp counter", from, to)
	must(t, run("nft", "add rule ip test in "+rule))
	return func() int {
		rules, err := exec.Command("nft", "list chain ip test in").Output()
		must(t, err)
		count, err := strconv.Atoi(string(regexp.MustCompile(regexp.QuoteMeta(rule) + ` packets (\d+)`).FindSubmatch(rules)[1]))
		must(t, err)
		return count
	}
}

// requestByUTP asks a member for so many bytes as a witness does, and returns how many packets the member then sent.
func requestByUTP(t *testing.T, m *member, content *swarm.Content, length int64) (packets int) {
	self := wire.Identity{Torrent: content.Torrent(), PeerID: model.PeerID([]byte("-qB4520-" + rand.Text())), Listen: netip.AddrPortFrom(newHost(t), 0)}
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(time.Second) {
		conn, err := wire.DialSmall(t.Context(), self, m.addr, 5*time.Second)
		if err != nil {
			continue // it is still starting
		}
		conn.Allowance = wire.NewAllowance(self.Torrent, 0)
		request, err := conn.PrepareRequest(t.Context(), nil, 1)
		if err != nil || !conn.Concealed() {
			conn.Reset()
			continue
		}
		answers := countDatagrams(t, m.addr.Addr(), self.Listen.Addr())
		must(t, request.Send(length))
		time.Sleep(model.TrialHoldMs * time.Millisecond)
		conn.Reset()
		return answers()
	}
	t.Errorf("%s took no request by uTP", m.name)
	return 0
}

func mean(values []int) (mean float64) {
	for _, value := range values {
		mean += float64(value) / float64(len(values))
	}
	return mean
}

// Without the lockstep, the two longest requests take eight more packets on average than the six that fit in one.
// libtorrent still takes about two more, and a busy machine adds noise.
func TestATrialByUTPIsCountedInFullAndItsPacketsDoNotFollowItsLength(t *testing.T) {
	s := newSite(t, 10*time.Second, 0)
	var members sync.WaitGroup
	for _, p := range []program{libtorrent, transmission} {
		torrents := s.publish(model.TrialSizes, mebibyte)
		m := s.enrol(p).seed(torrents...).start()
		members.Go(func() {
			var requests sync.WaitGroup
			packets, asked := make([]int, model.TrialSizes), int64(0)
			for size, content := range torrents {
				length := int64(model.TrialBytesMin) << size
				asked += length + m.overheadPerBlock
				requests.Go(func() { packets[size] = requestByUTP(t, m, content, length) })
			}
			requests.Wait()
			t.Logf("by size, %s sent %v packets", m.name, packets)
			if mean(packets[8:])-mean(packets[:6]) > 5 {
				t.Errorf("the packets of %s follow the length", m.name)
			}
			s.await(func() (missing []string) {
				if announced := m.announcedTotal(); announced != asked {
					missing = append(missing, fmt.Sprintf("%s, which announced %d of %d bytes", m.name, announced, asked))
				}
				return missing
			})
		})
	}
	members.Wait()
}
