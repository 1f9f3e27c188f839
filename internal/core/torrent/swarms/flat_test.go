package swarms

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/frame"
)

func newTestStore() *Store {
	f := &frame.Frame{Policy: model.DefaultPolicy(1800_000, 1800_000)}
	f.Clock.NowMs = 0x0102030405
	s := new(NewStore(&f.Policy, nil))
	s.Connect(f)
	return s
}

// fillSample adds a swarm of two records. The first has a client with a number. The second has none, and has extras and IPv6.
func fillSample(s *Store) {
	sw := s.FindOrAdd(model.InfoHash([]byte("a torrent's own hash")))
	sw.Size, sw.PieceLength, sw.SiteID, sw.ChangedAtMs = 3, 2, 9, 0x0a0b0c0d0e
	sw.Rate = rate{0x11, 0x12, 0x13}
	for i, id := range []string{"-qB4520-123456789012", "homemade123456789012"} {
		self := sw.Add(&Peer{
			Member: model.MemberID(0x21 + i), ID: model.PeerID([]byte(id)), Role: RoleGone, StaleMs: uint32(300 * i), SeededMs: 0x31, HeardAtMs: 0x32,
			Passkeys: Passkeys{0x33, model.PasskeyNone}, Activity: Activity{StartedAtSec: 0x34, ListDebt: 0x35, Announces: 0x36, Agent: 0x37},
		})
		sw.SetRole(self, Role(i))
		sw.Hear(self, netip.MustParseAddrPort([]string{"1.2.3.4:5", "[2001::6]:7"}[i]), 0, 0)
		s.Counters.Put(sw.Edit(self), []byte{0xaa, byte(i)})
	}
	s.Settle(0)
}

func encodeStore(s *Store) []byte {
	c := codec.Encoder(nil)
	c.SetLevel(6)
	s.Encode(&c)
	return c.Buffer()
}

func decodeStore(encoded []byte) (*Store, error) {
	s, c := newTestStore(), codec.Decoder(encoded)
	c.SetLevel(6)
	s.Decode(&c, codec.Len(&c, 0))
	return s, c.Finish()
}

func TestFlatSwarmsKeepTheirBytes(t *testing.T) {
	text := func(s string) string { return hex.EncodeToString([]byte(s)) }
	fields := "320000000000 34000000 31000000 3500 3600 3300"
	want := strings.ReplaceAll(strings.Join([]string{
		"01", text("a torrent's own hash"), "03",
		"050403020100 0e0d0c0b0a00 11000000 1200 1300", // the row
		"01", "21000000 010203040005 00 00 0200", "22000000 000000000000 40 02 0780", // the wide count and the keys
		"3700", text("-qB4520-123456789012"), fields, "3700", text("homemade123456789012"), fields,
		"000000000000 20010000000000000000000000000006 0007 00000000 00000000", // the wide endpoints
		"aa00", "01 ac02 aa01", // the tails
		"0b 06 04 8a9098a020 09 00 00 00", "00", // the facts, and no buffer
	}, ""), " ", "")
	packed, open := newTestStore(), newTestStore()
	open.NeverPack()
	fillSample(packed)
	fillSample(open)
	restored, err := decodeStore(encodeStore(packed))
	if err != nil || packed.CountPacked() != 1 || open.CountPacked() != 0 {
		t.Fatalf("%d and %d swarms are packed: %v", packed.CountPacked(), open.CountPacked(), err)
	}
	for name, s := range map[string]*Store{"packed": packed, "open": open, "restored": restored} {
		if got := hex.EncodeToString(encodeStore(s)); got != want {
			t.Errorf("the %s swarm is\n%s, want\n%s", name, got, want)
		}
	}
}

// A flat swarm is copied and not decoded, so its check must catch all that would later make a reader panic.
func TestADamagedFlatSwarmIsRefusedOrCanBeRead(t *testing.T) {
	sample, random, refused := newTestStore(), rand.New(rand.NewPCG(9, 9)), 0
	fillSample(sample)
	whole := encodeStore(sample)
	const tries = 30_000
	for range tries {
		damaged := bytes.Clone(whole)
		for range 1 + random.IntN(3) {
			damaged[random.IntN(len(damaged))] ^= []byte{1 << random.IntN(8), byte(random.Uint32())}[random.IntN(2)]
		}
		s, err := decodeStore(damaged)
		if err != nil {
			refused++
			continue
		}
		for sw := range s.All() {
			for i := range sw.End() {
				sw.AppendAddrs(nil, sw.At(i))
				sw.SetRole(i, RoleGone)
			}
			sw.Compact(func(*Peer) bool { return false }, nil)
		}
		if _, err := decodeStore(encodeStore(s)); err != nil {
			t.Fatalf("%x is accepted, and then gives a snapshot that is not: %v", damaged, err)
		}
	}
	if refused < tries/10 || refused > tries*9/10 {
		t.Errorf("%d of %d were refused", refused, tries)
	}
}
