//go:build debian && linux

package clients

import (
	"crypto/rand"
	"fmt"
	"net/netip"
	"net/url"
	"os"
	"strconv"
	"sync"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/load/swarm"
	"github.com/lanternhold/lanternhold/internal/witness/wire"
)

func libtorrentIn(mode string) program {
	return program{name: "libtorrent, " + mode, hasUTP: true, command: func(t *testing.T, m *member) []string { return append(libtorrentCommand(t, m), mode) }}
}

var initialSeedingRTorrent = program{name: "rTorrent, initial seeding", command: func(t *testing.T, m *member) []string {
	return append(rtorrentCommand(t, m), "-o", "protocol.connection.seed.set=initial_seed")
}}

// verifiedPieces implements wire.Observer.
type verifiedPieces int

func (*verifiedPieces) Payload(int) {}

func (v *verifiedPieces) Piece(_ uint, verified bool) {
	if verified {
		*v++
	}
}

// sendsDrawnPiece makes one connection as a possession audit does.
func sendsDrawnPiece(t *testing.T, m *member, content *swarm.Content, from netip.Addr, leftBytes int64, challenge *wire.Challenge) bool {
	self := wire.Identity{Torrent: content.Torrent(), PeerID: model.PeerID([]byte("-qB4520-" + rand.Text())), Listen: netip.AddrPortFrom(from, 0)}
	conn, err := wire.Dial(t.Context(), self, m.addr)
	if err != nil {
		return false
	}
	defer conn.Close()
	defer time.AfterFunc(time.Minute, conn.Close).Stop()
	var verified verifiedPieces
	fetch := wire.NewFetch(conn, wire.FetchOptions{
		Needs: wire.NewNeeds(self.Torrent, 1, 0), Observer: &verified, Budget: wire.Budget{rate.NewLimiter(rate.Inf, 0)}, RetryTimeout: time.Minute,
		Challenge: challenge, Holding: wire.Announced(leftBytes),
	})
	for messages := conn.Open(fetch.Progress.Shown()); verified == 0; {
		_, delay := fetch.Pump(time.Now())
		_ = conn.Flush() // the messages then end
		select {
		case <-time.After(delay):
		case message, open := <-messages:
			if !open || fetch.Handle(message, time.Now()) != nil {
				return false
			}
		}
	}
	return true
}

// Each is held to the left that it really announces.
func TestEachClientSendsEveryPieceThatIsDrawn(t *testing.T) {
	const torrents, draws = 4, 3
	s := newSite(t, 10*time.Second, 0)
	type setUp struct {
		program
		hasHalf bool
	}
	setUps := []setUp{{libtorrentIn("super-seeding"), false}, {libtorrentIn("partial"), true}, {initialSeedingRTorrent, false}}
	for _, p := range programs {
		setUps = append(setUps, setUp{p, false}, setUp{p, true})
	}
	var audits sync.WaitGroup
	for _, setUp := range setUps {
		contents := s.publish(torrents, 16*mebibyte)
		m := s.enrol(setUp.program).seed(contents...)
		var lefts sync.Map
		m.outside = func(announce *url.URL, _ int64) int64 {
			if left, err := strconv.ParseInt(announce.Query().Get("left"), 10, 64); err == nil {
				lefts.Store(announce.Query().Get("info_hash"), left)
			}
			return 0
		}
		for _, content := range contents {
			if path := m.path("data", content.Name()); setUp.hasHalf {
				must(t, os.Truncate(path, content.Size/2))
				must(t, os.Truncate(path, content.Size))
			}
			audits.Go(func() {
				var left any
				s.await(func() (missing []string) {
					if left, _ = lefts.Load(string(content.Torrent().InfoHash[:])); left == nil {
						missing = append(missing, fmt.Sprint("an announce of ", m.name))
					}
					return missing
				})
				for draw := range uint64(draws) {
					leftBytes := left.(int64)
					sent := sendsDrawnPiece(t, m, content, newHost(t), leftBytes, wire.NewChallenge(content.Seed+draw))
					if !sent || (leftBytes > 0) != setUp.hasHalf {
						t.Errorf("%s announced left=%d, and sent the drawn piece: %t", m.name, leftBytes, sent)
					}
				}
			})
		}
		m.start()
	}
	audits.Wait()
}

// The caller's address is public, since libtorrent never chokes a private one.
func TestAChokingLibtorrentSendsATourItsStandIn(t *testing.T) {
	s := newSite(t, 10*time.Second, 0)
	content, from := s.publish(1, 64*mebibyte)[0], netip.MustParseAddr("198.18.39.1")
	must(t, run("ip", "address", "add", from.String()+"/32", "dev", "lo"))
	m := s.enrol(libtorrentIn("choking")).seed(content).start()
	s.await(func() (missing []string) {
		if !sendsDrawnPiece(t, m, content, from, 0, wire.NewChallenge(1, model.AllowedFast(content.Torrent().InfoHash, content.Torrent().Pieces(), from)...)) {
			missing = append(missing, "a stand-in")
		}
		return missing
	})
}

func TestASuperSeederPassesServingAudits(t *testing.T) {
	s := newSite(t, auditInterval, 2)
	s.enrol(libtorrentIn("super-seeding")).seed(s.publish(4, 16*mebibyte)...).start().audit()
	for _, trial := range s.awaitServed(model.AuditServing, 3)[1] {
		if trial.Failed > 0 || trial.Received > 0 && trial.Verified == 0 {
			t.Errorf("%+v", trial)
		}
	}
}
